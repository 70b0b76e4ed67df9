"""The pool of fused row-wise stages, whose executors run one task at a time."""

import math
from dataclasses import replace
from functools import cached_property

from headrace.protocol.messages.executor import MarkUnits, RunTask, ShareTask, TaskDone
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import NO_ATTEMPT
from headrace.units import MIB
from headrace.worker.commands import SendToExecutor
from headrace.worker.events import TICK_INTERVAL_S
from headrace.worker.execution.attempts.queue import WINDOW_S
from headrace.worker.execution.attempts.reordering import ReorderQueue
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.part_sizing import (
    add_split_options,
    record_split_rows,
)
from headrace.worker.execution.pools.pool import Pool
from headrace.worker.planning.batches import round_batch_size
from headrace.worker.planning.profile import StageBounds
from headrace.worker.planning.stage_model import SLOW_START_S, TASK_S, compute_call_duration

# Nothing is known about a stage in advance, so tasks start at one row and grow by this factor.
_SLOW_START_FACTOR = 4
# How long the last rows are expected to take while peers still send some.
_ENDING_HORIZON_S = 0.5
# Only an empty queue is below this fill level.
_EMPTY_LEVEL = 1e-9
# All cores may decode one long input, which can be cheap enough to outrun the model. If the cores
# have lately been the limit, the model will catch up, so they run ahead of it instead of idling.
# See journal/archive-efficiency.md.
_CPU_BOUND_MEMORY_S = 120.0
_RUN_AHEAD_BYTES_PER_CORE = 24 * MIB


