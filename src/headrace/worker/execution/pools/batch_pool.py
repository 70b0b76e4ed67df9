"""The pool of a map_batches stage: full batches of few sizes, sent while the previous one runs."""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import cached_property

from headrace.protocol.messages.executor import BatchFailed, RunTask, TaskDone
from headrace.protocol.messages.segment import measure_segments
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.pool import Pool
from headrace.worker.execution.pools.row_pool import RowPool
from headrace.worker.planning.batches import round_batch_size
from headrace.worker.planning.profile import StageBounds
from headrace.worker.planning.stage_model import TASK_S

# The longest call that a batch is planned for.
_MAX_CALL_S = 30.0
# Invalid rows shrink a batch no further than to this multiple of the fixed cost of a call.
_MIN_BISECTED_CALL_FACTOR = 5
# A partial batch is rounded down only if the call for its remainder costs no more than this.
_MAX_EXTRA_CALL_S = 0.05
# As in `OrderProbe`.
_PROBE_INTERVAL_FACTOR = 8


class BatchPool(RowPool):
    is_batched = True
    _accepts_partial_batches = False
    # Until then all executors probe, because any of them could commit reordered rows.
    _is_order_checked = False
    # The executor that goes on probing. After its exit, others probe larger batches and rare tasks.
    _probing_executor: ExecutorState | None = None
    _probed_rows = _task_count = _next_probe_count = 0

    @cached_property
    def _resource_sharing_pools(self) -> list[Pool]:
        names = self.stages[0].resources.keys()
        return [
            pool
            for pool in self._pools
            if pool is not self and pool.is_batched and names & pool.stages[0].resources.keys()
        ]

    @property
    def _has_distinct_executors(self) -> bool:
        return bool(self._resource_sharing_pools)

    @contextmanager
    def accept_partial_batches(self) -> Iterator[None]:
        """Let batches that are not full take idle cores. Otherwise waiting costs them nothing."""
        self._accepts_partial_batches = True
        yield
        self._accepts_partial_batches = False

    def dispatch_tasks(self) -> None:
        super().dispatch_tasks()
        for executor in self.executors if self._may_prefetch() else ():
            if self.queue.row_count < self.queue.batch_rows:
                return
            is_closed = executor.is_retiring or executor.is_stalled or executor.reassigned_ids
            if len(executor.tasks) == 1 and not is_closed:
                self._dispatch_task(executor)

    def build_bounds(self) -> StageBounds:
        return replace(
            super().build_bounds(),
            is_batched=True,
            has_batch_size=bool(self.stages[0].batch_size),
            max_call_s=min(_MAX_CALL_S, self.stages[0].timeout_s / 4),
        )

    def may_grant_block(self, executor: ExecutorState) -> bool:
        # An executor that waited for credit would hold the slot that its consumer needs.
        return bool(self._resource_sharing_pools) or super().may_grant_block(executor)

    def record_task(self, executor: ExecutorState, task: RunTask, done: TaskDone) -> int:
        self._is_order_checked |= done.is_order_checked
        slow_start_rows = self._slow_start_rows
        call_rows = super().record_task(executor, task, done)
        # This call may show that a larger one gains nothing, and the order probe would repeat that.
        self.is_plan_stale |= self._slow_start_rows > slow_start_rows
        return call_rows

    def record_failed_batch(self, message: BatchFailed) -> None:
        """Halve the batches. For invalid rows, do so only while bisection costs more than calls."""
        cost = self.monitor.meter.call_cost
        min_call_s = _MIN_BISECTED_CALL_FACTOR * max(cost.call_s, TASK_S)
        row_count = message.row_count // 2
        if message.is_too_large or row_count * cost.row_s > min_call_s:
            self._limit_rows(row_count, message.duration_s)

    def _count_working_rows(self, executor: ExecutorState) -> int:
        return executor.status.row_count

    def _dispatch_task(self, executor: ExecutorState) -> None:
        batch_rows = row_count = self.batch_rows
        if (batch_count := self.monitor.batches_per_task) > 1:
            # One executor must not take the last rows of all others.
            row_count = max(batch_rows, int(min(batch_rows * batch_count, self._get_ending_rows())))
        full_rows = row_count
        is_call_cheap = self.monitor.meter.call_cost.call_s < _MAX_EXTRA_CALL_S
        if self.queue.row_count < batch_rows and is_call_cheap and not self.is_ending:
            row_count = round_batch_size(self.queue.row_count, batch_rows)
        while remainder := self.queue.split_segment(1 if self.is_suspect_next else row_count):
            self.context.ledger.arena.add_reference(remainder.block)
        task = self._take_task(executor, row_count)
        task.batch_rows = 1 if any(item.is_suspect for item in task.segments) else batch_rows
        task.thread_count = self._compute_thread_count(executor)
        task.skips_order_probe = not self._is_probe_due(executor, task)
        self._send_task(executor, task, full_rows)

    def _is_probe_due(self, executor: ExecutorState, task: RunTask) -> bool:
        """Return whether `executor` may probe. A replacement does not repeat the first probes."""
        self._task_count += 1
        row_count = min(task.batch_rows, measure_segments(task.segments)[0])
        if not self._is_order_checked:
            self._probing_executor = self.executors[0]
        elif self._probing_executor in self.executors:
            if executor is not self._probing_executor:
                return False
        elif row_count < 2 * self._probed_rows and self._task_count < self._next_probe_count:
            return False
        self._probed_rows = max(self._probed_rows, row_count)
        self._next_probe_count = _PROBE_INTERVAL_FACTOR * self._task_count
        return True

    def _may_run_task(self, executor: ExecutorState) -> bool:
        if not self._resource_sharing_pools:
            return super()._may_run_task(executor)
        occupants = [
            (pool.layout, other.slot_index)
            for pool in self._resource_sharing_pools
            for other in pool.executors
            if other.tasks and not other.is_stalled
        ]
        has_slot = self.layout.has_room(executor.slot_index, occupants)
        return has_slot and not executor.is_retiring and self._has_new_task()

    def _has_new_task(self) -> bool:
        is_eager = self._accepts_partial_batches or bool(self._resource_sharing_pools)
        return (is_eager or self._has_full_batch()) and super()._has_new_task()

    def _may_start_task(self) -> bool:
        if self._has_full_batch():
            return self._may_use_core()
        # Even a call that only waits for its device costs CPU time, which may be the limit.
        return self._has_idle_core(min_cores=0.0 if self.context.has_free_cores else 1.0)

    def _has_full_batch(self) -> bool:
        return (
            self.queue.row_count >= self.batch_rows * self.monitor.batches_per_task
            or self.flow.get_fill_level(self.stage_index) >= 0.5
        )

    def _may_prefetch(self) -> bool:
        """Return whether to send the next batch during a call. A core must be free to stack it."""
        plan, slow_start_rows = self.plan, self._slow_start_rows
        return (
            self.context.has_free_cores
            and self.queue.row_count >= self.queue.batch_rows
            and not (self._resource_sharing_pools or self.is_throttled)
            and not self.queue.batch_rows >= slow_start_rows < plan.batch_rows
            and len(self.executors) >= plan.running_count
            and self.call_limit == math.inf
            # Near the end, another executor or a peer may be free sooner.
            and self._get_ending_rows() >= 2 * min(plan.batch_rows, slow_start_rows)
        )
