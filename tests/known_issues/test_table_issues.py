"""Open bugs of the output table."""

import shutil

import pytest

from headrace.errors import TableError
from tests.support.table_runs import TWO_ROWS, assert_current, run_job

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
