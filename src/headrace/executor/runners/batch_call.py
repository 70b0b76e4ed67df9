"""The thread that calls a map_batches stage, and does nothing else between two calls."""

import os
import queue
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NoReturn

import numpy as np

from headrace.batch.columns import Columns, concatenate_columns, copy_value, validate_batch_output
from headrace.batch.foreign import find_index_order
from headrace.executor.failures.retries import CallRetries
from headrace.executor.process.context import ExecutorContext
from headrace.executor.process.forks import exit_if_forked
from headrace.executor.process.threads import set_thread_count
from headrace.executor.runners.buffers import BufferPool
from headrace.executor.runners.row_slices import Batch, count_batch_rows, take_rows
from headrace.executor.runners.stacking import stack_chunks
from headrace.executor.stages import construct_stage
from headrace.executor.state_checks.isolation import find_shared_columns
from headrace.executor.state_checks.order_probe import BatchResult, OrderProbe
from headrace.executor.state_checks.row_order import sample_columns
from headrace.protocol.messages.executor import MAX_OVERLAP_SHARE
from headrace.protocol.status_cell import BACKOFF, IDLE, NO_ATTEMPT
from headrace.units import MIB

# A stage may reuse its output buffer. A result up to this size is copied if the next call is ready,
# so that it can start at once. Otherwise the next call waits until the result is in the arena.
_MAX_COPIED_RESULT_BYTES = 8 * MIB


@dataclass(slots=True, eq=False)
class Call:
    row_slices: Batch
    thread_count: int = 0
    # Whether it is a slice of a batch that has failed.
    is_piece: bool = False
    # The stacked input, which may be prepared during the previous call.
    batch: dict[str, np.ndarray] | None = None
    # A slice of each of its columns, which the stage cannot modify.
    samples: dict[str, np.ndarray] = field(default_factory=dict)
    batch_bytes: int = 0
    result: Columns | BaseException | None = None
    # The duration of its last try.
    duration_s: float = 0.0
    # The result refers to the stage's own memory, so the caller waits for `is_consumed`.
    is_borrowed: bool = False
    is_consumed: threading.Event = field(default_factory=threading.Event)
    row_count: int = field(init=False)

    def __post_init__(self) -> None:
        self.row_count = count_batch_rows(self.row_slices)

    @property
    def attempt_id(self) -> int:
        """The attempt that all rows belong to, or `NO_ATTEMPT`."""
        attempt_id = self.row_slices[0].segment.attempt_id
        is_alone = all(row_slice.segment.attempt_id == attempt_id for row_slice in self.row_slices)
        return attempt_id if is_alone else NO_ATTEMPT

    def stack_rows(self, buffers: BufferPool) -> None:
        chunks = [chunk for row_slice in self.row_slices for chunk in row_slice.chunks]
        if self.row_count < count_batch_rows(self.row_slices):
            chunks = take_rows(chunks[::-1], self.row_count)
        self.batch = stack_chunks(chunks, self.row_count, buffers)
        self.samples = sample_columns(self.batch)
        self.batch_bytes = sum(column.nbytes for column in self.batch.values())


