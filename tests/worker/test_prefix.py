"""The first rows of a replay, whose segments finish in any order."""

from itertools import permutations

import pytest

from headrace.batch.sequence import SegmentTracker
from headrace.protocol.messages.segment import Segment
from headrace.units import MIB
from headrace.worker.execution.attempts.prefix import OutputPrefix

# The segments of one attempt in row order. A filter has emptied the second.
PATHS, ROW_COUNTS = [(0, 0), (0, 3), (2,), (5, 0), (5, 3)], [2, 0, 3, 1, 4]


def select_prefix(prefix, order, size_bytes=1):
    """Return the indexes of the segments that reach the writer, which must see them as whole."""
    waiting, written, surplus = [], [], []
    for index in order:
        segment = Segment(0, 0, "id", PATHS[index], ROW_COUNTS[index], index, size_bytes)
        result = prefix.select_segments([*waiting, segment])
        waiting, written, surplus = result.waiting, written + result.ready, surplus + result.surplus
    tracker = SegmentTracker()
    assert [tracker.add(item.path) for item in written] == [False] * (len(written) - 1) + [True]
    assert (waiting, len(written) + len(surplus)) == ([], len(PATHS))
    return [segment.offset for segment in written]


@pytest.mark.parametrize(
    ("max_row_count", "expected_count", "is_truncated"),
    [(1, 1, True), (3, 3, True), (10, 5, False), (11, 5, False)],
)
def test_writer_gets_the_first_segments_as_a_whole_attempt(
    max_row_count, expected_count, is_truncated
):
    for order in permutations(range(len(PATHS))):
        prefix = OutputPrefix(max_row_count)

        assert select_prefix(prefix, order) == list(range(expected_count))
        assert prefix.is_truncated == is_truncated


def test_large_rows_end_the_prefix_early():
    assert select_prefix(OutputPrefix(10), reversed(range(len(PATHS))), MIB) == [0]
