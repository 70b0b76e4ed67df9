"""A pool reports an input whose step is longer than any other."""

import pytest

from headrace.protocol.executor import TaskDone
from headrace.protocol.status_cell import BLOCKED, ExecutorStatus


@pytest.mark.parametrize(
    ("finished_step_s", "step_s", "activity", "expected_positions"),
    [(0.1, 3, 0, [2]), (0.1, 0.5, 0, []), (4, 3, 0, []), (0.1, 3, BLOCKED, [])],
    ids=["stalled", "far from the timeout", "always slow", "backpressure"],
)
def test_stalled_input(pools, finished_step_s, step_s, activity, expected_positions):
    pool = pools[1]
    (executor,) = pool.executors
    pool.counters.batch_count = 1
    executor.status, executor.step_s = ExecutorStatus(1, 0, 1, 1), finished_step_s
    pool.finish_step(executor)

    executor.status, executor.step_s = ExecutorStatus(2, activity, 2, 1), step_s

    assert list(pool.find_stalled_inputs()) == expected_positions


def test_one_slow_step_does_not_hide_later_stalls(pools):
    pool = pools[1]
    (executor,) = pool.executors
    executor.status, executor.step_s = ExecutorStatus(1, 0, 1, 1), 4
    pool.finish_step(executor)
    for task_id in range(10):
        pool.record_task(executor, [], TaskDone(task_id, 0.0, 0, 1))

    executor.status, executor.step_s = ExecutorStatus(2, 0, 2, 1), 3

    assert list(pool.find_stalled_inputs()) == [2]
