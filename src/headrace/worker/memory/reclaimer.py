"""Freeing memory for a request that does not fit, in order of lost seconds per byte.

Waiting loses nothing, because running work frees memory by finishing. So while the worker makes
progress, only executors that hold no work are stopped. Once it is stalled, each tick applies the
cheapest release of the lowest severity, and the request is refused when none is left.

The ledger keeps the budget whatever happens here. See journal/memory-pressure.md.
"""

import enum
import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import NamedTuple

from headrace.memory.arena import GRANULE_BYTES
from headrace.worker.context import RunContext
from headrace.worker.events import TICK_INTERVAL_S
from headrace.worker.execution.bundles import BundleTracker
from headrace.worker.execution.dataflow import Dataflow
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.pool import Pool
from headrace.worker.execution.supervision import Supervision
from headrace.worker.memory.grants import GrantQueue, MemoryRequest, measure_work
from headrace.worker.memory.overcommit import MIN_GAIN_BYTES, overcommit_largest
from headrace.worker.memory.oversize import OversizeReporter

# An allocation can wait while it holds a lock that a running thread needs in order to free memory.
# That looks like progress, so after this long younger inputs are preempted without a stall.
_PREEMPTION_DEADLINE_S = 5.0
# Two full workers can wait for each other's credit, which looks like a slow peer for this long.
_PEER_DEADLINE_S = 30.0
# The deadline if a peer is seen to wait for this worker, with rows that can go nowhere else.
_MUTUAL_DEADLINE_S = 2.0
# A single tick can fall between the end of a task and the start of the next.
_STALLED_TICK_COUNT = 2
# A release whose gain is a guess is tried this often for the same work, so that retries end.
_MAX_REPEAT_COUNT = 2
# Far more than the inputs that run at once, so only finished ones are forgotten.
_MAX_REPEAT_KEYS = 4096
# An input with this share of all growth since construction is the cause of a shortage.
_MAIN_CAUSE_SHARE = 3 / 4


class _Severity(enum.IntEnum):
    """Cost alone could preempt the same work forever. Severity lets the oldest input finish."""

    RECOVERABLE = enum.auto()  # Every model keeps running, and so does the oldest input.
    SUPPLY = enum.auto()  # Throughput falls: a model loses a slot or its queued rows.
    STAGE = enum.auto()  # A stage loses its last executor.
    OLDEST_INPUT = enum.auto()  # It counts as a conflict, which can fail the input.


class _Release(NamedTuple):
    severity: _Severity
    lost_s: float
    size_bytes: int
    # Returns False, and changes nothing, if the release turns out to be impossible.
    apply: Callable[[], bool]


