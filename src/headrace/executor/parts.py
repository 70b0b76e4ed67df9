"""Grouping the rows of a task into batches."""

import itertools
from collections.abc import Hashable, Iterable, Iterator

from msgspec import Struct
from msgspec.structs import replace

from headrace.batch.columns import Columns, Record, convert_to_columns, get_signature
from headrace.protocol.segment import Segment


class Part(Struct, gc=False):
    """Consecutive rows of `segment`, as views of the arena."""

    segment: Segment
    columns: Columns
    signature: Hashable
    row_count: int
    is_first: bool
    is_last: bool

    def slice_rows(self, start: int, stop: int) -> "Part":
        return replace(
            self,
            columns=self.columns.slice_rows(start, stop),
            row_count=stop - start,
            is_first=self.is_first and start == 0,
            is_last=self.is_last and stop == self.row_count,
        )


def build_parts(segment: Segment, records: Iterable[Record]) -> list[Part]:
    parts = []
    start = 0
    for columns in map(convert_to_columns, records):
        row_count = columns.row_count
        is_last = start + row_count == segment.row_count
        parts.append(Part(segment, columns, get_signature(columns), row_count, not start, is_last))
        start += row_count
    return parts


def group_parts(parts: Iterable[Part], batch_rows: int) -> Iterator[list[Part]]:
    """Yield `parts`, in order, as batches with one signature and at most `batch_rows` rows."""
    for _, stackable_parts in itertools.groupby(parts, lambda part: part.signature):
        batch: list[Part] = []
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
