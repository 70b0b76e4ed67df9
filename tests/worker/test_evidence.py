"""What a worker reports about an input whose executor has crashed or has filled the budget."""

import pytest
from pyroaring import BitMap

from headrace.protocol import control
from headrace.protocol.executor import Ready, RunTask
from headrace.protocol.job import InputRecord, StageSpec, WorkerSpec
from headrace.protocol.status_cell import ExecutorStatus
from headrace.units import MIB
from headrace.worker import events
from headrace.worker.commands import GrantAllocation, StartExecutor
from headrace.worker.state import WorkerState


class WorkerDriver:
    """A worker whose only user stage is running the task of one input."""

    def __init__(self, role="ordinary"):
        spec = WorkerSpec(worker_id="w", address="w", memory_bytes=512 * MIB, cpu_count=1)
        stages = [StageSpec(name=kind, kind=kind) for kind in ("map", "write")]
        run = control.StartRun("run", stages, b"", "/out", 1, None, 0, "job")
        self.state, self.now_s, self.messages = WorkerState(spec, run, first_id=1, now_s=0), 0.0, []
        self.send_event(control.AssignPeers("run", [], control.Peer("w", "w"), False))
        if role != "ordinary":
            self.send_event(control.ExpediteInputs("run", BitMap([0]), role))
        self.send_event(control.GrantLease("run", [InputRecord(0, "input", "", b"row")]))
        self.executor_ids = {
            start.stages[0].name: start.executor_id for start in self.list_messages(StartExecutor)
        }
        for executor_id in self.executor_ids.values():
            self.send_event(events.ExecutorMessageReceived(executor_id, Ready(MIB)))
        self.attempt_id = self.list_messages(RunTask)[0].segments[0].attempt_id

    def send_event(self, event):
        commands = self.state.handle_events([event], self.now_s)
        self.messages += [getattr(command, "message", command) for command in commands]

    def list_messages(self, message_type):
        return [message for message in self.messages if isinstance(message, message_type)]

    def list_failures(self):
        reports = self.list_messages(control.ReportFailures)
        return [item.failure for report in reports for item in report.inputs]


@pytest.mark.parametrize(
    ("role", "failed_id", "expected_healths"),
    [("ordinary", 0, [True]), ("ordinary", 999, [False]), ("probe", 999, [])],
)
def test_crash_after_the_failure_of_another_attempt_is_no_evidence(
    role, failed_id, expected_healths
):
    driver = WorkerDriver(role)
    status = ExecutorStatus(1, 0, driver.attempt_id, 1, failed_attempt_id=failed_id)

    driver.send_event(events.ExecutorExited(driver.executor_ids["map"], -6, status))

    assert [failure.is_executor_healthy for failure in driver.list_failures()] == expected_healths


def test_input_whose_small_allocations_fill_the_budget_is_not_started_again():
    driver, heap_bytes = WorkerDriver(), MIB
    executor_id, writer_id = driver.executor_ids["map"], driver.executor_ids["write"]
    status = ExecutorStatus(1, 0, driver.attempt_id, 1)
    request_count = 0

    while not driver.list_failures() and driver.now_s < 10:
        if len(driver.list_messages(GrantAllocation)) == request_count:
            heap_bytes, request_count = MIB + 32 * MIB * request_count, request_count + 1
            driver.send_event(
                events.AllocationRequested(executor_id, request_count, 32 * MIB, heap_bytes)
            )
            heap_bytes = driver.state.ledger.get_heap(executor_id)
        driver.now_s += events.TICK_INTERVAL_S
        samples = {
            executor_id: events.ExecutorSample(status, heap_bytes, "sleeping"),
            writer_id: events.ExecutorSample(ExecutorStatus(), MIB, "sleeping"),
        }
        driver.send_event(events.Tick(0, samples))

    assert [failure.kind for failure in driver.list_failures()] == ["oversized"]
    assert not driver.list_messages(control.ReportRestarts)
