"""A pool reports an input whose step is longer than any other."""

import math

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.protocol.messages.control import (
    AssignPeers,
    AttemptOptions,
    ExpediteInputs,
    GrantLease,
    Heartbeat,
    Peer,
    StartRun,
)
from headrace.protocol.messages.executor import Ready, RunTask, TaskDone
from headrace.protocol.messages.job import InputRecord, StageSpec, TableTarget, WorkerSpec
from headrace.protocol.status_cell import BLOCKED, ExecutorStatus
from headrace.units import MIB
from headrace.worker.commands import StartExecutor
from headrace.worker.events import ExecutorMessageReceived, ExecutorSample, Tick
from headrace.worker.state import WorkerState
from tests.support.worker_driver import WorkerDriver


@pytest.mark.parametrize(
    ("finished_step_s", "step_s", "activity", "expected_stalled"),
    [(1, 90, 0, True), (1, 15, 0, False), (120, 90, 0, False), (1, 90, BLOCKED, False)],
    ids=["stalled", "short outage", "always slow", "backpressure"],
)
def test_stalled_input(pools, finished_step_s, step_s, activity, expected_stalled):
    monitor, (executor,) = pools[1].monitor, pools[1].executors
    pools[1].stages[0] = replace(pools[1].stages[0], timeout_s=600)
    monitor.counters.batch_count = 1
    executor.status, executor.step_s = ExecutorStatus(1, 0, 1, 1), finished_step_s
    monitor.finish_step(executor)

    executor.status, executor.step_s = ExecutorStatus(2, activity, 2, 1), step_s

    assert monitor.is_stalled(executor) == expected_stalled


@pytest.mark.parametrize(("offset_s", "expected_stalled"), [(-0.01, False), (0.01, True)])
@pytest.mark.parametrize(
    ("timeout_s", "finished_step_s", "threshold_s"),
    [(10, 0.1, 16), (30, 0.1, 16), (600, 0.1, 16), (600, 120, 240)],
    ids=["short timeout", "minimum outage", "long timeout", "longest step"],
)
def test_step_is_stalled_exactly_from_its_threshold(
    pools, timeout_s, finished_step_s, threshold_s, offset_s, expected_stalled
):
    monitor, (executor,) = pools[1].monitor, pools[1].executors
    pools[1].stages[0] = replace(pools[1].stages[0], timeout_s=timeout_s)
    monitor.counters.batch_count = 1
    executor.status, executor.step_s = ExecutorStatus(1, 0, 1, 1), finished_step_s
    monitor.finish_step(executor)

    executor.status, executor.step_s = ExecutorStatus(2, 0, 2, 1), threshold_s + offset_s

    assert monitor.is_stalled(executor) == expected_stalled


def test_one_slow_step_does_not_hide_later_stalls(pools):
    monitor, (executor,) = pools[1].monitor, pools[1].executors
    executor.status, executor.step_s = ExecutorStatus(1, 0, 1, 1), 40
    monitor.finish_step(executor)
    for task_id in range(10):
        monitor.record_task(executor, RunTask(task_id, [], 1), TaskDone(task_id, 0.0, 0, 1))

    executor.status, executor.step_s = ExecutorStatus(2, 0, 2, 1), 30

    assert monitor.is_stalled(executor)


def test_heartbeat_names_the_position_of_the_stalled_input():
    spec = WorkerSpec(worker_id="w", address="w", memory_bytes=512 * MIB, cpu_count=1)
    stages = [StageSpec(name=kind, kind=kind, timeout_s=100) for kind in ("map", "write")]
    state = WorkerState(
        spec, StartRun("run", stages, b"", [TableTarget("/o", 1)], 0, "j"), first_id=1, now_s=0
    )

    def list_messages(events, message_type, now_s=0.0):
        messages = [getattr(c, "message", c) for c in state.handle_events(events, now_s)]
        return [message for message in messages if isinstance(message, message_type)]

    lease = GrantLease("run", [InputRecord(position, "input", "", b"") for position in (6, 7)])
    starts = list_messages([AssignPeers("run", [], Peer("w", "w"), False), lease], StartExecutor)
    executor_id = next(start.executor_id for start in starts if start.stages == stages[:1])
    (first,) = list_messages([ExecutorMessageReceived(executor_id, Ready(MIB))], RunTask)
    done = ExecutorMessageReceived(executor_id, TaskDone(first.task_id, 0.01, MIB))
    (second,) = list_messages([done], RunTask)
    sample = ExecutorSample(ExecutorStatus(1, 0, second.segments[0].attempt_id, 1), MIB, "running")

    ticks = [[Tick(0, {executor_id: sample})]] * 180
    heartbeats = [m for i, tick in enumerate(ticks) for m in list_messages(tick, Heartbeat, i / 10)]

    assert heartbeats[0].stalled_positions == ()
    assert heartbeats[-1].stalled_positions == (second.segments[0].position,)


