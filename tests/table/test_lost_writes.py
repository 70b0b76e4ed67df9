"""Stores that lose their last writes, and copies whose directories have different ages."""

import itertools
import os
import shutil
import threading
from contextlib import closing, contextmanager, suppress

import pytest
from deltalake import DeltaTable
from pyroaring import BitMap

from headrace.errors import TableError
from headrace.table.commit import record_chain
from headrace.table.commit.deletion import delete_inputs
from headrace.table.commit.record_chain import RecordChain
from headrace.table.delta import checkpoint
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.maintenance.verification import verify_table
from tests.support.table_runs import (
    ERROR,
    NO_ROWS,
    OTHER_TWO_ROWS,
    TWO_ROWS,
    TableRun,
    assert_current,
    run_job,
)

VERSIONS = dict.fromkeys("abc", TWO_ROWS) | {"failed": ERROR, "fixed": ERROR, "empty": NO_ROWS}
CHANGES = {"a": OTHER_TWO_ROWS, "failed": 2 * ERROR, "fixed": TWO_ROWS, "empty": ERROR}
NEW_VERSIONS = VERSIONS | CHANGES | {"new": TWO_ROWS, "new-failed": ERROR}


def restore_directory(backup, table):
    shutil.rmtree(table)
    shutil.copytree(backup, table)


@contextmanager
def intercept_writes(callback):
    """Call `callback` with the path of each put-if-absent, just before the store receives it."""
    put_if_absent, lock = TableStore.put_if_absent, threading.Lock()

    def put_after_callback(store, path, *arguments):
        with lock:
            callback(path)
            return put_if_absent(store, path, *arguments)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(TableStore, "put_if_absent", put_after_callback)
        yield


@pytest.mark.slow
@pytest.mark.parametrize("max_chain_length", [1, record_chain.MAX_CHAIN_LENGTH])
@pytest.mark.parametrize("lost_commit_count", [0, 1, 2])
def test_next_job_resumes_after_a_rollback_before_any_write(
    tmp_path, monkeypatch, lost_commit_count, max_chain_length
):
    monkeypatch.setattr(record_chain, "MAX_CHAIN_LENGTH", max_chain_length)

    def run_with_rollback(table, backup, write_index):
        def restore_backup(_):
            if next(indexes) == write_index:
                restore_directory(backup, table)

        indexes = itertools.count()
        run_job(table, VERSIONS)
        run = TableRun(table, NEW_VERSIONS)
        for _ in range(2 - lost_commit_count):
            run.commit_inputs(1)
        shutil.copytree(table, backup)
        for _ in range(lost_commit_count):
            run.commit_inputs(1)
        with intercept_writes(restore_backup), suppress(TableError):
            run.finish(inputs_per_commit=2)
            assert_current(table, NEW_VERSIONS)
        return next(indexes) > write_index

    for write_index in itertools.count():
        table = tmp_path / f"table{write_index}"
        if not run_with_rollback(table, tmp_path / f"backup{write_index}", write_index):
            break

        run_job(table, NEW_VERSIONS)

        assert_current(table, NEW_VERSIONS)


@pytest.mark.parametrize("keeps_record", [False, True], ids=["discarded", "left-by-a-crash"])
def test_record_that_follows_a_rollback_refuses_no_writer(tmp_path, monkeypatch, keeps_record):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, VERSIONS)
    shutil.copytree(table, backup)
    run = TableRun(table, NEW_VERSIONS)
    restore_directory(backup, table)
    monkeypatch.setattr(record_chain, "MAX_CHAIN_LENGTH", 1)
    if keeps_record:
        monkeypatch.setattr(RecordChain, "discard_record", lambda *_: None)
    with pytest.raises(TableError, match="Run the job again"):
        run.finish()

    assert delete_inputs(table, ["b"]) == 1
    run_job(table, NEW_VERSIONS)

    assert_current(table, NEW_VERSIONS)


def test_directory_that_was_emptied_during_a_job_accepts_a_new_table(tmp_path):
    run = TableRun(tmp_path / "table", VERSIONS)
    shutil.rmtree(tmp_path / "table")
    with pytest.raises(TableError, match="Run the job again"):
        run.finish()

    run_job(tmp_path / "table", VERSIONS)

    assert_current(tmp_path / "table", VERSIONS)


