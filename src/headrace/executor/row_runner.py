"""The executor of fused map, filter and flat_map stages."""

import time
from collections import deque
from typing import NoReturn

from headrace.batch.columns import Row, iterate_rows
from headrace.executor.context import ExecutorContext
from headrace.executor.output import SegmentWriter
from headrace.executor.stages import fuse_stages
from headrace.protocol.executor import RunTask, TrimTask
from headrace.protocol.segment import Segment

# After this long, the rest of a task is handed back: its cost was underestimated, and other
# executors may be idle.
_MAX_TASK_S = 0.3


class _AttemptAbandoned(BaseException):
    """Unwinds the generators of an attempt that has ended elsewhere."""


class RowRunner:
    def __init__(self, context: ExecutorContext) -> None:
        self._context = context
        self._output = SegmentWriter(context)
        self._attempt_id = self._task_id = self._started_count = 0
        self._unstarted: deque[Segment] = deque()
        self._deadline_s = 0.0
        self._push_row = fuse_stages(
            context.config.stages, context.status.begin_step, self._append_row
        )

    def serve_forever(self) -> NoReturn:
        context = self._context
        self._output.prefetch_block()
        while True:
            task = context.receive_message()
            if isinstance(task, RunTask):
                start_s = time.monotonic()
                self._run_task(task)
                self._output.emit_block()
                context.status.set_idle()
                context.retain_abandoned()
                # Waits for output credit count, so that backpressure shrinks the input window.
                context.finish_task(task, time.monotonic() - start_s)
                self._output.prefetch_block()

    def _run_task(self, task: RunTask) -> None:
        self._task_id, self._unstarted, self._started_count = task.task_id, deque(task.segments), 0
        self._deadline_s = time.monotonic() + _MAX_TASK_S
        while self._unstarted:
            segment = self._unstarted.popleft()
            self._started_count += 1
            if segment.attempt_id not in self._context.abandoned_ids:
                self._process_segment(segment)
            self._trim_overdue_task()

    def _trim_overdue_task(self) -> None:
        if self._unstarted and time.monotonic() > self._deadline_s:
            self._unstarted.clear()
            self._context.send_message(TrimTask(self._task_id, self._started_count))

    def _process_segment(self, segment: Segment) -> None:
        context = self._context
        self._attempt_id, context.input_id = segment.attempt_id, segment.input_id
        context.status.begin_step(0)
        context.status.set_input(segment.attempt_id)
        self._output.begin_input(segment)
        try:
            for record in context.read_records(segment):
                for row in iterate_rows(record):
                    self._push_row(row)
            self._output.end_input()
        except _AttemptAbandoned:
            pass
        except BaseException as error:  # A stage that calls sys.exit fails only its input.
            context.fail_attempt(segment.attempt_id, error)

    def _append_row(self, row: Row) -> None:
        if self._attempt_id in self._context.abandoned_ids:
            raise _AttemptAbandoned
        self._trim_overdue_task()
        self._output.append_record(row)
