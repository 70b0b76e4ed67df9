"""The shares of a stage's `max_concurrency` never add up to more than the limit."""

import random

import pytest
from msgspec.structs import replace

from headrace.protocol.messages import control
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster

EMBED_INDEX = 2


def start_limited_cluster(worker_ids, max_concurrency, stage_index=EMBED_INDEX):
    stages = list(STAGES)
    stages[stage_index] = replace(stages[stage_index], max_concurrency=max_concurrency)
    cluster = start_cluster(100, worker_ids, stages=stages)
    cluster.advance_time(0.5)
    return cluster


def get_assignment(cluster, worker_id):
    inbox = cluster.inboxes[worker_id]
    return next(item for item in reversed(inbox) if isinstance(item, control.AssignPeers))


def get_share(cluster, worker_id):
    return get_assignment(cluster, worker_id).call_limits[EMBED_INDEX]


def report_calls(cluster, worker_id, call_bound):
    reports = [StageReport(StageCounters(), call_bound=call_bound) for _ in STAGES]
    cluster.send_heartbeat(worker_id, stages=reports)


def test_new_worker_gets_its_share_only_after_the_calls_of_another_have_ended():
    cluster = start_limited_cluster("a", 10)
    report_calls(cluster, "a", 10)
    cluster.connect_worker("b", resources={"model": 4})
    cluster.advance_time(1)
    assert (get_share(cluster, "a"), get_share(cluster, "b")) == (3, 0)

    report_calls(cluster, "a", 3)
    cluster.advance_time(1)

    assert get_share(cluster, "b") == 7


def test_worker_without_a_share_sends_its_rows_to_one_that_has():
    cluster = start_limited_cluster("abcdefgh", 1)
    [holder_id] = [key for key in "abcdefgh" if get_share(cluster, key)]
    for worker_id in "abcdefgh".replace(holder_id, ""):
        assert holder_id in [peer.worker_id for peer in get_assignment(cluster, worker_id).peers]


def test_worker_without_a_share_of_the_first_stage_gets_leases_once_the_share_is_free():
    cluster = start_limited_cluster("ab", 1, stage_index=0)
    assert (cluster.request_lease("a", 2), cluster.request_lease("b", 2)) == ([0, 1], [])
    cluster.disconnect_worker("a")
    cluster.advance_time(17)
    assert not cluster.held["b"]
    cluster.advance_time(2)
    assert list(cluster.held["b"]) == [0, 1]


def test_new_coordinator_adopts_the_shares_that_workers_report_but_grants_no_others():
    cluster = start_limited_cluster("ab", 10)
    cluster.restart_coordinator()
    cluster.connect_worker("a", RUN_ID)
    report_calls(cluster, "a", 5)
    cluster.connect_worker("c")
    cluster.inboxes.clear()

    cluster.advance_time(2)

    assert (get_share(cluster, "a"), get_share(cluster, "c")) == (5, 0)


def test_report_of_ending_calls_does_not_restore_a_share_that_was_reused():
    cluster = start_limited_cluster("ab", 10)
    cluster.disconnect_worker("b")
    cluster.advance_time(20)
    report_calls(cluster, "a", 10)

    cluster.connect_worker("b", RUN_ID)
    report_calls(cluster, "b", 5)
    cluster.advance_time(1)
    assert (get_share(cluster, "a"), get_share(cluster, "b")) == (5, 0)

    report_calls(cluster, "a", 5)
    cluster.advance_time(1)
    assert get_share(cluster, "b") == 5


@pytest.mark.parametrize("seed", range(5))
def test_limit_holds_while_workers_join_and_are_lost_and_the_coordinator_restarts(seed):
    generator, cluster = random.Random(seed), start_limited_cluster("", 7)
    # The calls in flight. A disconnected worker's end within 6 s.
    call_counts, stop_times_s = {}, {}
    for step in range(600):
        connected_ids = [key for key in call_counts if key not in stop_times_s]
        action = generator.random() if step < 400 else 1
        if action < 0.05 or not connected_ids:
            cluster.connect_worker(f"worker-{step}", RUN_ID)
            call_counts[f"worker-{step}"] = 0
        elif action < 0.08:
            cluster.disconnect_worker(worker_id := generator.choice(connected_ids))
            stop_times_s[worker_id] = cluster.time_s + 6
        elif action < 0.085:
            cluster.restart_coordinator()
            stop_times_s |= dict.fromkeys(connected_ids, cluster.time_s + 6)
        cluster.advance_time(0.2)
        for worker_id in list(call_counts):
            if worker_id in stop_times_s:
                call_counts[worker_id] *= cluster.time_s < stop_times_s[worker_id]
                continue
            report_calls(cluster, worker_id, call_counts[worker_id])
            if any(isinstance(item, control.AssignPeers) for item in cluster.inboxes[worker_id]):
                call_counts[worker_id] = max(
                    get_share(cluster, worker_id), call_counts[worker_id] - 1
                )
        assert sum(call_counts.values()) <= 7
    assert sum(call_counts.values()) == 7
