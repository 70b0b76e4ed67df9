"""Moving rows between workers under byte credits.

A sender offers the rows that its own executors do not need soon. A receiver answers an offer only
when it is short of rows, and only after reserving an arena block for them. Rows stay in the
sender's queue until the credit arrives, so local executors always come first.
"""

import math
from collections.abc import Callable
from itertools import chain

from headrace.errors import ProtocolError
from headrace.protocol.messages.control import Peer
from headrace.protocol.messages.peer import (
    GrantCredit,
    RefuseCredit,
    RequestCredit,
    ReturnCredit,
    Transfer,
)
from headrace.protocol.messages.segment import NO_BLOCK
from headrace.units import KIB, MIB
from headrace.worker.commands import SendToPeer, SendTransfer
from headrace.worker.context import RunContext
from headrace.worker.exchange.links import Credit, Link, LinkTable
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.dataflow import Dataflow, Destination
from headrace.worker.execution.attempts.queue import MAX_SEGMENT_COUNT, SegmentQueue
from headrace.worker.execution.grants import LARGE_BYTES
from headrace.worker.execution.pools.pool import Pool

_MAX_TRANSFER_BYTES = 16 * MIB
_MAX_SOURCE_ROW_BYTES = 4 * KIB
_MAX_REQUESTS_PER_LINK = 16
# Credit that a peer has sat on for this long no longer counts as rows that are on their way.
_OVERDUE_CREDIT_S = 0.5
# The share of the rows by which decoders may run ahead that stays, and the share in one offer.
_KEPT_RUN_AHEAD_SHARE, _OFFERED_RUN_AHEAD_SHARE = 1 / 3, 1 / 8


