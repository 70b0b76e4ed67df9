"""The fetch pool limits the requests in flight."""

from headrace.protocol.messages.segment import Segment
from headrace.worker.execution.attempts.attempt import Attempt


def test_each_row_of_one_input_counts_as_a_request(pools):
    pool = pools[0]
    segments = [Segment(1, 1, "input", (2 * index,), 2, 0, 0) for index in range(1000)]
    pool.flow.enqueue_segments(0, segments)

    pool.dispatch_tasks()

    assert 0 < 2000 - pool.queue.row_count <= 16


def add_attempts(flow, role, attempt_ids):
    for attempt_id in attempt_ids:
        flow.add_attempt(Attempt(attempt_id, attempt_id, flow.attempts[1].writer, role=role))


def test_all_segments_of_a_canary_precede_earlier_and_later_retries(pools):
    flow = pools[0].flow
    add_attempts(flow, "urgent", [10, 11])
    add_attempts(flow, "canary", [12])

    for attempt_id, path in [(10, ()), (10, (0,)), (12, (0,)), (11, ()), (12, (3,))]:
        flow.enqueue_segments(1, [Segment(attempt_id, attempt_id, "input", path, 1, 0, 0)])

    assert [(s.attempt_id, s.path) for s in flow.queues[1]][:2] == [(12, (0,)), (12, (3,))]


def test_canary_is_fetched_while_retries_fill_the_next_queue(pools):
    pool, flow = pools[0], pools[0].flow
    pool.counters.output_rows = 1000
    flow.queues[1].set_consumers(64, 1)
    add_attempts(flow, "canary", [10])
    flow.enqueue_segments(1, [Segment(1, 1, "input", (0,), 10_000, 0, 0)])
    flow.enqueue_segments(0, [Segment(key, key, "input", (), 1, 0, 0) for key in (2, 10)])
    assert pool.get_call_count() < pool.batch_rows

    pool.dispatch_tasks()

    assert [segment.attempt_id for segment in pool.executors[0].list_segments()] == [10]
