"""The executor of fused map, filter and flat_map stages."""

import itertools
import math
import time
from collections import deque
from collections.abc import Iterable
from typing import NoReturn

from headrace.batch.columns import Columns, Row
from headrace.batch.sequence import is_last_path, is_next_path
from headrace.batch.splits import SplitMismatchError
from headrace.executor.failures.retry_process import StaleExecutorError
from headrace.executor.process.allocator import FrameRetention
from headrace.executor.process.context import ExecutorContext
from headrace.executor.process.forks import exit_if_forked
from headrace.executor.process.threads import set_thread_count
from headrace.executor.runners.output import Destination, SegmentWriter
from headrace.executor.runners.splitting import InputSplitter
from headrace.executor.stages import Rows, StageChain, convert_tensors
from headrace.executor.state_checks.state_guard import StateGuard
from headrace.protocol.messages.executor import PartsRejected, ReplaceExecutor, RunTask, TrimTask
from headrace.protocol.messages.parts import RejectedParts
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import NO_ATTEMPT, UNKNOWN_ROW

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
        self._retention = FrameRetention(context.config.budget_bytes)
        self._guard = StateGuard(context)
        self._instances = self._guard.construct_stages()
        self._chain = StageChain(
            stages,
            context.status.begin_step,
            context.history.record_success,
            self._divert_row,
            self._record_array,
            self._instances,
            self._record_return,
        )
        self._guard.enable_retries(self._chain)
        self._splitter: InputSplitter | None = None
        for offset in (offset for offset, stage in enumerate(stages) if stage.is_splittable):
            self._splitter = InputSplitter(
                context,
                self._output,
                offset,
                self._instances[offset],
                self._chain.runners[offset],
                self._begin_requeue,
                self._check_task,
            )
            self._chain.runners[offset] = self._splitter.transform_rows
        self._is_ordered = any(stage.is_ordered for stage in stages)
        # A flat_map before an ordered stage gets its rows in order too, and only once.
        self._may_requeue = not self._is_ordered and stages[0].kind != "flat_map"
        self._feeds_writer = stages[-1].feeds_writer
        self._task: RunTask | None = None
        self._unstarted: deque[Segment] = deque()
        self._task_start_s = 0.0
        # The rows of the task that have been started and not handed back.
        self._row_count = 0
        self._attempt_id = NO_ATTEMPT
        # The offset of the latest tracked row in its segment, if known.
        self._row_offset: int | None = None
        # The segment in progress is the last of its run of the chain.
        self._is_last_segment = True
        # Whether the latest row of this run of the chain left at the split. None before the first.
        self._is_diverted: bool | None = None
        # Whether this run of the chain can only confirm a failure, and emits nothing.
        self._is_dry_run = False

    def serve_forever(self) -> NoReturn:
        self._output.prefetch_block()
        while True:
            if not self._unstarted:
                self._wait_for_segment()
            segment = self._unstarted.popleft()
            is_start = not self._is_ordered or is_next_path(None, segment.path)
            if is_start and segment.attempt_id not in self._context.abandoned_ids:
                try:
                    self._run_chain(segment)
                except StaleExecutorError:
                    self._request_replacement(segment)
            self._is_last_segment = True
            self._trim_overdue_task()

    def _request_replacement(self, segment: Segment) -> NoReturn:
        """Finish the task before `segment` if possible, so that no other input starts again."""
        context, task = self._context, self._task
        is_abandoned = segment.attempt_id in context.abandoned_ids
        may_trim = is_abandoned or not self._output.has_partial_output
        if task and may_trim and segment in task.segments[1:]:
            self._output.begin_input(segment)
            context.send_message(TrimTask(task.task_id, task.segments.index(segment)))
            self._finish_task(task)
        context.send_message(ReplaceExecutor())
        while True:
            context.receive_message()

    def _run_chain(self, segment: Segment) -> None:
        context, chain, self._attempt_id = self._context, self._chain, segment.attempt_id
        self._output.begin_input(segment)
        if self._task and 0 < self._task.stage_count < len(self._instances):
            # An input without rows takes the route that its rows would, which may be the only one.
            self._output.set_destination(Destination(self._task.stage_count))
        self._is_dry_run = self._guard.begin_segment(segment, self._task, chain)
        if self._splitter and self._task:
            self._splitter.begin_segment(segment, self._task, is_dry_run=self._is_dry_run)
        rows = self._iterate_input_rows(segment)
        # In a part of an input, a count of rows would depend on where its segments were cut.
        is_whole_input = not segment.path and segment.row_count == 1
        context.status.set_row_key(0 if is_whole_input else UNKNOWN_ROW)
        chain.record_yield_count = context.status.set_row_key if is_whole_input else None
        chain.has_repeated_call, self._is_diverted, self._row_offset = False, None, None
        if not is_whole_input and self._task and self._task.is_retry:
            rows = map(self._track_row, rows, itertools.count())
        try:
            for row in chain.transform_rows(rows):
                self._check_task()
                if self._is_dry_run:
                    pass
                elif type(row) is Columns:
                    self._output.append_columns(row, 0, row.row_count)
                else:
                    if not self._feeds_writer:
                        context.reused_files.record_output(row, segment.input_id, self._attempt_id)
                    self._output.append_record(convert_tensors(row) if self._feeds_writer else row)
                del row  # Otherwise two rows exist while a generator makes the next.
            if self._is_dry_run:
                raise StaleExecutorError
            self._output.end_input()
            chain.has_open_input = False
        except _AttemptAbandoned:
            pass
        except StaleExecutorError:
            raise
        except SplitMismatchError:
            context.abandoned_ids.add(segment.attempt_id)
            context.send_message(PartsRejected(segment.attempt_id, RejectedParts()))
        except BaseException as error:  # A stage that calls sys.exit fails only its input.
            exit_if_forked(error)
            self._guard.record_failure(segment, error, is_dry_run=self._is_dry_run)
            row_key = context.status.read_status().row_key
            is_repeated = chain.has_repeated_call and not is_whole_input
            index = None if self._row_offset is None else segment.get_row_index(self._row_offset)
            if self._splitter and segment.path:  # The writer stores the parts before this one.
                self._output.emit_block()
            context.fail_attempt(
                segment.attempt_id, error, row_key, is_repeated=is_repeated, row_index=index
            )
            # In a reference cycle, its frames would keep the earlier stages' generators open.
            error.__traceback__ = None
        self._retention.release_blocks()

    def _record_return(self, stage_offset: int) -> None:
        exit_if_forked()
        self._context.status.record_return(stage_offset)

    def _record_array(self, size_bytes: int) -> None:
        # A fragmented heap may have caused the retry.
        if self._task and not (self._task.is_retry or self._task.is_memory_short):
            self._retention.record_array(size_bytes)

    def _track_row(self, row: Row, row_index: int) -> Row:
        if self._is_ordered:  # Every attempt brings all rows here, in the same order.
            self._context.status.set_row_key(row_index)
        else:
            self._context.row_tracker.begin_row(self._attempt_id, row.values())
            # A row of `split=` has the same index in every attempt, unlike a decoder's part.
            if self._instances[0].split or not self._context.config.stages[0].is_splittable:
                self._row_offset = row_index
        self._chain.has_repeated_call = False
        return row

    def _iterate_input_rows(self, segment: Segment) -> Rows:
        context, attempt_id = self._context, segment.attempt_id
        while True:
            context.input_id = segment.input_id
            context.status.begin_step(0)
            context.status.set_input(attempt_id)
            self._is_last_segment = not self._is_ordered or is_last_path(segment.path)
            self._output.begin_input(segment)
            self._row_count += segment.row_count
            rows = context.read_rows(segment)
            if segment.row_count > 1 and self._may_requeue and not self._is_dry_run:
                yield from self._iterate_until_overdue(rows, segment.row_count)
            else:
                yield from rows
            if self._is_last_segment:
                return
            self._output.end_input()
            self._wait_for_segment(attempt_id)
            if attempt_id in context.abandoned_ids or self._unstarted[0].attempt_id != attempt_id:
                raise _AttemptAbandoned
            segment = self._unstarted.popleft()

    def _iterate_until_overdue(self, rows: Rows, row_count: int) -> Rows:
        """Yield `rows` until the rest would take too long, and then hand the rest back."""
        row_start_s = time.monotonic()
        for remaining_count in reversed(range(row_count)):
            wait_s = self._output.wait_s
            yield next(rows)
            now_s = time.monotonic()
            row_s, row_start_s = now_s - row_start_s - (self._output.wait_s - wait_s), now_s
            is_overdue = now_s > self._task_start_s + _MAX_TASK_S
            if is_overdue and remaining_count > 1 and row_s * remaining_count > 2 * _MAX_TASK_S:
                self._row_count -= remaining_count
                self._requeue_rows(rows, segment_rows=math.ceil(_MAX_TASK_S / row_s))
                return

    def _divert_row(self, index: int, row: Row) -> bool:
        """Leave `row` to other executors if they should run fused stage `index` on it."""
        self._check_task()  # A group or a filter may emit nothing for a long time.
        stage_count = self._task.stage_count if self._task else 0
        if not self._is_ordered:  # A block's count may change in the middle of an input.
            stage_count = stage_count or self._output.stage_count
        if index != stage_count or (self._is_ordered and self._is_diverted is False):
            return False
        if self._is_dry_run:
            return True
        try:
            self._output.append_record(row, destination=Destination(index))
        except Exception:
            if self._is_ordered and self._is_diverted:  # One instance must get all rows.
                raise
            self._is_diverted = False
            return False  # A value that cannot be pickled can still reach a fused stage.
        self._is_diverted = True
        context = self._context
        context.reused_files.record_output(row, context.input_id, self._attempt_id, index)
        return True

    def _begin_requeue(self) -> None:
        """The current row is replaced with its parts."""
        if self._is_dry_run:
            raise StaleExecutorError
        self._row_count -= 1

    def _requeue_rows(self, rows: Iterable[Row], segment_rows: int) -> None:
        destination = Destination(requeue_offset=0)
        for index, row in enumerate(rows):
            if index and not index % segment_rows:
                self._output.close_segment()
            self._output.append_record(row, destination=destination)

    def _check_task(self) -> None:
        if self._attempt_id in self._context.abandoned_ids:
            raise _AttemptAbandoned
        self._trim_overdue_task()

    def _wait_for_segment(self, open_attempt_id: int | None = None) -> None:
        """Return once a segment is unstarted, or `open_attempt_id` has been abandoned."""
        context = self._context
        while not self._unstarted and open_attempt_id not in context.abandoned_ids:
            if self._task is not None:
                self._finish_task(self._task)
            if isinstance(message := context.receive_message(), RunTask):
                self._task, self._unstarted = message, deque(message.segments)
                context.begin_task(message)
                set_thread_count(message.thread_count)
                self._task_start_s, self._row_count = time.monotonic(), 0

    def _finish_task(self, task: RunTask) -> None:
        context, self._task = self._context, None
        self._output.emit_block()
        context.status.set_idle()
        context.retain_abandoned()
        # Waits for output credit count, so that backpressure shrinks the input window.
        busy_s = time.monotonic() - self._task_start_s
        split_count = self._splitter.take_row_count() if self._splitter else 0
        context.finish_task(task, busy_s, row_count=self._row_count, split_row_count=split_count)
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
            self._context.flush_messages()
