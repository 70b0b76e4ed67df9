"""What all pools share. A pool is the executors that consume one stage's queue."""

import math
import operator
from abc import ABC, abstractmethod
from collections.abc import Collection
from functools import cached_property, reduce
from itertools import chain, islice

from headrace.batch.sequence import is_last_path
from headrace.protocol.messages.control import CANARY_ROLES
from headrace.protocol.messages.executor import GrantBlock, RunTask, TaskDone
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.peer import LINK_LOST
from headrace.protocol.messages.reports import StageCounters
from headrace.protocol.messages.segment import Segment, measure_segments
from headrace.protocol.messages.status import LogRecord
from headrace.protocol.stage_tree import ALL_TABLES
from headrace.units import KIB, MIB, format_size
from headrace.worker.commands import SendToExecutor, StartExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import (
    MIN_ARENA_LIMIT_BYTES,
    Dataflow,
    SuspectQueue,
)
from headrace.worker.execution.attempts.queue import SegmentQueue
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.failures import ExecutorReplacement
from headrace.worker.execution.pools.monitor import PoolMonitor
from headrace.worker.execution.pools.slots import SlotLayout
from headrace.worker.planning.batches import MAX_BATCH_ROWS
from headrace.worker.planning.limits import AimdLimit
from headrace.worker.planning.plan import StagePlan
from headrace.worker.planning.profile import START_HEAP_BYTES, StageBounds
from headrace.worker.planning.stage_model import SLOW_START_S

# While an earlier stage waits for the queued rows to finish, calls of one row would prolong that.
MIN_DRAINING_LIMIT_BYTES = 64 * MIB
# The shortest time between two increases of a limit that a failure has lowered.
_MIN_RECOVERY_PERIOD_S = 0.2
# A share of calls that is only being moved returns within a few heartbeats.
_MAX_UNSHARED_S = 2.0
# After a spare has failed or was evicted, the next one waits for this many times its start.
_SPARE_BACKOFF_FACTOR = 10
# A smaller block saves no memory, and a larger one no noticeable share of messages.
_MIN_BLOCK_BYTES = 64 * KIB
_MAX_BLOCK_BYTES = 16 * MIB


