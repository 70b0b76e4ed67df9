"""The fetch pool limits the requests in flight."""

from headrace.protocol.messages.segment import Segment


def test_each_row_of_one_input_counts_as_a_request(pools):
    pool = pools[0]
    segments = [Segment(1, 1, "input", (2 * index,), 2, 0, 0) for index in range(1000)]
    pool.flow.enqueue_segments(0, segments)

    pool.dispatch_tasks()

    assert 0 < 2000 - pool.queue.row_count <= 16
