"""Links to other workers, and what becomes of attempts when one is lost.

Each worker remembers which links carried an attempt's rows. When the attempt ends on one worker,
the result is flooded over those links, so it reaches the owner and every worker that holds rows.
When a link is lost, both ends settle its attempts with a `LINK_LOST` failure. The owner returns
those inputs to the coordinator, because one of them may have killed the peer.

A peer releases an attempt as soon as it has sent back all its results, so its loss ends only the
attempts of which it holds rows.

A silent link is not yet lost: after a short partition, TCP delivers everything. It is closed when
the coordinator has lost the peer too, or after `MAX_PARTITIONED_INTERVALS`.
"""

import math
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from headrace.protocol.messages.control import Peer
from headrace.protocol.messages.peer import (
    LINK_LOST,
    AttemptResult,
    ExpediteOffer,
    Hello,
    RequestCredit,
    SettleAttempts,
)
from headrace.worker.commands import CloseLink, DialPeer, SendToPeer
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.dataflow import Dataflow, Destination
from headrace.worker.execution.pools.executor_state import ExecutorState

_REDIAL_DELAY_S = 0.25
_MAX_UNUSED_S = 1.0


class Credit(NamedTuple):
    """An arena block that is reserved for one transfer."""

    request: RequestCredit
    offset: int


@dataclass(slots=True, eq=False)
class Link:
    link_id: int
    dialed_worker_id: str | None
    last_transfer_s: float
    # Known once the peer's `Hello` has arrived.
    peer: Peer | None = None
    stage_indexes: frozenset[int] = frozenset()
    is_closing: bool = False
    attempt_ids: set[int] = field(default_factory=set)
    # Unanswered requests, by stage index, in each direction.
    sent_requests: defaultdict[int, list[RequestCredit]] = field(
        default_factory=lambda: defaultdict(list)
    )
    received_requests: defaultdict[int, deque[RequestCredit]] = field(
        default_factory=lambda: defaultdict(deque)
    )
    # By stage index: when `ExpediteOffer` was sent, until the next answer for that stage.
    expedite_times_s: dict[int, float] = field(default_factory=dict)
    # The stages for which it has been received.
    expedited_indexes: set[int] = field(default_factory=set)
    granted_credits: dict[int, Credit] = field(default_factory=dict)
    # By the id of each attempt that is attached only because its last rows may arrive here: the
    # credits with which they could.
    awaited_credit_ids: dict[int, set[int]] = field(default_factory=dict)
    # When the peer last spent or returned a credit, or got one while it had none.
    credit_activity_s: float = 0.0