class MemoryReclaimer:
    def __init__(
        self,
        context: RunContext,
        flow: Dataflow,
        pools: list[Pool],
        grants: GrantQueue,
        supervision: Supervision,
        bundles: BundleTracker,
    ) -> None:
        self._context = context
        self._ledger = context.ledger
        self._flow = flow
        self._pools = pools
        self._grants = grants
        self._supervision = supervision
        self._bundles = bundles
        self._oversize = OversizeReporter(context, flow, supervision)
        self._stalled_tick_count = 0
        self._repeat_counts: dict[tuple[object, ...], int] = {}
        # By executor, and the end of its previous task: how long it has worked since.
        self._work_s: dict[tuple[ExecutorState, float], float] = {}

    def handle_tick(self) -> None:
        """Apply at most one release for the first waiting request. All statuses are current."""
        keys = [(e, e.idle_since_s) for e in self._supervision.executors.values()]
        self._work_s = {k: self._work_s.get(k, 0) + TICK_INTERVAL_S * k[0].is_working for k in keys}
        self._grants.library_reserve.handle_tick()
        self._grants.request_untracked_growth()
        for request in list(self._grants.waiting):
            if not request.executor.is_stopping:
                self._refuse_without_waiting(request)
        first_request = next(iter(self._grants.waiting), None)
        denied_bytes, self._flow.denied_bytes = self._flow.denied_bytes, 0
        is_moving = self._is_moving(first_request, denied_bytes)
        self._stalled_tick_count = 0 if is_moving else self._stalled_tick_count + 1
        is_stalled = self._stalled_tick_count >= _STALLED_TICK_COUNT
        if first_request is None:
            if is_stalled:  # Incoming rows found no room, and nothing is going to free any.
                self._apply_cheapest(self._list_evictions(None), denied_bytes)
        elif not any(executor.is_stopping for executor in self._supervision.executors.values()):
            self._serve_request(first_request, is_stalled=is_stalled)

    def _refuse_without_waiting(self, request: MemoryRequest) -> None:
        executor, ledger = request.executor, self._ledger
        if executor.is_overrunning and ledger.used_bytes > ledger.budget_bytes:
            # Only the headroom is left. The input is tried again, beside fewer others.
            growth_bytes = sum(map(self._measure_growth, self._supervision.executors.values()))
            is_cause = self._measure_growth(executor) > _MAIN_CAUSE_SHARE * growth_bytes
            if not is_cause or self._may_repeat("overrun", executor.oldest_position):
                self._plan_eviction(executor, None).apply()
            else:
                self._refuse_request(request)
        elif not executor.is_heap_stale and request.measure_need(ledger) > ledger.budget_bytes:
            self._refuse_request(request)

    def _is_moving(self, request: MemoryRequest | None, denied_bytes: int) -> bool:
        executors = self._supervision.executors.values()
        if any(e.is_working or e.is_heap_stale or e.is_stopping for e in executors):
            return True
        if request:
            wait_s = self._context.now_s - request.since_s
            is_mutual = any(queue.offered_rows for queue in self._flow.reorder_queues.values())
            deadline_s = _MUTUAL_DEADLINE_S if is_mutual else _PEER_DEADLINE_S
            return wait_s < deadline_s and self._awaits_peers(request)
        free_bytes = self._ledger.available_bytes + self._ledger.provisional_bytes - GRANULE_BYTES
        return denied_bytes <= max(0, free_bytes) or bool(self._flow.outgoing_transfers)

    def _awaits_peers(self, request: MemoryRequest) -> bool:
        """Return whether rows for other workers may be what keeps `request` from fitting."""
        heap_bytes = self._ledger.get_heap(request.executor.executor_id)
        flow, local_indexes = self._flow, {pool.stage_index for pool in self._pools}
        remote_queues = [q for index, q in enumerate(flow.queues) if index not in local_indexes]
        return heap_bytes + request.size_bytes <= self._ledger.capacity_bytes and (
            any([flow.outgoing_transfers, *remote_queues, *flow.outboxes.values()])
        )

    def _serve_request(self, request: MemoryRequest, *, is_stalled: bool) -> None:
        ledger, waiter, pool = self._ledger, request.executor, request.pool
        is_overdue = self._context.now_s - request.since_s >= _PREEMPTION_DEADLINE_S
        shortfall_bytes = request.size_bytes - ledger.available_bytes
        if not self._awaits_peers(request):
            self._delay_starts(request.evicted_pools)
        if (is_stalled or is_overdue) and self._try_overcommit():
            return
        if is_stalled and ledger.library_reserve_bytes:
            self._free_library_reserve()
            return
        is_stale = waiter.is_heap_stale and not is_overdue
        if is_stale or 0 < shortfall_bytes <= ledger.provisional_bytes:
            return
        pool.monitor.record_heap(waiter, ledger.get_heap(waiter.executor_id) + request.size_bytes)
        if not request.has_reduced_batch:
            request.has_reduced_batch = self._halve_working_set(waiter, request)
        releases = list(self._list_unused_executors())
        if is_stalled:
            releases += [*self._list_evictions(request), *self._list_queued_rows(request)]
            releases += self._list_restarts(request, shortfall_bytes)
        elif is_overdue and not pool.stages[0].resources:
            younger = [e for e in pool.executors if e.oldest_position > waiter.oldest_position]
            # Work in progress is discarded only if that ends the wait.
            if shortfall_bytes <= sum(executor.measure_held_bytes(ledger) for executor in younger):
                releases += [self._plan_eviction(executor, request) for executor in younger]
        if not self._apply_cheapest(releases, shortfall_bytes) and is_stalled:
            self._refuse_request(request)

    def _try_overcommit(self) -> bool:
        if is_applied := overcommit_largest(self._context, self._grants, self._pools):
            self._stalled_tick_count = 0
        return is_applied

    def _apply_cheapest(self, releases: Iterable[_Release], shortfall_bytes: int) -> bool:
        def compute_cost(release: _Release) -> tuple[_Severity, float]:
            useful_bytes = max(1, min(release.size_bytes, shortfall_bytes))
            return release.severity, release.lost_s / useful_bytes

        return any(release.apply() for release in sorted(releases, key=compute_cost))

    def _list_unused_executors(self) -> Iterator[_Release]:
        """Yield those without work that their pool can spare. A loaded model counts as used."""
        for pool in self._pools:
            for executor in pool.executors if len(pool.executors) > 1 else ():
                is_waiting = executor.waiting_count > 0 and not executor.is_ready
                if executor.is_idle and (is_waiting or not pool.is_model):
                    yield self._plan_eviction(executor, None)

    def _list_evictions(self, request: MemoryRequest | None) -> Iterator[_Release]:
        others = self._get_others(request)
        busy = sorted((e for e in others if not e.is_idle), key=lambda e: e.oldest_position)
        for executor in others:
            pool = self._supervision.get_pool(executor)
            is_last, is_model = len(pool.executors) == 1, pool.is_model
            severity = _Severity.SUPPLY if is_model else _Severity.RECOVERABLE
            begun_ids = (
                executor.get_in_flight_attempts() if executor.open_segment else executor.emitted_ids
            )
            if request and not request.executor.get_in_flight_attempts().keys().isdisjoint(
                begun_ids
            ):
                # The waiter's own input would start again. Unless the pool then shrinks, that only
                # serves to blame the stage that holds the most.
                held_bytes = measure_work(pool, executor, self._ledger)
                is_later = (
                    executor.stage_index >= request.executor.stage_index and not pool.is_reordered
                )
                is_smaller = held_bytes < request.measure_need(self._ledger)
                if is_later or (
                    is_last and is_smaller and len(executor.get_in_flight_attempts()) == 1
                ):
                    continue
                severity = _Severity.OLDEST_INPUT
            elif executor.is_idle and is_last:
                # Stages that evict each other before either has run would make no progress.
                has_run = executor.has_run_task or pool.counters.output_bytes
                if request and not (request.executor.is_ready or has_run):
                    continue
                severity = _Severity.STAGE
            elif (is_last and (is_model or len(busy) == 1)) or (
                len(busy) > 1 and executor.oldest_position == busy[0].oldest_position and begun_ids
            ):
                severity = _Severity.OLDEST_INPUT
            yield self._plan_eviction(executor, request, severity)

    def _plan_eviction(
        self,
        executor: ExecutorState,
        request: MemoryRequest | None,
        severity: _Severity = _Severity.RECOVERABLE,
    ) -> _Release:
        pool = self._supervision.get_pool(executor)

        def evict_executor() -> bool:
            # The peers may be waiting for this worker's credit, which is no fault of an input.
            if request and severity >= _Severity.STAGE and not self._awaits_peers(request):
                self._oversize.record_eviction(executor, request)
            self._supervision.stop_executor(executor)
            pool.record_eviction(executor)
            if severity is _Severity.STAGE or (not pool.executors and not request):
                self._delay_starts([pool])
                if request:
                    request.evicted_pools.append(pool)
            return True

        size_bytes = executor.measure_held_bytes(self._ledger)
        return _Release(severity, self._estimate_loss(executor), size_bytes, evict_executor)

    def _list_queued_rows(self, request: MemoryRequest) -> Iterator[_Release]:
        """Yield the attempts that have queued rows and that no executor runs."""
        sizes: Counter[int] = Counter()
        for segment in itertools.chain(*self._flow.get_all_queues()):
            sizes[segment.attempt_id] += segment.size_bytes
        for executor in (request.executor, *self._get_others(request)):
            for attempt_id in executor.get_in_flight_attempts():
                del sizes[attempt_id]
        # The waiter must fit beside the row that it is starting for.
        awaited = next(iter(request.pool.queue), None) if request.executor.is_idle else None

        def drop_rows(attempt_ids: list[int]) -> bool:
            if awaited and attempt_ids == [awaited.attempt_id]:
                self._oversize.record_queued_conflict(request)
            self._flow.settle_attempts(attempt_ids, "retry")
            return True

        counters = [pool.counters for pool in self._pools]
        busy_s = sum(c.executor_s - c.starved_s - c.blocked_s for c in counters)
        byte_s = busy_s / max(1, sum(c.output_bytes for c in counters))
        if awaited and awaited.attempt_id in sizes:
            drop = partial(drop_rows, [awaited.attempt_id])
            yield _Release(_Severity.OLDEST_INPUT, math.inf, sizes.pop(awaited.attempt_id), drop)
        if sizes:
            drop = partial(drop_rows, list(sizes))
            yield _Release(_Severity.SUPPLY, byte_s * sizes.total(), sizes.total(), drop)

    def _list_restarts(self, request: MemoryRequest, shortfall_bytes: int) -> Iterator[_Release]:
        """Yield the executors that would need less for the same work in a new process."""
        for executor in self._supervision.executors.values():
            pool, size_bytes = self._supervision.get_pool(executor), self._measure_growth(executor)
            restart = partial(self._restart_executor, executor, request)
            if pool.is_writer:
                if size_bytes >= shortfall_bytes:
                    yield _Release(_Severity.STAGE, math.inf, size_bytes, restart)
            elif (
                # No input is blamed for what earlier work has left in its process.
                executor is request.executor
                or (pool.is_concurrent and size_bytes >= shortfall_bytes)
                or (executor.is_idle and not (pool.is_batched or pool.is_model))
            ):
                lost_s = self._estimate_loss(executor)
                yield _Release(_Severity.RECOVERABLE, lost_s, size_bytes, restart)

    def _restart_executor(self, executor: ExecutorState, request: MemoryRequest) -> bool:
        """Stop `executor` if its next process gets less work at once, or would retain less."""
        pool, is_waiter = self._supervision.get_pool(executor), executor is request.executor
        task = next(iter(request.executor.tasks.values()), None)
        positions = [a.position for a in self._flow.attempts.values() if not a.is_whole]
        work: tuple[int, ...] = (task.segments[0].position if task else min(positions, default=0),)
        if not pool.is_writer:
            # A leaking stage may need many processes in the course of one long input, unless each
            # process starts that input again.
            work += task.segments[0].path if task and not pool.is_reordered else ()
        elif not executor.waiting_count and self._bundles.has_unreported_outputs:
            # Wait for their upload, but not for their commit, which may depend on `request`.
            return True
        retained_bytes = executor.retained_bytes + executor.mapped_bytes * executor.has_run_task
        if pool.is_writer and not executor.waiting_count:  # It also encodes rows between tasks.
            retained_bytes = self._measure_growth(executor)
        if (
            self._halve_working_set(executor, request)
            or (is_waiter and self._isolate_running_input(executor))
            or (retained_bytes >= MIN_GAIN_BYTES and self._may_repeat(pool.stage_index, *work))
        ):
            self._supervision.stop_executor(executor)
        return executor.is_stopping

    def _free_library_reserve(self) -> None:
        """Stop an executor that has grown while another loads libraries, or release the reserve."""
        reserve, self._stalled_tick_count = self._grants.library_reserve, 0
        for request in self._grants.waiting:
            for other in self._get_others(request) if reserve.is_loading(request.executor) else ():
                pool = self._supervision.get_pool(other)
                key = ("library", request.pool.stage_index, other.oldest_position)
                # A model is stopped only if its work holds more than it would have to load again.
                min_bytes = max(MIN_GAIN_BYTES, other.ready_heap_bytes * pool.is_model)
                if self._measure_growth(other) >= min_bytes and (
                    other.is_idle or self._may_repeat(*key)
                ):
                    self._plan_eviction(other, None).apply()
                    return
        reserve.release_reserve()

    def _refuse_request(self, request: MemoryRequest) -> None:
        """Stop the waiter, and fail its input only if that ran alone."""
        waiter = request.executor
        if request.batch_rows > 1:
            request.pool.reduce_working_set(waiter)
        elif not (waiter.rewrite_ids or self._isolate_running_input(waiter)):
            if waiter.sparse_bytes and self._try_overcommit():
                return
            # Rows that were made while there was room are made later if the input starts again.
            surplus_bytes = (
                self._ledger.arena.used_bytes - self._oversize.measure_largest_segments()
            )
            would_fit = request.size_bytes <= self._ledger.available_bytes + surplus_bytes
            if not (would_fit and self._may_repeat("rows", waiter.oldest_position)):
                self._oversize.report_refusal(request)
        self._supervision.stop_executor(waiter)

    def _isolate_running_input(self, executor: ExecutorState) -> bool:
        """Give an input a task of its own if earlier inputs in its task may have leaked."""
        attempt = self._flow.attempts.get(executor.status.attempt_id)
        task = next(iter(executor.tasks.values()), None)
        if not (attempt and task and self._supervision.get_pool(executor).runs_user_code):
            return False
        growth_bytes = executor.measure_held_bytes(self._ledger) - executor.idle_heap_bytes
        if task.segments[0].position == attempt.position or growth_bytes < MIN_GAIN_BYTES:
            return False
        self._flow.isolated_positions.add(attempt.position)
        return True

    def _get_others(self, request: MemoryRequest | None) -> list[ExecutorState]:
        """Return the executors that may be evicted. All stages drain into the writer."""
        executors = [e for pool in self._pools if not pool.is_writer for e in pool.executors]
        return [e for e in executors if e.is_launched and not (request and e is request.executor)]

    def _estimate_loss(self, executor: ExecutorState) -> float:
        """Return the seconds of work that a stop would repeat, plus the tick that it takes."""
        start_s = self._supervision.get_pool(executor).monitor.meter.start_s * executor.is_ready
        return TICK_INTERVAL_S + self._work_s[executor, executor.idle_since_s] + start_s

    def _measure_growth(self, executor: ExecutorState) -> int:
        held_bytes = executor.measure_held_bytes(self._ledger)
        return held_bytes - executor.ready_heap_bytes if executor.is_ready else 0

    def _halve_working_set(self, executor: ExecutorState, request: MemoryRequest) -> bool:
        """Halve the rows per call or the calls in flight, if that saves enough."""
        pool, is_waiter = self._supervision.get_pool(executor), executor is request.executor
        gain_bytes = request.measure_need(self._ledger) // 2 * is_waiter
        if pool.is_concurrent:
            gain_bytes = self._measure_growth(executor)
        return gain_bytes >= MIN_GAIN_BYTES and pool.reduce_working_set(executor)

    def _delay_starts(self, pools: list[Pool]) -> None:
        """Keep `pools` empty past the next stall. With queued rows they would restart at once."""
        for pool in pools:
            pool.next_start_s = self._context.now_s + 2 * _STALLED_TICK_COUNT * TICK_INTERVAL_S

    def _may_repeat(self, *key: object) -> bool:
        count = self._repeat_counts[key] = self._repeat_counts.pop(key, 0) + 1
        if len(self._repeat_counts) > _MAX_REPEAT_KEYS:
            del self._repeat_counts[next(iter(self._repeat_counts))]
        return count <= _MAX_REPEAT_COUNT
