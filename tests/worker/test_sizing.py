import pytest

from headrace.worker.sizing import TARGET_TASK_S, BatchSizer, TaskSizer


def run_calls(sizer, *, call_s, row_s, may_grow=True):
    for _ in range(100):
        rows = sizer.batch_rows
        sizer.record_task(rows, call_s + rows * row_s, may_grow=may_grow)
    return sizer.batch_rows


def test_row_tasks_follow_the_cost_of_a_row_in_both_directions():
    sizer = TaskSizer()

    assert run_calls(sizer, call_s=0, row_s=1e-4) == pytest.approx(TARGET_TASK_S / 1e-4, abs=1)
    assert run_calls(sizer, call_s=0, row_s=1.0) == 1


def test_batches_without_a_cost_per_call_stay_short():
    assert run_calls(BatchSizer(None, 600), call_s=0, row_s=0.005) * 0.005 <= 2 * TARGET_TASK_S


def test_batches_grow_until_the_cost_per_call_is_amortized():
    rows = run_calls(BatchSizer(None, 600), call_s=0.02, row_s=0.001)

    assert 0.02 / (0.02 + rows * 0.001) < 0.03


def test_batches_shrink_when_rows_become_expensive():
    sizer = BatchSizer(None, 600)
    assert run_calls(sizer, call_s=0, row_s=1e-4) >= 256

    assert run_calls(sizer, call_s=0, row_s=0.02) <= 16


@pytest.mark.parametrize(
    ("sizer", "may_grow", "expected_rows"),
    [
        (BatchSizer(24, timeout_s=600), True, 24),
        (BatchSizer(None, timeout_s=1), True, 32),
        (BatchSizer(None, timeout_s=600), False, 1),
    ],
)
def test_batch_size_timeout_and_memory_limit_growth(sizer, may_grow, expected_rows):
    assert run_calls(sizer, call_s=0.1, row_s=0.001, may_grow=may_grow) == expected_rows


def test_halved_batch_grows_back_only_after_a_delay():
    sizer = BatchSizer(64, 600)
    run_calls(sizer, call_s=0.1, row_s=1e-4)

    sizer.halve_batch(64, now_s=0)
    assert run_calls(sizer, call_s=0.1, row_s=1e-4) == 32

    sizer.handle_tick(now_s=60)
    assert run_calls(sizer, call_s=0.1, row_s=1e-4) == 64