@pytest.mark.parametrize("later_job_count", [0, 2])
def test_job_fails_if_its_final_commit_is_lost_during_its_checks(
    tmp_path, monkeypatch, later_job_count
):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run = TableRun(table, VERSIONS)
    shutil.copytree(table, backup)

    def restore_backup(_):
        monkeypatch.undo()
        restore_directory(backup, table)
        for _ in range(later_job_count):
            run_job(table, {"other": TWO_ROWS})
        return []

    run.commit_inputs(len(VERSIONS))
    monkeypatch.setattr(RecordChain, "iterate_file_paths", restore_backup)

    with pytest.raises(TableError, match="has disappeared"):
        run.finish()


@pytest.mark.parametrize("writer", ["job", "deletion"])
def test_copy_keeps_its_outcomes_if_a_writer_runs_after_the_listing_of_the_records(
    tmp_path, writer
):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, VERSIONS)
    shutil.copytree(table, backup)
    if writer == "job":
        run_job(table, NEW_VERSIONS)
    else:
        delete_inputs(table, ["a"])
    for path in list(backup.glob("_headrace/*")):
        if not (table / path.relative_to(backup)).exists():
            path.unlink()

    assert_current(backup, VERSIONS)
    assert run_job(backup, VERSIONS).changed_count == 0


def test_log_cleanup_keeps_the_version_that_was_current_before_the_retention(tmp_path):
    run_job(tmp_path, VERSIONS)
    paths = list(tmp_path.glob("_delta_log/*"))
    for path in paths:
        os.utime(path, (0, 0))
    DeltaTable(tmp_path).alter.set_table_description("clips")

    checkpoint._checkpoint_and_clean(str(tmp_path))

    assert all(path.exists() for path in paths)


def test_job_prunes_only_the_records_of_versions_that_left_the_log(tmp_path):
    run_job(tmp_path, {"old": TWO_ROWS})
    old_paths = set(tmp_path.glob("_headrace/*.record"))
    run_job(tmp_path, VERSIONS)
    logged_paths = set(tmp_path.glob("_headrace/*.record")) - old_paths
    table = DeltaTable(tmp_path)
    table.create_checkpoint()
    for version in range(table.version()):
        (tmp_path / f"_delta_log/{version:020d}.json").unlink()

    run_job(tmp_path, NEW_VERSIONS)

    paths = set(tmp_path.glob("_headrace/*.record"))
    assert max(logged_paths) in paths
    assert paths.isdisjoint(old_paths)
    assert_current(tmp_path, NEW_VERSIONS | {"old": TWO_ROWS})


def copy_with_old_records(table, backup, write_table):
    run_job(table, VERSIONS)
    shutil.copytree(table, backup)
    write_table()
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_headrace"), dirs_exist_ok=True)


@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize("has_new_versions", [False, True])
def test_job_completes_a_copy_whose_records_are_older_than_its_log(
    tmp_path, has_new_versions, is_compacted
):
    table, backup = tmp_path / "table", tmp_path / "backup"

    def write_table():
        run_job(table, NEW_VERSIONS)
        if is_compacted:
            compact_table(table)

    copy_with_old_records(table, backup, write_table)
    old_versions = VERSIONS | {"new": OTHER_TWO_ROWS, "new-failed": 2 * ERROR}
    versions = NEW_VERSIONS if has_new_versions else old_versions

    run_job(backup, versions)

    assert_current(backup, versions)


def test_outcomes_of_another_pipeline_without_records_are_not_current(tmp_path):
    table, backup = tmp_path / "table", tmp_path / "backup"
    copy_with_old_records(table, backup, lambda: run_job(table, VERSIONS, 4, on_change="reprocess"))

    run_job(backup, VERSIONS)

    assert_current(backup, VERSIONS)


@pytest.mark.parametrize("starts_with_deletion", [False, True])
def test_outcomes_without_records_stay_invalid_until_a_job_lists_them(
    tmp_path, starts_with_deletion
):
    table, backup = tmp_path / "table", tmp_path / "backup"
    copy_with_old_records(table, backup, lambda: run_job(table, NEW_VERSIONS))
    versions = VERSIONS | {"new": OTHER_TWO_ROWS, "new-failed": 2 * ERROR}

    if starts_with_deletion:
        assert delete_inputs(backup, ["b"]) == 1
    run_job(backup, {"c": TWO_ROWS})

    assert verify_table(backup).violations
    run_job(backup, versions)
    assert_current(backup, versions)


def test_earlier_outcomes_stay_current_if_the_commits_without_records_only_added_inputs(tmp_path):
    table, backup, added = tmp_path / "table", tmp_path / "backup", {"new": TWO_ROWS}
    copy_with_old_records(table, backup, lambda: run_job(table, added))
    DeltaTable(backup).optimize.compact()

    run = TableRun(backup, VERSIONS | added)

    assert run.pending == [len(VERSIONS)]
    run.finish()
    assert_current(backup, VERSIONS | added)


