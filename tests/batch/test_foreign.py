from datetime import UTC, datetime

import numpy as np
import pandas as pd
import polars
import pyarrow as pa
import pytest
from PIL import Image

from headrace.batch.columns import convert_to_columns, validate_batch_output
from headrace.table.schema.column_types import format_type
from headrace.table.schema.table_schema import decode_schema
from tests.support.writer_driver import WriterFactory

INTEGERS = [None, 2**53 + 1, 7]
LISTS = [[2**53 + 1, None], None, []]
NOON = datetime(2024, 5, 6, 12, tzinfo=UTC)


@pytest.mark.parametrize(
    ("column", "expected_type", "expected_values"),
    [
        (pd.Series(INTEGERS, dtype="Int64"), "long", INTEGERS),
        (pd.Series(INTEGERS, dtype="int64[pyarrow]"), "long", INTEGERS),
        (pd.array([None, 1], dtype="Int32"), "integer", [None, 1]),
        (pd.Series([None, 0.5], dtype="Float32"), "float", [None, 0.5]),
        (pd.Series([None, True], dtype="boolean"), "boolean", [None, True]),
        (pd.Series([None, "a"], dtype="string"), "string", [None, "a"]),
        (pd.Series([None, "a"]), "string", [None, "a"]),
        (pd.Series([None, 3], dtype="Int64").astype("category"), "long", [None, 3]),
        (pd.Series([pd.NA, "a"], dtype=object), "string", [None, "a"]),
        (pd.Series({0: ["a"]}).reindex([1, 0]), "array<string>", [None, ["a"]]),
        (pd.Series([0, 5], dtype="Sparse[int64]"), "long", [0, 5]),
        (polars.Series(["a", None], dtype=polars.Categorical), "string", ["a", None]),
        (polars.Series([None, "b"], dtype=polars.Enum(["a", "b"])), "string", [None, "b"]),
        (
            polars.Series([["a"], None], dtype=polars.List(polars.Categorical)),
            "array<string>",
            [["a"], None],
        ),
        (
            pa.chunked_array([[["a"]], [None]], pa.list_(pa.string())),
            "array<string>",
            [["a"], None],
        ),
        (pd.Series([None, NOON]).dt.tz_convert("Asia/Tokyo"), "timestamp", [None, NOON]),
        (pd.Series([1, 2], index=[1, 0]), "long", [1, 2]),
        (pd.DataFrame({"a": [1], "b": [2]}), "array<long>", [[1, 2]]),
        (polars.Series(INTEGERS), "long", INTEGERS),
        (polars.Series(LISTS), "array<long>", LISTS),
        (polars.Series(["a", None]), "string", ["a", None]),
        (polars.Series([{"a": 1}, {"a": None}]), "struct<a: long>", [{"a": 1}, {"a": None}]),
        (polars.Series(np.ones((2, 1), np.float32)), "array<float>", [[1], [1]]),
        (pa.array(INTEGERS), "long", INTEGERS),
        (pa.array([[0], *LISTS])[1:], "array<long>", LISTS),
        (pa.chunked_array([INTEGERS[:1], INTEGERS[1:]], pa.int64()), "long", INTEGERS),
        ([np.float32(0.5), 0], "float", [0.5, 0]),
        ([np.uint64(1), -1], "decimal(20,0)", [1, -1]),
    ],
)
def test_column_keeps_its_type_values_and_nulls(tmp_path, column, expected_type, expected_values):
    columns = validate_batch_output({"x": column}, "stage", len(expected_values))

    with WriterFactory(tmp_path) as factory:
        driver = factory.open_driver()
        driver.write_inputs([[columns]])

    assert [row["x"] for row in driver.read_rows()] == expected_values
    assert format_type(decode_schema(driver.bundles[0].schema).columns["x"]) == expected_type


def test_integer_array_beside_a_float_array_is_not_rounded():
    values = [np.array([2**53 + 1]), np.array([0.5])]
    assert validate_batch_output({"x": values}, "stage", 2)["x"][0].tolist() == [2**53 + 1]


@pytest.mark.parametrize("dtype_name", ["bfloat16", "float8_e4m3fn", "float16", "float32"])
def test_torch_tensors_with_gradients_become_arrays(dtype_name):
    torch = pytest.importorskip("torch")
    tensor = torch.tensor([[0.5], [-3.0]], requires_grad=True).to(getattr(torch, dtype_name))

    columns = validate_batch_output({"whole": tensor, "rows": list(tensor)}, "stage", 2)

    assert [column.tolist() for column in columns.values()] == [[[0.5], [-3.0]]] * 2


@pytest.mark.parametrize("build_array", [pd.Index, pd.Series, pa.array])
def test_list_of_foreign_arrays_is_stacked(build_array):
    column = convert_to_columns({"spans": [build_array([1, 2]), build_array([3, 4])]})["spans"]

    assert (column.dtype, column.tolist()) == (np.int64, [[[1, 2], [3, 4]]])


def test_list_of_arrow_arrays_keeps_its_nulls():
    column = convert_to_columns({"spans": [pa.array([1, None])]})["spans"]

    assert column[0][0].to_pylist() == [1, None]


def test_list_of_images_of_one_size_stays_a_list_of_images():
    images = [Image.new("P", (2, 2))] * 2

    assert convert_to_columns({"crops": images})["crops"].tolist() == [images]


@pytest.mark.parametrize("build_frame", [pd.DataFrame, polars.DataFrame, pa.table])
@pytest.mark.parametrize("value", [1, "a", 2**53 + 1])
def test_list_of_data_frames_stays_a_list(build_frame, value):
    frame = build_frame({"x": [value], "y": [0.5]})

    assert convert_to_columns({"points": [frame]})["points"][0][0] is frame


@pytest.mark.parametrize(
    "frames",
    [
        [pd.DataFrame({"x": [1], "y": [2]}), pd.DataFrame({"y": [2], "x": [1]})],
        [polars.DataFrame({"x": [2**53 + 1, None]})],
        [polars.DataFrame({"x": [1], "day": [NOON.date()]})],
    ],
    ids=["column_order", "null", "date"],
)
def test_list_of_data_frames_whose_values_would_change_stays_a_list(frames):
    assert convert_to_columns({"points": frames})["points"][0] is frames


def test_nested_lists_of_data_frames_with_other_column_orders_stay_lists():
    frames = [[pd.DataFrame({"x": [1], "y": [2]})], [pd.DataFrame({"y": [2], "x": [1]})]]

    assert convert_to_columns({"points": frames})["points"].dtype == object
