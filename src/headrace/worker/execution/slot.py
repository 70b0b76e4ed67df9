"""The pool of a stage with resources, such as a model."""

import math

from headrace.protocol.executor import MAX_OVERLAP_SHARE, TaskDone
from headrace.protocol.segment import Segment
from headrace.protocol.status import LogRecord
from headrace.worker.commands import StartExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.dataflow import Dataflow
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.pool import ARENA_RESERVE_BYTES, Pool
from headrace.worker.execution.slots import SlotLayout

# With longer calls, the round trip for the next task is negligible and a prefetch hurts the tail.
_MAX_PREFETCH_CALL_S = 0.25
_STACKING_S_PER_BYTE = 0.15e-9


class SlotPool(Pool):
    """Runs a stage with resources on one executor per slot, as far as memory allows."""

    def __init__(self, context: RunContext, flow: Dataflow, stage_indexes: range) -> None:
        super().__init__(context, flow, stage_indexes)
        self.layout = SlotLayout(context.spec, self.stages[0], context.stages)
        self.slot_count = self.layout.slot_count or 1
        # Other pools with one of this pool's resources. They take turns on its units.
        self.competitors: list[SlotPool] = []
        self._call_s = 0.0
        self._shortest_call_s = math.inf

    @property
    def batch_rows(self) -> int:
        """A batch gets too large to overlap only if the calls that it saves outweigh stacking."""
        rows, row_bytes = super().batch_rows, self._input_row_bytes
        overlap_rows = int(0.95 * MAX_OVERLAP_SHARE * self.context.spec.memory_bytes / row_bytes)
        if self.uses_all_cores or self.competitors or not 0 < overlap_rows < rows:
            return rows
        saved_s = self._shortest_call_s * (rows / overlap_rows - 1)
        return rows if saved_s > rows * row_bytes * _STACKING_S_PER_BYTE else overlap_rows

    @property
    def uses_all_cores(self) -> bool:
        return self.used_cores.rate >= self.context.spec.cpu_count - 0.5

    def find_free_executor(self) -> ExecutorState | None:
        candidates = [
            e for e in self.executors if e.is_ready and not (e.is_retiring or e.open_segment)
        ]
        if not super().has_output_room():
            return None
        if self.competitors:
            return next((e for e in candidates if not e.tasks and self._is_slot_free(e)), None)
        executor = min(candidates, key=lambda executor: len(executor.tasks), default=None)
        if executor is None or not executor.tasks:
            return executor
        may_prefetch = (
            self.is_batched
            and len(executor.tasks) == 1
            and not (self.is_ending and self._call_s > _MAX_PREFETCH_CALL_S)
            and not self.sizer.is_growing(self.queue.batch_rows)
            and self.queue.row_count >= self.queue.batch_rows
            and not self.is_throttled
            # The next batch is stacked on a core that the calls leave free.
            and not self.uses_all_cores
        )
        return executor if may_prefetch else None

    def needs_executor(self) -> bool:
        if len(self.executors) >= self.slot_count:
            return False
        is_memory_short = self.pools[0].is_throttled
        if not self.executors and (self.queue or not self.eviction_count):
            return not self.is_throttled
        available_bytes = self.context.ledger.available_bytes - ARENA_RESERVE_BYTES
        starting_count = sum(not executor.is_ready for executor in self.executors)
        return (
            not is_memory_short
            and self.context.now_s >= self.regrow_s
            and available_bytes > self.peak_heap_bytes * (starting_count + 1)
        )

    def record_eviction(self, executor: ExecutorState) -> None:
        self.regrow_s = self.context.now_s + min(60.0, 0.25 * 1.5 ** min(self.eviction_count, 20))
        self.eviction_count += 1
        text = f"memory is short: {len(self.executors)} of {self.slot_count} slots are in use"
        self.context.add_log(LogRecord(stage=self.stages[0].name, text=text))

    def compute_restart_bytes(self) -> int:
        is_due = self.eviction_count > 0 and self.context.now_s >= self.regrow_s
        if not is_due or not 0 < len(self.executors) < self.slot_count:
            return 0
        restart_bytes = int(self.peak_heap_bytes) + ARENA_RESERVE_BYTES
        # What stays in use: rows in flight, all models, and one executor of each other pool.
        ledger, kept_bytes = self.context.ledger, 2 * ARENA_RESERVE_BYTES
        for pool in self.pools:
            heaps = [ledger.get_heap(executor.executor_id) for executor in pool.executors]
            kept_bytes += sum(heaps) if isinstance(pool, SlotPool) else min(heaps, default=0)
        return restart_bytes if kept_bytes + restart_bytes < ledger.capacity_bytes else 0

    def get_demand_rows(self) -> int:
        if not self.executors:
            return 1  # Queued rows restart a pool that was evicted.
        return self.queue.compute_refill_rows(sum(e.is_ready for e in self.executors))

    def has_output_room(self) -> bool:
        # An executor that waited for credit would hold the slot that its consumer needs.
        return bool(self.competitors) or super().has_output_room()

    def build_start_command(self, executor: ExecutorState) -> StartExecutor:
        thread_count = max(1, self.context.spec.cpu_count // self.slot_count)
        slots = self.layout.get_units(executor.slot_index)
        return StartExecutor(executor.executor_id, self.stages, slots, thread_count)

    def record_task(self, executor: ExecutorState, segments: list[Segment], done: TaskDone) -> None:
        super().record_task(executor, segments, done)
        self._call_s = done.busy_s
        if done.busy_s:
            self._shortest_call_s = min(self._shortest_call_s, done.busy_s)

    def handle_tick(self, elapsed_s: float) -> None:
        super().handle_tick(elapsed_s)
        has_unused_slots = len(self.executors) < self.slot_count and not self.competitors
        self.is_memory_limited = has_unused_slots and all(e.tasks for e in self.executors)

    def _is_slot_free(self, executor: ExecutorState) -> bool:
        occupants = [
            (pool.layout, other.slot_index)
            for pool in self.competitors
            for other in pool.executors
            if other.tasks
        ]
        return self.layout.has_room(executor.slot_index, occupants)
