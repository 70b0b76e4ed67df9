"""A pool reports an input whose step is longer than any other."""

import pytest

from headrace.protocol.executor import RunTask, TaskDone
from headrace.protocol.status_cell import BLOCKED, ExecutorStatus


@pytest.mark.parametrize(
    ("finished_step_s", "step_s", "activity", "expected_stalled"),
    [(0.1, 3, 0, True), (0.1, 0.5, 0, False), (4, 3, 0, False), (0.1, 3, BLOCKED, False)],
    ids=["stalled", "far from the timeout", "always slow", "backpressure"],
)
def test_stalled_input(pools, finished_step_s, step_s, activity, expected_stalled):
    monitor, (executor,) = pools[1].monitor, pools[1].executors
    monitor.counters.batch_count = 1
    executor.status, executor.step_s = ExecutorStatus(1, 0, 1, 1), finished_step_s
    monitor.finish_step(executor)

    executor.status, executor.step_s = ExecutorStatus(2, activity, 2, 1), step_s

    assert monitor.is_stalled(executor) == expected_stalled


def test_one_slow_step_does_not_hide_later_stalls(pools):
    monitor, (executor,) = pools[1].monitor, pools[1].executors
    executor.status, executor.step_s = ExecutorStatus(1, 0, 1, 1), 4
    monitor.finish_step(executor)
    for task_id in range(10):
        monitor.record_task(executor, RunTask(task_id, [], 1), TaskDone(task_id, 0.0, 0, 1))

    executor.status, executor.step_s = ExecutorStatus(2, 0, 2, 1), 3

    assert monitor.is_stalled(executor)
