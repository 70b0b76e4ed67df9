"""Open bugs of the output table."""

import shutil
from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from headrace.errors import TableError
from headrace.protocol.messages.source import ItemSource
from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.maintenance.verification import verify_table
from tests.support import table_runs
from tests.support.expected_failures import build_xfail_param
from tests.support.table_runs import TWO_ROWS, assert_current, read_outcomes, run_job

VERSIONS = dict.fromkeys("abc", TWO_ROWS)


@pytest.mark.xfail(reason="the newer rows have no records", strict=True, raises=TableError)
def test_job_completes_a_copy_whose_records_are_older_than_its_log(tmp_path):
    table, backup, versions = tmp_path / "table", tmp_path / "backup", VERSIONS | {"d": TWO_ROWS}
    run_job(table, VERSIONS)
    shutil.copytree(table, backup)
    run_job(table, versions)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_headrace"), dirs_exist_ok=True)

    run_job(backup, versions)

    assert_current(backup, versions)


@pytest.mark.xfail(reason="the previous values are gone", strict=True, raises=AssertionError)
def test_verify_reports_an_overwrite_after_a_vacuum(tmp_path):
    run_job(tmp_path, VERSIONS)
    rows = pa.table({"input_id": ["b", "b"], "row_index": [0, 1], "value": [9, 9]})

    write_deltalake(tmp_path, rows, mode="overwrite", predicate="input_id = 'b'")
    vacuum_table(tmp_path, retention_hours=0)

    assert verify_table(tmp_path).violations


@pytest.mark.xfail(reason="that job has no item versions", strict=True, raises=AssertionError)
def test_items_stay_current_after_a_job_of_release_477185e_has_resumed(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(table_runs, "ItemSource", lambda *columns: ItemSource(*columns[:3]))
        run_job(tmp_path, VERSIONS)

    assert run_job(tmp_path, VERSIONS).changed_count == 0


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

    assert verify_table(tmp_path).violations or read_outcomes(tmp_path) == {"a": [value] * 2}


@pytest.mark.parametrize(
    "has_run_job", [True, build_xfail_param(False, reason="readers use only the log")]
)
def test_copy_whose_log_is_older_than_a_deletion_lacks_the_deleted_rows(tmp_path, has_run_job):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, VERSIONS)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_headrace"))
    delete_inputs(table, ["a"])
    shutil.copytree(table / "_headrace", backup / "_headrace")

    if has_run_job:
        run_job(backup, {"b": TWO_ROWS})

    assert "a" not in read_outcomes(backup)
