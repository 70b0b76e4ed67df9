"""Error entries, oversized inputs, inputs that kill workers, and `max_error_rate`."""

import pytest
from msgspec.structs import replace

from headrace.coordinator.attribution.evidence import MAX_FAILURE_COUNT
from headrace.coordinator.attribution.rounds import URGENT_FAILURE_COUNT
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, FailedInput, Failure
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.requests import CancelJob
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster

FAILURE = Failure(stage="decode", error_type="ValueError", message="corrupt")


def lose_workers(cluster, worker_ids):
    """Connect each worker, let it lease what it can, and disconnect it."""
    for worker_id in worker_ids:
        cluster.connect_worker(worker_id)
        cluster.request_lease(worker_id, 10_000)
        cluster.disconnect_worker(worker_id)


def test_error_entry_needs_failures_on_two_workers():
    cluster = start_cluster(1, "ab")
    cluster.request_lease("a", 1)
    cluster.report_failure("a", 0, kind="invalid")
    assert (list(cluster.held["b"]), cluster.table.errors) == ([0], {})
    cluster.report_failure(
        "b", 0, kind="invalid", message="GET https://example.test/a?signature=secret"
    )
    entry = cluster.table.errors[0]
    assert (entry.input_id, entry.stage, entry.attempt_count) == ("id-0", "decode", 2)
    assert "secret" not in entry.message
    assert cluster.get_status().recent_errors == [entry]


def test_retry_prefers_a_worker_with_a_recent_success():
    cluster = start_cluster(100, "abc")
    cluster.report_bundle("c", cluster.request_lease("c", 1))
    cluster.request_lease("a", 5)
    reports = [FailedInput(key, "id", "", FAILURE) for key in cluster.held["a"]]
    cluster.send_message("a", control.ReportFailures(RUN_ID, reports))
    assert list(cluster.held["c"]) == [1, 2, 3, 4, 5]


def test_corrupt_input_gets_its_entry_although_the_only_other_worker_is_stalled():
    cluster = start_cluster(1, ["stalled", "healthy"])
    cluster.request_lease("stalled", 1)
    stages = [StageReport(StageCounters(output_rows=1))] * len(STAGES)
    for _ in range(200):
        cluster.advance_time(1, step_s=1)
        cluster.send_heartbeat("healthy", is_idle=True, stages=stages)
        cluster.fail_held_inputs("healthy", kind="invalid")
    assert list(cluster.table.errors) == [0]


def test_oversized_input_goes_to_the_largest_worker_and_then_to_the_error_table():
    cluster = start_cluster(1, "ab")
    cluster.connect_worker("large", memory_bytes=4000)
    cluster.connect_worker("unable", memory_bytes=9000, stage_names=["fetch"])
    cluster.request_lease("a", 1)
    cluster.report_failure("a", 0, kind="oversized")
    assert list(cluster.held["large"]) == [0]
    cluster.report_failure("large", 0, kind="oversized")
    assert cluster.table.errors[0].attempt_count == 2


def test_oversized_inputs_are_not_revoked_for_a_smaller_worker():
    cluster = start_cluster(4, ["small"])
    cluster.request_lease("small", 4)
    cluster.connect_worker("large", memory_bytes=4000)
    cluster.fail_held_inputs("small", kind="oversized")
    cluster.request_lease("small", 4)
    assert list(cluster.held["large"]) == [0, 1, 2, 3]
    assert cluster.take_messages("large", control.RevokeInputs) == []


def test_input_that_kills_workers_is_found_among_thousands_with_few_isolated_runs():
    cluster, fatal_position = start_cluster(5000, ["worker-0"]), 3333
    worker_id, loss_count, single_lease_count = "worker-0", 0, 0
    while not cluster.get_status().has_ended and cluster.time_s < 60:
        positions = list(cluster.held[worker_id]) or cluster.request_lease(worker_id, 10_000)
        single_lease_count += len(positions) == 1
        if fatal_position in positions:
            cluster.disconnect_worker(worker_id)
            loss_count += 1
            cluster.connect_worker(worker_id := f"worker-{loss_count}")
        elif positions:
            cluster.report_bundle(worker_id, positions)
        cluster.advance_time(0.1)
    assert list(cluster.table.errors) == [fatal_position]
    assert cluster.table.errors[fatal_position].error_type == "WorkerLost"
    assert loss_count == 7
    assert single_lease_count <= 10


