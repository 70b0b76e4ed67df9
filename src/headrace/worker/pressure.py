"""Freeing memory for a request that does not fit.

Waiting is the first remedy, because running work frees memory by finishing. The others are
applied one at a time, from the cheapest to the most costly:

1. Stop an idle executor that its pool can spare.
2. Preempt the youngest running input.
3. Run the waiter's own task again: with half the batch, or in a fresh process.
4. Stop an executor that its pool can spare, models included.
5. Drop queued rows, then stop the remaining idle executors.
6. Let the writer commit what it holds, and replace it.
7. Preempt the last other input.

Step 2 is taken when the wait passes a deadline, and the later steps only when nothing on the
worker can make progress. If no step is left, the request is refused.
See journal/memory-pressure.md.
"""

from collections import Counter

from headrace.memory.arena import GRANULE_BYTES
from headrace.protocol.status import LogRecord
from headrace.units import MIB
from headrace.worker.context import RunContext
from headrace.worker.dataflow import Dataflow
from headrace.worker.executor_state import ExecutorState
from headrace.worker.grants import GrantQueue, MemoryRequest
from headrace.worker.oversize import OversizeReporter
from headrace.worker.pool import START_HEAP_BYTES, Pool
from headrace.worker.pool_kinds import SlotPool, WritePool
from headrace.worker.supervision import Supervision

_PREEMPTION_DEADLINE_S = 5.0
# After this long, rows that no peer accepts no longer count as progress to come.
_PEER_DEADLINE_S = 30.0
_STALLED_TICK_COUNT = 2
_RESTART_DELAY_S = 0.5
# No process is replaced, and no batch halved, in order to gain less than this.
_MIN_GAIN_BYTES = 8 * MIB
_MAX_REPLACEMENT_COUNT = 2
_MAX_REGROW_DELAY_S = 60.0


