"""What `verify` and a copy's first job notice, within the assumptions of the guarantees."""

import shutil
from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from headrace.errors import TableError
from headrace.table.commit.deletion import delete_inputs
from headrace.table.commit.ownership import OwnedTable
from headrace.table.commit.preparation import PreparedTable
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.maintenance.verification import verify_table
from tests.support.expected_failures import build_xfail_param
from tests.support.table_jobs import read_error_ids
from tests.support.table_runs import (
    ERROR,
    TWO_ROWS,
    assert_current,
    list_live_files,
    read_outcomes,
    run_job,
)
from tests.support.writer_driver import WriterFactory, write_files

VERSIONS = dict.fromkeys("abc", TWO_ROWS)


def test_overwrite_is_reported_and_repaired_after_a_vacuum(tmp_path):
    run_job(tmp_path, VERSIONS)
    rows = pa.table({"input_id": ["b", "b"], "row_index": [0, 1], "value": [9, 9]})
    write_deltalake(tmp_path, rows, mode="overwrite", predicate="input_id = 'b'")

    vacuum_table(tmp_path, retention_hours=0)

    assert verify_table(tmp_path).violations
    run_job(tmp_path, VERSIONS)
    assert_current(tmp_path, VERSIONS)


@pytest.mark.parametrize(
    "is_log_cleaned", [False, build_xfail_param(True, reason="the files look like an UPDATE's")]
)
def test_verify_reports_a_delete_and_an_insert(tmp_path, is_log_cleaned):
    run_job(tmp_path, VERSIONS)
    rows = pa.table({"input_id": ["b", "b"], "row_index": [0, 1], "value": [9, 9]})
    DeltaTable(tmp_path).delete("input_id = 'b'")
    write_deltalake(tmp_path, rows, mode="append")
    (table := DeltaTable(tmp_path)).optimize.compact()
    table.create_checkpoint()
    if is_log_cleaned:
        for path in sorted(tmp_path.glob("_delta_log/*.json"))[:-1]:
            path.unlink()

    assert verify_table(tmp_path).violations


@pytest.mark.parametrize(
    "has_checksums", [True, build_xfail_param(False, reason="the file is valid with either value")]
)
def test_verify_reports_a_corrupt_value(tmp_path, monkeypatch, has_checksums):
    options = {"compression": "none", "write_page_checksum": has_checksums}
    monkeypatch.setattr(pq, "write_table", partial(pq.write_table, **options))
    run_job(tmp_path, {"a": (value := 123_456_789)})
    [path] = tmp_path.glob("_data/*/*")

    old_bytes, new_bytes = (item.to_bytes(8, "little") for item in (value, value + 1))
    path.write_bytes(path.read_bytes().replace(old_bytes, new_bytes, 1))

    assert verify_table(tmp_path).violations


@pytest.mark.parametrize("has_checksums", [False, True])
def test_verify_counts_the_files_without_checksums(tmp_path, monkeypatch, has_checksums):
    monkeypatch.setattr(
        pq, "write_table", partial(pq.write_table, write_page_checksum=has_checksums)
    )
    run_job(tmp_path, VERSIONS | {"failed": ERROR})

    report = verify_table(tmp_path)

    assert not report.violations
    expected_count = 0 if has_checksums else len(list_live_files(tmp_path))
    assert report.file_without_checksums_count == expected_count


def test_files_of_the_writer_have_checksums_and_those_of_optimize_have_none(tmp_path):
    with WriterFactory(tmp_path) as factory:
        write_files(factory, [[{"text": "a", "values": [0.5] * 1000}]] * 2)
    assert verify_table(factory.table_uri).file_without_checksums_count == 0

    DeltaTable(factory.table_uri).optimize.compact()

    assert verify_table(factory.table_uri).file_without_checksums_count == 1


@pytest.mark.parametrize(
    "has_run_job", [True, build_xfail_param(False, reason="Delta readers use only the log")]
)
def test_job_repeats_a_deletion_in_a_copy_whose_log_is_older(tmp_path, has_run_job):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, VERSIONS)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_headrace"))
    delete_inputs(table, ["a"])
    shutil.copytree(table / "_headrace", backup / "_headrace")

    if has_run_job:
        run_job(backup, {"b": TWO_ROWS})

    assert "a" not in read_outcomes(backup)


def copy_errors_early(table, backup, change_table):
    """Copy `_errors` before `change_table` runs, and the rest after the next record's snapshot."""
    run_job(table, {"a": ERROR, "b": ERROR, "c": TWO_ROWS})
    shutil.copytree(table / "_errors", backup / "_errors")
    change_table()
    delete_inputs(table, ["c"])
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_errors"), dirs_exist_ok=True)


@pytest.mark.parametrize("command", ["job", "deletion"])
def test_deletion_is_repeated_in_a_copy_whose_error_table_is_older(tmp_path, command):
    table, backup = tmp_path / "table", tmp_path / "backup"
    copy_errors_early(table, backup, partial(delete_inputs, table, ["a"]))

    with pytest.raises(TableError, match="still has 1 deleted inputs"):
        vacuum_table(backup, retention_hours=0)
    if command == "job":
        run_job(backup, {"b": ERROR})
    else:
        delete_inputs(backup, ["unknown"])
    vacuum_table(backup, retention_hours=0)

    assert list(read_error_ids(backup)) == ["b"]
    assert not verify_table(backup).violations


@pytest.mark.parametrize("version", [ERROR, ERROR + 4])
def test_job_replaces_an_outdated_entry_in_a_copy_whose_error_table_is_older(tmp_path, version):
    table, backup, versions = tmp_path / "table", tmp_path / "backup", {"a": version, "b": ERROR}
    copy_errors_early(table, backup, partial(run_job, table, versions))

    run_job(backup, versions)

    assert read_outcomes(backup) == read_outcomes(table)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_entries_are_replaced_once_although_later_ones_have_been_published(
    tmp_path, is_interrupted
):
    table, backup, versions = tmp_path / "table", tmp_path / "backup", {"a": ERROR + 4, "b": ERROR}
    copy_errors_early(table, tmp_path / "early", partial(run_job, table, versions))
    delete_inputs(table, ["b"])
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_errors"))
    shutil.copytree(tmp_path / "early" / "_errors", backup / "_errors")
    if is_interrupted:
        OwnedTable(PreparedTable(str(backup)), "START", "interrupted").close()
    del versions["b"]

    run_job(backup, versions)
    error_version = DeltaTable(backup / "_errors").version()
    run_job(backup, versions)

    assert read_outcomes(backup) == read_outcomes(table)
    assert DeltaTable(backup / "_errors").version() == error_version
    assert not verify_table(backup).violations


def test_input_has_one_entry_in_a_copy_whose_error_table_is_older(tmp_path):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, {"a": ERROR})
    shutil.copytree(table / "_errors", backup / "_errors")
    run_job(table, {"a": TWO_ROWS})
    run_job(table, {"a": ERROR + 4})
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_errors"), dirs_exist_ok=True)

    run_job(backup, {"a": TWO_ROWS})

    assert not verify_table(backup).violations
