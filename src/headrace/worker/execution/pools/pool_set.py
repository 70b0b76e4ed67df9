"""A worker's pools, and the plan that they share."""

import math
from dataclasses import replace

from headrace.protocol.messages.executor import MAX_OVERLAP_SHARE
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.reports import PlanGains
from headrace.units import GIB
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.pools.batch_pool import BatchPool
from headrace.worker.execution.pools.concurrent_pools import AsyncPool, FetchPool
from headrace.worker.execution.pools.pool import Pool
from headrace.worker.execution.pools.row_pool import RowPool
from headrace.worker.execution.pools.write_pool import WritePool
from headrace.worker.planning.batches import MAX_BATCH_ROWS
from headrace.worker.planning.plan import Plan, StagePlan, WorkerLimits, compute_plan
from headrace.worker.planning.profile import StageBounds, StageProfile

# A job is expected to last as long again as it has run, and at least this long.
_MIN_HORIZON_S = 20.0
# A plan takes up to 2 ms where memory is short, and the gains take one plan each.
_STEADY_INTERVAL_S = 0.45
_GAINS_INTERVAL_S = 3.0
# A producer's rate is overstated while its queue fills.
_NEW_PROFILE_UNCERTAINTY = 1.0


class PoolSet:
    def __init__(self, context: RunContext, flow: Dataflow) -> None:
        self._context = context
        self._flow = flow
        self.pools = _build_pools(context, flow)
        self.plan = Plan((StagePlan(),) * len(self.pools))
        self._profiles: list[StageProfile] = []
        self._bounds: list[StageBounds] = []
        self._elapsed_s = 0.0
        self._gains: PlanGains | None = None
        self._gains_expiry_s = -math.inf

    def update_plan(self, elapsed_s: float) -> None:
        context = self._context
        self._elapsed_s += elapsed_s
        for pool in self.pools:
            pool.handle_tick(elapsed_s)
        is_changing = context.is_out_of_inputs or any(pool.is_plan_changing for pool in self.pools)
        is_due = is_changing or self._elapsed_s > _STEADY_INTERVAL_S or not self._profiles
        if self.pools and is_due:
            self._replace_plan()

    def replace_stale_plan(self) -> None:
        if any(pool.is_plan_stale for pool in self.pools):
            self._replace_plan()

    def compute_supply_rate(self, stage_index: int) -> float:
        """Return the rows per second for a stage that could be made beyond those used here."""
        producer = next((pool for pool in self.pools if stage_index in pool.consumer_indexes), None)
        if producer is None:
            return 0.0
        idle_share = max(0.0, self.plan.idle_cores) / self._context.spec.cpu_count
        spare_rate = producer.plan.spare_rate * producer.monitor.expansion * idle_share
        return spare_rate + self._flow.queues[stage_index].remote_drain.rate

    def get_gains(self) -> PlanGains | None:
        """Return what one more core, GiB or slot would gain, once all stages are measured."""
        if self._gains is None or self._context.now_s > self._gains_expiry_s:
            self._gains = self._compute_gains()
            self._gains_expiry_s = self._context.now_s + _GAINS_INTERVAL_S
        return self._gains

    def _replace_plan(self) -> None:
        self._elapsed_s = 0.0
        self._profiles = [self._update_profile(pool) for pool in self.pools]
        self._bounds = [pool.build_bounds() for pool in self.pools]
        self.plan = compute_plan(self._profiles, self._bounds, self._build_limits(), self.plan)
        self._context.has_free_cores = not self.plan.is_cpu_bound
        self._flow.planned_heap_bytes = int(self.plan.heap_bytes) + self._measure_unplanned_bytes()
        for pool, stage_plan in zip(self.pools, self.plan.stages, strict=True):
            pool.set_plan(stage_plan)

    def _update_profile(self, pool: Pool) -> StageProfile:
        awaits_rows = bool(pool.queue or pool.expects_rows)
        profile = pool.monitor.update_profile(is_used=awaits_rows or bool(pool.executors))
        is_idle = not awaits_rows and all(executor.is_idle for executor in pool.executors)
        if profile.row_rate is None and ((is_idle and pool.is_ending) or self._is_bypassed(pool)):
            # This worker only runs other stages, on rows from its peers or for other tables.
            return replace(profile, row_rate=0.0)
        return profile

    def _is_bypassed(self, pool: Pool) -> bool:
        """Return whether a stage is loaded and has no rows, while another branch is running."""
        return (
            not pool.queue
            and all(executor.is_ready and executor.is_idle for executor in pool.executors)
            and any(sibling.monitor.is_measured for sibling in pool.sibling_pools)
        )

    def _compute_gains(self) -> PlanGains | None:
        if not self._profiles or any(profile.row_rate is None for profile in self._profiles):
            return None
        plan, limits = self.plan, self._build_limits()

        def compute_gain(limits: WorkerLimits, resource: str = "") -> float:
            bounds = [
                replace(
                    item, max_executors=item.max_executors + (resource in pool.stages[0].resources)
                )
                for item, pool in zip(self._bounds, self.pools, strict=True)
            ]
            return max(
                0.0, compute_plan(self._profiles, bounds, limits, plan).speedup / plan.speedup - 1
            )

        names = {name for pool in self.pools for name in pool.stages[0].resources}
        pool = self.pools[plan.limiting_index]
        busy_s = pool.monitor.busy_s_by_stage
        return PlanGains(
            per_core=compute_gain(replace(limits, core_count=limits.core_count + 1)),
            per_gib=compute_gain(replace(limits, memory_bytes=limits.memory_bytes + GIB)),
            per_slot={name: compute_gain(limits, name) for name in sorted(names)},
            limiting_stage=pool.stage_index + busy_s.index(max(busy_s)),
            idle_cores=plan.idle_cores,
        )

    def _measure_unplanned_bytes(self) -> int:
        return sum([pool.measure_unplanned_bytes() for pool in self.pools])

    def _build_limits(self) -> WorkerLimits:
        context = self._context
        overlap_bytes = 0.95 * MAX_OVERLAP_SHARE * context.spec.memory_bytes
        is_loading = any(
            pool.is_model and sum(not e.is_ready for e in pool.executors) > 1 for pool in self.pools
        )
        limits = WorkerLimits(
            core_count=context.spec.cpu_count,
            memory_bytes=context.ledger.capacity_bytes
            - self._measure_unplanned_bytes()
            - context.ledger.library_reserve_bytes * is_loading,
            horizon_s=max(_MIN_HORIZON_S, context.now_s - context.job_start_s),
            overlap_bytes=overlap_bytes if context.has_free_cores else math.inf,
        )
        is_new = any(pool.monitor.is_new for pool in self.pools)
        return replace(limits, uncertainty=_NEW_PROFILE_UNCERTAINTY) if is_new else limits


