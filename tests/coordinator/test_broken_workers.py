"""A worker that kills executors, crashes or fails every call costs time, and no input an entry."""

import pytest
from msgspec.structs import replace

from headrace.coordinator.commands import SaveHistory
from headrace.protocol.messages import control
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster

KILL = {"kind": "killed", "error_type": "ExecutorKilled", "success_age_s": None}


def finish_inputs(cluster, worker_id):
    if positions := list(cluster.held[worker_id]):
        cluster.report_bundle(worker_id, positions)


def assert_outputs(cluster):
    assert (cluster.get_status().state, cluster.table.errors) == ("succeeded", {})


def test_worker_that_kills_its_executors_is_excluded():
    cluster = start_cluster(40, ["broken", "healthy"])
    while not cluster.get_status().has_ended:
        assert cluster.time_s < 100
        finish_inputs(cluster, "healthy")
        cluster.request_lease("healthy", 1)
        for _ in range(10):
            if cluster.held["broken"] or cluster.request_lease("broken", 1):
                cluster.report_failure("broken", cluster.held["broken"].min(), **KILL)
        cluster.advance_time(0.5)

    assert_outputs(cluster)
    assert "worker_excluded" in cluster.get_status().event_counts


def test_kills_on_one_worker_do_not_suffice_while_another_exists():
    cluster = start_cluster(1, ["broken"])
    for _ in range(3):
        cluster.request_lease("broken", 1)
        cluster.report_failure("broken", 0, **KILL)
    cluster.connect_worker("healthy")

    while not cluster.get_status().has_ended:
        assert cluster.time_s < 10
        for _ in range(3):
            cluster.request_lease("broken", 1)
            cluster.fail_held_inputs("broken", **KILL)
        cluster.request_lease("healthy", 1)
        finish_inputs(cluster, "healthy")
        cluster.advance_time(0.5)

    assert_outputs(cluster)


def test_suspect_is_not_isolated_on_a_machine_that_keeps_restarting():
    cluster = start_cluster(2, ["busy"])
    cluster.request_lease("busy", 1)
    for worker_id in map(str, range(8)):
        cluster.connect_worker(worker_id)
        if cluster.request_lease(worker_id, 1) or cluster.held[worker_id]:
            cluster.disconnect_worker(worker_id)
        cluster.advance_time(25, step_s=5)
        for member_id in cluster.connection_ids.keys() - {"client", "busy"}:
            cluster.disconnect_worker(member_id)

    for _ in range(3):
        finish_inputs(cluster, "busy")
        cluster.request_lease("busy", 1)

    assert_outputs(cluster)


def test_last_worker_commits_all_other_inputs_before_it_gets_a_suspect():
    cluster = start_cluster(100, "abcd")
    for worker_id in "abc":
        while 0 not in cluster.held[worker_id]:
            assert cluster.time_s < 10
            cluster.request_lease(worker_id, 1)
            cluster.advance_time(0.1)
        cluster.disconnect_worker(worker_id)

    while 0 not in cluster.held["d"]:
        finish_inputs(cluster, "d")
        cluster.request_lease("d", 10)
    cluster.advance_time(20, step_s=1)

    assert len(cluster.table.outputs) == 99


@pytest.mark.parametrize("has_new_worker", [False, True])
@pytest.mark.parametrize("invalid_count", [1, 20, 50])
def test_inputs_that_kill_executors_on_every_worker_get_entries(has_new_worker, invalid_count):
    cluster = start_cluster(100, ["old", "lost"])
    cluster.disconnect_worker("lost")
    worker_ids = ["old"]
    if has_new_worker:
        cluster.connect_worker("new")
        worker_ids.append("new")
    while not cluster.get_status().has_ended:
        assert cluster.time_s < 100
        for worker_id in worker_ids:
            cluster.request_lease(worker_id, 10)
            for position in cluster.held[worker_id].copy():
                if position < invalid_count:
                    cluster.report_failure(worker_id, position, **KILL)
                else:
                    cluster.report_bundle(worker_id, [position])
        cluster.advance_time(0.1)

    assert sorted(cluster.table.errors) == list(range(invalid_count))


@pytest.mark.parametrize("fields", [{"success_age_s": None}, KILL], ids=["error", "kill"])
def test_share_of_max_concurrency_leaves_a_worker_on_which_the_stage_fails(fields):
    stages = [replace(STAGES[0], max_concurrency=1), *STAGES[1:]]
    cluster = start_cluster(5, ["broken", "healthy"], stages=stages)
    limits = dict.fromkeys(["broken", "healthy"], 0)
    while not cluster.get_status().has_ended:
        assert cluster.time_s < 100
        for worker_id in limits:
            for assignment in cluster.take_messages(worker_id, control.AssignPeers):
                limits[worker_id] = assignment.call_limits[0]
            reports = [StageReport(StageCounters(), call_bound=limits[worker_id])] * len(stages)
            cluster.send_heartbeat(worker_id, stages=reports)
            cluster.request_lease(worker_id, 5)
        for position in cluster.held["broken"].copy():
            cluster.report_failure("broken", position, stage="fetch", **fields)
        finish_inputs(cluster, "healthy")
        cluster.advance_time(0.5)

    assert_outputs(cluster)


