"""Bundle acceptance and group commit."""

from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.commit_queue import CommitQueue
from headrace.protocol.control import ResolveBundle
from headrace.table.actions import build_schema_string
from headrace.table.writing.bundles import build_bundle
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


def test_schema_mismatch_fails_the_job_after_committing_accepted_bundles():
    cluster = start_cluster(10, "a")
    cluster.paused_types.add(commands.Commit)
    for position, column_type in enumerate(["long", "long", "string"]):
        cluster.report_bundle("a", [position], build_schema_string({"score": column_type}))
    cluster.resume_commands()
    status = cluster.get_status()
    assert (status.state, status.committed_count) == ("failed", 2)
    assert "score" in status.message


def test_last_bundles_share_the_final_commit_on_a_slow_store():
    outbox = commands.Outbox()
    queue = CommitQueue("job", RUN_ID, outbox)
    first, second, third = (build_bundle({key: str(key)}, [], None) for key in range(3))
    queue.add_bundle("a", first)
    queue.start_commit(1.0, is_urgent=False)
    queue.finish_commit(1.3)
    assert outbox.take_commands() == [commands.Commit("job", [first], [])]

    queue.add_bundle("a", second)
    queue.start_commit(2.0, is_urgent=False)
    queue.add_bundle("b", third)
    queue.start_commit(2.1, is_urgent=True, is_final=True)

    assert outbox.take_commands() == [commands.Commit("job", [second, third], [], is_final=True)]


def test_commit_after_a_store_outage_is_delayed_by_at_most_a_second():
    cluster = start_cluster(3, "a")
    cluster.paused_types.add(commands.Commit)
    cluster.report_bundle("a", [0])
    cluster.advance_time(60, step_s=60)
    cluster.resume_commands()
    cluster.report_bundle("a", [1])
    cluster.advance_time(1, step_s=1)
    assert list(cluster.table.outputs) == [0, 1]
