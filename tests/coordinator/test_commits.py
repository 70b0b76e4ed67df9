"""Bundle acceptance and group commit."""

from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.protocol.messages.control import ResolveBundle
from headrace.protocol.messages.outcome import TypeCheck
from headrace.table.delta.actions import build_schema_string
from tests.support.coordinator_harness import RUN_ID, CoordinatorHarness, start_cluster


def take_conflicts(cluster, worker_id):
    return [list(answer.conflicts) for answer in cluster.take_messages(worker_id, ResolveBundle)]


def test_bundle_conflicts_with_committed_pending_and_failed_inputs():
    cluster = start_cluster(10, "a")
    cluster.request_lease("a", 4)
    cluster.report_bundle("a", [0])
    cluster.paused_types.add(commands.Commit)
    cluster.report_bundle("a", [1])
    cluster.report_failure("a", 2, kind="oversized")
    cluster.connect_worker("b")
    cluster.report_bundle("b", [0, 1, 2, 3])
    assert take_conflicts(cluster, "b") == [[0, 1, 2]]
    cluster.resume_commands()
    assert list(cluster.table.outputs) == [0, 1]


def test_repeated_bundle_is_answered_on_the_new_connection_after_its_commit():
    cluster = start_cluster(10, "a")
    cluster.paused_types.add(commands.Commit)
    report = cluster.report_bundle("a", [0, 1])
    cluster.disconnect_worker("a")
    cluster.connect_worker("a", RUN_ID)
    cluster.send_message("a", report)
    assert take_conflicts(cluster, "a") == []
    cluster.resume_commands()
    cluster.send_message("a", report)
    assert take_conflicts(cluster, "a") == [[], [0, 1]]


def test_bundles_that_arrive_during_a_commit_form_one_commit():
    cluster = start_cluster(5, "a")
    cluster.paused_types.add(commands.Commit)
    for position in range(5):
        cluster.report_bundle("a", [position])
    assert cluster.get_status().state == "running"
    cluster.resume_commands()
    assert (cluster.table.commit_count, cluster.get_status().state) == (2, "succeeded")


def test_long_job_commits_once_a_second_until_it_ends():
    cluster = start_cluster(41, "a")
    cluster.advance_time(100, step_s=100)
    for position in range(40):
        cluster.advance_time(0.125, step_s=0.125)
        cluster.report_bundle("a", [position])
    assert cluster.table.commit_count == 5
    cluster.report_bundle("a", [40])
    assert cluster.get_status().state == "succeeded"


def test_bundles_wait_for_the_audit_and_duplicates_become_conflicts():
    cluster = CoordinatorHarness(4)
    cluster.is_audited = False
    cluster.submit_job()
    cluster.connect_worker("a")
    assert cluster.request_lease("a", 4) == [0, 1, 2, 3]
    cluster.report_bundle("a", [0, 1, 2])
    cluster.fail_held_inputs("a")
    assert cluster.table.commit_count == 0
    cluster.send_event(events.AuditFinished, RUN_ID, BitMap([2, 3]))
    assert take_conflicts(cluster, "a") == [[2]]
    cluster.report_bundle("a", [0, 1])
    status = cluster.get_status()
    assert (status.state, status.committed_count, status.duplicate_count) == ("succeeded", 2, 2)
    assert (status.error_count, status.remaining_count) == (0, 0)


def test_conflicting_input_gets_an_entry_after_a_type_check_of_all_other_outcomes(monkeypatch):
    cluster, commits = start_cluster(3, "a"), []
    monkeypatch.setattr(cluster.table, "apply_commit", commits.append)
    long_schema, text_schema = (build_schema_string({"x": name}) for name in ("long", "string"))
    cluster.report_bundle("a", [0], long_schema)
    cluster.report_bundle("a", [1], text_schema, has_exact_schema=True)
    cluster.report_bundle("a", [2], long_schema)

    checks = [commit.type_check for commit in commits]
    assert checks == [None, TypeCheck({text_schema: 1}, may_reject=True), None]
    [entry] = commits[-1].errors
    assert entry.position == 1 and "'x' has type string" in entry.message
    assert cluster.get_status().state == "succeeded"


def test_inputs_of_a_conflicting_bundle_with_inherited_types_run_again():
    cluster = start_cluster(3, "a")
    cluster.request_lease("a", 3)
    cluster.report_bundle("a", [0], build_schema_string({"x": "long"}))
    cluster.report_bundle("a", [1, 2], build_schema_string({"x": "string"}))

    assert take_conflicts(cluster, "a") == [[], [1, 2]]
    assert cluster.request_lease("a", 3) == [1, 2]


def test_only_the_commit_of_the_last_outcomes_is_final(monkeypatch):
    cluster, commits = start_cluster(2, "a"), []
    monkeypatch.setattr(cluster.table, "apply_commit", commits.append)
    cluster.report_bundle("a", [0])
    cluster.report_bundle("a", [1])
    assert [commit.is_final for commit in commits] == [False, True]
