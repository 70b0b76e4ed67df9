"""Which differences between two outputs count."""

import time

import numpy as np
import pyarrow as pa
import pytest

from headrace.table.replay.comparison import Output, compare_outputs

VECTORS = np.random.default_rng(0).normal(size=(5, 64))


def build_outputs(values):
    return {"a": Output(len(values), pa.table({"row_index": range(len(values)), "value": values}))}


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (VECTORS.tolist(), VECTORS.astype(np.float16).tolist()),
        ([1e-9, 5.0], [-1e-9, 5.0]),
        ([np.nan, np.inf, 0.0, None, 1e300], [np.nan, np.inf, 0.0, None, 1e300]),
        ([1, 2], [1.0, 2.0]),
        (pa.array([None], pa.string()), [None]),
        ([{"x": 1.0, "y": None}, None], [{"x": 1.001}, None]),
        ([[], None], pa.array([[], None], pa.list_(pa.float32()))),
    ],
)
def test_equal_values_and_rounding_are_no_difference(old, new):
    assert compare_outputs(build_outputs(old), build_outputs(new)) == {}


@pytest.mark.parametrize(
    ("old", "new", "expected_text"),
    [
        (VECTORS.tolist(), (VECTORS * 0.95).tolist(), "'value' of input 'a' differs by 5%"),
        ([1e-9], [2e-9], "by 50%"),
        ([1000, 5], [1001, 5], "in 1 of its values"),
        ([np.nan, np.inf], [1.0, -np.inf], "in 2 of"),
        ([1.0, None], [1.0, 2.0], "in 1 of"),
        ([[1.0, 2.0]], [[1.0]], "in 1 of"),
        (["1"], [1], "in 1 of"),
        ([[{"box": 900.0, "score": 0.5}]], [[{"box": 900.0, "score": 0.4}]], "'value.score'"),
    ],
)
def test_difference_names_the_column_the_input_and_its_size(old, new, expected_text):
    [text] = compare_outputs(build_outputs(old), build_outputs(new)).values()

    assert expected_text in text


def test_huge_value_of_one_input_hides_no_change_of_the_others():
    old, new = (
        {str(index): build_outputs([value])["a"] for index, value in enumerate(values)}
        for values in ([9999.0, 1.0, 1.0], [9999.0, 5.0, 5.0])
    )

    assert "differs by 80%" in compare_outputs(old, new)[("value",)]


def test_small_probabilities_may_have_the_error_of_half_precision():
    old, new = (
        {str(index): build_outputs([value])["a"] for index, value in enumerate(values)}
        for values in ([0.95, 3.3e-4, 1.2e-4], [0.95, 3.7e-4, 1.1e-4])
    )

    assert compare_outputs(old, new) == {}


@pytest.mark.parametrize(
    ("old", "shift", "is_different"),
    [
        (1.7e9 + np.arange(2), 3600, True),
        (1.7e9 + np.arange(2), 1, False),
        # Scores in double precision, which a model in half precision has computed.
        (np.array([73.1, 73.2]), 0.3, False),
        (99.9 + np.arange(16) / 1000, 0.01, False),
        (0.999 + np.arange(16) / 1e5, 1e-4, False),
    ],
)
def test_doubles_with_a_large_offset_are_compared_by_their_spread(old, shift, is_different):
    assert bool(compare_outputs(build_outputs(old), build_outputs(old + shift))) == is_different


def test_time_of_the_job_may_differ():
    now_s = time.time()
    assert compare_outputs(build_outputs([now_s - 7 * 86_400]), build_outputs([now_s])) == {}
