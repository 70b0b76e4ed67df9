"""A pool reports an input whose step is longer than any other."""

import pytest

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
