"""Grouping a pipeline's stages into pools."""

from collections.abc import Callable

from headrace.protocol.job import StageSpec
from headrace.worker.context import RunContext
from headrace.worker.execution.dataflow import Dataflow
from headrace.worker.execution.elastic import ElasticPool
from headrace.worker.execution.fetch import FetchPool
from headrace.worker.execution.pool import Pool
from headrace.worker.execution.slot import SlotPool
from headrace.worker.execution.write import WRITE_BATCH_ROWS, WritePool


def build_pools(context: RunContext, flow: Dataflow) -> list[Pool]:
    """Return a pool for each stage that the worker can run.

    The pool of a row-wise stage also runs the row-wise stages that follow it on this worker. The
    pools of those stages stay empty unless a peer, which fuses differently, sends them rows.
    """
    stages, spec = context.stages, context.spec

    def is_fusible(stage: StageSpec) -> bool:
        is_row_wise = stage.kind in ("map", "flat_map", "filter")
        is_limited = stage.resources or stage.is_async or stage.max_concurrency
        return is_row_wise and not is_limited and spec.can_run(stage)

    pools: list[Pool] = []
    fed_indexes = {0}
    for index, stage in enumerate(stages):
        if not spec.can_run(stage):
            continue
        stop = index + 1
        is_in_order = index in flow.reorder_queues or all(
            earlier.kind != "flat_map" for earlier in stages[:index]
        )
        while (
            is_fusible(stage)
            and is_fusible(stages[stop])
            and (is_in_order or stop not in flow.reorder_queues)
        ):
            stop += 1
        pool = _select_pool_class(stage)(context, flow, range(index, stop))
        pool.pools = pools
        pools.append(pool)
        if index in fed_indexes:
            fed_indexes.add(stop)
            if isinstance(pool, ElasticPool):
                pool.is_fed_locally = True

    model_pools = [pool for pool in pools if isinstance(pool, SlotPool) and pool.is_batched]
    for pool in model_pools:
        names = pool.stages[0].resources.keys()
        pool.competitors = [
            other
            for other in model_pools
            if other is not pool and names & other.stages[0].resources.keys()
        ]
    flow.queues[-1].batch_rows = WRITE_BATCH_ROWS
    return pools


def _select_pool_class(stage: StageSpec) -> Callable[[RunContext, Dataflow, range], Pool]:
    if stage.kind == "fetch":
        return FetchPool
    if stage.kind == "write":
        return WritePool
    return SlotPool if stage.resources else ElasticPool
