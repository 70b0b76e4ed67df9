"""The state machine runs a table's jobs in submission order, and reports only saved results."""

import pytest
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.commit.progress import TableProgress
from headrace.coordinator.machine import RESUBMISSION_DELAY_S
from headrace.coordinator.scheduling.jobs import (
    MAX_ENDED_JOB_COUNT,
    MAX_TOTAL_PINNED_BYTES,
)
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.control import ReportDrained
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.requests import (
    CancelJob,
    GetJob,
    JobReply,
    RequestRefused,
    SubmissionNotice,
    SubmitJob,
)
from headrace.protocol.messages.source import MAX_PINNED_BYTES, ManifestSource, PinnedFile
from headrace.protocol.messages.status import JobStatus
from headrace.storage.uri import redact_text
from tests.support.coordinator_harness import (
    RUN_ID,
    STAGES,
    CoordinatorHarness,
    build_job_spec,
    start_cluster,
)

TPU_STAGES = [StageSpec(name="embed", kind="map_batches", resources={"tpu": 1}), STAGES[-1]]


def list_states(cluster):
    return [job.state for job in cluster.machine.get_status().jobs]


def take_states(cluster):
    return [reply.status.state for reply in cluster.take_messages("client", JobReply)]


def resubmit_job(cluster, job_id, ticket, **options):
    request = SubmitJob(job_id, build_job_spec(**options), Admission(ticket=ticket))
    cluster.send_message("client", request)


@pytest.mark.parametrize(
    ("first_options", "second_options"), [({}, {"priority": 5}), ({"stages": TPU_STAGES}, {})]
)
def test_later_job_does_not_overtake_an_earlier_one_on_its_table(first_options, second_options):
    cluster = start_cluster(10, "a", table_uri="/other", priority=9)
    cluster.submit_job("first", **first_options)
    cluster.submit_job("second", **second_options)

    cluster.send_message("client", CancelJob(RUN_ID))

    assert list_states(cluster) == ["cancelled", "running", "queued"]


def test_job_has_the_priority_of_the_jobs_that_wait_for_it():
    cluster = start_cluster(10, "a", table_uri="/other", priority=1)
    cluster.submit_job("first")
    assert list_states(cluster) == ["running", "queued"]

    cluster.submit_job("urgent", priority=2)

    assert list_states(cluster) == ["running", "running", "queued"]


@pytest.mark.parametrize("command_type", [commands.AdmitJob, commands.SaveJob])
def test_job_opens_its_table_only_with_a_saved_ticket(command_type):
    cluster = CoordinatorHarness(10)
    cluster.paused_types.add(command_type)
    cluster.submit_job()
    cluster.advance_time(2)
    assert (list_states(cluster), take_states(cluster)) == (["queued"], [])

    cluster.resume_commands()

    assert list_states(cluster) == ["running"]
    assert cluster.records[0].admission.ticket == 1


@pytest.mark.parametrize("uri", ["/table", "http://user:password@127.0.0.1:1/m.csv"])
def test_submission_is_refused_after_an_outage_of_its_timeout(uri):
    cluster = CoordinatorHarness(10)
    cluster.submit_job("other", table_uri="/other")
    cluster.paused_types.add(commands.AdmitJob)
    spec = build_job_spec(source=ManifestSource([uri]))
    cluster.send_message("client", SubmitJob(RUN_ID, spec, timeout_s=20))
    message = redact_text(f"the store is unavailable: cannot read {uri}: HTTP 503")
    for _ in range(19):
        cluster.send_event(events.StoreUnavailable, message)
        cluster.advance_time(1)
    [notice] = cluster.take_messages("client", SubmissionNotice)
    assert message in notice.message and take_states(cluster) == ["queued"]
    assert "unavailable" not in cluster.get_status("other").message

    cluster.advance_time(2)

    [refusal] = cluster.take_messages("client", RequestRefused)
    assert refusal.is_store_unavailable and message in refusal.message
    cluster.send_event(events.StoreUnavailable, message)
    assert "unavailable" not in cluster.get_status("other").message
    assert list_states(cluster) == ["running", "failed"]


@pytest.mark.parametrize("has_retry", [False, True])
def test_submission_without_a_ticket_fails_once_its_client_is_gone(has_retry):
    cluster = CoordinatorHarness(10)
    cluster.submit_job("confirmed")
    cluster.paused_types.add(commands.AdmitJob)
    cluster.submit_job()

    cluster.send_event(events.ConnectionClosed, cluster.connection_ids["client"])
    if has_retry:
        cluster.submit_job()
    cluster.advance_time(10)

    assert list_states(cluster) == ["running", "queued" if has_retry else "failed"]


