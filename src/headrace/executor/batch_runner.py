"""The executor of a map_batches stage.

The main thread only calls the stage. While a call runs, a second thread writes the previous result
to the arena and stacks the next batch. See journal/model-feeding.md.
"""

import itertools
import math
import os
import select
import threading
from collections import deque
from dataclasses import dataclass
from typing import NoReturn

from headrace.batch.columns import Columns
from headrace.batch.strided import StridedLayout
from headrace.executor.batch_call import BatchCaller, Call
from headrace.executor.context import ExecutorContext
from headrace.executor.output import SegmentWriter
from headrace.executor.parts import Part, build_parts, group_parts
from headrace.protocol.executor import MAX_OVERLAP_SHARE, BatchTooLarge, RunTask
from headrace.protocol.status_cell import NO_ATTEMPT

# What Python, PyTorch and TensorFlow raise when a host or device allocation fails.
_OUT_OF_MEMORY_ERRORS = ("MemoryError", "OutOfMemoryError", "ResourceExhaustedError")
# A model runs Python at the start of a call and native code later. The second thread waits for
# this share of a call before it competes for the GIL.
_GIL_DELAY_SHARE = 0.25
# A failed batch is split into this many, so that one invalid input costs few calls and few rows.
_RETRY_FANOUT = 4
# An executor that gets no task for this long may be waiting for the memory of its batch buffers.
_BUFFER_RETENTION_S = 0.02


@dataclass(slots=True, eq=False)
class _OpenTask:
    task: RunTask
    # The batches that have not been submitted. None until the task is read.
    batches: deque[list[Part]] | None = None
    call_count: int = 0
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

    def _wait_for_event(self) -> None:
        stacker = self._caller.stacker
        has_unused_buffers = not self._calls and stacker.count_bytes()
        if has_unused_buffers and not self._context.wait_for_message(_BUFFER_RETENTION_S):
            stacker.release_buffers()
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
        elif parts := self._drop_abandoned(open_task.batches.popleft()):
            call = Call(parts)
            if self._calls:
                call.batch = call.stack_rows(self._caller.stacker)
            self._calls.append((open_task, call))
            self._caller.calls.put(call)
            self._output.prefetch_block()
        return True

    def _read_task(self, task: RunTask) -> deque[list[Part]]:
        context = self._context
        if not self._calls and len(task.segments) == 1:
            context.status.set_input(task.segments[0].attempt_id)
        # Inputs of one shape become adjacent, so that alternating shapes still fill batches.
        parts_by_signature: dict[object, list[Part]] = {}
        for segment in task.segments:
            try:
                parts = build_parts(segment, context.read_records(segment, copy=False))
            except Exception as error:
                context.fail_attempt(segment.attempt_id, error)
            else:
                parts_by_signature.setdefault(parts[0].signature, []).extend(parts)
        return deque(group_parts(itertools.chain(*parts_by_signature.values()), task.batch_rows))

    def _finish_call(self) -> None:
        open_task, call = self._calls.popleft()
        if self._calls and not call.is_borrowed:
            self._wait_for_result(self._calls[0][1], _GIL_DELAY_SHARE * call.duration_s)
        # After a failure the caller is waiting, so the retries can overtake the next call.
        has_failed = isinstance(call.result, BaseException)
        next_call = self._caller.calls.get() if has_failed and self._calls else None
        self._handle_result(call)
        if next_call is not None:
            self._caller.calls.put(next_call)
        open_task.call_count += 1
        open_task.busy_s += call.duration_s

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
            self._caller.stacker.count_bytes(),
        )
        self._context.retain_abandoned(open_task.task for open_task in self._tasks)
        self._output.prefetch_block()
        return True

    def _wait_for_result(self, call: Call, timeout_s: float | None = None) -> None:
        result_fd = self._caller.result_fd
        while call.result is None and select.select([result_fd], [], [], timeout_s)[0]:
            os.eventfd_read(result_fd)

    def _handle_result(self, call: Call) -> None:
        """Write the output of `call`, or else run its retries and write theirs."""
        retries: list[list[Part]] = []
        try:
            if isinstance(call.result, Columns):
                self._write_output(call.parts, call.result)
            elif call.result is not None:
                retries = self._plan_retries(call, call.result)
        finally:  # The caller cannot report a fault of this thread while it waits.
            call.parts, call.result = [], None
            call.is_consumed.set()
        for parts in filter(None, map(self._drop_abandoned, retries)):
            retry = Call(parts)
            self._caller.calls.put(retry)
            self._wait_for_result(retry)
            self._handle_result(retry)

    def _plan_retries(self, call: Call, error: BaseException) -> list[list[Part]]:
        """Halve a batch that ran out of memory, split another by input, or blame its one input."""
        if call.row_count > 1 and type(error).__name__ in _OUT_OF_MEMORY_ERRORS:
            self._context.send_message(BatchTooLarge(call.row_count))
            return list(group_parts(call.parts, (call.row_count + 1) // 2))
        if call.attempt_id == NO_ATTEMPT:
            groups = itertools.groupby(call.parts, lambda part: part.segment.attempt_id)
            inputs = [list(parts) for _, parts in groups]
            step = math.ceil(len(inputs) / _RETRY_FANOUT)
            return [
                list(itertools.chain(*inputs[i : i + step])) for i in range(0, len(inputs), step)
            ]
        self._context.fail_attempt(call.attempt_id, error)
        return []

    def _drop_abandoned(self, parts: list[Part]) -> list[Part]:
        abandoned_ids = self._context.abandoned_ids
        return [part for part in parts if part.segment.attempt_id not in abandoned_ids]

    def _write_output(self, parts: list[Part], columns: Columns) -> None:
        sources = [p.segment for p in self._drop_abandoned(parts) if p.segment.row_count == 1]
        is_row_per_input = len(sources) == len(parts) > 1
        if is_row_per_input and (layout := StridedLayout.from_record(columns.slice_rows(0, 1))):
            self._output.append_single_rows(sources, columns, layout)
        else:
            self._write_parts(parts, columns)

    def _write_parts(self, parts: list[Part], columns: Columns) -> None:
        start = stop = 0
        for part in parts:
            stop += part.row_count
            attempt_id = part.segment.attempt_id
            if part.is_first:
                self._output.begin_input(part.segment)
            if part.is_last or part is parts[-1]:
                try:
                    if attempt_id not in self._context.abandoned_ids:
                        self._output.append_columns(columns, start, stop)
                        if part.is_last:
                            self._output.end_input()
                except Exception as error:
                    self._context.fail_attempt(attempt_id, error)
                start = stop
