"""A rewrite decodes a bounded number of bytes at a time, however its source is encoded."""

from decimal import Decimal

import duckdb
import numpy as np
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, QueryBuilder

from headrace.table.commit.deletion import delete_inputs
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance import compaction
from headrace.table.maintenance.compaction import compact_table
from headrace.table.reading import data_files
from headrace.table.reading.lookup import read_outputs
from headrace.units import KIB
from tests.support.writer_driver import WriterFactory, write_files

TEXT = "x" * 4000


@pytest.mark.parametrize("null_count", [0, 1000])
@pytest.mark.parametrize(
    "value", [[0] * 500, TEXT, TEXT.encode(), [{"n": 1, "text": TEXT}]], ids=type
)
def test_dictionary_encoded_row_group_is_read_in_small_batches(
    tmp_path, monkeypatch, value, null_count
):
    monkeypatch.setattr(data_files, "BATCH_BYTES", 8 * KIB)
    rows = pa.table({"x": [None] * null_count + [value] * 1000})
    pq.write_table(rows, tmp_path / "file")

    with data_files.open_file(TableStore(str(tmp_path)), "file") as file:
        batches = list(data_files.iterate_rows(file))

    assert max(batch.nbytes for batch in batches) <= 2 * data_files.BATCH_BYTES
    assert pa.Table.from_batches(batches).to_pydict() == rows.to_pydict()


@pytest.mark.parametrize("dtype", ["uint8", "float32"])
def test_huge_rows_are_merged_deleted_and_retyped_without_decoding(tmp_path, monkeypatch, dtype):
    masks = np.random.default_rng(0).integers(256, size=(4, 1 << 21)).astype(dtype)
    rows = [{"mask": mask, "score": index} for index, mask in enumerate(masks)]
    with WriterFactory(tmp_path) as factory, monkeypatch.context() as patch:
        write_files(factory, [[row] for row in rows])
        patch.delattr(data_files, "iterate_rows")

        assert compact_table(factory.table_uri).added_file_count == 1
        write_files(factory, [[{"mask": masks[1], "score": 3.5}]])
        delete_inputs(factory.table_uri, ["input-1"])

    for table in (
        read_outputs(factory.table_uri, [f"input-{index}" for index in range(5)]),
        polars.read_delta(factory.table_uri).to_arrow(),
    ):
        scores = table["score"].to_numpy()
        assert sorted(scores) == [0, 2, 3, 3.5]
        stored_masks = np.stack(table["mask"].to_numpy())[scores.argsort()]
        assert np.array_equal(stored_masks, masks[[0, 2, 3, 1]])


@pytest.mark.parametrize(
    ("dtype", "new_dtype"), [("uint8", "int32"), ("uint8", "float64"), ("float32", "float64")]
)
def test_huge_rows_are_widened_page_by_page(tmp_path, monkeypatch, dtype, new_dtype):
    masks = np.random.default_rng(0).integers(256, size=(2, 3, 1 << 18)).astype(dtype)
    with WriterFactory(tmp_path) as factory, monkeypatch.context() as patch:
        write_files(factory, [[{"mask": mask}] for mask in masks])
        patch.delattr(data_files, "iterate_rows")

        write_files(factory, [[{"mask": np.ones((1, 2), new_dtype)}]])

    for table in (
        read_outputs(factory.table_uri, ["input-0", "input-1"]),
        polars.read_delta(factory.table_uri).sort("input_id").head(2).to_arrow(),
    ):
        stored_masks = np.stack([np.stack(mask) for mask in table["mask"].to_numpy()])
        assert stored_masks.dtype == new_dtype
        assert np.array_equal(stored_masks, masks)


@pytest.mark.parametrize("dtype", ["uint8", "int32", "float32"])
def test_huge_row_with_an_empty_list_and_a_null_is_widened(tmp_path, dtype):
    values = np.random.default_rng(0).integers(256, size=300_000).astype(dtype)
    with WriterFactory(tmp_path) as factory:
        write_files(factory, [[{"x": [values, values[:0], None, values[:9]]}] * 2])

        write_files(factory, [[{"x": [[0.1]]}]])

    expected_row = [values.tolist(), [], None, values[:9].tolist()]
    outputs = read_outputs(factory.table_uri, ["input-0", "input-1"])
    assert outputs["x"].to_pylist() == [expected_row] * 2
    rows = polars.read_delta(factory.table_uri).sort("input_id")["x"].to_list()
    assert rows == [expected_row, expected_row, [[0.1]]]


