"""The executor of a map_batches stage."""

import itertools
from collections.abc import Hashable, Iterator
from typing import NamedTuple

from headrace.batch.columns import (
    Columns,
    concatenate_columns,
    convert_to_columns,
    get_signature,
    validate_batch_output,
)
from headrace.executor.context import ExecutorContext
from headrace.executor.runner import TaskRunner
from headrace.executor.stages import construct_stage
from headrace.protocol.executor import BatchTooLarge, RunTask
from headrace.protocol.segment import Segment
from headrace.protocol.status_cell import NO_ATTEMPT

# What Python, PyTorch and TensorFlow raise when a host or device allocation fails.
_OUT_OF_MEMORY_ERRORS = ("MemoryError", "OutOfMemoryError", "ResourceExhaustedError")


class _Part(NamedTuple):
    """Consecutive rows of `segment`, as views of the arena."""

    segment: Segment
    columns: Columns
    signature: Hashable
    row_count: int
    is_first: bool
    is_last: bool

    def slice_rows(self, start: int, stop: int) -> "_Part":
        return self._replace(
            columns=self.columns.slice_rows(start, stop),
            row_count=stop - start,
            is_first=self.is_first and start == 0,
            is_last=self.is_last and stop == self.row_count,
        )


def _group_parts(parts: list[_Part], batch_rows: int) -> Iterator[list[_Part]]:
    """Yield `parts`, in order, as batches with one signature and at most `batch_rows` rows."""
    for _, stackable_parts in itertools.groupby(parts, lambda part: part.signature):
        batch: list[_Part] = []
        free_rows = batch_rows
        for part in stackable_parts:
            while part.row_count > free_rows:
                if free_rows:
                    batch.append(part.slice_rows(0, free_rows))
                    part = part.slice_rows(free_rows, part.row_count)
                yield batch
                batch, free_rows = [], batch_rows
            batch.append(part)
            free_rows -= part.row_count
        yield batch


class BatchRunner(TaskRunner):
    """Stacks rows of any number of inputs into batches, and splits the results by input again."""

    def __init__(self, context: ExecutorContext) -> None:
        super().__init__(context)
        (self._stage,) = context.config.stages
        context.status.begin_step(0)
        self._function = construct_stage(self._stage)

    def run_task(self, task: RunTask) -> int:
        self.context.status.begin_step(0)
        # Inputs of one shape become adjacent, so that alternating shapes still fill batches.
        parts_by_signature: dict[Hashable, list[_Part]] = {}
        for segment in task.segments:
            try:
                parts = self._read_parts(segment)
            except Exception as error:
                self.context.fail_attempt(segment.attempt_id, error)
            else:
                parts_by_signature.setdefault(parts[0].signature, []).extend(parts)
        for parts in parts_by_signature.values():
            self._process_parts(parts, task.batch_rows)
        return len(task.segments)

    def _read_parts(self, segment: Segment) -> list[_Part]:
        parts = []
        start = 0
        for record in self.context.read_records(segment, copy=False):
            columns = convert_to_columns(record)
            count = columns.row_count
            is_last = start + count == segment.row_count
            parts.append(_Part(segment, columns, get_signature(columns), count, not start, is_last))
            start += count
        return parts

    def _process_parts(self, parts: list[_Part], batch_rows: int) -> None:
        abandoned_ids = self.context.abandoned_ids
        for batch in _group_parts(parts, batch_rows):
            if batch := [part for part in batch if part.segment.attempt_id not in abandoned_ids]:
                self._process_batch(batch)

    def _process_batch(self, batch: list[_Part]) -> None:
        """Call the stage. If that fails, halve the batch or retry it input by input."""
        context, segment = self.context, batch[0].segment
        row_count = sum(part.row_count for part in batch)
        is_alone = all(part.segment.attempt_id == segment.attempt_id for part in batch)
        context.input_id = segment.input_id if is_alone else ""
        context.status.begin_step(0)
        context.status.set_input(segment.attempt_id if is_alone else NO_ATTEMPT, row_count)
        try:
            result = self._function(concatenate_columns([part.columns for part in batch]))
            columns = validate_batch_output(result, self._stage.name, row_count)
        except BaseException as error:
            is_too_large = row_count > 1 and type(error).__name__ in _OUT_OF_MEMORY_ERRORS
            if is_alone and not is_too_large:
                context.fail_attempt(segment.attempt_id, error)
                return
        else:
            context.status.begin_step(0)
            self._write_output(batch, columns)
            return
        # Retry outside the except clause, whose traceback keeps the failed call's memory alive.
        if is_too_large:
            context.send_message(BatchTooLarge(row_count))
            self._process_parts(batch, (row_count + 1) // 2)
        else:
            for _, parts in itertools.groupby(batch, lambda part: part.segment.attempt_id):
                self._process_parts(list(parts), row_count)

    def _write_output(self, batch: list[_Part], columns: Columns) -> None:
        stop = 0
        for part in batch:
            start, stop = stop, stop + part.row_count
            if part.segment.attempt_id in self.context.abandoned_ids:
                continue
            try:
                if part.is_first:
                    self.output.begin_input(part.segment)
                self.output.append_columns(columns, start, stop)
                if part.is_last:
                    self.output.end_input()
            except Exception as error:
                self.context.fail_attempt(part.segment.attempt_id, error)