def test_wait_for_credit_does_not_count_as_a_finished_step(pools):
    monitor, (executor,) = pools[1].monitor, pools[1].executors
    monitor.counters.batch_count = 1
    for _ in range(100):
        executor.record_sample(ExecutorSample(ExecutorStatus(1, BLOCKED), MIB, "sleeping"), 1.0)
    executor.record_block(0)
    monitor.finish_step(executor)

    executor.status, executor.step_s = ExecutorStatus(2, 0, 2, 1), 17

    assert monitor.is_stalled(executor)


@pytest.mark.parametrize(
    ("has_low_priority", "process_state", "expected_s", "expected_computing"),
    [(False, "running", 10, True), (True, "running", 1, True), (True, "sleeping", 10, False)],
)
def test_waits_for_a_core_count_against_the_timeout_only_at_the_normal_priority(
    pools, has_low_priority, process_state, expected_s, expected_computing
):
    (executor,) = pools[1].executors
    executor.has_low_priority = has_low_priority

    for index in range(11):
        sample = ExecutorSample(ExecutorStatus(1, 0), MIB, process_state, cpu_s=index / 10)
        executor.record_sample(sample, 1.0)

    assert executor.step_s == pytest.approx(expected_s)
    assert executor.is_computing == expected_computing


@pytest.mark.parametrize(
    ("first_steps_s", "step_s", "has_run_task", "expected_stalled"),
    [
        ([22], 43, False, False),
        ([22], 45, False, True),
        ([22], 17, True, True),
        ([22, 1], 17, False, True),
    ],
    ids=["warmup", "twice the warmup", "warm executor", "one slow first input"],
)
def test_first_call_may_take_as_long_as_in_all_earlier_executors(
    pools, first_steps_s, step_s, has_run_task, expected_stalled
):
    pool, monitor = pools[1], pools[1].monitor
    for first_step_s in first_steps_s:
        executor = pool.add_executor()
        executor.record_ready(MIB)
        executor.status, executor.step_s = ExecutorStatus(1, 0, 1, 1), first_step_s
        for task_id in range(30):
            monitor.record_task(executor, RunTask(task_id, [], 1), TaskDone(task_id, 0.0, MIB))
            monitor.finish_step(executor)
            executor.record_task_end(MIB, [])

    executor = pool.executors[-1 if has_run_task else 0]
    executor.status, executor.step_s = ExecutorStatus(2, 0, 2, 1), step_s

    assert monitor.is_stalled(executor) == expected_stalled


@pytest.mark.parametrize(("timeout_stage_index", "expected_count"), [(None, 0), (1, 2)])
def test_retry_of_a_hang_runs_all_fused_stages_in_one_executor(timeout_stage_index, expected_count):
    stages = [StageSpec(name=kind, kind=kind) for kind in ("flat_map", "map", "write")]
    driver = WorkerDriver(stages, None)
    options = AttemptOptions(timeout_stage_index=timeout_stage_index)

    driver.send_event(ExpediteInputs("run", BitMap([0]), "probe", options))
    driver.send_event(GrantLease("run", [InputRecord(0, "input", "", b"row")]))
    driver.advance_time(0.2)

    assert [task.stage_count for task in driver.list_messages(RunTask)] == [expected_count]


def test_pool_with_a_detached_executor_is_not_split_for_its_last_inputs(pools):
    pool = pools[1]
    pool.context.is_out_of_inputs = True
    assert pool.build_bounds().task_count == 0

    pool.detach_executor(pool.executors[0])

    assert pool.build_bounds().task_count == math.inf


@pytest.mark.parametrize(
    ("kind", "expected_names"), [("filter", ["stage"]), ("flat_map", ["stage"]), ("map", [])]
)
def test_executor_that_may_remember_discarded_rows_gets_no_further_task(kind, expected_names):
    stages = [StageSpec(name="stage", kind=kind), StageSpec(name="write", kind="write")]
    driver = WorkerDriver(stages, None, {"stage": 300 * MIB})  # It fits only once.
    records = [InputRecord(position, str(position), "", b"row") for position in range(1000)]
    driver.send_event(GrantLease("run", records))
    while len(segments := driver.list_messages(RunTask)[-1].segments) < 3:
        task = driver.list_messages(RunTask)[-1]
        done = TaskDone(task.task_id, 0.001, 300 * MIB, row_count=len(segments))
        driver.send_executor_message("stage", done)
        driver.advance_time(0.1)
    driver.statuses["stage"] = ExecutorStatus(1, 0, segments[1].attempt_id, 1)

    driver.advance_time(20)
    assert driver.killed_names == []
    driver.finish_task("stage")

    assert driver.killed_names == expected_names
    assert driver.list_messages(RunTask)[-1].segments[0].attempt_id == segments[0].attempt_id
