"""Splitting a long input into parts, and skipping the parts that are stored.

The output of an input is a sequence of units: the rows of a `split=` function, the units of a
decoder's `RowSplit`, or else the output rows of a built-in decoder. Parts of the first two kinds
are queued as rows for any executor. The third kind is decoded in one pass, also by a retry.
Markers among the output segments tell the writer which segments have which units. A decoder's part
appends its own markers while it runs, so a loss discards only the units since the latest one.
Each table stores its own parts, and gets only the rows that it lacks.
"""

import hashlib
import logging
import math
import os
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import chain, islice
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from headrace.batch.columns import Row, count_rows, iterate_rows
from headrace.batch.layout import decode_records, encode_record
from headrace.batch.splits import RowSplit
from headrace.executor.instances import StageInstance
from headrace.executor.process.context import ExecutorContext
from headrace.executor.runners.output import Destination, SegmentWriter
from headrace.executor.runners.part_progress import (
    MARKER_INTERVAL_S,
    PartProgress,
    PartUnits,
    build_part_row,
    count_checked_units,
    pop_part_units,
)
from headrace.executor.runners.unit_ranges import (
    UnitRange,
    fill_gaps,
    plan_ranges,
    select_omitted_ranges,
    select_stored_ranges,
)
from headrace.executor.stages import Rows, validate_row, validate_rows
from headrace.executor.state_checks.isolation import isolate_row
from headrace.protocol.messages.executor import RunTask
from headrace.protocol.messages.parts import (
    INITIAL_PART_ROWS,
    PART_S,
    PartMarker,
    SplitOptions,
)
from headrace.protocol.messages.segment import Segment
from headrace.units import format_size

logger = logging.getLogger(__name__)

# Idle executors share no part with less CPU time, which would not repay a request.
_MIN_PART_COST_S = 0.5
# The rows of one call of `split=` are held in the heap and in the arena.
_SPLIT_BUDGET_DIVISOR = 32
_ROW_OVERHEAD_BYTES = 256
# A marker in one pass costs no decoding, so there are this many in the time of a part.
_MARKERS_PER_PART = 4
# A canary that needs only single units of one pass ends after this many records.
_SAMPLED_RECORD_COUNT = 16
# Its multiples are spread evenly over the shares from 0 to 1, whatever their number.
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


def compute_weights(split: RowSplit, part_rows: int) -> NDArray[Any]:
    """Return each unit's share of a part, which the decoder's or a later stage's time limits."""
    costs_s, row_counts = np.asarray(split.costs_s, float), np.asarray(split.row_counts, float)
    weights: NDArray[Any] = np.maximum(costs_s / PART_S, row_counts / part_rows)
    return weights


def list_rest_ranges(split: RowSplit, row_count: int) -> list[tuple[int, int]]:
    """Halve the units after the first `row_count` rows, if those end a unit and that repays."""
    start = count_checked_units(split, row_count)
    costs_s = np.cumsum(split.costs_s[start:])
    if not start or len(costs_s) < 2:
        return []
    middle = start + int(np.searchsorted(costs_s[:-2], costs_s[-1] / 2)) + 1
    is_long = costs_s[-1] >= 2 * _MIN_PART_COST_S
    return [(start, middle), (middle, len(split.costs_s))] if is_long else []


class RowDigest:
    """The digest of a sequence of rows. A file counts with its object's version."""

    def __init__(self, kind: str) -> None:
        self._hash = hashlib.sha256(kind.encode())
        self.size_bytes = 0

    def add_row(self, row: Row) -> None:
        self._hash.update(len(row).to_bytes(8))
        self.size_bytes += _ROW_OVERHEAD_BYTES
        # A pickle of several columns would show which of their objects are identical.
        for encoded in (encode_record({name: value}) for name, value in row.items()):
            self._hash.update(encoded.head)
            for buffer in encoded.buffers.values():
                self._hash.update(np.ascontiguousarray(buffer).reshape(-1).view(np.uint8).data)
            self.size_bytes += encoded.size_bytes

    def format_digest(self, input_version: int) -> str:
        """The rows need not show a new `input_version`, as when a stage opens the URI itself."""
        return hashlib.sha256(self._hash.digest() + input_version.to_bytes(8)).hexdigest()[:32]


