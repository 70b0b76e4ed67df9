"""A worker starts replays in the order of their arrival."""

from headrace.protocol.messages import peer
from headrace.protocol.messages.executor import RunTask, TaskDone
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.segment import Segment
from tests.support.worker_driver import OWN_PEER, WorkerDriver

STAGES = [
    StageSpec(name="fetch", kind="map"),
    StageSpec(name="map", kind="map", resources={"model": 1}),
    StageSpec(name="write", kind="write"),
]


def test_later_replay_does_not_overtake_a_queued_one():
    worker, attempt_ids = WorkerDriver(STAGES, ["map", "write"]), list(range(1, 7))
    for key in attempt_ids:
        credit_id = worker.offer_rows(1, 64).credit_id
        segments = [Segment(key, key, "id", (), 1, 0, 64)]
        transfer = peer.Transfer(credit_id, segments, {key: OWN_PEER}, roles={key: "replay"})
        worker.send_peer_message(transfer)
        worker.advance_time(0.1)

    def list_started_ids():
        tasks = worker.list_messages(RunTask)
        return [segment.attempt_id for task in tasks for segment in task.segments]

    for index in range(len(attempt_ids)):
        if len(list_started_ids()) < len(attempt_ids):
            task_id = worker.list_messages(RunTask)[index].task_id
            worker.send_executor_message("map", TaskDone(task_id, 0.01, 0))
            worker.advance_time(0.1)

    assert list_started_ids() == attempt_ids
