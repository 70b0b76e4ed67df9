"""Deciding which executors are charged for their resident pages instead of their address space.

That frees memory without losing work, but replaces the gate's bound with sampling. So it is done
only where the bound would cost an input or throughput. See journal/resident-accounting.md.
"""

from headrace.memory.ledger import GROWTH_STEP_BYTES, compute_headroom
from headrace.units import MIB
from headrace.worker.commands import OvercommitExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.pool import Pool
from headrace.worker.memory.grants import GrantQueue, MemoryRequest

# A new process touches about this much, so no executor is disturbed in order to gain less.
MIN_GAIN_BYTES = 8 * MIB


class Overcommitter:
    def __init__(self, context: RunContext, grants: GrantQueue) -> None:
        self._context = context
        self._grants = grants
        # The worker keeps this much free once an executor is overcommitted.
        self._min_untouched_bytes = compute_headroom(context.ledger.budget_bytes) + MIN_GAIN_BYTES
        # The end of an executor's previous task, and the allocation that was let through since.
        self._allocations: dict[ExecutorState, tuple[float, int]] = {}

    def overcommit_models(self, pools: list[Pool]) -> None:
        """While memory limits throughput, stop charging models for what their calls never touch."""
        if self._grants.waiting or any(pool.is_memory_limited for pool in pools):
            for pool in pools:
                for executor in pool.executors if pool.is_model else ():
                    has_gain = executor.untouched_bytes >= 2 * self._min_untouched_bytes
                    if has_gain and executor.has_run_task:
                        self._overcommit_executor(executor)

    def overcommit_largest(self, pools: list[Pool]) -> bool:
        """Overcommit the executor with the most untouched memory, if that repays the headroom."""
        executors = [e for pool in pools if pool.runs_user_code for e in pool.executors]
        candidates = [e for e in executors if e.untouched_bytes >= 2 * MIN_GAIN_BYTES]
        has_headroom = any(e.is_ready and not e.untouched_bytes for e in executors)
        is_repaid = sum(e.untouched_bytes for e in candidates) >= self._min_untouched_bytes
        if not (candidates and (has_headroom or is_repaid)):
            return False
        self._overcommit_executor(max(candidates, key=lambda executor: executor.untouched_bytes))
        return True

    def overcommit_waiter(self, request: MemoryRequest) -> bool:
        """Let through an allocation that cannot be granted, if its untouched part could matter."""
        executor = request.executor
        if not (
            request.kind == "heap" and request.pool.runs_user_code and executor.untouched_bytes
        ):
            return False
        if executor.untouched_bytes + request.size_bytes < self._min_untouched_bytes:
            return False
        self._allocations = {e: a for e, a in self._allocations.items() if not e.is_stopping}
        self._allocations[executor] = executor.idle_since_s, request.size_bytes
        self._overcommit_executor(executor)
        return True

    def get_requested_bytes(self, executor: ExecutorState) -> int:
        """Return the size of the allocation that was let through in the current task, or 0."""
        since_s, size_bytes = self._allocations.get(executor, (None, 0))
        return size_bytes if since_s == executor.idle_since_s else 0

    def is_exhausted(self, request: MemoryRequest, pools: list[Pool]) -> bool:
        """Return whether an allocation above the budget has touched all that the stages leave.

        It is probably being filled, and no stage is unloaded to find out.
        """
        ledger, waiter = self._context.ledger, request.executor
        if self.get_requested_bytes(waiter) <= ledger.budget_bytes:
            return False
        spare_bytes = ledger.arena.used_bytes + ledger.provisional_bytes
        spare_bytes += ledger.heap_bytes - ledger.get_heap(waiter.executor_id)
        for pool in pools:
            sizes = [e.idle_heap_bytes for e in pool.executors if e is not waiter]
            if pool is not request.pool:
                spare_bytes -= sum(sizes) if pool.is_model else min(sizes, default=0)
        # The arena is never quite empty, so a remainder below the headroom is not waited for.
        return ledger.available_bytes + spare_bytes < self._min_untouched_bytes

    def _overcommit_executor(self, executor: ExecutorState) -> None:
        self._context.emit(OvercommitExecutor(executor.executor_id))
        heap_bytes = self._context.ledger.get_heap(executor.executor_id)
        resident_bytes = max(GROWTH_STEP_BYTES, heap_bytes - executor.untouched_bytes)
        executor.ready_heap_bytes = min(executor.ready_heap_bytes, resident_bytes)
        executor.warm_heap_bytes = min(executor.warm_heap_bytes, resident_bytes)
        executor.idle_heap_bytes = min(executor.idle_heap_bytes, resident_bytes)
        executor.untouched_bytes = 0
        for request in self._grants.waiting:
            if request.executor is executor and request.kind == "heap":
                request.size_bytes = min(request.size_bytes, GROWTH_STEP_BYTES)
