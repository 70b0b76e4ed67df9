"""Freeing memory for a request that does not fit, and deciding when it never will.

Waiting is the first remedy, because running work frees memory by finishing. The others are
applied one at a time, from the cheapest to the most costly:

1. Stop idle executors that their pool can spare.
2. Preempt the youngest running input.
3. Run the waiter's own task again: with half the batch, or in a fresh process.
4. Stop executors that their pool can spare, models included.
5. Stop all idle executors and drop all queued rows.
6. Preempt the last running input.

Step 2 is taken when the wait passes a deadline, and the later steps only when nothing on the
worker can make progress. If no step is left, the request is too large for the worker.
"""

from collections import Counter

from headrace.protocol.status import LogRecord
from headrace.units import MIB, format_size
from headrace.worker.context import RunContext
from headrace.worker.dataflow import Dataflow
from headrace.worker.executor_state import ExecutorState
from headrace.worker.grants import GrantQueue, MemoryRequest
from headrace.worker.pool import START_HEAP_BYTES, Pool
from headrace.worker.pool_kinds import FetchPool, SlotPool, WritePool
from headrace.worker.supervision import Supervision

_PREEMPTION_DEADLINE_S = 5.0
# After this long, rows that no peer accepts no longer count as progress to come.
_PEER_DEADLINE_S = 30.0
_STALLED_TICK_COUNT = 2
_MAX_FRESH_GROWTH_BYTES = 16 * MIB
_MAX_SOLE_PREEMPTIONS = 3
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
        self._stalled_tick_count = 0
        # By position: how often an input was preempted although it was the only one running.
        self._sole_preemptions: Counter[int] = Counter()
        # Positions whose task has been run again in a fresh process.
        self._refreshed_positions: set[int] = set()

    def handle_tick(self) -> None:
        """Take at most one step for the first waiting request. Executor statuses are current."""
        for request in list(self._grants.waiting):
            exceeds_budget = request.size_bytes > self._context.spec.memory_bytes
            if exceeds_budget and not request.executor.is_stopping:
                self._refuse_request(request)
        executors = self._supervision.executors.values()
        if not self._grants.waiting or any(executor.is_stopping for executor in executors):
            self._stalled_tick_count = 0
            return
        request = self._grants.waiting[0]
        wait_s = self._context.now_s - request.since_s
        awaits_peers = self._has_rows_for_peers()
        is_moving = any(executor.is_working for executor in executors) or (
            awaits_peers and wait_s < _PEER_DEADLINE_S
        )
        self._stalled_tick_count = 0 if is_moving else self._stalled_tick_count + 1
        is_stalled = self._stalled_tick_count >= _STALLED_TICK_COUNT

        self._learn_from_wait(request)
        if self._stop_spare_idle_executors(request):
            return
        if not is_stalled and wait_s < _PREEMPTION_DEADLINE_S:
            return
        if self._preempt_younger_input(request, is_stalled=is_stalled) or not is_stalled:
            return
        if (
            self._restart_waiter(request)
            or self._stop_spare_executor(request)
            or self._evict_idle_state(request)
            or awaits_peers
            or self._preempt_last_input(request)
        ):
            return
        self._refuse_request(request)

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

    def _has_rows_for_peers(self) -> bool:
        local_queues = [pool.queue for pool in self._pools]
        return any(queue and queue not in local_queues for queue in self._flow.get_all_queues())

    def _learn_from_wait(self, request: MemoryRequest) -> None:
        """Make admission and batch sizes avoid this wait in future."""
        heap_bytes = self._context.ledger.get_heap(request.executor.executor_id)
        request.pool.record_heap(heap_bytes + request.size_bytes)
        if request.pool.is_batched and (row_count := request.executor.status.row_count) > 1:
            request.pool.sizer.halve_batch(row_count, self._context.now_s)

    def _stop_spare_idle_executors(self, request: MemoryRequest) -> bool:
        """Stop executors that have nothing to lose, which may include the waiter itself."""
        for pool, executor in [*self._get_others(request), (request.pool, request.executor)]:
            is_model = isinstance(pool, SlotPool)
            is_unused = executor.waiting_count > 0 and not executor.is_ready if is_model else True
            if is_unused and not executor.tasks and len(pool.executors) > 1:
                self._evict(pool, executor)
                return True
        return False

    def _preempt_younger_input(self, request: MemoryRequest, *, is_stalled: bool) -> bool:
        running = [
            executor
            for pool, executor in self._get_others(request)
            if executor.tasks and not isinstance(pool, SlotPool)
        ]
        if not running:
            return False
        is_younger = running[0].oldest_position > request.executor.oldest_position
        is_same_stage = running[0].stage_index == request.executor.stage_index
        if (is_younger and is_same_stage) or (is_stalled and len(running) > 1):
            self._supervision.stop_executor(running[0])
            return True
        return False

    def _restart_waiter(self, request: MemoryRequest) -> bool:
        executor = request.executor
        growth_bytes = executor.idle_heap_bytes - executor.ready_heap_bytes
        if not (request.pool.is_batched and executor.status.row_count > 1):
            position = executor.oldest_position
            if growth_bytes < _MAX_FRESH_GROWTH_BYTES or position in self._refreshed_positions:
                return False
            self._refreshed_positions.add(position)
        self._supervision.stop_executor(executor)
        self._forget_peak(request)
        return True

    def _stop_spare_executor(self, request: MemoryRequest) -> bool:
        for pool, executor in self._get_others(request):
            if len(pool.executors) > 1:
                self._evict(pool, executor)
                return True
        return False

    def _evict_idle_state(self, request: MemoryRequest) -> bool:
        others = self._get_others(request)
        running_ids = set(request.executor.get_suspects())
        for _, executor in others:
            running_ids.update(executor.get_suspects())
        queues = self._flow.get_all_queues()
        queued_ids = {segment.attempt_id for queue in queues for segment in queue} - running_ids
        if queued_ids:
            self._flow.settle_attempts(sorted(queued_ids), "retry")
            return True
        # Stages that had to evict each other in order to start could never run together.
        idle = [other for other in others if not other[1].tasks and request.executor.tasks]
        if idle:
            self._evict(*min(idle, key=lambda other: isinstance(other[0], SlotPool)))
        return bool(idle)

    def _preempt_last_input(self, request: MemoryRequest) -> bool:
        for pool, executor in self._get_others(request):
            if not executor.tasks:
                continue
            if pool.stage_index < request.pool.stage_index and not isinstance(pool, FetchPool):
                self._sole_preemptions[executor.oldest_position] += 1
                if self._sole_preemptions[executor.oldest_position] >= _MAX_SOLE_PREEMPTIONS:
                    self._blame_holder(executor, request)
            self._supervision.stop_executor(executor)
            return True
        return False

    def _blame_holder(self, executor: ExecutorState, request: MemoryRequest) -> None:
        """Fail an input that fits only without the stages that its rows must pass through."""
        ledger = self._context.ledger
        held_bytes = ledger.get_heap(executor.executor_id) - executor.ready_heap_bytes
        waiter = request.executor
        needed_bytes = ledger.get_heap(waiter.executor_id) - waiter.ready_heap_bytes
        # An ordinary input can be preempted many times for the sake of huge ones.
        is_same_input = not waiter.get_suspects().keys().isdisjoint(executor.get_suspects())
        if waiter.is_ready and not is_same_input and held_bytes < needed_bytes + request.size_bytes:
            return
        problem = (
            f"holds {format_size(held_bytes)}, which leaves too little of the worker's budget of "
            f"{format_size(ledger.budget_bytes)} for stage {request.pool.stages[0].name!r}"
        )
        self._supervision.blame_input(executor, "oversized", "MemoryBudgetExceeded", problem)

    def _refuse_request(self, request: MemoryRequest) -> None:
        executor, ledger = request.executor, self._context.ledger
        problem = (
            f"requested {format_size(request.size_bytes)} ({request.size_bytes} bytes) while "
            f"holding {format_size(ledger.get_heap(executor.executor_id))}, which does not fit in "
            f"the worker's budget of {format_size(ledger.budget_bytes)}"
        )
        if isinstance(request.pool, FetchPool) and executor.tasks:
            problem += '; fetch(mode="file") reads an object without loading it'
        if request.pool.is_batched and (row_count := executor.status.row_count) > 1:
            request.pool.sizer.halve_batch(row_count, self._context.now_s)
        elif not self._supervision.blame_input(
            executor, "oversized", "MemoryBudgetExceeded", problem
        ):
            stage_name = self._supervision.get_stage_name(executor)
            self._context.report_fault(
                f"stage {stage_name!r} cannot start: it {problem} beside the other stages. "
                "Raise the worker's memory."
            )
        self._supervision.stop_executor(executor)
        self._forget_peak(request)

    def _forget_peak(self, request: MemoryRequest) -> None:
        request.pool.peak_heap_bytes = max(START_HEAP_BYTES, request.executor.ready_heap_bytes)

    def _evict(self, pool: Pool, executor: ExecutorState) -> None:
        self._supervision.stop_executor(executor)
        if isinstance(pool, SlotPool):
            delay_s = min(_MAX_REGROW_DELAY_S, 0.25 * 1.5 ** min(pool.eviction_count, 20))
            pool.regrow_s = self._context.now_s + delay_s
            pool.eviction_count += 1
            text = f"memory is short: {len(pool.executors)} of {pool.slot_count} slots are in use"
            self._context.add_log(LogRecord(stage=pool.stages[0].name, text=text))
