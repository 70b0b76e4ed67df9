"""A new executor is granted all the memory that it has before its first request."""

from headrace.protocol.messages import control
from headrace.protocol.messages.job import StageSpec, TableTarget, WorkerSpec
from headrace.units import MIB
from headrace.worker import events
from headrace.worker.commands import StartExecutor
from headrace.worker.state import WorkerState


def test_many_starts_at_once_keep_the_ledger_within_the_budget():
    inherited_bytes = 40 * MIB
    stages = [StageSpec(name=f"model-{index}", kind="map_batches") for index in range(24)]
    stages.append(StageSpec(name="write", kind="write"))
    spec = WorkerSpec(worker_id="a", address="a", memory_bytes=512 * MIB, cpu_count=32)
    run = control.StartRun("run", stages, b"", [TableTarget("/out", 1)], 0, "job")
    state = WorkerState(spec, run, first_id=1, now_s=0)

    commands = state.handle_events([events.Tick(0, {}, inherited_bytes=inherited_bytes)], 0)
    executor_ids = [item.executor_id for item in commands if isinstance(item, StartExecutor)]
    heaps = dict.fromkeys(executor_ids, inherited_bytes)
    state.handle_events([events.MemoryMeasured(0, 0, heaps)], 0)

    assert len(executor_ids) > 5
    assert state.ledger.used_bytes <= spec.memory_bytes
