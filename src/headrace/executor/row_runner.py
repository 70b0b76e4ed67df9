"""The executor of fused map, filter and flat_map stages."""

import time
from collections import deque
from typing import NoReturn

from pyroaring import BitMap

from headrace.batch.sequence import is_last_path, is_next_path
from headrace.executor.context import ExecutorContext
from headrace.executor.output import SegmentWriter
from headrace.executor.stages import Rows, StageChain
from headrace.protocol.executor import RunTask, TrimTask
from headrace.protocol.segment import Segment
from headrace.protocol.status_cell import IDLE

# After this long, the rest of a task is handed back: its cost was underestimated, and other
# executors may be idle.
_MAX_TASK_S = 0.3


class _AttemptAbandoned(BaseException):
    """Unwinds the generators of an attempt that has ended elsewhere."""


class RowRunner:
    """Runs the chain once per segment or, if a stage is ordered, once per input.

    The segments of an ordered input span tasks, so the chain's source waits for the next task.
    """

    def __init__(self, context: ExecutorContext) -> None:
        self._context = context
        self._output = SegmentWriter(context)
        stages = context.config.stages
        self._chain = StageChain(stages, context.status.begin_step, context.record_success)
        self._is_ordered = any(stage.is_ordered for stage in stages)
        self._task: RunTask | None = None
        self._unstarted: deque[Segment] = deque()
        self._task_start_s = 0.0
        # The segment in progress is the last of its run of the chain.
        self._is_last_segment = True
        # The inputs of which a stateful stage has seen all rows.
        self._seen_positions = BitMap()

    def serve_forever(self) -> NoReturn:
        self._output.prefetch_block()
        while True:
            self._wait_for_segment()
            segment = self._unstarted.popleft()
            is_start = not self._is_ordered or is_next_path(None, segment.path)
            if is_start and segment.attempt_id not in self._context.abandoned_ids:
                self._run_chain(segment)
            self._is_last_segment = True
            self._trim_overdue_task()

    def _run_chain(self, segment: Segment) -> None:
        context, chain, attempt_id = self._context, self._chain, segment.attempt_id
        # No instance gets a row of an input twice, or goes on after only a part of an input.
        if self._is_ordered and segment.position in self._seen_positions:
            self._seen_positions.clear()
            stages = enumerate(context.config.stages)
            self._replace_stages({i for i, s in stages if s.is_ordered and not s.is_grouped})
        try:
            for row in chain.transform_rows(self._iterate_input_rows(segment)):
                if attempt_id in context.abandoned_ids:
                    raise _AttemptAbandoned
                self._trim_overdue_task()
                self._output.append_record(row)
                del row  # Otherwise two rows exist while a generator makes the next.
            self._output.end_input()
            if chain.stateful_indexes:
                self._seen_positions.add(segment.position)
                chain.stateful_indexes.clear()
        except _AttemptAbandoned:
            pass
        except BaseException as error:  # A stage that calls sys.exit fails only its input.
            context.fail_attempt(attempt_id, error)
        chain.buffers.release_buffers()
        if chain.stateful_indexes:
            self._replace_stages(chain.stateful_indexes)

    def _iterate_input_rows(self, segment: Segment) -> Rows:
        context, attempt_id = self._context, segment.attempt_id
        while True:
            context.input_id = segment.input_id
            context.status.begin_step(0)
            context.status.set_input(attempt_id)
            self._is_last_segment = not self._is_ordered or is_last_path(segment.path)
            self._output.begin_input(segment)
            yield from context.read_rows(segment)
            if self._is_last_segment:
                return
            self._output.end_input()
            self._wait_for_segment(attempt_id)
            if attempt_id in context.abandoned_ids or self._unstarted[0].attempt_id != attempt_id:
                raise _AttemptAbandoned
            segment = self._unstarted.popleft()

    def _wait_for_segment(self, open_attempt_id: int | None = None) -> None:
        """Return once a segment is unstarted, or `open_attempt_id` has been abandoned."""
        context = self._context
        while not self._unstarted and open_attempt_id not in context.abandoned_ids:
            if self._task is not None:
                self._finish_task(self._task)
            if isinstance(message := context.receive_message(), RunTask):
                self._task, self._unstarted = message, deque(message.segments)
                self._task_start_s = time.monotonic()

    def _finish_task(self, task: RunTask) -> None:
        context, self._task = self._context, None
        self._output.emit_block()
        context.status.set_idle()
        context.retain_abandoned()
        # Waits for output credit count, so that backpressure shrinks the input window.
        busy_s = time.monotonic() - self._task_start_s
        context.finish_task(task, busy_s, buffer_bytes=self._chain.buffers.count_bytes())
        self._output.prefetch_block()

    def _trim_overdue_task(self) -> None:
        if (
            self._unstarted
            and self._is_last_segment
            and self._task is not None
            and time.monotonic() > self._task_start_s + _MAX_TASK_S
        ):
            started_count = len(self._task.segments) - len(self._unstarted)
            self._unstarted.clear()
            self._context.send_message(TrimTask(self._task.task_id, started_count))

    def _replace_stages(self, indexes: set[int]) -> None:
        self._context.status.begin_step(IDLE)  # `timeout_s` does not apply to a constructor.
        self._chain.replace_stages(sorted(indexes))
        self._chain.stateful_indexes.clear()