class PressureRelief:
    def __init__(
        self,
        context: RunContext,
        flow: Dataflow,
        pools: list[Pool],
        grants: GrantQueue,
        supervision: Supervision,
    ) -> None:
        self._context = context
        self._flow = flow
        self._pools = pools
        self._grants = grants
        self._supervision = supervision
        self._oversize = OversizeReporter(context, flow, supervision)
        self._stalled_tick_count = self._denied_tick_count = 0
        # By stage index, position and path: how often an executor was replaced for a segment.
        self._replacements: Counter[tuple[int, ...]] = Counter()

    def handle_tick(self) -> None:
        """Take at most one step for the first waiting request. Executor statuses are current."""
        self._request_overdraft()
        for request in list(self._grants.waiting):
            exceeds_budget = self._measure_need(request) > self._context.spec.memory_bytes
            if exceeds_budget and not request.executor.is_stopping:
                self._refuse_request(request)
        self._evict_for_denied_block()
        executors = self._supervision.executors.values()
        if not self._grants.waiting or any(executor.is_stopping for executor in executors):
            self._stalled_tick_count = 0
            return
        request = self._grants.waiting[0]
        wait_s = self._context.now_s - request.since_s
        awaits_peers = self._has_rows_for_peers() and self._fits_alone(request)
        is_moving = any(executor.is_working for executor in executors) or (
            awaits_peers and wait_s < _PEER_DEADLINE_S
        )
        self._stalled_tick_count = 0 if is_moving else self._stalled_tick_count + 1
        is_stalled = self._stalled_tick_count >= _STALLED_TICK_COUNT

        if not awaits_peers:
            self._delay_restarts(request)
        self._learn_from_wait(request)
        if self._stop_spare_idle_executor(request):
            return
        if not is_stalled and wait_s < _PREEMPTION_DEADLINE_S:
            return
        if self._preempt_younger_input(request, is_stalled=is_stalled) or not is_stalled:
            return
        if not (
            self._restart_waiter(request)
            or self._stop_spare_executor(request)
            or self._drop_queued_rows(request)
            or self._stop_idle_executor(request)
            or (awaits_peers and self._preempt_senders(request))
            or self._replace_writer(request)
            or self._preempt_last_input(request)
        ):
            self._refuse_request(request)

    def _request_overdraft(self) -> None:
        """Turn growth that passed no gate into a request of the executor that has grown most."""
        ledger = self._context.ledger
        if ledger.used_bytes <= ledger.budget_bytes or self._grants.waiting:
            return
        if busy := [e for pool in self._pools for e in pool.executors if e.is_working]:
            executor = max(busy, key=lambda e: ledger.get_heap(e.executor_id) - e.ready_heap_bytes)
            pool = self._supervision.get_pool(executor)
            self._grants.submit_request("overdraft", pool, executor, MIB)

    def _evict_for_denied_block(self) -> None:
        """Stop one executor if incoming rows found no room and nothing is going to free any."""
        denied_bytes, self._flow.denied_bytes = self._flow.denied_bytes, 0
        is_stalled = (
            denied_bytes > max(0, self._context.ledger.available_bytes - GRANULE_BYTES)
            and not (self._grants.waiting or self._flow.outgoing_transfers)
            and not any(e.is_working for e in self._supervision.executors.values())
        )
        self._denied_tick_count = self._denied_tick_count + 1 if is_stalled else 0
        if self._denied_tick_count < _STALLED_TICK_COUNT:
            return
        pools = [pool for pool in self._pools if not isinstance(pool, WritePool)]
        pools.sort(key=lambda pool: (len(pool.executors) == 1, isinstance(pool, SlotPool)))
        if candidates := [(pool, executor) for pool in pools for executor in pool.executors]:
            pool, executor = min(candidates, key=lambda candidate: bool(candidate[1].tasks))
            self._evict_executor(pool, executor)
            pool.next_start_s = self._context.now_s + _RESTART_DELAY_S

    def _get_others(self, request: MemoryRequest) -> list[tuple[Pool, ExecutorState]]:
        """Return the executors that may be stopped for `request`, youngest work first."""
        others = [
            (pool, executor)
            for pool in self._pools
            for executor in pool.executors
            if executor.is_launched
            and executor is not request.executor
            and not isinstance(pool, WritePool)
        ]
        return sorted(others, key=lambda other: -other[1].oldest_position)

    def _measure_need(self, request: MemoryRequest) -> int:
        return request.measure_need(self._context.ledger)

    def _has_large_batch(self, request: MemoryRequest) -> bool:
        return request.batch_rows > 1 and self._measure_need(request) > 2 * _MIN_GAIN_BYTES

    def _fits_alone(self, request: MemoryRequest) -> bool:
        heap_bytes = self._context.ledger.get_heap(request.executor.executor_id)
        return heap_bytes + request.size_bytes <= self._context.ledger.capacity_bytes

    def _preempt_senders(self, request: MemoryRequest) -> bool:
        """Stop other inputs without blame: the peers may be waiting for this worker's credit."""
        for _, executor in self._get_others(request):
            if executor.tasks:
                self._supervision.stop_executor(executor)
        return True

    def _has_rows_for_peers(self) -> bool:
        local_queues = [pool.queue for pool in self._pools]
        return bool(self._flow.outgoing_transfers) or any(
            queue and queue not in local_queues for queue in self._flow.get_all_queues()
        )

    def _learn_from_wait(self, request: MemoryRequest) -> None:
        """Make admission and batch sizes avoid this wait in future."""
        heap_bytes = self._context.ledger.get_heap(request.executor.executor_id)
        request.pool.record_heap(heap_bytes + request.size_bytes)
        if self._has_large_batch(request):
            request.pool.sizer.halve_batch(request.batch_rows, self._context.now_s)

    def _stop_spare_idle_executor(self, request: MemoryRequest) -> bool:
        """Stop an executor that has nothing to lose, which may be the waiter itself."""
        for pool, executor in [*self._get_others(request), (request.pool, request.executor)]:
            is_model = isinstance(pool, SlotPool)
            is_unused = executor.waiting_count > 0 and not executor.is_ready if is_model else True
            if is_unused and not executor.tasks and len(pool.executors) > 1:
                self._evict_executor(pool, executor)
                return True
        return False

    def _preempt_younger_input(self, request: MemoryRequest, *, is_stalled: bool) -> bool:
        running = [
            executor
            for pool, executor in self._get_others(request)
            if executor.tasks and not isinstance(pool, SlotPool)
        ]
        victims = [
            executor
            for executor in running
            if executor.stage_index == request.executor.stage_index
            and executor.oldest_position > request.executor.oldest_position
        ]
        if is_stalled and len(running) > 1:
            victims = running
        elif not is_stalled:
            # Work in progress is discarded only if that ends the wait.
            ledger = self._context.ledger
            held_bytes = sum(ledger.get_heap(victim.executor_id) for victim in victims)
            if not 0 < request.size_bytes - ledger.available_bytes <= held_bytes:
                return False
        if victims:
            self._supervision.stop_executor(victims[0])
        return bool(victims)

    def _restart_waiter(self, request: MemoryRequest) -> bool:
        need_bytes = self._measure_need(request)
        if self._has_large_batch(request):
            self._stop_waiter(request, expected_need_bytes=need_bytes // 2)
        elif not isinstance(request.pool, WritePool) and self._may_replace(
            request.executor, request
        ):
            self._stop_waiter(request, expected_need_bytes=need_bytes)
        return request.executor.is_stopping

    def _may_replace(self, executor: ExecutorState, request: MemoryRequest) -> bool:
        """Return whether a fresh process would free memory. The count rules out endless retries."""
        if executor.retained_bytes < _MIN_GAIN_BYTES:
            return False
        if task := next(iter(request.executor.tasks.values()), None):
            # A leaking stage may need many fresh processes in the course of one long input.
            path = (
                () if executor.stage_index == self._context.write_index else task.segments[0].path
            )
            key = (executor.stage_index, task.segments[0].position, *path)
        else:
            positions = (attempt.position for attempt in self._flow.attempts.values())
            key = (executor.stage_index, min(positions, default=0))
        self._replacements[key] += 1
        return self._replacements[key] <= _MAX_REPLACEMENT_COUNT

    def _stop_spare_executor(self, request: MemoryRequest) -> bool:
        for pool, executor in self._get_others(request):
            if len(pool.executors) > 1:
                self._evict_executor(pool, executor)
                return True
        return False

    def _find_queued_attempts(self, request: MemoryRequest) -> list[int]:
        """Return the attempts that have queued rows and that no executor runs, oldest first."""
        queues = self._flow.get_all_queues()
        positions = {segment.attempt_id: segment.position for queue in queues for segment in queue}
        attempt_ids = positions.keys() - request.executor.get_suspects().keys()
        for _, executor in self._get_others(request):
            attempt_ids -= executor.get_suspects().keys()
        return sorted(attempt_ids, key=positions.__getitem__)

    def _drop_queued_rows(self, request: MemoryRequest) -> bool:
        attempt_ids = self._find_queued_attempts(request)
        if request.pool.queue and not request.executor.tasks:
            # The waiter must fit beside the row that it is starting for.
            next_id = next(iter(request.pool.queue)).attempt_id
            attempt_ids = [attempt_id for attempt_id in attempt_ids if attempt_id != next_id]
        self._flow.settle_attempts(attempt_ids, "retry")
        return bool(attempt_ids)

    def _stop_idle_executor(self, request: MemoryRequest) -> bool:
        # Stages that had to evict each other in order to start could never run together.
        idle = [
            (pool, executor)
            for pool, executor in self._get_others(request)
            if not executor.tasks and (request.executor.is_ready or executor.has_run_task)
        ]
        if idle:
            pool, executor = min(idle, key=lambda other: isinstance(other[0], SlotPool))
            self._evict_executor(pool, executor)
            request.evicted_pools.append(pool)
            self._delay_restarts(request)
        return bool(idle)

    def _delay_restarts(self, request: MemoryRequest) -> None:
        """Keep evicted pools empty. One with queued rows would otherwise be evicted endlessly."""
        for pool in request.evicted_pools:
            pool.next_start_s = self._context.now_s + _RESTART_DELAY_S

    def _replace_writer(self, request: MemoryRequest) -> bool:
        """Return True, and do nothing, while the writer has whole inputs left to commit."""
        writers = [e for pool in self._pools if isinstance(pool, WritePool) for e in pool.executors]
        if not writers:
            return False
        writer, ledger = writers[0], self._context.ledger
        growth_bytes = ledger.get_heap(writer.executor_id) - writer.ready_heap_bytes
        if growth_bytes < request.size_bytes - ledger.available_bytes:
            return False
        if not writer.waiting_count and any(a.is_whole for a in self._flow.attempts.values()):
            return True
        if self._may_replace(writer, request):
            self._supervision.stop_executor(writer)
        return writer.is_stopping

    def _preempt_last_input(self, request: MemoryRequest) -> bool:
        for _, executor in self._get_others(request):
            if executor.tasks:
                self._oversize.record_running_conflict(executor, request)
                self._supervision.stop_executor(executor)
                return True
        if attempt_ids := self._find_queued_attempts(request):
            self._oversize.record_queued_conflict(request)
            self._flow.settle_attempts(attempt_ids, "retry")
        return bool(attempt_ids)

    def _refuse_request(self, request: MemoryRequest) -> None:
        if request.batch_rows > 1:
            request.pool.sizer.halve_batch(request.batch_rows, self._context.now_s)
        else:
            self._oversize.report_refusal(request)
        self._stop_waiter(request, expected_need_bytes=0)

    def _stop_waiter(self, request: MemoryRequest, expected_need_bytes: int) -> None:
        self._supervision.stop_executor(request.executor)
        peak_bytes = request.executor.ready_heap_bytes + expected_need_bytes
        request.pool.peak_heap_bytes = max(START_HEAP_BYTES, peak_bytes)

    def _evict_executor(self, pool: Pool, executor: ExecutorState) -> None:
        self._supervision.stop_executor(executor)
        if isinstance(pool, SlotPool):
            delay_s = min(_MAX_REGROW_DELAY_S, 0.25 * 1.5 ** min(pool.eviction_count, 20))
            pool.regrow_s = self._context.now_s + delay_s
            pool.eviction_count += 1
            text = f"memory is short: {len(pool.executors)} of {pool.slot_count} slots are in use"
            self._context.add_log(LogRecord(stage=pool.stages[0].name, text=text))
