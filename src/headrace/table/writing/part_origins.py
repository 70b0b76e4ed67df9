"""Which stored parts one input may combine, if a stage may remember its rows.

Such a stage may drop a row of one part for a row that it has passed on in another. Parts run in any
order, so two attempts can each drop the row that the other keeps. A set of parts is consistent if
its attempts have an order in which each has skipped the parts of all earlier ones.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

import msgspec

from headrace.protocol.messages.parts import PartId


class PartOrigin(msgspec.Struct, frozen=True, array_like=True):
    """The attempt that has computed a part."""

    # Unique among all attempts of all runs.
    attempt_key: str
    # The start and stop of units that it has taken from stored parts, and so has not computed.
    skipped_ranges: list[tuple[int, int]]


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    """Return the union of `ranges` in order. No two results are adjacent."""
    merged: list[tuple[int, int]] = []
    for start, stop in sorted(ranges):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(stop, merged[-1][1]))
        else:
            merged.append((start, stop))
    return merged


def find_conflicting_parts(origins: Mapping[PartId, PartOrigin | None]) -> set[PartId]:
    """Return parts without which the others are consistent. A consistent set has none.

    A part without an origin is from an earlier release, and counts as an attempt of its own.
    """
    keys: dict[PartId, str | PartId] = {}
    ranges_by_key = defaultdict[str | PartId, list[tuple[int, int]]](list)
    for part, origin in sorted(origins.items(), key=lambda item: item[0]):
        keys[part] = origin.attempt_key if origin else part
        ranges_by_key[keys[part]] += origin.skipped_ranges if origin else ()
    skipped_ranges = {key: merge_ranges(ranges) for key, ranges in ranges_by_key.items()}
    remaining_parts, conflicting_parts = list(keys), set[PartId]()

    def list_compatible_parts(last_key: str | PartId) -> list[PartId]:
        return [
            part
            for part in remaining_parts
            if keys[part] == last_key
            or any(a <= part.start and part.stop <= b for a, b in skipped_ranges[last_key])
        ]

    while remaining_parts:
        # The order is built from its end, with the attempt that retains the most units.
        last_key = max(
            dict.fromkeys(keys[part] for part in remaining_parts),
            key=lambda key: sum(part.stop - part.start for part in list_compatible_parts(key)),
        )
        compatible_parts = list_compatible_parts(last_key)
        conflicting_parts |= set(remaining_parts).difference(compatible_parts)
        remaining_parts = [part for part in compatible_parts if keys[part] != last_key]
    return conflicting_parts
