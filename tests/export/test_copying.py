"""The copies of single files: their threads, their memory, and a task that has been superseded."""

import threading
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

import headrace as hr
from headrace.export import copying
from headrace.export.formats.lance import LanceFormat
from headrace.export.records import CopyTask, ExportSchema
from headrace.export.source_file import SourceFile
from headrace.table.delta.table_store import TableStore
from headrace.table.reading.data_files import BATCH_BYTES, open_file
from tests.support.exports import FORMATS, read_export, read_files, read_table
from tests.support.table_runs import TWO_ROWS, run_job


def capture_task(table, target, format_name, monkeypatch):
    """Return the task and the paths of an export that is killed before its first copy."""
    tasks = []

    def interrupt(task, paths, on_count):
        tasks.append((task, paths))
        raise KeyboardInterrupt

    with monkeypatch.context() as context, pytest.raises(KeyboardInterrupt):
        context.setattr(copying, "copy_in_threads", interrupt)
        hr.export_table(table, target, format_name)
    return tasks[0]


@pytest.mark.parametrize("format_name", FORMATS)
@pytest.mark.parametrize("is_started", [False, True])
def test_delayed_copy_does_not_restore_a_deleted_input(
    tmp_path, monkeypatch, format_name, is_started
):
    table, target = tmp_path / "table", tmp_path / "target"
    run_job(table, dict.fromkeys(["kept", "withdrawn"], TWO_ROWS))
    task, (path,) = capture_task(table, target, format_name, monkeypatch)
    copier = copying.FileCopier(task)
    write_copy = copier._write_copy

    def delete_and_export():
        hr.delete_inputs(table, ["withdrawn"])
        hr.export_table(table, target, format_name)

    if is_started:
        copier._write_copy = lambda *arguments: (delete_and_export(), write_copy(*arguments))[1]
    else:
        delete_and_export()

    with pytest.raises(copying.SupersededError):
        copier.copy_file(path)

    assert not any(b"withdrawn" in data for data in read_files(target).values())
    assert read_export(target, format_name) == read_table(table)


@pytest.mark.parametrize(("budget_share", "expected_count"), [(0.5, 1), (2.5, 2)])
def test_concurrent_copies_fit_the_budget(tmp_path, monkeypatch, budget_share, expected_count):
    run_job(table := tmp_path / "table", dict.fromkeys("abcdefghijkl", TWO_ROWS))
    write_file, counts, lock = LanceFormat.write_file, [0], threading.Lock()

    def count_calls(*arguments):
        with lock:
            counts.append(counts[-1] + 1)
        time.sleep(0.1)
        write_file(*arguments)
        with lock:
            counts.append(counts[-1] - 1)

    monkeypatch.setattr(LanceFormat, "write_file", count_calls)
    monkeypatch.setattr(SourceFile, "estimate_memory", lambda _: 100)
    monkeypatch.setattr(copying, "compute_memory_budget", lambda _: 100 * budget_share)
    monkeypatch.setattr(copying, "detect_cpu_count", lambda: 4)

    assert hr.export_table(table, tmp_path / "target", "lance").file_count == 4

    assert max(counts) <= expected_count


@pytest.mark.parametrize("row_group_count", [1, 3, 11])
def test_parallel_decoders_keep_the_order_of_rows(tmp_path, monkeypatch, row_group_count):
    run_job(table := tmp_path / "table", {"a": TWO_ROWS})
    task, (path,) = capture_task(table, tmp_path / "target", "lance", monkeypatch)
    indexes = np.arange(5 * row_group_count)
    rows = pq.read_table(table / path).take(indexes % 2)
    rows = rows.set_column(rows.column_names.index("row_index"), "row_index", pa.array(indexes))
    pq.write_table(rows, table / path, row_group_size=5)

    with open_file(TableStore(str(table)), path) as file:
        decoded = pa.concat_tables(SourceFile(path, file, task, decoder_count=3).iterate_rows())

    assert decoded["row_index"].to_pylist() == indexes.tolist()


def test_null_vectors_are_converted_in_slices_of_bounded_size(tmp_path):
    row_count, length = 20_000, 1024
    vectors = pa.array([[0.5] * length] + [None] * (row_count - 1), pa.list_(pa.float32()))
    rows = pa.table({"input_id": ["a"] * row_count, "row_index": range(row_count)})
    write_deltalake(tmp_path, rows := rows.append_column("embedding", vectors))
    [path] = tmp_path.glob("*.parquet")
    schema = ExportSchema(DeltaTable(tmp_path).schema().to_json(), {"embedding": length})
    task = CopyTask(
        table_uri=str(tmp_path), target_uri="/target", format="lance", generation=1, schema=schema
    )

    with open_file(TableStore(str(tmp_path)), path.name) as file:
        tables = list(SourceFile(path.name, file, task).iterate_rows())

    assert max(table.nbytes for table in tables) < 2 * BATCH_BYTES
    assert pa.concat_tables(tables).to_pylist() == rows.to_pylist()
