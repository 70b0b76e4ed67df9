"""The state machine of one worker in one run: events in, commands out, no I/O and no clock."""

import math
from collections import ChainMap, Counter
from typing import assert_never

from headrace.errors import ProtocolError
from headrace.protocol.messages import control, peer
from headrace.protocol.messages.executor import BundleWritten
from headrace.protocol.messages.job import WorkerSpec
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.segment import NO_BLOCK, Segment
from headrace.worker import events
from headrace.worker.commands import Command
from headrace.worker.context import RunContext
from headrace.worker.exchange.draining import Drain, compute_grace_period
from headrace.worker.exchange.links import LinkTable
from headrace.worker.exchange.part_requests import PartRequests
from headrace.worker.exchange.pauses import PauseTable
from headrace.worker.exchange.transfers import Receiver, Sender
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.bundles import BundleTracker
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.attempts.lease_buffer import LeaseBuffer
from headrace.worker.execution.grants import GrantQueue
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.pool_set import PoolSet
from headrace.worker.execution.pools.row_pool import RowPool
from headrace.worker.execution.pools.stage_totals import StageTotals
from headrace.worker.execution.pools.stalls import StallHandler
from headrace.worker.execution.pools.supervision import Supervision
from headrace.worker.execution.pools.suspects import SuspectScheduler
from headrace.worker.execution.pools.write_pool import WritePool
from headrace.worker.memory.reclaimer import MemoryReclaimer
from headrace.worker.planning.averages import RateMeter
from headrace.worker.tick_interval import compute_tick_interval

# A longer delay of a tick means that the worker was paused, and counts against no timeout.
_MAX_TICK_DELAY_S = 2 * events.TICK_INTERVAL_S
_MEMORY_EVENTS = (events.AllocationRequested, events.MemoryMeasured)


