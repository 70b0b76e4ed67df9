"""Address bookkeeping for the shared-memory arena. This module touches no memory itself."""

import re
from dataclasses import dataclass

from headrace.units import KIB

GRANULE_BYTES = 64 * KIB

_WARM_RUN = re.compile(b"\1+")


@dataclass(slots=True)
class _Block:
    granule_count: int
    reference_count: int = 1


def count_granules(size_bytes: int) -> int:
    return max(1, -(-size_bytes // GRANULE_BYTES))


class Arena:
    """A first-fit allocator of reference-counted blocks.

    A page costs twenty times more to fault in than to overwrite, so freed granules stay resident
    ("warm") and are reused first. They count against the budget until `trim` releases them.
    """

    def __init__(self, size_bytes: int) -> None:
        # One flag per granule, so that `bytearray.find` does the searching.
        self._is_used = bytearray(size_bytes // GRANULE_BYTES)
        self._is_warm = bytearray(len(self._is_used))
        self._high_water_index = 0
        self._blocks: dict[int, _Block] = {}
        self.used_bytes = 0
        self.warm_bytes = 0

    @property
    def resident_bytes(self) -> int:
        return self.used_bytes + self.warm_bytes

    def allocate(self, size_bytes: int, max_growth_bytes: int) -> int | None:
        """Return the offset of a new block with one reference.

        Return None if `resident_bytes` would grow by more than `max_growth_bytes`.
        """
        count = count_granules(size_bytes)
        if count * GRANULE_BYTES > self.warm_bytes + max_growth_bytes:
            return None
        ones, zeros = b"\1" * count, bytes(count)
        start = self._is_warm.find(ones, 0, self._high_water_index)
        if start < 0 and (start := self._is_used.find(zeros)) < 0:
            return None
        stop = start + count
        warm_count = self._is_warm.count(1, start, stop)
        if (count - warm_count) * GRANULE_BYTES > max_growth_bytes:
            return None
        self._is_used[start:stop], self._is_warm[start:stop] = ones, zeros
        self._high_water_index = max(self._high_water_index, stop)
        self.used_bytes += count * GRANULE_BYTES
        self.warm_bytes -= warm_count * GRANULE_BYTES
        self._blocks[start * GRANULE_BYTES] = _Block(count)
        return start * GRANULE_BYTES

    def fit_to_warm(self, size_bytes: int) -> int:
        """Return `size_bytes`, or a half or a quarter of it if only that needs no new page."""
        for part_bytes in (size_bytes, size_bytes // 2, size_bytes // 4):
            run = b"\1" * count_granules(part_bytes)
            if self._is_warm.find(run, 0, self._high_water_index) >= 0:
                return part_bytes
        return size_bytes

    def share(self, offset: int, size_bytes: int, reference_count: int) -> None:
        """Shrink a filled block to `size_bytes` and replace its one reference with several."""
        block = self._blocks[offset]
        block.reference_count = reference_count
        self._truncate(offset, count_granules(size_bytes) if reference_count else 0)

    def add_reference(self, offset: int) -> None:
        self._blocks[offset].reference_count += 1

    def release(self, offset: int, reference_count: int = 1) -> None:
        """Drop references to a block. The last one frees it."""
        block = self._blocks[offset]
        block.reference_count -= reference_count
        if not block.reference_count:
            self._truncate(offset, 0)

    def trim(self, size_bytes: int) -> list[tuple[int, int]]:
        """Uncharge up to `size_bytes` of warm granules; return (offset, size) ranges to release."""
        ranges = []
        remaining_count = count_granules(size_bytes)
        runs = [run.span() for run in _WARM_RUN.finditer(self._is_warm, 0, self._high_water_index)]
        while runs and remaining_count:
            start, stop = runs.pop()
            count = min(stop - start, remaining_count)
            self._is_warm[stop - count : stop] = bytes(count)
            self.warm_bytes -= count * GRANULE_BYTES
            remaining_count -= count
            ranges.append(((stop - count) * GRANULE_BYTES, count * GRANULE_BYTES))
        return ranges

    def get_reference_counts(self) -> dict[int, int]:
        return {offset: block.reference_count for offset, block in self._blocks.items()}

    def check_invariants(self) -> None:
        granule_count = sum(block.granule_count for block in self._blocks.values())
        assert granule_count == self._is_used.count(1) == self.used_bytes // GRANULE_BYTES
        assert self._is_warm.count(1) == self.warm_bytes // GRANULE_BYTES

    def _truncate(self, offset: int, granule_count: int) -> None:
        block = self._blocks[offset]
        count = block.granule_count - granule_count
        start = offset // GRANULE_BYTES + granule_count
        self._is_used[start : start + count] = bytes(count)
        self._is_warm[start : start + count] = b"\1" * count
        self.used_bytes -= count * GRANULE_BYTES
        self.warm_bytes += count * GRANULE_BYTES
        block.granule_count = granule_count
        if not granule_count:
            del self._blocks[offset]
