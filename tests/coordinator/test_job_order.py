"""The state machine runs a table's jobs in submission order, and reports only saved results."""

import pytest
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.commit.progress import JobProgress
from headrace.coordinator.machine import Coordinator
from headrace.coordinator.scheduling.jobs import (
    MAX_ENDED_JOB_COUNT,
    MAX_TOTAL_PINNED_BYTES,
    POSITION_TIMEOUT_S,
    RESUBMISSION_DELAY_S,
)
from headrace.protocol.messages.control import ReportDrained
from headrace.protocol.messages.job import JobPosition, StageSpec
from headrace.protocol.messages.requests import (
    CancelJob,
    GetJob,
    JobReply,
    RequestRefused,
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


@pytest.mark.parametrize("command_type", [commands.ReadPosition, commands.SaveJob])
def test_job_opens_its_table_only_with_a_saved_position(command_type):
    cluster = CoordinatorHarness(10)
    cluster.paused_types.add(command_type)
    cluster.submit_job()
    cluster.advance_time(2)
    assert (list_states(cluster), take_states(cluster)) == (["queued"], [])

    cluster.resume_commands()

    assert list_states(cluster) == ["running"]
    assert cluster.records[0].position.epoch == 0


def test_submission_is_confirmed_during_an_outage_of_its_table():
    cluster = CoordinatorHarness(10)
    cluster.paused_types.add(commands.ReadPosition)
    cluster.submit_job()
    cluster.advance_time(POSITION_TIMEOUT_S + 1)

    assert take_states(cluster) == ["queued"]
    assert "state of the table" in cluster.get_status().message
    assert cluster.records[0].position.epoch is None


class PinningHarness(CoordinatorHarness):
    def __init__(self):
        super().__init__(10)
        self.requests = []

    def _execute_command(self, command):
        if isinstance(command, commands.PinManifest):
            self.requests.append(command)
        return super()._execute_command(command)


@pytest.mark.parametrize("bucket", ["inputs", "inputs-old", "inputs/table"])
def test_submission_waits_for_its_manifest_unless_that_store_is_down(bucket):
    cluster = PinningHarness()
    cluster.submit_job(source=ManifestSource(["s3://inputs/m/*.csv"]))
    cluster.send_event(events.StoreUnavailable, f"cannot list s3://{bucket}/m: HTTP 503")
    cluster.advance_time(60, step_s=1)
    assert take_states(cluster) == ["queued"] * (bucket == "inputs")

    cluster.send_event(events.ManifestPinned, RUN_ID, [])
    assert list_states(cluster) == ["running"]


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("table_uri", ["/table", "s3://inputs"])
def test_job_fails_if_its_manifest_changes_during_an_outage(table_uri, has_restart):
    cluster = PinningHarness()
    cluster.submit_job(source=ManifestSource(["s3://inputs/m.csv"]), table_uri=table_uri)
    cluster.send_event(events.StoreUnavailable, "cannot read s3://inputs/m.csv: HTTP 503")
    cluster.advance_time(POSITION_TIMEOUT_S + 1)
    assert take_states(cluster) == ["queued"]
    if has_restart:
        cluster.restart_coordinator()

    cluster.send_event(events.ManifestPinned, RUN_ID, [], "overwritten")

    assert (cluster.get_status().state, cluster.get_status().message) == ("failed", "overwritten")


def test_submission_outlasts_a_short_outage_of_an_http_manifest():
    cluster, uri = PinningHarness(), "http://127.0.0.1:1/m.csv"
    cluster.submit_job(source=ManifestSource([uri]))
    for _ in range(10):
        cluster.send_event(events.StoreUnavailable, f"cannot read {uri}: HTTP 503")
        cluster.advance_time(0.8)
    assert take_states(cluster) == []

    cluster.send_event(events.ManifestPinned, RUN_ID, [], "it has no modification time")

    assert list_states(cluster) == ["running"]


def test_manifests_are_saved_during_an_outage_of_the_table_up_to_a_total_size():
    cluster, job_count = PinningHarness(), MAX_TOTAL_PINNED_BYTES // MAX_PINNED_BYTES + 1
    cluster.paused_types.add(commands.ReadPosition)
    files = [PinnedFile("/m.csv", "/m.csv", MAX_PINNED_BYTES, "", bytes(MAX_PINNED_BYTES))]
    for job_id in map(str, range(job_count)):
        cluster.submit_job(job_id, source=ManifestSource(["/m.csv"]))
        cluster.send_event(events.ManifestPinned, job_id, files)
    cluster.advance_time(POSITION_TIMEOUT_S + 1)

    assert [item.may_copy for item in cluster.requests] == [True] * (job_count - 1) + [False]
    for _ in range(2):
        records = cluster.records.values()
        assert [len(item.position.manifest_files) for item in records] == [1] * job_count
        cluster.resume_commands()


def test_outage_of_a_manifest_is_reported_only_to_its_job():
    cluster, uri = PinningHarness(), "http://user:password@127.0.0.1:1/m.csv"
    cluster.submit_job("other", table_uri="/other")
    cluster.submit_job(source=ManifestSource([uri]))
    message = redact_text(f"the store is unavailable: cannot read {uri}: HTTP 503")
    for _ in range(10):
        cluster.send_event(events.StoreUnavailable, message)
        cluster.advance_time(1)
    assert take_states(cluster)[1:] == ["queued"]
    assert "unavailable" in cluster.get_status().message

    cluster.send_message("client", CancelJob(RUN_ID))
    cluster.send_event(events.StoreUnavailable, message)
    assert "unavailable" not in cluster.get_status("other").message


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

    cluster.send_event(events.RunAborted, RUN_ID, (2, 0, 4))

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

    cluster.send_event(events.RunAborted, job_id, (2, 0, 4))

    status = cluster.get_status(job_id)
    assert (status.state, status.committed_count) == ("cancelled", 2)


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("arrival_order", ["cba", "bca", "cab", "acb"])
def test_jobs_that_are_submitted_again_keep_their_order(arrival_order, has_restart):
    cluster = CoordinatorHarness(10)
    for job_id in arrival_order:
        predecessor_ids = [key for key in "abc" if key < job_id]
        position = JobPosition(submit_time_s=0, predecessor_ids=predecessor_ids, epoch=0)
        cluster.send_message("client", SubmitJob(job_id, build_job_spec(), position))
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
    progress = JobProgress(build_job_spec(limit=2, retry_errors=True), snapshot, 0.0)

    status = JobStatus(job_id=RUN_ID, state="running", table_uri="/table")
    assert progress.fill_status(status, 1.0).skipped_error_count == 4


def test_new_job_does_not_overtake_one_that_is_submitted_again():
    cluster = CoordinatorHarness(10)
    cluster.machine = Coordinator(0.0, unix_offset_s=100, expects_resubmissions=True)
    cluster.submit_job("new")
    cluster.advance_time(1)

    position = JobPosition(submit_time_s=50, epoch=0)
    cluster.send_message("client", SubmitJob("old", build_job_spec(), position))
    cluster.advance_time(5)
    assert list_states(cluster) == ["queued", "running"]

    cluster.send_message("client", CancelJob("old"))
    assert list_states(cluster) == ["running", "cancelled"]


def test_late_resubmission_does_not_block_a_newer_queued_job():
    cluster = start_cluster(10, "a", table_uri="/other")
    cluster.advance_time(10)
    cluster.submit_job("new")

    position = JobPosition(submit_time_s=1, epoch=0)
    cluster.send_message("client", SubmitJob("ended", build_job_spec(stages=TPU_STAGES), position))
    cluster.connect_worker("b")
    cluster.advance_time(2)

    assert cluster.get_status("new").state == "running"
