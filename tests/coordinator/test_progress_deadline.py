"""A job that only repeats attempts stops, and no job that works or waits for the cluster does."""

from functools import partial

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.deadline import MAX_ATTEMPT_COUNT, STUCK_ATTEMPT_COUNT
from headrace.coordinator.attribution.evidence import StageEvidence
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster


def fail_at_new_row(cluster, **fields):
    if 0 in cluster.held["a"]:
        row_key = int(10 * cluster.time_s)
        cluster.report_failure("a", 0, row_key=row_key, success_age_s=0.0, **fields)


def fail_at_same_row(cluster):
    cluster.fail_held_inputs("a", error_type="ConnectionError", may_be_outage=True, success_age_s=1)


def restart_input(cluster):
    cluster.send_message("a", control.ReportRestarts(RUN_ID, 1, {0: "id-0"}))


def repeat_attempts(cluster, end_attempt, attempt_s, duration_s):
    """Worker "a" emits rows throughout, and calls `end_attempt` every `attempt_s`."""
    end_s = cluster.time_s + duration_s
    while cluster.time_s < end_s and not cluster.get_status().has_ended:
        cluster.request_lease("a", 10)
        for _ in range(round(attempt_s / (step_s := min(attempt_s, 5)))):
            cluster.advance_time(step_s, step_s=step_s)
            report = StageReport(StageCounters(output_rows=int(cluster.time_s)))
            cluster.send_heartbeat("a", stages=[report] * len(STAGES))
        end_attempt(cluster)
        cluster.advance_time(0.1)


@pytest.mark.parametrize("max_error_rate", [None, 1])
@pytest.mark.parametrize(
    ("end_attempt", "expected_text"),
    [(fail_at_new_row, "in stage 'decode': ValueError"), (restart_input, "on worker a")],
)
@pytest.mark.parametrize("attempt_s", [10, 100])
def test_job_that_only_repeats_an_input_stops_and_names_it(
    end_attempt, expected_text, attempt_s, max_error_rate
):
    cluster = start_cluster(1, "a", max_error_rate=max_error_rate)
    expected_s = max(OUTAGE_TIMEOUT_S, STUCK_ATTEMPT_COUNT * attempt_s)

    repeat_attempts(cluster, end_attempt, attempt_s, 2 * expected_s)

    status = cluster.get_status()
    assert (status.state, cluster.table.errors) == ("failed", {})
    assert "no progress for 600 s, and input 'id-0'" in status.message
    assert expected_text in status.message
    assert expected_s <= cluster.time_s <= expected_s + 3 * attempt_s


def test_job_stops_although_one_long_probe_follows_another():
    cluster = start_cluster(40, "a")
    cluster.request_lease("a", 40)

    repeat_attempts(cluster, fail_at_same_row, 100, 2 * OUTAGE_TIMEOUT_S)

    assert "has failed for every input for 600 s" in cluster.get_status().message


@pytest.mark.parametrize("end_attempt", [fail_at_new_row, restart_input])
def test_job_awaits_an_input_that_takes_an_hour(end_attempt):
    cluster = start_cluster(2, "a")
    cluster.request_lease("a", 2)

    repeat_attempts(cluster, end_attempt, 20, 3600)
    cluster.report_bundle("a", [1])
    repeat_attempts(cluster, end_attempt, 20, 60)

    assert not cluster.get_status().has_ended


def test_job_does_not_await_an_input_that_the_restarts_starve():
    cluster = start_cluster(2, "a")

    repeat_attempts(cluster, restart_input, 1, 2 * MAX_ATTEMPT_COUNT)

    assert f"restarted {MAX_ATTEMPT_COUNT + 1} times" in cluster.get_status().message


def replace_peer(cluster):
    cluster.connect_worker("peer")
    cluster.disconnect_worker("peer")


@pytest.mark.parametrize(
    "report_fault",
    [
        replace_peer,
        lambda cluster: cluster.send_heartbeat("a", is_writer_stalled=True),
        lambda cluster: cluster.send_heartbeat("a", unreachable_worker_ids=["peer"]),
    ],
    ids=["lost_worker", "store_outage", "partition"],
)
def test_restarts_during_faults_of_the_cluster_stop_no_job(report_fault):
    cluster = start_cluster(1, "a")

    for _ in range(10):
        repeat_attempts(cluster, restart_input, 20, 200)
        report_fault(cluster)

    assert not cluster.get_status().has_ended


def test_restarts_stop_no_watching_job():
    cluster = start_cluster(1, "a", watch_s=10_000)

    repeat_attempts(cluster, restart_input, 20, 2 * OUTAGE_TIMEOUT_S)

    assert not cluster.get_status().has_ended


def test_pause_of_the_coordinator_does_not_count():
    cluster = start_cluster(1, "a")
    repeat_attempts(cluster, fail_at_new_row, 1, 2 * STUCK_ATTEMPT_COUNT)

    cluster.advance_time(2 * OUTAGE_TIMEOUT_S, step_s=2 * OUTAGE_TIMEOUT_S)
    repeat_attempts(cluster, fail_at_new_row, 1, 10)

    assert not cluster.get_status().has_ended


def test_failures_of_an_outage_do_not_stop_the_long_attempt_after_it():
    stages = [replace(stage, timeout_s=3600) for stage in STAGES]
    cluster = start_cluster(1, "a", stages=stages)
    repeat_attempts(cluster, restart_input, 300, 1)
    repeat_attempts(cluster, fail_at_same_row, 1, 500)

    repeat_attempts(cluster, lambda _: cluster.report_bundle("a", [0]), 1000, 1)

    assert cluster.get_status().state == "succeeded"


