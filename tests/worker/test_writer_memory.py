"""What a worker does when its writer lacks memory for the large rows of a peer."""

import pytest

from headrace.protocol.messages.control import GrantLease
from headrace.protocol.messages.executor import (
    BundleWritten,
    CloseBundle,
    EmitBlock,
    GrantBlock,
    RequestBlock,
    RunTask,
)
from headrace.protocol.messages.job import InputRecord, StageSpec
from headrace.protocol.messages.peer import GrantCredit, RefuseCredit, ReturnCredit
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import BLOCKED, ExecutorStatus
from headrace.table.writing.bundles import build_bundle
from headrace.units import MIB
from headrace.worker.commands import GrantAllocation
from headrace.worker.events import MemoryMeasured
from tests.support.worker_driver import WorkerDriver

STAGES = [
    StageSpec(name="decode", kind="flat_map"),
    StageSpec(name="embed", kind="map_batches"),
    StageSpec(name="write", kind="write"),
]
ROW_BYTES = 40 * MIB


def send_row(driver, attempt_id, position):
    driver.transfer_rows(driver.offer_rows(2, ROW_BYTES), attempt_id, position)


def list_dispatched_attempts(driver):
    return [task.segments[0].attempt_id for task in driver.list_messages(RunTask)]


def stall_writer(driver, attempt_id, shortfall_bytes=20 * MIB):
    """Return the result of an attempt for whose row the writer lacks `shortfall_bytes`."""
    driver.request_heap("write", 100 * MIB, shortfall_bytes)
    driver.advance_time(1)
    return driver.get_peer_results().get(attempt_id)


@pytest.fixture
def driver():
    """A worker that only writes, and whose writer has lacked memory for position 0."""
    driver = WorkerDriver(STAGES, ["write"])
    send_row(driver, 1, position=0)
    assert stall_writer(driver, 1) == "retry"
    driver.advance_time(150)  # The writer's peak expires, which would delay a second row.
    driver.messages.clear()
    return driver


def test_retried_input_is_written_between_the_uploads_of_other_large_rows(driver):
    send_row(driver, 2, position=1)
    send_row(driver, 3, position=0)
    driver.finish_task("write")
    assert list_dispatched_attempts(driver) == [2]
    assert len(driver.list_messages(CloseBundle)) == 1

    driver.send_executor_message("write", BundleWritten(build_bundle({1: "id"}, {}, None), [2]))
    send_row(driver, 4, position=2)
    driver.finish_task("write")
    assert list_dispatched_attempts(driver) == [2, 3]

    driver.send_executor_message("write", BundleWritten(build_bundle({0: "id"}, {}, None), [3]))
    assert list_dispatched_attempts(driver) == [2, 3, 4]


def test_queued_row_of_another_input_is_dropped_for_the_retried_input(driver):
    send_row(driver, 2, position=0)
    send_row(driver, 3, position=1)

    assert stall_writer(driver, 2) is None

    assert driver.get_peer_results() == {3: "retry"}
    assert driver.list_messages(GrantAllocation)


def test_block_of_a_transfer_in_flight_is_not_charged_to_the_retried_input(driver):
    send_row(driver, 2, position=0)
    grant = driver.offer_rows(2, ROW_BYTES)

    assert stall_writer(driver, 2) is None
    driver.transfer_rows(grant, 3, position=1)
    driver.advance_time(1)

    assert driver.get_peer_results() == {3: "retry"}
    assert driver.list_messages(GrantAllocation)


def test_first_attempt_in_a_shared_writer_gets_no_failure():
    driver = WorkerDriver(STAGES, ["write"])
    send_row(driver, 1, position=0)

    assert stall_writer(driver, 1, shortfall_bytes=90 * MIB) == "retry"


@pytest.mark.parametrize("shortfall_mib", [20, 90])
def test_input_that_does_not_fit_the_writer_alone_fails(driver, shortfall_mib):
    for attempt_id in (2, 3):
        send_row(driver, attempt_id, position=0)
        if (result := stall_writer(driver, attempt_id, shortfall_mib * MIB)) != "retry":
            break

    assert result.error_type == "MemoryBudgetExceeded"


