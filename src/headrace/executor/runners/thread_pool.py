"""The default executor of an async stage's event loop, which runs `asyncio.to_thread`."""

import contextlib
import os
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

# A function counts as stalled after this share of `timeout_s`, because the calls that wait for
# its thread have the same timeout.
_STALL_SHARE = 1 / 8


class CallThreadPool(ThreadPoolExecutor):
    """Runs as many functions at once as asyncio's own pool, not counting stalled ones.

    Cancelling a call does not end its thread, so a fixed number of hangs would block all calls.
    """

    def __init__(
        self,
        timeout_s: float,
        thread_count: int | None = None,
        get_time_s: Callable[[], float] = time.monotonic,
    ) -> None:
        super().__init__(sys.maxsize, thread_name_prefix="asyncio")
        cpu_count = getattr(os, "process_cpu_count", os.cpu_count)() or 1
        self._default_limit = self._limit = thread_count or min(32, cpu_count + 4)
        self._timeout_s = timeout_s
        self._get_time_s = get_time_s
        self._lock = threading.Lock()
        self._queue: deque[tuple[Future[Any], Callable[[], Any]]] = deque()
        # The threads that serve the queue, and the start times of their functions by thread id.
        self._serving_count = 0
        self._start_times_s: dict[int, float] = {}

    def submit(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        future: Future[T] = Future()
        self._queue.append((future, partial(function, *args, **kwargs)))
        self._start_thread()
        return future

    def replace_stalled_threads(self) -> None:
        """Call this periodically.

        Until its timeout, a stalled function adds two threads: the queued ones may hang too.
        """
        if not self._queue and self._limit == self._default_limit:
            return
        stall_s, now_s = _STALL_SHARE * self._timeout_s, self._get_time_s()
        with self._lock:
            ages_s = [now_s - start_s for start_s in self._start_times_s.values()]
        added_count = sum([1 + (age_s < self._timeout_s) for age_s in ages_s if age_s > stall_s])
        self._limit = self._default_limit + added_count
        # At the limit of processes, the queued functions wait for a thread that exists.
        with contextlib.suppress(RuntimeError):
            for _ in range(min(len(self._queue), self._limit - self._serving_count)):
                self._start_thread()

    def _start_thread(self) -> None:
        with self._lock:
            if self._serving_count >= self._limit:
                return
            self._serving_count += 1
        super().submit(self._serve_queue)

    def _serve_queue(self) -> None:
        thread_id = threading.get_ident()
        while True:
            with self._lock:
                self._start_times_s.pop(thread_id, None)
                if not self._queue or self._serving_count > self._limit:
                    self._serving_count -= 1
                    return
                held = [self._queue.popleft()]
                self._start_times_s[thread_id] = self._get_time_s()
            _run_function(*held.pop())


def _run_function(future: Future[T], function: Callable[[], T]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            result = function()
        except BaseException as error:
            future.set_exception(error)
            del future, function  # The traceback refers to this frame.
        else:
            future.set_result(result)
