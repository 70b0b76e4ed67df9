"""A fault excludes its worker with backoff, and fails the job only after a long outage."""

import math

import pytest

from headrace.coordinator.scheduling.loss_rate import LossRate
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster

MODEL_INDEX = 2
FAULT = control.ReportFault(RUN_ID, "the disk is full", MODEL_INDEX)
UNDELIVERED = {"is_writer_stalled": True, "overdue_upload_s": 31.0, "undelivered_s": 31.0}


def deliver_output(cluster, worker_id):
    cluster.report_bundle(worker_id, cluster.request_lease(worker_id, 1))


def start_working_job(worker_ids):
    cluster = start_cluster(100, worker_ids)
    deliver_output(cluster, worker_ids[0])
    return cluster


def get_fault(cluster, worker_id):
    workers = cluster.machine.get_status().workers
    return next(item.fault for item in workers if item.spec.worker_id == worker_id)


def measure_exclusion(cluster, worker_id):
    """Report a fault, and return the seconds until the worker returns or the job ends."""
    cluster.send_message(worker_id, FAULT)
    start_s = cluster.time_s
    while get_fault(cluster, worker_id) and cluster.time_s < start_s + 1000:
        cluster.advance_time(5, step_s=5)
    return cluster.time_s - start_s


def test_exclusion_doubles_and_starts_again_after_a_long_time_without_a_fault():
    cluster = start_working_job("ab")
    durations_s = [measure_exclusion(cluster, "b") for _ in range(3)]
    cluster.advance_time(900, step_s=10)

    assert [*durations_s, measure_exclusion(cluster, "b")] == [30, 60, 120, 30]


def test_exclusion_expires_once_its_stage_has_worked_on_another_worker():
    cluster = start_cluster(100, "ab")
    assert measure_exclusion(cluster, "b") == 1000

    cluster.send_heartbeat("a", stages=[StageReport(StageCounters(output_rows=1)) for _ in STAGES])
    cluster.advance_time(1)

    assert cluster.request_lease("b", 1)


def test_job_retries_its_last_worker_and_fails_after_the_outage_timeout():
    cluster = start_working_job("a")
    retry_count = int(OUTAGE_TIMEOUT_S / 30)
    assert [measure_exclusion(cluster, "a") for _ in range(retry_count)] == [30] * retry_count
    assert cluster.get_status().state == "running"

    cluster.send_message("a", FAULT)

    status = cluster.get_status()
    assert status.state == "failed"
    assert "the disk is full" in status.message and "failed for 600 s" in status.message


@pytest.mark.parametrize("has_output", [False, True])
def test_separate_faults_of_the_last_worker_fail_no_job(has_output):
    cluster = start_working_job("a")
    for _ in range(8 if has_output else 3):
        measure_exclusion(cluster, "a")
        cluster.advance_time(OUTAGE_TIMEOUT_S, step_s=20)
        if has_output:
            deliver_output(cluster, "a")

    assert cluster.get_status().state == "running"


def test_status_names_the_fault_while_the_last_worker_is_excluded():
    cluster = start_working_job("a")
    cluster.send_message("a", FAULT)

    for remaining_s in (30, 25):
        status = cluster.get_status()
        assert status.is_waiting
        assert f"a is excluded for another {remaining_s} s: the disk is full" in status.message
        cluster.advance_time(5)


@pytest.mark.parametrize(
    ("kind", "expected_state"), [("unknown", "failed"), ("full_disk", "running")]
)
def test_fault_before_the_first_output_fails_the_job_unless_its_stage_has_worked(
    kind, expected_state
):
    cluster = start_cluster(100, "a")
    cluster.send_message("a", control.ReportFault(RUN_ID, "no space", 3, kind))

    assert cluster.get_status().state == expected_state


def test_job_fails_if_a_fault_recurs_after_a_few_outputs_of_every_retry():
    cluster = start_working_job("a")
    for _ in range(int(OUTAGE_TIMEOUT_S / 30)):
        measure_exclusion(cluster, "a")
        deliver_output(cluster, "a")

    cluster.send_message("a", FAULT)

    assert cluster.get_status().state == "failed"


