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

    def decrement_counts(self, positions: BitMap) -> None:
        for level in reversed(self._levels):
            remaining = positions - level
            level -= positions
            positions = remaining

    def clear_counts(self, positions: BitMap) -> None:
        for level in self._levels:
            level -= positions

    def get_positions(self, minimum_count: int) -> BitMap:
        """Return the positions that reach `minimum_count`. The caller must not modify them."""
        return self._levels[minimum_count - 1] if minimum_count <= len(self._levels) else BitMap()

    def get_highest_count(self, positions: BitMap) -> int:
        return sum(level.intersect(positions) for level in self._levels)

    def find_least_counted(self, positions: BitMap) -> int:
        """Return the first of `positions`, which is not empty, that has their lowest count."""
        for level in self._levels:
            if below_level := positions - level:
                return below_level.min()
        return positions.min()
