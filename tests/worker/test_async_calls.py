"""What lowers the calls that an async stage has in flight."""

import pytest

from headrace.protocol.messages.control import GrantLease, StartRun
from headrace.protocol.messages.executor import RunTask, TaskDone
from headrace.protocol.messages.job import InputRecord, StageSpec, TableTarget, WorkerSpec
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import ExecutorStatus
from headrace.units import GIB, MIB
from headrace.worker.context import RunContext
from headrace.worker.events import ExecutorSample
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.pools.pool_set import PoolSet
from tests.support.worker_driver import WorkerDriver


@pytest.fixture
def pool():
    spec = WorkerSpec(worker_id="worker", address="worker", memory_bytes=GIB, cpu_count=1)
    stages = [StageSpec(name="call", kind="map", is_async=True), StageSpec(name="w", kind="write")]
    run = StartRun("run", stages, b"", [TableTarget("/out", 1)], 0.0, "job")
    context = RunContext(spec, run, first_id=1, now_s=0.0)
    return PoolSet(context, Dataflow(context)).pools[0]


@pytest.mark.parametrize(("repeated_count", "expected_call_count"), [(3, 256), (50, 128)])
def test_frequent_refusals_halve_the_calls_until_they_stop(
    pool, repeated_count, expected_call_count
):
    task = RunTask(1, [Segment(1, 1, "input", (0,), 100, 0, 100)], 100)
    done = TaskDone(1, busy_s=1.0, call_count=100, repeated_count=repeated_count)

    pool.record_task(pool.add_executor(), task, done)
    assert pool.get_call_count() == expected_call_count

    pool.context.now_s += 1
    pool.handle_tick(1)
    assert pool.get_call_count() == 256


def test_shortage_of_memory_keeps_the_calls_of_an_executor_without_rows(pool):
    assert not pool.reduce_working_set(pool.add_executor(), need_bytes=1)
    assert pool.get_call_count() == 256


@pytest.mark.parametrize(
    ("is_retiring", "heap_bytes", "expected"),
    [(True, 30 * MIB, True), (False, 30 * MIB, False), (True, 600 * MIB, False)],
    ids=["retiring", "healthy", "fits-once"],
)
def test_rows_do_not_wait_for_the_calls_of_a_retiring_executor(
    pool, is_retiring, heap_bytes, expected
):
    executor = pool.add_executor()
    executor.record_ready(heap_bytes)
    executor.add_task(RunTask(1, [Segment(1, 1, "hanging", (), 1, 0, 100)], 1))
    executor.is_retiring = is_retiring
    pool.queue.extend([Segment(2, 2, "valid", (), 1, 0, 100)])

    assert pool.needs_executor() == expected


@pytest.mark.parametrize(
    ("stack_mib", "other_mib", "expected_mib"), [(400, 0, 0), (400, 150, 150), (2100, 0, 52)]
)
def test_stacks_of_hanging_threads_are_no_leak_up_to_a_limit(
    pool, stack_mib, other_mib, expected_mib
):
    executor, heap_bytes = pool.add_executor(), (30 + stack_mib + other_mib) * MIB
    executor.record_task_end(30 * MIB, [])
    sample = ExecutorSample(ExecutorStatus(), heap_bytes, "sleeping", sparse_bytes=stack_mib * MIB)
    executor.record_sample(sample, 0.1)
    executor.record_task_end(heap_bytes, [])

    assert pool.measure_leak(executor) == expected_mib * MIB


@pytest.mark.parametrize(("input_count", "expected_count"), [(48, 12), (4, 1)])
def test_inputs_that_do_not_fit_together_run_with_fewer_calls_unless_they_are_few(
    input_count, expected_count
):
    stages = [StageSpec(name="call", kind="map", is_async=True), StageSpec(name="w", kind="write")]
    driver = WorkerDriver(stages, None)
    records = [InputRecord(index, str(index), "", b"row") for index in range(input_count)]
    driver.send_event(GrantLease("run", records))

    driver.request_heap("call", 20 * MIB, 10 * MIB)
    driver.advance_time(10)

    assert driver.killed_names == ["call"]
    executor = driver.state._supervision.executors[driver.executor_ids["call"]]
    assert min(executor.call_limit, executor.task_rows) == expected_count


def test_lowered_call_limit_rises_only_after_its_first_inputs_have_finished():
    stages = [StageSpec(name="call", kind="map", is_async=True), StageSpec(name="w", kind="write")]
    driver = WorkerDriver(stages, None)
    driver.send_event(GrantLease("run", [InputRecord(i, str(i), "", b"row") for i in range(48)]))
    driver.request_heap("call", 20 * MIB, 10 * MIB)
    driver.advance_time(100)
    executor = driver.state._supervision.executors[driver.executor_ids["call"]]

    assert executor.call_limit == 12

    for task_id in list(executor.tasks):
        driver.send_executor_message("call", TaskDone(task_id, 0.01, 20 * MIB))
    driver.advance_time(1)

    assert executor.call_limit > 12
