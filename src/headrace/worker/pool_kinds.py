"""The kinds of pool, and the fusion of stages into pools."""

import math
from collections import Counter
from collections.abc import Callable

from headrace.protocol.executor import TaskDone
from headrace.protocol.job import StageSpec
from headrace.protocol.segment import Segment
from headrace.units import MIB
from headrace.worker.commands import StartExecutor
from headrace.worker.context import RunContext
from headrace.worker.dataflow import Dataflow
from headrace.worker.events import ExecutorSample
from headrace.worker.executor_state import ExecutorState
from headrace.worker.pool import Pool
from headrace.worker.queue import MAX_SEGMENT_COUNT

# Below this fill level of its output window, a pool is not keeping up and adds concurrency.
_SCALE_UP_LEVEL = 0.6
# Below this one its consumers are about to idle, so it also competes for their cores and memory.
_STARVATION_LEVEL = 0.25
# Tasks that compute this long before their first row are started while the window is still full.
_LATE_OUTPUT_S = 1.0
_LATE_OUTPUT_MEMORY_S = 60.0
_MAX_LATE_TASKS_PER_CORE = 3
# Memory that optional executors leave to the arena.
_ARENA_RESERVE_BYTES = 16 * MIB
# The most executors per core for stages that mostly wait, on a network service for example.
_MAX_EXECUTORS_PER_CORE = 8
# With longer calls, the round trip for the next task is negligible and a prefetch hurts the tail.
_MAX_PREFETCH_CALL_S = 0.25
_MIN_FETCH_CONCURRENCY = 2
_MAX_FETCH_CONCURRENCY = 2048
_WRITE_BATCH_ROWS = 4096
_WRITE_TASK_BYTES = 4 * MIB


class ElasticPool(Pool):
    """Runs stages without resources on as many executors as keep the next stage supplied."""

    # Whether rows are certain to arrive, so that an executor is started before they do.
    is_fed_locally = False
    # Until then, tasks are expected to compute for long before they emit anything.
    _late_output_expiry_s = -math.inf
    _mean_task_heap_bytes = math.inf

    def find_free_executor(self) -> ExecutorState | None:
        for executor in self.executors:
            if executor.is_ready and not executor.tasks:
                heap_bytes = self.context.ledger.get_heap(executor.executor_id)
                return executor if self._admits_task(heap_bytes) else None
        return None

    def needs_executor(self) -> bool:
        if not all(executor.tasks for executor in self.executors):
            return False
        is_first = self.is_fed_locally and not self.start_count
        return (is_first or bool(self.queue)) and self._admits_task(heap_bytes=0)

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
        if self.is_throttled:
            return False
        busy = [executor for executor in self.executors if executor.tasks]
        fill_level = self.flow.get_fill_level(self.output_index)
        if not busy and fill_level < 1:
            return True
        is_starving = fill_level < _STARVATION_LEVEL and self.context.spec.cpu_count > 1
        if self.context.now_s < self._late_output_expiry_s:
            # The window would be empty before a task that starts only then has its first row.
            computing_count = sum(e.is_working and not e.emitted_ids for e in busy)
            max_count = _MAX_LATE_TASKS_PER_CORE * self.context.spec.cpu_count
            is_needed = computing_count < self._get_concurrency_limit() and len(busy) < max_count
        elif is_starving:
            is_needed = len(busy) < max(2, self._get_concurrency_limit())
        else:
            # Rows from peers need this worker's cores too, to be received.
            output = self.flow.queues[self.output_index]
            is_behind = (
                fill_level < _SCALE_UP_LEVEL and 2 * output.forwarded_rows <= output.row_count
            )
            is_needed = is_behind and len(busy) < self._get_concurrency_limit()
        expected_bytes = self.peak_heap_bytes
        if is_starving and self.context.now_s >= self.regrow_s and not self.is_batched:
            expected_bytes = min(expected_bytes, self._mean_task_heap_bytes)
        growth_bytes = expected_bytes - heap_bytes
        return is_needed and self.get_spare_bytes() > growth_bytes + _ARENA_RESERVE_BYTES

    def _get_concurrency_limit(self) -> int:
        """Return how many busy executors would fill the cores that other pools leave.

        Earlier elastic pools yield to this one, because their rows would only wait for it.
        """
        other_cores = sum(
            pool.used_cores.rate
            for pool in self.pools
            if pool.stage_index > self.stage_index or not isinstance(pool, ElasticPool)
        )
        free_cores = max(1.0, self.context.spec.cpu_count - other_cores)
        # The constant makes a pool without history count as CPU-bound.
        cpu_share = (self.used_cores.rate + 0.1) / (self.busy_executors.rate + 0.1)
        return math.ceil(free_cores / max(cpu_share, 1 / _MAX_EXECUTORS_PER_CORE) - 0.1)


