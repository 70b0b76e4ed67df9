"""The worker counts that an autoscaler follows."""

import pytest
from msgspec.structs import replace

from headrace.coordinator.commands import OpenRun
from headrace.coordinator.scheduling.allocation import JobDemand
from headrace.coordinator.scheduling.desired_workers import MIN_WORK_PER_WORKER_S, DesiredWorkers
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.requests import CancelJob
from tests.support.coordinator_harness import RUN_ID, STAGES, CoordinatorHarness, start_cluster


def get_counts(cluster):
    return cluster.machine.get_status().desired_workers


def report_busy_times(cluster, worker_id, *busy_times_s):
    """Report one executor per stage, which was busy for its part of 100 s."""
    counters = [StageCounters(100, busy_s, starved_s=100 - busy_s) for busy_s in busy_times_s]
    cluster.send_heartbeat(worker_id, stages=[StageReport(item, 1) for item in counters])
    cluster.advance_time(1)


def run_inputs(input_count, worker_ids, busy_times_s, **job_options):
    """Return a cluster whose workers have each committed 100 inputs in 100 s."""
    cluster = start_cluster(input_count, worker_ids, **job_options)
    for worker_id in worker_ids:
        positions = []
        while len(positions) < 100:
            positions += cluster.request_lease(worker_id, 100 - len(positions))
        cluster.report_bundle(worker_id, positions)
        cluster.advance_time(5)
        report_busy_times(cluster, worker_id, *busy_times_s)
    return cluster


def test_cluster_without_jobs_needs_no_worker():
    cluster = CoordinatorHarness(10)
    assert get_counts(cluster) == {"cpu": 0}
    cluster.connect_worker("a")
    assert get_counts(cluster) == {"cpu": 0, "model": 0}


def test_job_on_an_empty_cluster_needs_one_worker_per_resource_until_it_is_cancelled():
    cluster = start_cluster(100_000, "")
    cluster.advance_time(600, step_s=10)
    status = cluster.get_status()
    assert get_counts(cluster) == {"cpu": 1, "model": 1}
    assert status.is_waiting and "--resource model" in status.message

    cluster.send_message("client", CancelJob(RUN_ID))

    assert get_counts(cluster) == {"cpu": 0, "model": 0}


def test_job_that_lacks_a_resource_keeps_only_one_other_worker():
    cluster = start_cluster(100_000, "")
    for worker_id in "abc":
        cluster.connect_worker(worker_id, resources={})
    cluster.advance_time(2)

    assert get_counts(cluster) == {"cpu": 1, "model": 1}


def test_each_new_worker_would_get_the_minimum_work():
    stages = [replace(stage, resources={}) for stage in STAGES]
    input_count = 200 + 40 * int(MIN_WORK_PER_WORKER_S)

    cluster = run_inputs(input_count, "ab", (5, 100, 20, 1), stages=stages)

    assert get_counts(cluster)["cpu"] == 40


def test_inputs_that_are_only_queued_do_not_lower_the_estimated_cost():
    stages = [replace(stage, resources={}) for stage in STAGES]
    cluster = run_inputs(100 + 40 * int(MIN_WORK_PER_WORKER_S), "a", (5, 100, 20, 1), stages=stages)

    assert len(cluster.request_lease("a", 500)) > 100
    assert get_counts(cluster)["cpu"] == 40


def test_busy_workers_stay_until_fewer_inputs_remain():
    cluster = run_inputs(420, "abcd", (5, 100, 100, 1))
    assert get_counts(cluster) == {"cpu": 4, "model": 4}

    while cluster.get_status().remaining_count > 2:
        cluster.report_bundle("a", cluster.request_lease("a", 1))
        cluster.advance_time(5)

    assert get_counts(cluster) == {"cpu": 2, "model": 2}


@pytest.mark.parametrize(
    ("busy_times_s", "expected_counts"),
    [((5, 25, 100, 1), {"cpu": 2, "model": 24}), ((5, 100, 25, 1), {"cpu": 24, "model": 2})],
)
def test_resource_grows_only_until_another_would_limit_the_job(busy_times_s, expected_counts):
    assert get_counts(run_inputs(1_000_000, "abcd", busy_times_s)) == expected_counts


def test_stage_at_its_call_limit_prevents_a_large_count():
    stages = [replace(stage, resources={}) for stage in STAGES]
    stages[2] = replace(stages[2], max_concurrency=2)

    cluster = run_inputs(1_000_000, "ab", (5, 5, 100, 1), stages=stages)

    assert get_counts(cluster)["cpu"] == 3


def test_workers_stay_while_a_new_coordinator_opens_their_job():
    cluster = run_inputs(1000, "abcd", (5, 100, 100, 1))
    cluster.paused_types.add(OpenRun)

    cluster.restart_coordinator()
    for worker_id in "abcd":
        cluster.connect_worker(worker_id, RUN_ID)
    cluster.advance_time(120, step_s=1)

    assert cluster.get_status().state == "starting"
    assert get_counts(cluster) == {"cpu": 4, "model": 4}


def test_jobs_add_up_unless_one_waits_for_the_table_of_another():
    cluster = start_cluster(100, "")
    cluster.submit_job("same-table")
    cluster.submit_job("other-table", table_uri="/other")
    cluster.advance_time(2)

    assert get_counts(cluster) == {"cpu": 2, "model": 2}


def test_unscanned_shards_count_like_the_scanned_ones():
    stages = [replace(stage, resources={}) for stage in STAGES]
    status = run_inputs(1000, "a", (5, 100, 20, 1), stages=stages).machine.get_status()
    job = replace(
        status.jobs[0], input_count=600, remaining_count=300, scanned_count=1, unscanned_count=10
    )
    desired_workers = DesiredWorkers()
    desired_workers.set_demands([JobDemand(RUN_ID, stages)])

    counts = desired_workers.compute_counts([job], status.workers)

    assert counts["cpu"] == (300 + 9 * 300) / MIN_WORK_PER_WORKER_S
