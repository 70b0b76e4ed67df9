"""Which offers of rows a worker accepts."""

from headrace.protocol.messages.control import Peer
from headrace.protocol.messages.peer import RequestCredit
from headrace.protocol.messages.segment import Segment
from headrace.worker.exchange.links import Link, LinkTable
from headrace.worker.exchange.transfers import Receiver


def test_stage_with_enough_rows_accepts_only_the_offer_that_requires_it(pools):
    context, flow = pools[1].context, pools[1].flow
    links = LinkTable(context, flow, frozenset(range(3)))
    links.links = {key: Link(key, None, 0.0, Peer(str(key), "")) for key in (1, 2)}
    receiver = Receiver(context, flow, links, pools)
    pools[1].queue.extend([Segment(1, 1, "input", (0,), 100, 0, 0)])
    optional, required = (RequestCredit(1, 10, 1000, is_required=each) for each in (False, True))
    for link_id, request in [(1, optional), (2, optional), (2, required)]:
        receiver.add_request(links.links[link_id], request)

    for _ in range(3):
        receiver.grant_credit()

    assert [command.message.request for command in context.commands] == [required]
