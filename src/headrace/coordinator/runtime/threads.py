"""Runs blocking calls off the event loop."""

import asyncio
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing
from typing import Any, TypeVar

T = TypeVar("T")


class SerialThread:
    """Runs calls in order. Unlike `ThreadPoolExecutor`, it never delays the process's exit."""

    def __init__(self, name: str) -> None:
        self._calls: queue.SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None]
        self._calls = queue.SimpleQueue()
        threading.Thread(target=self._run_calls, name=name, daemon=True).start()

    def submit_call(self, function: Callable[[], T]) -> Future[T]:
        future: Future[T] = Future()
        self._calls.put((function, future))
        return future

    async def run_call(self, function: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self.submit_call(function))

    def close(self) -> None:
        """End the thread after the calls submitted so far."""
        self._calls.put(None)

    def _run_calls(self) -> None:
        while call := self._calls.get():
            function, future = call
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(function())
                except BaseException as error:
                    future.set_exception(error)


async def run_on_new_thread(name: str, function: Callable[[], T]) -> T:
    with closing(SerialThread(name)) as thread:
        return await thread.run_call(function)
