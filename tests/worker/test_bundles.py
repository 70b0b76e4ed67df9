"""A writer counts as stalled or flushing only while it has a bundle to report."""

import pytest

from headrace.protocol.messages.executor import BundleWritten
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.segment import Segment
from headrace.table.writing.bundles import build_bundle
from headrace.worker.exchange.links import LinkTable
from headrace.worker.execution.attempts.bundles import BundleTracker


@pytest.mark.parametrize("is_rejected", [False, True])
def test_closing_a_bundle_of_rejected_attempts_is_no_stall(pools, is_rejected):
    pool = pools[-1]
    context, flow = pool.context, pool.flow
    tracker = BundleTracker(context, flow, LinkTable(context, flow, frozenset()), pool)
    whole, partial = Segment(1, 1, "a", (), 1, 0, 0), Segment(2, 2, "b", (0,), 1, 0, 0)
    pool.dispatch_listener([whole, partial])
    tracker.close_bundle_if_due(is_ending=False, expects_rows=False)

    if is_rejected:
        flow.settle_attempts([1], Failure(stage="write", error_type="TypeError", message=""))
    context.now_s = 3600.0

    assert tracker.is_writer_stalled == tracker.is_uploading == (not is_rejected)


def test_writer_is_flushing_only_while_bundles_become_durable(pools):
    pool = pools[-1]
    context, flow = pool.context, pool.flow
    tracker = BundleTracker(context, flow, LinkTable(context, flow, frozenset()), pool)
    pool.dispatch_listener([Segment(1, 1, "a", (), 1, 0, 0), Segment(2, 2, "b", (), 1, 0, 0)])
    tracker.close_bundle_if_due(is_ending=False, expects_rows=False)
    assert not tracker.is_flushing

    tracker.handle_writer_message(BundleWritten(build_bundle({1: "a"}, {}, None), [1]))
    assert tracker.is_flushing

    context.now_s = 10.0
    assert not tracker.is_flushing


@pytest.mark.parametrize(("upload_s", "expected_s"), [(1, 6), (2, 0)])
def test_upload_is_overdue_if_earlier_ones_were_far_shorter(pools, upload_s, expected_s):
    pool = pools[-1]
    context, flow = pool.context, pool.flow
    tracker = BundleTracker(context, flow, LinkTable(context, flow, frozenset()), pool)
    overdue_times_s = []

    for attempt_id, wait_s in enumerate([upload_s, 6], start=1):
        pool.dispatch_listener([Segment(attempt_id, attempt_id, "a", (), 1, 0, 0)])
        tracker.close_bundle_if_due(is_ending=False, expects_rows=False)
        context.now_s += wait_s
        overdue_times_s.append(tracker.measure_overdue_upload())
        bundle = build_bundle({attempt_id: "a"}, {}, None)
        tracker.handle_writer_message(BundleWritten(bundle, [attempt_id]))

    assert [*overdue_times_s, tracker.measure_overdue_upload()] == [0, expected_s, 0]


def test_wait_for_memory_does_not_count_towards_a_stall(pools):
    pool = pools[-1]
    context, flow = pool.context, pool.flow
    tracker = BundleTracker(context, flow, LinkTable(context, flow, frozenset()), pool)
    pool.dispatch_listener([Segment(1, 1, "a", (), 1, 0, 0)])
    tracker.close_bundle_if_due(is_ending=False, expects_rows=False)
    stalled_flags = []

    for waiting_count, elapsed_s in [(1, 40), (0, 20), (0, 20)]:
        pool.executors[0].waiting_count = waiting_count
        context.now_s += elapsed_s
        tracker.handle_tick(elapsed_s)
        stalled_flags.append(tracker.is_writer_stalled)

    assert stalled_flags == [False, False, True]
