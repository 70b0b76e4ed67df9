"""The pools of fetch and of async stages, whose executors have many calls in flight."""

import math
from abc import abstractmethod
from dataclasses import replace
from functools import cached_property
from itertools import takewhile

from headrace.protocol.messages.executor import (
    OpenCalls,
    QueryOpenCalls,
    RunTask,
    SetConcurrency,
    TaskDone,
)
from headrace.protocol.messages.segment import Segment
from headrace.units import MIB
from headrace.worker.commands import SendToExecutor
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.pool import MIN_DRAINING_LIMIT_BYTES, Pool
from headrace.worker.planning.limits import AimdLimit
from headrace.worker.planning.plan import INITIAL_CALL_COUNT
from headrace.worker.planning.profile import StageBounds

# Calls in flight per worker, if the user has set no limit.
_MAX_FETCH_CALLS = 2048
_MAX_ASYNC_CALLS = 256
# The share of a core above which the latency of an event loop rises.
_MAX_LOOP_LOAD = 0.7
# For a smaller object, a second request to its store costs more than its copies.
_MIN_DEFERRED_BYTES = 4 * MIB
# An async stage is taken to be throttled if more than this share of this many calls were repeated.
_THROTTLED_SHARE = 0.25
_THROTTLING_CALL_COUNT = 32
# About 1,000 threads. Further ones count as a leak, so that their number has a limit.
_MAX_HANGING_STACK_BYTES = 2048 * MIB
# A task that is older than this is asked which of its calls are left.
_QUERY_INTERVAL_S = 0.5
# Calls that do not fit restart all their inputs, so their limit rises only this often.
_MEMORY_PERIOD_S = 20.0


