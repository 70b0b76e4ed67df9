import threading

import duckdb
import numpy as np
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, convert_to_deltalake

from headrace.storage.store import open_store
from headrace.table.writing import data_file, dense_pages


@pytest.fixture(autouse=True)
def use_small_pages(monkeypatch):
    monkeypatch.setattr(data_file, "_MAX_ARROW_VALUE_COUNT", 1)
    monkeypatch.setattr(dense_pages, "_PAGE_VALUE_COUNT", 100)


def build_ragged_array(generator, dtype, depth, row_count):
    if depth == 0:
        return pa.array(generator.integers(-128, 128, row_count).astype(dtype))
    lengths = generator.integers(1, 2 + 400 ** (1 / depth), row_count)
    values = build_ragged_array(generator, dtype, depth - 1, lengths.sum())
    return pa.ListArray.from_arrays([0, *lengths.cumsum()], values)


def assert_readers_return_row_groups(tmp_path, row_groups):
    expected = pa.concat_tables(row_groups)
    writer = data_file.DataFileWriter(open_store(str(tmp_path)), "file", tmp_path, expected.schema)
    for rows in row_groups:
        writer.write_row_group(rows)
    file = writer.close()
    writer.upload(threading.Event())
    path = (tmp_path / file.path).rename(tmp_path / "rows.parquet")
    convert_to_deltalake(tmp_path)

    assert path.stat().st_size == file.size_bytes
    for reader, rows in {
        "pyarrow": pq.read_table(path),
        "polars": polars.read_parquet(path).to_arrow(),
        "duckdb": duckdb.read_parquet(str(path)).to_arrow_table(),
        "deltalake": DeltaTable(tmp_path).to_pyarrow_table(engine="datafusion"),
    }.items():
        assert rows.to_pylist() == expected.to_pylist(), reader
    return pq.read_metadata(path)


@pytest.mark.parametrize(
    ("dtype", "depth"), [("f4", 1), ("f8", 2), ("i1", 3), ("i2", 1), ("i4", 4), ("i8", 2), ("?", 3)]
)
def test_dense_columns_are_read_back_beside_other_columns(tmp_path, dtype, depth):
    generator = np.random.default_rng(depth)
    rows = pa.table(
        {
            "box": [{"x": index, "label": str(index)} for index in range(20)],
            "mask": build_ragged_array(generator, dtype, depth, 20),
            "name": list("abcdefghijklmnopqrst"),
            "vector": build_ragged_array(generator, "f4", 1, 20),
        }
    )

    metadata = assert_readers_return_row_groups(
        tmp_path, [rows[:1], rows[3:9], pa.concat_tables([rows[10:12], rows[15:]])]
    )

    chunks = [metadata.row_group(2).column(index) for index in range(5)]
    assert chunks[2].data_page_offset > chunks[3].data_page_offset


def test_vectors_of_any_length_are_read_back(tmp_path):
    lengths = [1, 99, 64, 1, 100, 101, 2, 50, 50, 333, 1]
    vectors = [np.arange(length, dtype=np.float32) for length in lengths]

    assert_readers_return_row_groups(tmp_path, [pa.table({"x": vectors})])


@pytest.mark.parametrize("dtype", ["f2", "f4", "f8"])
def test_row_group_with_many_floats_has_dense_pages(tmp_path, monkeypatch, dtype):
    monkeypatch.setattr(data_file, "_MAX_ARROW_VALUE_COUNT", 10 * 48)
    values = np.random.default_rng(0).standard_normal((40, 48)).astype(dtype)
    vectors = list(values.astype("f8" if dtype == "f8" else "f4"))
    vectors[30] = None
    rows = pa.table({"vector": vectors, "tokens": [list(range(48))] * 40, "index": range(40)})
    row_groups = [pa.concat_tables([rows[:4], rows[5:11]]), rows[11:20], rows[20:], rows[15:30]]

    metadata = assert_readers_return_row_groups(tmp_path, row_groups)

    for group_index, is_dense in enumerate([True, False, False, True]):
        vector, tokens, index = map(metadata.row_group(group_index).column, range(3))
        assert (vector.data_page_offset > index.data_page_offset) == is_dense
        assert vector.has_dictionary_page == (dtype == "f2")
        assert tokens.data_page_offset < index.data_page_offset


def test_nulls_and_empty_lists_are_read_back_between_dense_row_groups(tmp_path):
    column_type = pa.list_(pa.list_(pa.float32()))
    values = [[[1.0]], None, [], [None], [[]], [[None]], [[2.0, float("inf")], [-0.0]]]
    row_groups = [pa.table({"x": pa.array([value, [[3.0]]], column_type)}) for value in values]

    assert_readers_return_row_groups(tmp_path, row_groups)
