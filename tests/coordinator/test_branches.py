"""A job of several tables: masks, independent commits, the scope of a failure, and job order."""

import pytest
from pyroaring import BitMap

from headrace.coordinator import events
from headrace.coordinator.commands import AbortRun, SendLease
from headrace.coordinator.scheduling.network_partitions import MIN_BLOCKED_S
from headrace.protocol.messages import control
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.job import TableSpec
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.requests import CancelJob, SubmitJob
from tests.support.branch_harness import (
    BRANCH_STAGES,
    TABLE_URIS,
    TREE,
    BranchCluster,
    build_tables,
)
from tests.support.coordinator_harness import RUN_ID, build_job_spec

STAGE_INDEXES = {stage.name: index for index, stage in enumerate(BRANCH_STAGES)}


def run_with_failures(cluster, stages_by_position, **fields):
    """An attempt fails in the first listed stage of its input that its mask reaches."""

    def run_attempt(position, table_mask):
        for stage in stages_by_position.get(position, ()):
            if TREE.get_table_mask(STAGE_INDEXES[stage]) & table_mask:
                return cluster.fail_attempt("a", position, stage, **fields)
        return cluster.finish_attempt("a", position)

    return cluster.run_attempts(run_attempt)


def get_assignment(cluster, worker_id):
    inbox = cluster.inboxes[worker_id]
    return [item for item in inbox if isinstance(item, control.AssignPeers)][-1]


def test_input_runs_only_for_the_tables_that_lack_it():
    cluster = BranchCluster(4)
    cluster.tables[0].outputs.update([0, 1, 3])
    cluster.tables[1].outputs.update([0, 3])
    cluster.tables[2].outputs.add(3)
    cluster.start_job().request_lease("a", 4)

    assert cluster.get_masks("a") == {0: 0b100, 1: 0b110, 2: 0b111}
    status = run_with_failures(cluster, {})
    counts = [(item.committed_count, item.skipped_count) for item in status.tables.values()]
    assert counts == [(1, 3), (2, 2), (3, 1)]
    assert (status.committed_count, status.skipped_count, status.row_count) == (3, 1, 6)


def test_limit_applies_to_each_table():
    cluster = BranchCluster(6)
    cluster.tables[0].outputs.update([0, 1])

    status = run_with_failures(cluster.start_job(limit=2), {})

    assert [outputs for outputs, _ in cluster.list_outcomes()] == [[0, 1, 2, 3], [0, 1], [0, 1]]
    assert (status.state, status.remaining_count) == ("succeeded", 0)


def test_bundle_conflicts_only_with_its_own_table():
    cluster = BranchCluster(2).start_job()
    cluster.request_lease("a", 2)
    for table_index in (0, 1, 0):
        cluster.report_rows("a", table_index, [0])
        cluster.advance_time(1)

    answers = cluster.take_messages("a", control.ResolveBundle)
    assert [list(answer.conflicts) for answer in answers] == [[], [], [0]]
    assert cluster.machine.get_status().workers[0].leased_count == 2


def test_unavailable_table_delays_no_commit_of_the_others():
    cluster = BranchCluster(20).start_job()
    cluster.unavailable_indexes.add(1)

    status = cluster.run_attempts(lambda key, _: cluster.finish_attempt("a", key), duration_s=5)

    assert [table.committed_count for table in status.tables.values()] == [20, 0, 20]
    assert (status.state, status.committed_count, status.remaining_count) == ("running", 0, 20)
    cluster.resume_commands()
    assert (cluster.get_status().state, cluster.get_status().committed_count) == ("succeeded", 20)


def test_no_table_ends_its_generation_while_another_needs_inputs():
    cluster = BranchCluster(2).start_job()
    cluster.request_lease("a", 2)
    cluster.report_rows("a", 0, [0, 1])

    assert [(commit.table_index, commit.is_final) for commit in cluster.commits] == [(0, False)]


