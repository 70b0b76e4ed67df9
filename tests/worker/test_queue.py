from headrace.protocol.messages.segment import Segment
from headrace.units import MIB
from headrace.worker.execution.attempts.queue import SegmentQueue


def test_only_whole_inputs_from_a_peer_move_on_and_only_after_a_delay():
    queue = SegmentQueue()
    frames = Segment(1, 1, "a", (0,), 3, 0, 10, is_forwarded=True)
    clip = Segment(2, 2, "b", (), 1, 0, 10, is_forwarded=True)
    queue.extend([frames, clip])
    queue.handle_tick(0.5)
    assert queue.take_for_peer(4, MIB) == []

    queue.handle_tick(1.0)

    assert queue.take_for_peer(4, MIB) == [clip]
    assert queue.forwarded_rows == queue.row_count == 3


def test_segments_of_large_rows_are_small_enough_to_fill_a_batch():
    queue = SegmentQueue()
    queue.batch_rows = 30
    queue.extend([Segment(1, 1, "a", (0,), 1, 0, MIB)])

    queue.take_batch(30, 30 * MIB, set())

    assert queue.compute_segment_rows(is_ending=False) == 3


def test_split_fills_a_batch_exactly_and_keeps_the_order_of_rows():
    queue = SegmentQueue()
    queue.extend([Segment(1, 1, "a", (i,), 6, i * 384, 384, is_divisible=True) for i in range(2)])

    rest = queue.split_segment(8)
    batch = queue.take_batch(8, MIB, set())

    parts = [(segment.row_count, segment.offset, segment.size_bytes) for segment in [*batch, rest]]
    assert parts == [(6, 0, 384), (2, 384, 128), (4, 512, 256)]
    assert batch[0].path < batch[1].path < rest.path
    assert queue.row_count == 4


def test_segment_with_rows_of_different_sizes_is_not_split():
    queue = SegmentQueue()
    queue.extend([Segment(1, 1, "a", (0,), 6, 0, 384)])

    assert queue.split_segment(4) is None