def test_submission_without_a_ticket_delays_no_job_of_its_table():
    cluster = CoordinatorHarness(10)
    cluster.paused_types.add(commands.AdmitJob)
    cluster.submit_job("slow")
    cluster.paused_types.clear()
    cluster.submit_job()
    assert list_states(cluster) == ["queued", "running"]


class PinningHarness(CoordinatorHarness):
    """It records each `AdmitJob`, and does not answer it."""

    def __init__(self):
        super().__init__(10)
        self.requests = []

    def _execute_command(self, command):
        if isinstance(command, commands.AdmitJob):
            return self.requests.append(command)
        return super()._execute_command(command)


def test_manifests_are_saved_up_to_a_total_size():
    cluster, job_count = PinningHarness(), MAX_TOTAL_PINNED_BYTES // MAX_PINNED_BYTES + 1
    files = [PinnedFile("/m.csv", "/m.csv", MAX_PINNED_BYTES, "", bytes(MAX_PINNED_BYTES))]
    for index in range(job_count):
        cluster.submit_job(str(index), source=ManifestSource(["/m.csv"]))
        admission = Admission(ticket=index + 1, manifest_files=files)
        cluster.send_event(events.JobAdmitted, str(index), admission)

    assert [item.may_copy for item in cluster.requests] == [True] * (job_count - 1) + [False]
    assert [item.admission.manifest_files for item in cluster.records.values()] == [
        files
    ] * job_count


def test_concurrent_submissions_all_copy_their_manifests():
    cluster = PinningHarness()
    for index in range(60):
        cluster.submit_job(str(index), source=ManifestSource(["/m.csv"]))
    assert [item.may_copy for item in cluster.requests] == [True] * 60


def test_idle_worker_that_has_drained_is_not_lost():
    cluster = CoordinatorHarness(10)
    cluster.connect_worker("a")
    cluster.send_message("a", ReportDrained(""))
    cluster.disconnect_worker("a")
    assert cluster.machine.count_lost_workers() == 0


def test_submission_that_cannot_be_saved_is_refused():
    cluster = CoordinatorHarness(10)
    cluster.paused_types |= {commands.SaveJob, commands.DeleteJob}
    cluster.submit_job()

    cluster.send_event(events.JobSaved, RUN_ID, "the disk is full")

    [refusal] = cluster.take_messages("client", RequestRefused)
    assert "the disk is full" in refusal.message and list_states(cluster) == []


@pytest.mark.parametrize("state", ["succeeded", "failed", "cancelled"])
def test_unsaved_end_is_not_reported_and_holds_back_the_next_job(state):
    cluster = start_cluster(1, "a")
    cluster.submit_job("next")
    take_states(cluster)
    cluster.paused_types |= {commands.SaveJob, commands.OpenRun}
    if state == "succeeded":
        cluster.report_bundle("a", [0])
    elif state == "failed":
        cluster.send_event(events.OperationFailed, RUN_ID, "cause")
    else:
        cluster.send_message("client", CancelJob(RUN_ID))
    cluster.send_message("client", GetJob(RUN_ID))
    cluster.advance_time(600, step_s=10)
    assert (list_states(cluster), take_states(cluster)) == (["running", "queued"], ["running"])

    cluster.resume_commands()

    assert list_states(cluster)[0] == state and list_states(cluster)[1] != "queued"
    assert take_states(cluster) == ["cancelled"] * (state == "cancelled")


def test_cancelled_job_counts_the_commit_that_was_in_flight():
    cluster = start_cluster(10, "a")
    cluster.paused_types |= {commands.Commit, commands.AbortRun}
    cluster.report_bundle("a", [0, 1])
    cluster.send_message("client", CancelJob(RUN_ID))
    cluster.advance_time(10)
    assert list_states(cluster) == ["running"]

    cluster.send_event(events.RunAborted, RUN_ID, {0: (2, 0, 4)})

    status = cluster.get_status()
    assert (status.state, status.committed_count, status.remaining_count) == ("cancelled", 2, 8)


def test_cancellation_survives_a_fence_by_a_previous_coordinator():
    cluster = start_cluster(10, "a")
    cluster.paused_types.add(commands.Commit)
    cluster.report_bundle("a", [0])
    cluster.send_message("client", CancelJob(RUN_ID))

    cluster.send_event(events.OperationFailed, RUN_ID, "fenced", True)

    assert list_states(cluster) == ["cancelled"]


