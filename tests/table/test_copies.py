"""A copy of a table's directory that was made while a job wrote the table."""

import shutil
from functools import partial

import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

from headrace.errors import TableError
from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from tests.support.table_jobs import start_job
from tests.support.table_runs import (
    ERROR,
    OTHER_TWO_ROWS,
    TWO_ROWS,
    TableRun,
    assert_current,
    crash_after_writes,
    read_outcomes,
    run_job,
)
from tests.support.writer_driver import WriterFactory, write_files

VERSIONS = dict.fromkeys("abcde", TWO_ROWS) | {"failed": ERROR} | dict.fromkeys("xyz", TWO_ROWS)


def copy_during_job(table, backup):
    """Copy the data files of both tables after the job's first commit, and the rest later."""
    run = TableRun(table, VERSIONS, job_id="job")
    run.commit_inputs(3)
    shutil.copytree(table, backup)
    run.commit_inputs(3)
    run.close()
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_data"), dirs_exist_ok=True)


def test_next_job_computes_the_outcomes_whose_files_the_copy_lacks(tmp_path):
    copy_during_job(tmp_path / "table", tmp_path / "backup")

    run = TableRun(tmp_path / "backup", VERSIONS)

    assert run.pending == [3, 4, 5, 6, 7, 8]
    run.finish()
    assert_current(tmp_path / "backup", VERSIONS)


def test_source_of_a_missing_rewrite_returns_with_the_rows_of_other_jobs(tmp_path):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, VERSIONS)
    compact_table(table)
    shutil.copytree(table, backup)
    changes = dict.fromkeys("ax", OTHER_TWO_ROWS)
    TableRun(table, changes).finish(inputs_per_commit=1)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_data"), dirs_exist_ok=True)

    assert run_job(backup, changes).changed_count == 2

    assert_current(backup, VERSIONS | changes)


def test_source_of_a_missing_error_file_returns_with_the_entries_of_other_jobs(tmp_path):
    table, backup = tmp_path / "table", tmp_path / "backup"
    versions, changes = dict.fromkeys("abc", ERROR) | {"d": TWO_ROWS}, {"a": TWO_ROWS, "e": ERROR}
    run_job(table, versions)
    shutil.copytree(table, backup)
    run_job(table, changes)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_data"), dirs_exist_ok=True)

    run_job(backup, changes)

    assert_current(backup, versions | changes)


@pytest.mark.parametrize("missing_ids", ["a", "b", "ab"])
def test_each_input_has_its_latest_entry_whichever_error_files_are_missing(tmp_path, missing_ids):
    versions, changes = dict.fromkeys("ab", ERROR) | {"c": TWO_ROWS}, {"a": 2 * ERROR}
    run_job(tmp_path, versions)
    run_job(tmp_path, changes)
    for path in tmp_path.glob("_errors/_data/00000002/*"):
        if pq.read_table(path)["input_id"][0].as_py() in missing_ids:
            path.unlink()

    run_job(tmp_path, changes)

    assert_current(tmp_path, versions | changes)


def test_copy_that_lacks_the_files_of_a_widened_column_is_refused(tmp_path):
    with WriterFactory(tmp_path) as factory:
        write_files(factory, [[{"x": 1}]])
        write_files(factory, [[{"x": 0.5}]])
    [path] = tmp_path.glob("table/_data/*/1-*")
    path.unlink()

    with pytest.raises(TableError, match="with the table's column types"):
        start_job(factory.table_uri, job_id="second")


def test_resumed_job_does_not_succeed_with_a_missing_file(tmp_path):
    run = TableRun(tmp_path, VERSIONS, job_id="job")
    run.commit_inputs(3)
    run.close()
    [path] = tmp_path.glob("_data/*/*")
    path.unlink()

    with pytest.raises(TableError, match="outcomes of 3 inputs"):
        run_job(tmp_path, VERSIONS, job_id="job")

    run_job(tmp_path, VERSIONS)
    assert_current(tmp_path, VERSIONS)


def test_no_file_is_removed_while_the_data_directory_is_absent(tmp_path):
    run_job(tmp_path, VERSIONS)
    (tmp_path / "_data").rename(tmp_path / "unmounted")

    with pytest.raises(TableError, match="_data is empty"):
        run_job(tmp_path, VERSIONS)

    (tmp_path / "unmounted").rename(tmp_path / "_data")
    assert_current(tmp_path, VERSIONS)


@pytest.mark.parametrize("pattern", ["_data/*/*", "_errors/_data/*/*"])
@pytest.mark.parametrize(("versions", "limit"), [({"new": TWO_ROWS}, None), (VERSIONS, 1)])
def test_missing_file_stays_live_unless_the_job_recomputes_it(tmp_path, pattern, versions, limit):
    run_job(tmp_path, VERSIONS)
    path = min(tmp_path.glob(pattern))
    path.rename(tmp_path / "hidden")

    with pytest.raises(TableError, match="that this job would not process again"):
        run_job(tmp_path, versions, limit=limit)

    (tmp_path / "hidden").rename(path)
    assert_current(tmp_path, VERSIONS)