class RowPool(Pool):
    """The plan's `running_count` executors run whenever they have rows and output credit.

    Further ones, up to its `executor_count`, run while a core is idle, so that no core is lost to
    an error of the plan or to the variance between inputs.

    A flat_map's oldest tasks feed the next stage, and the others only if its queue would run empty.
    Interleaved inputs would all finish later, and a lost worker would discard more rows. See
    journal/exposure.md.
    """

    _slow_start_rows = 1
    # When a running task last found the next queue full.
    _backpressure_s = -math.inf
    # When the cores were last the worker's limit.
    _cpu_bound_s = -math.inf
    # The running tasks that have been sent `ShareTask`.
    _shared_ids: frozenset[int] = frozenset()
    # Those that have been sent `MarkUnits`.
    _marked_ids: frozenset[int] = frozenset()

    @cached_property
    def _is_source(self) -> bool:
        """Whether tasks turn a row into any number of rows, which they emit in order."""
        return any(stage.kind == "flat_map" for stage in self.stages)

    @cached_property
    def split_index(self) -> int | None:
        """The index of its splittable stage, whose queue gets the parts of its inputs."""
        indexes = (i for i, s in enumerate(self.stages, self.stage_index) if s.is_splittable)
        return next(indexes, None)

    @property
    def has_shareable_tasks(self) -> bool:
        """Whether its running tasks are this worker's last ones for the splittable stage."""
        return (
            self.split_index is not None
            and not (self.queue or self.flow.queues[self.split_index])
            and any(executor.tasks for executor in self.executors)
            and self.is_ending
        )

    @property
    def idle_core_count(self) -> int:
        """The further tasks that it could run. Executors beyond `cpu_count` only hide waits."""
        task_count = sum([len(executor.tasks) for executor in self.executors])
        return max(0, min(self.plan.executor_count, self.context.spec.cpu_count) - task_count)

    @cached_property
    def _has_filter_or_flat_map(self) -> bool:
        return self._is_source or any(stage.kind == "filter" for stage in self.stages)

    @property
    def _has_distinct_executors(self) -> bool:
        """Whether an idle executor may get a task although another one gets none."""
        return self.is_reordered

    @property
    def _awaits_queued_parts(self) -> bool:
        """Whether the next input would only add parts to those that wait for a later pool."""
        if self.split_index is None or self.split_index == self.stage_index:
            return False
        is_expedited = next(iter(self.queue)).attempt_id in self.flow.expedited_ids
        return bool(self.flow.queues[self.split_index]) and not is_expedited

    @property
    def _feeding_count(self) -> int:
        """The inputs that it must emit at once, because an ordered executor takes only one."""
        if not (self._is_source and self.flow.reorder_queues):
            return 0
        is_ancestor = self.context.tree.is_ancestor
        if not any(is_ancestor(self.output_index - 1, i) for i in self.flow.reorder_queues):
            return 0
        counts = [pool.plan.running_count for pool in self.later_pools if pool.is_reordered]
        return max([self.flow.host_selector.slot_count, *counts])

    @property
    def _primary_count(self) -> int:
        """The tasks of a source that proceed although the next queue has rows."""
        has_remote_slots = self.flow.host_selector.slot_count > 1
        return max(self.plan.running_count, self._feeding_count if has_remote_slots else 0)

    @property
    def _surplus_level(self) -> float:
        """The fill level of the next queue below which tasks beyond `running_count` proceed."""
        if self.context.is_out_of_inputs and self.plan.running_count > 1:
            return 1.0  # The last task would otherwise run alone, and cannot fill that queue.
        is_supplied = self.context.now_s < self._backpressure_s + WINDOW_S
        is_loading = not all(
            self.flow.queues[index].has_consumer for index in self._list_targets(self._table_mask)
        )
        return _EMPTY_LEVEL if is_supplied or is_loading else 0.5

    @property
    def batch_rows(self) -> int:
        fitting_rows = self._get_max_task_bytes() / max(1, self.monitor.meter.input_row_bytes)
        row_count = min(self._slow_start_rows, fitting_rows, self._get_ending_rows())
        return round_batch_size(row_count, min(self.plan.batch_rows, self._max_rows))

    def dispatch_tasks(self) -> None:
        for executor in self.executors if self.queue else ():
            if executor.is_ready and not executor.tasks:
                if self._may_run_task(executor):
                    self._dispatch_task(executor)
                elif not (self._has_distinct_executors or executor.is_retiring):
                    break

    def get_demand_rows(self) -> int:
        if not self.executors:
            return 1
        if self.is_stalled:
            return 0
        if self.is_batched or self.layout.slot_count:
            ready_count = sum([e.is_ready and not e.is_stalled for e in self.executors])
            return self.queue.compute_refill_rows(ready_count)
        return self.batch_rows if self._may_use_core() and self.has_output_room() else 0

    def handle_tick(self, elapsed_s: float) -> None:
        super().handle_tick(elapsed_s)
        if (reorder_queue := self.flow.reorder_queues.get(self.stage_index)) is not None:
            self._request_inputs(reorder_queue)
        if self.split_index is not None:
            self._update_run_ahead()
            if self.context.is_draining:
                self._request_markers()
            if self.idle_core_count:
                self.share_tasks()

    def share_tasks(self) -> None:
        """Ask for the rest of the running parts, unless others are queued or still to come."""
        task_ids = [task_id for executor in self.executors for task_id in executor.tasks]
        if self.has_shareable_tasks:
            for executor in self.executors:
                for task_id in executor.tasks.keys() - self._shared_ids:
                    self.context.emit(SendToExecutor(executor.executor_id, ShareTask(task_id)))
            self._shared_ids = frozenset(task_ids)

    def _request_inputs(self, queue: ReorderQueue) -> None:
        """Tell the sources if a planned executor idles, which rows of open inputs cannot end."""
        sources = [p for p in self.earlier_pools if isinstance(p, RowPool) and p._is_source]
        sources = [pool for pool in sources if pool.queue.has_ready_segment(None)]
        queue.awaits_input = (
            bool(sources)
            and self.count_calls(self.executors) < min(self.plan.running_count, self.call_limit)
            and any(executor.is_ready and executor.is_idle for executor in self.executors)
        )
        queue.takes_whole_inputs = queue.awaits_input and any(
            pool.count_calls(pool.executors) >= pool.plan.executor_count for pool in sources
        )

    def _request_markers(self) -> None:
        """Let the writers store each finished unit, so that the drain's deadline discards few."""
        for executor in self.executors:
            for task_id in executor.tasks.keys() - self._marked_ids:
                self.context.emit(SendToExecutor(executor.executor_id, MarkUnits(task_id)))
                self._marked_ids |= {task_id}

    def _update_run_ahead(self) -> None:
        context = self.context
        if self.monitor.is_measured and not (self.monitor.is_new or context.has_free_cores):
            self._cpu_bound_s = context.now_s
        may_run_ahead = context.now_s < self._cpu_bound_s + _CPU_BOUND_MEMORY_S
        for index in self.consumer_indexes:
            is_used = may_run_ahead and bool(context.stages[index].resources)
            max_bytes = is_used * _RUN_AHEAD_BYTES_PER_CORE * context.spec.cpu_count
            self.flow.queues[index].run_ahead_bytes = max_bytes

    def build_bounds(self) -> StageBounds:
        split_count, split_share = self.monitor.find_split()
        may_split = self.is_ending and not any(s.is_ordered for s in self.context.stages)
        # A stalled call is no computation that further executors could share.
        may_split &= not (self.detached or self.suspects)
        task_count = self.queue.row_count + self.count_calls(self.executors)
        return replace(
            super().build_bounds(),
            max_batch_rows=self._max_rows,
            task_count=task_count if may_split else math.inf,
            split_count=split_count,
            split_share=split_share,
            feeding_count=self._feeding_count,
        )

    def may_grant_block(self, executor: ExecutorState) -> bool:
        if not self._is_source:
            return super().may_grant_block(executor)
        if not super().may_grant_block(executor):
            self._backpressure_s = self.context.now_s
            return False
        has_room = self.has_output_room(executor.tasks.values(), self._surplus_level)
        is_surplus = not has_room and self._count_older_tasks(executor) >= self._primary_count
        if is_surplus and not any(self._is_check(t.segments[0]) for t in executor.tasks.values()):
            return False
        is_paused = executor.emitting_id in self.flow.find_paused_attempts(self.stage_index)
        if self.flow.host_selector.slot_count > 1:
            is_paused |= self.flow.is_host_full(executor.emitting_id, self.output_index - 1)
        return not is_paused and (executor.is_running or self._may_use_core())

    def record_task(self, executor: ExecutorState, task: RunTask, done: TaskDone) -> int:
        call_rows = super().record_task(executor, task, done)
        if self.split_index is not None:
            record_split_rows(self.context, self.split_index, done)
        next_rows = _SLOW_START_FACTOR * min(call_rows, self._slow_start_rows)
        self._slow_start_rows = min(self._max_rows, max(self._slow_start_rows, next_rows))
        return call_rows

    def _dispatch_task(self, executor: ExecutorState) -> None:
        if self.flow.expedited_ids and self._would_waste_timeout(executor):
            executor.retire()
            return
        task = self._take_task(executor, self.batch_rows)
        task.thread_count = self._compute_thread_count(executor) if self.is_model else 0
        if self._has_filter_or_flat_map:
            task.max_heap_bytes = self.compute_max_heap()
        if self.split_index is not None:
            running_count = sum([len(other.tasks) for other in self.executors])
            add_split_options(self.context, self.flow, self.split_index, task, running_count)
        self._send_task(executor, task, task.batch_rows)

    def _is_check(self, segment: Segment) -> bool:
        """Return whether `segment` is that of a replay which ends after its first rows.

        Before an ordered stage it does not count: its rows would wait there, and only take memory.
        """
        attempt = None if self.flow.reorder_queues else self.flow.attempts.get(segment.attempt_id)
        return bool(attempt and attempt.options and attempt.options.max_row_count)

    def _count_older_tasks(self, executor: ExecutorState) -> int:
        task_id = min(executor.tasks, default=0)  # Task ids count up.
        return sum([min(other.tasks) < task_id for other in self.executors if other.tasks])

    def _would_waste_timeout(self, executor: ExecutorState) -> bool:
        """Return whether the next input may hang again, and `executor` may be broken."""
        segment = next(iter(self.queue))
        attempt = self.flow.attempts.get(segment.attempt_id)
        if segment.path or executor.open_segment or not (attempt and attempt.options):
            return False
        # The status is sampled once per tick.
        failure_s = self.replacement.get_failure_time(executor.executor_id)
        return attempt.options.timeout_stage_index in range(
            self.stage_index, self.output_index
        ) and (
            executor.status.failed_attempt_id != NO_ATTEMPT
            or self.context.now_s < failure_s + 2 * TICK_INTERVAL_S
        )

    def _compute_thread_count(self, executor: ExecutorState) -> int:
        """Return the executor's part of the plan's threads, or 0 to leave them as they are."""
        executor_count = len(self.executors) if self.is_model else self.plan.executor_count
        thread_count, extra_count = divmod(self.plan.thread_count, executor_count)
        thread_count += executor.slot_index < extra_count
        return max(1, thread_count) if self.monitor.is_measured else 0

    def _may_run_task(self, executor: ExecutorState) -> bool:
        if executor.open_segment:
            return self.queue.has_ready_segment(executor.open_segment)
        return not executor.is_retiring and self._has_new_task() and self._may_start_task()

    def _has_new_task(self) -> bool:
        """Return whether an idle executor should start on queued rows, given a core."""
        if not self.queue.has_ready_segment(None):
            return False
        if self.is_throttled and not self.layout.slot_count:
            return False
        busy_count = self.count_calls(self.executors)
        if busy_count >= min(self.call_limit, self.plan.executor_count, self.input_call_limit):
            return False
        starts_inputs = self._is_source and not self.is_reordered
        if starts_inputs and self.flow.find_paused_attempts(self.stage_index):
            queues = [self.flow.reorder_queues.get(pool.stage_index) for pool in self.later_pools]
            is_awaited = any(queue is not None and queue.awaits_input for queue in queues)
            if not (is_awaited and busy_count < self._feeding_count):
                return False
        if self._awaits_queued_parts:
            return False
        if starts_inputs and self._is_check(next(iter(self.queue))):
            return True  # The running inputs may keep the next queue full for hours.
        # An input that is begun holds memory and cannot move, so a surplus executor waits longer.
        is_surplus = self._is_source and busy_count >= self._primary_count
        max_level = self._surplus_level if is_surplus else 1
        # A task whose first row takes longer than the next queue lasts must start before then.
        return self.has_output_room(max_level=max_level) or self.monitor.has_late_output

    def _may_start_task(self) -> bool:
        return self._may_use_core()

    def _may_use_core(self) -> bool:
        """Return whether one more executor may run: by the plan, or on an idle core."""
        running_count = sum([executor.is_running for executor in self.executors])
        is_planned = running_count < self.plan.running_count and not self.yields_to_peers
        return is_planned or self._has_idle_core()

    def _has_work_for_another(self, starting_count: int) -> bool:
        is_slow = self.monitor.meter.start_s > SLOW_START_S
        # Quick starters at most double, so that their heaps are known before memory is gone.
        max_count = self.plan.running_count if is_slow else len(self.executors) - starting_count
        return (
            starting_count < max_count
            and not any(executor.is_ready and executor.is_idle for executor in self.executors)
            and (is_slow or self.queue.row_count > starting_count * self.batch_rows)
            and bool(self.counters.output_rows or self.monitor.meter.running_heap.weight)
            and self._has_new_task()
            and self._may_start_task()
        )

    def _get_ending_rows(self) -> float:
        """Return a task's share of the worker's last rows, so that all executors end together."""
        has_others = self.context.has_peers or self.plan.executor_count > 1
        if not (self.context.is_out_of_inputs and has_others):
            return math.inf
        row_count = 0.0
        for pool in self.earlier_pools:
            if pool.executors:
                running_rows = sum([executor.task_rows for executor in pool.executors])
                row_count = (
                    row_count + pool.queue.row_count + running_rows / 2
                ) * pool.monitor.expansion
        row_count += self.queue.row_count
        share_rows = row_count / (1 + len(self.executors))
        cost = self.monitor.meter.call_cost
        min_s = compute_call_duration(cost.call_s, cost.call_s) if cost.call_s > TASK_S else 0.0
        if self.queue.remote_fill.rate > 1:  # Rows from peers may keep coming for long.
            min_s = compute_call_duration(cost.call_s + TASK_S, _ENDING_HORIZON_S)
        return max(share_rows, min_s / max(cost.row_s, 1e-9))
