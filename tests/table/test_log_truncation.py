"""`vacuum_table` deletes the log entries whose statistics can hold values of deleted inputs."""

import os
import re
import time

import polars
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

from headrace.table.commit.deletion import delete_inputs
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.maintenance.verification import verify_table
from tests.support.table_runs import TWO_ROWS, TableRun, assert_current, run_job
from tests.support.writer_driver import WriterFactory, write_files

pytestmark = pytest.mark.slow


def read_log_text(table_path):
    entries = [path.read_text() for path in table_path.glob("_delta_log/*.json")]
    checkpoints = map(pq.read_table, table_path.glob("_delta_log/*.parquet"))
    return str([*entries, *(table.to_pylist() for table in checkpoints)])


def find_first_version(table_path):
    return min(int(path.name[:20]) for path in table_path.glob("_delta_log/0*"))


def backdate_log(table_path, day_count):
    for path in table_path.glob("_delta_log/*"):
        os.utime(path, (time.time(), path.stat().st_mtime - day_count * 86_400))


def delete_input(table_path, input_id):
    delete_inputs(table_path, [input_id])
    return DeltaTable(table_path).version()


@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_log_has_no_value_of_a_deleted_input(tmp_path, has_checkpoint, is_compacted):
    table_path = tmp_path / "table"
    rows = [{"caption": "confidential", "number": 987654321987654321}, {"caption": "public"}]
    with WriterFactory(tmp_path) as factory:
        write_files(factory, [[{"number": 1} | row] for row in rows])
    if is_compacted:
        compact_table(table_path)
    if has_checkpoint:
        DeltaTable(table_path).create_checkpoint()
    delete_input(table_path, "input-0")
    vacuum_table(table_path, retention_hours=0, dry_run=True)
    assert all(str(value) in read_log_text(table_path) for value in rows[0].values())

    vacuum_table(table_path, retention_hours=0)

    assert not any(str(value) in read_log_text(table_path) for value in rows[0].values())
    assert "public" in read_log_text(table_path)
    assert not verify_table(table_path).violations


def test_running_job_and_versions_since_the_deletion_are_unaffected(tmp_path):
    run_job(tmp_path, dict.fromkeys("ab", TWO_ROWS))
    version, versions = delete_input(tmp_path, "a"), dict.fromkeys("bcd", TWO_ROWS)
    run = TableRun(tmp_path, versions)
    run.commit_inputs(1)
    DeltaTable(tmp_path).create_checkpoint()

    vacuum_table(tmp_path, retention_hours=0)

    run.finish()
    assert_current(tmp_path, versions)
    assert find_first_version(tmp_path) == version
    assert DeltaTable(tmp_path, version).count() == 2


def test_entries_are_kept_until_the_checkpoint_is_older_than_the_retention(tmp_path):
    run_job(tmp_path, dict.fromkeys("abc", TWO_ROWS))
    version = delete_input(tmp_path, "a")
    for day_count in (8, 6):
        backdate_log(tmp_path, day_count)
        vacuum_table(tmp_path)
        assert find_first_version(tmp_path) == 0
    backdate_log(tmp_path, 2)
    delete_input(tmp_path, "b")

    vacuum_table(tmp_path)

    assert find_first_version(tmp_path) == version


def test_log_without_a_deletion_is_kept(tmp_path):
    run_job(tmp_path, dict.fromkeys("ab", TWO_ROWS))
    DeltaTable(tmp_path).create_checkpoint()

    vacuum_table(tmp_path, retention_hours=0)

    assert find_first_version(tmp_path) == 0


@pytest.mark.parametrize("is_log_cleaned", [False, True])
def test_files_that_other_programs_derive_from_the_log_lose_a_deleted_value(
    tmp_path, is_log_cleaned
):
    table_path = tmp_path / "table"
    with WriterFactory(tmp_path) as factory:
        write_files(factory, [[{"caption": "confidential"}], [{"caption": "public"}]])
    version = DeltaTable(table_path).version()
    DeltaTable(table_path).compact_logs(0, version)
    (table_path / f"_delta_log/{version:020}.crc").write_text('{"allFiles": "confidential"}')
    deletion_version = delete_input(table_path, "input-0")
    delete_input(table_path, "unknown")
    (table := DeltaTable(table_path)).compact_logs(deletion_version, table.version())
    if is_log_cleaned:
        table.create_checkpoint()
        for path in table_path.glob(f"_delta_log/{'?' * 20}.json"):
            if int(path.name[:20]) < table.version():
                path.unlink()

    vacuum_table(table_path, retention_hours=0)

    assert not [path for path in table_path.glob("_delta_log/*") if b"confid" in path.read_bytes()]
    assert polars.read_delta(str(table_path))["caption"].to_list() == ["public"]


def test_vacuum_checkpoints_a_table_whose_store_lists_in_reverse(tmp_path, s3_uri, fault_proxy):
    def reverse_listing(body):
        entries = re.findall(rb"<Contents>.*?</Contents>", body, re.DOTALL)
        return body.replace(b"".join(entries), b"".join(entries[::-1])) if entries else body

    fault_proxy.rewrite_body = reverse_listing
    table_uri = f"{s3_uri}/table"
    run_job(tmp_path, dict.fromkeys("abc", TWO_ROWS))
    for info in (local_store := TableStore(str(tmp_path))).list_objects(""):
        TableStore(table_uri).put(info.path, local_store.read(info.path))

    for input_id in "ab":
        delete_inputs(table_uri, [input_id])
        vacuum_table(table_uri, retention_hours=0)

    listing = DeltaLog(TableStore(table_uri)).list_files(0)
    assert listing.entry_versions[0] == listing.checkpoint_version > 0
    report = verify_table(table_uri)
    assert (report.violations, report.totals.committed_count) == ({}, 1)
