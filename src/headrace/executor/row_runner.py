"""The executor of fused map, filter and flat_map stages."""

import time

from headrace.batch.columns import Row, iterate_rows
from headrace.executor.context import ExecutorContext
from headrace.executor.runner import TaskRunner
from headrace.executor.stages import fuse_stages
from headrace.protocol.executor import RunTask
from headrace.protocol.segment import Segment

# After this long, the rest of a task is handed back: its cost was underestimated, and other
# executors may be idle.
_MAX_TASK_S = 0.1


class _AttemptAbandoned(BaseException):
    """Unwinds the generators of an attempt that has ended elsewhere."""


class RowRunner(TaskRunner):
    def __init__(self, context: ExecutorContext) -> None:
        super().__init__(context)
        self._attempt_id = 0
        self._push_row = fuse_stages(
            context.config.stages, context.status.begin_step, self._append_row
        )

    def run_task(self, task: RunTask) -> int:
        deadline_s = time.monotonic() + _MAX_TASK_S
        for index, segment in enumerate(task.segments):
            if index and time.monotonic() > deadline_s:
                return index
            if segment.attempt_id not in self.context.abandoned_ids:
                self._process_segment(segment)
        return len(task.segments)

    def _process_segment(self, segment: Segment) -> None:
        context = self.context
        self._attempt_id, context.input_id = segment.attempt_id, segment.input_id
        context.status.begin_step(0)
        context.status.set_input(segment.attempt_id)
        self.output.begin_input(segment)
        try:
            for record in context.read_records(segment):
                for row in iterate_rows(record):
                    self._push_row(row)
            self.output.end_input()
        except _AttemptAbandoned:
            pass
        except BaseException as error:  # A stage that calls sys.exit fails only its input.
            context.fail_attempt(segment.attempt_id, error)

    def _append_row(self, row: Row) -> None:
        if self._attempt_id in self.context.abandoned_ids:
            raise _AttemptAbandoned
        self.output.append_record(row)
