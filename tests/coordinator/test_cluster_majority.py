"""A vote counts the workers of other jobs, and those that have yet to reconnect."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.agreement import VOTE_TIMEOUT_S
from headrace.coordinator.machine import RETURN_TIMEOUT_S
from headrace.protocol.messages import control
from headrace.protocol.messages.observation import FileDigest, Observation
from headrace.protocol.messages.outcome import OutputFiles
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, CoordinatorHarness, build_heartbeat

STAGE_INDEX = 2
SAMPLE = [0]
OTHER_ID = "other"
LIMITED_STAGES = [replace(s, max_concurrency=1) if s.resources else s for s in STAGES]


def build_weights(digest):
    return Observation(STAGE_INDEX, "construction", files=(FileDigest("/model.pt", digest),))


def build_library(version):
    return Observation(STAGE_INDEX, "library", "torch", "torch", version)


def build_row_file(digest):
    fields = {"readers": frozenset(), "is_in_row": True}
    return Observation(STAGE_INDEX, "file", "tenant", "/tenant.pt", digest, **fields)


class VotingCluster(CoordinatorHarness):
    """Each worker has its item of `values`, and the table of `RUN_ID` was written with "old".

    A worker of `RUN_ID` reports `build_observation(value)`, or else computes rows from its value.
    """

    def __init__(self, values, build_observation=None, *, has_record=True):
        super().__init__(100)
        self.values, self.build_observation = values, build_observation
        has_record &= build_observation is not None
        self.recorded = [replace(build_observation("old"), job_id="earlier")] if has_record else []
        self.accepted, self.verdicts, self.admitted_ids = [], [], set()
        # What a worker has outside the job, if that is not its value. None if it has nothing.
        self.survey_values, self.surveyed_ids = {}, []
        self.moved_ids, self.passes_canaries = set(), False
        for worker_id in values:
            self.connect_worker(worker_id)

    def start_second_job(self, *, idle_id, is_excluded=True, **options):
        """Submit `RUN_ID` while a job with a higher priority uses all workers but `idle_id`."""
        if not is_excluded:
            self.input_count = len(self.values) - 2  # A job uses one worker more than its inputs.
        self.disconnect_worker(idle_id)
        self.submit_job(OTHER_ID, table_uri="/other", priority=1)
        self.connect_worker(idle_id)
        if is_excluded:
            self.send_message(idle_id, control.ReportFault(OTHER_ID, "it differs"))
        self.input_count = 2
        self.submit_job(**options)
        if not self.build_observation:
            self.send_event(events.SampleSelected, RUN_ID, SAMPLE, dict.fromkeys(SAMPLE, 1))

    def run_workers(self, duration_s):
        for _ in range(round(2 * duration_s)):
            self.advance_time(0.5, 0.5)
            for worker_id in list(self.values):
                while worker_id in self.connection_ids and self.inboxes[worker_id]:
                    self._handle_message(worker_id, self.inboxes[worker_id].pop(0))

    def list_members(self, job_id):
        workers = self.machine.get_status().workers
        return sorted(w.spec.worker_id for w in workers if w.job_id == job_id and not w.fault)

    def list_excluded_ids(self):
        history = self.machine.get_history(RUN_ID)
        return [event.worker_id for event in history.events if event.kind == "worker_excluded"]

    def restart_with_workers(self, worker_ids):
        self.restart_coordinator()
        self.inboxes.clear()
        self.accepted.clear()
        for worker_id in worker_ids:
            self.connect_worker(worker_id)

    def _handle_message(self, worker_id, message):
        value = self.values[worker_id]
        if isinstance(message, control.LeaveRun):
            self.moved_ids.add(worker_id)
            self.send_message(worker_id, control.AnnounceDrain(message.run_id))
            self.send_message(worker_id, control.Register(self.specs[worker_id], None, BitMap()))
        elif isinstance(message, control.SurveyObservations):
            self.surveyed_ids.append(worker_id)
            value = self.survey_values.get(worker_id, value)
            own = value and self.build_observation(value)
            answers = [(item.key, own and own.agrees_with(item)) for item in message.observations]
            self.send_message(worker_id, control.ReportSurvey(message.run_id, answers))
        elif message.run_id != RUN_ID:
            return
        elif (
            isinstance(message, control.StartRun)
            and not message.is_provisional
            and self.build_observation
        ):
            report = control.ReportObservations(RUN_ID, [self.build_observation(value)])
            self.send_message(worker_id, report)
        elif isinstance(message, control.UpdateObservations):
            self.accepted += [replace(item, job_id="") for item in message.accepted]
        elif isinstance(message, control.StartCanaries):
            results = dict.fromkeys(message.positions, OutputFiles("", (value,)))
            self.send_message(worker_id, control.ReportCanaries(RUN_ID, message.group_id, results))
        elif isinstance(message, control.AdmitWorker):
            if not message.admission.unchecked_indexes:
                self.admitted_ids.add(worker_id)
        elif isinstance(message, control.AssignPeers) and message.call_limits:
            bounds = [message.call_limits.get(index, 0) for index in range(len(STAGES))]
            stages = [StageReport(StageCounters(), call_bound=bound) for bound in bounds]
            self.send_message(worker_id, build_heartbeat(stages=stages))

    def _execute_command(self, command):
        if isinstance(command, commands.CompareOutputs):
            stored = OutputFiles("", ("old",))
            is_equal = all(command.new[key] == (old or stored) for key, old in command.old.items())
            self.differences = {} if is_equal else {("value",): "column 'value' differs"}
        elif isinstance(command, commands.ApplyVerdict):
            self.verdicts.append(command.differences)
        elif isinstance(command, commands.Commit):
            self.recorded = command.observations or self.recorded
        elif isinstance(command, commands.SaveHistory):
            record = self.records[command.sequence_number]
            self.records[command.sequence_number] = replace(record, history=command.history)
        return super()._execute_command(command)

    def _build_snapshot(self, job_id):
        snapshot = super()._build_snapshot(job_id)
        if job_id != RUN_ID:
            return snapshot
        if self.build_observation:
            return replace(snapshot, observations=self.recorded)
        return replace(snapshot, outputs=BitMap(SAMPLE), needs_replay=True)


ONE_DIFFERS = {"a": "old", "b": "old", "z": "new"}
ALL_DIFFER = dict.fromkeys("abcdz", "new")


@pytest.mark.parametrize("build", [build_weights, build_library])
@pytest.mark.parametrize("on_change", ["error", "reprocess", "keep"])
def test_committed_observation_holds_under_a_new_coordinator(build, on_change):
    cluster = VotingCluster(dict(ONE_DIFFERS), build)
    cluster.submit_job(on_change=on_change)
    cluster.run_workers(1)
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.run_workers(10)
    assert cluster.table.outputs

    cluster.restart_with_workers("z")
    cluster.run_workers(RETURN_TIMEOUT_S + 5)
    assert (cluster.get_status().state, cluster.list_members(RUN_ID)) == ("running", [])
    for worker_id in "ab":
        cluster.connect_worker(worker_id)
    cluster.run_workers(1)

    assert (set(cluster.accepted), cluster.verdicts) == ({build("old")}, [])
    assert cluster.list_members(RUN_ID) == ["a", "b"]


@pytest.mark.parametrize("build", [build_weights, build_library])
@pytest.mark.parametrize("has_record", [True, False])
@pytest.mark.parametrize("returning_ids", ["ab", "cd"])
def test_vote_waits_for_the_workers_of_the_previous_coordinator(build, has_record, returning_ids):
    cluster = VotingCluster(dict(ONE_DIFFERS), build, has_record=has_record)
    cluster.submit_job()
    cluster.run_workers(6)

    cluster.restart_with_workers("z")
    cluster.run_workers(10)
    for worker_id in returning_ids:
        cluster.values[worker_id] = "old"
        cluster.connect_worker(worker_id)
        cluster.run_workers(1)

    assert set(cluster.accepted) == {build("old")}
    assert cluster.list_members(RUN_ID) == list(returning_ids)


def test_workers_that_do_not_reconnect_lose_their_votes():
    cluster = VotingCluster(dict(ALL_DIFFER), build_library)
    cluster.submit_job()
    cluster.run_workers(6)

    cluster.restart_with_workers("z")
    cluster.run_workers(RETURN_TIMEOUT_S + 1)

    assert cluster.accepted == [build_library("new")]


@pytest.mark.parametrize("build", [build_weights, build_library, build_row_file])
@pytest.mark.parametrize("on_change", ["error", "reprocess", "keep"])
@pytest.mark.parametrize("is_excluded", [True, False])
def test_only_idle_worker_does_not_decide_against_the_record(build, on_change, is_excluded):
    cluster = VotingCluster(ONE_DIFFERS, build)
    cluster.start_second_job(idle_id="z", is_excluded=is_excluded, on_change=on_change)

    cluster.run_workers(10)

    assert (set(cluster.accepted), cluster.verdicts) == ({build("old")}, [])
    assert (cluster.get_status().state, cluster.list_excluded_ids()) == ("running", ["z"])
    assert cluster.list_members(OTHER_ID)[:2] == ["a", "b"]


@pytest.mark.parametrize("build", [build_weights, build_library])
def test_worker_that_another_job_has_excluded_does_not_decide_a_first_job(build):
    cluster = VotingCluster(ONE_DIFFERS, build, has_record=False)
    cluster.start_second_job(idle_id="z")

    cluster.run_workers(10)

    assert (set(cluster.accepted), cluster.list_excluded_ids()) == ({build("old")}, ["z"])


def test_first_job_waits_for_the_workers_that_move_to_it():
    cluster = VotingCluster(ONE_DIFFERS, build_weights, has_record=False)
    cluster.disconnect_worker("z")
    cluster.submit_job(OTHER_ID, table_uri="/other")
    cluster.paused_types.add(commands.OpenRun)
    cluster.submit_job(priority=1)
    cluster.connect_worker("z")
    cluster.resume_commands()
    cluster.send_message("z", control.ReportObservations(RUN_ID, [build_weights("new")]))

    cluster.run_workers(5)

    assert set(cluster.accepted) == {build_weights("old")}


@pytest.mark.parametrize("build", [build_weights, build_library])
def test_only_idle_worker_does_not_decide_a_first_job(build):
    cluster = VotingCluster(ONE_DIFFERS, build, has_record=False)
    cluster.start_second_job(idle_id="z", is_excluded=False)

    cluster.run_workers(10)

    assert set(cluster.accepted) == {build("old")}


@pytest.mark.parametrize(
    ("survey_values", "expected_ids"),
    [
        ({}, "abz"),
        ({"a": "old"}, "abcz"),
        ({"a": None, "b": None, "c": None, "d": None}, "abcdz"),
        (dict.fromkeys("abcdz", "old"), "abz"),
    ],
    ids=["all have it", "one is stale", "no other has it", "the job requires it"],
)
def test_survey_asks_only_as_many_workers_as_it_needs_and_moves_none(survey_values, expected_ids):
    cluster = VotingCluster(ALL_DIFFER, build_library, has_record=False)
    cluster.survey_values = survey_values
    cluster.start_second_job(idle_id="z", is_excluded=False)

    cluster.run_workers(5)

    assert (cluster.accepted, cluster.moved_ids) == ([build_library("new")], {"z"})
    assert "".join(sorted(cluster.surveyed_ids)) == expected_ids


@pytest.mark.parametrize(("has_left", "duration_s"), [(True, 5), (False, VOTE_TIMEOUT_S + 5)])
def test_survey_ends_without_the_answer_of_a_worker(has_left, duration_s):
    cluster = VotingCluster(dict.fromkeys("abz", "new"), build_weights, has_record=False)
    cluster.start_second_job(idle_id="z", is_excluded=False)
    del cluster.values["a"]
    cluster.run_workers(5)
    assert cluster.accepted == []

    if has_left:
        cluster.disconnect_worker("a")
    cluster.run_workers(duration_s)

    assert set(cluster.accepted) == {build_weights("new")}


@pytest.mark.parametrize("vacancy_s", [0, 3])
def test_late_answer_to_a_survey_confirms_no_other_value(vacancy_s):
    cluster = VotingCluster(dict.fromkeys("abz", "new"), build_weights, has_record=False)
    cluster.start_second_job(idle_id="z", is_excluded=False)
    slow_values = {worker_id: cluster.values.pop(worker_id) for worker_id in "ab"}
    cluster.run_workers(2)
    late_message = cluster.take_messages("a", control.SurveyObservations)[0]

    cluster.disconnect_worker("z")
    cluster.run_workers(vacancy_s)
    cluster.values["stale"] = "old"
    cluster.connect_worker("stale")
    cluster.run_workers(2)
    cluster.values |= slow_values
    cluster.inboxes["a"].insert(0, late_message)
    cluster.run_workers(60)

    assert set(cluster.accepted) == {build_weights("new")}


@pytest.mark.parametrize("build", [build_weights, build_library])
@pytest.mark.parametrize("has_record", [True, False])
def test_second_job_on_a_healthy_cluster_borrows_no_worker(build, has_record):
    cluster = VotingCluster(dict.fromkeys("abz", "old"), build, has_record=has_record)
    cluster.start_second_job(idle_id="z", is_excluded=False)

    cluster.run_workers(5)

    assert (cluster.accepted, cluster.moved_ids) == ([build("old")], {"z"})


@pytest.mark.parametrize("stages", [STAGES, LIMITED_STAGES])
def test_upgraded_cluster_lends_a_majority_to_a_small_job_with_a_low_priority(stages):
    cluster = VotingCluster(ALL_DIFFER, build_library)
    cluster.start_second_job(idle_id="z", is_excluded=False, stages=stages)

    cluster.run_workers(10)

    assert set(cluster.accepted) == {build_library("new")}
    assert cluster.get_status().event_counts["worker_joined"] == 3
    assert len(cluster.list_members(OTHER_ID)) == 4


def test_borrowed_worker_that_never_answers_loses_its_vote():
    cluster = VotingCluster({"a": "new", "z": "new"}, build_library)
    cluster.start_second_job(idle_id="z")
    cluster.run_workers(0.5)
    cluster.values = {"z": "new"}
    cluster.run_workers(VOTE_TIMEOUT_S + 10)
    assert "votes of more workers" in cluster.get_status().message
    cluster.send_message("a", control.AnnounceDrain(OTHER_ID))
    cluster.connect_worker("a")

    cluster.run_workers(VOTE_TIMEOUT_S - 5)
    assert cluster.accepted == []
    cluster.run_workers(10)

    assert cluster.accepted == [build_library("new")]


def test_file_that_differs_on_the_whole_cluster_refuses_a_second_job():
    cluster = VotingCluster(ALL_DIFFER, build_weights)
    cluster.start_second_job(idle_id="z")

    cluster.run_workers(10)

    assert cluster.get_status().state == "failed"
    assert "whose content is new" in cluster.get_status().message
    assert len(cluster.list_members(OTHER_ID)) == 4


@pytest.mark.parametrize("stages", [STAGES, LIMITED_STAGES])
def test_only_idle_worker_does_not_refuse_a_job_by_its_rows(stages):
    cluster = VotingCluster(ONE_DIFFERS)
    cluster.start_second_job(idle_id="z", stages=stages)

    cluster.run_workers(300)

    assert (cluster.get_status().state, cluster.verdicts) == ("running", [])
    assert cluster.admitted_ids
    assert "z" not in cluster.admitted_ids


@pytest.mark.parametrize("stages", [STAGES, LIMITED_STAGES])
def test_rows_that_differ_on_the_whole_cluster_refuse_a_second_job(stages):
    cluster = VotingCluster(ALL_DIFFER)
    cluster.start_second_job(idle_id="z", stages=stages)

    cluster.run_workers(30)

    assert cluster.verdicts == [("column 'value' differs",)]
