"""A worker with an idle core asks its peers for the rest of their running parts.

Each stop of a part costs a request and a keyframe, so a part stops only for a core that no queued
part has reached. See journal/archive-efficiency.md.
"""

import math

from headrace.protocol.messages.peer import RequestParts
from headrace.worker.commands import SendToPeer
from headrace.worker.context import RunContext
from headrace.worker.exchange.links import Link, LinkTable
from headrace.worker.exchange.transfers import Receiver
from headrace.worker.execution.pools.pool import Pool
from headrace.worker.execution.pools.row_pool import RowPool

_REPEAT_INTERVAL_S = 0.5


class PartRequests:
    def __init__(
        self, context: RunContext, links: LinkTable, pools: list[Pool], receiver: Receiver
    ) -> None:
        self._context = context
        self._links = links
        self._receiver = receiver
        # The rows of the first stage do not move between workers.
        self._pools = [pool for pool in pools if isinstance(pool, RowPool) and pool.split_index]
        self._next_request_s = -math.inf

    @property
    def has_idle_core(self) -> bool:
        return self._context.is_out_of_inputs and any(
            pool.idle_core_count and not pool.queue and pool.split_index == pool.stage_index
            for pool in self._pools
        )

    def handle_tick(self) -> None:
        if any(pool.has_shareable_tasks for pool in self._pools):
            for peer in self._links.assigned_peers:
                self._links.connect_peer(peer)  # An idle peer has no reason to dial.
        if self._context.now_s < self._next_request_s:
            return
        for pool in filter(self._lacks_parts, self._pools):
            self._next_request_s = self._context.now_s + _REPEAT_INTERVAL_S
            for link in self._links.links.values():
                if pool.stage_index in link.stage_indexes and not link.is_closing:
                    self._context.emit(SendToPeer(link.link_id, RequestParts(pool.stage_index)))

    def handle_request(self, link: Link, request: RequestParts) -> None:
        """Only an assigned peer would be offered the new parts."""
        for pool in self._pools if link.peer in self._links.assigned_peers else ():
            if pool.split_index == request.stage_index:
                pool.share_tasks()

    def _lacks_parts(self, pool: RowPool) -> bool:
        if pool.split_index != pool.stage_index or pool.queue or not pool.is_ending:
            return False
        links = self._links.links.values()
        credits = (credit for link in links for credit in link.granted_credits.values())
        is_awaited = any(credit.request.stage_index == pool.stage_index for credit in credits)
        return (
            pool.idle_core_count > 0
            and not is_awaited
            and self._receiver.get_deficit_rows(pool) > 0
        )
