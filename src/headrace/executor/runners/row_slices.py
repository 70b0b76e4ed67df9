"""Grouping the rows of a task into batches, and dividing a batch that failed."""

import itertools
import math
from collections.abc import Hashable, Iterable, Sequence
from typing import Any

from msgspec import Struct

from headrace.batch.columns import Record, count_rows
from headrace.batch.sequence import extend_path
from headrace.executor.runners.stacking import prepare_chunks
from headrace.protocol.messages.segment import Segment

# Several inputs are divided into this many batches, so that an invalid one costs few rows.
_RETRY_FANOUT = 4


class RowSlice(Struct, gc=False):
    """Consecutive rows of one shape, as views of the arena.

    `segment` gives their path and row count. It is a child of the task's segment unless the slice
    is all of that, so slices can succeed in any order.
    """

    segment: Segment
    # All rows or all `Columns`, as `prepare_chunks` returns them.
    chunks: list[Any]
    signature: Hashable

    def split_rows(self, row_counts: Sequence[int]) -> list["RowSlice"]:
        """Return consecutive slices with `row_counts` rows."""
        row_slices = []
        chunks = self.chunks[::-1]
        for index, row_count in enumerate(row_counts):
            segment = create_child(self.segment, index, len(row_counts), row_count)
            row_slices.append(RowSlice(segment, take_rows(chunks, row_count), self.signature))
        _assign_row_indexes(self.segment, row_slices)
        return row_slices


Batch = list[RowSlice]


def take_rows(reversed_chunks: list[Any], row_count: int) -> list[Any]:
    """Remove the first `row_count` rows, which are at the end of the list, and return them."""
    chunks = []
    while row_count:
        chunk = reversed_chunks.pop()
        if (chunk_rows := count_rows(chunk)) > row_count:
            reversed_chunks.append(chunk.slice_rows(row_count, chunk_rows))
            chunk, chunk_rows = chunk.slice_rows(0, row_count), row_count
        chunks.append(chunk)
        row_count -= chunk_rows
    return chunks


def create_child(parent: Segment, index: int, child_count: int, row_count: int) -> Segment:
    """Return the identity of child `index` of `parent`, without a location in the arena."""
    if child_count == 1:
        return parent
    path = extend_path(parent.path, index, index == child_count - 1)
    return parent.build_child(path, row_count)


def build_row_slices(
    segment: Segment, records: Iterable[Record], ragged_columns: Sequence[str]
) -> list[RowSlice]:
    """Return a slice for each run of rows that can be stacked."""
    row_slices: list[RowSlice] = []
    for record in records:
        for chunk, signature in prepare_chunks(record, ragged_columns):
            if row_slices and row_slices[-1].signature == signature:
                row_slices[-1].chunks.append(chunk)
            else:
                row_slices.append(RowSlice(segment, [chunk], signature))
    for index, row_slice in enumerate(row_slices) if len(row_slices) > 1 else ():
        row_count = sum(map(count_rows, row_slice.chunks))
        row_slice.segment = create_child(segment, index, len(row_slices), row_count)
    _assign_row_indexes(segment, row_slices)
    return row_slices


def _assign_row_indexes(parent: Segment, row_slices: list[RowSlice]) -> None:
    row_offset = 0
    for row_slice in row_slices if len(row_slices) > 1 else ():
        row_slice.segment.first_row_index = parent.get_row_index(row_offset)
        row_offset += row_slice.segment.row_count


def count_batch_rows(batch: Batch) -> int:
    return sum([row_slice.segment.row_count for row_slice in batch])


def form_batches(row_slices: list[RowSlice], max_rows: int) -> list[Batch]:
    """Return `row_slices`, in order, as the fewest batches of at most `max_rows`, equal in size."""
    row_count = count_batch_rows(row_slices)
    if row_count <= max_rows:
        return [row_slices]
    batch_rows = math.ceil(row_count / math.ceil(row_count / max_rows))
    batches: list[Batch] = [[] for _ in range(0, row_count, batch_rows)]
    start = 0
    for row_slice in row_slices:
        stop = start + row_slice.segment.row_count
        cuts = [start, *range(start - start % batch_rows + batch_rows, stop, batch_rows), stop]
        pieces = [row_slice]
        if len(cuts) > 2:
            pieces = row_slice.split_rows([end - begin for begin, end in itertools.pairwise(cuts)])
        for index, piece in enumerate(pieces, start // batch_rows):
            batches[index].append(piece)
        start = stop
    return batches


def divide_batch(batch: Batch) -> list[Batch]:
    """Divide a batch of several rows between its inputs or, if it has only one, in halves."""
    groups = itertools.groupby(batch, lambda row_slice: row_slice.segment.attempt_id)
    inputs = [list(row_slices) for _, row_slices in groups]
    if len(inputs) == 1:
        return form_batches(batch, math.ceil(count_batch_rows(batch) / 2))
    step = math.ceil(len(inputs) / _RETRY_FANOUT)
    return [list(itertools.chain(*inputs[i : i + step])) for i in range(0, len(inputs), step)]
