"""`compact_table`, file statistics and `read_outputs`."""

import itertools
import os

import polars
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from headrace.errors import TableError
from headrace.table.commit.deletion import delete_inputs
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.maintenance import compaction, rewriting
from headrace.table.maintenance.compaction import CompactionResult, compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.reading import data_files
from headrace.table.reading.lookup import read_outputs
from headrace.table.repair import reconciliation
from tests.support.table_jobs import clean_log
from tests.support.table_runs import (
    ERROR,
    THREE_ROWS,
    TWO_ROWS,
    TableRun,
    assert_current,
    list_live_files,
    run_job,
)
from tests.support.writer_driver import WriterFactory, write_files

# A job writes four files of equal size, whose ids are not in the order of their commits.
VERSIONS = dict.fromkeys("abcjkldefghi", TWO_ROWS)


def compact_in_pairs(table):
    size_bytes = max((table / path).stat().st_size for path in list_live_files(table))
    return compact_table(table, target_size_bytes=2 * size_bytes)


def read_id_ranges(table):
    actions = pa.table(DeltaTable(table).get_add_actions(flatten=True)).to_pylist()
    return sorted(action["min.input_id"] + action["max.input_id"] for action in actions)


def run_after_first_merge(monkeypatch, action):
    execute_rewrite, call_indexes = rewriting.execute_rewrite, itertools.count()

    def merge_and_act(*arguments):
        result = execute_rewrite(*arguments)
        if next(call_indexes) == 0:
            action()
        return result

    monkeypatch.setattr(rewriting, "execute_rewrite", merge_and_act)


def test_files_have_id_ranges_that_stay_narrow(tmp_path):
    run_job(tmp_path, VERSIONS)
    assert read_id_ranges(tmp_path) == ["ac", "df", "gi", "jl"]

    assert compact_in_pairs(tmp_path) == CompactionResult(4, 2)
    delete_inputs(tmp_path, ["a"])

    assert read_id_ranges(tmp_path) == ["bf", "gl"]
    assert len(polars.scan_delta(str(tmp_path)).filter(input_id="l").collect()) == 2


def test_next_job_reads_no_merged_file_even_after_log_cleanup(tmp_path, monkeypatch):
    run_job(tmp_path, VERSIONS)
    compact_in_pairs(tmp_path)
    clean_log(tmp_path)
    monkeypatch.delattr(reconciliation, "index_files")

    run_job(tmp_path, VERSIONS | {"e": THREE_ROWS})

    assert_current(tmp_path, VERSIONS | {"e": THREE_ROWS})


def test_files_with_other_columns_are_merged(tmp_path):
    run_job(tmp_path, {"a": TWO_ROWS})
    rows = pa.table({"label": ["x"], "row_index": [0], "input_id": ["b"]})
    write_deltalake(tmp_path, rows, mode="append", schema_mode="merge")

    assert compact_table(tmp_path) == CompactionResult(2, 1)

    expected_rows = [("a", 0, 1, None), ("a", 1, 1, None), ("b", 0, None, "x")]
    assert sorted(polars.read_delta(str(tmp_path)).rows()) == expected_rows


@pytest.mark.parametrize(("row_bytes", "expected_count"), [(10, 1), (3000, 3)])
def test_files_of_different_jobs_are_merged_only_if_small(tmp_path, row_bytes, expected_count):
    with WriterFactory(tmp_path) as factory:
        for _ in range(3):
            write_files(factory, [[{"blob": os.urandom(row_bytes)} for _ in range(60)]] * 2)

    assert compact_table(factory.table_uri) == CompactionResult(6, expected_count)


def test_merge_of_a_file_that_a_job_replaces_meanwhile_is_discarded(tmp_path, monkeypatch):
    run_job(tmp_path, VERSIONS)
    run = TableRun(tmp_path, VERSIONS | {"a": THREE_ROWS})

    def replace_and_delete():
        run.commit_inputs(1)
        paths = vacuum_table(tmp_path, retention_hours=0, dry_run=True)
        # A vacuum would also discard the other merge.
        [replaced_path] = (path for path in paths if not path.startswith("_data/00000000/"))
        (tmp_path / replaced_path).unlink()

    run_after_first_merge(monkeypatch, replace_and_delete)

    assert compact_in_pairs(tmp_path) == CompactionResult(2, 1)
    run.finish()
    assert_current(tmp_path, VERSIONS | {"a": THREE_ROWS})


