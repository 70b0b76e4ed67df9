"""Rows that may crash or stall their executor, and the spare executors that replace a model.

A suspect segment waits outside its stage's queue until the worker can afford to lose an executor.
It then gets a task of its own, with one row per call. See journal/spare-executors.md.
"""

from collections import Counter

from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import MIN_ARENA_LIMIT_BYTES, Dataflow
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.pool import Pool
from headrace.worker.execution.pools.supervision import Supervision

# A stage keeps its spares for this long after it has lost an executor.
_LOSS_MEMORY_S = 600.0
# The plan follows the start of a spare within this time.
_START_INTERVAL_S = 0.5


class SuspectScheduler:
    def __init__(
        self, context: RunContext, flow: Dataflow, pools: list[Pool], supervision: Supervision
    ) -> None:
        self._context = context
        self._flow = flow
        self._pools = pools
        self._slot_pools = [pool for pool in pools if pool.layout.slot_count]
        self._supervision = supervision
        self._next_start_s = 0.0
        # `AssignPeers.crashing_indexes`.
        self.cluster_indexes: frozenset[int] = frozenset()

    def list_crashing_indexes(self) -> frozenset[int]:
        """Return the value of `Heartbeat.crashing_indexes`."""
        start_s = self._context.now_s - _LOSS_MEMORY_S
        return frozenset(p.stage_index for p in self._slot_pools if p.loss_time_s > start_s)

    def handle_tick(self) -> None:
        """Start the spares that are missing, and stop them once the stage no longer needs any."""
        indexes = self.list_crashing_indexes() | self.cluster_indexes
        for pool in self._slot_pools:
            if not (pool.stage_index in indexes or pool.suspects):
                for spare in list(pool.spares):
                    self._supervision.stop_executor(spare)
            elif self._context.now_s >= self._next_start_s and (
                executor := self._find_uncovered_executor(pool)
            ):
                self._supervision.start_spare(pool, executor.slot_index)
                self._next_start_s = self._context.now_s + _START_INTERVAL_S

    def release_suspects(self) -> None:
        """Put the next suspect of each pool that can afford it before the queued rows."""
        for pool in self._pools:
            if pool.suspects and not pool.is_suspect_next and self._may_run_suspect(pool):
                pool.queue.prepend([pool.suspects.take_first()])

    def _may_run_suspect(self, pool: Pool) -> bool:
        """Suspects wait only for what is certain to end: a load, or the timeout of a call."""
        if self._context.is_draining or not pool.call_limit:
            return True
        running_count = sum(e.has_suspect and not e.is_stalled for e in pool.executors)
        if pool.layout.slot_count:
            if pool.is_ending and not pool.queue:
                return not running_count
            is_loading = any(not spare.is_ready for spare in pool.spares)
            return not (running_count or is_loading or self._find_uncovered_executor(pool))
        # One further executor must fit, so that the next rows preempt no suspect.
        heap_bytes = pool.monitor.profile.heap_bytes
        if not any(other.detached for other in self._pools):
            return True
        if pool.is_ending:  # The plan knows no rates, and no other rows need the idle executors.
            idle_count = sum(executor.is_idle for executor in pool.executors)
            return idle_count + self._context.ledger.available_bytes // heap_bytes >= 2
        return self._has_room((running_count + 2) * heap_bytes)

    def _find_uncovered_executor(self, pool: Pool) -> ExecutorState | None:
        """Return an executor whose slot needs a spare that fits. Suspects need one more in all."""
        context, counts = self._context, Counter(spare.slot_index for spare in pool.spares)
        executors = [e for e in pool.executors if not e.is_retiring]
        size_bytes = pool.monitor.meter.peak_heap_bytes + pool.library_reserve_bytes
        if (
            not any(e.is_ready for e in (*executors, *pool.spares))
            or context.now_s < pool.next_spare_s
            or context.is_draining
            or self._pools[0].is_throttled
            or not pool.call_limit
            or not self._has_room(size_bytes)
        ):
            return None
        executor = min(
            executors, key=lambda e: (counts[e.slot_index], not e.is_stalled), default=None
        )
        needs_another = bool(pool.suspects) and counts.total() <= len(executors)
        return executor if executor and (needs_another or not counts[executor.slot_index]) else None

    def _has_room(self, size_bytes: float) -> bool:
        """Return whether `size_bytes` fit beside the heaps that the plan needs, and the rows."""
        row_bytes = MIN_ARENA_LIMIT_BYTES + self._context.ledger.arena.used_bytes
        return size_bytes + row_bytes <= self._flow.planned_free_bytes