class ConcurrentPool(Pool):
    is_concurrent = True
    # When tasks are next queried, and the highest task id at the previous query.
    _next_query_s = 0.0
    _queried_id = 0

    @property
    @abstractmethod
    def _max_calls(self) -> float:
        """The most calls in flight that the user's limit, or else the default, allows."""

    @abstractmethod
    def get_call_count(self) -> int:
        """Return the calls that all executors together should have in flight."""

    @property
    def batch_rows(self) -> int:
        return self._compute_task_rows(self.get_call_count())

    def get_demand_rows(self) -> int:
        return self.batch_rows * self.has_output_room() if self.executors else 1

    def handle_tick(self, elapsed_s: float) -> None:
        super().handle_tick(elapsed_s)
        if self.context.now_s >= self._next_query_s:
            self._next_query_s = self.context.now_s + _QUERY_INTERVAL_S
            query = QueryOpenCalls(self._queried_id)
            for executor in self.executors:
                if next(iter(executor.tasks), math.inf) <= query.max_task_id:
                    self.context.emit(SendToExecutor(executor.executor_id, query))
                self._queried_id = max([self._queried_id, *executor.tasks])

    def record_open_calls(self, executor: ExecutorState, report: OpenCalls) -> None:
        """Free what a task holds for its finished rows, so that one slow call delays no others."""
        finished = executor.record_open_calls(report)
        self.flow.release_segments(finished)
        self.monitor.record_input(finished)
        self._count_finished_rows(finished)

    def _count_finished_rows(self, segments: list[Segment]) -> None:
        for segment in segments if self.flow.running_limits else ():
            if limits := self.flow.running_limits.get(segment.attempt_id):
                count = limits.finished_counts.get(self.stage_index, 0)
                limits.finished_counts[self.stage_index] = count + segment.row_count

    def build_bounds(self) -> StageBounds:
        bounds = super().build_bounds()
        # More event loops help only if those that exist are short of CPU time.
        is_saturated = self.monitor.meter.cpu_rate > _MAX_LOOP_LOAD * len(self.executors)
        max_count = min(bounds.max_executors, max(1, len(self.executors) + is_saturated))
        return replace(bounds, max_executors=max_count, max_calls=max(1, self._max_calls))

    def _compute_task_rows(self, call_count: int) -> int:
        return max(1, call_count // (4 * max(1, len(self.executors))))

    def _fill_executor(
        self, executor: ExecutorState, task_rows: int, max_rows: int, min_limit_bytes: int = 0
    ) -> None:
        """Give `executor` tasks of `task_rows` until it has `max_rows`, or its share of memory."""
        while (
            self.queue
            and executor.task_rows + task_rows <= max_rows
            and not (self.is_throttled or executor.is_retiring)
            and self.has_output_room()
            and executor.task_bytes
            < max(min_limit_bytes, self.flow.get_queue_limit(self.stage_index))
            and not self._meets_isolated_input(executor)
        ):
            self._send_task(executor, self._take_task(executor, task_rows), task_rows)

    def _meets_isolated_input(self, executor: ExecutorState) -> bool:
        """Return whether the next task must not run concurrently with those of `executor`."""
        if not (executor.tasks and (isolated := self.flow.isolated_positions)):
            return False
        segment = next(iter(self.queue))
        positions = executor.get_in_flight_attempts()
        for attempt_id in executor.list_stalled_calls():  # Each call has its own timeout.
            del positions[attempt_id]
        positions[segment.attempt_id] = segment.position
        return len(positions) > 1 and not isolated.isdisjoint(positions.values())

    def _count_working_rows(self, executor: ExecutorState) -> int:
        return min(self.get_call_count(), executor.task_rows)


class FetchPool(ConcurrentPool):
    runs_user_code = False

    @property
    def _max_calls(self) -> float:
        return min(_MAX_FETCH_CALLS, self.call_limit)

    @property
    def batch_rows(self) -> int:
        """Tasks do not shrink as the next queue fills, so that it is refilled in few steps."""
        indexes = self._list_consumers(self._table_mask)
        return self._compute_task_rows(min([self._compute_call_count(i, 0, 0) for i in indexes]))

    def get_call_count(self) -> int:
        queues = {i: self.flow.queues[i] for i in self._list_consumers(self._table_mask)}
        return min(
            [self._compute_call_count(i, q.row_count, q.size_bytes) for i, q in queues.items()]
        )

    def _compute_call_count(self, consumer_index: int, queued_rows: int, queued_bytes: int) -> int:
        window_rows = self.flow.queues[consumer_index].window_rows
        # As in TCP's slow start, each response allows one more call. So does each wait of 0.1 s.
        known_count = self.counters.output_rows + 10 * self.monitor.busy_s_by_stage[0]
        # The plan's calls cover the latency, and the others fill the next queue.
        call_count = self.plan.call_count + max(0.0, window_rows - queued_rows)
        # What is in flight has to fit in that queue soon, and can no longer move to a peer.
        free_bytes = 2 * self.flow.get_queue_limit(consumer_index) - queued_bytes
        fitting_count = max(1, free_bytes / max(1, self.monitor.meter.output_row_bytes))
        limits = (self._max_calls, self._max_rows, self.input_call_limit, fitting_count)
        return int(min(call_count, INITIAL_CALL_COUNT + known_count, *limits))

    def dispatch_tasks(self) -> None:
        if not (self.queue and self.has_output_room()):
            return
        executors = [executor for executor in self.executors if executor.is_ready]
        total_count = self.get_call_count()
        for index, executor in enumerate(executors):
            call_count = (total_count + index) // len(executors)
            # While the next queue is full, `call_count` is below `batch_rows`.
            canary_count = sum(1 for _ in takewhile(self.flow.is_canary, self.queue))
            self._fill_executor(executor, 1, min(call_count, executor.task_rows + canary_count))
            self._fill_executor(executor, self.batch_rows, call_count)

    def count_calls(self, executors: list[ExecutorState]) -> int:
        return sum([executor.task_rows for executor in executors])

    def _take_task(self, executor: ExecutorState, row_count: int) -> RunTask:
        task = super()._take_task(executor, row_count)
        index, *other_indexes = self._list_consumers(task.table_mask)
        # Each of several branches would read a deferred object.
        if not other_indexes and any(pool.stage_index == index for pool in self._pools):
            # An object that overfills the next queue would be in memory three times.
            limit_bytes = int(self.flow.get_queue_limit(index))
            task.max_object_bytes = max(_MIN_DEFERRED_BYTES, limit_bytes)
        return task


class AsyncPool(ConcurrentPool):
    # The successful calls since the last check for throttling, and those that needed a retry.
    _call_count = _repeated_call_count = 0
    # The unfinished ones among the first attempts under a lowered memory limit, or None before any.
    _awaited_ids: set[int] | None = None

    @property
    def _max_calls(self) -> float:
        return _MAX_ASYNC_CALLS if self.call_limit == math.inf else self.call_limit

    @cached_property
    def _memory_limit(self) -> AimdLimit:
        return AimdLimit()

    @property
    def max_fitting_calls(self) -> float:
        return min(self._max_calls, self._memory_limit.value)

    def limit_fitting_calls(self, call_count: int) -> None:
        self._memory_limit.decrease_limit(call_count, self.context.now_s, _MEMORY_PERIOD_S)
        self._awaited_ids = None

    def get_call_count(self) -> int:
        return int(min(self.max_fitting_calls, self._max_rows, self.input_call_limit))

    def handle_tick(self, elapsed_s: float) -> None:
        super().handle_tick(elapsed_s)
        if self._memory_limit.value < math.inf and self._has_finished_first_attempts():
            self._memory_limit.handle_tick(self.context.now_s)

    def _has_finished_first_attempts(self) -> bool:
        """Return whether the memory limit may rise, which can restart the inputs in flight."""
        attempt_ids = {key for e in self.executors for key in e.get_in_flight_attempts()}
        if self._awaited_ids is None:
            self._awaited_ids = attempt_ids or None
            return False
        self._awaited_ids &= attempt_ids
        return not self._awaited_ids

    def needs_executor(self) -> bool:
        """A retiring executor ends only with its last call, which may take several timeouts."""
        if not (
            self.executors and self._may_overlap and all(e.is_retiring for e in self.executors)
        ):
            return super().needs_executor()
        heap_bytes = max(max(e.ready_heap_bytes, e.warm_heap_bytes) for e in self.executors)
        fits_twice = 2 * heap_bytes <= self.compute_max_heap()
        has_room = fits_twice and len(self.executors) < self._executor_limit.value
        return has_room and bool(self.queue) and not self.is_throttled

    def measure_leak(self, executor: ExecutorState) -> int:
        """Untouched stacks are no leak: a new process would only start the same hanging threads."""
        stack_bytes = min(executor.sample.sparse_bytes, _MAX_HANGING_STACK_BYTES)
        sampled_bytes = executor.sample.heap_bytes - stack_bytes - executor.warm_heap_bytes
        return min(executor.leaked_bytes, sampled_bytes) if stack_bytes else executor.leaked_bytes

    @property
    def _may_overlap(self) -> bool:
        """Whether a retiring executor holds nothing but memory that its replacement needs."""
        return self.call_limit == math.inf and not self.layout.slot_count

    def dispatch_tasks(self) -> None:
        executors = [
            e for e in self.executors if e.is_ready and not (e.is_retiring and self._may_overlap)
        ]
        total_count = self.get_call_count()
        task_rows = self._compute_task_rows(total_count)
        min_limit_bytes = MIN_DRAINING_LIMIT_BYTES if self.flow.awaited_bytes else 0
        for index, executor in enumerate(executors):
            # A larger share waits until the other executors have confirmed smaller ones.
            free_count = total_count - self.count_calls([e for e in executors if e is not executor])
            call_count = max(0, min((total_count + index) // len(executors), free_count))
            if executor.call_limit != call_count and (call_count or executor.is_idle):
                executor.set_call_limit(call_count)
                self.context.emit(SendToExecutor(executor.executor_id, SetConcurrency(call_count)))
            # The rows beyond its calls are its backlog.
            self._fill_executor(executor, task_rows, 2 * call_count, min_limit_bytes)

    def may_grant_block(self, executor: ExecutorState) -> bool:
        """Its generators share their blocks, so they pause only if all of their inputs do."""
        paused_ids = self.flow.find_paused_attempts(self.stage_index)
        is_paused = paused_ids and all(
            item.attempt_id in paused_ids and not item.path for item in executor.list_segments()
        )
        return not is_paused and super().may_grant_block(executor)

    def count_calls(self, executors: list[ExecutorState]) -> int:
        return sum([max([e.call_limit, *e.unconfirmed_limits]) for e in executors])

    def record_task(self, executor: ExecutorState, task: RunTask, done: TaskDone) -> int:
        self._count_finished_rows(task.segments)
        self._call_count += done.call_count
        self._repeated_call_count += done.repeated_count
        if self._call_count >= _THROTTLING_CALL_COUNT:
            if self._repeated_call_count > _THROTTLED_SHARE * self._call_count:
                self._limit_rows(self.get_call_count() // 2)
            self._call_count = self._repeated_call_count = 0
        return super().record_task(executor, task, done)

    def _take_task(self, executor: ExecutorState, row_count: int) -> RunTask:
        task = super()._take_task(executor, row_count)
        if task.is_retry:
            attempts = (self.flow.attempts.get(segment.attempt_id) for segment in task.segments)
            task.row_barriers = {
                attempt.attempt_id: attempt.options.row_barriers
                for attempt in attempts
                if attempt and attempt.options and attempt.options.row_barriers
            }
        return task
