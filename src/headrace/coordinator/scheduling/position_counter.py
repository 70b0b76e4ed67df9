"""Small counts for many positions, without an object per position."""

from pyroaring import BitMap


class PositionCounter:
    """A multiset of positions. Bitmap `i` holds the positions whose count exceeds `i`."""

    def __init__(self) -> None:
        self._levels: list[BitMap] = []

    def increment_counts(self, positions: BitMap) -> None:
        carry = positions.copy()
        for level in self._levels:
            next_carry = carry & level
            level |= carry
            carry = next_carry
        if carry:
            self._levels.append(carry)

    def get_highest_count(self, positions: BitMap) -> int:
        return sum(level.intersect(positions) for level in self._levels)
