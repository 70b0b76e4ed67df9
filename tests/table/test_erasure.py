"""After a deletion and a vacuum without retention, no file has a value of the deleted input."""

import itertools
import shutil

import pyarrow.parquet as pq
import pytest
import zstandard
from deltalake import DeltaTable

from headrace.errors import TableError
from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.maintenance.verification import verify_table
from headrace.table.reading.inspection import TableSnapshot
from tests.support.table_runs import (
    ERROR,
    TWO_ROWS,
    assert_current,
    compute_outcome,
    crash_after_writes,
    run_job,
)

pytestmark = pytest.mark.slow

VERSIONS = {"a": TWO_ROWS, "other": ERROR}
PRIVATE_VERSION = 777_000 * ERROR
MESSAGE = compute_outcome(PRIVATE_VERSION).encode()


def create_table(table):
    run_job(table, VERSIONS)
    run_job(table, {"private": PRIVATE_VERSION})
    assert find_files_with_message(table)


def find_files_with_message(table):
    def read_content(path):
        if path.suffix == ".parquet":
            return str(pq.read_table(path).to_pylist()).encode()
        data = path.read_bytes()
        return zstandard.decompress(data) if data.startswith(zstandard.FRAME_HEADER) else data

    return [path for path in table.rglob("*") if path.is_file() and MESSAGE in read_content(path)]


@pytest.mark.parametrize("is_repeated", [False, True])
def test_entry_is_erased_after_a_deletion_that_was_killed_at_any_write(tmp_path, is_repeated):
    for write_count in itertools.count():
        create_table(table := tmp_path / str(write_count))
        has_finished = False
        with crash_after_writes(write_count):
            has_finished = delete_inputs(table, ["private"])
        if is_repeated:
            delete_inputs(table, ["private"])
        is_deleted = TableSnapshot(table).totals.error_count == 1

        vacuum_table(table, retention_hours=0)

        assert bool(find_files_with_message(table)) != is_deleted
        assert not verify_table(table).violations
        if has_finished:
            break


@pytest.mark.parametrize("is_replaced_first", [False, True])
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_entry_is_erased_from_the_log_of_an_optimized_error_table(
    tmp_path, has_checkpoint, is_replaced_first
):
    create_table(tmp_path)
    (error_table := DeltaTable(tmp_path / "_errors")).optimize.compact()
    if has_checkpoint:
        error_table.create_checkpoint()
    if is_replaced_first:
        run_job(tmp_path, {"private": TWO_ROWS})
    delete_inputs(tmp_path, ["private"])

    vacuum_table(tmp_path, retention_hours=0)

    assert find_files_with_message(tmp_path) == []
    run_job(tmp_path, versions := VERSIONS | {"new": ERROR})
    assert_current(tmp_path, versions)


def test_vacuum_and_verify_fail_until_a_copy_has_repeated_a_deletion(tmp_path):
    table, backup = tmp_path / "table", tmp_path / "backup"
    create_table(table)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_headrace"))
    delete_inputs(table, ["private"])
    shutil.copytree(table / "_headrace", backup / "_headrace")

    assert list(verify_table(backup).violations) == ["inputs whose deletion the log lacks"]
    with pytest.raises(TableError, match="still has 1 deleted inputs"):
        vacuum_table(backup, retention_hours=0)

    run_job(backup, VERSIONS)
    vacuum_table(backup, retention_hours=0)
    assert find_files_with_message(backup) == []
