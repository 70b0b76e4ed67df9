"""A coordinator drains its workers before it exits, but only during an upgrade."""

import pytest
from pyroaring import BitMap

from headrace.coordinator import events
from headrace.protocol.messages import control
from tests.support.coordinator_harness import start_cluster


def test_workers_keep_their_run_if_no_other_release_is_known():
    cluster = start_cluster(10, "a")

    cluster.send_event(events.TerminationRequested)

    assert not cluster.machine.is_draining
    assert not cluster.take_messages("a", control.LeaveRun)


@pytest.mark.parametrize("is_installed", [False, True])
def test_workers_commit_their_inputs_and_then_get_no_run(is_installed):
    cluster = start_cluster(10, "ab")
    positions = cluster.request_lease("a", 2)
    if not is_installed:
        cluster.connect_worker("waiting", release="other")

    cluster.send_event(events.TerminationRequested, is_installed)
    cluster.report_bundle("a", positions)
    for worker_id in "ab":
        assert cluster.machine.is_draining
        assert cluster.take_messages(worker_id, control.LeaveRun)
        cluster.take_messages(worker_id, control.StartRun)
        cluster.send_message(worker_id, control.Register(cluster.specs[worker_id], None, BitMap()))
        cluster.advance_time(2)

    assert not cluster.machine.is_draining
    assert cluster.table.outputs == BitMap(positions)
    assert not any(cluster.take_messages(worker_id, control.StartRun) for worker_id in "ab")
    assert cluster.get_status().state == "running"
