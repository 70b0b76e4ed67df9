"""An input is oversized only if it has failed on the largest budget that its stage can expect."""

import pytest
from msgspec.structs import replace

from headrace.coordinator.attribution.hosts import RETURN_TIMEOUT_S
from headrace.coordinator.history import MAX_EVENTS_PER_KIND
from headrace.protocol.messages import control
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, CoordinatorHarness, start_cluster


def start_without_large_worker():
    """Return a cluster whose only input has failed while the large worker was away."""
    cluster = start_cluster(1, ["small"])
    cluster.connect_worker("large", memory_bytes=4000)
    cluster.request_lease("small", 1)
    cluster.disconnect_worker("large")
    cluster.report_failure("small", 0, kind="oversized")
    return cluster


@pytest.mark.parametrize("worker_id", ["large", "replacement"])
def test_input_waits_for_a_larger_worker_that_is_away(worker_id):
    cluster = start_without_large_worker()
    cluster.advance_time(60, step_s=1)
    status = cluster.get_status()
    assert (cluster.table.errors, status.displayed_state) == ({}, "waiting")
    assert "waiting for a worker with more than" in status.message

    cluster.connect_worker(worker_id, memory_bytes=4000)
    cluster.advance_time(1)

    assert list(cluster.held[worker_id]) == [0]


def test_wait_for_a_larger_worker_ends_with_an_entry():
    cluster = start_without_large_worker()

    cluster.advance_time(RETURN_TIMEOUT_S + 10, step_s=5)

    assert list(cluster.table.errors) == [0]


def test_restarted_coordinator_waits_for_a_larger_worker_to_reconnect():
    cluster = start_cluster(1, ["small"])
    cluster.request_lease("small", 1)
    cluster.restart_coordinator()
    cluster.connect_worker("small", RUN_ID)
    cluster.report_failure("small", 0, kind="oversized")
    cluster.advance_time(5)

    cluster.connect_worker("large", RUN_ID, memory_bytes=4000)
    cluster.advance_time(1)

    assert (cluster.table.errors, list(cluster.held["large"])) == ({}, [0])


def test_wait_for_a_larger_worker_outlasts_a_coordinator_restart():
    cluster = start_without_large_worker()
    cluster.advance_time(100, step_s=1)
    history = cluster.machine.get_history(RUN_ID)
    cluster.records = {key: replace(item, history=history) for key, item in cluster.records.items()}
    cluster.restart_coordinator()
    cluster.connect_worker("small", RUN_ID)
    cluster.advance_time(20, step_s=1)
    assert cluster.request_lease("small", 1) == [0]
    cluster.report_failure("small", 0, kind="oversized")

    cluster.advance_time(RETURN_TIMEOUT_S - 130, step_s=1)
    assert cluster.table.errors == {}
    cluster.advance_time(20, step_s=1)
    assert list(cluster.table.errors) == [0]


@pytest.mark.parametrize("is_lost_before_submission", [True, False])
def test_input_waits_for_a_larger_worker_that_never_served_its_job(is_lost_before_submission):
    cluster = CoordinatorHarness(1)
    cluster.connect_worker("large", memory_bytes=4000, resources={"model": 1, "device": 1})
    if is_lost_before_submission:
        cluster.disconnect_worker("large")
    else:
        stages = [replace(stage, resources={"device": 1}) for stage in STAGES]
        cluster.submit_job("other", table_uri="/other", stages=stages, priority=1)
    cluster.submit_job()
    cluster.connect_worker("small")
    cluster.advance_time(5, step_s=1)
    if not is_lost_before_submission:
        cluster.disconnect_worker("large")
    assert cluster.request_lease("small", 1) == [0]
    cluster.report_failure("small", 0, kind="oversized")
    cluster.advance_time(60, step_s=1)

    cluster.connect_worker("replacement", memory_bytes=4000)
    cluster.advance_time(1)

    assert (cluster.table.errors, list(cluster.held["replacement"])) == ({}, [0])


def test_share_of_max_concurrency_moves_to_the_larger_worker():
    stages = [replace(STAGES[0], max_concurrency=1), *STAGES[1:]]
    cluster = start_cluster(1, ["small"], stages=stages)
    cluster.advance_time(30, step_s=1)
    assert cluster.request_lease("small", 1) == [0]
    cluster.connect_worker("large", memory_bytes=4000)
    cluster.report_failure("small", 0, kind="oversized", stage="fetch")

    reports = [StageReport(StageCounters(), call_bound=1) for _ in STAGES]
    cluster.send_heartbeat("small", stages=reports)
    cluster.advance_time(1)
    cluster.send_heartbeat("small")
    cluster.advance_time(1)

    assert (cluster.table.errors, list(cluster.held["large"])) == ({}, [0])


def test_share_stays_on_a_small_worker_while_no_input_is_oversized():
    stages = [replace(STAGES[0], max_concurrency=1), *STAGES[1:]]
    cluster = start_cluster(1, ["small"], stages=stages)
    cluster.advance_time(30, step_s=1)
    reports = [StageReport(StageCounters(), call_bound=1) for _ in STAGES]
    cluster.send_heartbeat("small", stages=reports)

    cluster.connect_worker("large", memory_bytes=4000)
    cluster.advance_time(1)

    assert cluster.request_lease("small", 1) == [0]


