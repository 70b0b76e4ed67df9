"""Keeps the event loop responsive while all workers send a message at once."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

TIME_SLICE_S = 0.05


class CallQueue:
    """Runs calls in order, and yields to the event loop after each `TIME_SLICE_S`.

    One iteration of the loop can read thousands of sockets. If it also handled their messages,
    keepalives and renewals of the lease would be late enough for a standby to take over.

    Attributes:
        is_behind: The latest slice has ended before the last call.
    """

    def __init__(self) -> None:
        self.is_behind = False
        self._loop = asyncio.get_running_loop()
        self._calls: deque[Callable[[], None]] = deque()

    def add_call(self, function: Callable[[], None]) -> None:
        if not self._calls:
            self._loop.call_soon(self._run_calls)
        self._calls.append(function)

    async def wait_for_calls(self) -> None:
        """Return once the calls that were added so far have run."""
        if self._calls:
            finished = asyncio.Event()
            self.add_call(finished.set)
            await finished.wait()

    def _run_calls(self) -> None:
        deadline_s = time.monotonic() + TIME_SLICE_S
        try:
            while self._calls:
                self._calls.popleft()()
                if time.monotonic() >= deadline_s:
                    break
        finally:
            self.is_behind = bool(self._calls)
            if self._calls:
                self._loop.call_soon(self._run_calls)
