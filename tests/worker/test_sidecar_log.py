"""Each file that an attempt has read reaches its writer once, however many there are."""

from headrace.protocol.messages.executor import RunTask
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.parts import encode_sidecar
from headrace.worker import events
from tests.support.worker_driver import WorkerDriver

STAGES = [StageSpec(name=kind, kind=kind) for kind in ("map", "write")]


def test_writer_gets_each_sidecar_with_the_next_rows():
    def write_rows(path, sidecars):
        worker.send_event(events.SidecarsRead([1], sidecars))
        worker.transfer_rows(worker.offer_rows(1, 64), 1, 0, path=path)
        worker.advance_time(0.6)
        task = worker.list_messages(RunTask)[-1]
        worker.finish_task("write")
        return task.sidecars

    worker = WorkerDriver(STAGES, ["write"])
    frames = b"".join(encode_sidecar(str(index), "old") for index in range(1000))
    labels = encode_sidecar("labels", "old")

    assert write_rows((0,), b"") is None
    assert write_rows((2,), frames) == {1: frames}
    assert write_rows((4,), frames + labels) == {1: labels}
    assert write_rows((6,), labels) is None
