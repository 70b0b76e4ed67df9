"""The workers of a job agree on the files and libraries that its stages read."""

import pytest
from msgspec.structs import replace

from headrace.coordinator.agreement import VOTE_TIMEOUT_S, Agreement
from headrace.coordinator.commands import Outbox
from headrace.coordinator.observation_records import ObservationRecord
from headrace.coordinator.scheduling.membership import Membership
from headrace.protocol.messages import control
from headrace.protocol.messages.observation import (
    GATE_CONSTRUCTION,
    MAX_INPUT_FILE_COUNT,
    RETRACTED_VALUE,
    FileDigest,
    Observation,
)
from headrace.table.commit.pipelines import PipelineFingerprint, record_files
from tests.support.coordinator_harness import (
    RUN_ID,
    STAGES,
    CoordinatorHarness,
    build_job_spec,
    build_worker_spec,
    start_cluster,
)

STAGE_INDEX = 2


def build_weights(digest):
    return Observation(STAGE_INDEX, "construction", files=(FileDigest("/model.pt", digest),))


def build_library(version):
    return Observation(STAGE_INDEX, "library", "torch", "torch", version)


def build_file(digest, readers=(), name="/labels"):
    return Observation(STAGE_INDEX, "file", name, name, digest, readers=frozenset(readers))


class Electorate:
    """An `Agreement` with one worker for each letter of `worker_ids`."""

    def __init__(self, worker_ids, recorded=(), **job_options):
        self._outbox, self._membership = Outbox(), Membership(STAGES)
        spec = build_job_spec(**job_options)
        self.record = ObservationRecord(spec, 0, list(recorded))
        self.agreement = Agreement(RUN_ID, spec, [self.record], self._membership, self._outbox)
        self.faults = {}
        for worker_id in worker_ids:
            self.add_worker(worker_id)

    @property
    def accepted(self):
        return self.record.list_observations()

    def add_worker(self, worker_id, **options):
        self._outbox.connection_ids[worker_id] = ord(worker_id)
        self._membership.add_worker(spec := build_worker_spec(worker_id, **options))
        self.agreement.add_worker(spec)

    def report(self, worker_ids, *observed, **fields):
        for worker_id in worker_ids:
            report = control.ReportObservations(RUN_ID, list(observed), **fields)
            self.agreement.handle_report(worker_id, report)
            self.agreement.advance(0.0)
        self.faults |= {spec.worker_id: text for spec, text in self.agreement.take_worker_faults()}

    def take_queried_workers(self):
        commands = self._outbox.take_commands()
        return "".join(chr(item.connection_id) for item in commands if item.message.queries)


@pytest.mark.parametrize("build", [build_weights, build_library, build_file])
def test_stale_worker_does_not_win_by_being_first(build):
    electorate = Electorate("abc")

    electorate.report("a", build("old"))
    electorate.report("b", build("new"))
    assert electorate.accepted == []
    electorate.report("c", build("new"))

    assert electorate.accepted == [build("new")]
    assert list(electorate.faults) == ["a"]


def test_only_the_workers_of_the_stage_are_asked_also_if_they_join_later():
    electorate = Electorate("ab")
    electorate.add_worker("c", resources={})

    electorate.report("a", build_library("1"))
    electorate.add_worker("d")

    assert electorate.take_queried_workers() == "bd"


@pytest.mark.parametrize(
    ("build", "subject"),
    [(build_weights, "/model.pt"), (build_library, "torch"), (build_file, "/labels")],
)
def test_job_without_a_majority_stops_and_names_the_groups(build, subject):
    electorate = Electorate("abcd")

    electorate.report("ab", build("old"))
    electorate.report("cd", build("new"))

    assert (electorate.accepted, electorate.faults) == ([], {})
    for text in (subject, "old on a, b", "new on c, d"):
        assert text in electorate.agreement.fault


@pytest.mark.parametrize(("digest", "is_accepted"), [("old", True), (None, True), ("new", False)])
def test_worker_without_the_gate_waits_until_gated_workers_confirm_the_record(digest, is_accepted):
    python_files = Observation(STAGE_INDEX, "construction")
    recorded = replace(build_weights("old"), identifier=GATE_CONSTRUCTION)
    electorate = Electorate("ab", recorded=[python_files, recorded])

    electorate.report("a", python_files)
    electorate.report("a", abstentions=[recorded.key])
    assert electorate.accepted == []
    if digest is None:
        electorate.report("b", abstentions=[recorded.key])
    else:
        electorate.report("b", python_files, replace(recorded, files=build_weights(digest).files))

    assert (python_files in electorate.accepted) == is_accepted
    assert ("/model.pt, whose content is new" in electorate.agreement.fault) != is_accepted
    assert electorate.faults == {}