@pytest.mark.parametrize("is_in_list", [False, True])
@pytest.mark.parametrize(
    ("dtype", "new_dtype"),
    [("uint8", "int32"), ("uint8", "float64"), ("int32", "int64"), ("float32", "float64")],
)
def test_huge_array_inside_a_dict_is_widened_and_merged_page_by_page(
    tmp_path, monkeypatch, dtype, new_dtype, is_in_list
):
    def build_value(mask):
        fields = {"a": "text", "empty": mask[:0], "first": mask[0], "flag": True, "mask": mask}
        fields |= {"none": None}
        return [fields, None, dict.fromkeys(fields)] if is_in_list else fields

    masks = np.random.default_rng(0).integers(256, size=(2, 270_000)).astype(dtype)
    with WriterFactory(tmp_path) as factory, monkeypatch.context() as patch:
        write_files(factory, [[{"x": build_value(mask), "y": 7}] for mask in masks])
        patch.delattr(data_files, "iterate_rows")

        assert compact_table(factory.table_uri).added_file_count == 1
        write_files(factory, [[{"x": build_value(np.ones(2, new_dtype)), "y": 8}]])

    table, query = DeltaTable(factory.table_uri), "SELECT x FROM t WHERE y = 7 ORDER BY input_id"
    expected_values = pa.array([build_value(mask.astype(new_dtype)) for mask in masks])
    for rows in (
        read_outputs(factory.table_uri, ["input-0", "input-1"]),
        polars.read_delta(factory.table_uri).sql(query, table_name="t"),
        duckdb.connect().read_parquet(table.file_uris()).query("t", query),
        QueryBuilder().register("t", table).execute(query),
    ):
        values = pa.table(rows)["x"].combine_chunks()
        assert values.equals(expected_values.cast(values.type))


@pytest.mark.parametrize("is_in_list", [False, True])
def test_huge_array_inside_a_dict_that_gains_a_key_is_widened_page_by_page(
    tmp_path, monkeypatch, is_in_list
):
    def build_value(**fields):
        return [fields, None] if is_in_list else fields

    mask = np.arange(270_000, dtype=np.float32)
    with WriterFactory(tmp_path) as factory, monkeypatch.context() as patch:
        write_files(factory, [[{"x": build_value(mask=mask)}]])
        patch.delattr(data_files, "iterate_rows")

        write_files(factory, [[{"x": build_value(area=2, mask=[0.1], score=1)}]])

    expected_values = [
        build_value(area=None, mask=mask.tolist(), score=None),
        build_value(area=2, mask=[0.1], score=1),
    ]
    table, query = DeltaTable(factory.table_uri), "SELECT x FROM t ORDER BY input_id"
    for rows in (
        read_outputs(factory.table_uri, ["input-0", "input-1"]),
        polars.read_delta(factory.table_uri).sql(query, table_name="t"),
        table.to_pyarrow_dataset().to_table().sort_by("input_id"),
        QueryBuilder().register("t", table).execute(query),
    ):
        assert pa.table(rows)["x"].to_pylist() == expected_values


def test_merged_file_of_sparse_columns_has_a_bounded_footer(tmp_path, monkeypatch):
    monkeypatch.setattr(data_files, "BATCH_BYTES", 8 * KIB)
    monkeypatch.setattr(compaction, "MAX_COLUMN_CHUNK_COUNT", 500)
    rows = [{"scores": {f"class{index % 50}": 0.5}} for index in range(50)]
    with WriterFactory(tmp_path) as factory:
        write_files(factory, [rows] * 12)

    assert compact_table(factory.table_uri).removed_file_count == 12

    footers = list(map(pq.read_metadata, tmp_path.glob("table/_data/00000000/*")))
    assert max(footer.num_row_groups * footer.num_columns for footer in footers) <= 500


def assert_readers_return(table_uri, expected_values):
    table, query = DeltaTable(table_uri), "SELECT x FROM t ORDER BY input_id"
    for rows in (
        read_outputs(table_uri, ["input-0", "input-1"]),
        polars.read_delta(table_uri).sql(query, table_name="t"),
        duckdb.connect().read_parquet(table.file_uris()).query("t", query),
        QueryBuilder().register("t", table).execute(query),
    ):
        assert pa.table(rows)["x"].to_pylist() == expected_values


