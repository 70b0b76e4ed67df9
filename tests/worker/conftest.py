import pytest

from headrace.protocol.messages.control import StartRun
from headrace.protocol.messages.job import StageSpec, TableTarget, WorkerSpec
from headrace.units import MIB
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import Attempt, Dataflow
from headrace.worker.execution.pools.pool_set import PoolSet


@pytest.fixture
def pools():
    """Fetch, decode and write pools with one ready executor each, and the attempts 1 and 2."""
    spec = WorkerSpec(worker_id="worker", address="worker", memory_bytes=512 * MIB, cpu_count=1)
    stages = [
        StageSpec(name=kind, kind=kind, timeout_s=10) for kind in ("fetch", "flat_map", "write")
    ]
    run = StartRun("run", stages, b"", [TableTarget("/out", 1)], 0.0, "job")
    context = RunContext(spec, run, first_id=3, now_s=0.0)
    flow = Dataflow(context)
    for attempt_id in (1, 2):
        flow.add_attempt(Attempt(attempt_id, attempt_id, context.peer))
    pools = PoolSet(context, flow).pools
    for pool in pools:
        pool.add_executor().is_ready = True
    return pools
