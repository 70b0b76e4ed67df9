"""A pool: the executors that consume one stage's queue, and converge on its plan."""

import math
from collections.abc import Callable

from headrace.batch.sequence import is_last_path
from headrace.protocol.executor import BatchFailed, GrantBlock, RunTask, TaskDone
from headrace.protocol.failure import Failure
from headrace.protocol.reports import StageCounters
from headrace.protocol.segment import Segment
from headrace.protocol.status import LogRecord
from headrace.units import KIB, MIB, format_size
from headrace.worker.commands import StartExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.dataflow import Dataflow
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.failures import ExecutorReplacement
from headrace.worker.execution.monitor import PoolMonitor
from headrace.worker.execution.queue import INPUT_WINDOW_S
from headrace.worker.execution.slots import SlotLayout
from headrace.worker.planning.batches import MAX_BATCH_ROWS
from headrace.worker.planning.limits import AimdLimit
from headrace.worker.planning.plan import INITIAL_CALL_COUNT, StagePlan
from headrace.worker.planning.profile import START_HEAP_BYTES, StageBounds
from headrace.worker.planning.stage_model import SLOW_START_S, TASK_S, compute_call_duration

# Calls in flight per worker, if the user has set no limit.
_MAX_FETCH_CALLS = 2048
_MAX_ASYNC_CALLS = 256
# The share of a core above which the latency of an event loop rises.
_MAX_LOOP_LOAD = 0.7
# The longest call that a batch is planned for.
_MAX_CALL_S = 30.0
# The shortest time between two increases of a limit that a failure has lowered.
_MIN_RECOVERY_PERIOD_S = 0.2
# Invalid rows shrink a batch no further than to this multiple of the fixed cost of a call.
_MIN_BISECTED_CALL_FACTOR = 5
_TASK_OVERHEAD_S = 0.002
# An async stage is taken to be throttled if more than this share of this many calls were repeated.
_THROTTLED_SHARE = 0.25
_THROTTLING_CALL_COUNT = 32
# While an earlier stage waits for the queued rows to finish, calls of one row would prolong that.
_MIN_DRAINING_LIMIT_BYTES = 64 * MIB
# A share of calls that is only being moved returns within a few heartbeats.
_MAX_UNSHARED_S = 2.0
# How long the last rows are expected to take while peers still send some.
_ENDING_HORIZON_S = 0.5
# The writer copies a task's rows to its heap, which is never evicted.
_WRITE_TASK_BYTES = 4 * MIB
# A smaller block saves no memory, and a larger one no noticeable share of messages.
_MIN_BLOCK_BYTES = 64 * KIB
_MAX_BLOCK_BYTES = 16 * MIB