@pytest.mark.parametrize("kind", ["error", "invalid", "crash", "timeout", "oversized"])
@pytest.mark.parametrize(
    ("stages", "expected_stages"),
    [
        (["fetch"], ["fetch", "fetch", "fetch"]),
        (["decode"], ["decode", "decode", None]),
        (["embed"], ["embed", None, None]),
        (["embed_2"], [None, "embed", None]),
        (["transcribe", "embed"], ["embed", None, "transcribe"]),
        (["embed", "decode"], ["embed", "decode", None]),
    ],
)
def test_failure_gives_entries_only_below_its_stage(stages, expected_stages, kind):
    cluster = BranchCluster(4).start_job()

    status = run_with_failures(cluster, {3: stages}, kind=kind, is_cpu_bound=kind == "timeout")

    assert cluster.list_outcomes() == [
        ([0, 1, 2], {3: stage}) if stage else ([0, 1, 2, 3], {}) for stage in expected_stages
    ]
    assert (status.state, status.committed_count, status.error_count) == ("succeeded", 3, 1)


def test_other_tables_get_an_input_before_its_failure_is_decided():
    cluster = BranchCluster(2).start_job()
    cluster.request_lease("a", 1)

    cluster.fail_attempt("a", 0, "embed")
    cluster.request_lease("a", 1)
    assert cluster.get_masks("a") == {0: 0b110}
    cluster.finish_attempt("a", 0)
    cluster.request_lease("a", 1)

    assert cluster.get_masks("a") == {0: 0b001}


def test_failure_for_a_table_that_has_the_input_counts_nowhere():
    cluster = BranchCluster(1).start_job()
    cluster.request_lease("a", 1)
    cluster.report_rows("a", 0, [0])

    for _ in range(10):
        cluster.fail_attempt("a", 0, "embed", kind="invalid")
        cluster.request_lease("a", 1)

    assert cluster.get_masks("a") == {0: 0b110}
    assert cluster.list_outcomes() == [([0], {}), ([], {}), ([], {})]


@pytest.mark.parametrize("is_table_known", [True, False])
def test_failure_of_the_writer_gives_an_entry_in_the_table_that_causes_it(is_table_known):
    cluster = BranchCluster(4).start_job()

    def run_attempt(position, table_mask):
        if position == 3 and table_mask & 0b010:
            reported_mask = 0b010 if is_table_known else table_mask
            return cluster.fail_attempt("a", position, "write", reported_mask, kind="crash")
        return cluster.finish_attempt("a", position)

    cluster.run_attempts(run_attempt)

    assert [errors for _, errors in cluster.list_outcomes()] == [{}, {3: "write"}, {}]


@pytest.mark.parametrize("fatal_mask", [0b001, 0b010, 0b100, 0b011, 0b111])
def test_input_that_kills_workers_gets_entries_only_where_it_does(fatal_mask):
    cluster, worker_id, loss_count = BranchCluster(20).start_job(["0"]), "0", 0
    cluster.has_rows = False

    while not cluster.get_status().has_ended and cluster.time_s < 300:
        cluster.request_lease(worker_id, 20)
        if cluster.get_masks(worker_id).get(7, 0) & fatal_mask:
            cluster.disconnect_worker(worker_id)
            loss_count += 1
            cluster.connect_worker(worker_id := str(loss_count))
        else:
            for position in cluster.held[worker_id].copy():
                cluster.finish_attempt(worker_id, position)
        cluster.advance_time(0.1)

    assert cluster.get_status().state == "succeeded"
    assert [list(table.errors) for table in cluster.tables] == [
        [7] * (fatal_mask >> index & 1) for index in range(3)
    ]
    assert loss_count <= 4 + 2 * fatal_mask.bit_count()


def test_exceeded_error_rate_of_one_table_costs_the_others_nothing():
    cluster = BranchCluster(10).start_job(tables=build_tables({}, {"max_error_rate": 0.05}))

    status = run_with_failures(cluster, {2: ["decode"]})

    assert status.state == "failed"
    assert status.message.startswith("/second: 1 of 10 inputs failed")
    assert [(len(outputs), errors) for outputs, errors in cluster.list_outcomes()] == [
        (9, {2: "decode"}),
        (9, {}),
        (10, {}),
    ]


@pytest.mark.parametrize(("max_error_rate", "expected_state"), [(None, "failed"), (1, "succeeded")])
def test_model_that_never_works_is_not_proven_by_its_sibling(max_error_rate, expected_state):
    cluster = BranchCluster(5).start_job(tables=build_tables({"max_error_rate": max_error_rate}))

    status = run_with_failures(cluster, dict.fromkeys(range(5), ("embed",)), success_age_s=None)

    assert status.state == expected_state
    assert [len(table.errors) for table in cluster.tables] == [5 * (max_error_rate or 0), 0, 0]
    assert [len(table.outputs) for table in cluster.tables] == [0, 5, 5]
    assert set(cluster.canary_masks) <= {0b001}


