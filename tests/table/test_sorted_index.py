"""The sorted index gives the answers of a scan, from any mix of stored SSTables and archives."""

import os
import random

import numpy as np
import pyarrow.parquet as pq
import pytest

from headrace import partitions
from headrace.storage.failures import StoreAccessError
from headrace.table.commit import manifest_join, record_chain
from headrace.table.commit.deletion import delete_inputs
from headrace.table.delta.table_store import TableStore
from headrace.table.index import rows, search, sorted_file
from headrace.table.index.sstables import update_index
from headrace.table.maintenance import upkeep
from headrace.table.maintenance.compaction import compact_table
from headrace.table.reading.lookup import read_outputs
from tests.support.table_jobs import clean_log
from tests.support.table_runs import (
    THREE_ROWS,
    TWO_ROWS,
    TableRun,
    assert_current,
    compute_outcome,
    run_job,
)


@pytest.fixture(autouse=True)
def use_small_archives(monkeypatch):
    monkeypatch.setattr(record_chain, "MAX_CHAIN_LENGTH", 2)
    monkeypatch.setattr(sorted_file, "ROW_GROUP_ROW_COUNT", 3)


def build_week(week, version=TWO_ROWS):
    return {f"{week}-{index}": version for index in range(9)}


def sort_index(table):
    update_index(TableStore(str(table)), table)


@pytest.mark.slow
@pytest.mark.parametrize("has_collisions", [False, True])
def test_jobs_deletions_and_lookups_agree_with_a_model(tmp_path, monkeypatch, has_collisions):
    hash_ids = rows.hash_ids

    def hash_to_four_keys(input_ids):
        keys, checks = hash_ids(input_ids)
        return keys << np.uint64(62), checks

    for module in (rows, search, manifest_join) if has_collisions else ():
        monkeypatch.setattr(module, "hash_ids", hash_to_four_keys)
    monkeypatch.setattr(partitions, "BUFFER_BYTES", 100)
    generator, versions = random.Random(0), {}
    for week in range(6):
        changed_ids = generator.sample(list(versions), len(versions) // 4)
        versions |= {name: versions[name] + generator.randint(1, 4) for name in changed_ids}
        versions |= build_week(week)

        run = TableRun(tmp_path, versions)

        assert len(run.pending) == len(changed_ids) + 9
        run.finish(inputs_per_commit=5)
        if week % 2:
            compact_table(tmp_path)
            clean_log(tmp_path)
        assert delete_inputs(tmp_path, [versions.popitem()[0]]) == 1
        outcomes = [compute_outcome(versions[name]) for name in sorted(versions)]
        expected_values = [value for item in outcomes if isinstance(item, list) for value in item]
        assert read_outputs(tmp_path, versions)["value"].to_pylist() == expected_values
    assert_current(tmp_path, versions)
    assert 1 <= len(list(tmp_path.glob("_headrace/index/*.inputs"))) <= 4


def test_weekly_routine_reads_no_archive_that_a_sstable_covers(tmp_path):
    run_job(tmp_path, build_week(0))
    compact_table(tmp_path)
    for path in tmp_path.glob("_headrace/*.ids"):
        path.unlink()

    snapshot = run_job(tmp_path, build_week(0) | {"0-1": THREE_ROWS} | build_week(1))

    assert (len(snapshot.outputs), snapshot.changed_count) == (8, 1)
    assert delete_inputs(tmp_path, ["0-2"]) == 1
    assert len(read_outputs(tmp_path, ["0-1", "0-2", "0-3"])) == 5


def test_search_is_repeated_if_a_merge_deletes_its_sstable(tmp_path, monkeypatch):
    run_job(tmp_path, build_week(0))
    sort_index(tmp_path)
    [sstable_path] = tmp_path.glob("_headrace/index/*.inputs")
    run_job(tmp_path, build_week(1))
    list_sstables = search.list_sstables

    def list_and_merge(*arguments):
        sstables = list_sstables(*arguments)
        sort_index(tmp_path)
        return sstables

    monkeypatch.setattr(search, "list_sstables", list_and_merge)

    assert len(read_outputs(tmp_path, ["0-0", "1-0"])) == 4
    assert not sstable_path.exists()


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def corrupt_page(path):
    flip_bit(path, pq.read_metadata(path).row_group(0).column(1).data_page_offset - 1)


def corrupt_key_bounds(path):
    entry = pq.read_metadata(path).metadata[b"headrace.keyBounds"]
    path.write_bytes(path.read_bytes().replace(entry, entry[:-16] + b"0" * 16))


@pytest.mark.slow
@pytest.mark.parametrize("first_reader", ["job", "read-only lookup", "merge"])
@pytest.mark.parametrize(
    ("suffix", "corrupt_file"),
    [
        ("inputs", corrupt_page),
        ("inputs", corrupt_key_bounds),
        ("inputs", lambda path: os.truncate(path, 100)),
        ("paths", corrupt_page),
        ("paths", os.unlink),
    ],
)
def test_corrupt_sstable_is_ignored_and_rebuilt(
    tmp_path, monkeypatch, suffix, corrupt_file, first_reader
):
    def refuse_deletion(*_):
        raise StoreAccessError("read-only")

    run_job(tmp_path, build_week(0))
    sort_index(tmp_path)
    versions = build_week(0) | build_week(1)
    run_job(tmp_path, versions)
    corrupt_file(*tmp_path.glob(f"_headrace/index/*.{suffix}"))

    if first_reader == "merge":
        sort_index(tmp_path)
    elif first_reader == "read-only lookup":
        with monkeypatch.context() as patch:
            patch.setattr(TableStore, "delete", refuse_deletion)
            assert len(read_outputs(tmp_path, versions)) == 36
    assert len(run_job(tmp_path, versions | {"0-0": THREE_ROWS}).outputs) == 17

    sort_index(tmp_path)
    for path in tmp_path.glob("_headrace/*.ids"):
        path.unlink()
    assert len(read_outputs(tmp_path, versions)) == 37


def test_job_on_a_large_table_sorts_its_archives_in_the_background(tmp_path, monkeypatch):
    monkeypatch.setattr(upkeep, "MIN_BACKGROUND_OUTPUT_COUNT", 1)
    monkeypatch.setattr("subprocess.Popen.kill", lambda process: process.wait())

    run_job(tmp_path, build_week(0))

    assert list(tmp_path.glob("_headrace/index/*.inputs"))
    assert len(read_outputs(tmp_path, build_week(0))) == 18
