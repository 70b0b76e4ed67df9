"""Compaction, vacuum and checkpoints, during a job and after it."""

import os
import time
from contextlib import closing

import polars
import pytest
from deltalake import DeltaTable

from headrace.errors import ConfigurationError, TableError
from headrace.storage.store import open_store
from headrace.table.commit import record_chain
from headrace.table.delta import checkpoint
from headrace.table.delta.actions import build_properties_action
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance import vacuum
from headrace.table.maintenance.compaction import CompactionResult, compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.maintenance.verification import verify_table
from tests.support.table_jobs import (
    assert_outcomes,
    build_rows,
    clean_log,
    commit_positions,
    read_rows,
    run_full_vacuum,
    start_job,
    write_bundle,
)


@pytest.fixture(params=["tmp_path", "s3_uri"])
def table_uri(request):
    return str(request.getfixturevalue(request.param))


def list_data_files(table_uri):
    paths = (info.path for info in open_store(table_uri).list_objects())
    return {path for path in paths if path.endswith(".parquet") and "_delta_log" not in path}


def expire_remove_actions(table):
    properties = {"delta.deletedFileRetentionDuration": "interval 0 seconds"}
    DeltaTable(table).alter.set_table_properties(properties)
    time.sleep(0.002)
    clean_log(table)


def test_no_vacuum_deletes_a_file_that_awaits_its_commit(tmp_path):
    bundle = write_bundle(tmp_path, start_job(tmp_path).epoch, [0])
    restarted = start_job(tmp_path)

    run_full_vacuum(tmp_path)
    assert vacuum_table(tmp_path, retention_hours=0) == []

    restarted.commit([bundle], [])
    assert_outcomes(tmp_path, [0])


def test_vacuum_reclaims_compacted_and_replaced_files_during_the_job(table_uri):
    committer = start_job(table_uri)
    commit_positions(committer, table_uri, [0], errors=[1, 9])
    for position in (1, 2):
        commit_positions(committer, table_uri, [position])
        assert compact_table(table_uri) == CompactionResult(2, 1)
    paths = list_data_files(table_uri)

    assert vacuum_table(table_uri) == []
    expected_paths = vacuum_table(table_uri, retention_hours=0, dry_run=True)
    assert list_data_files(table_uri) == paths
    assert vacuum_table(table_uri, retention_hours=0) == expected_paths

    assert list_data_files(table_uri) == paths - set(expected_paths)
    assert (len(paths), len(expected_paths)) == (7, 5)
    committer.finish()
    assert_outcomes(table_uri, [0, 1, 2], errors=[9])
    assert verify_table(table_uri).violations == {}


def test_orphan_collection_keeps_the_files_that_optimize_wrote_and_removed(tmp_path):
    committer = start_job(tmp_path)
    for position in range(3):
        commit_positions(committer, tmp_path, [position])
    earlier_version = DeltaTable(tmp_path).version()
    compact_table(tmp_path)

    committer.finish()

    assert read_rows(tmp_path, earlier_version) == read_rows(tmp_path) == build_rows(range(3))
    assert polars.read_delta(str(tmp_path)).height == 6


def test_only_vacuum_deletes_files_whose_remove_actions_expired(tmp_path, monkeypatch):
    monkeypatch.setattr(record_chain, "MAX_CHAIN_LENGTH", 2)
    committer = start_job(tmp_path)
    paths = [path for index in range(4) for path in commit_positions(committer, tmp_path, [index])]
    compact_table(tmp_path)
    expire_remove_actions(tmp_path)
    assert vacuum_table(tmp_path, retention_hours=0, dry_run=True) == sorted(paths)

    for job_id in ("job", "job", "second", "third"):
        start_job(tmp_path, job_id=job_id).finish()

    assert vacuum_table(tmp_path, retention_hours=0) == sorted(paths)
    assert_outcomes(tmp_path, range(4))


def test_checkpoint_process_deletes_expired_log_entries(tmp_path, monkeypatch):
    with closing(start_job(tmp_path)) as committer:
        commit_positions(committer, tmp_path, [0])
        DeltaTable(tmp_path).create_checkpoint()
        commit_positions(committer, tmp_path, [1])
        for path in tmp_path.glob("_delta_log/*"):
            os.utime(path, (time.time() - 7200,) * 2)
        monkeypatch.setattr(checkpoint, "CHECKPOINT_INTERVAL", 2)

        committer.finish()

    assert (tmp_path / f"_delta_log/{4:020d}.checkpoint.parquet").exists()
    assert not (tmp_path / f"_delta_log/{0:020d}.json").exists()
    assert list(start_job(tmp_path).progress.outputs) == [0, 1]
    assert_outcomes(tmp_path, [0, 1])


def test_failed_checkpoint_is_logged_and_does_not_fail_the_job(tmp_path, monkeypatch, caplog):
    with closing(start_job(tmp_path)) as committer:
        commit_positions(committer, tmp_path, [0])
        monkeypatch.setattr(checkpoint, "CHECKPOINT_INTERVAL", 1)
        (tmp_path / f"_delta_log/{3:020d}.checkpoint.parquet").mkdir()

        committer.finish()

    assert f"the checkpoint of {tmp_path} failed" in caplog.text


@pytest.mark.parametrize("operation", [compact_table, vacuum_table, verify_table])
def test_missing_table_is_reported(tmp_path, operation):
    with pytest.raises(TableError, match="there is no table at"):
        operation(tmp_path)


@pytest.mark.parametrize(
    ("retention", "expected_count"),
    [(None, 2), ("interval 30 days", 0), ("INTERVAL 1 week 2 days", 0), ("191 hours", 2)],
)
def test_vacuum_defaults_to_the_retention_of_the_table(
    tmp_path, monkeypatch, retention, expected_count
):
    committer = start_job(tmp_path)
    for position in range(2):
        commit_positions(committer, tmp_path, [position])
    compact_table(tmp_path)
    if retention:
        log = DeltaLog(TableStore(str(tmp_path)))
        log.refresh()
        properties = {"delta.deletedFileRetentionDuration": retention}
        log.try_append("ALTER", [build_properties_action(log.get_metadata(), properties)])
    later_ms = (time.time() + 8 * 86_400) * 1000
    monkeypatch.setattr(vacuum, "get_timestamp_ms", lambda: later_ms)

    assert len(vacuum_table(tmp_path)) == expected_count


def test_negative_retention_is_refused(tmp_path):
    with pytest.raises(ConfigurationError, match="retention_hours=-1"):
        vacuum_table(tmp_path, retention_hours=-1)
