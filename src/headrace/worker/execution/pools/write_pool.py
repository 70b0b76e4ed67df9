"""The pool of the write stage. It is never throttled, because every other stage drains into it."""

from collections.abc import Callable, Mapping
from dataclasses import replace
from types import MappingProxyType

from headrace.protocol.messages.segment import Segment
from headrace.units import MIB
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.pool import Pool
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
    # Called with the writer's id and the same segments, before the task is sent.
    prepare_writer: Callable[[int, list[Segment]], None]
    # Set to `BundleTracker.volatile_ids`.
    volatile_ids: Mapping[int, int] = MappingProxyType({})

    @property
    def awaits_upload(self) -> bool:
        """Whether the next task waits until the large rows in the open bundle are uploaded."""
        return bool(self.queue) and any(
            self.list_buffered_segments(writer) and self._is_exclusive(writer)
            for writer in self.executors
        )

    def dispatch_tasks(self) -> None:
        for writer in self.executors:
            while self.queue and writer.is_ready and len(writer.tasks) < 2 and self._is_task_due():
                is_occupied = writer.tasks or self.list_buffered_segments(writer)
                if is_occupied and self._is_exclusive(writer):
                    break
                task = self._take_task(writer, MAX_BATCH_ROWS)
                sidecars = self.flow.take_sidecars(
                    task.segments, writer.executor_id, is_writer=True
                )
                task.sidecars = sidecars or None
                self.prepare_writer(writer.executor_id, task.segments)
                self._send_task(writer, task, MAX_BATCH_ROWS)
                self.dispatch_listener(task.segments)

    def get_demand_rows(self) -> int:
        return 4 * MAX_BATCH_ROWS

    def build_bounds(self) -> StageBounds:
        return replace(super().build_bounds(), max_executors=1)

    def list_buffered_segments(self, writer: ExecutorState) -> list[Segment]:
        """Return the large rows of whole attempts, which take heap until their file is closed."""
        return [
            segment
            for segment in writer.large_segments
            if segment.attempt_id in self.volatile_ids
            and self.flow.attempts[segment.attempt_id].whole_mask
            & self.volatile_ids[segment.attempt_id]
            & segment.table_mask
        ]

    def _is_exclusive(self, writer: ExecutorState) -> bool:
        """Return whether the next task, or the writer's work, has `is_written_alone`."""
        # Such an input is in `isolated_positions`, so it shares no task.
        segments = [next(iter(self.queue)), *(task.segments[0] for task in writer.tasks.values())]
        return any(map(self.flow.is_written_alone, segments + self.list_buffered_segments(writer)))

    def _is_task_due(self) -> bool:
        return (
            self.queue.is_result_due
            or self.flow.is_throttled
            or self.is_ending
            or not self.context.admission.is_admitted
            or self.flow.get_fill_level(self.stage_index) >= 0.25
        )

    def _get_max_task_bytes(self) -> int:
        return _MAX_TASK_BYTES
