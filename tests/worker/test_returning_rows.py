"""Rows that must leave a full worker, for a peer that waits to return earlier ones."""

from headrace.protocol.messages import peer
from headrace.protocol.messages.control import GrantLease
from headrace.protocol.messages.executor import EmitBlock, GrantBlock, RequestBlock, RunTask
from headrace.protocol.messages.job import InputRecord, StageSpec
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import BLOCKED, ExecutorStatus
from headrace.units import MIB
from headrace.worker.commands import GrantAllocation
from headrace.worker.events import LinkClosed, LinkOpened, MemoryMeasured, TransferFinished
from tests.support.worker_driver import LINK_ID, OTHER_PEER, WorkerDriver

STAGES = [
    StageSpec(name="decode", kind="flat_map"),
    StageSpec(name="embed", kind="map", resources={"model": 1}),
    StageSpec(name="write", kind="write"),
]
ROW_BYTES = 40 * MIB


def emit_row(driver, index):
    """Let the decoder emit a row, and wait for the block of its next one."""
    attempt_id = driver.list_messages(RunTask)[0].segments[0].attempt_id
    offset = driver.list_messages(GrantBlock)[-1].offset
    segment = Segment(attempt_id, 0, "input", (2 * index,), 1, offset, ROW_BYTES, offset)
    driver.send_executor_message("decode", EmitBlock([segment], returns_block=True))
    driver.statuses["decode"] = ExecutorStatus(index + 1, BLOCKED, attempt_id)


def start_decoder():
    driver = WorkerDriver(STAGES, ["decode", "write"])
    driver.send_event(LinkClosed(LINK_ID))
    driver.send_event(LinkOpened(LINK_ID, "other"))
    driver.send_peer_message(peer.Hello("run", OTHER_PEER, frozenset([1])))
    driver.send_event(GrantLease("run", [InputRecord(0, "input", "", b"row")]))
    driver.send_executor_message("decode", RequestBlock(ROW_BYTES))
    emit_row(driver, 0)
    return driver


def accept_row(driver):
    driver.send_peer_message(peer.GrantCredit(driver.list_messages(peer.RequestCredit)[-1], 1, 1))
    driver.send_event(TransferFinished(driver.transfer_ids[-1]))


def test_offer_is_expedited_for_the_writer_and_no_input_restarts():
    driver = start_decoder()
    driver.transfer_rows(driver.offer_rows(2, ROW_BYTES), 1, position=1)
    driver.request_heap("write", 100 * MIB, 20 * MIB)
    assert driver.offer_rows(2, ROW_BYTES) is None

    driver.advance_time(1.5)
    assert driver.list_messages(peer.ExpediteOffer) == [peer.ExpediteOffer(1)]
    accept_row(driver)

    assert driver.list_messages(GrantAllocation)
    assert not (driver.killed_names or driver.get_peer_results())


def test_denied_offer_gets_the_memory_of_an_expedited_row_before_the_decoder():
    driver = start_decoder()
    ledger, decoder_id = driver.state.ledger, driver.executor_ids["decode"]
    heap_bytes = ledger.get_heap(decoder_id) + ledger.available_bytes - ROW_BYTES // 2
    driver.send_event(MemoryMeasured(0, 0, {decoder_id: heap_bytes}))
    driver.send_executor_message("decode", RequestBlock(ROW_BYTES))
    assert driver.offer_rows(2, ROW_BYTES) is None

    driver.advance_time(1.5)
    assert driver.list_messages(peer.ExpediteOffer) == [peer.ExpediteOffer(1)]
    accept_row(driver)

    assert len(driver.list_messages(peer.GrantCredit)) == 1
    assert not (driver.killed_names or driver.get_peer_results())


def test_decoder_that_lacks_memory_itself_expedites_no_offer():
    driver = start_decoder()
    driver.request_heap("decode", 100 * MIB, 20 * MIB)

    driver.advance_time(1.5)

    assert not driver.list_messages(peer.ExpediteOffer)


def test_full_queue_takes_one_row_per_expedited_offer_while_they_fit():
    driver = WorkerDriver(STAGES, ["embed"])
    attempt_id = 1
    while grant := driver.offer_rows(1, ROW_BYTES):
        driver.transfer_rows(grant, attempt_id := attempt_id + 1, attempt_id)
    window_count = len(driver.list_messages(peer.GrantCredit))

    for _ in range(20):
        assert driver.offer_rows(1, ROW_BYTES) is None
        driver.send_peer_message(peer.ExpediteOffer(1))
        if (grant_list := driver.list_messages(peer.GrantCredit))[-1] is not grant:
            grant = grant_list[-1]
            driver.transfer_rows(grant, attempt_id := attempt_id + 1, attempt_id)

    assert len(grant_list) > window_count
    assert driver.state.ledger.available_bytes < 2 * ROW_BYTES
    assert not driver.list_messages(peer.RefuseCredit)
