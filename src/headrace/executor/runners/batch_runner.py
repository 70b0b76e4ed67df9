"""The executor of a map_batches stage.

The main thread only calls the stage. While a call runs, a second thread writes the previous result
to the arena and stacks the next batch. See journal/model-feeding.md.
"""

import os
import threading
from collections import deque
from dataclasses import dataclass
from typing import NoReturn

from headrace.batch.columns import Columns
from headrace.batch.strided import StridedLayout
from headrace.executor.failures.classification import is_job_fault
from headrace.executor.process.context import ExecutorContext, wait_until_readable
from headrace.executor.runners.batch_call import BatchCaller, Call
from headrace.executor.runners.output import SegmentWriter
from headrace.executor.runners.row_slices import (
    Batch,
    RowSlice,
    build_row_slices,
    divide_batch,
    form_batches,
)
from headrace.protocol.messages.executor import MAX_OVERLAP_SHARE, BatchFailed, RunTask

# A model runs Python at the start of a call and native code later. The second thread waits for
# this share of a call before it competes for the GIL.
_GIL_DELAY_SHARE = 0.25
# An idle executor keeps its batch buffers for this long. See journal/batch-memory.md.
_BUFFER_RETENTION_S = 1.0
# The same after a `TrimHeap`, because its next task may be waiting for their memory.
_TRIMMED_BUFFER_RETENTION_S = 0.02


@dataclass(slots=True, eq=False)
class _OpenTask:
    task: RunTask
    # The batches that have not been submitted. None until the task is read.
    batches: deque[Batch] | None = None
    # The totals of the successful calls.
    call_count: int = 0
    row_count: int = 0
    busy_s: float = 0.0

    @property
    def has_unsubmitted_rows(self) -> bool:
        return self.batches is None or bool(self.batches)


