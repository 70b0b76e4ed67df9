from pyroaring import BitMap

from headrace.protocol.messages import control
from headrace.protocol.messages.job import InputRecord, StageSpec, TableTarget, WorkerSpec
from headrace.units import MIB
from headrace.worker.commands import WriteArena
from headrace.worker.state import WorkerState


def test_replay_starts_on_a_worker_that_is_at_its_attempt_limit():
    spec = WorkerSpec(worker_id="w", address="w", memory_bytes=512 * MIB, cpu_count=1)
    stages = [StageSpec(name=kind, kind=kind) for kind in ("map", "write")]
    run = control.StartRun("run", stages, b"", [TableTarget("/out", 1)], 0, "job")
    state = WorkerState(spec, run, first_id=1, now_s=0)
    state.handle_events([control.AssignPeers("run", [], control.Peer("w", "w"), False)], 0)
    state._context.max_attempt_count = 0

    def count_starts(message):
        lease = control.GrantLease("run", [InputRecord(message.positions[0], "input", "", b"")])
        return sum(isinstance(c, WriteArena) for c in state.handle_events([message, lease], 0))

    assert [count_starts(control.ExpediteInputs("run", BitMap([i]))) for i in (0, 1)] == [1, 0]
    assert count_starts(control.StartCanaries("run", 0, BitMap([2]), "replay")) == 1
