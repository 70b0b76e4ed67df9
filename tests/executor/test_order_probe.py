"""A stage that reorders its rows is found or corrected, and no other stage is refused."""

import itertools

import numpy as np
import pandas as pd
import pytest

from headrace.batch.columns import validate_batch_output
from headrace.batch.foreign import find_index_order
from headrace.executor.state_checks.order_probe import BatchResult, OrderProbe
from headrace.executor.state_checks.row_order import RowOrderError, sample_columns

RANDOM = np.random.default_rng(0)
NAMES = pd.Series(list("abcd"))


def run_batches(function, batches, max_copy_bytes=1e6, probe=None):
    """Return the column "y" of each batch of values "x", and the number of calls."""
    probe = probe or OrderProbe("stage", max_copy_bytes)
    call_counter, results = itertools.count(), []
    for values in map(np.array, batches):

        def call_stage(indexes, values=values):
            next(call_counter)
            samples, output = sample_columns({"x": values[indexes]}), function(values[indexes])
            order = find_index_order(output)
            columns = validate_batch_output({"y": output}, "stage", len(indexes))
            return BatchResult(columns, {} if order is None else {"y": order}, samples)

        result = probe.align_result(call_stage(np.arange(len(values))), call_stage)
        results.append(result["y"].tolist())
    return results, next(call_counter)


@pytest.mark.parametrize("values", [[3, 1, 2, 0], [0, 1, 2], [7, 7, 9]])
@pytest.mark.parametrize(
    "function",
    [
        lambda x: np.sort(x) + 1000.5,
        lambda x: [f"label {value}" for value in sorted(x)],
        lambda x: np.outer(np.sort(x), np.ones(1000)) + RANDOM.normal(0, 1e-3, (len(x), 1000)),
        lambda x: 2 * x[::-1] + 100,
        lambda x: np.concatenate([x[x > x.min()], x[x == x.min()]]) > x.min(),
    ],
    ids=["float", "text", "noisy_vector", "reversal", "partition"],
)
def test_reordering_that_no_returned_column_shows_is_refused(function, values):
    with pytest.raises(RowOrderError, match="column 'y' in another order"):
        run_batches(function, [values])


@pytest.mark.parametrize(
    "function",
    [
        lambda x: 2.5 * x,
        lambda x: np.arange(len(x)),
        lambda x: x.argsort().argsort(),
        lambda x: x - x.mean(),
        lambda x: RANDOM.random(len(x)),
        lambda x: RANDOM.random(len(x)) < 0.5,
        lambda x: RANDOM.permutation(len(x)),
        lambda x: 1 + 1e-3 * (np.arange(len(x)) == 0),
        lambda x: [object() for _ in x],
    ],
    ids=["row", "position", "rank", "centered", "float", "bool", "shuffle", "rounding", "object"],
)
def test_stage_that_keeps_the_order_is_accepted(function):
    for row_count in [2, 3, 4, 16] * 20:
        run_batches(function, RANDOM.integers(10, 14, (2, row_count)))


def test_sort_of_only_large_batches_is_refused():
    with pytest.raises(RowOrderError):
        run_batches(lambda x: 0.5 + (x[::-1] if len(x) > 4 else x), [[1, 2, 3]] * 4 + [range(6)])


def test_probe_of_a_part_of_a_batch_keeps_the_result_in_a_reused_buffer():
    buffer, batches = np.zeros(50), np.arange(100).reshape(2, 50)

    actual = run_batches(lambda x: np.multiply(x, 0.5, out=buffer[: len(x)]), batches, 500)

    assert actual == ((batches / 2).tolist(), 6)


def test_few_batches_are_probed_and_keep_their_own_result():
    buffer, batches = np.zeros(4), np.arange(400).reshape(100, 4)

    results, call_count = run_batches(lambda x: np.multiply(x, 0.5, out=buffer), batches)

    assert (results, call_count) == ((batches / 2).tolist(), 104)


@pytest.mark.parametrize(
    "function",
    [
        lambda x: pd.Series(x).sort_values().map(NAMES),
        lambda x: pd.Series(x).sort_values(ascending=False).map(NAMES).to_frame()[0],
        lambda x: NAMES.loc[x],
        lambda x: NAMES.loc[x].map(lambda name: f"{name}{RANDOM.random()}"),
        lambda x: pd.Series(x).sort_values().map(lambda i: f"{NAMES[i]}{RANDOM.random()}"),
        lambda x: pd.Series(np.sort(x)).map(NAMES).iloc[x.argsort().argsort()],
    ],
    ids=[
        "sorted",
        "descending",
        "lookup",
        "random_lookup",
        "random_sorted",
        "sort_undone_by_position",
    ],
)
def test_series_with_a_permuted_index_gives_each_row_its_value(function):
    batches = [[1, 0], [2, 0, 3, 1], [3, 3, 0], [1, 2, 0]]

    results, _ = run_batches(function, batches)

    assert [[text[0] for text in texts] for texts in results] == [
        ["abcd"[value] for value in batch] for batch in batches
    ]


@pytest.mark.parametrize(
    ("function", "batches"),
    [(lambda x: x[::-1], [[0, 1, 2, 3]]), (np.sort, [[1, 0, 0, 1]] * 3)],
    ids=["reversed_index", "sorted_labels"],
)
def test_reordered_copy_of_four_small_integers_is_refused_after_a_rename(function, batches):
    with pytest.raises(RowOrderError):
        run_batches(function, batches)


def test_other_executors_may_stop_probing_only_after_two_probes_with_three_rows():
    probe, passed_flags = OrderProbe("stage", 1e6), []
    for values in ([1], [5, 5, 5], [1, 2], [3, 4], [1, 2, 3]):
        run_batches(lambda x: x + 0.5, [values], probe=probe)
        passed_flags.append(probe.has_passed)

    assert passed_flags == [False, False, False, False, True]


def test_disabled_probe_calls_the_stage_once_per_batch():
    probe = OrderProbe("stage", 1e6)
    probe.is_enabled = False

    assert run_batches(lambda x: x + 0.5, [[1, 2, 3]] * 10, probe=probe)[1] == 10


def test_reordering_of_large_rows_is_refused():
    def reverse_rows(values):
        return np.outer(values[::-1] + 0.5, np.ones(1000))

    with pytest.raises(RowOrderError):
        run_batches(reverse_rows, [[1, 2, 3]])


@pytest.mark.parametrize(
    "values", [["a", "b", "c"], [10, 11, 12, 13, 14, 15]], ids=["ids", "numbers"]
)
def test_reordered_column_is_refused_after_a_rename(values):
    with pytest.raises(RowOrderError):
        run_batches(lambda x: x[::-1], [values])
