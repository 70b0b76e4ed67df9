"""A compared output keeps a summary of each large value, which shows the same differences."""

import numpy as np
import pyarrow as pa
import pytest

from headrace.table.replay.comparison import Output, compare_outputs
from headrace.table.replay.large_values import MAX_VALUE_SIZE, extract_large_values

SIZE = 2 * MAX_VALUE_SIZE
FLOATS = np.random.default_rng(0).random(SIZE, np.float32)
INTEGERS, TIMES = (FLOATS * 100).astype(np.int8), 1.6e9 + FLOATS.astype(np.float64)
ZEROS = np.zeros(SIZE, np.float32)


def set_element(values, value, index=12_345):
    values = values.copy()
    values[index] = value
    return values


def build_list(values, row_length=None):
    array = pa.array(values)
    for length in filter(None, [row_length, len(values) // (row_length or 1)]):
        array = pa.ListArray.from_arrays(pa.array(range(0, len(array) + 1, length), "int32"), array)
    return array


def build_struct(**fields):
    return pa.StructArray.from_arrays(list(fields.values()), list(fields))


# The old value, the new value, and whether they differ.
CASES = {
    "equal": lambda: (build_list(FLOATS), build_list(FLOATS), False),
    "half_precision": lambda: (
        build_list(FLOATS),
        build_list(FLOATS.astype(np.float16).astype(np.float64)),
        False,
    ),
    "scaled": lambda: (build_list(FLOATS), build_list(FLOATS * 1.05), True),
    "reversed": lambda: (build_list(FLOATS), build_list(FLOATS[::-1]), True),
    "sparse": lambda: (
        build_list(set_element(ZEROS, 1)),
        build_list(set_element(ZEROS, 1, 12_346)),
        True,
    ),
    "nan": lambda: (build_list(FLOATS), build_list(set_element(FLOATS, np.nan)), True),
    "equal_nan": lambda: (*[build_list(set_element(FLOATS, np.nan))] * 2, False),
    "times": lambda: (build_list(TIMES), build_list(TIMES + 1000), True),
    "shape": lambda: (build_list(FLOATS, 1024), build_list(FLOATS, 512), True),
    "short": lambda: (build_list(FLOATS), build_list(FLOATS[:10]), True),
    "null": lambda: (build_list(FLOATS), pa.nulls(1, pa.list_(pa.float32())), True),
    "integer": lambda: (build_list(INTEGERS), build_list(set_element(INTEGERS, 101)), True),
    "wider_integer": lambda: (build_list(INTEGERS), build_list(INTEGERS.astype(np.int64)), False),
    "integer_as_float": lambda: (build_list(INTEGERS), build_list(INTEGERS * 1.0), False),
    "boolean": lambda: (build_list(ZEROS > 0), build_list(set_element(ZEROS, 1) > 0), True),
    "bytes": lambda: (pa.array([b"a" * SIZE]), pa.array([b"a" * (SIZE - 1) + b"b"]), True),
    "equal_text": lambda: (pa.array(["a" * SIZE]), pa.array(["a" * SIZE]), False),
    "field": lambda: (
        build_struct(depth=build_list(FLOATS), label=pa.array(["a"])),
        build_struct(depth=build_list(FLOATS), label=pa.array(["b"])),
        True,
    ),
    "added_null_field": lambda: (
        build_struct(depth=build_list(FLOATS)),
        build_struct(depth=build_list(FLOATS), label=pa.nulls(1, pa.string())),
        False,
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_summaries_differ_in_the_same_fields_as_their_values(name):
    *values, is_different = CASES[name]()
    tables = [pa.table({"row_index": [0], "value": value}) for value in values]

    expected = compare_outputs(*({"a": Output(1, rows)} for rows in tables))
    outputs = [Output(1, *extract_large_values(rows)) for rows in tables]

    assert compare_outputs(*({"a": item} for item in outputs)).keys() == expected.keys()
    assert bool(expected) == is_different
    assert outputs[0].rows.nbytes < 100
    assert all(
        item.sample.nbytes + item.sketch.nbytes <= 2**20 for item in outputs[0].summaries.values()
    )


def test_small_values_beside_a_large_one_stay():
    values = pa.concat_arrays([build_list(FLOATS[:3]), build_list(FLOATS), build_list(FLOATS[:2])])

    rows, summaries = extract_large_values(pa.table({"row_index": [4, 5, 6], "value": values}))

    assert rows["value"].to_pylist() == [FLOATS[:3].tolist(), None, FLOATS[:2].tolist()]
    assert list(summaries) == [(5, ("value",))]
