"""Freeing memory for a request that does not fit.

Waiting loses nothing, because running work frees memory by finishing. Once the worker is stalled,
the input whose work needs the most memory becomes the *suspect*, and each tick takes one more thing
away from around it. Only if it still stalls with the worker to itself is anything reported as too
large. The ledger keeps the budget whatever happens here. See journal/memory-pressure.md.
"""

import math
from collections import Counter
from collections.abc import Iterable
from operator import attrgetter, itemgetter

from headrace.memory.arena import GRANULE_BYTES
from headrace.protocol.messages.executor import TrimHeap
from headrace.worker.commands import SendToExecutor
from headrace.worker.context import RunContext
from headrace.worker.events import TICK_INTERVAL_S
from headrace.worker.exchange.links import LinkTable
from headrace.worker.execution.attempts.bundles import BundleTracker
from headrace.worker.execution.attempts.dataflow import MIN_ARENA_LIMIT_BYTES, Dataflow
from headrace.worker.execution.attempts.lease_buffer import find_queued_inputs
from headrace.worker.execution.grants import GrantQueue, MemoryRequest
from headrace.worker.execution.pools.concurrent_pools import AsyncPool
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.pool import Pool
from headrace.worker.execution.pools.supervision import Supervision
from headrace.worker.memory.overcommit import MIN_GAIN_BYTES, overcommit_largest
from headrace.worker.memory.oversize import OversizeReporter, Suspect

# An allocation can wait while it holds a lock that a running thread needs in order to free memory.
# That looks like progress, so after this long younger inputs are preempted without a stall.
_PREEMPTION_DEADLINE_S = 5.0
# Two full workers can wait for each other's credit, which looks like a slow peer for this long.
_PEER_DEADLINE_S = 30.0
# The deadline if a peer is seen to wait for this worker, with rows that can go nowhere else.
_MUTUAL_DEADLINE_S = 2.0
# A single tick can fall between the end of a task and the start of the next.
_STALLED_TICK_COUNT = 2
# A remedy that runs the same work again is tried this often, so that retries end.
_MAX_REPEAT_COUNT = 2
# An input is not too large before it has run with its windows divided by this.
_MIN_WINDOW_DIVISOR = 64
# Each reduction of an input's calls restarts it, so few must lead to a single call.
_CALL_REDUCTION_FACTOR = 4
# Far more than the inputs that run at once, so only finished ones are forgotten.
_MAX_REPEAT_KEYS = 4096
# An input with this share of all growth since construction is the cause of a shortage.
_MAIN_CAUSE_SHARE = 3 / 4
# Growth below this share of a model's initial heap is mostly freed blocks that `malloc` keeps.
_MINOR_GROWTH_SHARE = 1 / 8


def _has_no_work(request: MemoryRequest) -> bool:
    """An idle executor needs a buffer after each `TrimHeap`, which another request has caused."""
    return request.executor.is_ready and request.executor.is_idle and not request.pool.queue


