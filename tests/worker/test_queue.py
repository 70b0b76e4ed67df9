from headrace.protocol.segment import Segment
from headrace.units import MIB
from headrace.worker.execution.queue import SegmentQueue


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