class Pool:
    """`admission` and `dispatch` decide from this state what its executors do next."""

    # Set for the write stage, and called with the segments of each task.
    dispatch_listener: Callable[[list[Segment]], None] | None = None

    def __init__(self, context: RunContext, flow: Dataflow, stage_indexes: range) -> None:
        self.context = context
        self.flow = flow
        self.stage_index = stage_indexes.start
        self.output_index = stage_indexes.stop
        self.stages = [context.stages[index] for index in stage_indexes]
        self.queue = flow.queues[self.stage_index]
        self.executors: list[ExecutorState] = []
        # All pools of the worker, in stage order, and those that share a resource with this one.
        self.pools: list[Pool] = []
        self.competitors: list[Pool] = []
        stage = self.stages[0]
        self.is_writer = stage.kind == "write"
        self.is_batched = stage.kind == "map_batches"
        self.is_reordered = self.stage_index in flow.reorder_queues
        # Whether one executor works on all its tasks at once.
        self.is_concurrent = stage.kind == "fetch" or stage.is_async
        # Whether the stages are the user's, which say what they are working on.
        self.runs_user_code = stage.kind not in ("fetch", "write")
        # Whether tasks turn a row into any number of rows, which they emit in order.
        self.is_source = any(s.kind == "flat_map" and not s.is_async for s in self.stages)
        # Whether rows are certain to arrive, so that executors start before they do.
        self.expects_rows = self.is_writer or bool(stage.resources)
        self.layout = SlotLayout(context.spec, stage, context.stages)
        self.plan = StagePlan()
        self.monitor = PoolMonitor(context, self.stages, self.executors)
        self.replacement = ExecutorReplacement()
        # The rows per batch or, for a concurrent stage, the calls in flight.
        self._row_limit = AimdLimit()
        self._executor_limit = AimdLimit()
        # Batches start at one row and at most triple per task, since nothing is known in advance.
        self.slow_start_rows = 1
        # An async stage's successful calls since it was last checked for throttling.
        self._call_count = self._repeated_call_count = 0
        # Inputs whose batch timed out. One row per call tells a hang from too large a batch.
        self.unbatched_positions: set[int] = set()
        # Set while a request at or after this stage waits for memory.
        self.is_throttled = False
        self.next_start_s = 0.0
        # What the ledger holds back while one of its executors loads libraries.
        self.library_reserve_bytes = 0
        # Exits in a row that no input can be blamed for.
        self.fault_count = 0
        self.has_started = False
        # How long its share of the calls has been zero.
        self._unshared_s = 0.0

    @property
    def counters(self) -> StageCounters:
        return self.monitor.counters

    @property
    def peak_heap_bytes(self) -> float:
        return self.monitor.meter.peak_heap_bytes

    @property
    def is_memory_limited(self) -> bool:
        is_at_limit = len(self.executors) >= self.backoff_limit
        return self.plan.is_memory_limited or (is_at_limit and bool(self.queue))

    @property
    def backoff_limit(self) -> float:
        return self._executor_limit.value

    @property
    def max_rows(self) -> int:
        """The most rows that one executor may work on at once."""
        batch_size = None if self.is_concurrent else self.stages[0].batch_size
        return int(min(batch_size or MAX_BATCH_ROWS, self._row_limit.value))

    @property
    def has_excess_executor(self) -> bool:
        # Until a model is measured, the plan does not know what its slot is worth.
        is_known = self.monitor.is_measured or not self.layout.slot_count
        return is_known and len(self.executors) > self.plan.fitting_count

    @property
    def is_model(self) -> bool:
        """Whether its executors are costly to start, or hold a resource."""
        return self.layout.slot_count is not None or self.monitor.meter.start_s > SLOW_START_S

    @property
    def start_reserve_bytes(self) -> int:
        """A slow start lasts long enough to stall the other executors if this does not fit."""
        return self.library_reserve_bytes if self.monitor.meter.start_s > SLOW_START_S else 0

    @property
    def yields_to_peers(self) -> bool:
        """Whether cores are the limit here, and a peer with spare ones offers its output."""
        return (
            self.output_index < self.context.write_index
            and self.context.now_s < self.flow.queues[self.output_index].supplied_until_s
            and not self.context.has_free_cores
        )

    @property
    def call_limit(self) -> float:
        return min(map(self.context.get_call_limit, range(self.stage_index, self.output_index)))

    @property
    def target_index(self) -> int:
        """The stage that gets the output of new blocks."""
        return self.stage_index + (self.plan.stage_count or len(self.stages))

    @property
    def is_ending(self) -> bool:
        """Whether no more rows are expected for this stage."""
        return (
            self.context.is_out_of_inputs
            and not any(self.flow.queues[: self.stage_index])
            and not any(e.tasks for p in self.pools[: self.pools.index(self)] for e in p.executors)
        )

    @property
    def batch_rows(self) -> int:
        if self.is_writer:
            return MAX_BATCH_ROWS
        if self.is_concurrent:
            return max(1, self.get_call_count() // (4 * max(1, len(self.executors))))
        rows = min(self.plan.batch_rows, self.slow_start_rows, self.get_ending_rows())
        rows = min(rows, self.queue.max_rate * INPUT_WINDOW_S / self.plan.running_count)
        row_bytes = max(1, self.monitor.meter.input_row_bytes)
        return max(1, int(min(rows, self.get_max_task_bytes() / row_bytes)))

    def handle_tick(self, elapsed_s: float) -> None:
        self.monitor.handle_tick(elapsed_s)
        self._row_limit.handle_tick(self.context.now_s)
        self._executor_limit.handle_tick(self.context.now_s)
        self._unshared_s = 0.0 if self.call_limit else self._unshared_s + elapsed_s
        if self._unshared_s and not self.is_reordered:
            self.queue.clear_forwarded()
        elif self._unshared_s > _MAX_UNSHARED_S:
            # These rows can converge nowhere else, but new attempts get a host with a share.
            self._unshared_s = 0.0
            self.flow.settle_attempts([segment.attempt_id for segment in self.queue], "retry")
        if self.is_source and self.output_index < self.context.write_index:
            # A run of small inputs must not commit the worker to more than it can finish soon.
            drain_rate = self.flow.queues[self.output_index].drain_rate
            expansion = self.monitor.expansion
            self.queue.max_rate = drain_rate / expansion if expansion > 1 else math.inf
        self.counters.memory_limited_s += elapsed_s * len(self.executors) * self.is_memory_limited

    def build_bounds(self) -> StageBounds:
        stage, call_limit = self.stages[0], self.call_limit
        max_executors = min(self.layout.slot_count or math.inf, max(1, call_limit))
        if self.is_writer:
            max_executors = 1
        elif self.is_concurrent:
            # More event loops help only if those that exist are short of CPU time.
            is_saturated = self.monitor.meter.cpu_rate > _MAX_LOOP_LOAD * len(self.executors)
            max_executors = min(max_executors, max(1, len(self.executors) + is_saturated))
        default_calls = _MAX_ASYNC_CALLS if stage.is_async else _MAX_FETCH_CALLS
        max_calls = call_limit if stage.is_async and call_limit < math.inf else default_calls
        split_count, split_share = self.monitor.find_split()
        may_split = self.is_ending and not any(s.is_ordered for s in self.context.stages)
        return StageBounds(
            is_batched=self.is_batched,
            executor_count=len(self.executors),
            max_executors=min(max_executors, self.backoff_limit),
            has_slots=bool(stage.resources),
            start_reserve_bytes=self.start_reserve_bytes,
            max_batch_rows=1 if self.is_concurrent or self.is_writer else self.max_rows,
            max_call_s=min(_MAX_CALL_S, stage.timeout_s / 4) if self.is_batched else math.inf,
            max_calls=max(1, min(max_calls, call_limit)) if self.is_concurrent else 0,
            task_count=self.queue.row_count + self.count_busy() if may_split else math.inf,
            split_count=split_count,
            split_share=split_share,
        )

    def count_calls(self, executors: list[ExecutorState]) -> int:
        """Return the most calls that `executors` of this pool can have in flight."""
        if self.stages[0].is_async:
            return sum([max([e.call_limit, *e.unconfirmed_limits]) for e in executors])
        return sum([e.task_rows if self.is_concurrent else not e.is_idle for e in executors])

    def get_block_size(self) -> int:
        """Return the size of an output block: about one task of the next stage."""
        limit_bytes = min(_MAX_BLOCK_BYTES, self.flow.get_arena_limit() // 32)
        if not self.counters.output_rows:
            return limit_bytes
        rows = self.flow.queues[self.target_index].batch_rows
        batch_bytes = int(rows * self.monitor.meter.output_row_bytes) + 4 * KIB
        return min(limit_bytes, max(_MIN_BLOCK_BYTES, batch_bytes))

    def build_grant(self, offset: int, size_bytes: int) -> GrantBlock:
        queue = self.flow.queues[self.target_index]
        segment_rows = queue.compute_segment_rows(is_ending=self.context.is_out_of_inputs)
        return GrantBlock(offset, size_bytes, segment_rows, self.plan.stage_count)

    def add_executor(self) -> ExecutorState:
        used_indexes = {executor.slot_index for executor in self.executors}
        slot_index = min(set(range(len(used_indexes) + 1)) - used_indexes)
        context = self.context
        executor = ExecutorState(context.generate_id(), self.stage_index, slot_index, context.now_s)
        self.executors.append(executor)
        self.has_started = True
        return executor

    def build_start_command(self, executor: ExecutorState) -> StartExecutor:
        slot_count, slots = self.layout.slot_count, self.layout.get_units(executor.slot_index)
        thread_count = max(1, self.context.spec.cpu_count // slot_count) if slot_count else 1
        # Time that a slot loses is lost for good, so additional executors of other stages yield.
        has_slots = any(pool.layout.slot_count for pool in self.pools)
        is_background = has_slots and not slot_count and executor.slot_index > 0
        command = StartExecutor(
            executor.executor_id, self.stages, slots, thread_count, is_background
        )
        # Idle threads would otherwise spin on the cores of other executors.
        command.environment = {"OMP_WAIT_POLICY": "PASSIVE"}
        return command

    def record_delivery(self, executor: ExecutorState, segment: Segment) -> None:
        """Record that `segment` is the last one that `executor` has been given."""
        if self.is_reordered:
            is_open = not is_last_path(segment.path) and segment.attempt_id in self.flow.attempts
            executor.open_segment = segment if is_open else None

    def record_task(self, executor: ExecutorState, task: RunTask, done: TaskDone) -> None:
        self.fault_count = 0
        if call_rows := self.monitor.record_task(executor, task, done):
            tripled_rows = 3 * min(call_rows, self.slow_start_rows)
            self.slow_start_rows = min(self.max_rows, max(self.slow_start_rows, tripled_rows))
        self._call_count += done.call_count
        self._repeated_call_count += done.repeated_count
        if self._call_count >= _THROTTLING_CALL_COUNT:
            if self._repeated_call_count > _THROTTLED_SHARE * self._call_count:
                self.limit_rows(self.get_call_count() // 2)
            self._call_count = self._repeated_call_count = 0

    def limit_rows(self, row_count: int, lost_s: float = 0.0) -> None:
        """Lower `max_rows` after a failure that has cost `lost_s`."""
        period_s = max(_MIN_RECOVERY_PERIOD_S, 2 * lost_s)
        self._row_limit.decrease_limit(row_count, self.context.now_s, period_s)
        self.slow_start_rows = min(self.slow_start_rows, self.max_rows)

    def record_failed_batch(self, message: BatchFailed) -> None:
        """Halve the batches. For invalid rows, do so only while bisection costs more than calls."""
        cost = self.monitor.meter.call_cost
        min_call_s = _MIN_BISECTED_CALL_FACTOR * max(cost.call_s, _TASK_OVERHEAD_S)
        row_count = message.row_count // 2
        if message.is_too_large or row_count * cost.row_s > min_call_s:
            self.limit_rows(row_count, message.duration_s)

    def record_heap(self, executor: ExecutorState, size_bytes: int) -> None:
        self.monitor.record_heap(executor, size_bytes)

    def reduce_working_set(self, executor: ExecutorState) -> bool:
        """Halve the rows that `executor` works on at once. Return False if there is only one."""
        row_count = executor.status.row_count if self.is_batched else 1
        if self.is_concurrent:
            row_count = min(self.get_call_count(), executor.task_rows)
        if row_count > 1:
            self.limit_rows(row_count // 2, self.monitor.meter.start_s)
            self.monitor.meter.halve_peak()
        return row_count > 1

    def record_eviction(self, executor: ExecutorState) -> None:
        """Delay the replacement of `executor` for longer than it costs, with a backoff."""
        period_s = max(_MIN_RECOVERY_PERIOD_S, 2 * self.monitor.meter.start_s)
        self._executor_limit.decrease_limit(len(self.executors), self.context.now_s, period_s)
        if slot_count := self.layout.slot_count:
            text = f"memory is short: {len(self.executors)} of {slot_count} slots are in use"
            self.context.add_log(LogRecord(stage=self.stages[0].name, text=text))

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
        writers = self.pools[-1].executors if self.pools[-1].is_writer else []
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

    def get_ending_rows(self) -> float:
        """Return a task's share of the worker's last rows, so that all executors end together."""
        has_others = self.context.has_peers or self.plan.executor_count > 1
        if not (self.context.is_out_of_inputs and has_others):
            return math.inf
        row_count = 0.0
        for pool in self.pools[: self.pools.index(self)]:
            if pool.executors:
                running_rows = sum([executor.task_rows for executor in pool.executors])
                row_count = (
                    row_count + pool.queue.row_count + running_rows / 2
                ) * pool.monitor.expansion
        share_rows = (row_count + self.queue.row_count) / (1 + len(self.executors))
        cost = self.monitor.meter.call_cost
        min_s = compute_call_duration(cost.call_s, cost.call_s) if cost.call_s > TASK_S else 0.0
        if self.queue.remote_fill.rate > 1:  # Rows from peers may keep coming for long.
            min_s = compute_call_duration(cost.call_s + TASK_S, _ENDING_HORIZON_S)
        return max(share_rows, min_s / max(cost.row_s, 1e-9))

    def count_busy(self) -> int:
        return sum([not executor.is_idle for executor in self.executors])

    def get_call_count(self) -> int:
        """Return the calls that a concurrent stage should have in flight."""
        if self.stages[0].is_async:
            call_limit = _MAX_ASYNC_CALLS if self.call_limit == math.inf else self.call_limit
            return int(min(call_limit, self.max_rows))
        output, counters = self.flow.queues[self.output_index], self.counters
        # As in TCP's slow start, each response allows one more call. So does each wait of 0.1 s.
        known_count = counters.output_rows + 10 * self.monitor.busy_s_by_stage[0]
        # The plan's calls cover the latency, and the others fill the next queue.
        call_count = self.plan.call_count + max(0.0, output.window_rows - output.row_count)
        # What is in flight has to fit in that queue soon, and can no longer move to a peer.
        free_bytes = 2 * self.flow.get_queue_limit(self.output_index) - output.size_bytes
        fitting_count = max(1, free_bytes / max(1, self.monitor.meter.output_row_bytes))
        limits = (_MAX_FETCH_CALLS, self.max_rows, self.call_limit, fitting_count)
        return int(min(call_count, INITIAL_CALL_COUNT + known_count, *limits))

    def get_max_call_bytes(self) -> float:
        """Return the most bytes that an executor of a concurrent stage may have in its tasks."""
        limit_bytes = self.flow.get_queue_limit(self.stage_index)
        is_draining = self.stages[0].is_async and self.flow.awaited_bytes > 0
        return max(limit_bytes, _MIN_DRAINING_LIMIT_BYTES) if is_draining else limit_bytes

    def get_max_task_bytes(self) -> int:
        """Return a limit for rows that are larger than the plan expects."""
        if self.is_writer:
            return _WRITE_TASK_BYTES
        limit_bytes = self.flow.get_arena_limit()
        if self.flow.has_overdue_request and not self.is_throttled:
            limit_bytes = max(limit_bytes, _MIN_DRAINING_LIMIT_BYTES)
        # Each executor holds a running and a prefetched task. Queues and output need as much again.
        return limit_bytes // (4 * max(1, self.count_busy(), self.plan.running_count))
