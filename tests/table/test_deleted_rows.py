"""Deletions remove all rows of their inputs, as every reader of the table sees them."""

import json
from contextlib import closing
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

from headrace.table.commit.deletion import delete_inputs
from headrace.table.commit.ownership import OwnedTable
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.verification import verify_table
from tests.support.table_jobs import clean_log
from tests.support.table_runs import (
    ERROR,
    OTHER_TWO_ROWS,
    TWO_ROWS,
    TableRun,
    assert_current,
    list_live_files,
    run_job,
    write_log_entry,
)

FIRST_WEEK = dict.fromkeys("abc", TWO_ROWS)
SECOND_WEEK = dict.fromkeys("xyz", TWO_ROWS)


def write_compacted_weeks(table):
    """The sorted index gets a part that has only inputs of FIRST_WEEK."""
    run_job(table, FIRST_WEEK)
    run_job(table, SECOND_WEEK)
    compact_table(table)


def delete_during_job(table, versions, input_ids):
    """Act as a `read_results` job whose source table has lost `input_ids`."""
    run = TableRun(table, versions)
    run.storage.committer.delete_outcomes(input_ids)
    run.finish()


def test_job_deletes_inputs_in_index_parts_that_its_manifest_lacks(tmp_path):
    write_compacted_weeks(tmp_path)

    delete_during_job(tmp_path, SECOND_WEEK, list(FIRST_WEEK))

    assert_current(tmp_path, SECOND_WEEK)


@pytest.mark.parametrize("is_compacted_again", [False, True])
def test_rows_that_an_earlier_release_left_are_removed(tmp_path, monkeypatch, is_compacted_again):
    write_compacted_weeks(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(OwnedTable, "plan_rewrites", lambda *_: [])
        delete_during_job(tmp_path, SECOND_WEEK, list(FIRST_WEEK))
    versions = SECOND_WEEK | {"a": TWO_ROWS}
    run = TableRun(tmp_path, versions)
    run.storage.committer._table.chain.update_summary(has_checked_deletions=False)
    run.finish()
    if is_compacted_again:
        compact_table(tmp_path)

    run = TableRun(tmp_path, versions)
    with closing(run):
        committer = run.storage.committer
        other_ids = committer.list_other_inputs(run.storage.manifest.iterate_versions())
        committer.delete_outcomes(other_ids)

    assert sorted(other_ids) == ["b", "c"]
    assert run_job(tmp_path, versions).changed_count == 1
    assert_current(tmp_path, versions)


@pytest.mark.slow
def test_deletion_removes_the_rows_that_an_earlier_release_left(tmp_path, monkeypatch):
    write_compacted_weeks(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(OwnedTable, "plan_rewrites", lambda *_: [])
        delete_during_job(tmp_path, SECOND_WEEK, list(FIRST_WEEK))
    run = TableRun(tmp_path, SECOND_WEEK | {"a": TWO_ROWS})
    run.storage.committer._table.chain.update_summary(has_checked_deletions=False)
    run.finish()

    assert delete_inputs(tmp_path, ["a", "b"]) == 2
    assert delete_inputs(tmp_path, ["c"]) == 1

    assert_current(tmp_path, SECOND_WEEK)


def move_rows(table, name, uri):
    """Replace all files by the file `name`, whose add action has the path `uri`."""
    paths = list_live_files(table)
    pq.write_table(pa.concat_tables(pq.read_table(table / path) for path in paths), table / name)
    add = {"path": uri, "partitionValues": {}, "size": (table / name).stat().st_size}
    actions = [{"remove": {"path": path, "dataChange": False}} for path in paths]
    write_log_entry(table, [*actions, {"add": add | {"modificationTime": 0, "dataChange": False}}])


FILE_NAMES = [
    ("a+b.parquet", "a+b.parquet"),
    ("at-10:00.parquet", "at-10:00.parquet"),
    ("a b(1).parquet", "a%20b(1).parquet"),
    ("a-b.parquet", "a%2Db.parquet"),
]


@pytest.mark.parametrize(("name", "uri"), FILE_NAMES)
@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("is_compacted", [False, True])
def test_remove_action_repeats_the_path_of_a_foreign_file(
    tmp_path, name, uri, has_checkpoint, is_compacted
):
    run_job(tmp_path, FIRST_WEEK | {"failed": ERROR})
    for table in (tmp_path, tmp_path / "_errors"):
        move_rows(table, name, uri)
        if has_checkpoint:
            clean_log(table)
    run_job(tmp_path, SECOND_WEEK)
    if is_compacted:
        compact_table(tmp_path)

    delete_inputs(tmp_path, ["a", "failed"])

    assert_current(tmp_path, dict.fromkeys("bcxyz", TWO_ROWS))


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_file_that_an_earlier_release_removed_under_another_path_is_repaired(
    tmp_path, has_checkpoint
):
    run_job(tmp_path, FIRST_WEEK)
    move_rows(tmp_path, "a+b.parquet", "a+b.parquet")
    if has_checkpoint:
        DeltaTable(tmp_path).create_checkpoint()
    versions = FIRST_WEEK | {"a": OTHER_TWO_ROWS}
    run_job(tmp_path, versions)
    for path in tmp_path.glob("_delta_log/*.json"):
        actions = list(map(json.loads, path.read_text().splitlines()))
        for remove in filter(None, (action.get("remove") for action in actions)):
            remove["path"] = quote(remove["path"])
        path.write_text("\n".join(map(json.dumps, actions)))

    assert "inputs with missing or repeated rows" in verify_table(tmp_path).violations
    run_job(tmp_path, versions)

    assert_current(tmp_path, versions)