class _EncodedRows:
    """Rows that occupy only their encoded size. A decoded file, for example, has a buffer."""

    def __init__(self) -> None:
        self._buffers: list[bytearray] = []

    def __len__(self) -> int:
        return len(self._buffers)

    def append_row(self, row: Row) -> None:
        encoded = encode_record(row)
        self._buffers.append(bytearray(encoded.size_bytes))
        encoded.write_to(memoryview(self._buffers[-1]), 0)

    def decode_rows(self, start: int = 0, stop: int | None = None) -> Rows:
        for buffer in self._buffers[start:stop]:
            yield from decode_records(memoryview(buffer), copy=True)


def _try_digest_row(kind: str, row: Row) -> RowDigest | None:
    digest = RowDigest(kind)
    try:
        digest.add_row(row)
    except MemoryError:
        raise
    except Exception:  # A value that cannot be pickled can still reach a fused stage.
        return None
    return digest


def _read_file_stamp(row: Row) -> tuple[int, int, int] | None:
    """Return the version of the local file at the row's "uri", which the stage may open itself."""
    if isinstance(uri := row.get("uri"), str) and uri.startswith("/"):
        with suppress(OSError, ValueError):
            status = os.stat(uri)
            return status.st_size, status.st_mtime_ns, status.st_ctime_ns
    return None