@pytest.mark.slow
def test_discarded_merge_leaves_no_file_with_deleted_rows(tmp_path, monkeypatch):
    run_job(tmp_path, VERSIONS)
    run_after_first_merge(monkeypatch, lambda: run_job(tmp_path, {"a": THREE_ROWS}))
    assert compact_table(tmp_path) == CompactionResult(0, 0)

    delete_inputs(tmp_path, ["e"])
    vacuum_table(tmp_path, retention_hours=0)

    rows = polars.read_parquet(list(tmp_path.glob("_data/*/*")), columns=["input_id"])
    assert set(rows["input_id"]) == VERSIONS.keys() - {"e"}


@pytest.mark.slow
def test_vacuum_deletes_the_merge_of_a_compaction_that_a_changed_type_fails(tmp_path, monkeypatch):
    def change_type():
        run_job(tmp_path, {"a": THREE_ROWS})
        monkeypatch.setattr(compaction, "has_retyped_columns", lambda *_: True)

    run_job(tmp_path, VERSIONS)
    run_after_first_merge(monkeypatch, change_type)
    with pytest.raises(TableError, match="has changed its type"):
        compact_table(tmp_path)

    vacuum_table(tmp_path, retention_hours=0)

    assert not list(tmp_path.glob("_data/00000000/*"))


@pytest.mark.slow
def test_interrupt_while_a_commit_is_applied_deletes_no_committed_file(tmp_path, monkeypatch):
    def apply_removals(log, actions):
        log.state.file_actions.clear()
        raise KeyboardInterrupt

    run_job(tmp_path, VERSIONS)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        run_after_first_merge(patch, lambda: patch.setattr(DeltaLog, "apply_entry", apply_removals))
        compact_table(tmp_path)

    (path,) = list_live_files(tmp_path)
    assert (tmp_path / path).exists()


def test_vacuum_applies_its_retention_to_the_file_of_an_interrupted_merge(tmp_path, monkeypatch):
    def interrupt():
        raise KeyboardInterrupt

    run_job(tmp_path, VERSIONS)
    monkeypatch.setattr(compaction, "_commit_merges", lambda *_: interrupt())
    with pytest.raises(KeyboardInterrupt):
        compact_table(tmp_path)
    [path] = tmp_path.glob("_data/00000000/*")

    assert vacuum_table(tmp_path, retention_hours=1) == []
    assert vacuum_table(tmp_path, retention_hours=0) == [str(path.relative_to(tmp_path))]


def test_vacuum_without_retention_costs_a_running_compaction_only_its_work(tmp_path, monkeypatch):
    run_job(tmp_path, VERSIONS)
    run_after_first_merge(monkeypatch, lambda: vacuum_table(tmp_path, retention_hours=0))

    assert compact_table(tmp_path) == CompactionResult(0, 0)
    assert_current(tmp_path, VERSIONS)


def test_long_compaction_runs_in_processes_and_commits_in_steps(tmp_path, monkeypatch):
    run_job(tmp_path, VERSIONS)
    version = DeltaTable(tmp_path).version()
    monkeypatch.setattr(compaction, "COMMIT_INTERVAL_S", 0)
    monkeypatch.setattr(compaction, "MIN_PARALLEL_GROUP_COUNT", 2)
    monkeypatch.setattr(compaction, "CHECKPOINT_INTERVAL", 4)

    compact_in_pairs(tmp_path)

    assert (tmp_path / f"_delta_log/{version + 2:020d}.checkpoint.parquet").exists()
    assert_current(tmp_path, VERSIONS)


@pytest.mark.parametrize(
    "change_files",
    [lambda table: None, compact_in_pairs, lambda table: DeltaTable(table).optimize.compact()],
)
def test_lookup_reads_only_the_file_of_the_input(tmp_path, monkeypatch, change_files):
    run_job(tmp_path, VERSIONS | {"failed": ERROR})
    change_files(tmp_path)
    paths, read_input_rows = [], data_files.read_input_rows

    def record_read(store, path, *arguments):
        paths.append(path)
        return read_input_rows(store, path, *arguments)

    monkeypatch.setattr(data_files, "read_input_rows", record_read)

    rows = read_outputs(tmp_path, ["k", "j", "failed", "absent"])

    assert rows.to_pydict() == {"input_id": list("jjkk"), "row_index": [0, 1] * 2, "value": [1] * 4}
    assert len(paths) == 1
    assert read_outputs(tmp_path, []).schema == rows.schema
