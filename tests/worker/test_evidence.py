"""What a worker reports about an input whose executor has crashed or has filled the budget."""

import pytest
from pyroaring import BitMap

from headrace.protocol.messages import control
from headrace.protocol.messages.executor import AttemptsFailed, Ready, RunTask, TaskDone
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import InputRecord, StageSpec, TableTarget, WorkerSpec
from headrace.protocol.status_cell import ExecutorStatus
from headrace.units import MIB
from headrace.worker import events
from headrace.worker.commands import GrantAllocation, KillExecutor, StartExecutor, WriteArena
from headrace.worker.execution.grants import MemoryRequest
from headrace.worker.state import WorkerState


class WorkerDriver:
    """A worker whose only user stage is running the task of one input."""

    def __init__(self, role="ordinary", kinds=("map", "write")):
        spec = WorkerSpec(worker_id="w", address="w", memory_bytes=512 * MIB, cpu_count=1)
        stages = [StageSpec(name=kind, kind=kind) for kind in kinds]
        run = control.StartRun("run", stages, b"", [TableTarget("/out", 1)], 0, "job")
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

    def send_tick(self, status, heap_bytes=MIB):
        self.now_s += events.TICK_INTERVAL_S
        samples = {
            self.executor_ids["map"]: events.ExecutorSample(status, heap_bytes, "sleeping"),
            self.executor_ids["write"]: events.ExecutorSample(ExecutorStatus(), MIB, "sleeping"),
        }
        self.send_event(events.Tick(0, samples))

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


def test_timeout_of_a_confirming_canary_counts_after_that_of_another_input():
    driver = WorkerDriver()
    executor_id = driver.executor_ids["map"]
    failure = Failure(kind="timeout", stage="map", error_type="TimeoutError", message="")

    def fail_latest_task():
        task = driver.list_messages(RunTask)[-1]
        failures = {task.segments[0].attempt_id: failure}
        for message in (AttemptsFailed(failures), TaskDone(task.task_id, 0.01, MIB)):
            driver.send_event(events.ExecutorMessageReceived(executor_id, message))
        for _ in range(3):
            driver.send_tick(ExecutorStatus())

    fail_latest_task()
    options = control.AttemptOptions(timeout_stage_index=0)
    driver.send_event(control.StartCanaries("run", 0, BitMap([1]), "canary", options))
    driver.send_event(control.GrantLease("run", [InputRecord(1, "hanging", "", b"row")]))
    driver.send_tick(ExecutorStatus())
    fail_latest_task()

    [report] = driver.list_messages(control.ReportCanaries)
    assert report.results[1].is_executor_healthy


@pytest.mark.parametrize("kinds", [("map", "write"), ("map", "filter", "write")])
def test_input_whose_small_allocations_fill_the_budget_is_not_started_again(kinds):
    driver, heap_bytes = WorkerDriver(kinds=kinds), MIB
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


@pytest.mark.parametrize(("failed_id", "expected_counts"), [(0, (2, 0)), (999, (1, 1))])
def test_executor_whose_last_call_failed_gets_no_input_that_has_timed_out(
    failed_id, expected_counts
):
    driver, status = WorkerDriver(), ExecutorStatus(failed_attempt_id=failed_id)
    done = TaskDone(task_id=driver.list_messages(RunTask)[0].task_id, busy_s=0.01, heap_bytes=MIB)
    driver.send_event(events.ExecutorMessageReceived(driver.executor_ids["map"], done))
    driver.send_tick(status)

    options = control.AttemptOptions(timeout_stage_index=0)
    driver.send_event(control.ExpediteInputs("run", BitMap([1]), "probe", options))
    driver.send_event(control.GrantLease("run", [InputRecord(1, "hanging", "", b"row")]))
    driver.send_tick(status)

    counts = tuple(len(driver.list_messages(item)) for item in (RunTask, KillExecutor))
    assert counts == expected_counts


def request_large_heap():
    """Return a driver, and the status of its input that waits for memory. Another is queued."""
    driver = WorkerDriver()
    driver.send_event(control.GrantLease("run", [InputRecord(1, "queued", "", b"row")]))
    executor_id = driver.executor_ids["map"]
    driver.send_event(events.AllocationRequested(executor_id, 1, 210 * MIB, 300 * MIB))
    return driver, ExecutorStatus(1, 0, driver.attempt_id, 1)


def test_worker_that_was_drained_for_a_heap_starts_no_input_right_after_the_grant():
    driver, status = request_large_heap()
    while len(driver.state.ledger.arena.get_reference_counts()) == 2:
        assert driver.now_s < 5
        driver.send_tick(status, 300 * MIB)

    driver.send_tick(status, 100 * MIB)
    assert driver.list_messages(GrantAllocation)
    assert len(driver.list_messages(WriteArena)) == 2
    for _ in range(10):
        driver.send_tick(status, 310 * MIB)
    assert len(driver.list_messages(WriteArena)) == 3


def test_worker_is_not_drained_for_the_heap_of_a_cancelled_input():
    driver, status = request_large_heap()
    driver.send_event(control.CancelInputs("run", BitMap([0])))

    for _ in range(2):
        driver.send_tick(status, 300 * MIB)

    assert driver.list_messages(KillExecutor) == [KillExecutor(driver.executor_ids["map"])]


@pytest.mark.parametrize(("start_s", "expected_count"), [(0.1, 32), (1.5, 32), (10, 4)])
def test_start_that_load_has_delayed_does_not_count_as_a_model_load(start_s, expected_count):
    driver, eviction_count = WorkerDriver(), 0
    state = driver.state
    pool, writer_pool = state._pools
    pool.monitor.meter.start_s = start_s
    request = MemoryRequest("heap", writer_pool, writer_pool.executors[0], MIB, 0.0)

    while not state._context.commands:
        state._reclaimer._oversize.record_eviction(pool, request)
        eviction_count += 1

    assert isinstance(state._context.commands[0].message, control.ReportFault)
    assert eviction_count == expected_count


def test_request_of_an_idle_writer_does_not_hide_that_of_a_working_stage():
    driver = WorkerDriver()
    executor_id, ledger = driver.executor_ids["map"], driver.state.ledger
    status = ExecutorStatus(1, 0, driver.attempt_id, 1)
    driver.send_tick(status)
    heap_bytes = ledger.get_heap(executor_id) + ledger.available_bytes
    driver.send_tick(status, heap_bytes)

    driver.send_event(events.AllocationRequested(executor_id, 1, 4 * MIB, heap_bytes))
    driver.send_event(events.AllocationRequested(driver.executor_ids["write"], 2, 2 * MIB, MIB))
    while not driver.list_failures() and driver.now_s < 10:
        driver.send_tick(status, heap_bytes)

    [failure] = driver.list_failures()
    assert f"({4 * MIB} bytes)" in failure.message
