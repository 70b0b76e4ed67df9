"""Keeps any number of inputs that wait for a possible outage to end, in a few bits each."""

import math
from typing import NamedTuple

from pyroaring import BitMap

from headrace.coordinator.attribution.records import CountedFailure, FailureRecord

# The times of first failures are rounded up to a multiple of this.
_INTERVAL_S = 2.0


class FailureSummary(NamedTuple):
    """What remains of a `FailureRecord` in one stage. The next attempts supply the evidence."""

    first_failure_s: float
    attempt_count: int
    error_type: str
    counted_count: int


def summarize_failures(
    record: FailureRecord, counted: list[CountedFailure], first_failure_s: float
) -> FailureSummary:
    rounded_s = math.ceil(first_failure_s / _INTERVAL_S) * _INTERVAL_S
    error_type = counted[-1].failure.error_type
    return FailureSummary(rounded_s, record.attempt_count, error_type, len(counted))


class SummarizedInputs:
    """`positions` have no record. Each stays until its next failure or its outcome."""

    def __init__(self) -> None:
        self.positions = BitMap()
        self._groups: dict[FailureSummary, BitMap] = {}
        # Those that `release_inputs` has yet to return.
        self._withheld = BitMap()

    def add_input(self, position: int, summary: FailureSummary) -> None:
        for subset in (self.positions, self._withheld, self._groups.setdefault(summary, BitMap())):
            subset.add(position)

    def release_inputs(self, max_failure_s: float, max_count: int) -> BitMap:
        """Return, once, the inputs whose first failure was no later than `max_failure_s`.

        At most `max_count` of `positions` are released at any time.
        """
        released, count = BitMap(), max_count - (len(self.positions) - len(self._withheld))
        for summary, group in self._groups.items() if self._withheld else ():
            if len(released) >= count:
                break
            if summary.first_failure_s <= max_failure_s:
                released |= (group & self._withheld)[: count - len(released)]
        self._withheld -= released
        return released

    def take_summaries(self, positions: BitMap) -> list[FailureSummary]:
        """Remove `positions`, and return their distinct summaries."""
        if not (positions := positions & self.positions):
            return []
        self.positions -= positions
        self._withheld -= positions
        summaries = []
        for summary, group in self._groups.items():
            if group.intersect(positions):
                summaries.append(summary)
                removed = group & positions
                group -= removed
                positions -= removed
                if not positions:
                    break
        for summary in summaries:
            if not self._groups[summary]:
                del self._groups[summary]
        return summaries
