"""The job queue, client requests, job options and status."""

import pytest

from headrace.coordinator import commands
from headrace.coordinator.logs import MAX_RECORD_COUNT
from headrace.coordinator.scheduling.jobs import MAX_ENDED_JOB_COUNT
from headrace.protocol.messages.control import StopRun
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.requests import (
    CancelJob,
    GetJob,
    JobReply,
    RequestRefused,
    UnknownJob,
)
from headrace.protocol.messages.status import LogRecord
from tests.support.coordinator_harness import RUN_ID, STAGES, CoordinatorHarness, start_cluster


def list_states(cluster):
    return [job.state for job in cluster.machine.get_status().jobs]


def test_jobs_run_in_submission_order_across_a_restart():
    cluster = start_cluster(10, "a")
    for job_id in ("second", "third", "second"):
        cluster.submit_job(job_id)
    assert list_states(cluster) == ["running", "queued", "queued"]
    cluster.send_message("client", CancelJob(RUN_ID))
    assert cluster.take_messages("a", StopRun) == [StopRun(RUN_ID)]
    assert cluster.take_messages("client", JobReply)[-1].status.state == "cancelled"
    cluster.restart_coordinator()
    cluster.advance_time(0.1)
    assert list_states(cluster) == ["cancelled", "running", "queued"]


def test_submission_is_acknowledged_only_when_it_is_saved():
    cluster = CoordinatorHarness(10)
    cluster.paused_types.add(commands.SaveJob)
    cluster.submit_job()
    assert cluster.take_messages("client", JobReply) == []
    cluster.resume_commands()
    assert len(cluster.take_messages("client", JobReply)) == 1


def test_waiting_client_is_answered_at_its_timeout_or_when_the_job_ends():
    cluster = start_cluster(1, "a")
    cluster.take_messages("client", JobReply)
    cluster.send_message("client", GetJob(RUN_ID, wait_s=1))
    cluster.advance_time(0.8)
    assert cluster.inboxes["client"] == []
    cluster.advance_time(0.4)
    cluster.send_message("client", GetJob(RUN_ID, wait_s=60))
    cluster.report_bundle("a", [0])
    assert [reply.status.state for reply in cluster.inboxes["client"]] == ["running", "succeeded"]


def test_cancellation_does_not_wait_for_a_store_outage():
    cluster = start_cluster(10, "a")
    cluster.paused_types.add(commands.Commit)
    cluster.report_bundle("a", [0])
    cluster.send_message("client", CancelJob(RUN_ID))
    cluster.advance_time(3.5)
    assert list_states(cluster) == ["cancelled"]


@pytest.mark.parametrize(
    "options", [{"stages": []}, {"stages": STAGES * 2}, {"limit": -1}, {"max_error_rate": 5}]
)
def test_invalid_job_is_refused(options):
    cluster = start_cluster(10, "", **options)
    cluster.send_message("client", GetJob(RUN_ID))
    assert list(map(type, cluster.inboxes["client"])) == [RequestRefused, UnknownJob]


def test_only_recent_final_statuses_are_kept():
    cluster = CoordinatorHarness(0)
    for index in range(MAX_ENDED_JOB_COUNT + 5):
        cluster.submit_job(f"job-{index}")
    assert list(cluster.records) == list(range(5, MAX_ENDED_JOB_COUNT + 5))
    assert all(record.spec is None for record in cluster.records.values())


def test_limit_holds_across_a_restart():
    cluster = CoordinatorHarness(100)
    cluster.table.outputs.update([0, 2])
    cluster.submit_job(limit=5)
    cluster.connect_worker("a")
    cluster.report_bundle("a", cluster.request_lease("a", 2))
    cluster.restart_coordinator()
    cluster.connect_worker("a", RUN_ID)
    cluster.advance_time(2)
    cluster.report_bundle("a", cluster.request_lease("a", 100))
    status = cluster.get_status()
    assert (status.state, status.committed_count, status.skipped_count) == ("succeeded", 5, 2)
    assert list(cluster.table.outputs) == list(range(7))