class InputSplitter:
    """Runs the splittable stage at `offset` of an executor's chain.

    Args:
        run_stage: The stage's generator function in the chain.
        begin_requeue: Called before the parts of a row are queued.
        check_task: Raises an exception if the attempt has ended elsewhere.
    """

    def __init__(
        self,
        context: ExecutorContext,
        output: SegmentWriter,
        offset: int,
        instance: StageInstance,
        run_stage: Callable[[Rows], Rows],
        begin_requeue: Callable[[], None],
        check_task: Callable[[], None],
    ) -> None:
        self._context = context
        self._output = output
        self._offset = offset
        self._stage = context.config.stages[offset]
        self._instance = instance
        self._run_stage = run_stage
        self._begin_requeue = begin_requeue
        self._check_task = check_task
        self._has_warned = False
        self._task = RunTask(0, [], 0)
        self._options = SplitOptions()
        self._is_whole_input = self._stores_parts = self._is_dry_run = False
        # The segment is a canary's input, of which this attempt has any slice but the last.
        self._is_early_slice = False
        # Whether only the first rows are needed. Queued parts would each start a download.
        self._is_prefix = False
        self._row_count = 0
        self._table_mask = 1

    @property
    def _part_rows(self) -> int:
        return self._task.part_rows or INITIAL_PART_ROWS

    @property
    def _is_ordered(self) -> bool:
        """Whether a table of the current segment needs all rows from this executor, in order."""
        return bool(self._table_mask & self._stage.ordered_table_mask)

    def take_row_count(self) -> int:
        """Return how many rows the stage has passed on since the last call."""
        row_count, self._row_count = self._row_count, 0
        return row_count

    def begin_segment(self, segment: Segment, task: RunTask, *, is_dry_run: bool) -> None:
        self._task, self._is_whole_input = task, not segment.path
        self._table_mask, self._is_dry_run = segment.table_mask, is_dry_run
        self._options = (task.split_options or {}).get(segment.attempt_id, SplitOptions())
        is_canary = segment.attempt_id in task.canary_ids and not self._options.replay_role
        self._is_prefix = is_canary and segment.attempt_id in task.replay_ids
        is_discarded = is_dry_run or is_canary
        has_parts = bool(self._table_mask & ~self._stage.ordered_table_mask)
        self._is_early_slice = self._is_whole_input and any(
            start < stop < 1 for start, stop in self._options.unit_shares
        )
        if is_dry_run or not self._is_whole_input or (is_canary and self._is_ordered):
            self._options = replace(self._options, stored_parts=(), unit_shares=())
        self._stores_parts = self._is_whole_input and has_parts and not is_discarded

    def transform_rows(self, rows: Rows) -> Rows:
        for row in rows:
            self._begin_step()
            records = self._split_row(row)
            del row
            yield from map(self._count_record, records)

    def _count_record(self, record: Row) -> Row:
        self._row_count += count_rows(record)
        return record

    def _split_row(self, row: Row) -> Rows:
        """Return the output that this executor computes for `row`, and queue the rest."""
        if self._instance.split is not None:
            is_splittable = self._is_whole_input and not self._options.is_unsplit
            is_splittable &= self._stores_parts or not self._is_ordered
            if is_splittable and self._is_prefix:
                return self._run_stage(self._iterate_split_rows(row))
            return self._call_split_function(row) if is_splittable else self._run_unsplit([row])
        decoder: Any = self._instance.function
        units = None if self._is_whole_input else pop_part_units(row)
        # A subclass that only inherits the method may compute its rows from all earlier ones.
        if "plan_split" in vars(type(decoder)) and not (self._is_ordered or self._is_unsplit(row)):
            is_needed = self._is_whole_input or self._task.min_part_count > 1
            split = decoder.plan_split(row) if is_needed else None
            if split and self._is_prefix and len(split.costs_s):
                ranges = plan_ranges(compute_weights(split, self._part_rows), [])
                return self._run_stage(split.build_part(item.start, item.stop) for item in ranges)
            if split and (rows := self._divide_units(row, split, units)) is not None:
                return self._run_part(rows[0], pop_part_units(rows[0])) if rows else iter(())
            if not self._is_whole_input:
                return self._run_part(row, units)
        if self._stage.is_deterministic and self._stores_parts:
            return self._resume_pass(row)
        if self._stage.is_deterministic and self._options.unit_shares:
            return self._sample_pass(row)
        return self._run_unsplit([row])

    def _run_part(self, part: Row, units: PartUnits | None) -> Rows:
        """Yield the output of `part`, until its remaining units are queued for other executors."""
        decoder: Any = self._instance.function
        row_count, split, ranges = 0, None, list[tuple[int, int]]()
        context, task_id = self._context, self._task.task_id
        progress = PartProgress(self._output, None if self._is_dry_run else units)
        for record in self._run_rows([dict(part)]):
            is_shared = context.shared_task_id == task_id
            is_due = progress.is_marker_due(is_draining=context.marked_task_id == task_id)
            if (is_shared or is_due) and row_count:
                split = split or (_try_digest_row("units", part) and decoder.plan_split(part))
                ranges = list_rest_ranges(split, row_count) if split and is_shared else []
                if split and (ranges or is_due):
                    progress.mark_units(count_checked_units(split, row_count))
                if ranges:
                    break
            row_count, held = row_count + count_rows(record), [record]
            del record
            yield held.pop()
        if split and ranges:
            parts = [build_part_row(split, start, stop, units) for start, stop in ranges]
            indexes = [UnitRange(i, i + 1, table_mask=self._table_mask) for i in range(len(parts))]
            self._queue_parts(indexes, lambda start, stop: parts[start:stop], digest="")
        else:
            progress.mark_remaining_units()

    def _is_unsplit(self, row: Row) -> bool:
        """Stored parts of one pass show that a check has failed, perhaps on another worker."""
        if self._options.is_unsplit or not (self._options.stored_parts and self._is_whole_input):
            return self._options.is_unsplit
        return bool(self._select_stored_ranges(self._format_pass_digest(row)))

    def _run_rows(self, rows: list[Row]) -> Rows:
        return self._run_stage(rows.pop() for _ in range(len(rows)))

    def _run_unsplit(self, rows: list[Row]) -> Rows:
        """An input without parts is one unit, which belongs to a canary's last slice."""
        return iter(()) if self._is_early_slice else self._run_rows(rows)

    def _begin_step(self) -> None:
        self._context.status.begin_step(self._offset)
        self._instance.activate_classes()

    def _call_split_function(self, row: Row) -> Rows:
        """The stage never gets `row` afterwards, since `split` may have changed its values."""
        digest = RowDigest(f"{self._options.replay_role}split {_read_file_stamp(row)}")
        split_rows = self._iterate_split_rows(row)
        first_rows = list(islice(split_rows, 2))
        if len(first_rows) < 2:
            return self._run_unsplit(first_rows)
        limit_bytes = self._context.config.budget_bytes // _SPLIT_BUDGET_DIVISOR
        rows, split_rows = _EncodedRows(), chain(first_rows, split_rows)
        for split_row in split_rows:
            digest.add_row(split_row)
            if digest.size_bytes > limit_bytes:
                self._warn_of_large_rows(limit_bytes)
                all_rows = chain(rows.decode_rows(), [split_row], split_rows)
                return iter(()) if self._is_early_slice else self._run_stage(all_rows)
            rows.append_row(split_row)
        text = digest.format_digest(self._options.input_version)
        ranges = self._plan_ranges(np.ones(len(rows)), text)
        if self._is_ordered:
            return self._run_parts(ranges, rows, text)
        self._queue_parts(ranges, rows.decode_rows, text)
        return iter(())

    def _run_parts(self, ranges: list[UnitRange], rows: _EncodedRows, digest: str) -> Rows:
        """Yield the output of `rows` in order, with a marker after each range."""
        for start, stop, is_stored, table_mask in ranges:
            self._output.select_tables(table_mask)
            first_index = None if is_stored else self._output.next_index
            if not is_stored:
                yield from self._run_stage(rows.decode_rows(start, stop))
            self._output.append_marker(PartMarker(digest, start, stop, first_index))

    def _iterate_split_rows(self, row: Row) -> Iterator[Row]:
        assert self._instance.split is not None
        for split_row in validate_rows(self._instance.split(dict(row)), self._stage, "split"):
            yield isolate_row(dict(validate_row(split_row, self._stage, "split")))
            self._begin_step()

    def _warn_of_large_rows(self, limit_bytes: int) -> None:
        if not self._has_warned:
            self._has_warned = True
            logger.warning(
                "stage %r stores no parts of an input whose rows from split= exceed %s together. "
                "Yield rows that refer to the data, as with fetch(mode='file').",
                self._stage.name,
                format_size(limit_bytes),
            )

    def _divide_units(self, row: Row, split: RowSplit, units: PartUnits | None) -> list[Row] | None:
        """Return at most one part to run here, or None to run `row` in one pass."""
        if not (unit_count := len(split.costs_s)):
            return None

        def build_rows(start: int, stop: int) -> list[Row]:
            return [build_part_row(split, start, stop, units)]

        weights = compute_weights(split, self._part_rows)
        is_partial = self._options.stored_parts or self._options.unit_shares
        is_long = self._is_whole_input and (weights.sum() > 1.5 or is_partial)
        part_count = min(self._task.min_part_count, int(sum(split.costs_s) / _MIN_PART_COST_S))
        kind = f"{self._options.replay_role}units"
        has_markers = is_long or (self._stores_parts and weights.sum() * PART_S > MARKER_INTERVAL_S)
        if (has_markers or part_count > 1) and (digest := _try_digest_row(kind, row)):
            text = ""
            if has_markers:
                digest.add_row({"row_counts": np.asarray(split.row_counts, np.int64)})
                text = digest.format_digest(self._options.input_version)
                units = PartUnits(text, 0, unit_count) if self._stores_parts else None
            if not is_long:  # Only idle executors share one part.
                weights = weights * max(1, part_count) / weights.sum()
            ranges = self._plan_ranges(weights, text)
            if ranges != [UnitRange(0, unit_count, table_mask=self._table_mask)]:
                self._queue_parts(ranges, build_rows, text, parts_append_markers=True)
                return []
        is_one_part = self._is_whole_input and (not is_long or self._options.unit_shares)
        return build_rows(0, unit_count) if is_one_part else None

    def _select_stored_ranges(self, digest: str) -> list[UnitRange]:
        return select_stored_ranges(
            self._options.stored_parts, digest, self._table_mask & ~self._stage.ordered_table_mask
        )

    def _plan_ranges(self, weights: NDArray[Any], digest: str) -> list[UnitRange]:
        if unit_shares := self._options.unit_shares:
            skipped = select_omitted_ranges(unit_shares, len(weights), self._table_mask)
        else:
            skipped = self._select_stored_ranges(digest)
        return plan_ranges(weights, skipped, self._table_mask)

    def _queue_parts(
        self,
        ranges: list[UnitRange],
        build_rows: Callable[[int, int], Iterable[Row]],
        digest: str,
        *,
        parts_append_markers: bool = False,
    ) -> None:
        self._begin_requeue()
        destination = Destination(requeue_offset=self._offset)
        next_unit = 0
        for start, stop, is_stored, table_mask in ranges:
            self._check_task()
            self._output.select_tables(table_mask)
            if not is_stored:
                self._output.skip_rows(start - next_unit)
                next_unit = stop
            first_index = None if is_stored else self._output.next_index
            for row in () if is_stored else build_rows(start, stop):
                self._output.append_record(row, destination=destination)
            self._output.close_segment()
            if digest and self._stores_parts and (is_stored or not parts_append_markers):
                self._output.append_marker(PartMarker(digest, start, stop, first_index))

    def _resume_pass(self, row: Row) -> Rows:
        """Yield the stage's rows that are in no stored part, with markers between them.

        The chain asks for a row only after it has appended the output of all earlier ones.
        """
        output, records = self._output, self._run_rows([dict(row)])
        marker_rows = math.ceil(self._part_rows / _MARKERS_PER_PART)
        # None until a marker needs it, and empty if the row has none.
        digest: str | None = None
        # The ranges that have not begun, the next one last. Empty if nothing is stored.
        ranges: list[UnitRange] = []
        if self._options.stored_parts:
            digest = self._format_pass_digest(row)
            if stored_ranges := self._select_stored_ranges(digest):
                ranges = list(fill_gaps(stored_ranges, sys.maxsize, self._table_mask))[::-1]
            records = chain.from_iterable(map(iterate_rows, records))
        start = index = first_child_index = 0
        is_stored = False
        deadline_s = time.monotonic() + PART_S / _MARKERS_PER_PART

        def mark_rows() -> None:
            nonlocal digest, start, first_child_index, deadline_s
            digest = self._format_pass_digest(row) if digest is None else digest
            if digest and start < index:
                output.append_marker(PartMarker(digest, start, index, first_child_index))
            start, first_child_index = index, output.next_index
            deadline_s = time.monotonic() + PART_S / _MARKERS_PER_PART

        for record in records:
            while ranges and index == ranges[-1].start:
                mark_rows()
                _, stop, is_stored, table_mask = ranges.pop()
                output.select_tables(table_mask)
                if is_stored:
                    output.append_marker(PartMarker(digest or "", index, stop, None))
                    first_child_index = output.next_index
            index, held = index + count_rows(record), [record]
            del record
            if is_stored:
                start = index
                output.skip_rows(1)
                self._check_task()
                continue
            yield held.pop()
            if index >= start + marker_rows or time.monotonic() > deadline_s:
                mark_rows()
        if start:
            mark_rows()

    def _sample_pass(self, row: Row) -> Rows:
        """Yield a canary's share of the records of one pass, whose number is unknown."""
        [(start, stop), *_] = self._options.unit_shares
        records = self._run_rows([row])
        if start == stop:
            yield from islice(records, _SAMPLED_RECORD_COUNT)
            self._context.history.record_success(self._offset)
            return
        for index, record in enumerate(records):
            self._check_task()
            if start <= index * _GOLDEN_RATIO % 1 < stop:
                yield record

    def _format_pass_digest(self, row: Row) -> str:
        digest = _try_digest_row(f"{self._options.replay_role}rows", row)
        return digest.format_digest(self._options.input_version) if digest else ""