def test_workers_that_abstain_leave_or_never_answer_do_not_count():
    electorate = Electorate("abcdef")
    electorate.report("a", build_weights("new"))
    electorate.report("bc", abstentions=[build_weights("").key])
    for worker_id in "de":
        electorate.agreement.remove_worker(worker_id)

    electorate.agreement.advance(VOTE_TIMEOUT_S - 1)
    assert electorate.accepted == []
    electorate.agreement.advance(VOTE_TIMEOUT_S)

    assert electorate.accepted == [build_weights("new")]


def test_constructor_without_files_waits_for_no_other_worker():
    electorate = Electorate("abc")

    electorate.report("a", empty := Observation(STAGE_INDEX, "construction"))

    assert (electorate.accepted, electorate.take_queried_workers()) == ([empty], "")


@pytest.mark.parametrize("build", [build_weights, build_file])
@pytest.mark.parametrize("on_change", ["error", "replay"])
def test_recorded_file_outweighs_a_majority(build, on_change):
    electorate = Electorate("abc", [build("old")], on_change=on_change)

    electorate.report("ab", build("new"))
    electorate.report("c", build("old"))

    assert electorate.accepted == [build("old")]
    assert list(electorate.faults) == ["a", "b"]


@pytest.mark.parametrize("build", [build_weights, build_file])
def test_file_that_differs_on_all_workers_follows_on_change(build):
    results = {}
    for on_change in ("error", "reprocess", "keep"):
        electorate = results[on_change] = Electorate("ab", [build("old")], on_change=on_change)
        electorate.report("ab", build("new"))

    assert "another pipeline" in results["error"].agreement.fault
    assert "volatile_files=['/" in results["error"].agreement.fault
    assert "whose content is new" in results["reprocess"].record.change
    assert results["error"].accepted == results["reprocess"].accepted == []
    assert results["keep"].accepted == [build("new")]


def test_stale_worker_does_not_prevent_reprocessing():
    electorate = Electorate("abc", [build_weights("old")], on_change="reprocess")

    electorate.report("a", build_weights("old"))
    electorate.report("bc", build_weights("new"))

    assert electorate.record.change
    assert electorate.accepted == []


@pytest.mark.parametrize(("upgraded_ids", "expected"), [("abcd", "2"), ("abc", "2"), ("ab", "1")])
def test_library_may_change_between_jobs_and_the_record_breaks_a_tie(upgraded_ids, expected):
    electorate = Electorate("abcd", [build_library("1")])

    for worker_id in "abcd":
        electorate.report(worker_id, build_library("2" if worker_id in upgraded_ids else "1"))

    assert (electorate.accepted, electorate.agreement.fault) == ([build_library(expected)], "")


def test_file_of_one_input_changes_with_it_until_another_input_reads_it():
    electorate = Electorate("a", [build_file("old", readers=[1])])

    electorate.report("a", build_file("new", readers=[1, 2]))
    assert electorate.accepted == [build_file("new", readers=[1])]
    electorate.report("a", build_file("new", readers=[2]))

    assert "another pipeline" in electorate.agreement.fault


def test_sidecar_that_changes_in_a_watching_job_keeps_its_narrowed_readers():
    electorate = Electorate("a", watch_s=1)
    electorate.report("a", build_file("old", readers=[1]))

    electorate.report("a", build_file("new", readers=[1, 2]))
    assert [(item.value, item.readers) for item in electorate.accepted] == [("new", {1})]
    electorate.report("a", build_file("newer", readers=[2]))

    assert list(electorate.faults) == ["a"]


@pytest.mark.parametrize(("position", "expected_value"), [(4, "old"), (5, "new")])
def test_sidecar_changes_in_a_watching_job_only_with_a_new_position(position, expected_value):
    electorate = Electorate("a", watch_s=1)
    for old_position in (3, 4):
        electorate.report("a", replace(build_file("old", readers=[1]), position=old_position))

    electorate.report("a", replace(build_file("new", readers=[1]), position=position))

    assert [item.value for item in electorate.accepted] == [expected_value]
    assert bool(electorate.faults) == (expected_value == "old")


def test_file_that_no_input_names_cannot_change_with_its_only_reader():
    electorate = Electorate("a", [build_file("old", readers=[1])])

    electorate.report("a", replace(build_file("new", readers=[1]), is_unnamed=True))

    assert "another pipeline" in electorate.agreement.fault


def test_own_file_is_recorded_without_a_vote_until_workers_differ_in_it():
    electorate = Electorate("abc")
    first, second = (replace(build_file(v), kind="own", is_own=True) for v in ("first", "second"))

    electorate.report("a", first)
    assert [(item.kind, item.value) for item in electorate.accepted] == [("file", "first")]
    electorate.report("b", second)
    electorate.report("c", first)

    assert [item.value for item in electorate.accepted] == [RETRACTED_VALUE]
    assert not electorate.faults


