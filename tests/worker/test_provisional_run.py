"""Executors start before the coordinator has opened the manifest and table."""

from headrace.protocol.messages.control import Heartbeat, RequestLease, StartRun
from headrace.protocol.messages.job import StageSpec, TableTarget, WorkerSpec
from headrace.units import MIB
from headrace.worker.commands import SendToCoordinator, StartExecutor
from headrace.worker.events import Tick
from headrace.worker.state import WorkerState


def test_actual_run_keeps_the_executors_and_sends_the_deferred_messages():
    spec = WorkerSpec(worker_id="worker", address="worker", memory_bytes=512 * MIB, cpu_count=1)
    stages = [StageSpec(name=kind, kind=kind) for kind in ("fetch", "write")]
    provisional = StartRun("job", stages, b"", [TableTarget("/out", 0)], 0.0, "job")
    state = WorkerState(spec, provisional, first_id=1, now_s=0.0)
    assert list(map(type, state.handle_events([Tick(0, {})], 0.0))) == [StartExecutor] * 2

    run = StartRun("run", stages, b"", [TableTarget("/out", 1)], 0.0, "job")
    commands = state.handle_events([run, Tick(0, {})], 0.1)

    assert set(map(type, commands)) == {SendToCoordinator}
    messages = [(type(command.message), command.message.run_id) for command in commands]
    assert messages == [(RequestLease, "run"), (Heartbeat, "run")]
