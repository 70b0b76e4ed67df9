"""The second run of a replay needs executors that have had no task."""

import pytest
from pyroaring import BitMap

from headrace.protocol.messages import control
from headrace.protocol.messages.executor import RunTask
from headrace.protocol.messages.job import InputRecord, StageSpec
from headrace.worker import events
from tests.support.worker_driver import WorkerDriver


def run_fresh_replay(worker, position):
    """Return the id of the executor that has run the input at `position`."""
    task_count = len(worker.list_messages(RunTask))
    options = control.AttemptOptions(renewed_worker_ids=("own",))
    request = control.StartCanaries("run", position, BitMap([position]), "fresh_replay", options)
    worker.send_event(request)
    worker.send_event(control.GrantLease("run", [InputRecord(position, "input", "", b"")]))
    worker.advance_time(1)
    assert len(worker.list_messages(RunTask)) == task_count + 1
    executor_id = worker.executor_ids["map"]
    worker.finish_task("map")
    return executor_id


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_executors_are_renewed_once_for_the_replay_of_each_coordinator(has_reconnected):
    worker = WorkerDriver([StageSpec(name=kind, kind=kind) for kind in ("map", "write")], None)
    first_id = run_fresh_replay(worker, 0)

    if has_reconnected:
        worker.send_event(events.CoordinatorLost())
        worker.send_event(events.CoordinatorReconnected())

    assert (run_fresh_replay(worker, 1) != first_id) == has_reconnected
