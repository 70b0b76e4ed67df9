"""A worker's check computes no further rows while the file of its first ones is written."""

from headrace.protocol.messages import control, peer
from headrace.protocol.messages.executor import RunTask, TaskDone
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.segment import Segment
from tests.support.worker_driver import OWN_PEER, WorkerDriver

STAGES = [
    StageSpec(name="flat_map", kind="flat_map"),
    StageSpec(name="map", kind="map", resources={"model": 1}),
    StageSpec(name="write", kind="write"),
]
ATTEMPT_ID = 1


def transfer_segments(worker, stage_index, child_indexes):
    grant = worker.offer_rows(stage_index, 64 * len(child_indexes))
    segments = [Segment(ATTEMPT_ID, 0, "id", (2 * i,), 1, 0, 64) for i in child_indexes]
    transfer = peer.Transfer(grant.credit_id, segments, {ATTEMPT_ID: OWN_PEER})
    transfer.roles[ATTEMPT_ID] = "replay"
    transfer.options[ATTEMPT_ID] = control.AttemptOptions(max_row_count=1)
    worker.send_peer_message(transfer)
    worker.advance_time(0.2)


def test_no_stage_gets_rows_once_the_prefix_is_complete():
    worker = WorkerDriver(STAGES, ["map", "write"])
    transfer_segments(worker, 1, range(1, 50))
    started_tasks = worker.list_messages(RunTask)
    assert 0 < sum(len(task.segments) for task in started_tasks) < 49

    transfer_segments(worker, 2, [0])
    for task in started_tasks:
        worker.send_executor_message("map", TaskDone(task.task_id, 0.01, 1 << 20))
    transfer_segments(worker, 1, [50])

    later_tasks = worker.list_messages(RunTask)[len(started_tasks) :]
    assert not any(segment.path for task in later_tasks for segment in task.segments)
