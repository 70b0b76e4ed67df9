"""Which executor is stopped when a batch of a model does not fit."""

import pytest

from headrace.protocol.messages.control import GrantLease
from headrace.protocol.messages.executor import RunTask
from headrace.protocol.messages.job import InputRecord, StageSpec
from headrace.protocol.messages.peer import SettleAttempts
from headrace.protocol.status_cell import BLOCKED, ExecutorStatus
from headrace.units import KIB, MIB
from headrace.worker.commands import GrantAllocation
from headrace.worker.events import AllocationRequested, MappingReserved
from tests.support.worker_driver import WorkerDriver

STAGES = [
    StageSpec(name="fetch", kind="fetch"),
    StageSpec(name="embed", kind="map_batches", resources={"model": 1}),
    StageSpec(name="write", kind="write"),
]


@pytest.mark.parametrize(("shortfall_mib", "expected_name"), [(10, "fetch"), (50, "embed")])
def test_model_is_stopped_only_if_stopping_fetch_frees_too_little(shortfall_mib, expected_name):
    driver = WorkerDriver(STAGES, None, {"embed": 300 * MIB})
    driver.send_event(GrantLease("run", [InputRecord(0, "input", "", b"row")]))
    driver.statuses["fetch"] = ExecutorStatus(1, BLOCKED)
    driver.transfer_rows(driver.offer_rows(1, 12 * MIB), 1, position=1, row_count=2)
    assert driver.list_messages(RunTask)[-1].segments[0].attempt_id == 1
    driver.statuses["embed"] = ExecutorStatus(1, 0, 1, row_count=2)

    driver.request_heap("embed", 60 * MIB, shortfall_mib * MIB)
    while not driver.killed_names and driver.now_s < 10:
        driver.advance_time(0.1)

    assert driver.killed_names == [expected_name]
    assert bool(driver.list_messages(GrantAllocation)) == (expected_name == "fetch")
    assert driver.state._pools[1].build_bounds().max_batch_rows == 1


@pytest.mark.parametrize(("growth_mib", "expected_name"), [(20, "fetch"), (60, "embed")])
def test_model_is_replaced_only_for_growth_that_is_large_for_it(growth_mib, expected_name):
    driver = WorkerDriver(STAGES, None, {"embed": 300 * MIB})
    driver.send_event(GrantLease("run", [InputRecord(0, "input", "", b"row")]))
    driver.statuses["fetch"] = ExecutorStatus(1, BLOCKED)
    heap_bytes = (300 + growth_mib) * MIB
    for index, idle_bytes in enumerate([300 * MIB, heap_bytes, None]):
        driver.transfer_rows(driver.offer_rows(1, 6 * MIB), 1, position=1, path=(2 * index,))
        if idle_bytes:
            driver.finish_task("embed", idle_bytes)
    driver.statuses["embed"] = ExecutorStatus(1, 0, 1, row_count=1)

    driver.request_heap("embed", 12 * MIB, 5 * MIB)
    while not driver.killed_names and driver.now_s < 10:
        driver.advance_time(0.1)
    if expected_name == "fetch":
        driver.finish_task("embed", heap_bytes)

    assert driver.killed_names == [expected_name]


@pytest.mark.parametrize(
    ("shortfall_mib", "growth_mib", "expected_name"),
    [(1, 0, "fetch"), (50, 0, "embed"), (1, 30, "embed")],
)
def test_model_with_obsolete_rows_is_stopped_only_if_it_has_grown_or_fetch_frees_too_little(
    shortfall_mib, growth_mib, expected_name
):
    driver = WorkerDriver(STAGES, None, {"embed": 300 * MIB})
    driver.send_event(GrantLease("run", [InputRecord(0, "input", "", b"row")]))
    driver.finish_task("fetch")
    driver.state.ledger.set_heap(driver.executor_ids["embed"], 300 * MIB)
    driver.transfer_rows(driver.offer_rows(1, MIB), 1, position=1)
    driver.statuses["embed"] = ExecutorStatus(1, 0, 1, row_count=1)
    driver.send_peer_message(SettleAttempts([1], "retry"))

    size_bytes = driver.state.ledger.available_bytes + (shortfall_mib - growth_mib) * MIB
    executor_id, heap_bytes = driver.executor_ids["embed"], (300 + growth_mib) * MIB
    driver.send_event(AllocationRequested(executor_id, 1, size_bytes, heap_bytes))
    while not driver.killed_names and driver.now_s < 10:
        driver.advance_time(0.1)

    assert driver.killed_names == [expected_name]
    assert bool(driver.list_messages(GrantAllocation)) == (expected_name == "fetch")


