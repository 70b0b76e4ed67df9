"""A stage that starts to fail for every input, compared with consecutive invalid inputs."""

import random

import pytest

from headrace.protocol import control
from headrace.protocol.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster

INPUT_COUNT = 3000
LEASE_COUNT = 50
STAGE_NAMES = [stage.name for stage in STAGES]


def run_job(is_failing, stage, bundle_step_count=3, **job_options):
    """Run a job in which `stage` raises if `is_failing(position, processed_count)`.

    Every fourth input yields no rows in "decode", so it succeeds without reaching "embed".
    """
    cluster = start_cluster(INPUT_COUNT, "a", **job_options)
    output_rows, finished, processed_count = dict.fromkeys(STAGE_NAMES, 0), [], 0
    for step in range(500):
        cluster.request_lease("a", LEASE_COUNT)
        for position in sorted(set(cluster.held["a"]) - set(finished)):
            processed_count += 1
            output_stages = STAGE_NAMES if position % 4 else ["fetch"]
            if is_failing(position, processed_count) and (position % 4 or stage == "decode"):
                output_stages = STAGE_NAMES[: STAGE_NAMES.index(stage)]
                for _ in range(2):
                    cluster.report_failure("a", position, stage=stage)
            else:
                finished.append(position)
            for name in output_stages:
                output_rows[name] += 1
        reports = [StageReport(StageCounters(output_rows=count)) for count in output_rows.values()]
        cluster.send_heartbeat("a", stages=reports)
        if finished and step % bundle_step_count == 0:
            cluster.report_bundle("a", finished)
            finished.clear()
        cluster.advance_time(0.5, step_s=0.5)
        if cluster.get_status().has_ended:
            break
    return cluster


@pytest.mark.parametrize("stage", ["decode", "embed"])
@pytest.mark.parametrize("bundle_step_count", [1, 30])
@pytest.mark.parametrize("success_count", [1020, 2900])
def test_late_outage_stops_the_job_without_error_entries(stage, bundle_step_count, success_count):
    cluster = run_job(lambda _, count: count > success_count, stage, bundle_step_count)
    status = cluster.get_status()
    assert (status.state, cluster.table.errors) == ("failed", {})
    assert f"stage {stage!r} has started to fail" in status.message
    assert "ValueError" in status.message and "max_error_rate=1" in status.message


@pytest.mark.parametrize("stage", ["decode", "embed"])
def test_probes_detect_an_outage_before_all_inputs_have_failed(stage):
    cluster = run_job(lambda _, count: count > 500, stage, max_error_rate=0.95)
    assert (cluster.get_status().state, cluster.table.errors) == ("failed", {})
    assert cluster.time_s < 15


@pytest.mark.parametrize("stage", ["decode", "embed"])
@pytest.mark.parametrize("bundle_step_count", [1, 30])
@pytest.mark.parametrize("invalid", [range(2000), range(500, 2500)])
def test_consecutive_invalid_inputs_get_entries_if_later_inputs_succeed(
    stage, bundle_step_count, invalid
):
    cluster = run_job(lambda position, _: position in invalid, stage, bundle_step_count)
    assert cluster.get_status().state == "succeeded"
    assert len(cluster.table.errors) == {"decode": 2000, "embed": 1500}[stage]


@pytest.mark.parametrize(("max_error_rate", "expected_count"), [(None, 0), (1.0, 500)])
def test_invalid_inputs_at_the_end_need_max_error_rate_1(max_error_rate, expected_count):
    cluster = run_job(lambda position, _: position >= 2500, "decode", max_error_rate=max_error_rate)
    assert cluster.get_status().state == ("succeeded" if expected_count else "failed")
    assert len(cluster.table.errors) == expected_count


@pytest.mark.parametrize("stage", ["decode", "embed"])
def test_high_rate_of_scattered_invalid_inputs_is_no_outage(stage):
    invalid = {*random.Random(0).sample(range(INPUT_COUNT), 2000), *range(2988, INPUT_COUNT)}
    cluster = run_job(lambda position, _: position in invalid, stage)
    assert cluster.get_status().state == "succeeded"


def test_entry_is_committed_only_after_a_success_of_an_input_that_was_leased_later():
    cluster = start_cluster(100, "a")
    cluster.request_lease("a", 2)
    for _ in range(2):
        cluster.report_failure("a", 0)
    cluster.report_bundle("a", [1])
    assert cluster.table.errors == {}
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    assert list(cluster.table.errors) == [0]


def test_unverified_entries_of_an_excluded_worker_are_withdrawn():
    cluster = start_cluster(3, "a")
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)
    cluster.fail_held_inputs("a")
    cluster.connect_worker("b")
    cluster.send_message("a", control.ReportFault(RUN_ID, "the input directory was unmounted"))
    assert cluster.request_lease("b", 2) == [1, 2]


def test_success_of_an_input_that_was_unstarted_at_the_failure_verifies_it():
    cluster = start_cluster(10, "a")
    cluster.request_lease("a", 10)
    for _ in range(2):
        cluster.report_failure("a", 0)
    for _ in range(2):
        cluster.send_heartbeat("a", unstarted_count=7)
    cluster.report_bundle("a", [1, 2])
    cluster.advance_time(0.1)
    assert cluster.table.errors == {}
    cluster.report_bundle("a", [3])
    cluster.advance_time(0.1)
    assert list(cluster.table.errors) == [0]


def test_outage_is_detected_although_the_last_inputs_were_revoked_and_succeeded():
    cluster = start_cluster(100, "a")
    cluster.request_lease("a", 100)
    cluster.connect_worker("b")
    cluster.request_lease("b", 50)
    cluster.return_inputs("a", range(50, 100))
    cluster.report_bundle("b", range(50, 100))
    cluster.request_lease("b", 25)
    cluster.return_inputs("a", range(25, 50))
    for worker_id in "aba":
        cluster.fail_held_inputs(worker_id)
    assert (cluster.get_status().state, cluster.table.errors) == ("failed", {})


@pytest.mark.parametrize("invalid", [range(10, 960, 80), range(879, 891)])
def test_revoked_retries_of_invalid_inputs_are_no_outage(invalid):
    cluster = start_cluster(1000, "a")
    cluster.request_lease("a", 1000)
    for worker_id in "bc":
        cluster.connect_worker(worker_id)
    cluster.disconnect_worker("c")
    cluster.return_inputs("a", range(891, 1000))
    while cluster.request_lease("a", 1000, unstarted_count=1):
        pass
    for position in invalid:
        cluster.report_failure("a", position)
    assert set(invalid) <= set(cluster.held["b"])
    for worker_id in "ab":
        if valid := set(cluster.held[worker_id]) - set(invalid):
            cluster.report_bundle(worker_id, valid)
    cluster.disconnect_worker("a")
    cluster.connect_worker("d")
    cluster.send_heartbeat("b", unstarted_count=2 * len(invalid))
    cluster.request_lease("d", 100)
    cluster.return_inputs("b", invalid)
    assert set(cluster.held["d"]) == set(invalid)
    cluster.fail_held_inputs("d")
    cluster.advance_time(5)
    assert cluster.get_status().state == "succeeded", cluster.get_status().message
    assert set(cluster.table.errors) == set(invalid)
