"""Deletions that were planned before an older backup was restored to the table's directory."""

import shutil
from contextlib import suppress
from itertools import count

import pytest
from deltalake import DeltaTable

from headrace.errors import TableError
from headrace.storage.failures import ObjectNotFoundError, StoreUnavailableError
from headrace.storage.store import open_store
from headrace.table.commit.deletion import delete_inputs
from headrace.table.delta import checkpoint
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.reading.inspection import TableSnapshot
from headrace.table.replay.stored_inputs import delete_unused_inputs
from tests.support.table_jobs import clean_log
from tests.support.table_runs import ERROR, OTHER_TWO_ROWS, TWO_ROWS, assert_current, run_job

VERSIONS = {"a": TWO_ROWS, "b": TWO_ROWS, "failed": ERROR}


@pytest.fixture
def table(tmp_path):
    """Return a table that has replaced all files and records of the backup beside it."""
    table = tmp_path / "table"
    run_job(table, VERSIONS)
    shutil.copytree(table, tmp_path / "backup")
    run_job(table, dict.fromkeys(VERSIONS, OTHER_TWO_ROWS))
    delete_inputs(table, ["a"])
    return table


def restore_backup(table, name="backup"):
    shutil.rmtree(table)
    shutil.copytree(table.parent / name, table)


def list_files(directory):
    return {path.relative_to(directory) for path in directory.rglob("*") if path.is_file()}


def assert_backup_is_intact(table):
    assert list_files(table.parent / "backup") <= list_files(table)
    assert_current(table, VERSIONS)


def restore_before_call(monkeypatch, table, owner, name, call_index=0, error=None):
    """Restore the backup before one call of `owner.name`. Return a list that then has an item."""
    function, indexes, restored_indexes = getattr(owner, name), count(), []

    def restore_and_call(*arguments, **options):
        if next(indexes) == call_index:
            restore_backup(table)
            restored_indexes.append(call_index)
            if error:
                raise error
        return function(*arguments, **options)

    monkeypatch.setattr(owner, name, restore_and_call)
    return restored_indexes


@pytest.mark.parametrize("retention_hours", [0, None])
@pytest.mark.parametrize("method_name", ["delete", "list_names"])
def test_vacuum_deletes_nothing_of_a_backup_that_is_restored_meanwhile(
    table, monkeypatch, method_name, retention_hours
):
    shutil.copytree(table, table.parent / "latest")
    for call_index in count():
        restore_backup(table, "latest")
        with monkeypatch.context() as patch, suppress(TableError):
            restores = restore_before_call(patch, table, TableStore, method_name, call_index)
            vacuum_table(table, retention_hours=retention_hours)
        if not restores:
            break
        assert_backup_is_intact(table)
    assert call_index > 0


def test_vacuum_does_not_retry_a_deletion_after_a_restore_during_an_outage(table, monkeypatch):
    backend_type, error = type(open_store(str(table))), StoreUnavailableError("outage")
    restore_before_call(monkeypatch, table, backend_type, "delete", error=error)

    with pytest.raises(TableError, match="was restored"):
        vacuum_table(table, retention_hours=0)

    assert_backup_is_intact(table)


@pytest.mark.xfail(reason="a deletion has no precondition", strict=True, raises=AssertionError)
def test_deletion_that_is_in_flight_during_a_restore_has_no_effect(table, monkeypatch):
    restore_before_call(monkeypatch, table, type(open_store(str(table))), "delete")

    with suppress(TableError):
        vacuum_table(table, retention_hours=0)

    assert_backup_is_intact(table)


def test_snapshot_detects_a_restore_after_jobs_have_reused_its_versions(table):
    snapshot = TableSnapshot(table)
    restore_backup(table)
    run_job(table, dict.fromkeys(VERSIONS, OTHER_TWO_ROWS))
    delete_inputs(table, ["b"])

    assert TableSnapshot(table).log.state.version == snapshot.log.state.version
    with pytest.raises(TableError, match="was restored"):
        snapshot.check_not_restored()


def test_snapshot_accepts_later_commits_and_log_cleanup(table):
    snapshot = TableSnapshot(table)
    run_job(table, VERSIONS)
    clean_log(table)
    clean_log(table / "_errors")

    snapshot.check_not_restored()


def test_chain_does_not_prune_the_objects_of_a_restored_backup(table):
    snapshot = TableSnapshot(table)
    restore_backup(table)
    inputs_path = table / "_headrace" / f"{snapshot.chain.table_id}.{1 << 32:016x}.replay"
    inputs_path.touch()

    snapshot.chain.prune_objects()
    delete_unused_inputs(snapshot.store, snapshot.chain)

    assert inputs_path.exists()
    assert_backup_is_intact(table)


def test_checkpoint_of_a_later_version_is_not_written_to_a_restored_backup(table, monkeypatch):
    store = TableStore(str(table))
    restore_before_call(monkeypatch, table, DeltaTable, "create_checkpoint")

    with suppress(ObjectNotFoundError):
        checkpoint.write_checkpoint(store, TableSnapshot(table).log.list_files(0))

    assert list_files(table) == list_files(table.parent / "backup")
