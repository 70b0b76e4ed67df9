"""Open bugs of the output table."""

import shutil

import pytest

from headrace.errors import TableError
from headrace.protocol.messages.source import ItemSource
from tests.support import table_runs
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


@pytest.mark.xfail(reason="that job has no item versions", strict=True, raises=AssertionError)
def test_items_stay_current_after_a_job_of_release_477185e_has_resumed(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(table_runs, "ItemSource", lambda *columns: ItemSource(*columns[:3]))
        run_job(tmp_path, VERSIONS)

    assert run_job(tmp_path, VERSIONS).changed_count == 0
