"""Executors that only wait do not keep the memory that a later stage needs."""

import math

import pytest

from headrace.protocol.messages.control import GrantLease
from headrace.protocol.messages.executor import RunTask
from headrace.protocol.messages.job import InputRecord, StageSpec
from headrace.protocol.status_cell import ExecutorStatus
from headrace.units import KIB, MIB
from headrace.worker.commands import GrantAllocation
from headrace.worker.events import TICK_INTERVAL_S
from tests.support.worker_driver import WorkerDriver

STAGES = [
    StageSpec(name="decode", kind="flat_map"),
    StageSpec(name="embed", kind="map_batches", resources={"model": 1}),
    StageSpec(name="write", kind="write"),
]


def start_waiting_decoders():
    """Return a worker of two cores with four or more decoders, whose calls wait."""
    driver = WorkerDriver(STAGES, None, {"decode": 30 * MIB})
    driver.send_event(GrantLease("run", [InputRecord(i, str(i), "", b"row") for i in range(40)]))
    driver.finish_task("decode")
    while len(names := [name for name in driver.executor_ids if "decode" in name]) < 4:
        assert driver.now_s < 5
        driver.statuses |= dict.fromkeys(names, ExecutorStatus(2, 0, row_count=1))
        driver.advance_time(TICK_INTERVAL_S)
    driver.transfer_rows(driver.offer_rows(1, KIB), 1, position=100)
    assert driver.list_messages(RunTask)[-1].segments[0].attempt_id == 1
    driver.statuses["embed"] = ExecutorStatus(1, 0, 1, row_count=1)
    return driver


@pytest.mark.parametrize("reserve_mib", [0, 40])
def test_overdue_request_of_a_model_stops_a_surplus_decoder(reserve_mib):
    driver = start_waiting_decoders()
    surplus_names = [name for name in driver.executor_ids if "decode" in name][2:]
    if reserve_mib:
        library_reserve = driver.state._grants.library_reserve
        library_reserve.add_library(driver.state._pools[1].executors[0], reserve_mib * MIB)

    driver.request_heap("embed", 20 * MIB, 5 * MIB)
    driver.advance_time(4.5)
    assert not driver.killed_names
    driver.advance_time(1)

    [killed_name] = driver.killed_names
    assert killed_name in surplus_names
    assert driver.list_messages(GrantAllocation)


def test_only_as_many_decoders_are_stopped_as_the_request_needs():
    driver = start_waiting_decoders()

    driver.request_heap("embed", 60 * MIB, 50 * MIB)
    decoder_bytes = driver.state.ledger.get_heap(driver.executor_ids["decode"])
    driver.advance_time(8)

    stage_names = [name.partition("/")[0] for name in driver.killed_names]
    assert stage_names == ["decode"] * math.ceil(50 * MIB / decoder_bytes)
    assert driver.list_messages(GrantAllocation)