class Sender:
    def __init__(
        self, context: RunContext, flow: Dataflow, links: LinkTable, pools: list[Pool]
    ) -> None:
        self._context = context
        self._flow = flow
        self._links = links
        self._pools = pools
        self._pools_by_index = {pool.stage_index: pool for pool in pools}

    def get_surplus_rows(self, stage_index: int) -> int:
        if stage_index in self._flow.converging_indexes:
            return 0
        queue = self._flow.queues[stage_index]
        pool = self._pools_by_index.get(stage_index)
        if pool and (pool.yields_to_peers or not pool.call_limit):
            return queue.row_count - queue.forwarded_rows
        kept_rows = queue.reserve_rows
        if pool and not pool.is_ending:
            # More than a receiver asks for, or rows would cross in both directions for no gain.
            kept_rows = 2 * max(kept_rows, queue.compute_refill_rows(queue.consumer_count))
        capacity_rows = queue.compute_capacity(self._flow.get_queue_limit(stage_index))
        kept_rows = min(kept_rows, int(capacity_rows / 2))
        return queue.row_count - max(queue.forwarded_rows, kept_rows)

    def compute_offered_rows(self, stage_index: int) -> int:
        """Return the surplus that is worth a transfer.

        While decoders can run ahead, moving a burst of rows would only take CPU time from them.
        """
        surplus_rows = self.get_surplus_rows(stage_index)
        if surplus_rows <= 0 or not (run_ahead_rows := self._get_run_ahead_rows(stage_index)):
            return surplus_rows
        surplus_rows -= int(_KEPT_RUN_AHEAD_SHARE * run_ahead_rows)
        return surplus_rows - surplus_rows % math.ceil(_OFFERED_RUN_AHEAD_SHARE * run_ahead_rows)

    def request_credit(self) -> None:
        write_index = self._context.write_index
        for (worker_id, address, stage_index), outbox in self._flow.outboxes.items():
            is_due = self._is_outbox_due(outbox) if stage_index == write_index else bool(outbox)
            if is_due and (link := self._links.connect_peer(Peer(worker_id, address))):
                self._offer_rows(
                    link, stage_index, outbox, max(1, outbox.row_count), is_outbox=True
                )
        # Inputs that wait for the first stage move by the coordinator's take-back instead.
        for stage_index in range(1, write_index):
            if (surplus_rows := self.compute_offered_rows(stage_index)) > 0:
                queue = self._flow.queues[stage_index]
                for peer in self._links.assigned_peers:
                    link = self._links.connect_peer(peer)
                    if link and stage_index in link.stage_indexes:
                        self._offer_rows(link, stage_index, queue, surplus_rows, is_outbox=False)

    def spend_credit(self, link: Link, grant: GrantCredit) -> None:
        context, request = self._context, grant.request
        if request.stage_index in link.expedite_times_s:
            self._links.expedited_grant_s = context.now_s
        queue = self._close_request(link, request)
        row_count = max(1, queue.row_count + 1)
        if not request.is_required:
            row_count = min(request.row_count, self.get_surplus_rows(request.stage_index))
        if request.stage_index not in (*self._pools_by_index, context.write_index):
            stage_queue = self._flow.queues[request.stage_index]
            stage_queue.set_consumers(grant.batch_rows, 2 * len(self._links.assigned_peers))
        if not (segments := queue.take_for_peer(row_count, request.size_bytes)):
            context.emit(SendToPeer(link.link_id, ReturnCredit(grant.credit_id)))
            return
        transfer = Transfer(grant.credit_id, segments, {})
        for segment in segments:
            attempt = self._flow.attempts[segment.attempt_id]
            if request.stage_index != context.write_index and link.link_id not in attempt.link_ids:
                row = attempt.record.row if attempt.record else attempt.source_row
                if len(row) <= _MAX_SOURCE_ROW_BYTES:
                    transfer.source_rows[attempt.attempt_id] = row
            self._links.attach_attempt(link, attempt)
            transfer.writers[attempt.attempt_id] = attempt.writer
            if attempt.producer_ids or context.admission.unmatched_mask:
                producer_ids = attempt.producer_ids | context.admission.producer_ids
                transfer.producer_ids[attempt.attempt_id] = producer_ids
            if self._flow.reorder_queues:
                transfer.hosts[attempt.attempt_id] = self._flow.host_selector.assign_hosts(attempt)
            if attempt.role != "ordinary":
                transfer.roles[attempt.attempt_id] = attempt.role
            if attempt.options:
                transfer.options[attempt.attempt_id] = attempt.options
            if attempt.table_mask != context.tree.table_mask:
                transfer.table_masks[attempt.attempt_id] = attempt.table_mask
            if attempt.split_options and not segment.path:
                transfer.split_options[attempt.attempt_id] = attempt.split_options
        transfer.sidecars = self._flow.take_sidecars(segments, link.link_id)
        transfer_id = context.generate_id()
        self._flow.outgoing_transfers[transfer_id] = segments
        link.last_transfer_s = context.now_s
        context.emit(SendTransfer(link.link_id, transfer_id, transfer))

    def finish_transfer(self, transfer_id: int) -> None:
        self._flow.release_segments(self._flow.outgoing_transfers.pop(transfer_id))

    def handle_refusal(self, link: Link, refusal: RefuseCredit) -> None:
        request = refusal.request
        queue = self._close_request(link, request)
        if not request.is_required and request.stage_index in self._pools_by_index:
            link.stage_indexes -= {request.stage_index}
        else:
            oversized_ids = [s.attempt_id for s in queue if s.size_bytes >= request.size_bytes]
            self._flow.settle_attempts(oversized_ids, refusal.failure)

    def _get_run_ahead_rows(self, stage_index: int) -> float:
        """Return 0 if its rows must leave at once, as after the start of the last part."""
        pool = self._pools_by_index.get(stage_index)
        if pool is None or pool.is_stalled or not (pool.call_limit and self._context.is_steady):
            return 0.0
        is_last = self._context.is_out_of_inputs and not any(p.queue for p in pool.earlier_pools)
        return 0.0 if is_last else pool.queue.run_ahead_rows

    def _is_outbox_due(self, outbox: SegmentQueue) -> bool:
        is_steady = self._context.is_steady
        is_worker_busy = any(
            pool.queue or (is_steady and any(executor.tasks for executor in pool.executors))
            for pool in self._pools
            if pool.runs_user_code
        )
        has_room = self._flow.get_fill_level(self._context.write_index) < 0.25
        return bool(outbox) and (outbox.is_result_due or not (is_worker_busy and has_room))

    def _offer_rows(
        self, link: Link, stage_index: int, queue: SegmentQueue, rows: int, *, is_outbox: bool
    ) -> None:
        requests = [
            item for item in link.sent_requests[stage_index] if item.is_required == is_outbox
        ]
        if len(requests) >= (2 if is_outbox else _MAX_REQUESTS_PER_LINK):
            return
        rows -= sum([request.row_count for request in requests])
        if rows <= 0 or (head := queue.peek_for_peer()) is None:
            return
        if requests and rows < head.row_count:
            return
        row_bytes = max(1.0, queue.size_bytes / max(1, queue.row_count))
        if not is_outbox:
            step_rows = math.ceil(_OFFERED_RUN_AHEAD_SHARE * self._get_run_ahead_rows(stage_index))
            rows = min(rows, max(queue.batch_rows, int(queue.window_rows / 16), step_rows))
        max_bytes = min(_MAX_TRANSFER_BYTES, self._flow.get_arena_limit() // 32)
        row_count = max(1, head.row_count, min(rows, int(max_bytes / row_bytes)))
        size_bytes = min(max_bytes, math.ceil(1.05 * row_count * row_bytes))
        has_spare_cores = stage_index not in self._pools_by_index or self._context.has_free_cores
        request = RequestCredit(
            stage_index, row_count, max(head.size_bytes, size_bytes), has_spare_cores, is_outbox
        )
        link.sent_requests[stage_index].append(request)
        self._context.emit(SendToPeer(link.link_id, request))

    def _close_request(self, link: Link, request: RequestCredit) -> SegmentQueue:
        """Forget an answered request, and return the queue that it was made for."""
        if request not in link.sent_requests[request.stage_index] or link.peer is None:
            raise ProtocolError(f"the peer answered {request}, which was not sent")
        link.sent_requests[request.stage_index].remove(request)
        link.expedite_times_s.pop(request.stage_index, None)
        if not request.is_required:
            return self._flow.queues[request.stage_index]
        destination = Destination(link.peer.worker_id, link.peer.address, request.stage_index)
        return self._flow.outboxes.get(destination) or SegmentQueue()


class Receiver:
    """Answers the offers of peers.

    Args:
        free_writer_heap: Called with the bytes that an offer lacks, before it is refused.
            It returns whether the writer is about to free them.
    """

    def __init__(
        self,
        context: RunContext,
        flow: Dataflow,
        links: LinkTable,
        pools: list[Pool],
        free_writer_heap: Callable[[int], bool] = lambda _: False,
    ) -> None:
        self._free_writer_heap = free_writer_heap
        self._context = context
        self._flow = flow
        self._links = links
        self._pools = pools

    def add_request(self, link: Link, request: RequestCredit) -> None:
        """Queue a required offer before all optional ones, which a full queue must not accept."""
        requests = link.received_requests[request.stage_index]
        index = (
            sum([item.is_required for item in requests]) if request.is_required else len(requests)
        )
        requests.insert(index, request)

    def expedite_request(self, link: Link, stage_index: int) -> None:
        if link.received_requests.get(stage_index):  # Otherwise the answer is on its way.
            link.expedited_indexes.add(stage_index)

    def get_deficit_rows(self, pool: Pool) -> int:
        flow, stage_index = self._flow, pool.stage_index
        if self._context.is_draining and stage_index not in flow.converging_indexes:
            return int(
                self._context.is_draining_unmatched and self._has_required_offer(stage_index)
            )
        if not (self._context.admission.is_admitted or self._has_required_offer(stage_index)):
            return 0
        if pool.is_throttled or (
            flow.has_overdue_request and stage_index < self._context.write_index
        ):
            return 0
        if not pool.call_limit:
            # Rows that can converge nowhere else must arrive, so that the pool restarts them.
            return int(
                not pool.queue and (pool.is_reordered or self._has_required_offer(stage_index))
            )
        if pool.queue.is_starved:
            return MAX_SEGMENT_COUNT
        if len(pool.queue) > MAX_SEGMENT_COUNT // 2:
            return 0
        if not pool.executors and self._context.now_s < pool.next_start_s:
            return 0  # The rows would take the memory that evicting the pool has freed.
        deficit_rows = max(pool.queue.reserve_rows, pool.get_demand_rows()) - pool.queue.row_count
        if deficit_rows <= 0 and stage_index not in flow.converging_indexes:
            # Local rows could otherwise delay those that no other worker may run until the end.
            return int(self._has_required_offer(stage_index))
        return deficit_rows

    def grant_credit(self) -> None:
        links = self._links.links.values()
        for pool in reversed(self._pools):
            offering = [link for link in links if link.received_requests.get(pool.stage_index)]
            pool.queue.offered_rows = sum(
                [r.row_count for link in offering for r in link.received_requests[pool.stage_index]]
            )
            if offering:
                self._fill_deficit(pool, offering, self.get_deficit_rows(pool))
            for link in offering:
                if pool.stage_index in link.expedited_indexes and self._may_exceed_window(
                    link, pool
                ):
                    self._answer_next_request(link, pool)
            if any(self._is_supplier(link, pool.stage_index) for link in offering):
                pool.queue.supplied_until_s = self._context.now_s + _OVERDUE_CREDIT_S

    def get_credit(self, link: Link, credit_id: int, size_bytes: int) -> Credit:
        credit = link.granted_credits.get(credit_id)
        if credit is None or size_bytes > credit.request.size_bytes:
            raise ProtocolError(f"the peer has no credit {credit_id} for {size_bytes} bytes")
        return credit

    def accept_transfer(self, link: Link, transfer: Transfer) -> None:
        segments = transfer.segments
        if any(s.size_bytes < 0 or s.attempt_id not in transfer.writers for s in segments):
            raise ProtocolError("a transfer has a segment with a negative size or without a writer")
        credit = self.get_credit(link, transfer.credit_id, sum(s.size_bytes for s in segments))
        del link.granted_credits[transfer.credit_id]
        link.credit_activity_s = self._context.now_s
        offset = credit.offset
        for segment in segments:
            segment.offset, segment.is_forwarded = offset, True
            segment.block = credit.offset if segment.size_bytes else NO_BLOCK
            offset += segment.size_bytes
            if (attempt := self._flow.attempts.get(segment.attempt_id)) is None:
                writer = transfer.writers[segment.attempt_id]
                attempt = Attempt(segment.attempt_id, segment.position, writer)
                attempt.hosts = transfer.hosts.get(segment.attempt_id)
                attempt.role = transfer.roles.get(segment.attempt_id, "ordinary")
                attempt.options = transfer.options.get(segment.attempt_id)
                all_tables = self._context.tree.table_mask
                attempt.table_mask = transfer.table_masks.get(segment.attempt_id, all_tables)
                self._flow.add_attempt(attempt)
            attempt.source_row = transfer.source_rows.get(segment.attempt_id, attempt.source_row)
            if producer_ids := transfer.producer_ids.get(segment.attempt_id):
                attempt.producer_ids |= producer_ids
            if split_options := transfer.split_options.get(segment.attempt_id):
                attempt.split_options = split_options
            self._links.attach_attempt(link, attempt)
            link.last_transfer_s = self._context.now_s
        for attempt_id, sidecars in transfer.sidecars.items():
            self._flow.add_sidecars([attempt_id], sidecars)
        self._flow.queues[credit.request.stage_index].remote_fill.add(len(segments))
        self._flow.fill_block(credit.offset, credit.request.stage_index, segments)
        self._links.finish_credit(link, transfer.credit_id)

    def _fill_deficit(self, pool: Pool, offering: list[Link], deficit_rows: int) -> None:
        if deficit_rows <= 0:
            return
        stage_index = pool.stage_index
        queued_bytes = 0 if pool.queue.is_starved else pool.queue.size_bytes
        room_bytes = self._flow.get_queue_limit(stage_index) - queued_bytes
        for link in self._links.links.values():
            if not self._is_overdue(link):
                for request, _ in link.granted_credits.values():
                    if request.stage_index == stage_index:
                        deficit_rows -= request.row_count
                        room_bytes -= request.size_bytes
        offering = [link for link in offering if self._is_responsive(link)]

        def rank_link(link: Link) -> tuple[bool, int, float]:
            is_optional = not link.received_requests[stage_index][0].is_required
            return is_optional, len(link.granted_credits), link.credit_activity_s

        while offering and deficit_rows > 0 and room_bytes > 0:
            link = min(offering, key=rank_link)
            requests = link.received_requests[stage_index]
            if not (self._context.admission.is_admitted or requests[0].is_required):
                return  # Only its own check requires a worker that is not admitted.
            if answered := self._answer_next_request(link, pool):
                deficit_rows -= answered.row_count
                room_bytes -= answered.size_bytes
            if answered is None or not requests:
                offering.remove(link)

    def _answer_next_request(self, link: Link, pool: Pool) -> RequestCredit | None:
        """Return the request, unless it must wait for memory."""
        requests = link.received_requests[pool.stage_index]
        if (reply := self._answer_request(link, pool, requests[0])) is None:
            return None
        link.expedited_indexes.discard(pool.stage_index)
        if len(link.granted_credits) == 1:
            link.credit_activity_s = self._context.now_s
        self._context.emit(SendToPeer(link.link_id, reply))
        return requests.popleft()

    def _may_exceed_window(self, link: Link, pool: Pool) -> bool:
        """Return whether the next offer leaves room for the output of the running calls."""
        context, flow = self._context, self._flow
        if context.is_draining or flow.is_throttled or not context.admission.is_admitted:
            return False
        working_count = sum([executor.is_working for executor in pool.executors])
        size_bytes = link.received_requests[pool.stage_index][0].size_bytes
        free_bytes = flow.get_arena_limit() - context.ledger.arena.used_bytes
        free_bytes -= int(working_count * pool.monitor.meter.output_row_bytes)
        is_serving = pool.call_limit > 0 and bool(pool.executors) and not pool.is_stalled
        return is_serving and size_bytes <= free_bytes

    def _has_required_offer(self, stage_index: int) -> bool:
        links = filter(self._is_responsive, self._links.links.values())
        offers = (link.received_requests.get(stage_index, ()) for link in links)
        return any(request.is_required for request in chain.from_iterable(offers))

    def _is_supplier(self, link: Link, stage_index: int) -> bool:
        """Return whether the peer has unanswered offers of rows that it makes on spare cores."""
        requests = link.received_requests[stage_index]
        return bool(requests) and requests[-1].has_spare_cores and self._is_responsive(link)

    def _is_overdue(self, link: Link) -> bool:
        silence_s = self._context.now_s - link.credit_activity_s
        return bool(link.granted_credits) and silence_s > _OVERDUE_CREDIT_S

    def _is_responsive(self, link: Link) -> bool:
        return not self._is_overdue(link) and not link.is_closing

    def _compute_reserve(self, pool: Pool) -> float:
        """Return the heap that `pool` may yet need for the rows that it runs or is being sent.

        A queued row of the same input cannot be dropped to free that. Without such rows there is
        no reserve, so a wrong estimate can delay an offer but never refuse it.
        """
        has_credit = any(
            credit.request.stage_index == pool.stage_index
            for link in filter(self._is_responsive, self._links.links.values())
            for credit in link.granted_credits.values()
        )
        is_working = any(executor.is_working and executor.is_ready for executor in pool.executors)
        return pool.measure_peak_growth() if has_credit or is_working else 0

    def _answer_request(
        self, link: Link, pool: Pool, request: RequestCredit
    ) -> GrantCredit | RefuseCredit | None:
        context, ledger = self._context, self._context.ledger
        is_large = request.size_bytes > LARGE_BYTES * request.row_count
        reserve_bytes = self._compute_reserve(pool) if is_large else 0
        if reserve_bytes and request.size_bytes + reserve_bytes > ledger.available_bytes:
            return None
        if (offset := ledger.allocate_block(request.size_bytes)) is not None:
            credit_id = context.generate_id()
            link.granted_credits[credit_id] = Credit(request, offset)
            return GrantCredit(request, credit_id, pool.batch_rows)
        if (shortfall_bytes := request.size_bytes - pool.get_max_row_bytes()) <= 0:
            self._flow.denied_bytes = request.size_bytes
            return None
        has_credits = any(other.granted_credits for other in self._links.links.values())
        if has_credits or not pool.is_worker_idle() or self._free_writer_heap(shortfall_bytes):
            return None
        return RefuseCredit(request, pool.build_row_failure(request.size_bytes))