class MemoryReclaimer:
    def __init__(
        self,
        context: RunContext,
        flow: Dataflow,
        pools: list[Pool],
        grants: GrantQueue,
        supervision: Supervision,
        bundles: BundleTracker,
        links: LinkTable,
    ) -> None:
        self._context = context
        self._ledger = context.ledger
        self._flow = flow
        self._pools = pools
        self._grants = grants
        self._supervision = supervision
        self._executors = supervision.executors.values()
        self._bundles = bundles
        self._links = links
        self._oversize = OversizeReporter(context, flow, supervision)
        self._stalled_tick_count = self._batch_count = 0
        self._repeat_counts: Counter[tuple[object, ...]] = Counter()
        # Whether rows that a peer offers have found no room in the last tick.
        self.has_denied_offer = False

    def handle_tick(self) -> None:
        """Apply at most one remedy for the first waiting request. All statuses are current."""
        self._grants.library_reserve.handle_tick()
        self._grants.request_untracked_growth()
        for request in list(self._grants.waiting):
            if not request.executor.is_stopping:
                self._refuse_without_waiting(request)
        first_request = min(self._grants.waiting, key=_has_no_work, default=None)
        denied_bytes, self._flow.denied_bytes = self._flow.denied_bytes, 0
        self._expedite_offers(denied_bytes)
        # Short tasks can all fall between the samples of several ticks.
        batch_count = sum([pool.counters.batch_count for pool in self._pools])
        is_moving = batch_count != self._batch_count or self._is_moving(first_request, denied_bytes)
        self._batch_count = batch_count
        self._stalled_tick_count = 0 if is_moving else self._stalled_tick_count + 1
        is_stalled = self._stalled_tick_count >= _STALLED_TICK_COUNT
        if first_request is None:
            if is_stalled:  # Incoming rows found no room, and nothing is going to free any.
                self._serve_incoming_rows()
        elif not any(executor.is_stopping for executor in self._executors):
            self._serve_request(first_request, is_stalled=is_stalled)

    def free_writer_heap(self, shortfall_bytes: int) -> bool:
        """Upload the bundle of an idle writer, or replace it, if that frees `shortfall_bytes`.

        Return whether the caller should wait for that memory.
        """
        for writer in self._pools[-1].executors if self._pools[-1].is_writer else ():
            if self._measure_growth(writer) < max(MIN_GAIN_BYTES, shortfall_bytes):
                return False
            if writer.rewrite_ids or self._bundles.has_unreported_outputs:
                self._bundles.close_bundle_if_due(is_ending=False, expects_rows=False)
                return True
            # These inputs start again, and may grow the next writer just as much.
            positions = [self._flow.attempts[key].position for key in self._bundles.volatile_ids]
            if not positions or self._may_repeat("offer", min(positions)):
                self._supervision.stop_executor(writer)
                return True
        return False

    def _refuse_without_waiting(self, request: MemoryRequest) -> None:
        executor, ledger = request.executor, self._ledger
        if executor.sample.is_overrunning and ledger.is_overdrawn:
            # The input is tried again, beside fewer others.
            growth_bytes = sum(map(self._measure_growth, self._executors))
            is_cause = self._measure_growth(executor) > _MAIN_CAUSE_SHARE * growth_bytes
            if not is_cause or self._may_repeat("overrun", executor.oldest_position):
                self._evict_cheapest([executor])
                return
        elif executor.sample.is_heap_stale or request.measure_need(ledger) <= ledger.budget_bytes:
            return
        suspect = self._oversize.describe_work(executor, request)
        if not (
            (executor.sample.sparse_bytes and self._try_overcommit())
            or (
                request.size_bytes < ledger.budget_bytes
                and (
                    self._replace_process(executor, suspect)
                    or self._limit_calls(suspect)
                    or (self._has_shared_writer(suspect) and self._retry_suspect(request, suspect))
                )
            )
        ):
            self._oversize.refuse_request(request, suspect)

    def _expedite_offers(self, denied_bytes: int) -> None:
        """Move queued rows to a peer that has memory for them, which loses no work."""
        indexes = [i for i, queue in enumerate(self._flow.queues) if queue.offered_rows]
        self.has_denied_offer = bool(denied_bytes and indexes)
        indexes = indexes if denied_bytes else []
        indexes += [request.pool.stage_index for request in self._grants.waiting]
        if indexes and not any(executor.is_working for executor in self._executors):
            self._links.expedite_offers(indexes)

    def _measure_peer_wait(self, request: MemoryRequest) -> float:
        return self._context.now_s - max(request.since_s, self._links.expedited_grant_s)

    def _is_moving(self, request: MemoryRequest | None, denied_bytes: int) -> bool:
        if any(e.is_working or e.sample.is_heap_stale or e.is_stopping for e in self._executors):
            return True
        if self._flow.loading_position is not None or self._bundles.is_freeing_writer:
            return True
        if request:
            wait_s = self._measure_peer_wait(request)
            is_mutual = wait_s >= _MUTUAL_DEADLINE_S and self._has_returning_offers()
            return self._may_await_peers(request) and not is_mutual
        times_s = [t for link in self._links.links.values() for t in link.expedite_times_s.values()]
        if self._context.now_s < max(times_s, default=-math.inf) + _MUTUAL_DEADLINE_S:
            return True
        free_bytes = self._ledger.available_bytes + self._ledger.provisional_bytes - GRANULE_BYTES
        return denied_bytes <= max(0, free_bytes) or bool(self._flow.outgoing_transfers)

    def _may_await_peers(self, request: MemoryRequest) -> bool:
        wait_s = self._measure_peer_wait(request)
        is_mutual = any(queue.offered_rows for queue in self._flow.reorder_queues.values())
        deadline_s = _MUTUAL_DEADLINE_S if is_mutual else _PEER_DEADLINE_S
        return wait_s < deadline_s and self._awaits_peers(request)

    def _has_returning_offers(self) -> bool:
        """Return whether rows must leave while peers await credit for no earlier stage."""
        queues, local_indexes = self._flow.queues, {pool.stage_index for pool in self._pools}
        return any(
            other.offered_rows and not self._context.tree.is_ancestor(other_index, index)
            for index, queue in enumerate(queues)
            if queue and index not in local_indexes
            for other_index, other in enumerate(queues)
        )

    def _awaits_peers(self, request: MemoryRequest) -> bool:
        """Return whether rows for other workers may be what keeps `request` from fitting."""
        heap_bytes = self._ledger.get_heap(request.executor.executor_id)
        flow, local_indexes = self._flow, {pool.stage_index for pool in self._pools}
        remote_queues = [q for index, q in enumerate(flow.queues) if index not in local_indexes]
        return heap_bytes + request.size_bytes <= self._ledger.capacity_bytes and (
            any([flow.outgoing_transfers, *remote_queues, *flow.outboxes.values()])
        )

    def _awaits_transfers(self, request: MemoryRequest) -> bool:
        """Return whether the writer lacks blocks that are reserved for rows yet to arrive."""
        return (
            request.pool.is_writer
            and self._context.now_s - request.since_s < _PEER_DEADLINE_S
            and any(link.granted_credits for link in self._links.links.values())
        )

    def _serve_incoming_rows(self) -> None:
        """Stop an executor. One with a started input may only be waiting for a peer's credit."""
        begun_ids = {
            executor: self._supervision.get_pool(executor).find_dependent_attempts(executor)
            for executor in self._executors
        }
        is_overdue = self._stalled_tick_count * TICK_INTERVAL_S > _MUTUAL_DEADLINE_S
        if not self._evict_cheapest(e for e in begun_ids if not begun_ids[e]) and is_overdue:
            for attempt_id in sorted(self._flow.attempts.keys() & set().union(*begun_ids.values())):
                self._flow.retry_with_smaller_windows(attempt_id)
            self._evict_cheapest(self._executors)

    def _serve_request(self, request: MemoryRequest, *, is_stalled: bool) -> None:
        ledger, waiter, pool = self._ledger, request.executor, request.pool
        is_overdue = self._context.now_s - request.since_s >= _PREEMPTION_DEADLINE_S
        shortfall_bytes = request.size_bytes - ledger.available_bytes
        if not self._awaits_peers(request):
            self._delay_starts(request.evicted_pools)
        if not request.has_trimmed_heaps and not ledger.library_reserve_bytes:
            request.has_trimmed_heaps, self._stalled_tick_count = True, 0
            for executor in filter(attrgetter("has_run_task"), self._executors):
                self._context.emit(SendToExecutor(executor.executor_id, TrimHeap()))
            return
        if (is_stalled or is_overdue) and self._try_overcommit():
            return
        if is_stalled and ledger.library_reserve_bytes:
            self._free_library_reserve()
            return
        is_stale = waiter.sample.is_heap_stale and not is_overdue
        # An executor that waits for memory while it loads libraries never ends the reserve.
        expiring_bytes = ledger.provisional_bytes - ledger.library_reserve_bytes * is_overdue
        if is_stale or 0 < shortfall_bytes <= expiring_bytes:
            return
        pool.monitor.record_heap(waiter, ledger.get_heap(waiter.executor_id) + request.size_bytes)
        if self._evict_cheapest(e for e in self._executors if self._is_unused(e, request)):
            return
        min_bytes = max(self._oversize.large_input_bytes, waiter.ready_heap_bytes)
        is_large = pool.runs_user_code and self._measure_growth(waiter) >= min_bytes
        if is_large and not pool.layout.slot_count and self._has_only_obsolete_rows(waiter):
            self._supervision.stop_executor(waiter)  # A drain would serve no attempt.
            return
        is_unneeded = request.kind == "start" and not (pool.queue or pool.is_writer)
        if is_stalled and is_unneeded and len(self._grants.waiting) > 1:
            self._supervision.stop_executor(waiter)  # The rows for which it was to start are gone.
            self._delay_starts([pool])
        elif is_stalled:
            suspect = self._oversize.find_suspect(request)
            if is_large and request.kind == "heap" and suspect.executor is waiter:
                request.has_drained_worker = True
            self._limit_leaks(suspect, shortfall_bytes)
            if not self._make_room(request, suspect, shortfall_bytes):
                self._oversize.refuse_request(request, suspect)
        elif is_overdue:
            executors = self._list_preemptible_executors(request)
            # Work in progress is discarded only if that ends the wait.
            if shortfall_bytes <= sum(e.measure_held_bytes(ledger) for e in executors):
                self._evict_cheapest(executors)

    def _list_preemptible_executors(self, request: MemoryRequest) -> list[ExecutorState]:
        """Return those with a lower priority than `request`. Within a pool the newest is first."""
        pool, waiter, cpu_count = request.pool, request.executor, self._context.spec.cpu_count
        # Executors beyond the cores only hide waits, and calls that wait may never free anything.
        executors = [
            executor
            for earlier_pool in pool.earlier_pools
            if not earlier_pool.stages[0].resources
            for executor in reversed(earlier_pool.executors[cpu_count:])
        ]
        if not pool.stages[0].resources:
            executors += [e for e in pool.executors if e.oldest_position > waiter.oldest_position]
        return executors

    def _limit_leaks(self, suspect: Suspect, shortfall_bytes: int) -> None:
        """Recycle leaking executors earlier while the suspect runs, so that it stalls only once."""
        for executor in self._executors:
            is_leaking = executor.leaked_bytes > max(2 * MIN_GAIN_BYTES, shortfall_bytes)
            if suspect.segment and is_leaking and not self._has_minor_growth(executor):
                pool = self._supervision.get_pool(executor)
                pool.leak_limits = {suspect.segment.position: executor.leaked_bytes / 2}

    def _make_room(self, request: MemoryRequest, suspect: Suspect, shortfall_bytes: int) -> bool:
        """Apply the first remedy that is possible. Each loses more than those before it."""
        others = [
            executor
            for executor in self._executors
            if executor is not suspect.executor
            and not self._restarts_suspect(executor, suspect)
            and (executor is not request.executor or not self._is_last(executor))
        ]
        surplus = [e for e in others if not (self._is_last(e) or self._is_model(e))]
        unstarted_ids = {a.attempt_id for a in find_queued_inputs(self._context, self._flow)}
        present_ids = {s.attempt_id for queue in self._flow.get_all_queues() for s in queue}
        present_ids.update(*(executor.get_in_flight_attempts() for executor in self._executors))
        surplus_row_bytes = self._ledger.arena.used_bytes - self._oversize.measure_largest_rows()
        budget_bytes = self._ledger.budget_bytes
        return (
            self._discard_obsolete_tasks(request, others, shortfall_bytes)
            or self._retry_other_inputs(suspect, unstarted_ids)
            or self._reduce_working_set(suspect, others, shortfall_bytes)
            or self._evict_cheapest(surplus)
            or (
                any(map(self._has_minor_growth, (request.executor, suspect.executor)))
                and self._may_repeat("model", suspect.position)
                and self._evict_cheap_executor(others, shortfall_bytes)
            )
            or self._limit_concurrent_inputs(suspect)
            or self._replace_process(request.executor, suspect)
            or (
                suspect.executor is not request.executor
                and self._replace_process(suspect.executor, suspect)
            )
            or self._retry_other_inputs(suspect, present_ids, is_isolated=True)
            or self._awaits_transfers(request)
            or self._relieve_peers(request, suspect, others)
            or self._limit_calls(suspect)
            or self._split_stages(suspect)
            or (
                shortfall_bytes <= surplus_row_bytes
                and self._retry_suspect(request, suspect, budget_bytes // MIN_ARENA_LIMIT_BYTES)
            )
            or self._evict_cheapest(others, request)
            or self._replace_writer(suspect, shortfall_bytes)
            or (
                not self._is_conclusive(request, suspect, shortfall_bytes)
                and self._retry_suspect(request, suspect)
            )
        )

    def _discard_obsolete_tasks(
        self, request: MemoryRequest, others: list[ExecutorState], shortfall_bytes: int
    ) -> bool:
        """Stop an executor whose rows serve no attempt.

        A model that has not grown would be as large after a reload. It finishes its task instead,
        if `others` can free `shortfall_bytes`.
        """
        obsolete = list(filter(self._has_only_obsolete_rows, self._executors))
        if obsolete and all(
            self._is_model(e) and self._measure_growth(e) < MIN_GAIN_BYTES for e in obsolete
        ):
            key = ("obsolete", min(obsolete[0].tasks, default=0), obsolete[0].executor_id)
            if self._may_repeat(*key) and self._evict_cheap_executor(others, shortfall_bytes):
                return True
        return self._evict_cheapest(obsolete, request)

    def _relieve_peers(
        self, request: MemoryRequest, suspect: Suspect, others: list[ExecutorState]
    ) -> bool:
        """Before `_PEER_DEADLINE_S` a peer may only be slow, so the suspect restarts just once."""
        if not self._may_await_peers(request):
            return False
        attempt_id = suspect.attempt_id
        if self._evict_cheapest(others, request) or attempt_id is None:
            return True
        if self._flow.get_window_divisor(attempt_id) == 1:
            self._retry_suspect(request, suspect)
        return True

    def _is_conclusive(
        self, request: MemoryRequest, suspect: Suspect, shortfall_bytes: int
    ) -> bool:
        """Return whether the suspect's own heap would not fit with smaller windows either."""
        executor, large_bytes = suspect.executor, self._oversize.large_input_bytes
        shortfall_bytes -= self._ledger.arena.used_bytes
        if executor is not request.executor or shortfall_bytes <= 0 or self._awaits_peers(request):
            return False
        if self._has_shared_writer(suspect):
            return False
        if request.size_bytes > large_bytes:
            return True
        # A retry frees at most what the executors have gained since their construction.
        growth_bytes = sum(max(0, self._measure_growth(other)) for other in self._executors)
        if request.kind == "heap" and shortfall_bytes > growth_bytes + 2 * MIN_GAIN_BYTES:
            return True
        # The heaps around many small allocations may be smaller in a retry. So may the blocks that
        # an executor of fused stages keeps during a first attempt, from its first row on.
        write_index = self._context.write_index
        others = [e for e in self._executors if e is not executor and e.stage_index != write_index]
        keeps_blocks = (
            len(request.pool.stages) > 1
            and suspect.attempt_id not in self._flow.expedited_ids
            and (executor.status.activity, executor.status.row_key) != (0, 0)
        )
        return (
            suspect.need_bytes > self._ledger.capacity_bytes / 2
            and shortfall_bytes > sum(map(self._measure_growth, others))
            and not keeps_blocks
        )

    def _limit_calls(self, suspect: Suspect) -> bool:
        """Start the suspect again with fewer calls in flight, in the pool where they hold most."""
        if suspect.attempt_id is None:
            return False
        limits = self._flow.get_limits(suspect.attempt_id)
        call_counts = limits.call_counts
        if limits.prefix_limits and (
            suspect.executor.retained_bytes >= MIN_GAIN_BYTES
            or any(limits.get_call_count(index) > count for index, count in call_counts.items())
        ):
            # The concurrent calls of earlier rows, or what they have left, may be the cause.
            self._flow.retry_with_limits(suspect.attempt_id).prefix_limits = None
            self._supervision.stop_executor(suspect.executor)
            return True
        candidates = []
        for pool in self._pools:
            executors = [
                e for e in pool.executors if suspect.attempt_id in e.get_in_flight_attempts()
            ]
            count = sum(e.task_rows for e in executors) if pool.is_concurrent else len(executors)
            count = min(count, call_counts.get(pool.stage_index, count))
            growth_bytes = sum(map(self._measure_growth, executors))
            if count > 1 and growth_bytes >= 2 * MIN_GAIN_BYTES:
                candidates.append((growth_bytes, count, pool, executors))
        if not candidates:
            return False
        _, count, pool, executors = max(candidates, key=itemgetter(0))
        limits = self._flow.retry_with_limits(suspect.attempt_id)
        limits.reduce_call_count(pool.stage_index, max(1, count // _CALL_REDUCTION_FACTOR))
        for executor in executors:
            if executor.waiting_count or pool.is_concurrent:
                self._supervision.stop_executor(executor)
        return True

    def _limit_concurrent_inputs(self, suspect: Suspect) -> bool:
        """Start the inputs of an async stage again with fewer calls. Only a few are run alone."""
        executor, pool = suspect.executor, self._supervision.get_pool(suspect.executor)
        if not isinstance(pool, AsyncPool) or suspect.need_bytes < 2 * MIN_GAIN_BYTES:
            return False
        input_count = sum(len(other.get_in_flight_attempts()) for other in pool.executors)
        call_count = int(min(input_count, pool.max_fitting_calls))
        if call_count <= _CALL_REDUCTION_FACTOR:
            return False
        pool.limit_fitting_calls(math.ceil(call_count / _CALL_REDUCTION_FACTOR))
        self._supervision.stop_executor(executor)
        return True

    def _split_stages(self, suspect: Suspect) -> bool:
        """Start the suspect again, with the stages after its generator in executors of their own.

        Those can be replaced in the middle of the input, if they leak.
        """
        executor, pool = suspect.executor, self._supervision.get_pool(suspect.executor)
        count, _ = pool.monitor.find_split()
        index = pool.stage_index + count
        if (
            suspect.attempt_id is None
            or index == pool.output_index
            or any(stage.is_ordered for stage in pool.stages)
            or index in self._flow.get_limits(suspect.attempt_id).split_indexes
            or suspect.need_bytes < self._oversize.large_input_bytes
            or not (executor.emitted_ids or count <= executor.status.activity < len(pool.stages))
        ):
            return False
        self._flow.retry_with_limits(suspect.attempt_id).split_indexes.add(index)
        self._supervision.stop_executor(executor)
        return True

    def _try_overcommit(self) -> bool:
        if is_applied := overcommit_largest(self._context, self._grants, self._pools):
            self._stalled_tick_count = 0
        return is_applied

    def _free_library_reserve(self) -> None:
        """Stop an executor that has grown while another loads libraries, or release the reserve."""
        reserve, self._stalled_tick_count = self._grants.library_reserve, 0
        loading = {r.executor for r in self._grants.waiting if reserve.is_loading(r.executor)}
        for other in self._executors if loading else ():
            # A model is stopped only if its work holds more than it would have to load again.
            min_bytes = max(MIN_GAIN_BYTES, other.ready_heap_bytes * self._is_model(other))
            if (
                {other} != loading
                and self._measure_growth(other) >= min_bytes
                and (other.is_idle or self._may_repeat("library", other.oldest_position))
                and self._evict_cheapest([other])
            ):
                return
        reserve.release_reserve()

    def _evict_cheapest(
        self, executors: Iterable[ExecutorState], request: MemoryRequest | None = None
    ) -> bool:
        """Stop one of `executors`, and shrink its pool. The writer stays: all rows drain into it.

        Args:
            request: A pool that loses its last executor stays empty while this request waits.
        """

        def rank_loss(executor: ExecutorState) -> tuple[int, ...]:
            is_last, is_model = self._is_last(executor), self._is_model(executor)
            # On a loaded machine every stage starts as slowly as a model.
            has_slots = self._has_slots(executor)
            return is_last, is_model, has_slots, -executor.oldest_position, executor.is_ready

        write_index = self._context.write_index
        candidates = [executor for executor in executors if executor.stage_index != write_index]
        if not (candidates := [e for e in candidates if e.is_launched or not self._is_last(e)]):
            return False
        pool = self._supervision.get_pool(executor := min(candidates, key=rank_loss))
        if self._is_last(executor):
            self._delay_starts([pool])
            if request:
                request.evicted_pools.append(pool)
                # The peers may be waiting for this worker's credit, which is no fault of a stage.
                if not self._awaits_peers(request):
                    self._oversize.record_eviction(pool, request)
        self._supervision.stop_executor(executor)
        pool.record_eviction()
        return True

    def _reduce_working_set(
        self, suspect: Suspect, others: list[ExecutorState], shortfall_bytes: int
    ) -> bool:
        """Limit the suspect's rows per call, or its calls, and repeat a task that has no output.

        The limit expires, so a model would be loaded again after each expiry. It finishes its task
        instead, if `others` can free `shortfall_bytes` without restarting a started input.
        """
        executor, pool = suspect.executor, self._supervision.get_pool(suspect.executor)
        if (
            suspect.need_bytes < 2 * MIN_GAIN_BYTES
            or not pool.reduce_working_set(executor, suspect.need_bytes)
            or pool.find_dependent_attempts(executor)
        ):
            return False
        if not (pool.is_model and self._evict_cheap_executor(others, shortfall_bytes)):
            self._supervision.stop_executor(executor)
        return True

    def _evict_cheap_executor(self, others: list[ExecutorState], shortfall_bytes: int) -> bool:
        """Stop one of `others` that is cheap to restart, if all such hold `shortfall_bytes`."""
        evictable = list(filter(self._is_cheap_to_restart, others))
        held_bytes = sum(other.measure_held_bytes(self._ledger) for other in evictable)
        return shortfall_bytes <= held_bytes and self._evict_cheapest(evictable)

    def _replace_process(self, executor: ExecutorState, suspect: Suspect) -> bool:
        """No input is blamed for what earlier work has left in a process."""
        pool = self._supervision.get_pool(executor)
        if not (suspect.segment and pool.runs_user_code):
            return False
        # Nothing says which task has taken these.
        other_bytes = executor.sample.mapped_bytes + executor.sample.external_bytes
        retained_bytes = executor.retained_bytes + other_bytes * executor.has_run_task
        if next(iter(executor.get_in_flight_attempts()), None) != suspect.attempt_id:
            retained_bytes = self._measure_growth(executor)  # Its task began with other inputs.
        # A leaking stage may need many processes in the course of one long input, unless each
        # process starts that input again.
        is_restarted = self._restarts_suspect(executor, suspect)
        key = (executor.stage_index, suspect.position, () if is_restarted else suspect.segment.path)
        if retained_bytes >= MIN_GAIN_BYTES and self._may_repeat(*key):
            self._flow.isolated_positions.add(suspect.segment.position)
            self._supervision.stop_executor(executor)
            if is_restarted:
                self._flow.retry_with_smaller_windows(suspect.segment.attempt_id)
        return executor.is_stopping

    def _replace_writer(self, suspect: Suspect, shortfall_bytes: int) -> bool:
        for writer in self._pools[-1].executors if self._pools[-1].is_writer else ():
            is_waiting = writer.waiting_count > 0
            gain_bytes = writer.retained_bytes if is_waiting else self._measure_growth(writer)
            if gain_bytes < max(MIN_GAIN_BYTES, shortfall_bytes):
                return False
            if not is_waiting and self._bundles.has_unreported_outputs:
                return True  # Wait for their upload. Their commit may depend on the request.
            is_repeated = is_waiting or suspect.attempt_id in self._bundles.volatile_ids
            if not is_repeated or self._may_repeat("writer", suspect.position):
                self._supervision.stop_executor(writer)
                return True
        return False

    def _retry_other_inputs(
        self, suspect: Suspect, attempt_ids: set[int], *, is_isolated: bool = False
    ) -> bool:
        """Retry `attempt_ids`. With `is_isolated`, an async stage runs them one at a time."""
        attempts = self._flow.attempts
        attempt_ids = attempt_ids & attempts.keys() - {suspect.attempt_id}
        if is_isolated:
            self._flow.isolated_positions.update(attempts[key].position for key in attempt_ids)
        self._flow.settle_attempts(sorted(attempt_ids), "retry")
        return bool(attempt_ids)

    def _retry_suspect(
        self, request: MemoryRequest, suspect: Suspect, max_divisor: int = 0
    ) -> bool:
        """Start the suspect again, with smaller windows: fewer of its rows are then in memory."""
        if suspect.attempt_id is None:
            return False
        ledger, divisor = self._ledger, self._flow.get_window_divisor(suspect.attempt_id)
        # Rows that a peer does not take are no fault of the input, if they are all that is missing.
        is_blocked = self._awaits_peers(request) and (
            request.size_bytes <= ledger.available_bytes + ledger.arena.used_bytes
        )
        is_shared = self._has_shared_writer(suspect)
        if is_retried := is_blocked or is_shared or divisor < max(_MIN_WINDOW_DIVISOR, max_divisor):
            self._flow.retry_with_smaller_windows(suspect.attempt_id).is_written_alone |= is_shared
            is_own_request = request.pool.is_writer and request.executor is suspect.executor
            if is_own_request and request.size_bytes > ledger.available_bytes:
                # It cannot discard the rows while it waits, and another input would be suspected.
                self._unblock_writer(request)
        return is_retried

    def _unblock_writer(self, request: MemoryRequest) -> None:
        """Stop an executor that is smaller than the writer and loses no work, or else the writer.

        A new writer needs more memory while it loads its libraries than this one holds.
        """
        writer, ledger = request.executor, self._ledger
        candidates = [
            executor
            for executor in self._executors
            if executor is not writer
            and executor.ready_heap_bytes < writer.ready_heap_bytes
            and (executor.is_idle or self._has_only_obsolete_rows(executor))
            and request.size_bytes <= ledger.available_bytes + executor.measure_held_bytes(ledger)
        ]
        if not self._evict_cheapest(candidates, request):
            self._supervision.stop_executor(writer)

    def _has_shared_writer(self, suspect: Suspect) -> bool:
        """Return whether the suspect is the writer's work, which may include other inputs' rows."""
        return (
            self._supervision.get_pool(suspect.executor).is_writer
            and suspect.segment is not None
            and not self._flow.is_written_alone(suspect.segment)
        )

    def _restarts_suspect(self, executor: ExecutorState, suspect: Suspect) -> bool:
        pool = self._supervision.get_pool(executor)
        return suspect.attempt_id in pool.find_dependent_attempts(executor)

    def _has_only_obsolete_rows(self, executor: ExecutorState) -> bool:
        return not executor.is_idle and all(map(self._flow.is_obsolete, executor.list_segments()))

    def _is_last(self, executor: ExecutorState) -> bool:
        return self._supervision.get_pool(executor).executors == [executor]

    def _is_model(self, executor: ExecutorState) -> bool:
        return self._supervision.get_pool(executor).is_model

    def _has_minor_growth(self, executor: ExecutorState) -> bool:
        """Return whether it is a model whose replacement would free little of what it loads."""
        max_bytes = _MINOR_GROWTH_SHARE * executor.ready_heap_bytes
        return self._is_model(executor) and MIN_GAIN_BYTES <= executor.retained_bytes < max_bytes

    def _is_cheap_to_restart(self, executor: ExecutorState) -> bool:
        """Return whether it fetches, or is no model and has no input that would start again."""
        pool = self._supervision.get_pool(executor)
        if not pool.runs_user_code:
            return not pool.is_writer
        # On a loaded machine every stage starts as slowly as a model, but stays much smaller.
        largest_bytes = max(other.ready_heap_bytes for other in self._executors)
        is_small = executor.ready_heap_bytes < _MINOR_GROWTH_SHARE * largest_bytes
        is_model = self._has_slots(executor) or (pool.is_model and not is_small)
        return not (is_model or pool.find_dependent_attempts(executor))

    def _has_slots(self, executor: ExecutorState) -> bool:
        return self._supervision.get_pool(executor).layout.slot_count is not None

    def _is_unused(self, executor: ExecutorState, request: MemoryRequest) -> bool:
        """Return whether it has no work, and its pool can spare it. A loaded model is used.

        For a slot that is still loading, only the executors with slots count as models.
        """
        is_waiting = executor.waiting_count > 0 and not executor.is_ready
        is_slot_loading = self._has_slots(request.executor) and not request.executor.is_ready
        is_model = self._has_slots(executor) if is_slot_loading else self._is_model(executor)
        is_surplus = not self._is_last(executor) and (is_waiting or not is_model)
        return executor.is_spare or (executor.is_idle and is_surplus)

    def _measure_growth(self, executor: ExecutorState) -> int:
        held_bytes = executor.measure_held_bytes(self._ledger)
        return held_bytes - executor.ready_heap_bytes if executor.is_ready else 0

    def _delay_starts(self, pools: list[Pool]) -> None:
        """Keep `pools` empty past the next stall. With queued rows they would restart at once."""
        for pool in pools:
            pool.next_start_s = self._context.now_s + 2 * _STALLED_TICK_COUNT * TICK_INTERVAL_S

    def _may_repeat(self, *key: object) -> bool:
        count = self._repeat_counts[key] = self._repeat_counts.pop(key, 0) + 1
        if len(self._repeat_counts) > _MAX_REPEAT_KEYS:
            del self._repeat_counts[next(iter(self._repeat_counts))]
        return count <= _MAX_REPEAT_COUNT