def test_input_that_was_lost_beside_a_fatal_one_survives_two_losses_of_its_own():
    cluster = start_cluster(2, "")
    remaining_kills = {(0, 1): 3, (0,): 3, (1,): 2}
    for worker_id in map(str, range(12)):
        cluster.connect_worker(worker_id)
        positions = tuple(cluster.request_lease(worker_id, 2))
        if remaining_kills.get(positions):
            remaining_kills[positions] -= 1
        elif positions:
            cluster.report_bundle(worker_id, positions)
        cluster.disconnect_worker(worker_id)
        cluster.advance_time(11)

    assert (list(cluster.table.errors), list(cluster.table.outputs)) == ([0], [1])


def test_isolating_worker_gets_no_other_input():
    cluster = start_cluster(4, "")
    lose_workers(cluster, "abc")
    cluster.connect_worker("d")
    assert cluster.request_lease("d", 4) == [0]
    assert cluster.request_lease("d", 4) == []
    cluster.report_bundle("d", [0])
    assert list(cluster.held["d"]) == [1]


def test_disconnects_of_a_worker_that_returns_never_count():
    cluster = start_cluster(4, "a")
    cluster.request_lease("a", 4)
    for _ in range(10):
        cluster.disconnect_worker("a")
        cluster.advance_time(60, step_s=10)
        cluster.connect_worker("a", RUN_ID)
    assert list(cluster.held["a"]) == [0, 1, 2, 3]


def test_loss_in_isolation_is_undone_when_the_worker_returns():
    cluster = start_cluster(1, "")
    lose_workers(cluster, "abcde")
    cluster.connect_worker("e", RUN_ID)
    cluster.advance_time(60, step_s=10)
    assert cluster.request_lease("e", 1) == [0]


def test_losses_in_isolation_do_not_count_while_other_workers_die_too():
    cluster = start_cluster(1, "")
    for index in range(20):
        cluster.connect_worker(f"idle-{index}")
        lose_workers(cluster, [f"holder-{index}"])
        cluster.disconnect_worker(f"idle-{index}")
        cluster.advance_time(20, step_s=10)
    assert cluster.get_status().remaining_count == 1


def test_killed_executors_count_only_in_isolation():
    cluster, kill_count = start_cluster(2, "a"), 0
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    while cluster.held["a"] or cluster.request_lease("a", 1):
        cluster.report_failure("a", 1, kind="killed", error_type="ExecutorKilled")
        kill_count += 1
    entry = cluster.table.errors[1]
    assert (entry.error_type, entry.attempt_count, kill_count) == ("ExecutorKilled", 10, 10)
    assert cluster.get_status().event_counts["input_suspected"] == 1


def test_inputs_that_kill_their_executors_do_not_excuse_each_other():
    cluster = start_cluster(3, "ab", max_error_rate=1)
    while not cluster.get_status().has_ended:
        assert cluster.time_s < 3
        for worker_id in "ab":
            cluster.request_lease(worker_id, 3)
            cluster.fail_held_inputs(worker_id, kind="killed", error_type="ExecutorKilled")
        cluster.advance_time(0.1)
    assert list(cluster.table.job_errors) == [0, 1, 2]


def test_input_that_fails_at_a_different_row_each_time_gets_an_entry_only_after_many():
    cluster = start_cluster(2, "a")
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)
    for row_key in range(2 * MAX_FAILURE_COUNT):
        if cluster.held["a"]:
            cluster.report_failure("a", 1, row_key=row_key)
    assert cluster.table.errors[1].attempt_count > MAX_FAILURE_COUNT


def test_copy_of_a_stalled_input_is_its_second_failure():
    cluster = start_cluster(3, "abc")
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    while len(cluster.held["a"]) < 2:
        cluster.request_lease("a", 2)

    cluster.send_heartbeat("a", stalled_positions=(1,))
    assert list(cluster.held["b"]) == [1]
    cluster.fail_held_inputs("a", kind="timeout", error_type="TimeoutError")
    cluster.advance_time(MIN_OUTAGE_TIMEOUT_S + 1, step_s=1)  # The copy started this much later.
    for worker_id in "bcabc":
        cluster.fail_held_inputs(worker_id, kind="timeout", error_type="TimeoutError")

    assert [entry.attempt_count for entry in cluster.table.errors.values()] == [2, 2]


def test_job_whose_only_input_raises_an_os_error_at_a_later_row_stops_after_15_s():
    cluster = start_cluster(1, "a")
    cluster.request_lease("a", 1)
    while not cluster.get_status().has_ended:
        cluster.fail_held_inputs("a", may_be_outage=True, success_age_s=0.0)
        cluster.advance_time(0.1)

    assert 15 <= cluster.time_s < 17
    assert "max_error_rate=1" in cluster.get_status().message


def lose_link(cluster, holder_id, peer_id):
    positions = cluster.held[holder_id].copy()
    cluster.held[holder_id].clear()
    cluster.send_message(holder_id, control.ReturnInputs(RUN_ID, positions, peer_id))