@pytest.mark.parametrize("command", [verify_table, vacuum_table])
def test_commands_refuse_a_table_without_its_last_records(tmp_path, command):
    table, backup = tmp_path / "table", tmp_path / "backup"
    copy_with_old_records(table, backup, lambda: run_job(table, NEW_VERSIONS))

    with pytest.raises(TableError, match="is incomplete"):
        command(backup)


@pytest.mark.slow
@pytest.mark.parametrize("start", range(3))
def test_job_completes_a_copy_with_the_records_of_any_moment(tmp_path, start):
    table, copy, states = tmp_path / "table", tmp_path / "copy", []

    def save_state(path):
        if path.startswith("_delta_log/"):
            states.append(shutil.copytree(table, tmp_path / str(len(states))))

    run_job(table, VERSIONS)
    with intercept_writes(save_state):
        TableRun(table, NEW_VERSIONS).finish(inputs_per_commit=4)
        delete_inputs(table, ["b", "failed"])
    save_state("_delta_log/")

    for state, records_state in list(itertools.product(states, states))[start::3]:
        shutil.copytree(state, copy, ignore=shutil.ignore_patterns("_headrace"))
        shutil.copytree(records_state / "_headrace", copy / "_headrace")
        versions = VERSIONS | {"new": OTHER_TWO_ROWS, "new-failed": 2 * ERROR}

        run_job(copy, versions)

        assert_current(copy, versions)
        shutil.rmtree(copy)


@pytest.mark.parametrize("cause", ["ticket", "later-record", "constraint"])
def test_verify_fails_for_a_table_that_a_job_refuses(tmp_path, cause):
    run_job(tmp_path, VERSIONS)
    if cause == "ticket":
        (tmp_path / "_headrace/tickets/0000000001").write_text("{")
    elif cause == "later-record":
        table_id = DeltaTable(tmp_path).metadata().id
        (tmp_path / f"_headrace/{table_id}.{2 << 32:016x}.record").write_text("corrupt")
    else:
        DeltaTable(tmp_path).alter.set_table_properties(
            {"delta.constraints.x": "value > 0"}, raise_if_not_exists=False
        )

    assert list(verify_table(tmp_path).violations) == ["reasons for which a job refuses the table"]
    with pytest.raises(TableError):
        run_job(tmp_path, VERSIONS)


@pytest.mark.parametrize("is_restored", [False, True])
def test_idle_job_notices_that_its_table_was_deleted_or_restored(tmp_path, is_restored):
    table, backup = tmp_path / "table", tmp_path / "backup"
    with closing(TableRun(table, VERSIONS)) as run:
        shutil.copytree(table, backup)
        run.commit_inputs(3)
        run.storage.committer.check_not_fenced()

        shutil.rmtree(table)
        if is_restored:
            backup.rename(table)

        with pytest.raises(TableError, match="has disappeared"):
            run.storage.committer.check_not_fenced()


def test_idle_job_finds_the_outputs_that_another_program_has_deleted(tmp_path):
    with closing(TableRun(tmp_path, VERSIONS)) as run:
        committer, manifest = run.storage.committer, run.storage.manifest
        run.commit_inputs(1)
        run.commit_inputs(2)
        compact_table(tmp_path)
        committer.check_not_fenced()
        assert not committer.chain.has_staged_state

        DeltaTable(tmp_path).delete("input_id = 'b'")
        committer.check_not_fenced()

        assert list(committer.find_progress(manifest.iterate_versions, BitMap(range(3))).stale) == [
            1
        ]


@pytest.mark.parametrize("method_name", ["_close_generation", "finish"])
def test_job_does_not_succeed_without_the_last_commit_of_its_error_table(
    tmp_path, monkeypatch, method_name
):
    table = tmp_path / "table"
    run = TableRun(table, VERSIONS)
    committer_type = type(run.storage.committer)
    method = getattr(committer_type, method_name)

    def lose_last_entry(committer):
        max((table / "_errors/_delta_log").glob("*.json")).unlink()
        method(committer)

    monkeypatch.setattr(committer_type, method_name, lose_last_entry)
    run.commit_inputs(len(VERSIONS))

    try:
        run.finish()
    except TableError as error:
        assert "has disappeared" in str(error)
    else:
        assert DeltaTable(table / "_errors").to_pyarrow_dataset().count_rows() == 2