def test_canaries_of_a_shared_stage_run_no_branch_without_work():
    cluster = BranchCluster(6)
    for table in cluster.tables[:2]:
        table.outputs.update(range(6))

    run_with_failures(cluster.start_job(), {5: ["fetch"]})

    assert set(cluster.canary_masks) == {0b100}
    assert cluster.list_outcomes()[2] == ([0, 1, 2, 3, 4], {5: "fetch"})


def test_retry_of_errors_runs_only_for_the_tables_with_an_entry():
    cluster = BranchCluster(4).start_job()
    run_with_failures(cluster, {3: ["embed"]})

    cluster.tables[0].job_errors.clear()
    cluster.resubmit_job(stages=BRANCH_STAGES, tables=build_tables(), retry_errors=True)
    cluster.request_lease("a", 4)

    assert cluster.get_masks("a") == {3: 0b001}


def test_branch_without_work_needs_no_worker():
    cluster = BranchCluster(3)
    for table in cluster.tables[:2]:
        table.outputs.update(range(3))
    cluster.connect_worker("a", resources={})
    cluster.start_job("")

    assert [item.table_mask for item in cluster.take_messages("a", control.StartRun)] == [0, 0b100]
    assert not cluster.get_status().is_waiting
    assert cluster.machine.get_status().desired_workers.get("model", 0) == 0
    assert run_with_failures(cluster, {}).state == "succeeded"


def list_needed_stages(cluster):
    return [stage.name for stage in cluster.machine._open_jobs[RUN_ID].run.needed_stages]


def test_finished_branch_needs_no_worker_once_its_attempts_have_ended():
    cluster = BranchCluster(4)
    for table in cluster.tables[:2]:
        table.outputs.update(range(1, 4))
    cluster.connect_worker("a", resources={})
    cluster.connect_worker("m", stage_names=["embed", "embed_2"])
    cluster.start_job("").request_lease("a", 1)
    for table_index in (0, 1):
        cluster.report_rows("a", table_index, [0])
    cluster.advance_time(1)
    assert "embed" in list_needed_stages(cluster)

    cluster.report_rows("a", 2, [0])
    cluster.advance_time(1)

    assert "embed" not in list_needed_stages(cluster)
    cluster.disconnect_worker("m")
    assert not cluster.get_status().is_waiting


@pytest.mark.parametrize("is_restarted", [False, True])
def test_leases_start_again_when_a_finished_branch_has_no_worker(is_restarted):
    cluster = BranchCluster(4)
    for table in cluster.tables[:2]:
        table.outputs.update(range(1, 4))
    cluster.connect_worker("a", resources={})
    cluster.connect_worker("m", stage_names=["embed", "embed_2"])
    cluster.start_job("").request_lease("a", 4)
    cluster.finish_attempt("a", 0)
    cluster.advance_time(1)
    assert not cluster.take_messages("a", control.CancelInputs)

    if is_restarted:
        cluster.restart_coordinator()
        cluster.connection_ids["a"], cluster._names[100] = 100, "a"
        cluster.send_message("a", control.Register(cluster.specs["a"], RUN_ID, BitMap([1, 2, 3])))
    else:
        cluster.disconnect_worker("m")
    cluster.advance_time(3)

    assert not cluster.get_status().is_waiting
    assert list(cluster.request_lease("a", 4)) == [1, 2, 3]
    assert cluster.get_masks("a") == dict.fromkeys([1, 2, 3], 0b100)


def test_each_branch_is_fed_by_the_workers_of_its_parent():
    cluster = BranchCluster(4)
    layout = {"f": ["fetch", "write"], "d": ["decode"], "e": ["embed"], "t": ["transcribe"]}
    layout |= {f"s{index}": ["embed_2"] for index in range(12)}
    for worker_id, stage_names in layout.items():
        cluster.connect_worker(worker_id, stage_names=stage_names)
    cluster.start_job("").advance_time(1)

    peer_ids = {key: {p.worker_id for p in get_assignment(cluster, key).peers} for key in layout}
    assert peer_ids["f"] >= {"d", "t"}
    assert peer_ids["d"] >= layout.keys() - {"f", "d", "t"}