def test_lost_links_to_a_live_peer_never_count():
    cluster = start_cluster(4, "a")
    cluster.connect_worker("model", stage_names=["embed"])
    for _ in range(10):
        assert cluster.request_lease("a", 4) == [0, 1, 2, 3]
        lose_link(cluster, "a", "model")
        cluster.advance_time(20, step_s=10)


def test_copies_that_are_lost_together_count_once():
    cluster = start_cluster(2, "a")
    cluster.request_lease("a", 2)
    for worker_id in "bc":
        cluster.connect_worker(worker_id)
        while not cluster.held[worker_id]:
            cluster.advance_time(0.5, step_s=0.5)
            cluster.request_lease(worker_id, 2)
            cluster.send_heartbeat(worker_id, is_idle=True)
    for worker_id in "abc":
        cluster.disconnect_worker(worker_id)
    cluster.connect_worker("d")
    assert cluster.request_lease("d", 2) == [0, 1]


def test_suspect_never_runs_on_two_workers():
    cluster = start_cluster(1, "")
    lose_workers(cluster, "abc")
    for worker_id in "defg":
        cluster.connect_worker(worker_id)
    holder_ids = set()
    for _ in range(100):
        cluster.advance_time(1, step_s=0.5)
        for worker_id in "defg":
            cluster.send_heartbeat(worker_id, is_idle=True, stalled_positions=(0,))
            assert sum(len(cluster.held[key]) for key in "defg") <= 1
        holder_ids.update(key for key in "defg" if cluster.held[key])
    assert holder_ids


def test_worker_is_suspended_for_a_suspect_long_before_the_end():
    cluster = start_cluster(1000, "")
    for worker_id in "abc":
        cluster.connect_worker(worker_id)
        cluster.request_lease(worker_id, 1)
        if worker_id == "c":
            cluster.connect_worker("d")
            cluster.request_lease("d", 10)
        cluster.disconnect_worker(worker_id)

    assert cluster.request_lease("d", 10, unstarted_count=8) == []
    assert cluster.take_messages("d", control.RevokeInputs)
    cluster.return_inputs("d", list(cluster.held["d"])[2:])
    cluster.report_bundle("d", cluster.held["d"])

    assert list(cluster.held["d"]) == [0]


def test_worker_keeps_its_peers_until_it_runs_the_suspect():
    cluster = start_cluster(1000, "")
    cluster.connect_worker("model", stage_names=["embed"])
    for worker_id in "abc":
        cluster.connect_worker(worker_id)
        cluster.request_lease(worker_id, 1)
        if worker_id == "c":
            cluster.connect_worker("d")
            cluster.request_lease("d", 10)
        cluster.disconnect_worker(worker_id)

    assert cluster.request_lease("d", 10) == []
    assert cluster.take_messages("d", control.AssignPeers)[-1].peers
    cluster.report_bundle("d", cluster.held["d"])

    assert list(cluster.held["d"]) == [0]
    assert cluster.take_messages("d", control.AssignPeers)[-1].peers == []


def test_fault_of_the_last_worker_of_a_stage_fails_the_job_with_its_cause():
    cluster = start_cluster(10, "ab")
    cluster.connect_worker("cpu", resources={})
    cluster.send_message("a", control.ReportFault(RUN_ID, "weights.bin is missing"))
    cluster.connect_worker("a")
    assert cluster.get_status().state == "running"
    cluster.send_message("b", control.ReportFault(RUN_ID, "weights.bin is missing"))
    status = cluster.get_status()
    assert status.state == "failed"
    assert "weights.bin is missing" in status.message and "'embed'" in status.message


@pytest.mark.parametrize(
    ("success_count", "error_count", "max_error_rate", "expected_state"),
    [
        (0, 1, None, "failed"),
        (1, 30, None, "succeeded"),
        (0, 20, 1.0, "succeeded"),
        (9, 1, 0.1, "succeeded"),
        (9, 1, 0.0, "failed"),
    ],
)
def test_error_rate_is_judged_at_the_end(
    success_count, error_count, max_error_rate, expected_state
):
    cluster = start_cluster(success_count + error_count, "a", max_error_rate=max_error_rate)
    if success_count:
        cluster.report_bundle("a", cluster.request_lease("a", success_count))
    cluster.request_lease("a", error_count)
    cluster.fail_held_inputs("a")
    assert cluster.get_status().state == expected_state
    assert len(cluster.table.errors) == (error_count if expected_state == "succeeded" else 0)