def set_writer_heap(driver, heap_bytes):
    driver.send_event(MemoryMeasured(0, 0, {driver.executor_ids["write"]: heap_bytes}))


def fill_writer(driver, attempt_id, path=()):
    """Leave the writer idle after a row of position 0, with no room for another row."""
    driver.transfer_rows(driver.offer_rows(2, ROW_BYTES), attempt_id, 0, path)
    driver.advance_time(1)
    driver.finish_task("write")
    set_writer_heap(driver, driver.state.ledger.capacity_bytes - ROW_BYTES // 2)
    driver.messages.clear()


@pytest.mark.parametrize("is_heap_freed", [True, False])
def test_offer_waits_for_the_upload_of_a_full_writer(is_heap_freed):
    driver = WorkerDriver(STAGES, ["write"])
    fill_writer(driver, 1)

    assert driver.offer_rows(2, ROW_BYTES) is None
    assert not driver.list_messages(RefuseCredit) and not driver.killed_names
    if is_heap_freed:
        set_writer_heap(driver, MIB)
    driver.send_executor_message("write", BundleWritten(build_bundle({0: "id"}, {}, None), [1]))

    assert len(driver.list_messages(GrantCredit)) == 1
    assert driver.killed_names == ([] if is_heap_freed else ["write"])
    assert not driver.get_peer_results()


def test_offer_is_refused_after_a_partial_input_has_filled_three_writers():
    driver = WorkerDriver(STAGES, ["write"])
    for attempt_id in (1, 2):
        fill_writer(driver, attempt_id, path=(0,))
        grant = driver.offer_rows(2, ROW_BYTES)
        assert driver.get_peer_results() == {attempt_id: "retry"}
        driver.send_peer_message(ReturnCredit(grant.credit_id))
    fill_writer(driver, 3, path=(0,))

    assert driver.offer_rows(2, ROW_BYTES) is None

    assert len(driver.list_messages(RefuseCredit)) == 1


def test_offer_that_exceeds_the_budget_is_refused_without_replacing_the_writer():
    driver = WorkerDriver(STAGES, ["write"])
    fill_writer(driver, 1)

    assert driver.offer_rows(2, 512 * MIB) is None

    assert len(driver.list_messages(RefuseCredit)) == 1
    assert not driver.killed_names


def start_round_trip():
    """Return a worker whose decoded row awaits the peer, and whose writer lacks memory."""
    driver = WorkerDriver(STAGES, ["decode", "write"])
    driver.send_event(GrantLease("run", [InputRecord(0, "input", "", b"row")]))
    [attempt_id] = list_dispatched_attempts(driver)
    driver.send_executor_message("decode", RequestBlock(ROW_BYTES))
    [offset] = [grant.offset for grant in driver.list_messages(GrantBlock)]
    segment = Segment(attempt_id, 0, "input", (0,), 1, offset, ROW_BYTES, offset)
    driver.send_executor_message("decode", EmitBlock([segment], returns_block=True))
    driver.statuses["decode"] = ExecutorStatus(1, BLOCKED, attempt_id)
    send_row(driver, 1, position=1)
    driver.request_heap("write", 100 * MIB, 20 * MIB)
    return driver


@pytest.mark.parametrize("has_offer", [False, True])
def test_writer_gets_memory_within_3_s_only_if_the_peer_awaits_its_credit(has_offer):
    driver = start_round_trip()
    if has_offer:
        assert driver.offer_rows(2, ROW_BYTES) is None

    driver.advance_time(3)

    assert bool(driver.list_messages(GrantAllocation)) == has_offer
    assert not driver.get_peer_results()


def test_large_row_waits_while_the_writer_may_need_its_memory():
    driver = WorkerDriver(STAGES, ["write"])
    send_row(driver, 1, position=0)
    assert stall_writer(driver, 1) == "retry"
    grant = driver.offer_rows(2, ROW_BYTES)

    assert driver.offer_rows(2, ROW_BYTES) is None
    driver.transfer_rows(grant, 2, position=0)
    driver.advance_time(1)
    assert len(driver.list_messages(GrantCredit)) == 2

    driver.finish_task("write")
    assert len(driver.list_messages(GrantCredit)) == 3