def _select_pool_class(stage: StageSpec) -> type[Pool]:
    classes: dict[str, type[Pool]] = {
        "fetch": FetchPool,
        "map_batches": BatchPool,
        "write": WritePool,
    }
    return classes.get(stage.kind, AsyncPool if stage.is_async else RowPool)


def _build_pools(context: RunContext, flow: Dataflow) -> list[Pool]:
    """Return a pool for each stage that the worker can run.

    The pool of a row-wise stage also runs the row-wise stages that follow it on this worker, up to
    a fork. The pools of those stages stay empty unless the plan splits them off, or a peer sends
    them rows.
    """
    stages, spec, tree = context.stages, context.spec, context.tree

    def is_fusible(stage: StageSpec) -> bool:
        return stage.is_fusible and spec.can_run(stage)

    pools: list[Pool] = []
    fed_indexes = {0}
    for index, stage in enumerate(stages):
        if not spec.can_run(stage):
            continue
        stop = index + 1
        is_in_order = index in flow.reorder_queues or not tree.is_expanded(index)
        while (
            is_fusible(stage)
            and tree.list_children(stop - 1) == [stop]
            and is_fusible(stages[stop])
            and (is_in_order or stop not in flow.reorder_queues)
        ):
            stop += 1
        pool = _select_pool_class(stage)(context, flow, pools, range(index, stop))
        pools.append(pool)
        if index in fed_indexes:
            fed_indexes.update(pool.consumer_indexes)
            pool.is_supplied = True
    flow.queues[-1].set_consumers(MAX_BATCH_ROWS, 1)
    return pools
