"""Replay, the checks of workers and the records of files, in a job of several tables."""

from functools import partial

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator import events
from headrace.protocol.messages import control
from headrace.protocol.messages.job import StageIdentity
from headrace.protocol.messages.observation import FileDigest, Observation
from headrace.protocol.messages.outcome import OutputFiles
from tests.support.branch_harness import BranchCluster, build_tables
from tests.support.coordinator_harness import RUN_ID

VOLATILE_OPTIONS = {"stage_overrides": {1: StageIdentity("decode", {}, {}, ("/data",))}}


def build_weights(stage_index, digest, path="/model.pt"):
    return Observation(stage_index, "construction", files=(FileDigest(path, digest),))


def start_with_replay(table_indexes):
    """Each of `table_indexes` has position 0, which is its sample."""
    cluster = BranchCluster(4)
    cluster.passes_canaries = False
    for index in table_indexes:
        cluster.tables[index].outputs.add(0)
        cluster.snapshot_fields[index]["needs_replay"] = True
    cluster.start_job()
    for index in table_indexes:
        cluster.send_event(events.SampleSelected, RUN_ID, [0], {0: 1}, index)
    return cluster


def answer_replay(cluster, worker_id="a"):
    request = cluster.canaries[worker_id].pop(0)
    results = dict.fromkeys(request.positions, OutputFiles("", ("file",)))
    cluster.send_message(worker_id, control.ReportCanaries(RUN_ID, request.group_id, results))


def start_with_records(records, *table_options):
    cluster = BranchCluster(4)
    for index, observations in records.items():
        cluster.snapshot_fields[index]["observations"] = observations
    return cluster.start_job(tables=build_tables(*table_options))


def report_observations(cluster, *observations):
    cluster.send_message("a", control.ReportObservations(RUN_ID, list(observations)))


def test_worker_is_admitted_only_after_the_check_of_each_table():
    cluster = start_with_replay([0, 2])
    assert cluster.canary_masks == [0b001, 0b100]
    assert [set(item.options.hosts) for item in cluster.canaries["a"]] == [{0, 1, 2}, {0, 4}]

    answer_replay(cluster)
    assert not cluster.take_messages("a", control.AdmitWorker)
    answer_replay(cluster)

    assert cluster.take_messages("a", control.AdmitWorker)


def test_replay_of_one_table_holds_only_its_own_commits():
    cluster = start_with_replay([0])
    answer_replay(cluster)
    cluster.request_lease("a", 4)

    cluster.finish_attempt("a", 1)
    assert [list(table.outputs) for table in cluster.tables] == [[0], [1], [1]]
    answer_replay(cluster)

    assert list(cluster.tables[0].outputs) == [0, 1]


def test_rows_that_differ_give_a_verdict_only_for_their_table():
    cluster = start_with_replay([0, 1])
    cluster.differences = {1: {("value",): "it differs"}}

    for _ in range(20):
        while cluster.canaries["a"]:
            answer_replay(cluster)
        cluster.advance_time(0.1)

    assert [(item.table_index, item.differences) for item in cluster.verdicts] == [
        (1, ("it differs",))
    ]


def test_joining_worker_is_not_checked_for_a_finished_table():
    cluster = BranchCluster(2).start_job()
    cluster.passes_canaries = False
    cluster.request_lease("a", 2)
    cluster.report_rows("a", 0, [0, 1], has_rows=True)
    cluster.report_rows("a", 2, [0], has_rows=True)
    cluster.advance_time(1)

    cluster.connect_worker("b")

    assert cluster.canary_masks == [0b100]
    assert cluster.take_messages("b", control.StartRun)[-1].table_mask == 0b110


@pytest.mark.parametrize("has_due_retry", [True, False])
def test_worker_is_checked_again_for_a_table_that_has_gained_work(has_due_retry):
    cluster = BranchCluster(2)
    cluster.tables[0].outputs.add(0)
    cluster.tables[0].errors[1] = None
    admission = cluster.start_job().take_messages("a", control.StartRun)[-1].admission
    if has_due_retry:
        cluster.snapshot_fields[0] = {"due_errors": BitMap([1]), "needs_replay": True}
    cluster.restart_coordinator()

    cluster.connection_ids["a"], cluster._names[100] = 100, "a"
    cluster.send_message("a", control.Register(cluster.specs["a"], RUN_ID, BitMap(), admission))

    start = cluster.take_messages("a", control.StartRun)[-1]
    assert start.admission.is_admitted != has_due_retry


def test_table_records_only_its_own_stages_under_its_own_indexes():
    cluster = start_with_records({})
    report_observations(cluster, *(build_weights(index, str(index)) for index in range(1, 5)))

    cluster.finish_attempt("a", *cluster.request_lease("a", 1))

    assert [
        {item.stage_index: item.files[0].digest for item in commit.observations}
        for commit in cluster.commits
    ] == [{1: "1", 2: "2"}, {1: "1", 2: "3"}, {1: "4"}]