@pytest.mark.parametrize(("broken_ids", "expected_state"), [("b", "succeeded"), ("ab", "failed")])
def test_job_tries_a_worker_of_another_job_before_it_stops(broken_ids, expected_state):
    cluster = start_cluster(5, "")
    cluster.connect_worker("b")
    cluster.advance_time(1)
    cluster.submit_job("other", table_uri="/other")
    cluster.connect_worker("a")
    while not cluster.get_status().has_ended:
        assert cluster.time_s < 300
        for worker_id in "ab":
            if cluster.take_messages(worker_id, control.LeaveRun):
                cluster.connect_worker(worker_id)
            cluster.request_lease(worker_id, 5)
            if worker_id in broken_ids:
                cluster.fail_held_inputs(worker_id)
            finish_inputs(cluster, worker_id)
        cluster.advance_time(0.5)

    assert (cluster.get_status(RUN_ID).state, cluster.table.errors) == (expected_state, {})


def test_waiting_job_outlasts_a_restart_of_the_worker_that_serves_another_job():
    cluster = start_cluster(5, "")
    cluster.submit_job(
        "other",
        table_uri="/other",
        priority=1,
        stages=[replace(stage, resources={"model": 1}) for stage in STAGES],
    )
    cluster.connect_worker("model")
    cluster.connect_worker("cpu", resources={})
    cluster.advance_time(60, step_s=1)

    cluster.disconnect_worker("model")
    cluster.advance_time(2)
    cluster.connect_worker("replacement")
    cluster.advance_time(60, step_s=1)

    assert not cluster.get_status().has_ended


@pytest.mark.parametrize(("input_count", "worker_ids"), [(1, "a"), (3, "a"), (20, "ab")])
def test_small_job_whose_executors_are_all_killed_stops_without_entries(input_count, worker_ids):
    cluster = start_cluster(input_count, worker_ids)

    while not cluster.get_status().has_ended and cluster.time_s < 60:
        for worker_id in worker_ids:
            cluster.request_lease(worker_id, input_count)
            cluster.fail_held_inputs(worker_id, **KILL)
        cluster.advance_time(0.5)

    assert (cluster.get_status().state, cluster.table.errors) == ("failed", {})
    assert "max_error_rate=1" in cluster.get_status().message


@pytest.mark.parametrize(("kill_count", "expected_positions"), [(4, []), (5, [0])])
def test_suspect_stays_isolated_after_a_coordinator_restart(kill_count, expected_positions):
    cluster = start_cluster(1, "")
    cluster.paused_types.add(SaveHistory)
    for index in range(kill_count):
        if index == 3:
            history = cluster._paused_commands[-1].history
            cluster.records = {k: replace(v, history=history) for k, v in cluster.records.items()}
            cluster.restart_coordinator()
        cluster.connect_worker(worker_id := str(index))
        cluster.advance_time(30, step_s=1)
        assert cluster.request_lease(worker_id, 1) == [0]
        cluster.disconnect_worker(worker_id)
        cluster.advance_time(30, step_s=1)

    assert list(cluster.table.errors) == expected_positions


def restart_with_history(cluster):
    history = cluster._paused_commands[-1].history
    cluster.records = {key: replace(item, history=history) for key, item in cluster.records.items()}
    cluster.restart_coordinator()


@pytest.mark.parametrize(
    ("worker_ids", "expected_positions"), [("abcd", []), ("abcde", [0]), ("aaaabcd", [])]
)
def test_deaths_are_counted_across_coordinator_restarts(worker_ids, expected_positions):
    """A worker id that repeats was only disconnected."""
    cluster = start_cluster(1, "")
    cluster.paused_types.add(SaveHistory)
    for worker_id in worker_ids:
        cluster.held.clear()
        cluster.connect_worker(worker_id)
        cluster.advance_time(30, step_s=1)
        assert cluster.request_lease(worker_id, 1) == [0]
        cluster.disconnect_worker(worker_id)
        cluster.advance_time(30, step_s=1)
        restart_with_history(cluster)

    assert list(cluster.table.errors) == expected_positions


def test_valid_input_finishes_after_kills_of_all_workers_but_one():
    cluster = start_cluster(1, "abcd")
    for worker_id in "abc":
        cluster.request_lease(worker_id, 1)
        assert list(cluster.held[worker_id]) == [0]
        cluster.disconnect_worker(worker_id)
        cluster.advance_time(30, step_s=1)

    assert cluster.request_lease("d", 1) == [0]


def test_last_worker_is_spared_if_the_others_joined_after_the_first_death():
    cluster = start_cluster(20, "a")
    cluster.request_lease("a", 1)
    cluster.disconnect_worker("a")
    for worker_id in "bcd":
        cluster.connect_worker(worker_id)
    for worker_id in "bc":
        assert 0 in cluster.request_lease(worker_id, 1)
        cluster.disconnect_worker(worker_id)

    assert cluster.request_lease("d", 20) == list(range(1, 20))