class SlotPool(Pool):
    """Runs a stage with resources on one executor per slot, as far as memory allows."""

    def __init__(self, context: RunContext, flow: Dataflow, stage_indexes: range) -> None:
        super().__init__(context, flow, stage_indexes)
        self._resources = self.stages[0].resources
        self.slot_count = min(
            context.spec.resources[name] // amount for name, amount in self._resources.items()
        )
        # Other pools with one of this pool's resources. They take turns on its units.
        self.competitors: list[SlotPool] = []
        self._call_s = 0.0

    def find_free_executor(self) -> ExecutorState | None:
        candidates = [e for e in self.executors if e.is_ready and not e.is_retiring]
        if self.competitors:
            if not super().has_output_room():
                return None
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
            and self.used_cores.rate < self.context.spec.cpu_count - 0.5
        )
        return executor if may_prefetch else None

    def needs_executor(self) -> bool:
        if len(self.executors) >= self.slot_count:
            return False
        is_memory_short = self.pools[0].is_throttled
        if not self.executors and (self.queue or not self.eviction_count):
            return not self.is_throttled
        available_bytes = self.context.ledger.available_bytes - _ARENA_RESERVE_BYTES
        starting_count = sum(not executor.is_ready for executor in self.executors)
        return (
            not is_memory_short
            and self.context.now_s >= self.regrow_s
            and available_bytes > self.peak_heap_bytes * (starting_count + 1)
        )

    def get_demand_rows(self) -> int:
        if not self.executors:
            return 1  # Queued rows restart a pool that was evicted.
        return self.batch_rows * math.ceil(sum(e.is_ready for e in self.executors) / 4)

    def has_output_room(self) -> bool:
        # An executor that waited for credit would hold the slot that its consumer needs.
        return bool(self.competitors) or super().has_output_room()

    def build_start_command(self, executor: ExecutorState) -> StartExecutor:
        thread_count = max(1, self.context.spec.cpu_count // self.slot_count)
        slots = self._get_slots(executor)
        return StartExecutor(executor.executor_id, self.stages, slots, thread_count)

    def record_task(self, executor: ExecutorState, segments: list[Segment], done: TaskDone) -> None:
        super().record_task(executor, segments, done)
        self._call_s = done.busy_s

    def _get_slots(self, executor: ExecutorState) -> dict[str, range]:
        return {
            name: range(executor.slot_index * amount, (executor.slot_index + 1) * amount)
            for name, amount in self._resources.items()
        }

    def _is_slot_free(self, executor: ExecutorState) -> bool:
        slots = self._get_slots(executor)
        return not any(
            unit in slots.get(name, ())
            for pool in self.competitors
            for other in pool.executors
            if other.tasks
            for name, units in pool._get_slots(other).items()
            for unit in units
        )


class FetchPool(Pool):
    """One executor, with as many requests in flight as hide the store's latency."""

    runs_user_code = False

    def __init__(self, context: RunContext, flow: Dataflow, stage_indexes: range) -> None:
        super().__init__(context, flow, stage_indexes)
        self._concurrency = 4.0 * _MIN_FETCH_CONCURRENCY
        # The requests in flight, by attempt id. After a flat_map, an attempt has several.
        self._request_counts: Counter[int] = Counter()

    @property
    def batch_rows(self) -> int:
        return math.ceil(self._concurrency / 4)

    def find_free_executor(self) -> ExecutorState | None:
        if self.is_throttled or not self.executors or not self.executors[0].is_ready:
            return None
        executor = self.executors[0]
        if not executor.tasks:
            self._request_counts.clear()
        elif isolated := self.flow.isolated_positions:
            positions = {self.queue.first_position, *executor.get_suspects().values()}
            if not isolated.isdisjoint(positions):
                return None
        has_capacity = self._request_counts.total() + self.batch_rows <= self._concurrency
        return executor if has_capacity and (self.has_output_room() or self._is_retry()) else None

    def _is_retry(self) -> bool:
        """Return whether the next input would overtake all fetched ones, and there is memory."""
        fetched = self.flow.queues[self.output_index]
        return (
            0 < len(fetched) < MAX_SEGMENT_COUNT
            and self.queue.first_position < fetched.first_position
            and fetched.size_bytes < self.flow.get_queue_limit(self.output_index)
        )

    def needs_executor(self) -> bool:
        is_needed = bool(self.queue) or not self.start_count
        return is_needed and not self.executors and not self.is_throttled

    def get_demand_rows(self) -> int:
        return self.batch_rows if self.has_output_room() else 0

    def record_dispatch(self, segments: list[Segment]) -> None:
        super().record_dispatch(segments)
        for segment in segments:
            self._request_counts[segment.attempt_id] += segment.row_count

    def record_output(self, segments: list[Segment]) -> None:
        """Double the concurrency per round trip while it starves the next stage, else reduce it."""
        super().record_output(segments)
        if self._is_limiting():
            self._set_concurrency(self._concurrency + len(segments))
        else:
            self._set_concurrency(self._concurrency - len(segments) / 4)
        self._request_counts -= Counter([segment.attempt_id for segment in segments])

    def handle_tick(self, elapsed_s: float) -> None:
        super().handle_tick(elapsed_s)
        for attempt_id in [key for key in self._request_counts if key not in self.flow.attempts]:
            del self._request_counts[attempt_id]
        if self._is_limiting():  # Requests that hang must not hold up the others.
            self._set_concurrency(self._concurrency * (1 + elapsed_s))

    def halve_concurrency(self) -> bool:
        """Lower the ceiling on requests in flight. Return False if there is only one."""
        if self._concurrency < 2:
            return False
        self.sizer.halve_batch(int(self._concurrency), self.context.now_s)
        self._set_concurrency(self._concurrency)
        return True

    def _is_limiting(self) -> bool:
        return bool(self.queue) and self.flow.get_fill_level(self.output_index) < 0.3

    def _set_concurrency(self, concurrency: float) -> None:
        minimum = max(_MIN_FETCH_CONCURRENCY, self.flow.queues[self.output_index].window_rows / 2)
        maximum = min(_MAX_FETCH_CONCURRENCY, self.sizer.ceiling_rows)
        self._concurrency = min(maximum, max(minimum, concurrency))


class WritePool(Pool):
    """One executor, which is never throttled or evicted: every other stage drains into it."""

    runs_user_code = False
    dispatch_listener: Callable[[list[Segment]], None]

    @property
    def batch_rows(self) -> int:
        return _WRITE_BATCH_ROWS

    def find_free_executor(self) -> ExecutorState | None:
        is_due = self.queue.is_result_due or self.pools[0].is_throttled or self.is_ending
        if not is_due and self.flow.get_fill_level(self.stage_index) < 0.25:
            return None
        return next((e for e in self.executors if e.is_ready and len(e.tasks) < 2), None)

    def needs_executor(self) -> bool:
        return not self.executors

    def get_demand_rows(self) -> int:
        return 4 * _WRITE_BATCH_ROWS

    def record_dispatch(self, segments: list[Segment]) -> None:
        self.dispatch_listener(segments)

    def _get_max_task_bytes(self) -> int:
        return _WRITE_TASK_BYTES


def build_pools(context: RunContext, flow: Dataflow) -> list[Pool]:
    """Return a pool for each stage that the worker can run.

    The pool of a row-wise stage also runs the row-wise stages that follow it on this worker. The
    pools of those stages stay empty unless a peer, which fuses differently, sends them rows.
    """
    stages, spec = context.stages, context.spec

    def is_fusible(stage: StageSpec) -> bool:
        is_row_wise = stage.kind in ("map", "flat_map", "filter")
        return is_row_wise and not stage.resources and spec.can_run(stage)

    pools: list[Pool] = []
    fed_indexes = {0}
    for index, stage in enumerate(stages):
        if not spec.can_run(stage):
            continue
        stop = index + 1
        while is_fusible(stage) and is_fusible(stages[stop]):
            stop += 1
        pool = _select_pool_class(stage)(context, flow, range(index, stop))
        pool.pools = pools
        pools.append(pool)
        if index in fed_indexes:
            fed_indexes.add(stop)
            if isinstance(pool, ElasticPool):
                pool.is_fed_locally = True

    model_pools = [pool for pool in pools if isinstance(pool, SlotPool) and pool.is_batched]
    for pool in model_pools:
        names = pool.stages[0].resources.keys()
        pool.competitors = [
            other
            for other in model_pools
            if other is not pool and names & other.stages[0].resources.keys()
        ]
    flow.queues[-1].batch_rows = _WRITE_BATCH_ROWS
    return pools


def _select_pool_class(stage: StageSpec) -> Callable[[RunContext, Dataflow, range], Pool]:
    if stage.kind == "fetch":
        return FetchPool
    if stage.kind == "write":
        return WritePool
    return SlotPool if stage.resources else ElasticPool