@pytest.mark.parametrize("has_speech_work", [True, False])
def test_partition_within_one_branch_excludes_its_unreachable_worker(has_speech_work):
    cluster = BranchCluster(4)
    layout = {"d": ["fetch", "decode", "embed", "write"], "x": ["embed_2"], "y": ["embed_2"]}
    if has_speech_work:
        layout["t"] = ["transcribe"]
    else:
        cluster.tables[2].outputs.update(range(4))
    for worker_id, stage_names in layout.items():
        cluster.connect_worker(worker_id, stage_names=stage_names)
    cluster.start_job("")

    for _ in range(int(MIN_BLOCKED_S) + 2):
        cluster.send_heartbeat("x", unreachable_worker_ids=["d"], blocking_worker_ids=["d"])
        cluster.advance_time(1)

    assert [w.spec.worker_id for w in cluster.machine.get_status().workers if w.fault] == ["x"]


def test_uploads_to_one_table_exclude_no_worker_that_awaits_another():
    cluster = BranchCluster(100).start_job("abc")
    for worker_id in "bc":
        cluster.report_rows(worker_id, 0, cluster.request_lease(worker_id, 1))

    cluster.send_heartbeat("a", is_writer_stalled=True, undelivered_s=40.0)

    assert not any(worker.fault for worker in cluster.machine.get_status().workers)


def test_lease_has_the_stored_parts_of_its_tables():
    cluster = BranchCluster(1).start_job()
    cluster.request_lease("a", 1)
    parts = [PartId(0, "key", "digest", 0, 4, index) for index in range(3)]
    cluster.send_message("a", control.ReportParts(RUN_ID, 0, parts))
    cluster.report_rows("a", 1, [0])
    cluster.return_inputs("a", [0])
    cluster.paused_types.add(SendLease)

    cluster.request_lease("a", 1)

    assert cluster._paused_commands[-1].stored_parts == {0: (parts[0], parts[2])}


def test_new_coordinator_leases_what_an_adopted_attempt_has_omitted():
    cluster = BranchCluster(1).start_job()
    cluster.request_lease("a", 1)
    cluster.fail_attempt("a", 0, "embed")
    cluster.restart_coordinator()
    cluster.connect_worker("a", RUN_ID)

    status = run_with_failures(cluster, {})

    assert cluster.list_outcomes() == [([0], {})] * 3
    assert (status.state, status.committed_count) == ("succeeded", 1)


def test_cancelled_job_reports_the_commits_of_each_table():
    cluster = BranchCluster(4).start_job()
    cluster.paused_types.add(AbortRun)
    cluster.send_message("client", CancelJob(RUN_ID))

    cluster.send_event(events.RunAborted, RUN_ID, {0: (3, 0, 9), 1: (1, 0, 2), 2: (2, 1, 2)})

    status = cluster.get_status()
    assert [item.remaining_count for item in status.tables.values()] == [1, 3, 1]
    assert (status.state, status.committed_count, status.row_count) == ("cancelled", 1, 13)


def test_job_waits_until_it_is_first_in_all_its_tables():
    cluster = BranchCluster(4)
    for worker_id in "abc":
        cluster.connect_worker(worker_id)
    cluster.submit_job("earlier", table_uri="/second")
    cluster.start_job("").submit_job("later", table_uri="/speech")
    cluster.advance_time(2)
    assert "job earlier" in cluster.get_status().message
    assert f"job {RUN_ID}," in cluster.get_status("later").message

    cluster.send_message("client", CancelJob("earlier"))

    assert [cluster.get_status(key).state for key in (RUN_ID, "later")] == ["running", "queued"]


def test_one_of_two_jobs_with_opposite_tickets_fails():
    cluster = BranchCluster(4)
    cluster.connect_worker("a")
    cluster.has_unfinished_ticket = True
    spec = build_job_spec(stages=BRANCH_STAGES, tables=build_tables())
    for job_id, tickets in ((RUN_ID, [1, 2, 1]), ("other", [2, 1, 2])):
        admission = Admission(ticket=tickets[0], other_tickets=tickets[1:])
        cluster.send_message("client", SubmitJob(job_id, spec, admission))

    cluster.advance_time(5)

    assert [cluster.get_status(key).state for key in (RUN_ID, "other")] == ["running", "failed"]
    assert "would wait for the other" in cluster.get_status("other").message


def test_job_that_names_a_table_twice_is_refused():
    cluster = BranchCluster(1)
    cluster.start_job(tables=[TableSpec(uri=uri) for uri in (*TABLE_URIS[:2], TABLE_URIS[0])])

    assert "a table of its own" in cluster.inboxes["client"][-1].message