def test_retried_input_that_fails_at_another_row_each_time_keeps_an_entry():
    cluster = start_cluster(2, "a")
    cluster.request_lease("a", 2)
    cluster.report_bundle("a", [1])
    while not cluster.get_status().has_ended:
        cluster.fail_held_inputs("a")
        cluster.advance_time(1)
    cluster.resubmit_job(retry_errors=True)

    fail_attempt = partial(fail_at_new_row, is_executor_healthy=False)
    repeat_attempts(cluster, fail_attempt, 10, 2 * OUTAGE_TIMEOUT_S)

    assert (cluster.get_status().state, list(cluster.table.job_errors)) == ("succeeded", [0])


def test_invariant_check_finds_an_input_for_which_nothing_is_due(monkeypatch):
    monkeypatch.setattr(StageEvidence, "count_failure", lambda *_: None)
    cluster = start_cluster(2, "a")
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)

    with pytest.raises(AssertionError, match="nothing is due"):
        repeat_attempts(cluster, lambda _: cluster.fail_held_inputs("a"), 1, 10)


def test_job_stops_if_its_only_input_fails_at_another_row_each_time():
    cluster = start_cluster(1, "a")
    cluster.request_lease("a", 1)

    for row_key in range(130):
        cluster.advance_time(10, step_s=5)
        cluster.report_failure("a", 0, row_key=row_key, success_age_s=0.0)

    assert cluster.get_status().has_ended


def test_first_job_awaits_an_input_whose_rows_stay_between_fused_stages():
    cluster = start_cluster(41, "a")
    cluster.request_lease("a", 41)

    while cluster.time_s < 2 * OUTAGE_TIMEOUT_S and not cluster.get_status().has_ended:
        cluster.request_lease("a", 41)
        for position in cluster.held["a"] - BitMap([40]):
            cluster.report_failure("a", position, row_key=0)
        cluster.advance_time(5, step_s=5)
        report = StageReport(StageCounters(return_count=int(cluster.time_s)))
        cluster.send_heartbeat("a", stages=[report] * len(STAGES))

    assert not cluster.get_status().has_ended


def test_two_short_outages_do_not_stop_a_first_job_with_a_long_input():
    def fail_at_row(row_key, **fields):
        fields |= {"error_type": "ConnectionError", "may_be_outage": True, "row_key": row_key}
        return lambda cluster: cluster.fail_held_inputs("a", **fields)

    cluster = start_cluster(1, "a")
    repeat_attempts(cluster, fail_at_row(0), 1, 8)
    repeat_attempts(cluster, lambda _: None, 10, 630)
    repeat_attempts(cluster, fail_at_row(630, success_age_s=1), 1, 1)
    repeat_attempts(cluster, fail_at_row(0), 1, 8)

    repeat_attempts(cluster, lambda _: None, 10, 690)
    cluster.report_bundle("a", [0])

    assert cluster.get_status().state == "succeeded"


def test_restarts_during_an_outage_count_against_the_stage_and_not_the_input():
    cluster = start_cluster(1, "a")
    repeat_attempts(cluster, fail_at_same_row, 1, 4)

    repeat_attempts(cluster, restart_input, 10, 2 * OUTAGE_TIMEOUT_S)
    assert "has failed for every input for 600 s" in cluster.get_status().message


def test_restarts_during_a_short_outage_do_not_stop_a_long_input_at_its_next_failure():
    cluster = start_cluster(1, "a")
    repeat_attempts(cluster, lambda _: fail_at_new_row(cluster, may_be_outage=True), 1, 1)
    repeat_attempts(cluster, restart_input, 0.2, 8)
    repeat_attempts(cluster, lambda _: None, 10, 630)

    repeat_attempts(cluster, lambda _: fail_at_new_row(cluster, may_be_outage=True), 1, 1)
    repeat_attempts(cluster, lambda _: None, 10, 60)

    assert not cluster.get_status().has_ended


def test_restart_of_a_long_probe_does_not_stop_a_first_job():
    cluster = start_cluster(1, "a")
    repeat_attempts(cluster, fail_at_same_row, 1, 8)
    repeat_attempts(cluster, lambda _: None, 10, 630)

    repeat_attempts(cluster, restart_input, 1, 2)

    assert not cluster.get_status().has_ended


@pytest.mark.parametrize("attempt_s", [590, 630])
def test_outages_that_restart_a_long_input_do_not_stop_a_first_job(attempt_s):
    def fail_without_success(cluster):
        cluster.fail_held_inputs("a", error_type="ConnectionError", may_be_outage=True)

    cluster = start_cluster(1, "a")
    for _ in range(3):
        repeat_attempts(cluster, fail_without_success, 1, 12)
        repeat_attempts(cluster, restart_input, attempt_s, 1)

    repeat_attempts(cluster, lambda _: cluster.report_bundle("a", [0]), 1000, 1)

    assert cluster.get_status().state == "succeeded"


def test_long_attempts_that_are_all_restarted_stop_a_first_job():
    cluster = start_cluster(1, "a")
    repeat_attempts(cluster, fail_at_same_row, 1, 4)

    repeat_attempts(cluster, restart_input, 100, 100 * STUCK_ATTEMPT_COUNT + 2 * OUTAGE_TIMEOUT_S)

    assert "has failed for every input for 600 s" in cluster.get_status().message
