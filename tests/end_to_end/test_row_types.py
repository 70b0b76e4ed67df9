"""The types that a stage sees for a row depend on that row alone."""

import numpy as np
import pyarrow as pa
import pytest

import headrace as hr
from headrace.batch.columns import count_rows, validate_batch_output
from headrace.executor.runners.buffers import BufferPool
from headrace.executor.runners.stacking import prepare_chunks, stack_chunks
from headrace.executor.state_checks.isolation import split_record

COLUMNS = {
    "lists": [[1, 2], [3, 4], [5], []],
    "tuples": [(1, 2), (3, 4), (0.5, 1), None],
    "numbers": [1, 2, 0.5, True],
    "scalars": [np.float32(1), np.float32(2), np.int8(3), np.array(4)],
    "arrays": [
        np.ones((2, 4), "f4"),
        np.ones((2, 4), "f4"),
        np.ones((0, 4)),
        np.ones((2, 4), "u1"),
    ],
    "mixed": [1, "a", bytearray(b"b"), {"box": [1]}],
    "strings": np.array(["a", "bb", "ccc", ""]),
    "arrow_numbers": pa.array([1, 2, None, 4], pa.int16()),
    "arrow_lists": pa.array([[1], [], [2, None], None]),
    "arrow_vectors": pa.array([[1], [2], [None], None], pa.list_(pa.int8(), 1)),
}


def describe_value(value):
    return f"{type(value).__name__} {value!r}"


def describe_column(column):
    return [f"{column.dtype} {column.shape[1:]} {describe_value(value)}" for value in column]


def describe_batches(records, ragged_columns):
    chunks = [chunk for record in records for chunk, _ in prepare_chunks(record, ragged_columns)]
    batches = [stack_chunks([chunk], count_rows(chunk), BufferPool()) for chunk in chunks]
    return [description for batch in batches for description in describe_column(batch["x"])]


def build_results(column, row_count):
    return [
        validate_batch_output({"x": column[start : start + row_count]}, "stage", row_count)
        for start in range(0, len(column), row_count)
    ]


def list_rows(results):
    return [row for result in results for row in split_record(result)]


@pytest.mark.parametrize("name", COLUMNS)
@pytest.mark.parametrize("row_count", [2, 4])
def test_row_stage_gets_the_same_row_from_a_batch_of_any_size(name, row_count):
    rows = list_rows(build_results(COLUMNS[name], row_count))

    assert repr(rows) == repr(list_rows(build_results(COLUMNS[name], 1)))


@pytest.mark.parametrize("name", ["lists", "tuples", "numbers", "arrays"])
def test_elements_of_a_list_keep_their_types(name):
    rows = list_rows(build_results(COLUMNS[name], 2))

    assert repr([row["x"] for row in rows]) == repr(COLUMNS[name])


@pytest.mark.parametrize("name", COLUMNS)
@pytest.mark.parametrize("row_count", [1, 2, 4])
@pytest.mark.parametrize("ragged_columns", [[], ["x"]])
def test_batch_stage_gets_the_same_column_from_batches_and_rows(name, row_count, ragged_columns):
    results = build_results(COLUMNS[name], row_count)
    rows = list_rows(build_results(COLUMNS[name], 1))

    assert describe_batches(results, ragged_columns) == describe_batches(rows, ragged_columns)


@pytest.mark.parametrize("method", ["map", "map_batches"])
def test_take_and_a_cluster_give_a_stage_the_same_rows(run_pipeline, method):
    names = [name for name in COLUMNS if not name.startswith("arrow")]

    def select_values(batch):
        return {name: [COLUMNS[name][n // 5 % 4] for n in batch["n"]] for name in names}

    def describe_input(values):
        describe = describe_value if method == "map" else describe_column
        return {name: describe(values[name]) for name in names}

    source = hr.from_items([{"input_id": str(n), "n": n} for n in range(100)])
    pipeline = getattr(source.map_batches(select_values), method)(describe_input)

    rows, errors = run_pipeline(pipeline)

    assert (rows, errors) == ({str(n): [row] for n, row in enumerate(pipeline.take(100))}, {})


def test_unknown_ragged_column_is_named():
    pipeline = hr.from_items([{"boxes": [1]}]).map_batches(
        lambda batch: batch, ragged_columns=["box"]
    )

    with pytest.raises(hr.HeadraceError, match=r"ragged_columns has 'box'.*'boxes'"):
        pipeline.take()


def test_string_as_ragged_columns_is_refused():
    with pytest.raises(hr.ConfigurationError, match="list of column names"):
        hr.from_items([1]).map_batches(lambda batch: batch, ragged_columns="boxes")
