"""Which units of a long input each table has stored, and the parts that compute the rest."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.protocol.messages.parts import PartId, UnitShares

# Bounds the segments that one input adds to the supervisor's queues.
_MAX_PART_COUNT = 1024


class UnitRange(NamedTuple):
    start: int
    stop: int
    is_stored: bool = False
    # The tables that have stored it as one part, or else those for which it must be computed.
    table_mask: int = 1


def select_stored_ranges(
    parts: Iterable[PartId], digest: str, table_mask: int = 1
) -> list[UnitRange]:
    """Return ranges of `parts` in order, disjoint within each table of `table_mask`.

    The parts of concurrent attempts may overlap.
    """
    masks: defaultdict[tuple[int, int], int] = defaultdict(int)
    stops: dict[int, int] = {}
    for part in sorted(parts, key=lambda part: (part.start, -part.stop)):
        is_free = part.start >= stops.get(part.table_index, 0)
        if part.digest == digest and table_mask >> part.table_index & 1 and is_free:
            masks[part.start, part.stop] |= 1 << part.table_index
            stops[part.table_index] = part.stop
    return [UnitRange(*bounds, is_stored=True, table_mask=mask) for bounds, mask in masks.items()]


def select_omitted_ranges(
    unit_shares: UnitShares, unit_count: int, table_mask: int
) -> list[UnitRange]:
    """Return the ranges outside `unit_shares` in order. A canary skips them like stored ones."""
    ranges, next_unit = [], 0
    for start_share, stop_share in sorted(unit_shares):
        start = min(int(start_share * unit_count), unit_count - 1)
        ranges.append(UnitRange(next_unit, start, is_stored=True, table_mask=table_mask))
        stop = start + 1 if start_share == stop_share else int(stop_share * unit_count)
        next_unit = max(next_unit, stop)
    ranges.append(UnitRange(next_unit, unit_count, is_stored=True, table_mask=table_mask))
    return [item for item in ranges if item.start < item.stop]


def fill_gaps(
    stored_ranges: Sequence[UnitRange], unit_count: int, table_mask: int
) -> Iterator[UnitRange]:
    """Yield `stored_ranges` and the ranges that tables lack, in the order of their starts.

    The ranges that name any one table cover each unit once.
    """
    ranges_by_start, masks_by_stop = defaultdict(list), defaultdict[int, int](int)
    for stored in stored_ranges:
        ranges_by_start[stored.start].append(stored)
        masks_by_stop[stored.stop] |= stored.table_mask
    missing_mask = table_mask
    for start, stop in pairwise(sorted({0, unit_count, *ranges_by_start, *masks_by_stop})):
        missing_mask |= masks_by_stop.get(start, 0)
        for stored in ranges_by_start.get(start, ()):
            missing_mask &= ~stored.table_mask
            yield stored
        if missing_mask:
            yield UnitRange(start, stop, table_mask=missing_mask)


def plan_ranges(
    weights: NDArray[Any], stored_ranges: Sequence[UnitRange], table_mask: int = 1
) -> list[UnitRange]:
    """Cover all units with `stored_ranges`, and with new ranges whose weight is about 1."""
    weights = weights / max(1.0, weights.sum() / _MAX_PART_COUNT)
    ranges = []
    for item in fill_gaps(stored_ranges, len(weights), table_mask):
        starts = [item.start]
        if not item.is_stored:
            gap = weights[item.start : item.stop]
            ends = gap.cumsum()
            part_weight = max(ends[-1] / max(1, round(ends[-1])), 1e-9)
            part_indexes = (ends - gap / 2) // part_weight
            starts = (item.start + np.flatnonzero(np.diff(part_indexes, prepend=-1))).tolist()
        ranges += [item._replace(start=a, stop=b) for a, b in pairwise([*starts, item.stop])]
    return ranges
