"""A pool: the executors that consume one stage's queue, and converge on its plan."""

import math
from collections.abc import Callable

from headrace.batch.sequence import is_last_path
from headrace.protocol.executor import GrantBlock, RunTask, SetConcurrency, TaskDone
from headrace.protocol.failure import Failure
from headrace.protocol.reports import StageCounters
from headrace.protocol.segment import Segment, measure_segments
from headrace.protocol.status import LogRecord
from headrace.units import KIB, MIB, format_size
from headrace.worker.commands import SendToExecutor, StartExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.dataflow import Dataflow
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.monitor import PoolMonitor
from headrace.worker.execution.queue import INPUT_WINDOW_S
from headrace.worker.execution.slots import SlotLayout
from headrace.worker.planning.batches import MAX_BATCH_ROWS, BatchCeiling
from headrace.worker.planning.plan import INITIAL_CALL_COUNT, StagePlan
from headrace.worker.planning.profile import START_HEAP_BYTES, StageBounds
from headrace.worker.planning.stage_model import SLOW_START_S, TASK_S, compute_call_duration

# Calls in flight per worker, if the user has set no limit.
_MAX_FETCH_CALLS = 2048
_MAX_ASYNC_CALLS = 256
# The share of a core above which the latency of an event loop rises.
_MAX_LOOP_LOAD = 0.7
# The longest call that a batch is planned for, and the longest delay after an eviction.
_MAX_CALL_S = 30.0
_MAX_BACKOFF_S = 60.0
# While an earlier stage waits for the queued rows to finish, calls of one row would prolong that.
_MIN_DRAINING_LIMIT_BYTES = 64 * MIB
_ENDING_HORIZON_S = 0.5
_WRITE_TASK_BYTES = 4 * MIB
# For a smaller object, a second request to its store costs more than its copies.
_MIN_DEFERRED_BYTES = 4 * MIB
_MIN_BLOCK_BYTES = 64 * KIB
_MAX_BLOCK_BYTES = 16 * MIB