def test_large_job_stops_after_1000_outcomes_and_names_the_most_common_cause():
    cluster = start_cluster(100_000, "a", max_error_rate=0.5)
    for error_type in ["OSError", "KeyError", "KeyError"] * 3 + ["KeyError"]:
        cluster.request_lease("a", 100)
        while cluster.held["a"]:
            cluster.fail_held_inputs("a", error_type=error_type, kind="invalid")
            cluster.advance_time(0.1)
    assert cluster.get_status().message == (
        "1000 of 1000 inputs failed, which exceeds max_error_rate=0.5. "
        "The most common cause is KeyError in stage 'decode': corrupt"
    )
    assert cluster.table.errors == {}


def test_job_stopped_by_max_error_rate_resumes_with_a_higher_one():
    cluster = start_cluster(10, "a", max_error_rate=0.05)
    cluster.report_bundle("a", cluster.request_lease("a", 9))
    for max_error_rate, expected_state in [(0.2, "failed"), (None, "succeeded")]:
        cluster.request_lease("a", 1)
        cluster.fail_held_inputs("a")
        assert cluster.get_status().state == expected_state
        cluster.resubmit_job(max_error_rate=max_error_rate)
    status = cluster.get_status()
    assert (status.error_count, status.skipped_count, status.skipped_error_count) == (0, 10, 1)


def test_oversized_retries_end_if_the_larger_holder_never_runs_the_stage():
    cluster = start_cluster(1, "")
    cluster.connect_worker("large", memory_bytes=2000)
    cluster.connect_worker("small")
    cluster.request_lease("large", 1)
    for _ in range(6):
        assert cluster.table.errors == {}
        cluster.report_failure("large", 0, kind="oversized", worker_id="small")
    assert cluster.table.errors[0].attempt_count == 6


def test_oversized_input_waits_for_a_larger_worker_of_another_job():
    cluster = start_cluster(1, ["small"])
    stages = [replace(stage, resources={"tpu": 1}) for stage in STAGES]
    cluster.submit_job("other", table_uri="/other", priority=1, stages=stages)
    cluster.connect_worker("large", memory_bytes=4000, resources={"model": 1, "tpu": 1})
    cluster.advance_time(1)
    assert cluster.request_lease("small", 1) == [0]
    cluster.report_failure("small", 0, kind="oversized")
    cluster.advance_time(60, step_s=1)
    assert cluster.table.errors == {}

    cluster.send_message("client", CancelJob("other"))
    cluster.advance_time(1)

    assert list(cluster.held["large"]) == [0]


def test_two_copies_that_fail_on_the_same_peer_get_one_entry():
    cluster = start_cluster(2, "ab")
    cluster.connect_worker("model", stage_names=["embed"])
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)
    cluster.send_heartbeat("a", stalled_positions=(1,))
    assert 1 in cluster.held["b"]

    for holder_id in "ab" * 6:
        if cluster.held[holder_id]:
            cluster.report_failure(holder_id, 1, stage="embed", worker_id="model")

    assert list(cluster.table.errors) == [1]


def test_suspended_worker_resumes_although_the_worker_that_runs_the_canaries_is_lost():
    cluster = start_cluster(1000, "ab")
    cluster.passes_canaries = False
    cluster.report_bundle("b", cluster.request_lease("b", 1))
    cluster.request_lease("a", URGENT_FAILURE_COUNT)
    cluster.fail_held_inputs("a")
    request = cluster.canaries["a"].pop()
    results = dict.fromkeys(request.positions, replace(FAILURE, worker_id="a"))
    cluster.send_message("a", control.ReportCanaries(RUN_ID, request.group_id, results))
    cluster.advance_time(0.2)
    assert cluster.canaries["b"] and cluster.request_lease("a", 1) == []

    cluster.passes_canaries = True
    cluster.disconnect_worker("b")
    cluster.advance_time(0.1)
    cluster.report_bundle("a", cluster.held["a"])

    assert cluster.held["a"] or cluster.request_lease("a", 1)


def test_entries_do_not_wait_for_a_third_attempt_at_a_hanging_input():
    cluster = start_cluster(3, "abc")
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    while len(cluster.held["a"]) < 2:
        cluster.request_lease("a", 2)
    cluster.send_heartbeat("a", stalled_positions=(1,))
    timeout = {"kind": "timeout", "error_type": "TimeoutError"}
    cluster.passes_canaries = False
    cluster.report_failure("a", 2, kind="crash", row_key=None)
    cluster.report_failure("a", 1, **timeout)
    cluster.passes_canaries = True
    cluster.advance_time(MIN_OUTAGE_TIMEOUT_S + 1)  # The copy started this much later.
    while holder_ids := [key for key in "abc" if 2 in cluster.held[key]]:
        cluster.report_failure(holder_ids[0], 2, kind="crash")

    # The copy ran on a peer that has been idle since before the first timeout.
    cluster.report_failure("b", 1, worker_id="peer", success_age_s=18.0, **timeout)

    assert sorted(cluster.table.errors) == [1, 2]