def test_deletion_keeps_a_temporarily_missing_file_of_other_inputs(tmp_path):
    run_job(tmp_path, {"deleted": TWO_ROWS})
    run_job(tmp_path, VERSIONS)
    path = max(tmp_path.glob("_data/*/*"))
    path.rename(tmp_path / "hidden")

    assert delete_inputs(tmp_path, ["deleted"]) == 1

    (tmp_path / "hidden").rename(path)
    assert_current(tmp_path, VERSIONS)


@pytest.mark.parametrize(
    "write_table",
    [
        partial(run_job, versions=VERSIONS),
        partial(delete_inputs, input_ids=["a", "x"]),
        compact_table,
    ],
    ids=["job", "deletion", "compaction"],
)
def test_job_completes_a_copy_that_overlaps_two_writers(tmp_path, write_table):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, dict.fromkeys("ab", TWO_ROWS))
    shutil.copytree(table, backup)
    run_job(table, VERSIONS)
    write_table(table)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_data"), dirs_exist_ok=True)

    run_job(backup, VERSIONS)

    assert_current(backup, VERSIONS)


@pytest.mark.parametrize("version", [TWO_ROWS, ERROR])
def test_vacuum_keeps_the_sources_of_missing_files_until_the_repair(tmp_path, version):
    table, backup = tmp_path / "table", tmp_path / "backup"
    versions, changes = dict.fromkeys("abc", version) | {"d": TWO_ROWS}, {"a": version + 4}
    run_job(table, versions)
    shutil.copytree(table, backup)
    run_job(table, changes)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_data"), dirs_exist_ok=True)

    with pytest.raises(TableError, match="Nothing was deleted"):
        vacuum_table(backup, retention_hours=0)

    run_job(backup, changes)
    assert vacuum_table(backup, retention_hours=0)
    assert_current(backup, versions | changes)


@pytest.mark.slow
@pytest.mark.parametrize("deleted_ids", ["a", "ab", "abcd"])
@pytest.mark.parametrize("changes", [{}, {"c": OTHER_TWO_ROWS}])
@pytest.mark.parametrize("is_compacted", [False, True])
def test_job_completes_a_copy_that_overlaps_a_deletion(
    tmp_path, deleted_ids, changes, is_compacted
):
    table, backup, changes = tmp_path / "table", tmp_path / "backup", changes | {"new": TWO_ROWS}
    run_job(table, VERSIONS)
    if is_compacted:
        compact_table(table)
    shutil.copytree(table, backup)
    delete_inputs(table, list(deleted_ids))
    TableRun(table, changes).finish(inputs_per_commit=1)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_data"), dirs_exist_ok=True)

    run_job(backup, changes)

    versions = {name: version for name, version in VERSIONS.items() if name not in deleted_ids}
    assert_current(backup, versions | changes)
    vacuum_table(backup, retention_hours=0)
    assert delete_inputs(backup, ["e"]) == 1
    del versions["e"]
    assert_current(backup, versions | changes)


@pytest.mark.slow
@pytest.mark.parametrize("deleted_ids", [["a"], ["failed"], ["a", "b", "c", "failed"]], ids=str)
@pytest.mark.parametrize("changes", [{}, {"new": TWO_ROWS}, {"a": OTHER_TWO_ROWS}], ids=str)
@pytest.mark.parametrize("starts_with_deletion", [False, True])
def test_first_writer_of_a_copy_repeats_a_deletion_that_its_log_lacks(
    tmp_path, deleted_ids, changes, starts_with_deletion
):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, VERSIONS)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_headrace"))
    delete_inputs(table, deleted_ids)
    if changes:
        run_job(table, changes)
    shutil.copytree(table / "_headrace", backup / "_headrace")
    versions = {name: version for name, version in VERSIONS.items() if name not in deleted_ids}

    if starts_with_deletion:
        assert delete_inputs(backup, ["z"]) == 1
        del versions["z"]
    run_job(backup, changes | {"x": TWO_ROWS})

    assert_current(backup, versions | changes)


def copy_records(table, backup):
    shutil.copytree(table / "_headrace", backup / "_headrace", dirs_exist_ok=True)