class Pool:
    """The plan's `running_count` executors run whenever they have rows and output credit.

    Further ones, up to its `executor_count`, run while a core is idle, so that no core is lost
    to an error of the plan or to the variance between inputs.
    """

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
        self._is_source = any(s.kind == "flat_map" and not s.is_async for s in self.stages)
        # Whether rows are certain to arrive, so that executors start before they do.
        self.expects_rows = self.is_writer or bool(stage.resources)
        self.layout = SlotLayout(context.spec, stage, context.stages)
        self.plan = StagePlan()
        self.monitor = PoolMonitor(context, self.stages, self.executors)
        self.ceiling = BatchCeiling(None if self.is_concurrent else stage.batch_size)
        # Inputs whose batch timed out. One row per call tells a hang from too large a batch.
        self.unbatched_positions: set[int] = set()
        # Set while a request at or after this stage waits for memory.
        self.is_throttled = False
        self.next_start_s = 0.0
        # Exits in a row that no input can be blamed for.
        self.fault_count = 0
        # After an eviction, the pool has at most `_backoff_count` executors for `_backoff_s`.
        self._backoff_count, self._backoff_s, self._backoff_end_s = 0, 0.0, -math.inf
        self._has_started = False

    @property
    def counters(self) -> StageCounters:
        return self.monitor.counters

    @property
    def peak_heap_bytes(self) -> float:
        return self.monitor.meter.peak_heap_bytes

    @property
    def is_memory_limited(self) -> bool:
        has_backoff = self.context.now_s < self._backoff_end_s
        return self.plan.is_memory_limited or (has_backoff and bool(self.queue))

    @property
    def has_excess_executor(self) -> bool:
        # Until a model is measured, the plan does not know what its slot is worth.
        is_known = self.monitor.is_measured or not self.layout.slot_count
        return is_known and len(self.executors) > self.plan.fitting_count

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
            return max(1, self._get_call_count() // (4 * max(1, len(self.executors))))
        rows = min(self.plan.batch_rows, self.ceiling.trial_rows, self._get_ending_rows())
        rows = min(rows, self.queue.max_rate * INPUT_WINDOW_S / self.plan.running_count)
        row_bytes = max(1, self.monitor.meter.input_row_bytes)
        return max(1, int(min(rows, self._get_max_task_bytes() / row_bytes)))

    def handle_tick(self, elapsed_s: float) -> None:
        self.monitor.handle_tick(elapsed_s)
        self.ceiling.handle_tick(self.context.now_s)
        if self._is_source and self.output_index < self.context.write_index:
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
        if self.context.now_s < self._backoff_end_s:
            max_executors = min(max_executors, self._backoff_count)
        default_calls = _MAX_ASYNC_CALLS if stage.is_async else _MAX_FETCH_CALLS
        max_calls = call_limit if stage.is_async and call_limit < math.inf else default_calls
        split_count, split_share = self.monitor.find_split()
        may_split = self.is_ending and not any(s.is_ordered for s in self.context.stages)
        return StageBounds(
            is_batched=self.is_batched,
            executor_count=len(self.executors),
            max_executors=max_executors,
            has_slots=bool(stage.resources),
            max_batch_rows=1 if self.is_concurrent or self.is_writer else self.ceiling.max_rows,
            max_call_s=min(_MAX_CALL_S, stage.timeout_s / 4) if self.is_batched else math.inf,
            max_calls=max(1, min(max_calls, call_limit)) if self.is_concurrent else 0,
            task_count=self.queue.row_count + self._count_busy() if may_split else math.inf,
            split_count=split_count,
            split_share=split_share,
        )

    def dispatch_tasks(self, *, is_partial: bool = False) -> None:
        """Give out tasks. With `is_partial`, batches that are not full may take idle cores."""
        if self.is_writer:
            self._dispatch_writes()
        elif self.is_concurrent:
            self._dispatch_calls()
        elif self.queue:
            for executor in self.executors:
                if executor.is_ready and not executor.tasks:
                    if self._may_run_task(executor, is_partial=is_partial):
                        self._dispatch_task(executor)
                    elif not (self.is_reordered or self.competitors or executor.is_retiring):
                        break
            if self.is_batched:
                self._prefetch_tasks()

    def needs_executor(self, *, is_partial: bool = False) -> bool:
        executors, plan = self.executors, self.plan
        if not executors:
            is_first = self.expects_rows and not self._has_started
            return self.is_writer or ((is_first or bool(self.queue)) and not self.is_throttled)
        if len(executors) >= plan.executor_count or self.pools[0].is_throttled:
            return False
        if self.context.now_s < self._backoff_end_s and len(executors) >= self._backoff_count:
            return False
        starting = [executor for executor in executors if not executor.is_ready]
        is_slow = self.monitor.meter.start_s > SLOW_START_S
        if self.layout.slot_count or (is_slow and not self.monitor.is_measured):
            is_needed = self.expects_rows or bool(self.queue)
        elif self.is_concurrent:
            is_needed = bool(self.queue) and not starting and self._has_idle_core()
        else:
            # Quick starters at most double, so that their heaps are known before memory is gone.
            is_needed = (
                len(starting) < (plan.running_count if is_slow else len(executors) - len(starting))
                and not any(executor.is_ready and executor.is_idle for executor in executors)
                and (is_slow or self.queue.row_count > len(starting) * self.batch_rows)
                and bool(self.counters.output_rows or self.monitor.meter.running_heap.weight)
                and self._has_new_task()
                and (self._has_full_batch() or (is_partial and self._has_idle_core()))
                and self._may_use_core()
            )
        if not is_needed:
            return False
        ledger, heap_bytes = self.context.ledger, self.monitor.profile.heap_bytes
        if not self.counters.batch_count:
            heap_bytes = self.peak_heap_bytes
        awaited_bytes = sum(max(0, heap_bytes - ledger.get_heap(e.executor_id)) for e in starting)
        return ledger.available_bytes > heap_bytes + awaited_bytes

    def may_grant_block(self, executor: ExecutorState) -> bool:
        # An executor that waited for credit would hold the slot that its consumer needs.
        if not (self.competitors or self._has_output_room()):
            return False
        if not self._leaves_room_downstream(executor.requested_block_bytes or 0):
            return False
        if not self._is_source:
            return True
        is_paused = executor.emitting_id in self.flow.find_paused_attempts(self.stage_index)
        return not is_paused and (executor.is_running or self._may_use_core())

    def get_demand_rows(self) -> int:
        """Return how many rows must be queued or on their way so that no executor idles."""
        if self.is_writer:
            return 4 * MAX_BATCH_ROWS
        if not self.executors:
            return 1
        if self.is_batched or self.layout.slot_count:
            return self.queue.compute_refill_rows(sum(e.is_ready for e in self.executors))
        may_start = self.is_concurrent or self._may_use_core()
        return self.batch_rows if may_start and self._has_output_room() else 0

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
        self._has_started = True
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
            self.ceiling.record_success(call_rows)

    def record_heap(self, executor: ExecutorState, size_bytes: int) -> None:
        self.monitor.record_heap(executor, size_bytes)

    def reduce_working_set(self, executor: ExecutorState) -> bool:
        """Halve the rows that `executor` works on at once. Return False if there is only one."""
        row_count = executor.status.row_count if self.is_batched else 1
        if self.is_concurrent:
            row_count = self._get_call_count()
        if row_count > 1:
            self.ceiling.lower_ceiling(row_count // 2, self.context.now_s)
            self.monitor.meter.halve_peak()
        return row_count > 1

    def record_eviction(self, executor: ExecutorState) -> None:
        """Delay the replacement of `executor` for longer than it costs, with a backoff."""
        now_s = self.context.now_s
        if now_s < self._backoff_end_s - self._backoff_s / 2:  # It is the same shortage.
            self._backoff_count = max(1, len(self.executors))
            return
        previous_s = self._backoff_s if now_s < self._backoff_end_s + 4 * self._backoff_s else 0.0
        start_s = max(0.1, self.monitor.meter.start_s)
        self._backoff_s = min(_MAX_BACKOFF_S, max(2 * start_s, 1.5 * previous_s))
        self._backoff_count, self._backoff_end_s = (
            max(1, len(self.executors)),
            now_s + self._backoff_s,
        )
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

    def _get_ending_rows(self) -> float:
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

    def _has_output_room(self) -> bool:
        return self.flow.get_fill_level(self.target_index) < 1

    def _leaves_room_downstream(self, size_bytes: int) -> bool:
        """Return whether later stages that are freeing memory could still get their next block."""
        available_bytes = self.context.ledger.available_bytes - size_bytes
        return (
            not 0
            <= available_bytes
            < sum(
                pool.monitor.meter.output_row_bytes
                for pool in self.pools
                if pool.stage_index > self.stage_index and any(e.is_working for e in pool.executors)
            )
        )

    def _count_busy(self) -> int:
        return sum([not executor.is_idle for executor in self.executors])

    def _may_use_core(self) -> bool:
        """Return whether one more executor may run: by the plan, or on an idle core."""
        running_count = sum([executor.is_running for executor in self.executors])
        is_planned = running_count < self.plan.running_count and not self.yields_to_peers
        return is_planned or self._has_idle_core()

    def _has_idle_core(self) -> bool:
        busy_cores = sum(
            pool.plan.cores_per_executor * sum([executor.is_running for executor in pool.executors])
            for pool in self.pools
            if pool.runs_user_code and not pool.is_concurrent
        )
        return busy_cores + self.plan.cores_per_executor < self.context.spec.cpu_count + 0.5

    def _has_new_task(self) -> bool:
        """Return whether an idle executor should start on queued rows, given a core."""
        if not self.queue.has_ready_segment(None):
            return False
        if self._count_busy() >= min(self.call_limit, self.plan.executor_count):
            return False
        starts_inputs = self._is_source and not self.is_reordered
        if starts_inputs and self.flow.find_paused_attempts(self.stage_index):
            return False
        # An input that is begun holds memory and cannot move, so a surplus executor waits longer.
        is_surplus = self._is_source and self._count_busy() >= self.plan.running_count
        max_level = 0.5 if is_surplus and not self.context.is_out_of_inputs else 1
        # A task whose first row takes longer than the next queue lasts must start before then.
        return (self.layout.slot_count is not None or not self.is_throttled) and (
            self.flow.get_fill_level(self.target_index) < max_level or self.monitor.has_late_output
        )

    def _may_run_task(self, executor: ExecutorState, *, is_partial: bool) -> bool:
        if executor.open_segment:
            return self.queue.has_ready_segment(executor.open_segment)
        if executor.is_retiring or not self._has_new_task():
            return False
        if self.competitors:
            occupants = [
                (pool.layout, other.slot_index)
                for pool in self.competitors
                for other in pool.executors
                if other.tasks
            ]
            return self.layout.has_room(executor.slot_index, occupants)
        # While all cores are busy, a batch loses nothing by waiting until it is full.
        return (
            self._may_use_core() if self._has_full_batch() else is_partial and self._has_idle_core()
        )

    def _has_full_batch(self) -> bool:
        return (
            not self.is_batched
            or self.queue.row_count >= self.batch_rows * self.monitor.batches_per_task
            or self.flow.get_fill_level(self.stage_index) >= 0.5
        )

    def _prefetch_tasks(self) -> None:
        """Send the next batch during a call, if a core is free to stack it."""
        is_growing = self.queue.batch_rows >= self.ceiling.trial_rows < self.plan.batch_rows
        if self.competitors or self.is_throttled or is_growing or not self.context.has_free_cores:
            return
        if len(self.executors) < self.plan.running_count or self.call_limit < math.inf:
            return
        # Near the end, another executor or a peer may be free sooner.
        if self._get_ending_rows() < min(self.plan.batch_rows, self.ceiling.trial_rows):
            return
        for executor in self.executors:
            if self.queue.row_count < self.queue.batch_rows:
                return
            if len(executor.tasks) == 1 and not executor.is_retiring:
                self._dispatch_task(executor)

    def _dispatch_writes(self) -> None:
        """The writer is never throttled: every other stage drains into it."""
        while self.queue and (
            self.queue.is_result_due
            or self.pools[0].is_throttled
            or self.is_ending
            or self.flow.get_fill_level(self.stage_index) >= 0.25
        ):
            writer = next((e for e in self.executors if e.is_ready and len(e.tasks) < 2), None)
            if writer is None:
                return
            self._dispatch_task(writer)

    def _get_call_count(self) -> int:
        """Return the calls that a concurrent stage should have in flight."""
        if self.stages[0].is_async:
            call_limit = _MAX_ASYNC_CALLS if self.call_limit == math.inf else self.call_limit
            return int(min(call_limit, self.ceiling.max_rows))
        output, counters = self.flow.queues[self.output_index], self.counters
        # As in TCP's slow start, each response allows one more call. So does each wait of 0.1 s.
        known_count = counters.output_rows + 10 * self.monitor.busy_s_by_stage[0]
        # The plan's calls cover the latency, and the others fill the next queue.
        call_count = self.plan.call_count + max(0.0, output.window_rows - output.row_count)
        # What is in flight has to fit in that queue soon, and can no longer move to a peer.
        free_bytes = 2 * self.flow.get_queue_limit(self.output_index) - output.size_bytes
        fitting_count = max(1, free_bytes / max(1, self.monitor.meter.output_row_bytes))
        limits = (_MAX_FETCH_CALLS, self.ceiling.max_rows, self.call_limit, fitting_count)
        return int(min(call_count, INITIAL_CALL_COUNT + known_count, *limits))

    def _dispatch_calls(self) -> None:
        is_async = self.stages[0].is_async
        if not (self.queue or is_async):
            return
        executors = [executor for executor in self.executors if executor.is_ready]
        total_count = self._get_call_count()
        for index, executor in enumerate(executors):
            max_rows = call_count = (total_count + index) // len(executors)
            if is_async:
                # A larger share waits until the other executors have confirmed smaller ones.
                others = [other for other in executors if other is not executor]
                call_count = max(0, min(call_count, total_count - self.count_calls(others)))
                max_rows = 2 * call_count  # The rows beyond its calls are its backlog.
                if executor.call_limit != call_count and (call_count or executor.is_idle):
                    executor.unconfirmed_limits.append(executor.call_limit)
                    executor.call_limit = call_count
                    message = SetConcurrency(call_count)
                    self.context.emit(SendToExecutor(executor.executor_id, message))
            while (
                self.queue
                and executor.task_rows + self.batch_rows <= max_rows
                and executor.task_bytes < self.flow.get_queue_limit(self.stage_index)
                and not (self.is_throttled or executor.is_retiring)
                and (self._has_output_room() or self._is_next_input_urgent())
                and not self._meets_isolated_input(executor)
            ):
                self._dispatch_task(executor)

    def _is_next_input_urgent(self) -> bool:
        """Return whether the next input is going to overtake finished ones, and there is memory."""
        queued_bytes = self.flow.queues[self.output_index].size_bytes
        is_urgent = self.flow.attempts[next(iter(self.queue)).attempt_id].role == "urgent"
        return is_urgent and queued_bytes < self.flow.get_queue_limit(self.output_index)

    def _meets_isolated_input(self, executor: ExecutorState) -> bool:
        """Return whether the next task must not run concurrently with those of `executor`."""
        if not (executor.tasks and (isolated := self.flow.isolated_positions)):
            return False
        positions = {self.queue.first_position, *executor.get_suspects().values()}
        return len(positions) > 1 and not isolated.isdisjoint(positions)

    def _dispatch_task(self, executor: ExecutorState) -> None:
        queue, plan = self.queue, self.plan
        batch_rows = self.batch_rows
        queue.batch_rows = batch_rows * self.monitor.batches_per_task
        segments = queue.take_batch(
            queue.batch_rows,
            self._get_max_task_bytes(),
            self.flow.isolated_positions,
            executor.open_segment,
        )
        if segments[0].position in self.unbatched_positions:
            batch_rows = 1
        task = RunTask(self.context.generate_id(), segments, batch_rows)
        is_model = (
            self.is_batched or self.layout.slot_count or self.monitor.meter.start_s > SLOW_START_S
        )
        if self.runs_user_code and is_model and self.monitor.is_measured:
            thread_count, extra_count = divmod(plan.thread_count, plan.executor_count)
            task.thread_count = max(1, thread_count + (executor.slot_index < extra_count))
        if self.stages[0].kind == "fetch" and any(
            p.stage_index == self.output_index for p in self.pools
        ):
            # An object that overfills the next queue would be in memory three times.
            limit_bytes = int(self.flow.get_queue_limit(self.output_index))
            task.max_object_bytes = max(_MIN_DEFERRED_BYTES, limit_bytes)
        executor.add_task(task)
        self.context.emit(SendToExecutor(executor.executor_id, task))
        self.record_delivery(executor, segments[-1])
        self.monitor.record_dispatch(*measure_segments(segments))
        queue.consumer_count = len(self.executors)
        queue.prefetched_count = sum([len(e.tasks) > 1 for e in self.executors])
        if self.dispatch_listener:
            self.dispatch_listener(segments)

    def _get_max_task_bytes(self) -> int:
        """Return a limit for rows that are larger than the plan expects."""
        if self.is_writer:
            return _WRITE_TASK_BYTES
        limit_bytes = self.flow.get_arena_limit()
        if self.flow.has_overdue_request and not self.is_throttled:
            limit_bytes = max(limit_bytes, _MIN_DRAINING_LIMIT_BYTES)
        # Each executor holds a running and a prefetched task. Queues and output need as much again.
        return limit_bytes // (4 * max(1, self._count_busy(), self.plan.running_count))
