"""The pool of stages without resources, which grows and shrinks with demand."""

import math

from headrace.protocol.executor import TaskDone
from headrace.protocol.segment import Segment
from headrace.worker.commands import StartExecutor
from headrace.worker.events import ExecutorSample
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.pool import ARENA_RESERVE_BYTES, Pool
from headrace.worker.execution.slot import SlotPool

# Below this fill level of its output window, a pool is not keeping up and adds concurrency.
_SCALE_UP_LEVEL = 0.6
# Below this one its consumers are about to idle, so it also competes for their cores and memory.
_STARVATION_LEVEL = 0.25
# Tasks that compute this long before their first row are started while the window is still full.
_LATE_OUTPUT_S = 1.0
_LATE_OUTPUT_MEMORY_S = 60.0
_MAX_LATE_TASKS_PER_CORE = 3
# The most executors per core for stages that mostly wait, on a network service for example.
_MAX_EXECUTORS_PER_CORE = 8


class ElasticPool(Pool):
    """Runs stages without resources on as many executors as keep the next stage supplied."""

    # Whether rows are certain to arrive, so that an executor is started before they do.
    is_fed_locally = False
    # Until then, tasks are expected to compute for long before they emit anything.
    _late_output_expiry_s = -math.inf
    _mean_task_heap_bytes = math.inf

    def find_free_executor(self) -> ExecutorState | None:
        for executor in self.executors:
            if executor.is_ready and executor.is_idle:
                heap_bytes = self.context.ledger.get_heap(executor.executor_id)
                return executor if self._admits_task(heap_bytes) else None
        return None

    def needs_executor(self) -> bool:
        if any(executor.is_idle for executor in self.executors):
            return False
        if sum(not executor.tasks for executor in self.executors) >= self.context.spec.cpu_count:
            return False
        is_first = self.is_fed_locally and not self.start_count
        return (is_first or self.has_startable_task()) and self._admits_task(heap_bytes=0)

    def is_limited_by_idle_heaps(self) -> bool:
        """Return whether a queued task is admitted only once idle executors have been stopped."""
        if not self.queue or self.find_free_executor():
            return False
        idle = [executor for executor in self.executors if executor.is_ready and not executor.tasks]
        idle_bytes = sum(self.context.ledger.get_heap(executor.executor_id) for executor in idle)
        return len(idle) > 1 and self._admits_task(idle_bytes)

    def get_demand_rows(self) -> int:
        return self.batch_rows if self._admits_task(heap_bytes=0) else 0

    def record_sample(
        self, executor: ExecutorState, sample: ExecutorSample, elapsed_s: float
    ) -> None:
        super().record_sample(executor, sample, elapsed_s)
        is_in_stage = sample.status.activity < len(self.stages)
        is_computing = is_in_stage and sample.process_state == "running"
        is_silent = executor.step_s > _LATE_OUTPUT_S and not executor.emitted_ids
        if executor.tasks and is_computing and is_silent and not self.is_batched:
            self._late_output_expiry_s = self.context.now_s + _LATE_OUTPUT_MEMORY_S

    def record_task(self, executor: ExecutorState, segments: list[Segment], done: TaskDone) -> None:
        super().record_task(executor, segments, done)
        mean_bytes = min(self._mean_task_heap_bytes, self.peak_heap_bytes)
        task_bytes = max(executor.task_heap_bytes, done.heap_bytes)
        self._mean_task_heap_bytes = 0.8 * mean_bytes + 0.2 * task_bytes
        executor.task_heap_bytes = 0

    def build_start_command(self, executor: ExecutorState) -> StartExecutor:
        """Additional executors take only the CPU time that models and the supervisor leave."""
        command = super().build_start_command(executor)
        has_models = any(isinstance(pool, SlotPool) for pool in self.pools)
        command.is_background = has_models and executor.slot_index > 0
        return command

    def _admits_task(self, heap_bytes: int) -> bool:
        """Return whether one more executor, whose heap is now `heap_bytes`, should be busy."""
        self.is_memory_limited = False
        if self.is_throttled or self._yields_to_peers():
            return False
        busy = [executor for executor in self.executors if executor.tasks]
        fill_level = self.flow.get_fill_level(self.output_index)
        if not busy and fill_level < 1:
            return True
        is_starving = fill_level < _STARVATION_LEVEL and self.context.spec.cpu_count > 1
        if not self._needs_concurrency(busy, fill_level, is_starving=is_starving):
            return False
        expected_bytes = self.peak_heap_bytes
        if is_starving and self.context.now_s >= self.regrow_s and not self.is_batched:
            expected_bytes = min(expected_bytes, self._mean_task_heap_bytes)
        is_bottleneck = is_starving and bool(self.queue)
        spare_bytes = self.get_spare_bytes(overtakes_fetch=is_bottleneck)
        has_memory = spare_bytes > expected_bytes - heap_bytes + ARENA_RESERVE_BYTES
        self.is_memory_limited = is_bottleneck and not has_memory and self.context.has_free_cores
        return has_memory

    def _needs_concurrency(
        self, busy: list[ExecutorState], fill_level: float, *, is_starving: bool
    ) -> bool:
        """Return whether the `busy` executors are too few for an output window at `fill_level`."""
        limit = self._get_concurrency_limit()
        if self.context.now_s < self._late_output_expiry_s:
            # The window would be empty before a task that starts only then has its first row.
            computing_count = sum(e.is_working and not e.emitted_ids for e in busy)
            max_count = _MAX_LATE_TASKS_PER_CORE * self.context.spec.cpu_count
            return computing_count < limit and len(busy) < max_count
        if is_starving:
            return len(busy) < max(2, limit)
        # Rows from peers need this worker's cores too, to be received.
        output = self.flow.queues[self.output_index]
        is_behind = fill_level < _SCALE_UP_LEVEL and 2 * output.forwarded_rows <= output.row_count
        # The last inputs run concurrently, or the very last would run alone.
        has_last_inputs = self.is_ending and 0 < self.queue.row_count < limit
        return (is_behind or has_last_inputs) and len(busy) < limit

    def _yields_to_peers(self) -> bool:
        """Return whether the next stage needs all cores, and a peer with spare ones has rows.

        This cannot deadlock: without rows, that stage stops using the cores.
        """
        return self.output_index in self.flow.supplied_indexes and any(
            isinstance(pool, SlotPool)
            and pool.stage_index == self.output_index
            and pool.uses_all_cores
            for pool in self.pools
        )

    def _get_concurrency_limit(self) -> int:
        """Return how many busy executors would fill the cores that models, fetch and write leave.

        Elastic pools compete for those cores, and backpressure divides them.
        """
        other_cores = sum(p.used_cores.rate for p in self.pools if not isinstance(p, ElasticPool))
        free_cores = max(1.0, self.context.spec.cpu_count - other_cores)
        # The constant makes a pool without history count as CPU-bound.
        cpu_share = (self.used_cores.rate + 0.1) / (self.busy_executors.rate + 0.1)
        return math.ceil(free_cores / max(cpu_share, 1 / _MAX_EXECUTORS_PER_CORE) - 0.1)
