"""Runs blocking calls off the event loop."""

import asyncio
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing
from typing import Any, TypeVar

T = TypeVar("T")


class ThreadPool:
    """Starts calls in order. Unlike `ThreadPoolExecutor`, it never delays the process's exit."""

    def __init__(self, name: str, thread_count: int) -> None:
        self._calls: queue.SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None]
        self._calls = queue.SimpleQueue()
        for _ in range(thread_count):
            threading.Thread(target=self._run_calls, name=name, daemon=True).start()

    def submit_call(self, function: Callable[[], T]) -> Future[T]:
        future: Future[T] = Future()
        self._calls.put((function, future))
        return future

    async def run_call(self, function: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self.submit_call(function))

    def close(self) -> None:
        """End the threads after the calls submitted so far."""
        self._calls.put(None)

    def _run_calls(self) -> None:
        while call := self._calls.get():
            function, future = call
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(function())
                except BaseException as error:
                    future.set_exception(error)
        self._calls.put(None)  # For the next thread.


class SerialThread(ThreadPool):
    """Runs calls in order."""

    def __init__(self, name: str) -> None:
        super().__init__(name, 1)


async def run_on_new_thread(name: str, function: Callable[[], T]) -> T:
    with closing(SerialThread(name)) as thread:
        return await thread.run_call(function)
