"""When a worker asks its peers for parts, and when it stops its own parts for them."""

import pytest

from headrace.protocol.messages import control, peer
from headrace.protocol.messages.executor import RunTask, ShareTask
from headrace.protocol.messages.job import StageSpec
from headrace.units import KIB
from headrace.worker import events
from tests.support.worker_driver import OTHER_PEER, OWN_PEER, WorkerDriver

STAGES = [
    StageSpec(name="fetch", kind="fetch"),
    StageSpec(name="decode", kind="flat_map", is_splittable=True, resources={"model": 1}),
    StageSpec(name="write", kind="write"),
]
DECODER_LINK_ID = 7
DECODER_PEER = control.Peer("decoder", "decoder")


@pytest.fixture
def driver():
    """A worker without inputs that can run one part, and has a link to `DECODER_PEER`."""
    driver = WorkerDriver(STAGES, None)
    driver.send_event(events.LinkOpened(DECODER_LINK_ID, None))
    hello = peer.Hello("run", DECODER_PEER, frozenset({0, 1, 2}))
    driver.send_event(events.PeerMessageReceived(DECODER_LINK_ID, hello))
    return driver


def start_part(driver):
    driver.transfer_rows(driver.offer_rows(1, KIB), attempt_id=1, position=1, path=(0,))
    [task] = driver.list_messages(RunTask)
    return task


def test_idle_worker_repeats_its_request_until_it_has_a_part(driver):
    driver.advance_time(0.3)
    assert driver.list_messages(peer.RequestParts) == [peer.RequestParts(1)]
    driver.advance_time(0.5)
    assert len(driver.list_messages(peer.RequestParts)) == 2

    start_part(driver)
    driver.advance_time(2)

    assert len(driver.list_messages(peer.RequestParts)) == 2


def test_worker_that_awaits_an_offered_part_sends_no_request(driver):
    assert driver.offer_rows(1, KIB)

    driver.advance_time(0.3)

    assert not driver.list_messages(peer.RequestParts)


@pytest.mark.parametrize("is_assigned", [True, False])
def test_part_is_shared_once_on_the_request_of_an_assigned_peer(driver, is_assigned):
    peers = [OTHER_PEER, *[DECODER_PEER] * is_assigned]
    driver.send_event(control.AssignPeers("run", peers, OWN_PEER, False))
    task = start_part(driver)
    driver.advance_time(1)
    assert not driver.list_messages(ShareTask)

    for _ in range(2):
        driver.send_event(events.PeerMessageReceived(DECODER_LINK_ID, peer.RequestParts(1)))

    assert driver.list_messages(ShareTask) == [ShareTask(task.task_id)] * is_assigned
