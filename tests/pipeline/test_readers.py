import pandas as pd
import polars
import pyarrow as pa
import pytest

import headrace as hr


@pytest.mark.parametrize(
    "build_table",
    [
        polars.DataFrame,
        pa.table,
        pa.record_batch,
        lambda columns: pd.DataFrame(columns, index=[7, 3], dtype=object),
    ],
)
def test_items_of_a_table_are_its_rows(build_table):
    table = build_table({"input_id": ["a", "b"], "track": [2**53 + 1, None]})

    expected_rows = [{"input_id": "a", "track": 2**53 + 1}, {"input_id": "b", "track": None}]
    assert hr.from_items(table).take() == expected_rows


def test_items_of_a_column_are_its_values():
    assert [row["item"] for row in hr.from_items(pd.Series(["a", "b"])).take()] == ["a", "b"]


def test_data_frame_keeps_its_objects_and_its_named_index():
    frame = pd.DataFrame({"id": [1, 2], "label": [{"a": 1}, "cat"]}).set_index("id")

    rows = hr.from_items(frame, id_column="id").take()

    assert [(row["input_id"], row["label"]) for row in rows] == [("1", {"a": 1}), ("2", "cat")]