@pytest.mark.parametrize("job_id", [RUN_ID, "queued"])
def test_cancellation_after_a_restart_waits_for_the_fence(job_id):
    cluster = start_cluster(10, "a")
    cluster.submit_job("queued")
    cluster.restart_coordinator()
    cluster.paused_types |= {commands.OpenRun, commands.AbortRun}
    cluster.send_message("client", CancelJob(job_id))
    assert not cluster.get_status(job_id).has_ended

    cluster.send_event(events.RunAborted, job_id, {0: (2, 0, 4)})

    status = cluster.get_status(job_id)
    assert (status.state, status.committed_count) == ("cancelled", 2)


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("arrival_order", ["cba", "bca", "cab", "acb"])
def test_jobs_that_are_submitted_again_keep_their_order(arrival_order, has_restart):
    cluster = CoordinatorHarness(10)
    for job_id in arrival_order:
        cluster.has_unfinished_ticket = job_id != "a"
        resubmit_job(cluster, job_id, ticket="abc".index(job_id) + 1)
        cluster.advance_time(0.5)
    if has_restart:
        cluster.restart_coordinator()
    cluster.advance_time(RESUBMISSION_DELAY_S + 1)

    for job_id in "abc":
        assert cluster.get_status(job_id).state == "running"
        cluster.send_message("client", CancelJob(job_id))


def test_results_are_forgotten_in_the_order_of_their_end():
    cluster = start_cluster(10, "a")
    for job_id in [*map(str, range(MAX_ENDED_JOB_COUNT)), RUN_ID, "last"]:
        cluster.submit_job(job_id)
        cluster.send_message("client", CancelJob(job_id))

    assert cluster.get_status().state == "cancelled"


@pytest.mark.parametrize("field_name", ["errors", "stale_errors"])
def test_limited_job_counts_the_error_entries_that_it_leaves(field_name):
    snapshot = events.RunSnapshot(
        run_id=RUN_ID, input_count=9, epoch=1, **{field_name: BitMap(range(6))}
    )
    progress = TableProgress(build_job_spec(limit=2, retry_errors=True), snapshot)

    assert progress.get_status().skipped_error_count == 4


@pytest.mark.parametrize("has_restart", [False, True])
def test_new_job_does_not_overtake_one_that_is_submitted_again(has_restart):
    cluster = CoordinatorHarness(10)
    cluster.last_ticket, cluster.has_unfinished_ticket = 1, True
    cluster.submit_job("new")
    cluster.advance_time(1)

    resubmit_job(cluster, "old", ticket=1)
    if has_restart:
        cluster.restart_coordinator()
    cluster.advance_time(5)
    assert list_states(cluster) == ["queued", "running"]

    cluster.send_message("client", CancelJob("old"))
    assert list_states(cluster) == ["running", "cancelled"]


def test_late_resubmission_does_not_block_a_newer_queued_job():
    cluster = start_cluster(10, "a", table_uri="/other")
    cluster.advance_time(10)
    cluster.submit_job("new")

    cluster.paused_types.add(commands.AdmitJob)
    resubmit_job(cluster, "ended", ticket=1, stages=TPU_STAGES)
    status = JobStatus(job_id="ended", state="succeeded", table_uri="/table")
    cluster.send_event(events.ResultFound, "ended", status)
    cluster.connect_worker("b")
    cluster.advance_time(2)

    assert list_states(cluster) == ["running", "running", "succeeded"]


@pytest.mark.parametrize("is_later_job_refused", [False, True])
def test_job_that_a_later_one_has_fenced_waits_for_its_verdict(is_later_job_refused):
    cluster = start_cluster(10, "a")
    cluster.submit_job("next")
    cluster.report_bundle("a", [0, 1])
    cluster.paused_types.add(commands.AdmitJob)
    cluster.send_event(events.OperationFailed, RUN_ID, "fenced", False, False, True)
    cluster.connect_worker("b")
    cluster.advance_time(5)
    assert list_states(cluster) == ["queued", "queued"]
    assert "a later job" in cluster.get_status().message

    if is_later_job_refused:
        cluster.resume_commands()
    else:
        cluster.send_event(events.OperationFailed, RUN_ID, "fenced")

    status = cluster.get_status()
    expected_state = "running" if is_later_job_refused else "failed"
    assert (status.state, status.committed_count) == (expected_state, 2)