@pytest.mark.slow
@pytest.mark.parametrize("is_in_list", [False, True])
@pytest.mark.parametrize(
    ("old_value", "new_value"),
    [(None, 1), (None, [0.5]), (None, {"a": 1, "b": [True]}), ([], [[1]]), ([None], [{"a": 1}])],
    ids=str,
)
def test_huge_row_inside_a_dict_that_gains_a_first_value_is_widened_page_by_page(
    tmp_path, monkeypatch, old_value, new_value, is_in_list
):
    def build_value(mask, value):
        fields = {"area": value, "mask": mask, "more": {"count": 3, "score": value}}
        return [fields, None, dict.fromkeys(fields)] if is_in_list else fields

    mask = np.arange(270_000, dtype=np.float32)
    with WriterFactory(tmp_path) as factory, monkeypatch.context() as patch:
        write_files(factory, [[{"x": build_value(mask, old_value)}]])
        patch.delattr(data_files, "iterate_rows")

        write_files(factory, [[{"x": build_value([0.1], new_value)}]])

    expected_values = [build_value(mask.tolist(), old_value), build_value([0.1], new_value)]
    assert_readers_return(factory.table_uri, expected_values)


@pytest.mark.slow
@pytest.mark.parametrize("is_in_dict", [False, True])
@pytest.mark.parametrize(
    ("dtype", "new_value"),
    [
        ("int8", Decimal("0.5")),
        ("int64", Decimal("-0.5")),
        ("int64", 2**64 - 1),
        ("uint64", Decimal("0.5")),
    ],
)
def test_huge_row_is_widened_to_a_decimal_page_by_page(
    tmp_path, monkeypatch, dtype, new_value, is_in_dict
):
    def build_value(values):
        return {"values": values} if is_in_dict else values

    limits = np.iinfo(dtype)
    values = np.random.default_rng(0).integers(limits.min, limits.max, 270_000, dtype)
    values[:3] = limits.min, 0, limits.max
    with WriterFactory(tmp_path) as factory, monkeypatch.context() as patch:
        write_files(factory, [[{"x": build_value(values)}]])
        patch.delattr(data_files, "iterate_rows")

        write_files(factory, [[{"x": build_value(list(np.array([new_value])))}]])

    expected_values = [build_value(values.tolist()), build_value([new_value])]
    assert_readers_return(factory.table_uri, expected_values)


@pytest.mark.slow
@pytest.mark.parametrize("dtype", ["uint8", "float32"])
@pytest.mark.parametrize("new_value", [1, "text", [[0.5]], {"a": 1, "b": [True]}], ids=str)
@pytest.mark.parametrize(
    "build_value",
    [
        lambda mask, **fields: {"mask": mask, **fields},
        lambda mask, **fields: {"label": "cat", "mask": mask, **fields},
        lambda mask, **fields: [None, {"mask": [mask, None, mask[:0], mask], **fields}] * 2,
        lambda mask, **fields: [[], None, [{"mask": mask, **fields}, {"mask": None}, None]],
        lambda mask, **fields: {"mask": mask, "boxes": [{"size": 1, **fields}, None] * 600},
        lambda mask, **fields: {"inner": {"mask": mask, "none": None, **fields}, **fields},
    ],
    ids=["only-key", "small-key", "list", "nested-lists", "other-dict", "two-dicts"],
)
def test_huge_array_inside_a_dict_that_gained_a_key_is_merged_page_by_page(
    tmp_path, monkeypatch, build_value, new_value, dtype
):
    mask = np.random.default_rng(0).integers(256, size=270_000).astype(dtype)
    values = [build_value(mask), build_value(mask, area=new_value)]
    with WriterFactory(tmp_path) as factory, monkeypatch.context() as patch:
        write_files(factory, [[{"x": value}] for value in values])
        patch.delattr(data_files, "iterate_rows")

        assert compact_table(factory.table_uri).added_file_count == 1

    expected_values = pa.array([build_value(mask), build_value(mask, area=new_value)]).to_pylist()
    assert_readers_return(factory.table_uri, expected_values)
