"""Spare executors of a model, and the rows that wait for one."""

import pytest

from headrace.protocol.messages import control
from headrace.protocol.messages.executor import ExecutorFault, Ready, RunTask, TaskDone
from headrace.protocol.messages.job import InputRecord, StageSpec, TableTarget, WorkerSpec
from headrace.protocol.status_cell import ExecutorStatus
from headrace.units import MIB
from headrace.worker import events
from headrace.worker.commands import KillExecutor, SendToExecutor, StartExecutor
from headrace.worker.state import WorkerState

OWN_PEER = control.Peer("w", "w")
SEGMENTATION_FAULT = -11


class ModelDriver:
    """A worker of 512 MiB whose model has finished one task, and runs one of several inputs."""

    def __init__(self, heap_bytes=50 * MIB, max_concurrency=None, has_slot=True):
        spec = WorkerSpec(
            worker_id="w", address="w", memory_bytes=512 * MIB, cpu_count=2, resources={"gpu": 1}
        )
        resources = {"gpu": 1} if has_slot else {}
        model = StageSpec(
            name="model", kind="map_batches", resources=resources, max_concurrency=max_concurrency
        )
        stages = [model, StageSpec(name="write", kind="write")]
        run = control.StartRun("run", stages, b"", [TableTarget("/out", 1)], 0, "job")
        self.state, self.now_s = WorkerState(spec, run, first_id=1, now_s=0), 0.0
        self.heap_bytes, self.commands = heap_bytes, []
        # By the id of each live executor of the model, in the order of their starts.
        self.statuses = {}
        self._call_limits = {0: max_concurrency} if max_concurrency else {}
        self.set_crashing_indexes([])
        records = [InputRecord(position, str(position), "", b"row") for position in range(40)]
        self.send_event(control.GrantLease("run", records))
        (self.first_id,) = self.statuses
        self.load_model(self.first_id)
        for _ in range(3):
            self.advance_time(0.2)
            task_id = self.list_tasks(self.first_id)[self._count_done()].task_id
            self._send_message(self.first_id, TaskDone(task_id, 0.001, heap_bytes))
        self.task = self.list_tasks(self.first_id)[3]
        assert len(self.task.segments) > 1
        self.statuses[self.first_id] = ExecutorStatus(1, 0, 0, len(self.task.segments))

    def set_crashing_indexes(self, indexes):
        options = {"call_limits": self._call_limits, "crashing_indexes": frozenset(indexes)}
        self.send_event(control.AssignPeers("run", [], OWN_PEER, False, **options))

    def send_event(self, event):
        self.commands.append(event)
        for command in self.state.handle_events([event], self.now_s):
            self.commands.append(command)
            if isinstance(command, KillExecutor):
                self.exit_executor(command.executor_id, -9)
            elif isinstance(command, StartExecutor) and command.stages[0].name == "model":
                self.statuses[command.executor_id] = ExecutorStatus()
            elif isinstance(command, StartExecutor):
                self._send_message(command.executor_id, Ready(MIB))
        self.state.check_invariants()

    def load_model(self, executor_id):
        self.send_event(events.AllocationRequested(executor_id, 1, self.heap_bytes - MIB, MIB))
        self._send_message(executor_id, Ready(self.heap_bytes))

    def fail_construction(self, executor_id):
        self._send_message(executor_id, ExecutorFault("CUDA out of memory"))

    def exit_executor(self, executor_id, exit_code):
        status = self.statuses.pop(executor_id)
        self.send_event(events.ExecutorExited(executor_id, exit_code, status))

    def advance_time(self, duration_s):
        for _ in range(round(duration_s / events.TICK_INTERVAL_S)):
            self.now_s += events.TICK_INTERVAL_S
            samples = {
                key: events.ExecutorSample(status, self.state.ledger.get_heap(key), "sleeping")
                for key, status in self.statuses.items()
            }
            self.send_event(events.Tick(0, samples))

    def list_tasks(self, executor_id):
        sent = [c for c in self.commands if isinstance(c, SendToExecutor)]
        messages = [command.message for command in sent if command.executor_id == executor_id]
        return [message for message in messages if isinstance(message, RunTask)]

    def list_messages(self, message_type):
        messages = [getattr(command, "message", None) for command in self.commands]
        return [message for message in messages if isinstance(message, message_type)]

    def _count_done(self):
        return len(self.list_messages(TaskDone))

    def _send_message(self, executor_id, message):
        self.send_event(events.ExecutorMessageReceived(executor_id, message))


