"""A table of format version 1 with the Delta type void, which commit 477185e wrote.

Its inputs "a", "b" and "c" each have one file, and the row ROW.
"""

import shutil
from pathlib import Path

import polars
import pytest
from deltalake import DeltaTable

from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.compaction import compact_table
from headrace.table.reading.lookup import read_outputs

FIXTURE_PATH = Path(__file__).parent / "fixtures" / "void_columns"
ROW = {"row_index": 0, "label": None, "boxes": [], "face": {"age": 1, "mood": None}}


@pytest.fixture
def table(tmp_path):
    return shutil.copytree(FIXTURE_PATH, tmp_path / "table")


def assert_rows(table, input_ids):
    expected_rows = [ROW | {"input_id": input_id} for input_id in input_ids]
    rows = DeltaTable(table).to_pyarrow_dataset().to_table().to_pylist()
    assert sorted(rows, key=lambda row: row["input_id"]) == expected_rows
    assert polars.read_delta(str(table)).sort("input_id").to_dicts() == expected_rows
    assert read_outputs(table, list("abc")).to_pylist() == expected_rows


def test_table_is_readable_before_and_after_compaction_and_deletion(table):
    assert_rows(table, "abc")

    assert compact_table(table).added_file_count == 1
    assert_rows(table, "abc")

    delete_inputs(table, ["a"])
    assert_rows(table, "bc")
