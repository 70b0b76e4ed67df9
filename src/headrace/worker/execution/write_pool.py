"""The pool of the write stage. It is never throttled, because every other stage drains into it."""

from collections.abc import Callable
from dataclasses import replace

from headrace.protocol.segment import Segment
from headrace.units import MIB
from headrace.worker.execution.pool import Pool
from headrace.worker.planning.batches import MAX_BATCH_ROWS
from headrace.worker.planning.profile import StageBounds

# The writer copies a task's rows to its heap, which is never evicted.
_MAX_TASK_BYTES = 4 * MIB


class WritePool(Pool):
    is_writer = True
    runs_user_code = False
    batch_rows = MAX_BATCH_ROWS
    # Called with the segments of each task.
    dispatch_listener: Callable[[list[Segment]], None]

    def dispatch_tasks(self) -> None:
        for writer in self.executors:
            while self.queue and writer.is_ready and len(writer.tasks) < 2 and self._is_task_due():
                task = self._take_task(writer, MAX_BATCH_ROWS)
                self._send_task(writer, task, MAX_BATCH_ROWS)
                self.dispatch_listener(task.segments)

    def get_demand_rows(self) -> int:
        return 4 * MAX_BATCH_ROWS

    def build_bounds(self) -> StageBounds:
        return replace(super().build_bounds(), max_executors=1)

    def _is_task_due(self) -> bool:
        return (
            self.queue.is_result_due
            or self._pools[0].is_throttled
            or self.is_ending
            or self.flow.get_fill_level(self.stage_index) >= 0.25
        )

    def _get_max_task_bytes(self) -> int:
        return _MAX_TASK_BYTES
