"""Connections whose copying and encryption run in other threads than their handler.

Each thread has an event loop of its own, and a connection belongs to one loop at a time. Threads
only post calls to each other, so nothing is locked. See journal/transport.md.
"""

import asyncio
import threading
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

import uvloop

from headrace.protocol.connection import Connection, PayloadHandler


class ConnectionThreads:
    """Up to `max_count` threads, which start on demand and last as long as the process."""

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._connection_counts: Counter[asyncio.AbstractEventLoop] = Counter()

    def acquire_loop(self) -> asyncio.AbstractEventLoop:
        """Return the loop with the fewest connections. Its exceptions go to the calling loop."""
        counts = self._connection_counts
        if len(counts) < self._max_count and all(counts.values()):
            caller_loop, thread_loop = asyncio.get_running_loop(), uvloop.new_event_loop()
            thread_loop.set_exception_handler(
                lambda _, context: caller_loop.call_soon_threadsafe(
                    caller_loop.call_exception_handler, context
                )
            )
            threading.Thread(target=thread_loop.run_forever, name="link", daemon=True).start()
            counts[thread_loop] = 0
        loop = min(counts, key=counts.__getitem__)
        counts[loop] += 1
        return loop

    def release_loop(self, loop: asyncio.AbstractEventLoop) -> None:
        self._connection_counts[loop] -= 1


class ThreadedConnection:
    """Continues `connection` in one of `threads`, with the same methods and guarantees.

    `handler` still gets `connection` as its argument, and is still called on the current loop.
    Only its `get_payload_buffer` is called in the thread.
    """

    def __init__(
        self, connection: Connection, handler: PayloadHandler, threads: ConnectionThreads
    ) -> None:
        self._handler_loop, self._loop = asyncio.get_running_loop(), threads.acquire_loop()
        # Set when the thread references no payload buffer any more.
        self.closed = asyncio.Event()
        self._original = connection
        self._handler = handler
        self._threads = threads
        self._connection = connection.move_to_loop(self._loop, self)

    @property
    def is_silent(self) -> bool:
        return self._connection.is_silent

    def send(self, message: object) -> None:
        """Queue `message`, which the caller must not modify afterwards."""
        self._loop.call_soon_threadsafe(self._connection.send, message)

    def send_payload(
        self, message: object, views: list[memoryview], on_sent: Callable[[], None]
    ) -> None:
        post_sent = partial(self._handler_loop.call_soon_threadsafe, on_sent)
        self._loop.call_soon_threadsafe(self._connection.send_payload, message, views, post_sent)

    def close(self) -> None:
        """Close the connection. Messages that the thread has already read are still delivered."""
        self._loop.call_soon_threadsafe(self._connection.close)

    def get_payload_buffer(self, _: Connection, message: Any, size_bytes: int) -> memoryview:
        return self._handler.get_payload_buffer(self._original, message, size_bytes)

    def handle_message(self, _: Connection, message: Any) -> None:
        self._handler_loop.call_soon_threadsafe(
            self._handler.handle_message, self._original, message
        )

    def handle_close(self, _: Connection) -> None:
        self._handler_loop.call_soon_threadsafe(self._finish_closing)

    def _finish_closing(self) -> None:
        self._threads.release_loop(self._loop)
        self.closed.set()
        self._handler.handle_close(self._original)
