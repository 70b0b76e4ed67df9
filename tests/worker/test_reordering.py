"""A reorder queue hands out each attempt's segments in path order."""

import random

import pytest

from headrace.batch.sequence import extend_path
from headrace.protocol.messages.segment import Segment
from headrace.worker.execution.attempts.reordering import ReorderQueue


def draw_paths(rng, path=(), depth=3):
    """Return the leaves of a random segment tree, in order."""
    if not depth:
        return [path]
    count = rng.randint(1, 3)
    children = [extend_path(path, index, index == count - 1) for index in range(count)]
    return [leaf for child in children for leaf in draw_paths(rng, child, depth - 1)]


def build_segment(attempt_id, path, size_bytes=1):
    return Segment(attempt_id, attempt_id, "input", path, 1, 0, size_bytes)


@pytest.mark.parametrize("seed", range(20))
def test_segments_leave_in_path_order_as_soon_as_no_gap_precedes_them(seed):
    rng = random.Random(seed)
    paths = draw_paths(rng)
    queue, arrived, taken = ReorderQueue(), set(), []

    for path in rng.sample(paths, len(paths)):
        queue.extend([build_segment(1, path)])
        arrived.add(path)
        open_segment = taken[-1] if taken else None
        if queue.has_ready_segment(open_segment):
            taken += queue.take_batch(1000, 1000, set(), open_segment)
        gap_index = next((i for i, p in enumerate(paths) if p not in arrived), len(paths))
        assert [segment.path for segment in taken] == paths[:gap_index]

    assert not queue


def test_full_queue_is_starved_while_an_open_attempt_has_a_gap():
    queue = ReorderQueue()
    queue.extend([build_segment(1, (0,)), build_segment(1, (5,)), build_segment(2, (0,), 60)])

    queue.take_batch(1000, 1000, set())

    assert queue.is_starved
    assert queue.find_excess_attempts(limit_bytes=100) == {2: (0,)}


def test_replay_opens_before_older_attempts_but_after_the_open_one():
    queue = ReorderQueue(lambda attempt_id: attempt_id == 4)
    first, last = (extend_path((), index, index == 1) for index in range(2))
    queue.extend([build_segment(1, first)])
    taken = queue.take_batch(1, 1000, set())
    queue.extend([build_segment(key, ()) for key in (2, 3, 4)] + [build_segment(1, last)])

    taken += queue.take_batch(1, 1000, set(), taken[0])
    taken += queue.take_batch(1000, 1000, set())

    assert [segment.attempt_id for segment in taken] == [1, 1, 4, 2, 3]
