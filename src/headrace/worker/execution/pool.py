"""A pool: the executors that consume one stage's queue."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator

from headrace.batch.sequence import is_last_path
from headrace.protocol.executor import GrantBlock, RunTask, SetConcurrency, TaskDone
from headrace.protocol.failure import Failure
from headrace.protocol.job import StageSpec
from headrace.protocol.reports import StageCounters
from headrace.protocol.segment import Segment, measure_segments
from headrace.protocol.status_cell import BLOCKED
from headrace.units import KIB, MIB, format_size
from headrace.worker.commands import SendToExecutor, StartExecutor
from headrace.worker.context import RunContext
from headrace.worker.events import ExecutorSample
from headrace.worker.execution.dataflow import Dataflow
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.planning.averages import RateMeter
from headrace.worker.planning.sizing import BatchSizer, TaskSizer

# What a new executor is charged until its first measurement.
START_HEAP_BYTES = 24 * MIB
# Memory that optional executors leave to the arena.
ARENA_RESERVE_BYTES = 16 * MIB
# A task costs the engine about 3 ms of CPU, and its rows are in memory up to four times. So it is
# long, unless that makes it larger than small while cores are free, or executors would not finish
# together. It is never shorter than short, unless that makes it larger than large.
_LONG_TASK_S = 0.3
_SHORT_TASK_S = 0.04
_SMALL_TASK_BYTES = 4 * MIB
_LARGE_TASK_BYTES = 16 * MIB
# While an earlier stage waits for the queued rows to finish, calls of one row would prolong that.
_MIN_DRAINING_LIMIT_BYTES = 64 * MIB
_MIN_HORIZON_S = 20.0
_ENDING_HORIZON_S = 0.5
# The share of its timeout before which no step counts as stalled.
_STALL_SHARE = 0.1
# Per task, so that one slow input does not hide all later hangs.
_LONGEST_STEP_DECAY = 0.8
_WARMUP_S = 1.0
_PEAK_HALF_LIFE_S = 30.0
_MAX_REGROW_DELAY_S = 60.0
_DEFAULT_ASYNC_CALLS = 256
_MIN_BLOCK_BYTES = 64 * KIB
_MAX_BLOCK_BYTES = 16 * MIB


class Pool(ABC):
    """Subclasses decide how many executors there are, and when one gets a task."""

    # Whether the stages are the user's, which run tasks in order and say what they are working on.
    runs_user_code = True
    dispatch_listener: Callable[[list[Segment]], None]

    def __init__(self, context: RunContext, flow: Dataflow, stage_indexes: range) -> None:
        self.context = context
        self.flow = flow
        self.stage_index = stage_indexes.start
        self.output_index = stage_indexes.stop
        self.stages: list[StageSpec] = [context.stages[index] for index in stage_indexes]
        self.queue = flow.queues[self.stage_index]
        self.executors: list[ExecutorState] = []
        # All pools of the worker, in stage order.
        self.pools: list[Pool] = []
        stage = self.stages[0]
        self.is_batched = stage.kind == "map_batches"
        self.is_reordered = self.stage_index in flow.reorder_queues
        # Whether tasks turn a row into any number of rows, which they emit in order.
        self._is_source = any(s.kind == "flat_map" and not s.is_async for s in self.stages)
        self.sizer = (
            BatchSizer(stage.batch_size, stage.timeout_s) if self.is_batched else TaskSizer()
        )
        # Inputs whose batch timed out. One row per call tells a hang from too large a batch.
        self.unbatched_positions: set[int] = set()
        # Set while a request at or after this stage waits for memory.
        self.is_throttled = False
        # Whether the pool limits throughput, and has no memory for another running executor.
        self.is_memory_limited = False
        # No executor is started before the first time, and no optional one before the second.
        self.next_start_s = self.regrow_s = 0.0
        self.start_count = self.eviction_count = 0
        # Exits in a row that no input can be blamed for.
        self.fault_count = 0
        # The most heap that one executor has needed lately.
        self.peak_heap_bytes = float(START_HEAP_BYTES)
        # Executor-seconds per second inside a stage, and the part of them that was on a core.
        self.busy_executors = RateMeter(0.5)
        self.used_cores = RateMeter(0.5)
        self._longest_step_s = 0.0
        self.counters = StageCounters()
        self.busy_s_by_stage = [0.0] * len(self.stages)
        self._input_row_bytes = self._output_row_bytes = 1.0

    @abstractmethod
    def find_free_executor(self) -> ExecutorState | None:
        """Return an executor that should get a task now, given that rows are queued."""

    @abstractmethod
    def needs_executor(self) -> bool:
        """Return whether another executor should be started now."""

    @abstractmethod
    def get_demand_rows(self) -> int:
        """Return how many rows must be queued or on their way so that no executor idles."""

    @property
    def call_limit(self) -> float:
        return min(map(self.context.get_call_limit, range(self.stage_index, self.output_index)))

    def count_calls(self, executors: list[ExecutorState]) -> int:
        """Return the most calls that `executors` of this pool can have in flight."""
        if self.stages[0].is_async:
            return sum([max([e.call_limit, *e.unconfirmed_limits]) for e in executors])
        if self.stages[0].kind == "fetch":
            return sum([executor.task_rows for executor in executors])
        return sum([not executor.is_idle for executor in executors])

    @property
    def batch_rows(self) -> int:
        if self.stages[0].is_async:
            return max(1, self._get_async_calls() // 4)
        row_bytes = self._input_row_bytes
        if self.is_batched:
            row_bytes = max(row_bytes, self._output_row_bytes)
        # A job is expected to last as long again as it has run.
        horizon_s = max(_MIN_HORIZON_S, self.context.now_s - self.context.job_start_s)
        compute_rows, large_rows = self.sizer.compute_rows, _LARGE_TASK_BYTES / row_bytes
        max_rows = _SMALL_TASK_BYTES / row_bytes
        if not self.context.has_free_cores:
            max_rows = large_rows / max(1, len(self.executors) / self.context.spec.cpu_count)
        rows = compute_rows(_LONG_TASK_S, max_rows, horizon_s)
        if self.is_ending:
            rows = min(rows, self.queue.row_count // (1 + len(self.executors)))
        rows = max(rows, compute_rows(_SHORT_TASK_S, large_rows, _ENDING_HORIZON_S))
        return max(1, min(rows, int(self._get_max_task_bytes() / row_bytes)))

    @property
    def is_ending(self) -> bool:
        """Whether this worker's earlier stages have no more rows for this one."""
        return self.queue.is_ending and not (
            any(self.flow.queues[: self.stage_index])
            or any(e.tasks for pool in self.pools[: self.pools.index(self)] for e in pool.executors)
        )

    def find_stalled_inputs(self) -> Iterator[int]:
        """Yield the position of each input whose step is longer than recent finished ones."""
        for executor in self.executors if self.counters.batch_count else ():
            status = executor.status
            timeout_s = status.select_stage(self.stages).timeout_s
            is_stalled = executor.step_s > max(_STALL_SHARE * timeout_s, self._longest_step_s)
            attempt = self.flow.attempts.get(status.attempt_id)
            if is_stalled and attempt and status.activity < len(self.stages):
                yield attempt.position

    def reduce_working_set(self, executor: ExecutorState) -> bool:
        """Halve the rows of the call that `executor` is in. Return False if there is only one."""
        row_count = executor.status.row_count if self.is_batched else 1
        if row_count > 1:
            self.sizer.halve_batch(row_count, self.context.now_s)
        return row_count > 1

    def record_eviction(self, executor: ExecutorState) -> None:
        """Record that `executor` was stopped for its memory, which delays a replacement."""
        self.regrow_s = self.context.now_s + _MAX_REGROW_DELAY_S

    def compute_restart_bytes(self) -> int:
        """Return the memory to keep free so that an evicted executor can start again."""
        return 0

    def has_output_room(self) -> bool:
        return self.flow.get_fill_level(self.output_index) < 1

    def is_paused(self, executor: ExecutorState) -> bool:
        """Return whether a later stage has too many rows of the attempt that `executor` emits."""
        paused_ids = self.flow.find_paused_attempts(self.stage_index)
        return self._is_source and executor.emitting_id in paused_ids

    def get_block_size(self) -> int:
        """Return the size of an output block: about one task of the next stage."""
        limit_bytes = min(_MAX_BLOCK_BYTES, self.flow.get_arena_limit() // 32)
        batch_bytes = self.flow.queues[self.output_index].batch_rows * self._output_row_bytes
        if not self.counters.output_rows:
            return limit_bytes
        return min(limit_bytes, max(_MIN_BLOCK_BYTES, int(batch_bytes) + 4 * KIB))

    def build_grant(self, offset: int, size_bytes: int) -> GrantBlock:
        return GrantBlock(offset, size_bytes, self.flow.queues[self.output_index].segment_rows)

    def get_spare_bytes(self, *, overtakes_fetch: bool = False) -> float:
        """Return the memory that would be left if all busy executors reached their pool's peak.

        With `overtakes_fetch`, nothing is kept for an earlier fetch, which can wait without loss.
        """
        ledger = self.context.ledger
        unreserved_bytes = ledger.available_bytes - self.flow.restart_bytes
        return unreserved_bytes - sum(
            max(0, pool.peak_heap_bytes - ledger.get_heap(executor.executor_id))
            for pool in self.pools
            if pool.runs_user_code or pool.stage_index > self.stage_index or not overtakes_fetch
            for executor in pool.executors
            if executor.tasks or not executor.is_ready
        )

    def is_worker_idle(self) -> bool:
        """Return whether nothing on the worker is going to free memory by finishing."""
        executors = [executor for pool in self.pools for executor in pool.executors]
        ledger = self.context.ledger
        return not (
            any(self.flow.get_all_queues())
            or self.flow.outgoing_transfers
            or any(executor.tasks or not executor.is_ready for executor in executors)
            or ledger.heap_bytes > sum(ledger.get_heap(e.executor_id) for e in executors)
        )

    def get_max_row_bytes(self) -> int:
        """Return the largest block that fits once every executor but the writer is stopped."""
        ledger = self.context.ledger
        writers = self.pools[-1].executors if self.pools[-1].stages[0].kind == "write" else []
        writer_bytes = sum(ledger.get_heap(writer.executor_id) for writer in writers)
        return ledger.capacity_bytes - writer_bytes - START_HEAP_BYTES

    def build_row_failure(self, size_bytes: int) -> Failure:
        """Describe an input row for which even the idle worker has no room."""
        stage_name, spec = self.stages[0].name, self.context.spec
        return Failure(
            kind="oversized",
            stage=stage_name,
            error_type="MemoryBudgetExceeded",
            message=(
                f"a row of {format_size(size_bytes)} for stage {stage_name!r} does not fit in the "
                f"worker's budget of {format_size(spec.memory_bytes)}"
            ),
            worker_id=spec.worker_id,
        )

    def add_executor(self) -> ExecutorState:
        used_indexes = {executor.slot_index for executor in self.executors}
        slot_index = min(set(range(len(used_indexes) + 1)) - used_indexes)
        context = self.context
        executor = ExecutorState(context.generate_id(), self.stage_index, slot_index, context.now_s)
        self.executors.append(executor)
        self.start_count += 1
        return executor

    def build_start_command(self, executor: ExecutorState) -> StartExecutor:
        return StartExecutor(executor.executor_id, self.stages, slots={}, thread_count=1)

    def dispatch_tasks(self) -> None:
        for executor in self.executors if self.is_reordered else ():
            open_segment = executor.open_segment
            if open_segment and not executor.tasks and self.queue.has_ready_segment(open_segment):
                self._dispatch_task(executor)
        if self.stages[0].is_async:
            self._dispatch_async_tasks()
        while self.has_startable_task() and (free_executor := self.find_free_executor()):
            self._dispatch_task(free_executor)

    def _get_async_calls(self) -> int:
        return _DEFAULT_ASYNC_CALLS if self.call_limit == math.inf else int(self.call_limit)

    def _dispatch_async_tasks(self) -> None:
        # With a limit, the first executor has all of it.
        for index, executor in enumerate(e for e in self.executors if e.is_ready):
            call_count = 0 if index and self.call_limit < math.inf else self._get_async_calls()
            if executor.call_limit != call_count and (call_count or executor.is_idle):
                executor.unconfirmed_limits.append(executor.call_limit)
                executor.call_limit = call_count
                self.context.emit(SendToExecutor(executor.executor_id, SetConcurrency(call_count)))
            while (
                self.queue
                and executor.task_rows < 1.5 * call_count
                and self.has_output_room()
                and not (self.is_throttled or executor.is_retiring)
                and not self._meets_isolated_input(executor)
            ):
                self._dispatch_task(executor)

    def _meets_isolated_input(self, executor: ExecutorState) -> bool:
        """Return whether the next task must not run concurrently with those of `executor`."""
        if not (executor.tasks and (isolated := self.flow.isolated_positions)):
            return False
        positions = {self.queue.first_position, *executor.get_suspects().values()}
        return len(positions) > 1 and not isolated.isdisjoint(positions)

    def has_startable_task(self) -> bool:
        """Return whether there is a task for an idle executor."""
        if (limit := self.call_limit) < math.inf and self.count_calls(self.executors) >= limit:
            return False
        starts_inputs = self._is_source and not self.is_reordered
        if starts_inputs and self.flow.find_paused_attempts(self.stage_index):
            return False
        return self.queue.has_ready_segment(None)

    def record_delivery(self, executor: ExecutorState, segment: Segment) -> None:
        """Record that `segment` is the last one that `executor` has been given."""
        if self.is_reordered:
            is_open = not is_last_path(segment.path) and segment.attempt_id in self.flow.attempts
            executor.open_segment = segment if is_open else None

    def _dispatch_task(self, executor: ExecutorState) -> None:
        batch_rows = self.queue.batch_rows = self.batch_rows
        segments = self.queue.take_batch(
            batch_rows,
            self._get_max_task_bytes(),
            self.flow.isolated_positions,
            executor.open_segment,
        )
        if segments[0].position in self.unbatched_positions:
            batch_rows = 1
        task = RunTask(self.context.generate_id(), segments, batch_rows)
        executor.tasks[task.task_id] = task
        self.context.emit(SendToExecutor(executor.executor_id, task))
        self.record_delivery(executor, segments[-1])
        self.record_dispatch(segments)

    def record_dispatch(self, segments: list[Segment]) -> None:
        row_count, size_bytes = measure_segments(segments)
        self._input_row_bytes = max(1, size_bytes) / max(1, row_count)
        self.queue.consumer_count = len(self.executors)
        self.queue.prefetched_count = sum([len(e.tasks) > 1 for e in self.executors])

    def record_output(self, segments: list[Segment]) -> None:
        row_count, size_bytes = measure_segments(segments)
        if row_count:
            # The estimate falls gradually, because rows of large and small inputs are interleaved.
            self._output_row_bytes = max(size_bytes / row_count, self._output_row_bytes / 2)
            self.counters.output_rows += row_count
            self.counters.output_bytes += size_bytes

    def record_task(self, executor: ExecutorState, segments: list[Segment], done: TaskDone) -> None:
        row_count, size_bytes = measure_segments(segments)
        self.counters.batch_count += done.call_count
        self.counters.input_rows += row_count
        self.counters.input_bytes += size_bytes
        self.fault_count = 0
        self._longest_step_s *= _LONGEST_STEP_DECAY
        # The first call of a model includes its warmup.
        if self.runs_user_code and done.busy_s and (executor.has_run_task or not self.is_batched):
            # Three times the rows may need three times the working set, in every executor.
            growth_bytes = 2 * (self.peak_heap_bytes - done.heap_bytes) * len(self.executors)
            may_grow = not self.is_batched or growth_bytes < self.context.ledger.available_bytes
            call_rows = math.ceil((done.row_count or row_count or 1) / done.call_count)
            self.sizer.record_task(call_rows, done.busy_s / done.call_count, may_grow=may_grow)

    def finish_step(self, executor: ExecutorState) -> None:
        if executor.is_ready and executor.status.activity < len(self.stages):
            self._longest_step_s = max(self._longest_step_s, executor.step_s)
        executor.step_s = 0.0

    def record_heap(self, executor: ExecutorState, size_bytes: int) -> None:
        executor.task_heap_bytes = max(executor.task_heap_bytes, size_bytes)
        self.peak_heap_bytes = max(self.peak_heap_bytes, size_bytes)

    def record_sample(
        self, executor: ExecutorState, sample: ExecutorSample, elapsed_s: float
    ) -> None:
        """Attribute `elapsed_s` of a ready executor's time to what the sample found it doing."""
        self.counters.executor_s += elapsed_s
        self.counters.memory_limited_s += elapsed_s * self.is_memory_limited
        activity = sample.status.activity
        if activity < len(self.stages) and not executor.waiting_count:
            self.busy_s_by_stage[activity] += elapsed_s
            self.busy_executors.add(elapsed_s)
            # A first call waits for imports, which says nothing about the stage.
            is_warming_up = not executor.has_run_task and executor.step_s < _WARMUP_S
            if is_warming_up or sample.process_state == "running":
                self.used_cores.add(elapsed_s)
                self.context.runnable_executors.add(elapsed_s)
        elif activity == BLOCKED or executor.waiting_count or self._is_held_back():
            self.counters.blocked_s += elapsed_s
        else:
            self.counters.starved_s += elapsed_s

    def handle_tick(self, elapsed_s: float) -> None:
        self.queue.is_ending = self.pools[0].stage_index == 0 and not self.flow.queues[0]
        self.sizer.handle_tick(self.context.now_s)
        self.busy_executors.decay(elapsed_s)
        self.used_cores.decay(elapsed_s)
        if self.executors:
            self.peak_heap_bytes *= 0.5 ** (elapsed_s / _PEAK_HALF_LIFE_S)

    def _is_held_back(self) -> bool:
        return bool(self.queue) and self.stage_index < self.context.write_index

    def _get_max_task_bytes(self) -> int:
        limit_bytes = self.flow.get_arena_limit()
        if self.flow.has_overdue_request and not self.is_throttled:
            limit_bytes = max(limit_bytes, _MIN_DRAINING_LIMIT_BYTES)
        # Each executor holds a running and a prefetched task. Queues and output need as much again.
        return limit_bytes // (4 * max(1, len(self.executors)))