def test_rows_of_a_crashed_batch_wait_for_a_spare_and_then_run_one_at_a_time():
    driver = ModelDriver()
    driver.exit_executor(driver.first_id, SEGMENTATION_FAULT)
    driver.advance_time(1)
    replacement_id, spare_id = driver.statuses

    driver.load_model(replacement_id)

    positions = {segment.position for segment in driver.task.segments}
    tasks = driver.list_tasks(replacement_id)
    assert tasks
    assert positions.isdisjoint(segment.position for task in tasks for segment in task.segments)

    driver.load_model(spare_id)
    for task in tasks:
        done = TaskDone(task.task_id, 0.001, driver.heap_bytes)
        driver.send_event(events.ExecutorMessageReceived(replacement_id, done))

    task = driver.list_tasks(replacement_id)[len(tasks)]
    assert [segment.position in positions for segment in task.segments] == [True]
    assert task.batch_rows == 1
    assert not driver.list_tasks(spare_id)


def test_suspects_run_at_once_if_no_spare_fits():
    driver = ModelDriver(heap_bytes=300 * MIB)
    driver.exit_executor(driver.first_id, SEGMENTATION_FAULT)
    driver.advance_time(1)
    (replacement_id,) = driver.statuses

    driver.load_model(replacement_id)

    (segment,) = driver.list_tasks(replacement_id)[0].segments
    assert segment.position == driver.task.segments[0].position


def test_spare_takes_over_without_a_load():
    driver = ModelDriver()
    driver.set_crashing_indexes([0])
    driver.advance_time(0.1)
    _, spare_id = driver.statuses
    driver.load_model(spare_id)

    driver.exit_executor(driver.first_id, SEGMENTATION_FAULT)

    assert driver.list_tasks(spare_id)


def test_spare_is_stopped_once_the_stage_no_longer_crashes():
    driver = ModelDriver()
    driver.set_crashing_indexes([0])
    driver.advance_time(0.1)
    assert len(driver.statuses) == 2

    driver.set_crashing_indexes([])
    driver.advance_time(0.1)

    assert list(driver.statuses) == [driver.first_id]


def test_spare_that_does_not_fit_on_its_device_is_no_fault():
    driver = ModelDriver()
    driver.set_crashing_indexes([0])
    failure_count = 0

    while driver.now_s < 50:
        driver.advance_time(0.5)
        for spare_id in list(driver.statuses)[1:]:
            driver.fail_construction(spare_id)
            failure_count += 1

    assert 3 <= failure_count <= 5
    assert not driver.list_messages(control.ReportFault)
    assert list(driver.statuses) == [driver.first_id]


@pytest.mark.parametrize(("max_concurrency", "expected_count"), [(None, 1), (1, 0)])
def test_stalled_call_passes_on_its_slot_but_not_its_share_of_calls(
    max_concurrency, expected_count
):
    driver = ModelDriver(max_concurrency=max_concurrency)

    driver.advance_time(17)
    for spare_id in list(driver.statuses)[1:]:
        driver.load_model(spare_id)
    driver.advance_time(0.2)

    assert driver.first_id in driver.statuses
    assert sum(bool(driver.list_tasks(key)) for key in list(driver.statuses)[1:]) == expected_count


@pytest.mark.parametrize("has_slot", [True, False])
def test_slow_batch_neither_evicts_nor_duplicates_a_model_that_fits_once(has_slot):
    driver = ModelDriver(heap_bytes=300 * MIB, has_slot=has_slot)

    driver.advance_time(60)

    starts = [command for command in driver.commands if isinstance(command, StartExecutor)]
    assert [start.stages[0].name for start in starts].count("model") == 1
    assert list(driver.statuses) == [driver.first_id]
