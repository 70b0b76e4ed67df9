"""Lets a table's thread wait for rewrite tasks, which the state machine leases to workers."""

import asyncio
import secrets
import threading
import time
from collections.abc import Callable

from headrace.coordinator import events
from headrace.errors import JobFailedError
from headrace.protocol.messages.rewrite import RewriteOutcome, RewriteTask
from headrace.table.maintenance.rewrite_pools import RewriteOutcomes


class WorkerPool:
    """`run_tasks` is a `RewritePool`. The other methods are called on the event loop."""

    def __init__(
        self, job_id: str, table_index: int, handle_event: Callable[[events.Event], None]
    ) -> None:
        self._job_id = job_id
        self._table_index = table_index
        self._handle_event = handle_event
        self._loop = asyncio.get_running_loop()
        self._condition = threading.Condition()
        self._outcomes: dict[str, RewriteOutcome] = {}
        self._is_closed = False

    def run_tasks(self, tasks: list[RewriteTask]) -> RewriteOutcomes:
        # A worker may still report the tasks of a previous coordinator.
        prefix = secrets.token_hex(8)
        tasks_by_id = {f"{prefix}-{index}": task for index, task in enumerate(tasks)}
        self._loop.call_soon_threadsafe(self._request_tasks, tasks_by_id)
        try:
            yield from map(self._wait_for_outcome, tasks_by_id)
        finally:
            if not self._is_closed:
                self._loop.call_soon_threadsafe(self._request_tasks, {})

    def finish_task(self, task_id: str, outcome: RewriteOutcome) -> None:
        with self._condition:
            self._outcomes[task_id] = outcome
            self._condition.notify()

    def close(self) -> None:
        with self._condition:
            self._is_closed = True
            self._condition.notify()

    def _request_tasks(self, tasks: dict[str, RewriteTask]) -> None:
        if not self._is_closed:
            self._handle_event(
                events.RewritesRequested(time.monotonic(), self._job_id, tasks, self._table_index)
            )

    def _wait_for_outcome(self, task_id: str) -> RewriteOutcome:
        with self._condition:
            self._condition.wait_for(lambda: self._is_closed or task_id in self._outcomes)
            if self._is_closed:
                raise JobFailedError(f"job {self._job_id} was stopped while it rewrote files")
            return self._outcomes.pop(task_id)