class WorkerState:
    """Every event updates the part that it concerns; then all parts act on the new state.

    Args:
        first_id: Attempt ids count up from here, and must differ from those of every other worker.
    """

    def __init__(
        self, spec: WorkerSpec, run: control.StartRun, *, first_id: int, now_s: float
    ) -> None:
        context = self._context = RunContext(spec, run, first_id, now_s)
        flow = self._flow = Dataflow(context)
        self._pool_set = PoolSet(context, flow)
        pools = self._pools = self._pool_set.pools
        first_pool = next((pool for pool in pools if pool.stage_index == 0), None)
        write_pool = next((pool for pool in pools if isinstance(pool, WritePool)), None)
        self._links = LinkTable(context, flow, frozenset(pool.stage_index for pool in pools))
        self._pauses = PauseTable(context, flow)
        self._sender = Sender(context, flow, self._links, pools)
        self._lease_buffer = LeaseBuffer(context, flow, first_pool)
        self._bundles = BundleTracker(context, flow, self._links, write_pool)
        self._grants = GrantQueue(context, flow, pools)
        self._supervision = Supervision(context, flow, pools, self._grants, self._bundles)
        self._stalls = StallHandler(context, flow, pools, self._supervision)
        self._suspects = SuspectScheduler(context, flow, pools, self._supervision)
        self._reclaimer = MemoryReclaimer(
            context, flow, pools, self._grants, self._supervision, self._bundles, self._links
        )
        self._receiver = Receiver(
            context, flow, self._links, pools, self._reclaimer.free_writer_heap
        )
        self._part_requests = PartRequests(context, self._links, pools, self._receiver)
        self._drain = Drain(context, flow)
        # Those for which an executor may still be making a call.
        self._ended_attempts: dict[int, Attempt] = {}
        flow.settle_listeners.append(self._retain_ended_attempts)
        self.ledger = context.ledger
        # The commit of held bundles may need this worker to rewrite files, or to be compared.
        self.must_request_exit = False
        self._is_ending = False
        self._last_tick_s = self._next_heartbeat_s = now_s
        self._tick_interval_s = events.TICK_INTERVAL_S
        self._heartbeat_interval_s = control.HEARTBEAT_INTERVAL_S
        self._peak_bytes = 0
        self._stage_totals = [StageTotals(index, pools) for index in range(len(context.stages))]
        self._counters_id = first_id
        self._supervisor_cpu = RateMeter(1.0)
        self._writer_meter = write_pool.monitor.meter if write_pool else None

    @property
    def is_waiting_for_memory(self) -> bool:
        return bool(self._grants.waiting)

    @property
    def tick_interval_s(self) -> float:
        """The time from the previous `Tick` to the next. Any event can shorten it."""
        is_urgent = self.is_waiting_for_memory or self._context.is_draining
        is_urgent = is_urgent or self._part_requests.has_idle_core
        return events.TICK_INTERVAL_S if is_urgent else self._tick_interval_s

    @property
    def has_attempts(self) -> bool:
        return bool(self._flow.attempts)

    @property
    def has_work(self) -> bool:
        """Whether it runs an input, a rewrite or a scan, or constructs a stage."""
        return self.has_attempts or any(e.is_working for e in self._supervision.executors.values())

    @property
    def is_drained(self) -> bool:
        return self._context.is_draining and not self.has_attempts

    def handle_events(self, batch: list[events.Event], now_s: float) -> list[Command]:
        """Apply the events in `batch` and return the commands to execute, in order."""
        context = self._context
        elapsed_s, context.now_s = now_s - context.now_s, now_s
        if elapsed_s > control.SHARE_GRACE_S:
            context.call_shares.record_pause(now_s)
        if not context.call_shares.are_valid(now_s):
            self._stop_limited_calls()
        for event in batch:
            self._apply_event(event)
        # An import makes hundreds of allocations. One that is granted at once changes no decision.
        if self._grants.waiting or not all(isinstance(event, _MEMORY_EVENTS) for event in batch):
            self._schedule_work()
        self._peak_bytes = max(self._peak_bytes, self.ledger.used_bytes)
        commands, context.commands = context.commands, []
        return commands

    def get_credit_offset(self, link_id: int, transfer: peer.Transfer, size_bytes: int) -> int:
        """Return where the payload of `transfer` belongs, or raise `ProtocolError`."""
        link = self._links.links.get(link_id)
        if link is None or size_bytes != sum(s.size_bytes for s in transfer.segments):
            raise ProtocolError(f"unexpected payload of {size_bytes} bytes")
        return self._receiver.get_credit(link, transfer.credit_id, size_bytes).offset

    def list_running_attempts(self, executor_id: int, attempt_id: int) -> list[tuple[str, Attempt]]:
        """Return the input id and attempt of each call that an executor may be making.

        `attempt_id` is that of its status cell, which identifies a call of a blocking stage.
        """
        if (executor := self._supervision.executors.get(executor_id)) is None:
            return []
        attempts = ChainMap(self._flow.attempts, self._ended_attempts)
        is_identified = (
            attempt_id in attempts and not self._supervision.get_pool(executor).is_concurrent
        )
        if is_identified and (record := attempts[attempt_id].record):
            return [(record.input_id, attempts[attempt_id])]
        input_ids = {item.attempt_id: item.input_id for item in _list_sent_segments(executor)}
        keys = [attempt_id] if is_identified and attempt_id in input_ids else input_ids
        return [(input_ids[key], attempts[key]) for key in keys if key in attempts]

    def _retain_ended_attempts(self, attempts: list[Attempt], result: peer.AttemptResult) -> None:
        """A file that the rest of such a call opens would otherwise belong to no input."""
        is_whole = result in ("done", "empty")
        if ended := {a.attempt_id: a for a in attempts if not is_whole or a.role != "ordinary"}:
            ended |= self._ended_attempts
            self._ended_attempts = {
                segment.attempt_id: ended[segment.attempt_id]
                for executor in self._supervision.executors.values()
                for segment in _list_sent_segments(executor)
                if segment.attempt_id in ended
            }

    def check_invariants(self) -> None:
        """Assert that each arena block has exactly the references that the state accounts for."""
        self.ledger.check_invariants()
        executors = self._supervision.executors.values()
        references = Counter(segment.block for segment in self._flow.iterate_segments(executors))
        references.update(e.block_offset for e in executors if e.block_offset is not None)
        for link in self._links.links.values():
            references.update(credit.offset for credit in link.granted_credits.values())
        del references[NO_BLOCK]
        actual = self.ledger.arena.get_reference_counts()
        assert actual == dict(references), f"block references: {actual}, expected {references}"

    def _apply_event(self, event: events.Event) -> None:
        match event:
            case events.ExecutorMessageReceived():
                if self._context.logs and isinstance(event.message, BundleWritten):
                    self._send_heartbeat()  # The bundle may end the job, and the logs with it.
                self._supervision.handle_message(event.executor_id, event.message)
            case events.PeerMessageReceived():
                self._handle_peer_message(event.link_id, event.message)
            case events.TransferFinished():
                self._sender.finish_transfer(event.transfer_id)
                if self._reclaimer.has_denied_offer:  # It precedes the producer's next block.
                    self._receiver.grant_credit()
            case events.AllocationRequested():
                self._supervision.handle_allocation(event)
            case events.MappingReserved():
                self._grants.clear_request_size(event.executor_id, event.request_id)
            case events.MemoryMeasured():
                self._supervision.record_heaps(event.heap_bytes)
                self.ledger.set_overhead(event.overhead_bytes, event.unpolled_bytes)
                self.ledger.set_headroom(event.headroom_bytes)
            case events.Tick():
                self._handle_tick(event)
            case events.ExecutorExited():
                self._supervision.handle_exit(event)
            case events.LinkOpened():
                self._links.handle_open(event.link_id, event.dialed_worker_id)
            case events.DialFailed():
                self._links.handle_dial_failure(event.worker_id)
            case events.LinkClosed():
                self._links.handle_close(event.link_id)
            case events.CoordinatorLost():
                self._context.call_shares.record_disconnection(self._context.now_s)
            case events.LeaseOverdue():
                self._context.call_shares.record_overdue_lease(event.overdue_s, self._context.now_s)
            case events.CoordinatorReconnected():
                self._register_again()
            case events.SidecarsRead():
                self._flow.add_sidecars(event.attempt_ids, event.sidecars)
            case events.ConstructionRequested():
                self._supervision.start_first_executor(event.stage_index)
            case events.DrainRequested():
                self._is_ending = True
                grace_s = compute_grace_period(event.timeout_s, has_rewrites=self.must_request_exit)
                self._drain.start_draining(grace_s)
                self.must_request_exit |= self._context.is_draining_unmatched
            case control.LeaveRun():
                self._is_ending = True
                self._drain.start_draining(event.grace_s)
            case control.ExpediteInputs():
                self._lease_buffer.expedite_inputs(event)
            case control.StartCanaries():
                self._lease_buffer.canaries.expect_canaries(event)
            case control.StartRun():
                self._context.confirm_run(event)
                for pool in self._pools:
                    pool.monitor.counters = StageCounters()
            case control.AdmitWorker():
                self._context.admission = event.admission
            case control.GrantLease():
                self._lease_buffer.add_inputs(event.inputs)
            case control.GrantRewrite() | control.GrantScan():
                self._supervision.rewrites.start_task(event)
            case control.RevokeInputs():
                self._lease_buffer.return_inputs(event.count)
            case control.CancelInputs():
                self._lease_buffer.cancel_inputs(event.positions)
            case control.CloseLinks():
                self._links.close_silent_links(event.worker_ids)
            case control.ResolveBundle():
                self.must_request_exit |= event.is_held
                self._bundles.handle_resolution(event)
            case control.ResolveFirstRows():
                self._bundles.parts.first_rows.handle_resolution(event)
            case control.UpdateObservations():
                self._bundles.parts.accept_observations(event.accepted)
            case control.AllowExit():
                self.must_request_exit = False
            case control.AssignPeers():
                self._set_call_limits(event.call_limits, event.disabled_indexes)
                self._context.transient_errors = event.transient_errors
                self._suspects.crashing_indexes = event.crashing_indexes
                self._context.has_peers = bool(event.peers)
                self._flow.host_selector.set_hosts(event.hosts, event.host_slot_count)
                self._bundles.set_schemas(event.schemas)
                if not self._context.is_draining:
                    self._links.assigned_peers, self._is_ending = event.peers, event.is_ending
                    self._lease_buffer.set_paused(event.is_paused)
                    self._lease_buffer.set_writer(event.writer, event.draining_writer_id)
                    self._heartbeat_interval_s = event.heartbeat_interval_s
                    self._bundles.min_age_s = event.min_bundle_age_s
                    self._bundles.max_age_s = event.max_bundle_age_s
            case _:
                assert_never(event)

    def _schedule_work(self) -> None:
        lease_buffer = self._lease_buffer
        self._supervision.settle_failures()
        self._pool_set.replace_stale_plan()
        self._grants.grant_requests()
        self._pauses.update_pauses()
        self._context.is_out_of_inputs = lease_buffer.holds_leases and not lease_buffer.unstarted
        self._suspects.release_suspects()
        self._supervision.schedule_pools()
        while lease_buffer.start_attempts():
            self._context.is_out_of_inputs = not lease_buffer.unstarted
            self._suspects.release_suspects()
            self._supervision.schedule_pool(self._pools[0])
        self._supervision.dispatch_partial_batches()
        if self._context.is_draining and lease_buffer.unstarted:
            lease_buffer.return_inputs(len(lease_buffer.unstarted))
        if lease_buffer.has_started_waiting_input:
            self._send_heartbeat()
        lease_buffer.request_lease()
        self._sender.request_credit()
        self._receiver.grant_credit()
        # A worker that only writes for others cannot see whether they have more inputs.
        has_inputs = (
            bool(lease_buffer.unstarted) if lease_buffer.holds_leases else not self._is_ending
        )
        self._bundles.close_bundle_if_due(
            is_ending=self._is_ending, expects_rows=has_inputs or self._flow.unwritten_count > 0
        )

    def _handle_peer_message(self, link_id: int, message: peer.PeerMessage) -> None:
        link = self._links.links[link_id]
        if link.is_closing:
            return
        try:
            match message:
                case peer.Hello():
                    self._links.handle_hello(link, message)
                case _ if link.peer is None:
                    raise ProtocolError(f"expected Hello, not {type(message).__name__}")
                case peer.RequestCredit():
                    self._receiver.add_request(link, message)
                case peer.ExpediteOffer():
                    self._receiver.expedite_request(link, message.stage_index)
                case peer.GrantCredit():
                    self._sender.spend_credit(link, message)
                case peer.Transfer():
                    self._receiver.accept_transfer(link, message)
                case peer.ReturnCredit():
                    self._receiver.accept_transfer(link, peer.Transfer(message.credit_id, [], {}))
                case peer.RefuseCredit():
                    self._sender.handle_refusal(link, message)
                case peer.RequestParts():
                    self._part_requests.handle_request(link, message)
                case peer.PauseAttempts():
                    self._pauses.apply_pauses(message)
                case peer.SettleAttempts():
                    self._links.handle_result(link, message)
                case _:
                    assert_never(message)
        except ProtocolError:
            self._links.close_link(link)

    def _handle_tick(self, tick: events.Tick) -> None:
        now_s = self._context.now_s
        self._supervisor_cpu.record_interval(tick.supervisor_cpu_s, now_s - self._last_tick_s)
        elapsed_s = min(now_s - self._last_tick_s, self._tick_interval_s + _MAX_TICK_DELAY_S)
        self._last_tick_s = now_s
        self._supervision.set_inherited_bytes(tick.inherited_bytes)
        self._context.allocations.decay(elapsed_s)
        self._flow.handle_tick(elapsed_s)
        executors = self._supervision.executors.values()
        self._flow.host_selector.update_loads(self._flow.iterate_present_attempts(executors))
        self._lease_buffer.handle_tick(elapsed_s)
        self._bundles.handle_tick(elapsed_s)
        for executor_id, sample in tick.samples.items():
            self._supervision.handle_sample(executor_id, sample, elapsed_s)
        self.ledger.set_overhead(tick.overhead_bytes, self.ledger.unpolled_bytes)
        self._stalls.handle_tick()
        self._suspects.handle_tick()
        self._pool_set.update_plan(elapsed_s)
        self._supervision.stop_surplus_executors()
        self._grants.grant_requests()
        self._reclaimer.handle_tick()
        self._links.handle_tick(tick.silent_link_ids)
        self._part_requests.handle_tick()
        self._supervision.settle_failures()  # A release must not replace their result.
        self._links.release_attempts(executors)
        self._drain.handle_tick(executors)
        self._tick_interval_s = compute_tick_interval(self._context, self._pools)
        self._context.is_steady = self._tick_interval_s > events.TICK_INTERVAL_S
        if now_s >= self._next_heartbeat_s and not self._context.is_provisional:
            self._next_heartbeat_s = now_s + self._heartbeat_interval_s
            self._send_heartbeat()

    def _set_call_limits(self, limits: dict[int, int], disabled_indexes: frozenset[int]) -> None:
        shares = self._context.call_shares
        new_indexes = disabled_indexes - shares.disabled_indexes
        shares.limits, shares.disabled_indexes = limits, disabled_indexes
        if new_indexes:
            # The stage is disabled, because the rows that it has produced here cannot move on.
            attempts = self._flow.attempts.values()
            self._flow.settle_attempts([a.attempt_id for a in attempts if not a.is_whole], "retry")

    def _stop_limited_calls(self) -> None:
        """End the calls under `max_concurrency`, whose shares may have gone to other workers."""
        for pool in self._pools:
            for executor in list(pool.executors) if pool.call_limit < math.inf else ():
                if not executor.is_idle:
                    self._supervision.stop_executor(executor)

    def _register_again(self) -> None:
        context = self._context
        context.call_shares.record_reconnection(context.now_s)
        self._flow.renewal_ids.clear()  # A new coordinator uses the same ids again.
        self._lease_buffer.register_inputs(self._bundles.held_positions)
        if context.is_draining:
            context.send_to_coordinator(control.AnnounceDrain(context.run_id))
        self._bundles.repeat_reports()
        if not context.is_provisional:
            self._send_heartbeat()  # A new coordinator adopts the shares that it reports.

    def _send_heartbeat(self) -> None:
        context, links = self._context, self._links
        busy_executors = sum(p.monitor.busy_executors.rate for p in self._pools if p.runs_user_code)
        stalled_indexes, writer_meter = self._stalls.list_stalled_inputs(), self._writer_meter
        context.send_to_coordinator(
            control.Heartbeat(
                run_id=context.run_id,
                used_bytes=self.ledger.used_bytes,
                peak_bytes=self._peak_bytes,
                unstarted_count=self._lease_buffer.backlog_count,
                is_idle=busy_executors < 0.5
                and not self._bundles.is_uploading
                and not (self._lease_buffer.unstarted or any(self._flow.get_all_queues())),
                is_writer_stalled=self._bundles.is_writer_stalled,
                overdue_upload_s=self._bundles.measure_overdue_upload(),
                undelivered_s=self._bundles.measure_undelivered_time(),
                awaits_disk=self._bundles.awaits_disk,
                stages=[self._report_stage(index) for index in range(len(context.stages))],
                unreachable_worker_ids=sorted(links.unreachable_worker_ids),
                silent_worker_ids=sorted(links.silent_worker_ids),
                blocking_worker_ids=sorted(links.blocking_worker_ids),
                logs=list(context.logs),
                is_flushing=self._bundles.is_flushing and not self._lease_buffer.unstarted,
                stalled_positions=tuple(stalled_indexes),
                stalled_stage_indexes=tuple(stalled_indexes.values()),
                crash_counts=self._suspects.count_crashes(),
                waiting_positions=self._lease_buffer.report_waiting_positions(),
                gains=self._pool_set.get_gains(),
                supervisor_busy_share=self._supervisor_cpu.rate,
                writer_computing_share=writer_meter.computing_share if writer_meter else 0.0,
                counters_id=self._counters_id,
            )
        )
        links.unreachable_worker_ids.clear()
        links.blocking_worker_ids.clear()
        context.logs.clear()

    def _report_stage(self, stage_index: int) -> StageReport:
        totals = self._stage_totals[stage_index]
        report = totals.build_report()
        report.queued_bytes = self._flow.queues[stage_index].size_bytes
        # A part takes many seconds, so their counts say more than their rates.
        is_split = self._context.stages[stage_index].is_splittable
        is_exchanged = 0 < stage_index < self._context.write_index
        if pools := totals.pools:
            if (call_limit := self._context.get_call_limit(stage_index)) < math.inf:
                executors = self._supervision.executors.values()
                call_count = sum(
                    p.count_calls([e for e in executors if e.stage_index == p.stage_index])
                    for p in pools
                )
                report.call_bound = max(int(call_limit), call_count)
            report.row_rate = pools[-1].monitor.meter.row_rate
            if is_exchanged and self._receiver.get_deficit_rows(pools[-1]) > 0:
                pool = pools[-1]
                report.deficit_rate = max(1.0, pool.plan.spare_rate)
                if is_split and isinstance(pool, RowPool):
                    report.deficit_rate = max(1.0, pool.idle_core_count)
        if is_exchanged and (surplus_rows := self._sender.compute_offered_rows(stage_index)) > 0:
            report.surplus_rate = max(
                1.0, self._pool_set.compute_supply_rate(stage_index), surplus_rows * is_split
            )
        return report


def _list_sent_segments(executor: ExecutorState) -> list[Segment]:
    """Include those that another executor has taken over, since this one may yet run them."""
    segments = [segment for task in executor.tasks.values() for segment in task.segments]
    return [*segments, executor.open_segment] if executor.open_segment else segments
