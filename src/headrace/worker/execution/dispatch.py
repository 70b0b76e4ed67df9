"""Turning queued segments into tasks."""

import math

from headrace.protocol.executor import RunTask, SetConcurrency
from headrace.protocol.segment import measure_segments
from headrace.units import MIB
from headrace.worker.commands import SendToExecutor
from headrace.worker.execution.admission import has_output_room, may_run_task
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.pool import Pool

# For a smaller object, a second request to its store costs more than its copies.
_MIN_DEFERRED_BYTES = 4 * MIB


def dispatch_tasks(pool: Pool, *, is_partial: bool = False) -> None:
    """Give out tasks. With `is_partial`, batches that are not full may take idle cores."""
    if pool.is_writer:
        _dispatch_writes(pool)
    elif pool.is_concurrent:
        _dispatch_calls(pool)
    elif pool.queue:
        for executor in pool.executors:
            if executor.is_ready and not executor.tasks:
                if may_run_task(pool, executor, is_partial=is_partial):
                    _dispatch_task(pool, executor)
                elif not (pool.is_reordered or pool.competitors or executor.is_retiring):
                    break
        if pool.is_batched:
            _prefetch_tasks(pool)


def _prefetch_tasks(pool: Pool) -> None:
    """Send the next batch during a call, if a core is free to stack it."""
    is_growing = pool.queue.batch_rows >= pool.slow_start_rows < pool.plan.batch_rows
    if pool.competitors or pool.is_throttled or is_growing or not pool.context.has_free_cores:
        return
    if len(pool.executors) < pool.plan.running_count or pool.call_limit < math.inf:
        return
    # Near the end, another executor or a peer may be free sooner.
    if pool.get_ending_rows() < min(pool.plan.batch_rows, pool.slow_start_rows):
        return
    for executor in pool.executors:
        if pool.queue.row_count < pool.queue.batch_rows:
            return
        if len(executor.tasks) == 1 and not executor.is_retiring:
            _dispatch_task(pool, executor)


def _dispatch_writes(pool: Pool) -> None:
    """The writer is never throttled: every other stage drains into it."""
    while pool.queue and (
        pool.queue.is_result_due
        or pool.pools[0].is_throttled
        or pool.is_ending
        or pool.flow.get_fill_level(pool.stage_index) >= 0.25
    ):
        writer = next((e for e in pool.executors if e.is_ready and len(e.tasks) < 2), None)
        if writer is None:
            return
        _dispatch_task(pool, writer)


def _dispatch_calls(pool: Pool) -> None:
    is_async = pool.stages[0].is_async
    if not (pool.queue or is_async):
        return
    executors = [executor for executor in pool.executors if executor.is_ready]
    total_count = pool.get_call_count()
    for index, executor in enumerate(executors):
        max_rows = call_count = (total_count + index) // len(executors)
        if is_async:
            # A larger share waits until the other executors have confirmed smaller ones.
            others = [other for other in executors if other is not executor]
            call_count = max(0, min(call_count, total_count - pool.count_calls(others)))
            max_rows = 2 * call_count  # The rows beyond its calls are its backlog.
            if executor.call_limit != call_count and (call_count or executor.is_idle):
                executor.unconfirmed_limits.append(executor.call_limit)
                executor.call_limit = call_count
                message = SetConcurrency(call_count)
                pool.context.emit(SendToExecutor(executor.executor_id, message))
        while (
            pool.queue
            and executor.task_rows + pool.batch_rows <= max_rows
            and executor.task_bytes < pool.get_max_call_bytes()
            and not (pool.is_throttled or executor.is_retiring)
            and has_output_room(pool)
            and not _meets_isolated_input(pool, executor)
        ):
            _dispatch_task(pool, executor)


def _meets_isolated_input(pool: Pool, executor: ExecutorState) -> bool:
    """Return whether the next task must not run concurrently with those of `executor`."""
    if not (executor.tasks and (isolated := pool.flow.isolated_positions)):
        return False
    segment = next(iter(pool.queue))
    positions = executor.get_in_flight_attempts() | {segment.attempt_id: segment.position}
    return len(positions) > 1 and not isolated.isdisjoint(positions.values())


def _dispatch_task(pool: Pool, executor: ExecutorState) -> None:
    queue, plan = pool.queue, pool.plan
    batch_rows = pool.batch_rows
    queue.batch_rows = batch_rows * pool.monitor.batches_per_task
    if queue.batch_rows > batch_rows:  # One executor must not take the last rows of all others.
        queue.batch_rows = max(batch_rows, int(min(queue.batch_rows, pool.get_ending_rows())))
    segments = queue.take_batch(
        queue.batch_rows,
        pool.get_max_task_bytes(),
        pool.flow.isolated_positions,
        executor.open_segment,
    )
    if segments[0].position in pool.unbatched_positions:
        batch_rows = 1
    task = RunTask(pool.context.generate_id(), segments, batch_rows)
    if expedited_ids := pool.flow.expedited_ids:
        task.is_retry = not expedited_ids.isdisjoint([segment.attempt_id for segment in segments])
    for stage in pool.stages if pool.context.transient_errors else ():
        if outages_s := pool.context.transient_errors.get(stage.name):
            task.transient_errors = (task.transient_errors or {}) | outages_s
    if pool.runs_user_code and (pool.is_batched or pool.is_model) and pool.monitor.is_measured:
        executor_count = len(pool.executors) if pool.is_model else plan.executor_count
        thread_count, extra_count = divmod(plan.thread_count, executor_count)
        task.thread_count = max(1, thread_count + (executor.slot_index < extra_count))
    if pool.stages[0].kind == "fetch" and any(
        p.stage_index == pool.output_index for p in pool.pools
    ):
        # An object that overfills the next queue would be in memory three times.
        limit_bytes = int(pool.flow.get_queue_limit(pool.output_index))
        task.max_object_bytes = max(_MIN_DEFERRED_BYTES, limit_bytes)
    executor.add_task(task)
    pool.context.emit(SendToExecutor(executor.executor_id, task))
    pool.record_delivery(executor, segments[-1])
    pool.monitor.record_dispatch(*measure_segments(segments))
    queue.consumer_count = len(pool.executors)
    queue.prefetched_count = sum([len(e.tasks) > 1 for e in pool.executors])
    if pool.dispatch_listener:
        pool.dispatch_listener(segments)