def test_waiting_mapping_is_granted_once_another_process_has_reserved_its_file():
    driver = WorkerDriver(STAGES, None, {"embed": 300 * MIB})
    executor_id = driver.executor_ids["embed"]
    driver.send_event(AllocationRequested(executor_id, 7, 250 * MIB, 300 * MIB, "file"))
    assert not driver.list_messages(GrantAllocation)

    driver.send_event(MappingReserved(executor_id, 7))

    assert driver.list_messages(GrantAllocation) == [GrantAllocation(executor_id, 7)]
    assert driver.state.ledger.overhead_bytes == 0
    assert not driver.killed_names


def test_nothing_is_stopped_while_tasks_finish_between_the_samples():
    driver = WorkerDriver(STAGES, None, {"embed": 300 * MIB})
    driver.send_event(GrantLease("run", [InputRecord(0, "input", "", b"row")]))
    for index in range(20):
        driver.transfer_rows(driver.offer_rows(1, KIB), 1, position=1, path=(2 * index,))
        if not index:
            driver.request_heap("fetch", 20 * MIB, 10 * MIB)
        driver.finish_task("embed", 300 * MIB)
        driver.advance_time(0.1)

    assert driver.killed_names == []


@pytest.mark.parametrize(("shortfall_mib", "expected_name"), [(1, "fetch"), (35, "write")])
def test_writer_is_stopped_only_if_no_smaller_executor_frees_enough(shortfall_mib, expected_name):
    heaps = {"fetch": 30 * MIB, "embed": 300 * MIB, "write": 45 * MIB}
    driver = WorkerDriver(STAGES, None, heaps)
    driver.send_event(GrantLease("run", [InputRecord(0, "input", "", b"row")]))
    driver.finish_task("fetch")
    driver.state.ledger.set_heap(driver.executor_ids["fetch"], heaps["fetch"])
    driver.transfer_rows(driver.offer_rows(2, 40 * MIB), 1, position=1, path=(0,), row_count=40)
    driver.advance_time(1)

    driver.request_heap("write", 40 * MIB, shortfall_mib * MIB)
    while not driver.killed_names and driver.now_s < 10:
        driver.advance_time(0.1)

    assert driver.killed_names[0] == expected_name


def test_small_stage_with_a_slow_start_is_stopped_before_a_model_with_obsolete_rows(monkeypatch):
    monkeypatch.setattr("headrace.worker.execution.pools.pool.SLOW_START_S", -1)
    stages = [StageSpec(name="decode", kind="flat_map"), *STAGES[1:]]
    driver = WorkerDriver(stages, None, {"decode": 30 * MIB, "embed": 300 * MIB})
    driver.send_event(GrantLease("run", [InputRecord(0, "input", "", b"row")]))
    driver.finish_task("decode")
    driver.state.ledger.set_heap(driver.executor_ids["embed"], 300 * MIB)
    driver.transfer_rows(driver.offer_rows(1, MIB), 1, position=1)
    driver.statuses["embed"] = ExecutorStatus(1, 0, 1, row_count=1)
    driver.send_peer_message(SettleAttempts([1], "retry"))

    size_bytes = driver.state.ledger.available_bytes + MIB
    driver.send_event(AllocationRequested(driver.executor_ids["embed"], 1, size_bytes, 300 * MIB))
    while not driver.killed_names and driver.now_s < 10:
        driver.advance_time(0.1)

    assert driver.killed_names == ["decode"]


@pytest.mark.parametrize(
    ("weights_mib", "increase_count", "is_replaced"),
    [(440, 12, True), (440, 3, False), (200, 12, False)],
    ids=["leak that would fill the worker", "growth with the batches", "leak that fits"],
)
def test_model_is_replaced_before_its_leak_takes_the_free_memory(
    weights_mib, increase_count, is_replaced
):
    driver = WorkerDriver(STAGES, ["embed", "write"], {"embed": weights_mib * MIB})
    for index in range(increase_count + 1):
        driver.transfer_rows(driver.offer_rows(1, KIB), 1, position=1, path=(2 * index,))
        driver.finish_task("embed", weights_mib * MIB + 24 * MIB * index // increase_count)

    assert driver.killed_names == ["embed"] * is_replaced
    assert not driver.get_peer_results()