def test_fault_of_the_job_fails_it_although_its_workers_have_it_minutes_apart():
    cluster = start_working_job("ab")
    for worker_id in "ab":
        cluster.advance_time(300, step_s=10)
        cluster.send_message(worker_id, control.ReportFault(RUN_ID, "a shard changed", 0, "job"))

    assert cluster.get_status().state == "failed"


@pytest.mark.parametrize("kind", ["unfit", "job"])
def test_fault_that_is_no_outage_fails_the_job_at_once_on_its_last_worker(kind):
    cluster = start_working_job("a")
    cluster.send_message("a", control.ReportFault(RUN_ID, "wrong row count", MODEL_INDEX, kind))

    assert cluster.get_status().state == "failed"


@pytest.mark.parametrize(("awaits_disk", "expected_cause"), [(False, "store"), (True, "its disk")])
def test_worker_that_cannot_deliver_loses_its_inputs_and_its_peers(awaits_disk, expected_cause):
    cluster = start_working_job("ab")
    positions = cluster.request_lease("b", 5)

    cluster.send_heartbeat("b", awaits_disk=awaits_disk, **UNDELIVERED)

    assert list(cluster.held["a"]) == positions
    assert cluster.take_messages("a", control.AssignPeers)[-1].peers == []
    events = {event.kind: event for event in cluster.machine.get_history(RUN_ID).events}
    assert events["worker_excluded"].worker_id == "b"
    assert expected_cause in events["worker_excluded"].text
    assert expected_cause in events["store_outage"].text
    cluster.advance_time(31, step_s=1)
    assert not get_fault(cluster, "b")


def test_outage_of_the_store_excludes_no_worker_also_while_it_ends():
    cluster = start_working_job("abc")
    cluster.advance_time(31, step_s=1)
    positions = cluster.request_lease("a", 1)
    for worker_id in "ab":
        cluster.send_heartbeat(worker_id, **UNDELIVERED)
    cluster.report_bundle("a", positions)
    deliver_output(cluster, "c")

    cluster.send_heartbeat("b", **UNDELIVERED)

    assert "worker_excluded" not in cluster.get_status().event_counts


def test_last_worker_of_a_stage_stays_although_it_cannot_deliver():
    cluster = start_cluster(100, "a")
    cluster.connect_worker("writer", stage_names=["write"])
    cluster.report_bundle("writer", cluster.request_lease("a", 1))

    cluster.send_heartbeat("a", **UNDELIVERED)

    assert not get_fault(cluster, "a")
    assert cluster.take_messages("a", control.AssignPeers)[-1].writer.worker_id == "writer"


@pytest.mark.parametrize(("lifetime_s", "expected_s"), [(10, 1), (240, 4), (7200, 128)])
def test_age_of_files_follows_the_lifetime_of_workers(lifetime_s, expected_s):
    rate, worker_count = LossRate(), 240
    for index in range(2400):
        rate.record_loss()
        rate.record_exposure(worker_count, index * lifetime_s / worker_count)
    assert rate.compute_max_bundle_age() == expected_s

    for index in range(1, 1000):
        rate.record_exposure(worker_count, 10 * lifetime_s + 600 * index)
    assert rate.compute_max_bundle_age() == math.inf


@pytest.mark.parametrize(("is_drained", "expected_s"), [(False, 8), (True, math.inf)])
def test_only_a_lost_worker_shortens_the_age_of_files(is_drained, expected_s):
    cluster = start_cluster(100, "abcd")
    cluster.advance_time(100, step_s=1)
    if is_drained:
        cluster.send_message("d", control.AnnounceDrain(RUN_ID))
    cluster.disconnect_worker("d")

    assert cluster.take_messages("a", control.AssignPeers)[-1].max_bundle_age_s == expected_s
