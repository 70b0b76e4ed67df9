"""A table of format version 1, which commit 477185e wrote with `build_pipeline(TEXTS)`.

Three jobs with a limit left the input "f" unprocessed, and one archive of ids.
"""

import itertools
import shutil
from contextlib import closing
from pathlib import Path

import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.errors import TableError
from headrace.table.commit.deletion import delete_inputs
from headrace.table.commit.records import Totals
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.maintenance.verification import verify_table
from tests.support.table_jobs import compare_ids, open_committer, read_columns, read_error_ids
from tests.support.table_runs import crash_after_writes, expire_transactions

FIXTURE_PATH = Path(__file__).parent / "fixtures" / "format_version_1"
TEXTS = {"a": "one two", "b": "three", "c": "", "d": "bad", "e": "four five six", "f": "seven"}
PIPELINE_OPTIONS = {"stage_names": ["split_words", "write"], "version": "first"}


@pytest.fixture
def table(tmp_path):
    return shutil.copytree(FIXTURE_PATH, tmp_path / "table")


def build_pipeline(texts, table):
    def split_words(row):
        if row["text"] == "bad":
            raise ValueError("bad text")
        return [{"word": word} for word in row["text"].split()]

    items = [{"id": input_id, "text": text} for input_id, text in texts.items()]
    words = hr.from_items(items, id_column="id").flat_map(split_words)
    return words.write_delta(table, version="first", max_error_rate=1)


def read_words(table):
    return " ".join(word for *_, word in read_columns(table, ["input_id", "row_index", "word"]))


def migrate_table(table, versions=None):
    """Open the table as a job does, and return its progress."""
    with closing(open_committer(table, **PIPELINE_OPTIONS)) as committer:
        progress = compare_ids(committer, list(TEXTS), versions)
        committer.initialize_progress(progress)
    return list(progress.outputs), list(progress.errors), list(progress.stale)


def test_table_resumes_verifies_and_then_notices_changed_inputs(table):
    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        status = cluster.client.submit(build_pipeline(TEXTS, table)).wait()
        assert (status.committed_count, status.skipped_count, status.changed_count) == (1, 5, 0)
        assert read_words(table) == "one two three four five six seven"
        assert DeltaTable(table).metadata().configuration["headrace.formatVersion"] == "4"

        texts = TEXTS | {"a": "bad", "d": "repaired"}
        assert cluster.client.submit(build_pipeline(texts, table)).wait().changed_count == 2

    assert read_words(table) == "three repaired four five six seven"
    assert read_error_ids(table) == ["a"]
    assert verify_table(table).violations == {}


def test_maintenance_and_verification_need_no_migration(table):
    compact_table(table)
    assert len(vacuum_table(table, retention_hours=0)) == 2

    report = verify_table(table)

    assert (report.violations, report.totals) == ({}, Totals(4, 1, 6))
    assert DeltaTable(table).metadata().configuration["headrace.formatVersion"] == "1"
    assert migrate_table(table) == ([0, 1, 2, 4], [3], [])


def test_crash_at_each_write_leaves_a_table_that_verifies_and_migrates(tmp_path):
    for write_count in itertools.count():
        table, progress = shutil.copytree(FIXTURE_PATH, tmp_path / str(write_count)), None
        with crash_after_writes(write_count):
            progress = migrate_table(table)

        assert verify_table(table).violations == {}
        assert migrate_table(table) == ([0, 1, 2, 4], [3], [])
        assert migrate_table(table, [2, 1, 1, 2, 1, 1])[2] == [0, 3]
        if progress:
            break
    assert write_count > 8


def test_table_without_transactions_migrates(table):
    expire_transactions(table)

    assert migrate_table(table) == ([0, 1, 2, 4], [3], [])


def test_input_that_lost_its_rows_before_the_migration_is_stale(table):
    DeltaTable(table).delete("input_id = 'b'")

    # Version 1 does not record that "c" never had rows.
    assert migrate_table(table)[2] == [1, 2]


@pytest.mark.xfail(reason="version 1 stored no row counts", strict=True, raises=AssertionError)
def test_input_that_lost_its_last_row_before_the_migration_is_stale(table):
    DeltaTable(table).delete("input_id = 'e' and row_index = 2")

    assert 4 in migrate_table(table)[2]


def test_another_pipeline_is_refused_without_a_migration(table):
    with pytest.raises(TableError, match="version was 'first' and is 'second'"):
        open_committer(table, **PIPELINE_OPTIONS | {"version": "second"})

    assert DeltaTable(table).version() == DeltaTable(FIXTURE_PATH).version()


def test_deletion_migrates_the_table(table):
    assert delete_inputs(table, ["a", "d"]) == 2

    assert read_words(table) == "three four five six"
    assert migrate_table(table) == ([1, 2, 4], [], [])


@pytest.mark.xfail(reason="version 1 stored no versions", strict=True, raises=AssertionError)
def test_input_that_changes_before_a_job_first_lists_it_is_stale(table):
    with closing(open_committer(table, **PIPELINE_OPTIONS)) as committer:
        committer.initialize_progress(compare_ids(committer, ["f"]))

    assert 0 in migrate_table(table, [2, 1, 1, 1, 1, 1])[2]
