"""Segment paths, which restore an input's row order and show when all its rows have arrived.

The segments of one attempt are the leaves of a tree: the root is the whole input, and a stage
that cuts a segment gives it children. A path has one element per level, `2 * index + is_last`,
so sorting by path restores row order and no producer needs a segment count in advance.
"""

SegmentPath = tuple[int, ...]


def extend_path(path: SegmentPath, index: int, is_last: bool) -> SegmentPath:
    """Return the path of child `index` of the segment at `path`. An only child keeps `path`."""
    if index == 0 and is_last:
        return path
    return (*path, 2 * index + is_last)


def is_last_path(path: SegmentPath) -> bool:
    """Return whether no segment of the attempt follows the one at `path`."""
    return all(element & 1 for element in path)


def is_next_path(previous: SegmentPath | None, path: SegmentPath) -> bool:
    """Return whether `path` directly follows `previous`, or is the first if that is None."""
    if previous is None:
        return not any(path)
    # The deepest ancestor that has a next sibling. `path` must be that sibling's first leaf.
    depth = max((i for i, element in enumerate(previous) if not element & 1), default=len(path))
    return (
        depth < len(path)
        and path[:depth] == previous[:depth]
        and path[depth] // 2 == previous[depth] // 2 + 1
        and not any(path[depth + 1 :])
    )


class SegmentTracker:
    """Detects when the segments of one attempt, added once each in any order, are whole."""

    __slots__ = ("_balances", "whole_path")

    def __init__(self) -> None:
        # For each unfinished parent: its whole children, minus its child count once the last
        # child is whole. The balance is zero only when every child is whole.
        self._balances: dict[SegmentPath, int] = {}
        # The largest subtree below the root that the latest segment has made whole.
        self.whole_path: SegmentPath = ()

    def add(self, path: SegmentPath) -> bool:
        """Record the segment at `path` and return True if no segment is missing."""
        while path:
            index, is_last = divmod(path[-1], 2)
            self.whole_path, path = path, path[:-1]
            balance = self._balances.pop(path, 0) + (-index if is_last else 1)
            if balance:
                self._balances[path] = balance
                return False
        return True
