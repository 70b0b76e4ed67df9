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

# How long a crash counts as recent.
_CRASH_MEMORY_S = 600.0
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
        self.crashing_indexes: frozenset[int] = frozenset()

    def count_crashes(self) -> dict[int, int]:
        """Return the value of `Heartbeat.crash_counts`."""
        start_s = self._context.now_s - _CRASH_MEMORY_S
        for pool in self._slot_pools:
            pool.crash_times_s = {k: v for k, v in pool.crash_times_s.items() if v > start_s}
        return {p.stage_index: len(p.crash_times_s) for p in self._slot_pools if p.crash_times_s}

    def handle_tick(self) -> None:
        """Start the spares that are missing, and retire them once the stage needs none."""
        for pool in self._slot_pools:
            if not (
                pool.stage_index in self.crashing_indexes
                or pool.suspects
                or pool.is_suspect_next
                or any(e.is_stalled or e.has_suspect for e in pool.executors)
            ):
                for spare in pool.spares:
                    spare.retire()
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
            is_loading = not (pool.executors and all(spare.is_ready for spare in pool.spares))
            return not (running_count or is_loading or self._find_uncovered_executor(pool))
        # A copy of a valid slow call would take the core of a call that is closer to its end.
        computing_count = sum(
            executor.is_computing and (executor.is_stalled or executor.has_low_priority)
            for executor in self._supervision.executors.values()
        )
        if computing_count and computing_count + running_count >= self._context.spec.cpu_count:
            return False
        if not any(other.detached for other in self._pools):
            return True
        # One further executor must fit, so that the next rows preempt no suspect.
        heap_bytes = pool.monitor.profile.heap_bytes
        if pool.is_ending:  # The plan knows no rates, and no other rows need the idle executors.
            idle_count = sum(executor.is_idle for executor in pool.executors)
            return idle_count + self._context.ledger.available_bytes // heap_bytes >= 2
        return self._has_room((running_count + 2) * heap_bytes)

    def _find_uncovered_executor(self, pool: Pool) -> ExecutorState | None:
        """Return an executor whose slot needs a spare that fits. Suspects need one more in all."""
        context, monitor = self._context, pool.monitor
        if (
            not (pool.counters.executor_s and pool.call_limit)  # The size of a model is unknown.
            or context.now_s < pool.next_spare_s
            or context.is_draining
            or self._flow.is_throttled
            or not self._has_room(monitor.meter.peak_heap_bytes + pool.library_reserve_bytes)
        ):
            return None
        is_crashing = pool.stage_index in self.crashing_indexes
        may_detach = not pool.stages[0].max_concurrency
        executors = [executor for executor in pool.executors if not executor.is_retiring]
        # By slot index: the spares beyond the one that a slot may need for itself.
        counts = Counter(spare.slot_index for spare in pool.spares)
        counts.subtract(
            e.slot_index
            for e in executors
            if is_crashing or (may_detach and e.is_stalled and monitor.is_overdue(e))
        )
        executor = min(
            executors, key=lambda e: (counts[e.slot_index], not e.is_stalled), default=None
        )
        needs_another = bool(pool.suspects) and not (pool.is_ending or counts.total() > 0)
        return executor if executor and (needs_another or counts[executor.slot_index] < 0) else None

    def _has_room(self, size_bytes: float) -> bool:
        """Return whether `size_bytes` fit beside the heaps that the plan needs, and the rows."""
        row_bytes = MIN_ARENA_LIMIT_BYTES + self._context.ledger.arena.used_bytes
        return size_bytes + row_bytes <= self._flow.planned_free_bytes