class BatchRunner:
    """Stacks rows of any number of inputs into batches, and splits the results by input again."""

    def __init__(self, context: ExecutorContext) -> None:
        self._context = context
        self._caller = BatchCaller(context)
        self._output = SegmentWriter(context, is_stage_thread=False)
        self._tasks: deque[_OpenTask] = deque()
        # The running call and the next one.
        self._calls: deque[tuple[_OpenTask, Call]] = deque()
        self._has_trimmed_buffers = False
        context.trim_listeners.insert(0, self._trim_buffers)

    def serve_forever(self) -> NoReturn:
        threading.Thread(target=self._feed_caller, name="batch-feeder", daemon=True).start()
        self._caller.serve_forever()

    def _feed_caller(self) -> None:
        try:
            while True:
                # The supervisor attributes all output before a `TaskDone` to that task.
                if self._finish_task():
                    continue
                if self._calls and self._calls[0][1].result is not None:
                    self._finish_call()
                elif not self._prepare_call():
                    self._wait_for_event()
        except BaseException as error:
            self._caller.calls.put(error)

    def _trim_buffers(self) -> None:
        """Release the buffers, and from now on keep only those that the next batch fills."""
        self._has_trimmed_buffers, self._caller.buffers.full_row_count = True, 0
        self._caller.buffers.release_buffers()

    def _wait_for_event(self) -> None:
        buffers = self._caller.buffers
        has_unused_buffers = not self._calls and buffers.count_bytes()
        is_trimmed = self._has_trimmed_buffers
        retention_s = _TRIMMED_BUFFER_RETENTION_S if is_trimmed else _BUFFER_RETENTION_S
        if has_unused_buffers and not self._context.wait_for_message(retention_s):
            buffers.release_buffers()
        message = self._context.receive_message(self._caller.result_fd)
        if message is None:
            os.eventfd_read(self._caller.result_fd)
        elif isinstance(message, RunTask):
            self._tasks.append(_OpenTask(message))

    def _prepare_call(self) -> bool:
        """Read the next task or submit its next batch. Return whether there was room to."""
        open_task = next((t for t in self._tasks if t.has_unsubmitted_rows), None)
        if open_task is None:
            return False
        size_bytes = sum([segment.size_bytes for segment in open_task.task.segments])
        may_overlap = size_bytes < MAX_OVERLAP_SHARE * self._context.config.budget_bytes
        if len(self._calls) > may_overlap:
            return False
        if open_task.batches is None:
            open_task.batches = self._read_task(open_task.task)
        elif row_slices := self._drop_abandoned(open_task.batches.popleft()):
            call = Call(row_slices, open_task.task.thread_count)
            if self._calls:
                call.stack_rows(self._caller.buffers)
            self._calls.append((open_task, call))
            self._caller.calls.put(call)
            self._output.prefetch_block()
        return True

    def _read_task(self, task: RunTask) -> deque[Batch]:
        context = self._context
        context.begin_task(task)
        self._caller.order_probe.is_enabled = not task.skips_order_probe
        self._caller.buffers.full_row_count = 0 if self._has_trimmed_buffers else task.batch_rows
        if not self._calls and len(task.segments) == 1:
            context.status.set_input(task.segments[0].attempt_id)
        ragged_columns = context.config.stages[0].ragged_columns
        row_slices_by_signature: dict[object, list[RowSlice]] = {}
        for segment in task.segments:
            records = context.read_records(segment, copy=False)
            # The omitted columns of a replay would change the dtype of a batch that is committed.
            is_canary = segment.attempt_id in task.canary_ids
            try:
                for row_slice in build_row_slices(segment, records, ragged_columns):
                    row_slices_by_signature.setdefault((row_slice.signature, is_canary), []).append(
                        row_slice
                    )
            except Exception as error:
                context.fail_attempt(segment.attempt_id, error)
        groups = row_slices_by_signature.values()
        return deque(
            batch for row_slices in groups for batch in form_batches(row_slices, task.batch_rows)
        )

    def _finish_call(self) -> None:
        open_task, call = self._calls.popleft()
        if self._calls and not call.is_borrowed:
            self._wait_for_result(self._calls[0][1], _GIL_DELAY_SHARE * call.duration_s)
        # After a failure the caller is waiting, so the retries can overtake the next call.
        has_failed = isinstance(call.result, BaseException)
        next_call = self._caller.calls.get() if has_failed and self._calls else None
        self._handle_result(open_task, call)
        if next_call is not None:
            self._caller.calls.put(next_call)

    def _finish_task(self) -> bool:
        """Report the oldest task if all its calls are finished, and return whether they are."""
        if not self._tasks or self._tasks[0].has_unsubmitted_rows:
            return False
        if self._calls and self._calls[0][0] is self._tasks[0]:
            return False
        finished = self._tasks.popleft()
        self._output.emit_block()
        self._context.finish_task(
            finished.task,
            finished.busy_s,
            max(1, finished.call_count),
            self._caller.buffers.count_bytes(),
            finished.row_count,
            is_order_checked=self._caller.order_probe.has_passed,
        )
        self._context.retain_abandoned(open_task.task for open_task in self._tasks)
        self._output.prefetch_block()
        return True

    def _wait_for_result(self, call: Call, timeout_s: float | None = None) -> None:
        result_fd = self._caller.result_fd
        while call.result is None and wait_until_readable([result_fd], timeout_s):
            os.eventfd_read(result_fd)

    def _handle_result(self, open_task: _OpenTask, call: Call) -> bool:
        """Write the output of `call`, or else bisect it. Return whether the call succeeded."""
        try:
            if isinstance(call.result, Columns):
                self._write_output(call.row_slices, call.result, open_task.task)
                open_task.call_count += 1
                open_task.row_count += call.row_count
                open_task.busy_s += call.duration_s
                return True
            assert call.result is not None
            if call.row_count == 1:
                context, segment = self._context, call.row_slices[0].segment
                row_key = context.status.read_status().row_key * bool(segment.path)
                context.fail_attempt(
                    call.attempt_id,
                    call.result,
                    row_key,
                    is_repeated=True,
                    row_index=segment.first_row_index,
                )
                return False
            if is_job_fault(call.result):
                raise call.result
            self._context.history.record_failure(0, call.result, call.attempt_id)
        finally:  # The caller cannot report a fault of this thread while it waits.
            call.result = None  # A traceback may hold device memory.
            call.is_consumed.set()
        outcomes = [
            bool(row_slices) and self._handle_result(open_task, self._run_call(row_slices))
            for row_slices in map(self._drop_abandoned, divide_batch(call.row_slices))
        ]
        if all(outcomes) or not call.is_piece:
            self._context.send_message(BatchFailed(call.row_count, call.duration_s, all(outcomes)))
        return False

    def _run_call(self, row_slices: Batch) -> Call:
        """Run a call ahead of any other, which must have been withdrawn or have finished."""
        call = Call(row_slices, is_piece=True)
        self._caller.calls.put(call)
        self._wait_for_result(call)
        return call

    def _drop_abandoned(self, row_slices: Batch) -> Batch:
        abandoned_ids = self._context.abandoned_ids
        return [
            row_slice
            for row_slice in row_slices
            if row_slice.segment.attempt_id not in abandoned_ids
        ]

    def _write_output(self, row_slices: Batch, columns: Columns, task: RunTask) -> None:
        self._context.status.record_return()
        sources = [p.segment for p in self._drop_abandoned(row_slices) if p.segment.row_count == 1]
        is_row_per_row_slice = len(sources) == len(row_slices) > 1 and not task.canary_ids
        if is_row_per_row_slice and (layout := StridedLayout.from_record(columns.slice_rows(0, 1))):
            self._output.append_single_rows(sources, columns, layout)
            self._context.history.record_success()
            return
        stop = 0
        for segment in [row_slice.segment for row_slice in row_slices]:
            start, stop = stop, stop + segment.row_count
            if segment.attempt_id not in self._context.abandoned_ids:
                self._output.begin_input(segment)
                try:
                    self._output.append_columns(columns, start, stop)
                    self._output.end_input()
                except Exception as error:
                    self._context.fail_attempt(segment.attempt_id, error)
                else:
                    self._context.history.record_success()