class Pool(ABC):
    """A subclass decides, within `plan`, when its executors start, get a task and get credit."""

    is_writer = False
    is_batched = False
    # Whether one executor works on all its tasks at once.
    is_concurrent = False
    # Whether the stages are the user's, which say what they are working on.
    runs_user_code = True

    def __init__(
        self, context: RunContext, flow: Dataflow, pools: list["Pool"], stage_indexes: range
    ) -> None:
        self.context = context
        self.flow = flow
        # All pools of the worker, in stage order.
        self._pools = pools
        self.stage_index = stage_indexes.start
        # The index after its last stage. That stage need not be one of `consumer_indexes`.
        self.output_index = stage_indexes.stop
        self.consumer_indexes = context.tree.list_children(self.output_index - 1)
        self._is_fork = len(context.tree.get_edges(self.output_index - 1)) > 1
        # Before a fork: the tables of its latest task, for whose queues it sizes its output.
        self._table_mask = ALL_TABLES
        self.stages = [context.stages[index] for index in stage_indexes]
        self.queue = flow.queues[self.stage_index]
        self.executors: list[ExecutorState] = []
        # These are not in `executors`: see `stalls.py` and `suspects.py`.
        self.detached: list[ExecutorState] = []
        self.spares: list[ExecutorState] = []
        self.is_reordered = self.stage_index in flow.reorder_queues
        self.suspects = SuspectQueue(stage_indexes)
        if not (self.is_writer or self.is_concurrent or self.is_reordered):
            flow.suspect_queues[self.stage_index] = self.suspects
        # By executor id: when rows that were no suspects crashed or stalled it, if it had a slot.
        self.crash_times_s: dict[int, float] = {}
        self.next_spare_s = -math.inf
        # Whether rows are certain to arrive if its tables have work.
        self.is_supplied = self.is_writer or bool(self.stages[0].resources)
        self.layout = SlotLayout(context.spec, self.stages[0], context.stages)
        self.plan = StagePlan()
        # Set if the next task must not be sized by `plan`, because it lacks a recent measurement.
        self.is_plan_stale = False
        self.monitor = PoolMonitor(context, self.stages, self.executors)
        self.replacement = ExecutorReplacement()
        # Set while a request at or after this stage waits for memory.
        self.is_throttled = False
        self.next_start_s = 0.0
        # What the ledger holds back while one of its executors loads libraries.
        self.library_reserve_bytes = 0
        # The bytes that an executor may leak, by the position of an input that a leak has stalled.
        self.leak_limits: dict[int, float] = {}
        # Consecutive exits that no input has caused.
        self.fault_count = 0
        # The rows per batch or, for a concurrent stage, the calls in flight.
        self._row_limit = AimdLimit()
        self._executor_limit = AimdLimit()
        self._has_started = False
        # How long its share of the calls has been zero.
        self._unshared_s = 0.0

    @property
    @abstractmethod
    def batch_rows(self) -> int:
        """The rows of its next task."""

    @abstractmethod
    def dispatch_tasks(self) -> None:
        """Give queued rows to the executors that may run them now."""

    @abstractmethod
    def get_demand_rows(self) -> int:
        """Return how many rows must be queued or on their way so that no executor idles."""

    @cached_property
    def earlier_pools(self) -> list["Pool"]:
        """The pools whose rows can reach this one, in stage order."""
        is_ancestor = self.context.tree.is_ancestor
        return [pool for pool in self._pools if is_ancestor(pool.stage_index, self.stage_index)]

    @cached_property
    def later_pools(self) -> list["Pool"]:
        """The pools that the output of its last stage can reach, in stage order."""
        is_ancestor = self.context.tree.is_ancestor
        return [p for p in self._pools if is_ancestor(self.output_index - 1, p.stage_index)]

    @cached_property
    def sibling_pools(self) -> list["Pool"]:
        """The pools of other branches, with which it has no table in common."""
        get_mask = self.context.tree.get_table_mask
        return [p for p in self._pools if not get_mask(p.stage_index) & get_mask(self.stage_index)]

    @property
    def expects_rows(self) -> bool:
        """Whether executors start before their rows arrive."""
        return self.is_supplied and self.context.has_work(self.stage_index)

    @property
    def counters(self) -> StageCounters:
        return self.monitor.counters

    @property
    def is_memory_limited(self) -> bool:
        is_at_limit = len(self.executors) >= self._executor_limit.value
        return self.plan.is_memory_limited or (is_at_limit and bool(self.queue))

    @property
    def is_plan_changing(self) -> bool:
        """Whether its profile or its share of the memory may change with each tick."""
        is_starting = not all(executor.is_ready for executor in self.executors)
        return self.is_throttled or self.monitor.is_new or is_starting

    @property
    def has_excess_executor(self) -> bool:
        # Until a model is measured, the plan does not know what its slot is worth.
        is_known = self.monitor.is_measured or not self.layout.slot_count
        count = sum([not executor.is_retiring for executor in self.executors])
        return is_known and count > self.plan.fitting_count

    @property
    def is_suspect_next(self) -> bool:
        return any(segment.is_suspect for segment in islice(self.queue, 1))

    @property
    def is_stalled(self) -> bool:
        """Whether stalled calls hold all its slots or shares, so that only peers can run rows."""
        return bool(self.executors) and all(executor.is_stalled for executor in self.executors)

    @property
    def is_model(self) -> bool:
        """Whether its executors are costly to start, or hold a resource."""
        return self.layout.slot_count is not None or self.monitor.meter.start_s > SLOW_START_S

    @property
    def yields_to_peers(self) -> bool:
        """Whether it is stalled, or cores are the limit and a peer with spare ones has output."""
        return self.is_stalled or (
            not (self.context.has_free_cores or self.is_writer)
            and all(
                index < self.context.write_index
                and self.context.now_s < self.flow.queues[index].supplied_until_s
                for index in self._list_consumers(self._table_mask)
            )
        )

    @property
    def call_limit(self) -> float:
        return self.context.get_call_limit(self.stage_index)

    @property
    def input_call_limit(self) -> float:
        """The most calls in flight that leave room for the running inputs."""
        if not (running := self.flow.running_limits):
            return math.inf
        return min([item.get_call_count(self.stage_index) for item in running.values()])

    def handle_tick(self, elapsed_s: float) -> None:
        self.monitor.handle_tick(elapsed_s)
        self._row_limit.handle_tick(self.context.now_s)
        self._executor_limit.handle_tick(self.context.now_s)
        if (reorder_queue := self.flow.reorder_queues.get(self.stage_index)) is not None:
            reorder_queue.emitting_ids = [e.emitting_id for e in self.executors if e.tasks]
        self._unshared_s = 0.0 if self.call_limit else self._unshared_s + elapsed_s
        if self.is_stalled and not self.is_reordered:
            self.queue.clear_forwarded()
        if self._unshared_s and not self.is_reordered:
            self.queue.clear_forwarded()
            if self._unshared_s > _MAX_UNSHARED_S:
                self._return_routed_attempts()
        elif self._unshared_s > _MAX_UNSHARED_S:
            # These rows can converge nowhere else, but new attempts get a host with a share.
            self._unshared_s = 0.0
            self._return_routed_attempts()
            self.flow.settle_attempts([segment.attempt_id for segment in self.queue], "retry")
        self.counters.memory_limited_s += elapsed_s * len(self.executors) * self.is_memory_limited

    def build_bounds(self) -> StageBounds:
        max_count = min(self.layout.slot_count or math.inf, self._executor_limit.value)
        return StageBounds(
            executor_count=len(self.executors),
            max_executors=min(max_count, max(1, self.call_limit)),
            has_slots=bool(self.stages[0].resources),
            start_reserve_bytes=self._start_reserve_bytes,
            max_batch_rows=1,
        )

    def set_plan(self, plan: StagePlan) -> None:
        self.plan, self.queue.limit_bytes = plan, plan.queue_bytes
        self.is_plan_stale = False

    def needs_executor(self) -> bool:
        if not self.executors:
            is_first = self.expects_rows and not self._has_started
            has_rows = bool(self.queue or (self.suspects and self.layout.slot_count))
            return self.is_writer or ((is_first or has_rows) and not self.is_throttled)
        max_count = min(self.plan.executor_count, self._executor_limit.value)
        if len(self.executors) >= max_count or self.flow.is_throttled:
            return False
        starting = [executor for executor in self.executors if not executor.is_ready]
        is_slow = self.monitor.meter.start_s > SLOW_START_S
        if self.layout.slot_count or (is_slow and not self.monitor.is_measured):
            is_needed = (self.expects_rows or bool(self.queue)) and self._has_unclaimed_core()
        else:
            is_needed = bool(self.queue) and self._has_work_for_another(len(starting))
        if not is_needed:
            return False
        ledger, heap_bytes = self.context.ledger, self.monitor.profile.heap_bytes
        if is_slow or not self.counters.batch_count:
            heap_bytes = self.monitor.meter.peak_heap_bytes
        awaited_bytes = sum(max(0, heap_bytes - ledger.get_heap(e.executor_id)) for e in starting)
        reserve_bytes = max(0, self._start_reserve_bytes - ledger.library_reserve_bytes)
        return ledger.available_bytes > heap_bytes + awaited_bytes + reserve_bytes

    def add_executor(self) -> ExecutorState:
        used_indexes = {executor.slot_index for executor in self.executors}
        slot_index = min(set(range(len(used_indexes) + 1)) - used_indexes)
        executor = ExecutorState(self.context.generate_id(), self.stage_index, slot_index)
        self.executors.append(executor)
        self._has_started = True
        return executor

    def record_crash(self, executor: ExecutorState) -> None:
        if self.layout.slot_count and executor.tasks and not executor.has_suspect:
            self.crash_times_s.setdefault(executor.executor_id, self.context.now_s)

    def clear_suspects(self, batch_id: int) -> None:
        """Return the other suspects of a batch to the queue, because its culprit is found."""
        attempt_ids = {
            segment.attempt_id
            for segment in self.suspects
            if segment.suspect_batch_id == batch_id
            and segment.position not in self.flow.suspect_indexes
        }
        segments = self.suspects.remove_attempts(attempt_ids)
        for segment in segments:
            segment.is_suspect &= segment.suspect_batch_id != batch_id
        self.flow.requeue_segments(self.stage_index, segments)

    def add_spare(self, slot_index: int) -> ExecutorState:
        spare = ExecutorState(self.context.generate_id(), self.stage_index, slot_index)
        spare.set_spare(True)
        self.spares.append(spare)
        return spare

    def promote_spares(self) -> None:
        """Give each free slot to its spare, or of several to the one that has started first."""
        for spare in list(self.spares):
            if all(e.slot_index != spare.slot_index for e in self.executors):
                spare.set_spare(False)
                self.spares.remove(spare)
                self.executors.append(spare)

    def detach_executor(self, executor: ExecutorState) -> None:
        self.executors.remove(executor)
        self.detached.append(executor)

    def attach_executor(self, executor: ExecutorState) -> None:
        """Take back an executor whose call has returned. Its slot has passed to another."""
        if executor in self.detached:
            self.detached.remove(executor)
            self.executors.append(executor)
            if self.layout.slot_count:
                executor.retire()

    def remove_executor(self, executor: ExecutorState) -> None:
        for executors in (self.executors, self.detached, self.spares):
            if executor in executors:
                executors.remove(executor)
        if executor.is_spare and not executor.is_retiring:
            delay_s = _SPARE_BACKOFF_FACTOR * max(1.0, self.monitor.meter.start_s)
            self.next_spare_s = self.context.now_s + delay_s
        self.monitor.remove_executor(executor)

    def list_processes(self) -> list[ExecutorState]:
        return [*self.executors, *self.detached, *self.spares]

    def measure_unplanned_bytes(self) -> int:
        """Return the heaps of its detached executors, and those that its spares will have."""
        get_heap, peak_bytes = self.context.ledger.get_heap, self.monitor.meter.peak_heap_bytes
        spare_bytes = sum([max(int(peak_bytes), get_heap(e.executor_id)) for e in self.spares])
        return spare_bytes + sum([get_heap(e.executor_id) for e in self.detached])

    def measure_peak_growth(self) -> float:
        """Return how far the heap of its largest executor is below the recent peak."""
        heap_sizes = [self.context.ledger.get_heap(e.executor_id) for e in self.executors]
        return max(0, self.monitor.meter.peak_heap_bytes - max(heap_sizes, default=0))

    def build_start_command(self, executor: ExecutorState) -> StartExecutor:
        slot_count, slots = self.layout.slot_count, self.layout.get_units(executor.slot_index)
        thread_count = max(1, self.context.spec.cpu_count // slot_count) if slot_count else 1
        # Time that a slot loses is lost for good, so additional executors of other stages yield.
        has_slots = any(pool.layout.slot_count for pool in self._pools)
        is_background = has_slots and not slot_count and executor.slot_index > 0
        return StartExecutor(executor.executor_id, self.stages, slots, thread_count, is_background)

    def may_grant_block(self, executor: ExecutorState) -> bool:
        return self.has_output_room(executor.tasks.values())

    def has_output_room(self, tasks: Collection[RunTask] = (), max_level: float = 1.0) -> bool:
        """An expedited input that is next in the queue, or in `tasks`, waits only for memory."""
        is_urgent = bool(expedited_ids := self.flow.expedited_ids) and any(
            segment.attempt_id in expedited_ids and not segment.path
            for segment in chain(islice(self.queue, 1), *(task.segments for task in tasks))
        )
        table_mask = ALL_TABLES
        if self._is_fork:  # The slowest branch that gets these rows sets the rate.
            masks = [t.table_mask for t in tasks] or [s.table_mask for s in islice(self.queue, 1)]
            table_mask = reduce(operator.or_, masks, 0) or ALL_TABLES
        for index in self._list_targets(table_mask):
            if self.flow.get_fill_level(index, is_urgent=is_urgent) >= max_level:
                return False
        return True

    def get_block_size(self) -> int:
        """Return the size of an output block: about one task of the next stage."""
        limit_bytes = min(_MAX_BLOCK_BYTES, self.flow.get_arena_limit() // 32)
        if not self.counters.output_rows:
            return limit_bytes
        rows = self._target_queue.batch_rows
        batch_bytes = int(rows * self.monitor.meter.output_row_bytes) + 4 * KIB
        return min(limit_bytes, max(_MIN_BLOCK_BYTES, batch_bytes))

    def build_grant(self, offset: int, size_bytes: int) -> GrantBlock:
        segment_rows = self._target_queue.compute_segment_rows(
            is_ending=self.context.is_out_of_inputs
        )
        is_steady = self.context.is_steady and not self.is_concurrent
        return GrantBlock(offset, size_bytes, segment_rows, self._stage_count, is_steady)

    def count_calls(self, executors: list[ExecutorState]) -> int:
        """Return the most calls that `executors` of this pool can have in flight."""
        return sum([not executor.is_idle for executor in executors])

    def record_delivery(self, executor: ExecutorState, segment: Segment) -> None:
        """Record that `segment` is the last one that `executor` has been given."""
        if self.is_reordered:
            is_open = not is_last_path(segment.path) and segment.attempt_id in self.flow.attempts
            executor.set_open_segment(segment if is_open else None)

    def record_task(self, executor: ExecutorState, task: RunTask, done: TaskDone) -> int:
        """Return the rows of the task's calls, or 0 if it says nothing about their cost."""
        self.fault_count = 0
        return self.monitor.record_task(executor, task, done)

    def find_dependent_attempts(self, executor: ExecutorState) -> Collection[int]:
        """Return the attempts that have to start again if `executor` is stopped."""
        is_resumable = self.runs_user_code and not (self.is_reordered or self.is_concurrent)
        return executor.emitted_ids if is_resumable else executor.get_in_flight_attempts()

    def reduce_working_set(self, executor: ExecutorState, need_bytes: int) -> bool:
        """Limit the rows for which `executor` needs `need_bytes`. Return False if it has one."""
        if (row_count := self._count_working_rows(executor)) > 1:
            # A batch that only just fitted would leave the next stage no room for its output.
            share = min(1 / 2, self.context.ledger.capacity_bytes / 4 / max(1, need_bytes))
            self._limit_rows(int(share * row_count), self.monitor.meter.start_s)
            self.monitor.meter.forget_peak()
        return row_count > 1

    def measure_leak(self, executor: ExecutorState) -> int:
        return executor.leaked_bytes

    def record_eviction(self) -> None:
        """Delay the replacement of an executor for longer than it costs, with a backoff."""
        period_s = max(_MIN_RECOVERY_PERIOD_S, 2 * self.monitor.meter.start_s)
        self._executor_limit.decrease_limit(len(self.executors), self.context.now_s, period_s)
        if slot_count := self.layout.slot_count:
            used_count = len({executor.slot_index for executor in self.executors})
            text = f"memory is short: {used_count} of {slot_count} slots are in use"
            self.context.add_log(LogRecord(stage=self.stages[0].name, text=text))

    def is_worker_idle(self) -> bool:
        """Return whether nothing on the worker is going to free memory by finishing."""
        executors = [executor for pool in self._pools for executor in pool.executors]
        ledger = self.context.ledger
        return not (
            any(self.flow.get_all_queues())
            or self.flow.outgoing_transfers
            or any(executor.tasks or not executor.is_ready for executor in executors)
            or ledger.heap_bytes > sum(ledger.get_heap(e.executor_id) for e in executors)
        )

    def compute_max_heap(self) -> int:
        """Return the bytes that are left to this pool beside one executor of each other pool."""
        ledger = self.context.ledger
        heap_sizes = [
            ledger.get_heap(pool.executors[0].executor_id)
            if pool.executors
            else int(pool.monitor.meter.peak_heap_bytes)
            for pool in self._pools
            if pool is not self
        ]
        return ledger.capacity_bytes - sum(heap_sizes) - MIN_ARENA_LIMIT_BYTES

    def get_max_row_bytes(self) -> int:
        """Return the largest block that fits once every executor but the writer is stopped."""
        ledger = self.context.ledger
        writers = self._pools[-1].executors if self._pools[-1].is_writer else []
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

    @property
    def _start_reserve_bytes(self) -> int:
        """A slow start lasts long enough to stall the other executors if this does not fit."""
        return self.library_reserve_bytes if self.monitor.meter.start_s > SLOW_START_S else 0

    @property
    def _required_stage_count(self) -> int:
        """How many of the fused stages an executor may run for the running inputs, if not all."""
        counts = [
            index - self.stage_index
            for limits in self.flow.running_limits.values()
            for index in limits.split_indexes
            if self.stage_index < index < self.output_index
        ]
        # An input of a reordered pool spans tasks, and all its rows must take the same path.
        return min(counts) if counts and not self.is_reordered else 0

    @property
    def _stage_count(self) -> int:
        return (self.flow.running_limits and self._required_stage_count) or self.plan.stage_count

    @property
    def _target_queue(self) -> SegmentQueue:
        """Of the queues that get the output of new blocks, the one with the smallest batches."""
        queues = [self.flow.queues[index] for index in self._list_targets(self._table_mask)]
        return min(queues, key=operator.attrgetter("batch_rows"))

    def _list_targets(self, table_mask: int) -> list[int]:
        """Return the stages that get the output of new blocks for these tables."""
        if 0 < (stage_count := self._stage_count) < len(self.stages):
            return [self.stage_index + stage_count]
        return self._list_consumers(table_mask)

    def _list_consumers(self, table_mask: int) -> list[int]:
        if not self._is_fork:
            return self.consumer_indexes
        edges = self.context.tree.get_edges(self.output_index - 1)
        return [edge.stage_index for edge in edges if edge.table_mask & table_mask]

    @property
    def is_ending(self) -> bool:
        """Whether no more rows are expected for this stage."""
        return (
            self.context.is_out_of_inputs
            and not any(
                self.flow.queues[i] for i in self.context.tree.get_ancestors(self.stage_index)
            )
            and not any(executor.tasks for p in self.earlier_pools for executor in p.executors)
        )

    @property
    def _max_rows(self) -> int:
        """The most rows that one executor may work on at once."""
        return int(min(self.stages[0].batch_size or MAX_BATCH_ROWS, self._row_limit.value))

    def _limit_rows(self, row_count: int, lost_s: float = 0.0) -> None:
        """Lower `_max_rows` after a failure that has cost `lost_s`."""
        period_s = max(_MIN_RECOVERY_PERIOD_S, 2 * lost_s)
        self._row_limit.decrease_limit(row_count, self.context.now_s, period_s)

    def _return_routed_attempts(self) -> None:
        """End the attempts that require this pool, so that the coordinator names another host."""
        attempts, peer = self.flow.attempts, self.context.peer
        attempt_ids = [
            key
            for key in sorted(self.flow.expedited_ids)
            if attempts[key].get_required_host(self.stage_index) == peer
            and not attempts[key].is_whole
        ]
        self.flow.settle_attempts(attempt_ids, LINK_LOST)

    def _count_working_rows(self, executor: ExecutorState) -> int:
        return 1

    def _has_work_for_another(self, starting_count: int) -> bool:
        """Return whether one more executor would run the queued rows sooner."""
        return not starting_count and self._has_idle_core()

    def _has_unclaimed_core(self) -> bool:
        """Until they are measured, the CPU models of sibling branches divide the cores evenly."""
        model_count = 1 + sum(
            not pool.layout.slot_count
            and any(pool.is_model or not executor.is_ready for executor in pool.executors)
            for pool in self.sibling_pools
        )
        is_alone = model_count == 1 or bool(self.layout.slot_count)
        return is_alone or len(self.executors) * model_count < self.context.spec.cpu_count

    def _has_idle_core(self, min_cores: float = 0.0) -> bool:
        busy_cores = max(min_cores, self.plan.cores_per_executor)
        for pool in self._pools:
            if pool.executors and pool.runs_user_code and not pool.is_concurrent:
                running_count = sum([executor.is_running for executor in pool.executors])
                busy_cores += running_count * pool.plan.cores_per_executor
        return busy_cores < self.context.spec.cpu_count + 0.5

    def _get_max_task_bytes(self) -> int:
        """Return a limit for rows that are larger than the plan expects."""
        limit_bytes = self.flow.get_arena_limit()
        if self.flow.has_overdue_request and not self.is_throttled:
            limit_bytes = max(limit_bytes, MIN_DRAINING_LIMIT_BYTES)
        busy_count = sum([not executor.is_idle for executor in self.executors])
        # Each executor holds a running and a prefetched task. Queues and output need as much again.
        return limit_bytes // (4 * max(busy_count, self.plan.running_count))

    def _take_task(self, executor: ExecutorState, row_count: int) -> RunTask:
        """Remove up to `row_count` rows from the queue. `_send_task` must follow."""
        flow, max_rows = self.flow, 1 if self.is_suspect_next else row_count
        segments = self.queue.take_batch(
            max_rows, self._get_max_task_bytes(), flow.isolated_positions, executor.open_segment
        )
        task = RunTask(self.context.generate_id(), segments, row_count)
        if self._is_fork:
            masks = [segment.table_mask for segment in segments]
            task.table_mask = self._table_mask = reduce(operator.or_, masks)
        if flow.running_limits:
            task.stage_count = self._required_stage_count
            task.is_memory_short = any(v.window_divisor > 1 for v in flow.running_limits.values())
        if segments[0].is_suspect:
            # The `row_key` of a failure depends on the fusion, so the plan splits no suspect.
            task.stage_count = task.stage_count or len(self.stages)
        if flow.expedited_ids:
            ids = flow.expedited_ids.intersection([segment.attempt_id for segment in segments])
            task.is_retry = bool(ids)
            task.canary_ids = tuple(key for key in ids if flow.attempts[key].role in CANARY_ROLES)
            task.replay_ids = tuple(k for k in task.canary_ids if flow.attempts[k].role != "canary")
            task.retry_timeouts_s = {
                key: options.retry_timeout_s
                for key in ids
                if (options := flow.attempts[key].options) and options.retry_timeout_s
            }
        if transient_errors := self.context.transient_errors:
            task.has_transient_errors = any(stage.name in transient_errors for stage in self.stages)
        return task

    def _send_task(self, executor: ExecutorState, task: RunTask, full_rows: int) -> None:
        """`full_rows` is the size of a full task, for which the producers size their output."""
        executor.add_task(task)
        self.context.emit(SendToExecutor(executor.executor_id, task))
        self.record_delivery(executor, task.segments[-1])
        self.monitor.record_dispatch(*measure_segments(task.segments))
        prefetched_count = sum([len(other.tasks) > 1 for other in self.executors])
        self.queue.set_consumers(full_rows, len(self.executors), prefetched_count)
