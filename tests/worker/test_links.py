"""Which attempts end when a link closes."""

import pytest

from headrace.protocol.messages.control import Peer
from headrace.protocol.messages.job import InputRecord
from headrace.protocol.messages.peer import RequestCredit, SettleAttempts, Transfer
from headrace.protocol.messages.segment import Segment
from headrace.worker.commands import CloseLink, SendToPeer
from headrace.worker.exchange.links import Link, LinkTable
from headrace.worker.exchange.transfers import Receiver


@pytest.mark.parametrize(
    ("transferred_ids", "is_lost"), [(None, True), ([], False), ([2], False), ([1], True)]
)
def test_released_attempt_depends_on_a_second_link_only_until_its_credit_is_answered(
    pools, transferred_ids, is_lost
):
    context, flow = pools[1].context, pools[1].flow
    flow.attempts[1].record = InputRecord(1, "input", "", b"")
    links = LinkTable(context, flow, frozenset(range(3)))
    links.links = {key: Link(key, None, 0.0, Peer("helper", "")) for key in (1, 2)}
    first, second = links.links.values()
    links.attach_attempt(first, flow.attempts[1])
    receiver = Receiver(context, flow, links, pools)
    receiver.add_request(second, RequestCredit(1, 1, 1000, is_required=True))
    receiver.grant_credit()
    [credit_id] = second.granted_credits

    links.handle_result(first, SettleAttempts([1], "released"))
    if transferred_ids is not None:
        segments = [Segment(key, key, "input", (0,), 1, 0, 0) for key in transferred_ids]
        writers = dict.fromkeys(transferred_ids, context.peer)
        receiver.accept_transfer(second, Transfer(credit_id, segments, writers))
    links.handle_close(second.link_id)

    assert (1 not in flow.attempts) == is_lost


def test_attempt_is_released_only_after_an_unused_link_to_its_owner_has_closed(pools):
    context, flow, owner = pools[1].context, pools[1].flow, Peer("owner", "")
    flow.attempts[1].writer = owner
    links = LinkTable(context, flow, frozenset(range(3)))
    links.links = {1: Link(1, None, 0.0, owner), 2: Link(2, "owner", 0.0, owner)}
    links.attach_attempt(links.links[1], flow.attempts[1])
    context.now_s = 10.0

    links.handle_tick(())
    links.release_attempts([])
    assert context.commands == [CloseLink(2)]

    links.handle_close(2)
    links.release_attempts([])
    assert context.commands[1:] == [SendToPeer(1, SettleAttempts([1], "released"))]
