"""The writer's background thread for everything on which a bundle waits for the store."""

import threading
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from headrace.table.commit.job_marker import MarkerCheck
from headrace.table.writing.data_file import DataFileWriter
from headrace.table.writing.events import EventQueue, WriterEvent

_MAX_BACKLOG_TASK_COUNT = 32


class _Task(NamedTuple):
    work: DataFileWriter | Callable[[], WriterEvent | None]
    size_bytes: int


class Uploader:
    """Runs tasks in order, so an event is reported only after the files before it are durable.

    `report_wait` is called with True when `wait_for_capacity` blocks, and with False afterwards.
    """

    def __init__(
        self,
        events: EventQueue,
        marker: MarkerCheck,
        stop: threading.Event,
        backlog_limit_bytes: int,
        report_wait: Callable[[bool], None],
    ) -> None:
        self._stop = stop
        self._report_wait = report_wait
        self._events = events
        self._marker = marker
        self._backlog_limit_bytes = backlog_limit_bytes
        self._backlog_bytes = 0
        # The first task stays in the queue while it runs.
        self._tasks: deque[_Task] = deque()
        self._condition = threading.Condition()
        self._thread = threading.Thread(target=self._run_tasks, name="uploader", daemon=True)
        self._thread.start()

    def submit_task(self, work: DataFileWriter | Callable[[], WriterEvent | None]) -> None:
        """Queue the upload of a closed file, or a function whose result is to be reported."""
        size_bytes = work.size_bytes if isinstance(work, DataFileWriter) else 0
        with self._condition:
            self._tasks.append(_Task(work, size_bytes))
            self._backlog_bytes += size_bytes
            self._condition.notify_all()

    def wait_for_capacity(self) -> None:
        """Block while the backlog is over its limit. Raises the error of a failed task."""
        if not self._has_capacity():
            self._report_wait(True)
            with self._condition:
                self._condition.wait_for(lambda: self._events.failure or self._has_capacity())
            self._report_wait(False)
        self._events.raise_failure()

    def close(self) -> None:
        """Wait for the running store request, and delete the files that were not uploaded."""
        with self._condition:
            self._stop.set()
            self._condition.notify_all()
        self._thread.join()
        while self._tasks:
            if isinstance(work := self._tasks.pop().work, DataFileWriter):
                work.abort()

    def _has_capacity(self) -> bool:
        return (
            self._backlog_bytes <= self._backlog_limit_bytes
            and len(self._tasks) < _MAX_BACKLOG_TASK_COUNT
        )

    def _run_tasks(self) -> None:
        try:
            while self._run_next_task():
                pass
        except Exception as error:
            with self._condition:
                self._events.put_failure(error)
                self._condition.notify_all()

    def _run_next_task(self) -> bool:
        with self._condition:
            self._condition.wait_for(lambda: self._tasks or self._stop.is_set())
            if self._stop.is_set():
                return False
            work = self._tasks[0].work
        event = None
        if isinstance(work, DataFileWriter):
            self._marker.verify_table()
            work.upload(self._stop)
        else:
            event = work()
        self._marker.verify_table()
        with self._condition:
            self._backlog_bytes -= self._tasks.popleft().size_bytes
            self._condition.notify_all()
        if event is not None:
            self._events.put_event(event)
        return True