def test_retried_errors_are_exempt_from_the_error_rate_and_run_once_across_a_restart():
    cluster = CoordinatorHarness(21)
    cluster.table.errors = dict.fromkeys(range(21))
    cluster.submit_job(retry_errors=True)
    cluster.connect_worker("a")
    cluster.request_lease("a", 20)
    cluster.fail_held_inputs("a")
    cluster.restart_coordinator()
    cluster.connect_worker("a", RUN_ID)
    cluster.advance_time(2)
    cluster.report_bundle("a", cluster.request_lease("a", 100))
    status = cluster.get_status()
    assert (status.state, status.committed_count, status.error_count) == ("succeeded", 1, 20)


def test_stage_that_no_worker_can_run_is_reported_at_once_and_awaits_its_first_worker():
    cluster = start_cluster(10, "")
    cluster.advance_time(100, step_s=10)
    cluster.connect_worker("cpu", resources={})
    message = cluster.get_status().message
    assert "'embed'" in message and "--resource model=1" in message
    cluster.advance_time(3600, step_s=10)
    status = cluster.get_status()
    assert (status.displayed_state, status.message) == ("waiting", message)
    cluster.connect_worker("gpu")
    cluster.advance_time(2)
    assert (cluster.get_status().displayed_state, cluster.get_status().message) == ("running", "")


def test_job_waits_for_a_stage_whose_workers_were_lost():
    cluster = start_cluster(10, "a")
    cluster.connect_worker("cpu", resources={})
    cluster.disconnect_worker("a")
    cluster.advance_time(600, step_s=10)
    cluster.restart_coordinator()
    cluster.connect_worker("cpu", RUN_ID)
    cluster.advance_time(600, step_s=10)
    assert list_states(cluster) == ["running"]


def test_logs_are_bounded_redacted_and_indexed():
    cluster = start_cluster(10, "a")
    record = LogRecord(text="GET https://example.test/a?signature=secret")
    cluster.send_heartbeat("a", logs=[record] * (MAX_RECORD_COUNT + 7))
    for log_index in (0, MAX_RECORD_COUNT + 5):
        cluster.send_message("client", GetJob(RUN_ID, log_index=log_index))
    _, complete, partial = cluster.inboxes["client"]
    assert (len(complete.logs), len(partial.logs)) == (MAX_RECORD_COUNT, 2)
    assert partial.next_log_index == MAX_RECORD_COUNT + 7
    assert partial.logs[0].worker_id == "a" and "secret" not in partial.logs[0].text


def test_status_names_the_bottleneck_and_counts_a_returning_worker_once():
    cluster = start_cluster(10, "ab")
    times_s = [(1, 0.1), (20, 5), (10, 9.5), (2, 0.1)]
    stages = [
        StageReport(StageCounters(*pair, batch_count=1), executor_count=1) for pair in times_s
    ]
    for worker_id in "aba":
        cluster.connect_worker(worker_id, RUN_ID)
        cluster.send_heartbeat(worker_id, stages=stages, peak_bytes=750)
    cluster.disconnect_worker("b")
    cluster.report_bundle("a", range(5))
    cluster.advance_time(1, step_s=1)
    status = cluster.get_status()
    assert (status.stages[2].counters.busy_s, status.stages[2].executor_count) == (19, 1)
    assert (status.inputs_per_s, status.eta_s, status.peak_memory_share) == (5, 1, 0.75)
    assert status.bottleneck.startswith("Stage 'embed' is the bottleneck, with executors 95% busy")


def test_rate_is_not_inflated_by_the_work_that_was_finished_during_a_restart():
    cluster = start_cluster(1000, "a")
    positions = list(cluster.request_lease("a", 1000))
    cluster.report_bundle("a", positions[:10])
    cluster.time_s = cluster.job_elapsed_s = 100
    cluster.restart_coordinator()
    cluster.connect_worker("a", RUN_ID)
    cluster.advance_time(10, step_s=1)
    cluster.report_bundle("a", positions[10:110])

    for position in positions[110:300]:
        cluster.report_bundle("a", [position])
        cluster.advance_time(1, step_s=1)
        assert cluster.get_status().inputs_per_s == pytest.approx(1, rel=0.1)

    assert cluster.get_status().elapsed_s == 300