def test_changed_file_is_compared_with_the_record_of_its_own_branch():
    cluster = start_with_records({0: [build_weights(2, "x")], 1: [build_weights(2, "y")]})

    report_observations(cluster, build_weights(2, "x"))
    assert cluster.get_status().state == "running"
    report_observations(cluster, build_weights(3, "x"))

    assert cluster.get_status().message.startswith("/second: the table holds the output of another")
    assert "stage 'embed' reads" in cluster.get_status().message


@pytest.mark.parametrize(
    ("on_changes", "expected_state", "expected_indexes"),
    [
        (("keep", "error"), "failed", []),
        (("error", "keep"), "failed", []),
        (("reprocess", "error"), "failed", []),
        (("keep", "reprocess"), "running", [1]),
        (("reprocess", "reprocess"), "running", [0, 1]),
        (("keep", "keep"), "running", []),
    ],
)
def test_each_table_applies_its_on_change_to_a_shared_stage(
    on_changes, expected_state, expected_indexes
):
    records = {index: [build_weights(1, "old")] for index in (0, 1)}
    cluster = start_with_records(records, *({"on_change": item} for item in on_changes))

    report_observations(cluster, build_weights(1, "new"))

    assert cluster.get_status().state == expected_state
    assert [item.table_index for item in cluster.verdicts] == expected_indexes


def test_tables_with_different_records_of_a_shared_stage_accept_neither_file():
    cluster = start_with_records({0: [build_weights(1, "x")], 1: [build_weights(1, "y")]})

    report_observations(cluster, build_weights(1, "y"))

    assert cluster.get_status().message.startswith("/first: ")


def test_file_that_is_volatile_for_one_table_does_not_refuse_it():
    overrides = {1: StageIdentity("decode", {}, {}, ("/model.pt",))}
    cluster = start_with_records({0: [build_weights(1, "old")]}, {"stage_overrides": overrides})

    report_observations(cluster, build_weights(1, "new"))

    [update] = cluster.take_messages("a", control.UpdateObservations)
    assert (cluster.get_status().state, update.accepted) == ("running", [build_weights(1, "new")])


def test_table_without_work_refuses_no_change_of_a_shared_stage():
    cluster = BranchCluster(4)
    cluster.tables[0].outputs.update(range(4))
    cluster.snapshot_fields[0]["observations"] = [replace(build_weights(1, "old"), job_id="early")]

    report_observations(cluster.start_job(), build_weights(1, "new"))
    cluster.run_attempts(lambda position, _: cluster.finish_attempt("a", position))

    assert cluster.get_status().state == "succeeded"
    assert {commit.table_index for commit in cluster.commits} == {1, 2}


def start_with_own_record(own, other, *table_options):
    """Under an earlier coordinator, the job has committed rows from `own` to the second table."""
    return start_with_records({0: [other], 1: [replace(own, job_id=RUN_ID)]}, *table_options)


def build_labels(digest, **fields):
    return Observation(1, "file", "labels", value=digest, **fields)


@pytest.mark.parametrize("field_name", ["observed", "accepted"])
@pytest.mark.parametrize("build_observation", [partial(build_weights, 1), build_labels])
def test_table_that_gains_work_at_a_restart_refuses_what_its_sibling_has_accepted(
    build_observation, field_name
):
    cluster = start_with_own_record(build_observation("new"), build_observation("old"))

    report = control.ReportObservations(RUN_ID, **{field_name: [build_observation("new")]})
    cluster.send_message("a", report)

    assert cluster.get_status().message.startswith("/first: the table holds the output of another")
    assert not any(item.accepted for item in cluster.take_messages("a", control.UpdateObservations))


@pytest.mark.parametrize(("digest", "is_excluded"), [("new", False), ("old", True)])
def test_job_keeps_its_file_after_a_restart_if_the_other_table_allows_it(digest, is_excluded):
    cluster = start_with_own_record(build_labels("new"), build_labels("old"), VOLATILE_OPTIONS)
    cluster.connect_worker("b")

    report_observations(cluster, build_labels(digest, name="labels", volatile_path="/data/labels"))

    assert cluster.get_status().state == "running"
    assert bool(cluster.machine.get_status().workers[0].fault) == is_excluded


def test_record_of_a_volatile_file_does_not_outvote_the_majority():
    cluster = BranchCluster(4)
    cluster.snapshot_fields[0]["observations"] = [build_labels("old")]
    cluster.start_job("abc", tables=build_tables(VOLATILE_OPTIONS))

    for worker_id, digest in zip("abc", ["old", "new", "new"], strict=True):
        labels = build_labels(digest, name="/data/labels", volatile_path="/data/labels")
        cluster.send_message(worker_id, control.ReportObservations(RUN_ID, [labels]))

    workers = cluster.machine.get_status().workers
    assert [worker.spec.worker_id for worker in workers if worker.fault] == ["a"]


def test_stamp_of_a_volatile_file_is_recorded_only_where_it_is_volatile():
    cluster = start_with_records({}, VOLATILE_OPTIONS)
    stamp = Observation(1, "volatile", "labels", value="1")
    report_observations(cluster, replace(stamp, volatile_path="/data/labels"))

    cluster.finish_attempt("a", *cluster.request_lease("a", 1))

    assert [commit.observations for commit in cluster.commits] == [[stamp], [], []]
