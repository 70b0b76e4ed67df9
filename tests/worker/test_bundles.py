"""A writer counts as stalled or flushing only while it has a bundle to report."""

import pytest

from headrace.coordinator.scheduling.intervals import compute_min_bundle_age
from headrace.protocol.messages.executor import BundleWritten, RunTask
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import ExecutorStatus
from headrace.table.writing.bundles import build_bundle
from headrace.units import MIB
from headrace.worker.events import ExecutorSample
from headrace.worker.exchange.links import LinkTable
from headrace.worker.execution.attempts.bundles import BundleTracker, compute_age_limit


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


@pytest.mark.parametrize(("size_bytes", "expected_s"), [(MIB, 40), (100 * MIB, 0)])
def test_writer_cannot_deliver_unless_the_size_explains_its_stall(pools, size_bytes, expected_s):
    pool = pools[-1]
    context, flow = pool.context, pool.flow
    tracker = BundleTracker(context, flow, LinkTable(context, flow, frozenset()), pool)
    pool.dispatch_listener([Segment(1, 1, "a", (), 1, 0, size_bytes)])
    tracker.close_bundle_if_due(is_ending=False, expects_rows=False)

    context.now_s += 40

    assert (tracker.measure_undelivered_time(), tracker.awaits_disk) == (expected_s, False)


@pytest.mark.parametrize("awaits_store", [False, True])
def test_writer_that_takes_no_rows_cannot_deliver_although_no_input_is_whole(pools, awaits_store):
    pool = pools[-1]
    context, flow, writer = pool.context, pool.flow, pool.executors[0]
    tracker = BundleTracker(context, flow, LinkTable(context, flow, frozenset()), pool)
    writer.add_task(RunTask(1, [Segment(1, 1, "a", (0,), 1, 0, 0)], 1))
    status = ExecutorStatus(step=1, activity=0, awaits_store=awaits_store)

    for elapsed_s in (0, 40):
        writer.record_sample(ExecutorSample(status, 0, "sleeping"), elapsed_s)
        tracker.handle_tick(elapsed_s)

    assert (tracker.measure_undelivered_time(), tracker.awaits_disk) == (40, not awaits_store)


@pytest.mark.parametrize(("step_s", "process_state"), [(0, "sleeping"), (3, "running")])
def test_writer_that_takes_rows_during_an_outage_does_not_await_its_disk(
    pools, step_s, process_state
):
    pool = pools[-1]
    context, flow, writer = pool.context, pool.flow, pool.executors[0]
    tracker = BundleTracker(context, flow, LinkTable(context, flow, frozenset()), pool)
    pool.dispatch_listener([Segment(1, 1, "a", (), 1, 0, 0)])
    tracker.close_bundle_if_due(is_ending=False, expects_rows=False)
    context.now_s += 40
    writer.add_task(RunTask(2, [Segment(2, 2, "b", (), 1, 0, 0)], 1))
    sample = ExecutorSample(ExecutorStatus(step=1, activity=0), 0, process_state)

    for elapsed_s in (0, step_s):
        writer.record_sample(sample, elapsed_s)

    assert (tracker.measure_overdue_upload(), tracker.awaits_disk) == (40, False)


@pytest.mark.parametrize(("min_age_s", "expected_s"), [(1, 5), (16, 17)])
def test_bundle_closes_at_the_assigned_age_within_the_limit_of_files(pools, min_age_s, expected_s):
    pool = pools[-1]
    context, flow = pool.context, pool.flow
    tracker = BundleTracker(context, flow, LinkTable(context, flow, frozenset()), pool)
    tracker.min_age_s, tracker.max_age_s, context.now_s = min_age_s, 4, 3600
    pool.dispatch_listener([Segment(1, 1, "a", (), 1, 0, 0)])

    while not tracker.is_uploading:
        context.now_s += 1
        tracker.close_bundle_if_due(is_ending=False, expects_rows=True)

    assert context.now_s == 3600 + expected_s


@pytest.mark.parametrize("worker_count", [300, 2881, 3000, 10_000])
@pytest.mark.parametrize("elapsed_s", [0, 86_400])
def test_cluster_closes_at_most_64_files_per_second(worker_count, elapsed_s):
    min_age_s = compute_min_bundle_age(worker_count, is_ending=False)

    assert worker_count / compute_age_limit(elapsed_s, min_age_s, max_age_s=8) <= 64
    assert worker_count / min_age_s > 0.8 * 64