def test_one_oversized_input_moves_no_share_while_other_inputs_remain():
    stages = [replace(STAGES[0], max_concurrency=1), *STAGES[1:]]
    cluster = start_cluster(2, ["small"], stages=stages)
    cluster.advance_time(30, step_s=1)
    reports = [StageReport(StageCounters(), call_bound=1) for _ in STAGES]
    cluster.send_heartbeat("small", stages=reports)
    cluster.connect_worker("large", memory_bytes=4000)
    assert cluster.request_lease("small", 1) == [0]

    cluster.report_failure("small", 0, kind="oversized", stage="fetch")
    cluster.advance_time(1)

    assert cluster.request_lease("small", 1) == [1]


def test_only_the_input_that_kills_every_larger_worker_gets_an_entry():
    cluster, death_count = start_cluster(4, ["small"]), 0
    cluster.connect_worker("0", memory_bytes=4000)
    while not cluster.get_status().has_ended:
        assert cluster.time_s < 100 and death_count < 10
        for _ in range(4):
            cluster.request_lease("small", 4)
            cluster.fail_held_inputs("small", kind="oversized")
        cluster.advance_time(1)
        if 0 in (positions := list(cluster.held[str(death_count)])):
            cluster.disconnect_worker(str(death_count))
            death_count += 1
            cluster.connect_worker(str(death_count), memory_bytes=4000)
        elif positions:
            cluster.report_bundle(str(death_count), positions)

    assert list(cluster.table.errors) == [0]


def test_rows_are_routed_to_a_larger_worker_that_holds_no_leases():
    cluster = start_cluster(1, ["small"])
    cluster.connect_worker("large", memory_bytes=4000, stage_names=["embed"])
    cluster.request_lease("small", 1)

    cluster.report_failure("small", 0, kind="oversized", stage="embed")

    [message] = cluster.take_messages("small", control.ExpediteInputs)
    assert {i: peer.worker_id for i, peer in message.options.hosts.items()} == {2: "large"}


def test_failure_on_a_large_worker_does_not_count_for_another_stage():
    cluster = start_cluster(1, "")
    cluster.connect_worker("small", stage_names=["fetch", "decode", "write"])
    cluster.connect_worker("medium", memory_bytes=2000, stage_names=["fetch", "decode"])
    cluster.connect_worker("large", memory_bytes=4000, stage_names=["embed"])
    cluster.connect_worker("largest", memory_bytes=8000, stage_names=["embed"])
    cluster.request_lease("small", 1)
    cluster.report_failure("small", 0, kind="oversized", stage="embed", worker_id="large")
    [holder_id] = [key for key, held in cluster.held.items() if held]

    cluster.report_failure(holder_id, 0, kind="oversized", stage="decode", worker_id="small")

    message = cluster.take_messages("medium", control.ExpediteInputs)[-1]
    assert [message.options.hosts[i].worker_id for i in (1, 2)] == ["medium", "largest"]


def test_input_waits_for_the_restart_of_a_larger_worker_with_a_fault():
    cluster = start_cluster(1, ["small"])
    cluster.connect_worker("large", memory_bytes=4000)
    cluster.send_message("large", control.ReportFault(RUN_ID, "weights.bin is missing"))
    cluster.request_lease("small", 1)
    cluster.report_failure("small", 0, kind="oversized")

    cluster.advance_time(RETURN_TIMEOUT_S - 10, step_s=5)
    assert cluster.table.errors == {}
    cluster.advance_time(20, step_s=5)
    assert list(cluster.table.errors) == [0]


@pytest.mark.parametrize("is_excluded", [True, False])
def test_restarted_coordinator_waits_for_an_excluded_worker_or_one_of_many_lost(is_excluded):
    cluster = start_cluster(1, ["small"])
    cluster.connect_worker("large", memory_bytes=4000)
    if is_excluded:
        cluster.send_message("large", control.ReportFault(RUN_ID, "weights.bin is missing"))
    cluster.disconnect_worker("large")
    for index in range(0 if is_excluded else MAX_EVENTS_PER_KIND):
        cluster.connect_worker(f"small-{index}")
        cluster.disconnect_worker(f"small-{index}")
    history = cluster.machine.get_history(RUN_ID)
    cluster.records = {key: replace(item, history=history) for key, item in cluster.records.items()}
    cluster.restart_coordinator()
    cluster.connect_worker("small", RUN_ID)
    cluster.advance_time(20, step_s=1)
    assert cluster.request_lease("small", 1) == [0]
    cluster.report_failure("small", 0, kind="oversized")

    cluster.advance_time(RETURN_TIMEOUT_S - 30, step_s=1)
    assert cluster.table.errors == {}
    cluster.advance_time(20, step_s=1)
    assert list(cluster.table.errors) == [0]