class BatchCaller:
    """Executes `calls` in order. `result_fd` is an eventfd that signals each result."""

    def __init__(self, context: ExecutorContext) -> None:
        self._context = context
        (self._stage,) = context.config.stages
        context.status.begin_step(0)
        self._function = construct_stage(self._stage)
        self._overlap_bytes = MAX_OVERLAP_SHARE * context.config.budget_bytes
        self.buffers = BufferPool()
        find_shared = partial(find_shared_columns, buffers=self.buffers)
        self.order_probe = OrderProbe(self._stage.name, self._overlap_bytes, find_shared)
        # An exception in the queue is raised by `serve_forever`.
        self.calls: queue.SimpleQueue[Call | BaseException] = queue.SimpleQueue()
        self.result_fd = os.eventfd(0, os.EFD_CLOEXEC)

    def serve_forever(self) -> NoReturn:
        while isinstance(call := self.calls.get(), Call):
            self._execute_call(call)
        raise call

    def _execute_call(self, call: Call) -> None:
        context, attempt_id, row_count = self._context, call.attempt_id, call.row_count
        context.input_id = call.row_slices[0].segment.input_id if attempt_id else ""
        context.status.begin_step(0)
        context.status.set_input(attempt_id, row_count)
        first_index = call.row_slices[0].segment.first_row_index
        context.status.set_row_index(first_index if row_count == 1 else None)
        set_thread_count(call.thread_count)
        result: Columns | BaseException
        try:
            result = self._compute_result(call)
            if not self._stage.feeds_writer:
                context.reused_files.record_batch(result, (s.segment for s in call.row_slices))
            call.is_borrowed = self.calls.empty() or not self._detach_result(result)
        except BaseException as error:  # A stage that calls sys.exit fails only its input.
            exit_if_forked(error)
            result, call.is_borrowed = error, True
        if call.is_borrowed:
            # This stops the timeout. The input stays set, because its result still needs memory.
            context.status.begin_step(IDLE)
        else:
            context.status.set_idle()
        call.result = result
        del result
        os.eventfd_write(self.result_fd, 1)
        if call.is_borrowed:
            call.is_consumed.wait()
            context.status.set_idle()

    def _compute_result(self, call: Call) -> Columns:
        """A probe may overwrite a file that the result names, so the last call is then kept."""
        is_probed = False

        def repeat_call(indexes: np.ndarray) -> BatchResult:
            nonlocal is_probed
            is_probed = True
            return self._repeat_call(call, indexes)

        columns = self.order_probe.align_result(self._call_with_retries(call), repeat_call)
        if is_probed and self._context.reused_files.list_path_columns(columns):
            with suppress(Exception):  # The batch itself has succeeded, so no input is at fault.
                return self.order_probe.align_columns(repeat_call(np.arange(call.row_count)))
        return columns

    def _detach_result(self, result: Columns) -> bool:
        """Copy the columns that the stage can still reach, if that is cheap. Return if it was."""
        if result.estimate_row_bytes() * result.row_count > self._overlap_bytes:
            return False
        shared = Columns({name: result[name] for name in find_shared_columns(result, self.buffers)})
        if shared.estimate_row_bytes() * result.row_count > _MAX_COPIED_RESULT_BYTES:
            return False
        result.update(concatenate_columns([shared]))
        return True

    def _call_with_retries(self, call: Call) -> BatchResult:
        try:
            return self._call_stage(call)
        except Exception as error:
            budget, is_retried = self._context.retry_budget, self._stage.is_retried
            retries = CallRetries(
                budget,
                has_other_rows=is_retried,
                row_count=call.row_count,
                may_wait=not call.is_piece,
            )
            if (delay_s := retries.plan_retry(error)) is None:
                raise
        # The error is released by now. Its traceback may hold device memory.
        return retries.repeat_call(lambda: self._call_stage(call), delay_s, self._back_off)

    def _back_off(self, delay_s: float) -> None:
        """Sleep outside the stage's timeout."""
        self._context.status.begin_step(BACKOFF)
        time.sleep(delay_s)
        self._context.status.begin_step(0)

    def _call_stage(self, call: Call) -> BatchResult:
        start_s = time.monotonic()
        if call.batch is None:
            call.stack_rows(self.buffers)
        batch, call.batch = call.batch, None
        if batch and call.row_count == 1:
            self._context.row_tracker.begin_row(call.attempt_id, (v[0] for v in batch.values()))
        try:
            return self._build_result(self._function(batch), call)
        finally:
            call.duration_s = time.monotonic() - start_s

    def _repeat_call(self, call: Call, indexes: np.ndarray) -> BatchResult:
        """Call the stage with the rows of `call` at `indexes`."""
        self._context.status.begin_step(0)
        (probe := Call(call.row_slices)).row_count = len(indexes)
        probe.stack_rows(self.buffers if probe.row_count == call.row_count else BufferPool())
        batch, probe.batch = probe.batch or {}, None
        for column in batch.values():
            column[...] = column[indexes]
            if column.dtype == object:
                np.frompyfunc(copy_value, 1, 1)(column, out=column)
        probe.samples = sample_columns(batch)
        return self._build_result(self._function(batch), probe)

    def _build_result(self, output: Any, call: Call) -> BatchResult:
        exit_if_forked()
        columns = validate_batch_output(output, self._stage.name, call.row_count)
        orders = {
            name: order
            for name, values in output.items()
            if type(values) is not np.ndarray and (order := find_index_order(values)) is not None
        }
        return BatchResult(columns, orders, call.samples, call.batch_bytes)
