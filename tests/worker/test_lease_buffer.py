"""An owner tells the coordinator about every input that it gives up because of a peer."""

import pytest
from pyroaring import BitMap

from headrace.protocol.messages import control, executor, peer
from headrace.protocol.messages.job import InputRecord, StageSpec, TableTarget, WorkerSpec
from headrace.protocol.messages.segment import Segment
from headrace.units import MIB
from headrace.worker import commands, events
from headrace.worker.execution.attempts.lease_buffer import _order_inputs
from headrace.worker.state import WorkerState

WRITER = control.Peer("writer", "writer")
LINK_ID = 1


def find_message(issued, message_type):
    messages = [getattr(command, "message", command) for command in issued]
    return next((message for message in messages if isinstance(message, message_type)), None)


def send_input_to_writer():
    """Return an owner that has sent the output of position 7 to `WRITER`, and the attempt id."""
    spec = WorkerSpec(
        worker_id="owner",
        address="owner",
        memory_bytes=512 * MIB,
        cpu_count=1,
        stage_names=["keep"],
    )
    stages = [StageSpec(name="keep", kind="filter"), StageSpec(name="write", kind="write")]
    run = control.StartRun("run", stages, b"", [TableTarget("/out", 1)], 0.0, "job")
    state = WorkerState(spec, run, first_id=1, now_s=0.0)

    def exchange_events(batch, expected_type):
        return find_message(state.handle_events(batch, 0.0), expected_type)

    lease = control.GrantLease("run", [InputRecord(7, "input", "", b"")])
    assignment = control.AssignPeers("run", [], WRITER, False)
    executor_id = exchange_events([assignment, lease], commands.StartExecutor).executor_id
    ready = events.ExecutorMessageReceived(executor_id, executor.Ready(MIB))
    attempt_id = exchange_events([ready], executor.RunTask).segments[0].attempt_id
    output = executor.EmitBlock([Segment(attempt_id, 7, "input", (), 0, 0, 0)], False)
    batch = [
        events.LinkOpened(LINK_ID, None),
        events.PeerMessageReceived(LINK_ID, peer.Hello("run", WRITER, frozenset([1]))),
        events.ExecutorMessageReceived(executor_id, output),
    ]
    grant = peer.GrantCredit(exchange_events(batch, peer.RequestCredit), 1, 1)
    assert exchange_events([events.PeerMessageReceived(LINK_ID, grant)], peer.Transfer)
    return state, attempt_id


def test_lost_link_returns_its_inputs_and_names_the_peer():
    state, _ = send_input_to_writer()
    issued = state.handle_events([events.LinkClosed(LINK_ID)], 0.0)
    expected = control.ReturnInputs("run", BitMap([7]), lost_worker_id="writer")
    assert find_message(issued, control.ReturnInputs) == expected


def test_input_that_a_peer_restarts_is_reported():
    state, attempt_id = send_input_to_writer()
    result = events.PeerMessageReceived(LINK_ID, peer.SettleAttempts([attempt_id], "retry"))
    issued = state.handle_events([result], 0.0)
    report = find_message(issued, control.ReportRestarts)
    assert (report.run_id, report.input_count, list(report.input_ids)) == ("run", 1, [7])


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_verdict_that_may_rest_on_an_earlier_coordinator_returns_the_lease(has_reconnected):
    state, attempt_id = send_input_to_writer()
    if has_reconnected:
        state.handle_events([events.CoordinatorReconnected()], 0.0)
    result = events.PeerMessageReceived(LINK_ID, peer.SettleAttempts([attempt_id], "done"))
    expected = control.ReturnInputs("run", BitMap([7]))
    assert find_message(state.handle_events([result], 0.0), control.ReturnInputs) == expected


def test_starting_an_input_that_was_listed_as_waiting_sends_a_heartbeat():
    spec = WorkerSpec(worker_id="owner", address="owner", memory_bytes=512 * MIB, cpu_count=1)
    stages = [StageSpec(name="keep", kind="filter"), StageSpec(name="write", kind="write")]
    run = control.StartRun("run", stages, b"", [TableTarget("/out", 1)], 0.0, "job")
    state = WorkerState(spec, run, first_id=1, now_s=0.0)
    lease = control.GrantLease("run", [InputRecord(i, str(i), "", b"") for i in range(100)])
    issued = state.handle_events([lease, events.Tick(0, {})], 0.0)
    assert 99 in find_message(issued, control.Heartbeat).waiting_positions

    batch = [
        control.CancelInputs("run", BitMap(range(99))),
        control.AssignPeers("run", [], WRITER, False),
    ]
    issued = state.handle_events(batch, 0.0)

    assert find_message(issued, commands.WriteArena)
    assert not find_message(issued, control.Heartbeat).waiting_positions


def test_large_inputs_of_a_lease_start_first_and_small_ones_keep_their_order():
    sizes = [1, 2, 5000, 3, 9000, 1]
    records = [InputRecord(i, str(i), "", b"", size_bytes=size) for i, size in enumerate(sizes)]

    assert [record.position for record in _order_inputs(records)] == [4, 2, 0, 1, 3, 5]


@pytest.mark.parametrize(("missing_count", "expected_row"), [(0, b"small"), (1, b"large")])
def test_only_a_short_lease_overtakes_smaller_unstarted_inputs(missing_count, expected_row):
    spec = WorkerSpec(worker_id="owner", address="owner", memory_bytes=512 * MIB, cpu_count=1)
    stages = [StageSpec(name="keep", kind="filter"), StageSpec(name="write", kind="write")]
    run = control.StartRun("run", stages, b"", [TableTarget("/out", 1)], 0.0, "job")
    state = WorkerState(spec, run, first_id=1, now_s=0.0)
    small_lease = control.GrantLease("run", [InputRecord(0, "0", "", b"small", size_bytes=10)])
    request = find_message(state.handle_events([small_lease], 0.0), control.RequestLease)
    positions = range(1, 1 + request.count - missing_count)
    records = [InputRecord(i, str(i), "", b"large", size_bytes=100) for i in positions]

    batch = [control.GrantLease("run", records), control.AssignPeers("run", [], WRITER, False)]
    issued = state.handle_events(batch, 0.0)

    assert expected_row in find_message(issued, commands.WriteArena).data