class LinkTable:
    def __init__(self, context: RunContext, flow: Dataflow, stage_indexes: frozenset[int]) -> None:
        self._context = context
        self._flow = flow
        self._stage_indexes = stage_indexes
        self.links: dict[int, Link] = {}
        self.assigned_peers: list[Peer] = []
        self.unreachable_worker_ids: set[str] = set()
        self.blocking_worker_ids: set[str] = set()
        self.silent_worker_ids: set[str] = set()
        # By worker id. Infinite while a dial is in progress.
        self._next_dial_s: dict[str, float] = {}
        # The workers whose last dial has failed.
        self._failed_dial_ids: set[str] = set()
        # When an expedited offer last got credit.
        self.expedited_grant_s = -math.inf
        flow.settle_listeners.append(self.detach_attempts)
        flow.find_relay = self.find_relay

    def find_relay(self, host: Peer, skipped_indexes: Sequence[int]) -> Destination | None:
        """If `host` is unreachable, return a peer's stage that forwards segments without rows.

        It is one of `skipped_indexes` that this worker lacks, so the index grows with each hop.
        Failing that, it is one that this worker has no share of.
        """
        if host.worker_id not in self._failed_dial_ids or self.connect_peer(host):
            return None
        limits = self._context.call_shares.limits
        indexes = [index for index in reversed(skipped_indexes) if index not in self._stage_indexes]
        indexes += [index for index in reversed(skipped_indexes) if limits.get(index) == 0]
        # Without rows to offer, nothing else would dial the peers.
        relays = (
            Destination(peer.worker_id, peer.address, index)
            for index in indexes
            for peer in self.assigned_peers
            if (link := self.connect_peer(peer)) and index in link.stage_indexes
        )
        return next(relays, None)

    def connect_peer(self, peer: Peer) -> Link | None:
        """Return a link to `peer`, or start opening one."""
        for link in self.links.values():
            if link.peer == peer and not link.is_closing:
                return link
        if self._context.now_s >= self._next_dial_s.get(peer.worker_id, 0.0):
            self._next_dial_s[peer.worker_id] = math.inf
            self._context.emit(DialPeer(peer))
        return None

    def expedite_offers(self, waiting_indexes: Collection[int]) -> None:
        """Ask the peers to take the rows that must leave, if `waiting_indexes` are not upstream.

        A peer that returns rows stops when this worker takes none, so its queue would stay full.
        """
        is_ancestor = self._context.tree.is_ancestor
        for link in self.links.values():
            for index, requests in link.sent_requests.items():
                if (
                    index not in link.expedite_times_s
                    and any(r.is_required or index not in self._stage_indexes for r in requests)
                    and not all(is_ancestor(other, index) for other in waiting_indexes)
                ):
                    link.expedite_times_s[index] = self._context.now_s
                    self._context.emit(SendToPeer(link.link_id, ExpediteOffer(index)))

    def handle_open(self, link_id: int, dialed_worker_id: str | None) -> None:
        self.links[link_id] = Link(link_id, dialed_worker_id, self._context.now_s)
        hello = Hello(self._context.run_id, self._context.peer, self._stage_indexes)
        self._context.emit(SendToPeer(link_id, hello))

    def handle_hello(self, link: Link, hello: Hello) -> None:
        # A restarted worker may listen on the address of the one that was dialed.
        is_expected_peer = link.dialed_worker_id in (None, hello.peer.worker_id)
        if hello.run_id == self._context.run_id and is_expected_peer:
            link.peer, link.stage_indexes = hello.peer, hello.stage_indexes
            self._failed_dial_ids.discard(hello.peer.worker_id)
            if link.dialed_worker_id is not None:
                self._next_dial_s[link.dialed_worker_id] = self._context.now_s
        else:
            self.close_link(link)

    def handle_dial_failure(self, worker_id: str) -> None:
        self._next_dial_s[worker_id] = self._context.now_s + _REDIAL_DELAY_S
        self.unreachable_worker_ids.add(worker_id)
        self._failed_dial_ids.add(worker_id)
        if any(peer.worker_id == worker_id and rows for peer, rows in self._flow.outboxes.items()):
            self.blocking_worker_ids.add(worker_id)
        self._abandon_outbox(worker_id)

    def close_link(self, link: Link) -> None:
        if not link.is_closing:
            link.is_closing = True
            self._context.emit(CloseLink(link.link_id))

    def close_silent_links(self, lost_worker_ids: list[str]) -> None:
        worker_ids = self.silent_worker_ids.intersection(lost_worker_ids)
        for link in self.links.values():
            if link.peer and link.peer.worker_id in worker_ids:
                self.close_link(link)

    def handle_close(self, link_id: int) -> None:
        link = self.links.pop(link_id)
        for credit in link.granted_credits.values():
            self._context.ledger.arena.release(credit.offset)
        if link.peer is not None:
            failure = replace(LINK_LOST, worker_id=link.peer.worker_id)
            self._flow.settle_attempts(sorted(link.attempt_ids), failure)
        if link.dialed_worker_id is not None:
            self._next_dial_s[link.dialed_worker_id] = self._context.now_s + _REDIAL_DELAY_S
            if link.peer is None:
                self._abandon_outbox(link.dialed_worker_id)

    def attach_attempt(self, link: Link, attempt: Attempt) -> None:
        link.awaited_credit_ids.pop(attempt.attempt_id, None)
        if attempt.attempt_id not in link.attempt_ids:
            link.attempt_ids.add(attempt.attempt_id)
            attempt.link_ids += (link.link_id,)

    def detach_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        """Send `result` on the attempts' links, including the one on which it may have arrived.

        That echo follows any rows that were already on their way, and so removes them too.
        """
        ids_by_link: defaultdict[tuple[int, AttemptResult], list[int]] = defaultdict(list)
        for attempt in attempts:
            for link_id in attempt.link_ids:
                ids_by_link[link_id, attempt.failure or result].append(attempt.attempt_id)
            attempt.link_ids = ()
        for (link_id, sent_result), attempt_ids in ids_by_link.items():
            if link := self.links.get(link_id):
                link.attempt_ids.difference_update(attempt_ids)
                self._context.emit(SendToPeer(link_id, SettleAttempts(attempt_ids, sent_result)))

    def release_attempts(self, executors: Iterable[ExecutorState]) -> None:
        """Leave the attempts of others that have no rows here, without ending them elsewhere."""
        flow = self._flow
        # The peer may have just granted credit on a closing link, and would take the released
        # attempts for lost with that link.
        closing_peers = {link.peer for link in self.links.values() if link.is_closing}
        # With an unspent credit, more rows of any attempt may be on their way.
        idle_links = [
            link
            for link in self.links.values()
            if not (link.granted_credits or link.peer in closing_peers)
        ]
        linked_ids = {key for link in idle_links for key in link.attempt_ids}
        if attempt_ids := {key for key in linked_ids if self._may_release(flow.attempts[key])}:
            attempt_ids.difference_update([s.attempt_id for s in flow.iterate_segments(executors)])
            flow.settle_attempts(sorted(attempt_ids), "released")

    def handle_result(self, link: Link, message: SettleAttempts) -> None:
        attempt_ids = [key for key in message.attempt_ids if key in link.attempt_ids]
        if message.result != "released":
            self._flow.settle_attempts(attempt_ids, message.result)
            return
        for attempt in map(self._flow.attempts.__getitem__, attempt_ids):
            # Its last rows may still be on a second link, and would be lost with that.
            for other in self.links.values():
                has_credit = other is not link and other.peer == link.peer and other.granted_credits
                key = attempt.attempt_id
                if has_credit and (key in other.awaited_credit_ids or key not in other.attempt_ids):
                    self.attach_attempt(other, attempt)
                    other.awaited_credit_ids[key] = set(other.granted_credits)
            self._remove_attempt(link, attempt)

    def finish_credit(self, link: Link, credit_id: int) -> None:
        """Detach the attempts whose last rows have not come, because the peer may close `link`."""
        for attempt_id, credit_ids in list(link.awaited_credit_ids.items()):
            credit_ids.discard(credit_id)
            if not credit_ids:
                del link.awaited_credit_ids[attempt_id]
                if attempt_id in link.attempt_ids:
                    self._remove_attempt(link, self._flow.attempts[attempt_id])

    def handle_tick(self, silent_link_ids: tuple[int, ...]) -> None:
        """Note the silent peers, and close the dialed links that neither end needs any more."""
        silent_peers = [self.links[link_id].peer for link_id in silent_link_ids]
        self.silent_worker_ids = {peer.worker_id for peer in silent_peers if peer}
        now_s = self._context.now_s
        self._next_dial_s = {
            key: due_s for key, due_s in self._next_dial_s.items() if due_s > now_s
        }
        for link in self.links.values():
            if (
                link.dialed_worker_id is not None
                and link.peer not in self.assigned_peers
                and not (link.attempt_ids or link.granted_credits)
                and self._context.now_s - link.last_transfer_s > _MAX_UNUSED_S
            ):
                self.close_link(link)

    def _remove_attempt(self, link: Link, attempt: Attempt) -> None:
        link.attempt_ids.remove(attempt.attempt_id)
        attempt.link_ids = tuple(key for key in attempt.link_ids if key != link.link_id)
        if not (attempt.record or attempt.link_ids):  # Nothing could tell it of its end.
            self._flow.settle_attempts([attempt.attempt_id], "retry")

    def _may_release(self, attempt: Attempt) -> bool:
        """An attempt stays if this worker connects others, which would miss each other's result."""
        hosts = (attempt.writer, *(attempt.hosts or {}).values())
        if attempt.record or self._context.peer in hosts:
            return False
        links = [self.links[key] for key in attempt.link_ids if key in self.links]
        has_credit = any(link.granted_credits for link in links)
        return len({link.peer for link in links}) == 1 and not has_credit

    def _abandon_outbox(self, worker_id: str) -> None:
        for peer, outbox in list(self._flow.outboxes.items()):
            if peer.worker_id == worker_id:
                attempts = [self._flow.attempts[segment.attempt_id] for segment in outbox]
                # A retry would have the same hosts, so the coordinator must choose again.
                routed_ids = [a.attempt_id for a in attempts if a.options and a.options.hosts]
                self._flow.settle_attempts(routed_ids, replace(LINK_LOST, worker_id=worker_id))
                self._flow.settle_attempts([attempt.attempt_id for attempt in attempts], "retry")
