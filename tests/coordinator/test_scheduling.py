"""Leases, revocation, speculation and recovery."""

import pytest
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.scheduling.intervals import compute_heartbeat_interval
from headrace.protocol.messages import control
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster


def send_idle_heartbeats(cluster, worker_id, duration_s):
    for _ in range(round(duration_s / 0.5)):
        cluster.advance_time(0.5, step_s=0.5)
        cluster.send_heartbeat(worker_id, is_idle=True)


def test_leases_shrink_to_a_fair_share_of_what_remains():
    cluster = start_cluster(32, "ab")
    sizes = [len(cluster.request_lease("a", 10, unstarted_count=1)) for _ in range(7)]
    assert sizes == [10, 10, 6, 3, 2, 1, 0]


def test_lost_inputs_reach_a_backlogged_worker_without_a_request():
    cluster = start_cluster(1000, "ab")
    lost_positions = cluster.request_lease("a", 10)
    cluster.report_bundle("b", cluster.request_lease("b", 100)[:1])

    cluster.send_heartbeat("a", waiting_positions=BitMap(lost_positions[4:]))

    cluster.disconnect_worker("a")

    [message] = cluster.take_messages("b", control.ExpediteInputs)
    assert list(message.positions) == lost_positions[:4]
    assert message.positions <= cluster.held["b"]


