"""The markers by which a decoder's running part lets the writer store its finished units."""

import time
from typing import NamedTuple

import numpy as np

from headrace.batch.columns import Row
from headrace.batch.splits import RowSplit
from headrace.executor.runners.output import SegmentWriter
from headrace.protocol.messages.parts import PART_S, PartMarker

# Each marker can become an object in each table's store. See journal/running-parts.md.
MARKER_INTERVAL_S = PART_S / 2
# The column of a queued part's row that has its `PartUnits`. No stage gets it.
_UNITS_COLUMN = "_headrace_part_units"


class PartUnits(NamedTuple):
    """The units of a part among those of its whole input, which `digest` identifies."""

    digest: str
    start: int
    stop: int


def build_part_row(split: RowSplit, start: int, stop: int, units: PartUnits | None) -> Row:
    """Return the row for a range of `split`, which has `units`, or None if nothing is stored."""
    row = split.build_part(start, stop)
    if units is None:
        return row
    return {**row, _UNITS_COLUMN: (units.digest, units.start + start, units.start + stop)}


def pop_part_units(row: Row) -> PartUnits | None:
    values = row.pop(_UNITS_COLUMN, None)
    return None if values is None else PartUnits(*values)


def count_checked_units(split: RowSplit, row_count: int) -> int:
    """Return how many units have passed their checks once a row follows the first `row_count`.

    The result is 0 unless those rows end a unit and the following row begins another.
    """
    ends = np.cumsum(split.row_counts)
    if not (split.can_stop_early and 0 < row_count < ends[-1]):
        return 0
    index = int(np.searchsorted(ends, row_count))
    return index + 1 if ends[index] == row_count else 0


class PartProgress:
    """Appends markers that cover each of `units` at most once. With None, it appends none.

    Call its methods only while `output` has the output of exactly the units to be marked.
    """

    def __init__(self, output: SegmentWriter, units: PartUnits | None) -> None:
        self._output = output
        self._units = units
        self._marked_count = 0
        self._first_child_index = output.next_index
        self._deadline_s = time.monotonic() + MARKER_INTERVAL_S

    def is_marker_due(self, *, is_draining: bool) -> bool:
        return self._units is not None and (is_draining or time.monotonic() > self._deadline_s)

    def mark_units(self, unit_count: int) -> None:
        """Mark those of the part's first `unit_count` units that have no marker yet."""
        if (units := self._units) and unit_count > self._marked_count:
            start, stop = units.start + self._marked_count, units.start + unit_count
            marker = PartMarker(units.digest, start, stop, self._first_child_index)
            self._output.append_marker(marker)
            self._marked_count, self._first_child_index = unit_count, self._output.next_index
            self._deadline_s = time.monotonic() + MARKER_INTERVAL_S

    def mark_remaining_units(self) -> None:
        if self._units:
            self.mark_units(self._units.stop - self._units.start)
