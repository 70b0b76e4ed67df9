"""A new coordinator gets the replays that its predecessor has started."""

import pytest
from pyroaring import BitMap

from headrace.protocol.messages import control
from headrace.protocol.messages.executor import BundleWritten, EmitBlock, RunTask
from headrace.protocol.messages.job import InputRecord, StageSpec
from headrace.protocol.messages.outcome import Bundle, OutputFiles
from headrace.protocol.messages.segment import Segment
from headrace.worker import events
from tests.support.worker_driver import WorkerDriver


def request_replay(worker, group_id):
    worker.send_event(control.StartCanaries("run", group_id, BitMap([7]), "replay"))
    worker.send_event(control.GrantLease("run", [InputRecord(7, "input", "", b"")]))


def finish_replay(worker):
    attempt_id = worker.list_messages(RunTask)[0].segments[0].attempt_id
    output = Segment(attempt_id, 7, "input", (), 0, 0, 0)
    worker.send_executor_message("map", EmitBlock([output], returns_block=False))
    worker.advance_time(1)
    bundle = Bundle(
        bundle_id="", positions=BitMap([7]), packed_input_ids=b"", files=[], schema=None
    )
    worker.send_executor_message("write", BundleWritten(bundle, [attempt_id], is_replay=True))


@pytest.mark.parametrize("is_finished", [False, True])
def test_replay_runs_once_for_two_coordinators(is_finished):
    worker = WorkerDriver([StageSpec(name=kind, kind=kind) for kind in ("map", "write")], None)
    request_replay(worker, group_id=1)
    worker.send_event(events.CoordinatorLost())
    worker.send_event(events.CoordinatorReconnected())

    if is_finished:
        finish_replay(worker)
    request_replay(worker, group_id=2)
    if not is_finished:
        finish_replay(worker)

    expected_report = control.ReportCanaries("run", 2, {7: OutputFiles(None, ())})
    assert worker.list_messages(control.ReportCanaries) == [expected_report]
    assert not worker.state.has_attempts
    assert not worker.list_messages(control.ReportBundle)
