"""A later job retries the entries that an outage or a lost worker could explain."""

import shutil
import time
from contextlib import closing
from pathlib import Path

import pytest

from headrace.coordinator.commands import Commit
from headrace.coordinator.runtime.error_retries import RETRY_DELAY_S
from headrace.table.maintenance.verification import verify_table
from tests.support.table_jobs import (
    build_error,
    compare_ids,
    open_committer,
    read_columns,
    run_all_maintenance,
)
from tests.support.table_runs import TWO_ROWS, TableRun, read_outcomes
from tests.table.test_migration import FIXTURE_PATH, PIPELINE_OPTIONS, TEXTS

VERSIONS = {"id-0": TWO_ROWS, "id-1": TWO_ROWS}
COLUMNS = ["input_id", "is_retryable", "retry_count"]


@pytest.fixture
def advance_clock(monkeypatch):
    offsets_s, get_time = [], time.time
    monkeypatch.setattr(time, "time", lambda: get_time() + sum(offsets_s))
    return offsets_s.append


def fail_pending_inputs(table, versions=VERSIONS, job_id=None, **options):
    """Run a job in which every input fails, and return their positions. Input 0 is retryable."""
    with closing(TableRun(table, versions, job_id=job_id, **options)) as run:
        errors = [build_error(key, is_retryable=key == 0) for key in run.pending]
        run.storage.commit_outcomes(Commit(job_id or "", [], errors))
        return run.pending


def test_entry_is_retried_after_an_hour_and_three_times_in_all(tmp_path, advance_clock):
    assert fail_pending_inputs(tmp_path) == [0, 1]
    for retry_count in (1, 2, 3):
        advance_clock(RETRY_DELAY_S - 60)
        assert fail_pending_inputs(tmp_path) == []
        advance_clock(61)
        assert fail_pending_inputs(tmp_path) == [0]
        expected = [("id-0", retry_count < 3, retry_count), ("id-1", False, 0)]
        assert read_columns(tmp_path / "_errors", COLUMNS) == expected

    advance_clock(10 * RETRY_DELAY_S)

    assert fail_pending_inputs(tmp_path) == []


def test_successful_retry_replaces_the_entry(tmp_path, advance_clock):
    fail_pending_inputs(tmp_path)
    run_all_maintenance(tmp_path)
    advance_clock(RETRY_DELAY_S + 1)

    TableRun(tmp_path, VERSIONS).finish()

    assert read_outcomes(tmp_path) == {"id-0": [TWO_ROWS] * 2, "id-1": "corrupt"}


def test_resumed_job_does_not_retry_its_own_entry(tmp_path, advance_clock):
    fail_pending_inputs(tmp_path, job_id="job")
    advance_clock(RETRY_DELAY_S + 1)

    assert fail_pending_inputs(tmp_path, job_id="job") == []


def test_changed_input_starts_without_retries(tmp_path):
    fail_pending_inputs(tmp_path)
    fail_pending_inputs(tmp_path, retry_errors=True)

    fail_pending_inputs(tmp_path, VERSIONS | {"id-0": TWO_ROWS + 4})

    assert read_columns(tmp_path / "_errors", COLUMNS) == [("id-0", True, 0), ("id-1", False, 1)]


def test_error_table_of_an_earlier_release_gains_the_columns(tmp_path):
    table = Path(shutil.copytree(FIXTURE_PATH, tmp_path / "table"))

    with closing(open_committer(table, **PIPELINE_OPTIONS)) as committer:
        committer.initialize_progress(compare_ids(committer, list(TEXTS)))
        committer.commit([], [build_error(5, input_id="f", is_retryable=True)])
        rows = [row for batch in committer.read_error_rows(COLUMNS) for row in batch]

    expected = [("d", None, None), ("f", True, 0)]
    assert read_columns(table / "_errors", COLUMNS) == expected
    assert sorted(tuple(row[name] for name in COLUMNS) for row in rows) == expected
    assert verify_table(table).violations == {}
