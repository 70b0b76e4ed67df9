"""A copy of a table's directory that was made while a job wrote the table."""

import shutil

import pytest

from headrace.errors import TableError
from tests.support.table_runs import ERROR, TWO_ROWS, TableRun, assert_current, run_job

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
