"""The writer gets the finished rows of a failed attempt, and is told to store their parts."""

import pytest

from headrace.protocol.messages import peer
from headrace.protocol.messages.executor import AttemptsFailed, DiscardAttempts, RunTask
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.status_cell import ExecutorStatus
from headrace.worker import events
from tests.support.worker_driver import WorkerDriver

STAGES = [
    StageSpec(name="flat_map", kind="flat_map", is_splittable=True),
    StageSpec(name="map", kind="map", resources={"model": 1}),
    StageSpec(name="write", kind="write"),
]
ATTEMPT_ID = 1
FAILURE = Failure(stage="map", error_type="ValueError", message="")


@pytest.mark.parametrize("fault", ["error", "crash", "remote error"])
def test_first_discard_of_the_writer_stores_the_parts(fault):
    worker = WorkerDriver(STAGES, ["map", "write"])
    worker.transfer_rows(worker.offer_rows(1, 64), ATTEMPT_ID, 0, path=(2,))
    worker.transfer_rows(worker.offer_rows(2, 64), ATTEMPT_ID, 0, path=(0,))
    worker.advance_time(0.6 if fault == "remote error" else 0.1)

    if fault == "error":
        worker.send_executor_message("map", AttemptsFailed({ATTEMPT_ID: FAILURE}))
    elif fault == "crash":
        status = ExecutorStatus(step=1, activity=0, attempt_id=ATTEMPT_ID)
        worker.send_event(events.ExecutorExited(worker.executor_ids.pop("map"), -11, status))
    else:
        worker.send_peer_message(peer.SettleAttempts(attempt_ids=[ATTEMPT_ID], result=FAILURE))

    *_, task = worker.list_messages(RunTask)
    assert [segment.path for segment in task.segments] == [(0,)]
    later_messages = worker.messages[worker.messages.index(task) :]
    discards = [message for message in later_messages if isinstance(message, DiscardAttempts)]
    assert discards[0] == DiscardAttempts([ATTEMPT_ID], stores_parts=True)
