"""When an executor may start, take a task or go on with its output.

The plan's `running_count` executors run whenever they have rows and output credit. Further ones,
up to its `executor_count`, run while a core is idle, so that no core is lost to an error of the
plan or to the variance between inputs.
"""

from collections.abc import Iterable
from itertools import chain, islice

from headrace.protocol.executor import RunTask
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.pool import Pool
from headrace.worker.planning.batches import MAX_BATCH_ROWS
from headrace.worker.planning.stage_model import SLOW_START_S


def needs_executor(pool: Pool, *, is_partial: bool = False) -> bool:
    executors, plan = pool.executors, pool.plan
    if not executors:
        is_first = pool.expects_rows and not pool.has_started
        return pool.is_writer or ((is_first or bool(pool.queue)) and not pool.is_throttled)
    if len(executors) >= min(plan.executor_count, pool.backoff_limit) or pool.pools[0].is_throttled:
        return False
    starting = [executor for executor in executors if not executor.is_ready]
    is_slow = pool.monitor.meter.start_s > SLOW_START_S
    if pool.layout.slot_count or (is_slow and not pool.monitor.is_measured):
        is_needed = pool.expects_rows or bool(pool.queue)
    elif pool.is_concurrent:
        is_needed = bool(pool.queue) and not starting and _has_idle_core(pool)
    else:
        # Quick starters at most double, so that their heaps are known before memory is gone.
        is_needed = (
            len(starting) < (plan.running_count if is_slow else len(executors) - len(starting))
            and not any(executor.is_ready and executor.is_idle for executor in executors)
            and (is_slow or pool.queue.row_count > len(starting) * pool.batch_rows)
            and bool(pool.counters.output_rows or pool.monitor.meter.running_heap.weight)
            and _has_new_task(pool)
            and (_has_full_batch(pool) or (is_partial and _has_idle_core(pool)))
            and _may_use_core(pool)
        )
    if not is_needed:
        return False
    ledger, heap_bytes = pool.context.ledger, pool.monitor.profile.heap_bytes
    if is_slow or not pool.counters.batch_count:
        heap_bytes = pool.peak_heap_bytes
    awaited_bytes = sum(max(0, heap_bytes - ledger.get_heap(e.executor_id)) for e in starting)
    reserve_bytes = max(0, pool.start_reserve_bytes - ledger.library_reserve_bytes)
    return ledger.available_bytes > heap_bytes + awaited_bytes + reserve_bytes


def may_grant_block(pool: Pool, executor: ExecutorState) -> bool:
    # An executor that waited for credit would hold the slot that its consumer needs.
    if not (pool.competitors or has_output_room(pool, executor.tasks.values())):
        return False
    if not _leaves_room_downstream(pool, executor.requested_block_bytes or 0):
        return False
    if not pool.is_source:
        return True
    is_paused = executor.emitting_id in pool.flow.find_paused_attempts(pool.stage_index)
    return not is_paused and (executor.is_running or _may_use_core(pool))


def may_run_task(pool: Pool, executor: ExecutorState, *, is_partial: bool) -> bool:
    if executor.open_segment:
        return pool.queue.has_ready_segment(executor.open_segment)
    if executor.is_retiring or not _has_new_task(pool):
        return False
    if pool.competitors:
        occupants = [
            (sibling.layout, other.slot_index)
            for sibling in pool.competitors
            for other in sibling.executors
            if other.tasks
        ]
        return pool.layout.has_room(executor.slot_index, occupants)
    # While all cores are busy, a batch loses nothing by waiting until it is full.
    return _may_use_core(pool) if _has_full_batch(pool) else is_partial and _has_idle_core(pool)


def get_demand_rows(pool: Pool) -> int:
    """Return how many rows must be queued or on their way so that no executor idles."""
    if pool.is_writer:
        return 4 * MAX_BATCH_ROWS
    if not pool.executors:
        return 1
    if pool.is_batched or pool.layout.slot_count:
        return pool.queue.compute_refill_rows(sum(e.is_ready for e in pool.executors))
    may_start = pool.is_concurrent or _may_use_core(pool)
    return pool.batch_rows if may_start and has_output_room(pool) else 0


def has_output_room(pool: Pool, tasks: Iterable[RunTask] = ()) -> bool:
    return _get_output_level(pool, tasks) < 1


def _get_output_level(pool: Pool, tasks: Iterable[RunTask] = ()) -> float:
    """An expedited input that is next in the queue, or in `tasks`, waits only for memory."""
    is_urgent = bool(expedited_ids := pool.flow.expedited_ids) and any(
        segment.attempt_id in expedited_ids and not segment.path
        for segment in chain(islice(pool.queue, 1), *(task.segments for task in tasks))
    )
    return pool.flow.get_fill_level(pool.target_index, is_urgent=is_urgent)


def _has_new_task(pool: Pool) -> bool:
    """Return whether an idle executor should start on queued rows, given a core."""
    if not pool.queue.has_ready_segment(None):
        return False
    if pool.count_busy() >= min(pool.call_limit, pool.plan.executor_count):
        return False
    starts_inputs = pool.is_source and not pool.is_reordered
    if starts_inputs and pool.flow.find_paused_attempts(pool.stage_index):
        return False
    # An input that is begun holds memory and cannot move, so a surplus executor waits longer.
    is_surplus = pool.is_source and pool.count_busy() >= pool.plan.running_count
    max_level = 0.5 if is_surplus and not pool.context.is_out_of_inputs else 1
    # A task whose first row takes longer than the next queue lasts must start before then.
    return (pool.layout.slot_count is not None or not pool.is_throttled) and (
        _get_output_level(pool) < max_level or pool.monitor.has_late_output
    )


def _has_full_batch(pool: Pool) -> bool:
    return (
        not pool.is_batched
        or pool.queue.row_count >= pool.batch_rows * pool.monitor.batches_per_task
        or pool.flow.get_fill_level(pool.stage_index) >= 0.5
    )


def _may_use_core(pool: Pool) -> bool:
    """Return whether one more executor may run: by the plan, or on an idle core."""
    running_count = sum([executor.is_running for executor in pool.executors])
    is_planned = running_count < pool.plan.running_count and not pool.yields_to_peers
    return is_planned or _has_idle_core(pool)


def _has_idle_core(pool: Pool) -> bool:
    busy_cores = sum(
        sibling.plan.cores_per_executor
        * sum([executor.is_running for executor in sibling.executors])
        for sibling in pool.pools
        if sibling.runs_user_code and not sibling.is_concurrent
    )
    return busy_cores + pool.plan.cores_per_executor < pool.context.spec.cpu_count + 0.5


def _leaves_room_downstream(pool: Pool, size_bytes: int) -> bool:
    """Return whether later stages that are freeing memory could still get their next block."""
    downstream_bytes = sum(
        sibling.monitor.meter.output_row_bytes
        for sibling in pool.pools
        if sibling.stage_index > pool.stage_index and any(e.is_working for e in sibling.executors)
    )
    remaining_bytes = pool.context.ledger.available_bytes - size_bytes
    # A block that does not fit at all must become a waiting request, which the reclaimer serves.
    return remaining_bytes < 0 or remaining_bytes >= downstream_bytes
