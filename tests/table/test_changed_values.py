"""Stored values that a disk or another program has changed, while ids and counts stay equal."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

import headrace as hr
from headrace.errors import TableError
from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.verification import verify_table
from tests.support.table_runs import ERROR, TWO_ROWS, assert_current, run_job
from tests.support.writer_driver import WriterFactory, write_files

VERSIONS = dict.fromkeys("abc", TWO_ROWS)
ROWS = pa.table({"input_id": ["b", "b"], "row_index": [0, 1], "value": [9, 9]})


def list_violations(table):
    return [item for kind in verify_table(table).violations.values() for item in kind.examples]


def overwrite_column_end(path, size_bytes=None):
    """Overwrite the last `size_bytes` of the third column, by default all of it."""
    chunk = pq.read_metadata(path).row_group(0).column(2)
    size_bytes = size_bytes or chunk.total_compressed_size
    start = chunk.dictionary_page_offset or chunk.data_page_offset
    with path.open("r+b") as file:
        file.seek(start + chunk.total_compressed_size - size_bytes)
        file.write(b"\x01" * size_bytes)


@pytest.mark.parametrize("pattern", ["_data/*/*", "_errors/_data/*/*"])
def test_verify_reports_a_corrupt_value_column(tmp_path, pattern):
    versions = VERSIONS | {"d": TWO_ROWS, "failed": ERROR}
    run_job(tmp_path, versions)
    path = min(tmp_path.glob(pattern))

    overwrite_column_end(path)

    assert list_violations(tmp_path) == [str(path.relative_to(tmp_path))]
    path.unlink()
    run_job(tmp_path, versions)
    assert_current(tmp_path, versions)


@pytest.mark.parametrize("value_count", [100, 1 << 19])
@pytest.mark.parametrize("is_widened", [False, True])
def test_one_changed_byte_of_a_float_is_reported(tmp_path, value_count, is_widened):
    with WriterFactory(tmp_path) as factory:
        write_files(factory, [[{"x": np.ones(value_count, np.float32)}]])
        if is_widened:
            write_files(factory, [[{"x": [0.1]}]])
    path = max(tmp_path.glob("table/_data/*/*"), key=lambda path: path.stat().st_size)
    assert list_violations(factory.table_uri) == []

    overwrite_column_end(path, 1)

    assert list_violations(factory.table_uri) == [str(path.relative_to(factory.table_uri))]
    with pytest.raises(TableError, match="checksum"):
        hr.read_outputs(factory.table_uri, ["input-0"])


@pytest.mark.parametrize("value_count", [100, 1 << 19])
def test_rewrite_gives_a_corrupt_page_no_new_checksum(tmp_path, value_count):
    with WriterFactory(tmp_path) as factory:
        write_files(factory, [[{"x": np.ones(value_count, np.float32)}]])
        overwrite_column_end(next(tmp_path.glob("table/_data/*/*")), 1)

        with pytest.raises(TableError, match="checksum"):
            write_files(factory, [[{"x": [0.1]}]])


@pytest.mark.parametrize("is_optimized", [False, True])
@pytest.mark.parametrize("operation", ["overwrite", "merge"])
def test_delete_and_insert_in_one_commit_damages_only_its_input(tmp_path, operation, is_optimized):
    versions = VERSIONS | {"d": TWO_ROWS}
    run_job(tmp_path, versions)

    if operation == "overwrite":
        write_deltalake(tmp_path, ROWS, mode="overwrite", predicate="input_id = 'b'")
    else:
        merge = DeltaTable(tmp_path).merge(ROWS, "s.value = t.value", "s", "t")
        merge = merge.when_not_matched_by_source_delete("t.input_id = 'b'")
        merge.when_not_matched_insert_all().execute()
    if is_optimized:
        DeltaTable(tmp_path).optimize.compact()

    assert list_violations(tmp_path) == ["b"]
    assert run_job(tmp_path, versions).changed_count == 1
    DeltaTable(tmp_path).optimize.compact()
    assert_current(tmp_path, versions)


def test_overwrite_that_sorts_rows_and_adds_a_column_damages_no_input(tmp_path):
    run_job(tmp_path, VERSIONS)
    rows = DeltaTable(tmp_path).to_pyarrow_dataset().to_table().sort_by("row_index")

    rows = rows.append_column("label", pa.array(range(len(rows))))
    write_deltalake(tmp_path, rows, mode="overwrite", schema_mode="merge")

    assert list_violations(tmp_path) == []


def test_merge_that_updates_rows_damages_no_input(tmp_path):
    run_job(tmp_path, VERSIONS)
    predicate = "s.input_id = t.input_id and s.row_index = t.row_index"

    DeltaTable(tmp_path).merge(ROWS, predicate, "s", "t").when_matched_update_all().execute()

    assert list_violations(tmp_path) == []


def test_job_replaces_a_file_of_optimize_after_its_removal_from_the_log(tmp_path):
    versions = VERSIONS | {"d": TWO_ROWS}
    run_job(tmp_path, versions)
    DeltaTable(tmp_path).optimize.compact()
    run_job(tmp_path, {"other": TWO_ROWS})
    next(tmp_path.glob("part-*")).unlink()

    DeltaTable(tmp_path).repair()
    run_job(tmp_path, versions)

    assert_current(tmp_path, versions | {"other": TWO_ROWS})


@pytest.mark.parametrize("is_truncated", [False, True])
def test_corrupt_file_of_the_error_table_is_named_and_not_rewritten(tmp_path, is_truncated):
    run_job(tmp_path, {"a": ERROR, "b": 2 * ERROR, "c": TWO_ROWS})
    [path] = tmp_path.glob("_errors/_data/*/*")
    data = path.read_bytes()
    path.write_bytes(data[:-9] if is_truncated else data.replace(b"error 4", b"error 5", 1))

    with pytest.raises(TableError, match=f"cannot read .*{path.name}"):
        delete_inputs(tmp_path, ["b"])
