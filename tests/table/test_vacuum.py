"""What `vacuum_table` erases and keeps once the log no longer names a file."""

import os
import shutil
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

from headrace.table.commit.deletion import delete_inputs
from headrace.table.commit.record_chain import RecordChain
from headrace.table.maintenance import compaction, vacuum
from headrace.table.maintenance.compaction import CompactionResult, compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from tests.support.table_jobs import clean_log, start_job, write_bundle
from tests.support.table_runs import ERROR, TWO_ROWS, assert_current, list_live_files, run_job

VERSIONS = dict.fromkeys("abcdef", TWO_ROWS)
DAY_S = 86_400


def expire_remove_actions(table):
    properties = {"delta.deletedFileRetentionDuration": "interval 0 seconds"}
    DeltaTable(table).alter.set_table_properties(properties)
    time.sleep(0.002)
    clean_log(table)


def list_stored_ids(table):
    paths = [*table.glob("*.parquet"), *table.glob("_data/*/*.parquet")]
    return {key for path in paths for key in pq.ParquetFile(path).read()["input_id"].to_pylist()}


def advance_clock(monkeypatch, day_count):
    time_ms = int((time.time() + day_count * DAY_S) * 1000)
    monkeypatch.setattr(vacuum, "get_timestamp_ms", lambda: time_ms)


@pytest.mark.parametrize("merge_files", [compact_table, lambda t: DeltaTable(t).optimize.compact()])
def test_deleted_rows_are_erased_from_a_merged_file_without_remove_action(tmp_path, merge_files):
    run_job(tmp_path, VERSIONS)
    merge_files(tmp_path)
    delete_inputs(tmp_path, ["a"])
    expire_remove_actions(tmp_path)

    vacuum_table(tmp_path, retention_hours=0)

    assert list_stored_ids(tmp_path) == set("bcdef")
    assert_current(tmp_path, dict.fromkeys("bcdef", TWO_ROWS))


def test_uncommitted_rows_of_a_deleted_input_are_erased(tmp_path):
    write_bundle(tmp_path, start_job(tmp_path).epoch, [0])

    delete_inputs(tmp_path, ["id-0"])
    vacuum_table(tmp_path, retention_hours=0)

    assert list_stored_ids(tmp_path) == set()


def test_unknown_file_is_deleted_only_if_it_is_an_old_file_of_a_delta_writer(tmp_path, monkeypatch):
    run_job(tmp_path, VERSIONS)
    (tmp_path / "other").mkdir()
    for name in ("part-0.parquet", "part-old.parquet", "rows.parquet", "other/part-0.parquet"):
        shutil.copyfile(tmp_path / min(list_live_files(tmp_path)), tmp_path / name)
    os.utime(tmp_path / "part-0.parquet", (time.time() + 1,) * 2)
    os.utime(tmp_path / "part-old.parquet", (time.time() - DAY_S,) * 2)
    pq.write_table(pa.table({"input_id": ["a"]}), tmp_path / "part-manifest.parquet")

    assert vacuum_table(tmp_path, retention_hours=0) == []
    advance_clock(monkeypatch, 8)
    assert vacuum_table(tmp_path, retention_hours=0) == ["part-0.parquet"]


def test_retention_above_that_of_remove_actions_counts_from_the_last_use(tmp_path, monkeypatch):
    run_job(tmp_path, {"a": TWO_ROWS})
    [path] = list_live_files(tmp_path)
    os.utime(tmp_path / path, (time.time() - 60 * DAY_S,) * 2)
    delete_inputs(tmp_path, ["a"])
    expire_remove_actions(tmp_path)

    for day_count, expected_paths in ((0, []), (29, []), (31, [path])):
        advance_clock(monkeypatch, day_count)
        assert vacuum_table(tmp_path, retention_hours=720) == expected_paths


def test_paused_compaction_does_not_commit_a_file_that_vacuum_has_deleted(tmp_path, monkeypatch):
    run_job(tmp_path, VERSIONS)
    build_actions, deleted_paths = compaction._build_actions, []

    def build_actions_and_vacuum(*arguments):
        advance_clock(monkeypatch, 4)
        deleted_paths.extend(vacuum_table(tmp_path, retention_hours=0))
        return build_actions(*arguments)

    monkeypatch.setattr(compaction, "_build_actions", build_actions_and_vacuum)

    assert compact_table(tmp_path) == CompactionResult(0, 0)
    assert len(deleted_paths) == 1
    assert_current(tmp_path, VERSIONS)


def test_vacuum_continues_if_a_job_prunes_the_records_that_it_reads(tmp_path, monkeypatch):
    run_job(tmp_path, VERSIONS)
    delete_inputs(tmp_path, ["a"])
    run_job(tmp_path, VERSIONS)
    compact_table(tmp_path)
    run_job(tmp_path, VERSIONS | {"new": TWO_ROWS})
    expire_remove_actions(tmp_path)
    expected_paths = vacuum_table(tmp_path, retention_hours=0, dry_run=True)
    iterate_file_paths = RecordChain.iterate_file_paths

    def run_job_and_iterate(chain):
        monkeypatch.undo()
        run_job(tmp_path, VERSIONS)
        return iterate_file_paths(chain)

    monkeypatch.setattr(RecordChain, "iterate_file_paths", run_job_and_iterate)

    assert vacuum_table(tmp_path, retention_hours=0) == expected_paths != []


def hide_last_error_log_entries(table, first_versions):
    """Move the error log's entries after a job of `first_versions` to the returned directory."""
    log_directory, hidden_directory = table / "_errors/_delta_log", table.parent / "hidden"
    run_job(table, first_versions)
    first_paths = set(log_directory.iterdir())
    for input_ids in ("x", "xy", "xyz"):
        run_job(table, first_versions | dict.fromkeys(input_ids, ERROR))
    for input_id in "ef":  # The chain then has no change of an error entry.
        delete_inputs(table, [input_id])
        run_job(table, {input_id: TWO_ROWS})
    hidden_directory.mkdir()
    for path in set(log_directory.iterdir()) - first_paths:
        shutil.move(path, hidden_directory)
    return hidden_directory


def test_error_files_are_kept_if_the_listing_of_their_log_ends_early(tmp_path):
    table, first_versions = tmp_path / "table", VERSIONS | {"w": ERROR}
    hidden_directory = hide_last_error_log_entries(table, first_versions)

    vacuum_table(table, retention_hours=0)

    shutil.copytree(hidden_directory, table / "_errors/_delta_log", dirs_exist_ok=True)
    assert_current(table, first_versions | dict.fromkeys("xyz", ERROR))


@pytest.mark.parametrize("first_versions", [VERSIONS, VERSIONS | {"w": ERROR}])
def test_deleted_error_entry_is_erased_from_a_file_that_an_older_log_lacks(
    tmp_path, first_versions
):
    table = tmp_path / "table"
    hide_last_error_log_entries(table, first_versions)

    delete_inputs(table, ["x"])
    vacuum_table(table, retention_hours=0)

    assert "x" not in list_stored_ids(table / "_errors")
