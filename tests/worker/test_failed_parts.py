"""The writer gets the finished rows of a failed attempt, and is told to store their parts."""

import pytest

from headrace.protocol.messages import control, peer
from headrace.protocol.messages.executor import (
    AttemptsFailed,
    DiscardAttempts,
    RunTask,
    SetPartScope,
)
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import ExecutorStatus
from headrace.worker import events
from tests.support.worker_driver import OWN_PEER, WorkerDriver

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


@pytest.mark.parametrize("is_remote", [False, True])
def test_attempt_that_fails_on_probation_starts_the_comparison_of_its_workers(is_remote):
    """No part is stored before that comparison, so each attempt would start at the first part."""
    worker = WorkerDriver(STAGES, ["map", "write"])
    worker.send_event(control.AdmitWorker("run", control.Admission(True, frozenset(), 1, 7)))
    worker.transfer_rows(worker.offer_rows(1, 64), ATTEMPT_ID, 0, path=(2,))
    worker.transfer_rows(worker.offer_rows(2, 64), ATTEMPT_ID, 0, path=(0,))
    worker.advance_time(0.6)
    assert not worker.list_messages(control.ReportFirstRows)

    if is_remote:
        worker.send_peer_message(peer.SettleAttempts(attempt_ids=[ATTEMPT_ID], result=FAILURE))
    else:
        worker.send_executor_message("map", AttemptsFailed({ATTEMPT_ID: FAILURE}))

    [report] = worker.list_messages(control.ReportFirstRows)
    assert (report.position, report.producer_ids) == (0, {7})


@pytest.mark.parametrize(("row_count", "has_failed"), [(15, True), (16, False)])
def test_call_after_the_first_rows_of_a_replay_does_not_fail_it(row_count, has_failed):
    worker = WorkerDriver(STAGES, ["map", "write"])
    options = {ATTEMPT_ID: control.AttemptOptions(max_row_count=16)}
    for stage_index, path, count in [(1, (2,), 1), (2, (0,), row_count)]:
        credit_id = worker.offer_rows(stage_index, 64).credit_id
        segments = [Segment(ATTEMPT_ID, 0, "id", path, count, 0, 64)]
        writers, roles = {ATTEMPT_ID: OWN_PEER}, {ATTEMPT_ID: "replay"}
        worker.send_peer_message(
            peer.Transfer(credit_id, segments, writers, roles=roles, options=options)
        )
        worker.advance_time(0.1)

    worker.send_executor_message("map", AttemptsFailed({ATTEMPT_ID: FAILURE}))

    assert (ATTEMPT_ID in worker.get_peer_results()) == has_failed


def test_worker_without_peers_stores_no_part_before_the_coordinator_has_answered():
    worker = WorkerDriver(STAGES, ["map", "write"])
    worker.send_event(control.AdmitWorker("run", control.Admission(True, frozenset(), 1, 7)))
    worker.transfer_rows(worker.offer_rows(1, 64), ATTEMPT_ID, 0, path=(2,))
    worker.send_event(control.AssignPeers("run", [], OWN_PEER, False))
    worker.transfer_rows(worker.offer_rows(2, 64), ATTEMPT_ID, 0, path=(0,))
    worker.advance_time(3)
    assert not worker.list_messages(SetPartScope)[-1].may_store

    [report] = worker.list_messages(control.ReportFirstRows)
    worker.send_event(control.ResolveFirstRows("run", 0, ATTEMPT_ID, report.producer_ids))
    worker.advance_time(0.1)

    assert worker.list_messages(SetPartScope)[-1].may_store
