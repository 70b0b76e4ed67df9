"""The counts of a job whose manifest has another fingerprint after a restart."""

from contextlib import closing

import pytest

from headrace.table.commit.job_result import read_job_totals
from tests.support.table_runs import ERROR, TWO_ROWS, TableRun, run_job


def test_error_entries_count_towards_the_limit_if_positions_are_unchanged(tmp_path):
    versions = {"a": TWO_ROWS, "b": ERROR, "c": ERROR} | dict.fromkeys("defg", TWO_ROWS)
    with closing(TableRun(tmp_path, versions, job_id="job", limit=4)) as run:
        run.commit_inputs(3)

    with closing(TableRun(tmp_path, versions | {"h": TWO_ROWS}, job_id="job", limit=4)) as run:
        assert run.pending == [3]


def test_error_entries_count_towards_the_limit_if_positions_have_moved(tmp_path):
    versions = {"b": TWO_ROWS, "c": ERROR, "d": ERROR} | dict.fromkeys("efgh", TWO_ROWS)
    with closing(TableRun(tmp_path, versions, job_id="job", limit=4)) as run:
        run.commit_inputs(3)

    with closing(TableRun(tmp_path, {"a": TWO_ROWS} | versions, job_id="job", limit=4)) as run:
        assert run.pending == [0]


def test_totals_include_only_the_error_entries_of_the_job_if_positions_have_moved(tmp_path):
    run_job(tmp_path, {"z": ERROR})
    versions = {"b": TWO_ROWS, "c": ERROR, "d": ERROR, "e": TWO_ROWS, "z": ERROR}
    with closing(TableRun(tmp_path, versions, job_id="job")) as run:
        run.commit_inputs(3)

    with closing(TableRun(tmp_path, {"a": ERROR} | versions, job_id="job")) as run:
        run.commit_inputs(1)
        assert read_job_totals(run.storage.store, "job") == (1, 3, 2)


def test_moved_error_entry_counts_once_if_its_input_fails_again(tmp_path):
    versions = {"b": ERROR, "c": ERROR, "d": TWO_ROWS}
    with closing(TableRun(tmp_path, versions, job_id="job", retry_errors=True)) as run:
        run.commit_inputs(2)

    versions = {"a": TWO_ROWS} | versions
    with closing(TableRun(tmp_path, versions, job_id="job", retry_errors=True)) as run:
        run.commit_inputs(2)
        assert read_job_totals(run.storage.store, "job") == (1, 2, 2)


@pytest.mark.xfail(reason="its previous position is lost", strict=True, raises=AssertionError)
def test_moved_error_entry_counts_once_beside_the_entries_of_an_earlier_job(tmp_path):
    versions = {"b": ERROR, "c": ERROR, "d": ERROR}
    run_job(tmp_path, versions)
    with closing(TableRun(tmp_path, versions, job_id="job", retry_errors=True)) as run:
        run.commit_inputs(1)

    versions = {"a": TWO_ROWS} | versions
    with closing(TableRun(tmp_path, versions, job_id="job", retry_errors=True)) as run:
        run.commit_inputs(2)
        assert read_job_totals(run.storage.store, "job") == (1, 1, 2)