def test_lease_of_large_records_fits_one_message():
    cluster = start_cluster(1000, "a")
    cluster.send_event(events.LeaseMeasured, RUN_ID, commands.LEASE_MESSAGE_BYTES // 10)
    assert len(cluster.request_lease("a", 500)) == 9


def test_worker_without_the_first_stage_gets_no_lease():
    cluster = start_cluster(10, "a")
    cluster.connect_worker("b", stage_names=["embed"])
    assert cluster.request_lease("b", 5) == []


def test_closed_connection_requeues_inputs_at_once():
    cluster = start_cluster(1, "ab")
    cluster.request_lease("a", 1)
    assert cluster.request_lease("b", 1) == []
    cluster.disconnect_worker("a")
    assert list(cluster.held["b"]) == [0]


def test_starved_worker_gets_half_of_the_largest_backlog():
    cluster = start_cluster(20, "a")
    cluster.request_lease("a", 20)
    cluster.request_lease("a", 20, unstarted_count=16)
    cluster.connect_worker("b")
    cluster.request_lease("b", 100)
    assert cluster.take_messages("a", control.RevokeInputs) == [control.RevokeInputs(RUN_ID, 8)]
    cluster.return_inputs("a", range(12, 20))
    assert list(cluster.held["b"]) == list(range(12, 20))


def test_last_unstarted_input_moves_only_to_an_idle_worker():
    cluster = start_cluster(1, "ab")
    cluster.request_lease("a", 1)
    cluster.request_lease("b", 1)
    assert cluster.take_messages("a", control.RevokeInputs) == []
    cluster.send_heartbeat("b", is_idle=True)
    assert cluster.take_messages("a", control.RevokeInputs) == [control.RevokeInputs(RUN_ID, 1)]


def test_unanswered_revocation_moves_on_to_another_worker():
    cluster = start_cluster(30, "a")
    cluster.request_lease("a", 20)
    cluster.connect_worker("b")
    while len(cluster.held["b"]) < 10:
        cluster.request_lease("b", 10, len(cluster.held["b"]))
    cluster.connect_worker("c")
    cluster.request_lease("c", 100)
    assert cluster.take_messages("b", control.RevokeInputs) == []
    cluster.advance_time(1.2)
    assert cluster.take_messages("b", control.RevokeInputs) == [control.RevokeInputs(RUN_ID, 5)]


def run_ending(cluster, duration_s, rows_per_s, idle_id="b", **fields):
    """Let "a" work at `rows_per_s`, beside an idle worker that did 100 rows per second."""

    def build_reports(row_count, busy_s):
        counters = StageCounters(busy_s=busy_s, output_rows=row_count, batch_count=row_count)
        return [StageReport(counters, executor_count=1)] * len(STAGES)

    for _ in range(round(duration_s / 0.5)):
        cluster.advance_time(0.5, step_s=0.5)
        busy_s = cluster.time_s if rows_per_s else 0
        cluster.send_heartbeat(
            "a", stages=build_reports(int(rows_per_s * busy_s), busy_s), **fields
        )
        cluster.send_heartbeat(idle_id, is_idle=True, stages=build_reports(100, 1.0))


def start_ending(input_count=4, **idle_worker_options):
    cluster = start_cluster(input_count, "a")
    cluster.request_lease("a", input_count)
    cluster.connect_worker("b", **idle_worker_options)
    return cluster


@pytest.mark.parametrize("rows_per_s", [100, 50])
def test_inputs_of_a_healthy_worker_are_never_copied(rows_per_s):
    cluster = start_ending()
    run_ending(cluster, 100, rows_per_s)
    assert not cluster.held["b"]


@pytest.mark.parametrize(
    ("rows_per_s", "fields"), [(10, {}), (0, {"is_idle": True}), (100, {"is_writer_stalled": True})]
)
def test_inputs_of_a_slow_or_stuck_worker_are_copied_and_the_loser_is_cancelled(rows_per_s, fields):
    cluster = start_ending()
    run_ending(cluster, 3, rows_per_s, **fields)
    assert list(cluster.held["b"]) == [0, 1, 2, 3]
    cluster.report_bundle("b", [0, 1])
    assert list(cluster.held["a"]) == [2, 3]


def test_stuck_worker_takes_no_inputs_from_others_until_it_makes_progress():
    cluster = start_ending()
    run_ending(cluster, 3, 0, is_idle=True)
    cluster.report_bundle("b", [0, 1])
    cluster.take_messages("b", control.RevokeInputs)
    cluster.request_lease("b", 0, unstarted_count=2)

    cluster.request_lease("a", 2)
    assert cluster.take_messages("b", control.RevokeInputs) == []

    reports = [StageReport(StageCounters(output_rows=1), executor_count=1)] * len(STAGES)
    cluster.send_heartbeat("a", stages=reports)
    cluster.request_lease("a", 2)
    assert cluster.take_messages("b", control.RevokeInputs) == [control.RevokeInputs(RUN_ID, 1)]


def test_inputs_are_not_copied_while_their_upload_makes_progress():
    cluster = start_ending(1)
    run_ending(cluster, 20, 0, is_flushing=True)
    assert not cluster.held["b"]
    run_ending(cluster, 16, 0)
    assert list(cluster.held["b"]) == [0]


def test_stalled_input_is_copied_once_and_only_when_nothing_else_is_available():
    cluster = start_cluster(3, "abc")
    cluster.request_lease("a", 1, unstarted_count=1)
    cluster.send_heartbeat("a", stalled_positions=[0])
    assert not cluster.held["b"] | cluster.held["c"]

    for worker_id in "bc":
        cluster.request_lease(worker_id, 1, unstarted_count=1)
    for _ in range(2):
        cluster.send_heartbeat("a", stalled_positions=[0])

    assert sum(0 in cluster.held[worker_id] for worker_id in "bc") == 1


def start_cluster_with_starved_worker():
    """Worker "a" holds all 10 inputs, and worker "b" has asked for some."""
    cluster = start_cluster(10, "a")
    cluster.request_lease("a", 10)
    cluster.send_heartbeat("a")
    cluster.connect_worker("b")
    cluster.request_lease("b", 16)
    return cluster


def test_busy_worker_without_a_backlog_copies_the_inputs_of_a_silent_worker():
    cluster = start_cluster_with_starved_worker()
    cluster.advance_time(1.0)
    cluster.send_heartbeat("b")
    assert not cluster.held["b"]

    cluster.advance_time(1.0)
    cluster.send_heartbeat("b")

    assert list(cluster.held["b"]) == list(range(10))


def test_pause_of_the_coordinator_causes_no_copies():
    cluster = start_cluster_with_starved_worker()

    cluster.advance_time(3.0, step_s=3.0)
    cluster.send_heartbeat("b")

    assert not cluster.held["b"]


def test_silence_timeout_follows_the_heartbeat_interval_of_the_whole_cluster():
    cluster = start_cluster(10, "a")
    cluster.request_lease("a", 10)
    cluster.connect_worker("b")
    for index in range(1024):
        cluster.connect_worker(f"model-{index}", stage_names=["embed"])
    cluster.request_lease("b", 16)
    interval_s = compute_heartbeat_interval(len(cluster.specs))

    for _ in range(10):
        cluster.send_heartbeat("a")
        cluster.advance_time(interval_s)
        cluster.send_heartbeat("b")

    assert not cluster.held["b"]


def test_no_copy_competes_for_busy_models():
    cluster = start_ending(resources={})
    run_ending(cluster, 30, 10)
    assert not cluster.held["b"]


def test_further_copies_back_off_exponentially():
    cluster = start_cluster(1, "abcd")
    cluster.request_lease("a", 1)
    copy_times_s = []
    for worker_id in "bcd":
        while not cluster.held[worker_id]:
            send_idle_heartbeats(cluster, worker_id, 0.5)
        copy_times_s.append(cluster.time_s)
    assert copy_times_s == [1.5, 6.5, 16.5]


def test_restart_adopts_leases_and_accepts_bundles_before_leasing_again():
    cluster = start_cluster(100, "ab")
    cluster.request_lease("a", 10)
    cluster.request_lease("b", 10)
    cluster.restart_coordinator()
    cluster.paused_types.add(commands.OpenRun)
    cluster.connect_worker("b", RUN_ID)
    cluster.report_bundle("b", range(10, 15))
    cluster.request_lease("b", 2, unstarted_count=5)
    cluster.resume_commands()
    assert cluster.get_status().committed_count == 5
    cluster.advance_time(1.0)
    cluster.connect_worker("a", RUN_ID)
    cluster.advance_time(0.6)
    assert list(cluster.held["a"]) == list(range(10))
    assert list(cluster.held["b"]) == list(range(15, 22))


def test_registration_cancels_inputs_that_are_done_or_leased_elsewhere():
    cluster = start_cluster(100, "ab")
    cluster.request_lease("a", 6)
    cluster.disconnect_worker("a")
    cluster.request_lease("b", 4)
    cluster.report_bundle("b", [0, 1])
    cluster.connect_worker("a", RUN_ID)
    assert list(cluster.held["a"]) == [4, 5]


def test_registration_on_a_second_connection_keeps_the_lease():
    cluster = start_cluster(1, "ab")
    cluster.request_lease("a", 1)
    cluster.request_lease("b", 1)
    previous_connection_id = cluster.connection_ids["a"]
    cluster.connect_worker("a", RUN_ID)
    cluster.send_event(events.ConnectionClosed, previous_connection_id)
    assert (cluster.held["a"], cluster.held["b"]) == (BitMap([0]), BitMap())


def test_unknown_run_is_stopped_and_its_positions_are_not_adopted():
    cluster = start_cluster(10, "")
    cluster.held["a"].add(0)
    cluster.connect_worker("a", "earlier")
    assert cluster.inboxes["a"][0] == control.StopRun("earlier")
    assert cluster.request_lease("a", 1) == [0]


def test_draining_worker_commits_finished_inputs_and_gets_no_more():
    cluster = start_cluster(10, "ab")
    cluster.request_lease("a", 2)
    cluster.send_message("a", control.AnnounceDrain(RUN_ID))
    cluster.return_inputs("a", [1])
    assert cluster.request_lease("a", 2) == []
    assert cluster.request_lease("b", 2) == [1, 2]
    cluster.report_bundle("a", [0])
    assert list(cluster.table.outputs) == [0]


def test_one_billion_positions_need_no_object_each():
    cluster = start_cluster(10**9, "a")
    cluster.report_bundle("a", cluster.request_lease("a", 5000))
    assert cluster.get_status().remaining_count == 10**9 - 5000


def test_restart_leases_nothing_while_many_workers_are_still_reconnecting():
    worker_ids = [f"worker-{index}" for index in range(200)]
    cluster = start_cluster(1000, worker_ids)
    for worker_id in worker_ids:
        cluster.request_lease(worker_id, 1)
    cluster.advance_time(0.1)
    leases = [list(cluster.held[worker_id]) for worker_id in worker_ids]
    cluster.restart_coordinator()
    for index, worker_id in enumerate(worker_ids):
        cluster.connect_worker(worker_id, RUN_ID)
        if index >= 170:
            cluster.request_lease(worker_id, 1)
            cluster.advance_time(0.1)
            assert list(cluster.held[worker_id]) == leases[index]
    cluster.advance_time(1)
    assert all(lease[0] in cluster.held[key] for key, lease in zip(worker_ids, leases, strict=True))
    held = [position for key in worker_ids for position in cluster.held[key]]
    assert len(held) == len(set(held))
    assert len(cluster.held[worker_ids[-1]]) == 2


def test_lease_has_equal_parts_of_distant_stripes_until_all_are_empty():
    cluster = start_cluster(1000, "a")
    assert cluster.request_lease("a", 8) == [0, 1, 250, 251, 500, 501, 750, 751]
    cluster.return_inputs("a", [250])
    assert cluster.request_lease("a", 4) == [2, 250, 502, 752]
    assert len(cluster.request_lease("a", 1000)) == 989


def test_each_of_many_workers_keeps_to_one_stripe_until_it_is_empty():
    cluster = start_cluster(1000, "abcde")
    assert [cluster.request_lease(key, 1) for key in "abcdeb"] == [
        [0],
        [250],
        [500],
        [750],
        [1],
        [251],
    ]
    while len(cluster.held["a"]) < 249:
        cluster.request_lease("a", 249 - len(cluster.held["a"]))
    assert cluster.request_lease("a", 1) == [751]


def test_inputs_that_only_waited_on_dead_workers_are_no_suspects():
    cluster = start_cluster(1000, "abc")
    for worker_id in "ab":
        waiting_positions = BitMap()
        while positions := cluster.request_lease(worker_id, 1000, unstarted_count=1):
            waiting_positions.update(positions)
        cluster.send_heartbeat(worker_id, waiting_positions=waiting_positions)
        cluster.disconnect_worker(worker_id)

    assert len(cluster.request_lease("c", 1000)) == 1000
    assert not cluster.take_messages("c", control.ExpediteInputs)


def test_slow_first_calls_cause_no_copy():
    cluster = start_ending()
    run_ending(cluster, 1, rows_per_s=10)
    run_ending(cluster, 10, rows_per_s=100)
    assert not cluster.held["b"]


def test_retry_of_a_hanging_input_is_not_copied_because_its_holder_seems_slow():
    cluster = start_cluster(3, "a")
    cluster.request_lease("a", 3)
    cluster.report_bundle("a", [0])
    cluster.report_failure("a", 1, kind="timeout", error_type="TimeoutError")
    cluster.connect_worker("b")
    assert list(cluster.held["a"]) == [1, 2]

    run_ending(cluster, 3, rows_per_s=10)

    assert list(cluster.held["b"]) == [2]
