"""The pool of the write stage."""

from headrace.protocol.segment import Segment
from headrace.units import MIB
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.pool import Pool

WRITE_BATCH_ROWS = 4096
_WRITE_TASK_BYTES = 4 * MIB


class WritePool(Pool):
    """One executor, which is never throttled or evicted: every other stage drains into it."""

    runs_user_code = False

    @property
    def batch_rows(self) -> int:
        return WRITE_BATCH_ROWS

    def find_free_executor(self) -> ExecutorState | None:
        is_due = self.queue.is_result_due or self.pools[0].is_throttled or self.is_ending
        if not is_due and self.flow.get_fill_level(self.stage_index) < 0.25:
            return None
        return next((e for e in self.executors if e.is_ready and len(e.tasks) < 2), None)

    def needs_executor(self) -> bool:
        return not self.executors

    def get_demand_rows(self) -> int:
        return 4 * WRITE_BATCH_ROWS

    def record_dispatch(self, segments: list[Segment]) -> None:
        self.dispatch_listener(segments)

    def _get_max_task_bytes(self) -> int:
        return _WRITE_TASK_BYTES