@pytest.mark.slow
@pytest.mark.parametrize("copies_error_table", [False, True])
@pytest.mark.parametrize("starts_with_deletion", [False, True])
@pytest.mark.parametrize(
    "writes", [["a"], ["failed", "a"], ["a", None], [None, "a"], ["failed", None, "a"]], ids=str
)
def test_first_writer_repeats_deletions_whose_records_were_copied_over_older_ones(
    tmp_path, writes, starts_with_deletion, copies_error_table
):
    """Each of `writes` is the id of an input to delete, or None for a job."""
    table, backup, changes = tmp_path / "table", tmp_path / "backup", {"new": TWO_ROWS}
    run_job(table, VERSIONS)
    shutil.copytree(table, backup)
    for input_id in writes:
        if input_id:
            delete_inputs(table, [input_id])
        else:
            run_job(table, changes)
    if copies_error_table:
        shutil.copytree(table / "_errors", backup / "_errors", dirs_exist_ok=True)
    copy_records(table, backup)
    versions = {name: version for name, version in VERSIONS.items() if name not in writes}

    if starts_with_deletion:
        assert delete_inputs(backup, ["z"]) == 1
        del versions["z"]
    run_job(backup, changes)

    assert_current(backup, versions | changes)


@pytest.mark.slow
def test_copy_repeats_a_deletion_only_if_the_original_has_committed_it(tmp_path):
    deleted_states = []
    while True not in deleted_states:
        table, backup = (tmp_path / f"{name}{len(deleted_states)}" for name in ("table", "backup"))
        run_job(table, VERSIONS)
        shutil.copytree(table, backup)
        with crash_after_writes(len(deleted_states)):
            delete_inputs(table, ["a"])
        copy_records(table, backup)

        for path in (table, backup):
            run_job(path, {"x": TWO_ROWS})

        assert read_outcomes(backup) == read_outcomes(table)
        deleted_states.append("a" not in read_outcomes(table))


@pytest.mark.slow
@pytest.mark.parametrize("write_count", range(6))
def test_deletion_is_repeated_after_a_crash_of_the_first_writer_of_a_copy(tmp_path, write_count):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, VERSIONS)
    shutil.copytree(table, backup)
    delete_inputs(table, ["a"])
    copy_records(table, backup)
    with crash_after_writes(write_count):
        run_job(backup, {"x": TWO_ROWS})

    run_job(backup, {"x": TWO_ROWS})

    assert_current(backup, {name: VERSIONS[name] for name in VERSIONS.keys() - {"a"}})


@pytest.mark.slow
def test_job_on_a_copy_skips_the_epochs_of_records_that_its_log_lacks(tmp_path):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, VERSIONS)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_headrace"))
    for _ in range(2):
        run_job(table, VERSIONS, retry_errors=True)
    shutil.copytree(table / "_headrace", backup / "_headrace")

    run_job(backup, VERSIONS, retry_errors=True)

    assert_current(backup, VERSIONS)


@pytest.mark.slow
@pytest.mark.parametrize("prefix", ["", "_errors"])
def test_job_deletes_the_hint_of_a_checkpoint_that_a_copy_lacks(tmp_path, prefix):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, VERSIONS)
    shutil.copytree(table, backup)
    run_job(table, VERSIONS, retry_errors=True)
    DeltaTable(table / prefix).create_checkpoint()
    hint_path = table / prefix / "_delta_log/_last_checkpoint"
    shutil.copy(hint_path, backup / prefix / "_delta_log")

    for path in (table, backup):
        run_job(path, VERSIONS)

    assert_current(backup, VERSIONS)
    assert hint_path.exists()


@pytest.mark.slow
def test_copy_does_not_reuse_the_archive_ids_of_a_newer_sorted_index(tmp_path):
    table, backup, versions = tmp_path / "table", tmp_path / "backup", VERSIONS | {"new": TWO_ROWS}
    run_job(table, VERSIONS)
    shutil.copytree(table, backup)
    run_job(table, versions)
    delete_inputs(table, ["a"])
    compact_table(table)
    shutil.copytree(table / "_headrace/index", backup / "_headrace/index")

    run_job(backup, versions)
    for input_id in ("a", "new"):
        delete_inputs(backup, [input_id])
        del versions[input_id]

    assert_current(backup, versions)


@pytest.mark.slow
@pytest.mark.parametrize("has_earlier_records", [False, True])
@pytest.mark.parametrize(
    "deleted_ids", [["a"], ["x"], ["failed"], ["a", "b", "x", "failed"]], ids=str
)
@pytest.mark.parametrize("changes", [{}, {"b": OTHER_TWO_ROWS}], ids=str)
def test_job_completes_a_copy_that_overlaps_a_job_and_then_a_deletion(
    tmp_path, changes, deleted_ids, has_earlier_records
):
    table, backup, versions = tmp_path / "table", tmp_path / "backup", VERSIONS | changes
    run_job(table, dict.fromkeys("abc", TWO_ROWS))
    shutil.copytree(table, backup)
    run_job(table, versions)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_data"), dirs_exist_ok=True)
    delete_inputs(table, deleted_ids)
    if not has_earlier_records:
        shutil.rmtree(backup / "_headrace")
    copy_records(table, backup)
    versions = {name: version for name, version in versions.items() if name not in deleted_ids}

    run_job(backup, versions)

    assert_current(backup, versions)
