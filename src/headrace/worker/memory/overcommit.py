"""Deciding which executors have their thread stacks and forks charged by use.

That frees memory without losing work, but those pages are then bounded only by sampling. So it is
done only for a request that would otherwise stall. See journal/resident-accounting.md.
"""

from headrace.memory.ledger import GROWTH_STEP_BYTES, compute_headroom
from headrace.units import MIB
from headrace.worker.commands import OvercommitExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.grants import GrantQueue
from headrace.worker.execution.pools.pool import Pool

# A new process touches about this much, so no executor is disturbed in order to gain less.
MIN_GAIN_BYTES = 8 * MIB


def overcommit_largest(context: RunContext, grants: GrantQueue, pools: list[Pool]) -> bool:
    """Overcommit the executor with the most sparse memory. Return False if none would gain."""
    executors = [e for pool in pools if pool.runs_user_code for e in pool.list_processes()]
    candidates = [e for e in executors if e.sample.sparse_bytes >= 2 * MIN_GAIN_BYTES]
    # The worker keeps the headroom free from the first overcommitted executor on.
    has_headroom = any(executor.is_overcommitted for executor in executors)
    cost_bytes = 0 if has_headroom else compute_headroom(context.ledger.budget_bytes)
    if sum(executor.sample.sparse_bytes for executor in candidates) < cost_bytes + MIN_GAIN_BYTES:
        return False
    executor = max(candidates, key=lambda executor: executor.sample.sparse_bytes)
    context.emit(OvercommitExecutor(executor.executor_id))
    charged_bytes = executor.sample.sparse_bytes - grants.shrink_sparse_requests(executor)
    heap_bytes = context.ledger.get_heap(executor.executor_id)
    executor.record_overcommit(max(GROWTH_STEP_BYTES, heap_bytes - max(0, charged_bytes)))
    return True