@pytest.mark.parametrize("is_decided", [False, True])
def test_reconnection_does_not_reinstate_the_old_value_of_a_sidecar(is_decided):
    electorate = Electorate("abc", watch_s=1)
    electorate.report("abc", old := build_file("old", readers=[1]))

    electorate.report("ab" if is_decided else "a", new := build_file("new", readers=[1]))
    electorate.report("c", accepted=[old])
    electorate.report("b", new)

    assert ([item.value for item in electorate.accepted], electorate.faults) == (["new"], {})


@pytest.mark.parametrize("step", [1, -1])
def test_new_coordinator_adopts_the_latest_value_of_a_sidecar(step):
    previous, electorate = Electorate("a", watch_s=1), Electorate("ab", watch_s=1)
    values = []
    for digest in ("old", "new"):
        previous.report("a", build_file(digest, readers=[1]))
        values += previous.accepted

    for worker_id, value in zip("ab", values[::step], strict=True):
        electorate.report(worker_id, accepted=[value])

    assert ([item.value for item in electorate.accepted], electorate.faults) == (["new"], {})


def test_sidecar_stays_binding_if_the_worker_that_found_it_changed_leaves():
    electorate = Electorate("ab", watch_s=1)
    electorate.report("ab", old := build_file("old", readers=[1]))
    electorate.report("a", build_file("new", readers=[1]))
    electorate.agreement.remove_worker("a")
    electorate.report("b", abstentions=[old.key])

    electorate.report("b", build_file("new", readers=[2]))

    assert (electorate.accepted, list(electorate.faults)) == ([old], ["b"])


def test_files_of_single_inputs_are_limited_but_leave_room_for_shared_ones():
    electorate = Electorate("ab")
    files = [build_file("x", [index], f"/{index}") for index in range(2 * MAX_INPUT_FILE_COUNT)]

    electorate.report("ab", *files)
    electorate.report("ab", build_file("x"))

    assert electorate.accepted == [*files[:MAX_INPUT_FILE_COUNT], build_file("x")]


def test_file_that_has_become_volatile_leaves_the_record():
    stages = [replace(stage, volatile_files=("/*.pt",)) for stage in STAGES]
    electorate = Electorate("a", [build_weights("old")], stages=stages)

    electorate.report("a", empty := Observation(STAGE_INDEX, "construction"))

    assert electorate.accepted == [empty]


@pytest.mark.parametrize(("stamp", "expected"), [("1", False), ("2", True)])
def test_volatile_file_is_compared_with_its_first_record(stamp, expected):
    recorded = Observation(STAGE_INDEX, "volatile", "labels", value="1")
    electorate = Electorate("ab", [recorded])

    electorate.report("a", replace(recorded, value=stamp))

    assert (electorate.record.has_volatile_change, electorate.accepted) == (expected, [])


def test_new_coordinator_keeps_what_its_predecessor_accepted():
    electorate = Electorate("abc")
    electorate.report("a", build_weights("new"))

    electorate.report("b", accepted=[build_weights("old")])

    assert (electorate.accepted, list(electorate.faults)) == ([build_weights("old")], ["a"])


def get_faults(cluster):
    workers = cluster.machine.get_status().workers
    return {worker.spec.worker_id: worker.fault for worker in workers if worker.fault}


def test_worker_that_differs_is_named_and_commits_nothing():
    cluster = start_cluster(10, "abc")
    positions = cluster.request_lease("c", 2)

    for worker_id, version in zip("abc", "112", strict=True):
        cluster.send_message(
            worker_id, control.ReportObservations(RUN_ID, [build_library(version)])
        )
    cluster.report_bundle("c", positions)

    assert "imports torch 2 on this worker, but the job uses torch 1" in get_faults(cluster)["c"]
    assert cluster.get_status().event_counts["worker_excluded"] == 1
    assert not cluster.table.outputs


def test_worker_of_another_release_gets_no_run_and_the_job_waits():
    cluster = CoordinatorHarness(10)
    cluster.connect_worker("a", release="other")
    assert "another Headrace release" in get_faults(cluster)["a"]

    cluster.submit_job()
    cluster.advance_time(60)
    cluster.report_bundle("a", [0])

    assert not cluster.take_messages("a", control.StartRun)
    assert not cluster.table.outputs
    assert cluster.get_status().is_waiting
    assert "another Headrace release" in cluster.get_status().message
    cluster.connect_worker("b")
    assert cluster.request_lease("b", 1)


def test_record_of_an_earlier_release_stops_requiring_a_file_that_is_exempt():
    recorded = build_weights("fonts")
    observation = replace(recorded, files=(FileDigest("/model.pt", "fonts", "exempt"),))
    electorate = Electorate("a", [recorded])

    electorate.report("a", observation)

    assert not electorate.agreement.fault
    pipeline = record_files(PipelineFingerprint([], "", files=[recorded]), electorate.accepted)
    assert pipeline.files == [replace(recorded, files=())]
