"""The committer's behavior without faults."""

import json
import os
import shutil
import subprocess
import sys

import duckdb
import polars
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.errors import FencedError, TableError
from headrace.table.commit import error_table, record_chain
from headrace.table.commit.committer import Progress, Totals
from headrace.table.commit.job_marker import build_marker_path
from headrace.table.delta.actions import build_schema_string
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.reading.inspection import TableSnapshot
from tests.support.table_jobs import (
    SCHEMA,
    assert_outcomes,
    build_error,
    build_rows,
    commit_positions,
    flatten_ids,
    list_output_ids,
    open_committer,
    read_columns,
    read_error_ids,
    start_job,
    write_bundle,
)


def test_both_tables_are_readable_and_empty_from_open_to_finish(tmp_path):
    committer = open_committer(tmp_path)
    assert (committer.epoch, committer.schema, committer.progress) == (1, None, None)
    assert not committer.has_outcomes
    assert_outcomes(tmp_path, [])

    committer.finish()

    assert_outcomes(tmp_path, [])


def test_polars_and_duckdb_read_the_output(tmp_path):
    commit_positions(start_job(tmp_path), tmp_path, [0, 1], errors=[2])

    dataset = DeltaTable(tmp_path).to_pyarrow_dataset()
    expected_rows = [(*row, row[1]) for row in build_rows([0, 1])]
    assert sorted(polars.read_delta(str(tmp_path)).rows()) == expected_rows
    assert sorted(duckdb.from_arrow(dataset).fetchall()) == expected_rows
    assert polars.read_delta(str(tmp_path / "_errors")).rows() == [
        ("id-2", "/clips/2.mp4", "decode", "ValueError", "corrupt", "", 2, False, 0, None)
    ]


def test_job_on_a_new_table_imports_no_heavy_library(tmp_path):
    script = """
import sys
from headrace.table.commit.committer import Progress, TableCommitter
from headrace.table.commit.pipelines import PipelineFingerprint
from headrace.table.commit.preparation import PreparedTable
committer = TableCommitter.open(
    PreparedTable(sys.argv[1]),
    job_id="job",
    manifest_fingerprint="a",
    pipeline=PipelineFingerprint([], ""),
)
committer.initialize_progress(Progress())
committer.finish()
print(sorted({"deltalake", "numpy", "obstore", "pyarrow"} & set(sys.modules)))
"""
    assert subprocess.check_output([sys.executable, "-c", script, tmp_path], text=True) == "[]\n"


def test_reopening_restores_progress_schema_and_job_totals(tmp_path):
    first = open_committer(tmp_path)
    first.initialize_progress(Progress(duplicates=BitMap([9])))
    first.commit([write_bundle(tmp_path, 1, [5], rows=[])], [])
    assert first.schema is None
    commit_positions(first, tmp_path, [0, 1], errors=[2])

    second = open_committer(tmp_path)

    assert (second.epoch, second.generation) == (2, first.generation)
    assert second.progress == Progress(BitMap([0, 1, 5]), BitMap([2]), BitMap([9]))
    assert json.loads(second.schema) == json.loads(SCHEMA)
    assert second.job_totals == Totals(committed_count=3, error_count=1, row_count=4)
    assert open_committer(tmp_path, job_id="other").job_totals == Totals()


def test_reopening_keeps_the_start_time_of_the_job(tmp_path):
    open_committer(tmp_path)
    os.utime(tmp_path / build_marker_path("job"), (1000, 1000))

    assert open_committer(tmp_path).read_job_start_time() == 1000


def test_progress_shares_no_bitmap_with_the_caller(tmp_path):
    committer, progress = open_committer(tmp_path), Progress()
    committer.initialize_progress(progress)

    progress.outputs.add(1)
    committer.progress.outputs.add(2)

    assert committer.progress == Progress()


@pytest.mark.parametrize("limit", [("MAX_CHAIN_LENGTH", 4), ("MAX_CHAIN_BYTES", 80)])
def test_pruning_keeps_all_ids_for_another_manifest(tmp_path, monkeypatch, limit):
    monkeypatch.setattr(record_chain, *limit)
    committer = start_job(tmp_path)
    for position in range(20):
        bundle = write_bundle(tmp_path, 1, [position], rows=[])
        committer.commit([bundle], [build_error(100 + position)])
    committer.finish()
    vacuum_table(tmp_path)
    assert len(list(tmp_path.glob("_headrace/*.record"))) <= 5

    other = open_committer(tmp_path, job_id="other", manifest_fingerprint="b")
    assert other.progress is None
    assert other.has_outcomes
    other.initialize_progress(Progress())
    other.finish()

    assert list_output_ids(other) == sorted(f"id-{i}" for i in range(20))
    assert flatten_ids(TableSnapshot(tmp_path).iterate_error_ids()) == [
        f"id-{i}" for i in range(100, 120)
    ]
    assert open_committer(tmp_path, job_id="third", manifest_fingerprint="a").progress is None


def test_outcome_replaces_the_error_entry(tmp_path):
    commit_positions(start_job(tmp_path), tmp_path, errors=[1, 2, 3])
    retry = start_job(tmp_path, job_id="retry")

    retry.commit([write_bundle(tmp_path, 2, [0, 1])], [build_error(2, message="second")])
    retry.commit([], [build_error(2, message="third")])

    entries = read_columns(tmp_path / "_errors", ["input_id", "message"])
    assert entries == [("id-2", "third"), ("id-3", "corrupt")]
    assert retry.progress == Progress(BitMap([0, 1]), BitMap([2, 3]))
    assert (retry.job_totals, retry.job_errors) == (Totals(2, 1, 4), BitMap([2]))


def test_replacement_matches_by_id_under_another_manifest(tmp_path):
    start_job(tmp_path).commit([], [build_error(0, input_id="id-7"), build_error(7, input_id="x")])
    retry = open_committer(tmp_path, job_id="retry", manifest_fingerprint="b")
    retry.initialize_progress(Progress(errors=BitMap([7])))

    commit_positions(retry, tmp_path, [7])

    assert read_error_ids(tmp_path) == ["x"]
    assert retry.progress == Progress(outputs=BitMap([7]))


def test_small_error_files_are_merged(tmp_path, monkeypatch):
    monkeypatch.setattr(error_table, "MAX_SMALL_FILE_COUNT", 3)
    committer = start_job(tmp_path)
    for position in range(9):
        commit_positions(committer, tmp_path, errors=[position])
    commit_positions(committer, tmp_path, [0, 8])

    assert len(DeltaTable(tmp_path / "_errors").file_uris()) <= 3
    assert_outcomes(tmp_path, [0, 8], errors=range(1, 8))


@pytest.mark.parametrize("options", [{"version": "2"}, {"stage_names": ["g"]}])
def test_another_pipeline_is_refused_without_fencing_the_running_job(tmp_path, options):
    running = start_job(tmp_path)
    running.commit([write_bundle(tmp_path, 1, [0], rows=[])], [])

    with pytest.raises(TableError, match="output of another pipeline"):
        open_committer(tmp_path, **options)

    commit_positions(running, tmp_path, [1])
    assert_outcomes(tmp_path, [1])


def test_table_without_output_may_change_its_pipeline(tmp_path):
    commit_positions(start_job(tmp_path), tmp_path, errors=[0])

    commit_positions(start_job(tmp_path, version="2"), tmp_path, [0])

    assert_outcomes(tmp_path, [0])
    with pytest.raises(TableError, match="version was '2' and is '1'"):
        open_committer(tmp_path, version="1")


def test_another_schema_is_refused(tmp_path):
    committer = start_job(tmp_path)
    commit_positions(committer, tmp_path, [0])
    schema = build_schema_string({"input_id": "string", "row_index": "long", "value": "string"})

    with pytest.raises(TableError, match="value"):
        committer.commit([replace(write_bundle(tmp_path, 1, [1]), schema=schema)], [build_error(2)])

    assert open_committer(tmp_path).progress == Progress(outputs=BitMap([0]))
    assert_outcomes(tmp_path, [0])


def test_foreign_table_is_refused_unchanged(tmp_path):
    write_deltalake(tmp_path, pa.table({"x": [1]}))
    expected_paths = set(tmp_path.rglob("*"))

    with pytest.raises(TableError, match="Headrace did not create"):
        open_committer(tmp_path)

    assert set(tmp_path.rglob("*")) == expected_paths


def test_newer_format_version_is_refused(tmp_path):
    start_job(tmp_path)
    properties = {"headrace.formatVersion": "5"}
    DeltaTable(tmp_path).alter.set_table_properties(properties, raise_if_not_exists=False)

    with pytest.raises(TableError, match=r"format version 5.*Upgrade"):
        open_committer(tmp_path)


def test_protocol_upgrade_during_the_job_stops_commits(tmp_path):
    committer = start_job(tmp_path)
    commit_positions(committer, tmp_path, [0])
    DeltaTable(tmp_path).alter.add_constraint({"small": "value < 10"})

    with pytest.raises(TableError, match="another program changed"):
        commit_positions(committer, tmp_path, [1])


def test_first_schema_keeps_properties_set_during_the_job(tmp_path):
    committer = start_job(tmp_path)
    properties = {"delta.logRetentionDuration": "interval 2 days"}
    DeltaTable(tmp_path).alter.set_table_properties(properties)

    commit_positions(committer, tmp_path, [0])

    assert DeltaTable(tmp_path).metadata().configuration.items() >= properties.items()


@pytest.mark.parametrize(("outputs", "errors"), [([0], []), ([], [0]), ([1], [1]), ([], [1, 1])])
def test_second_outcome_is_refused(tmp_path, outputs, errors):
    committer = start_job(tmp_path)
    commit_positions(committer, tmp_path, [0])

    with pytest.raises(TableError, match="already has an outcome"):
        commit_positions(committer, tmp_path, outputs, errors)


def test_commit_needs_progress_of_its_own_manifest(tmp_path):
    start_job(tmp_path)

    with pytest.raises(TableError, match="initialize_progress"):
        commit_positions(open_committer(tmp_path, manifest_fingerprint="b"), tmp_path, [0])


def test_fenced_committer_commits_and_deletes_nothing(tmp_path):
    stale = start_job(tmp_path)
    bundle = write_bundle(tmp_path, stale.epoch, [0])
    successor = start_job(tmp_path)

    with pytest.raises(FencedError, match="epoch is 2"):
        stale.commit([bundle], [build_error(1)])
    with pytest.raises(FencedError):
        stale.finish()

    successor.commit([bundle], [])
    assert_outcomes(tmp_path, [0])


def test_final_commit_deletes_orphans_and_ends_the_generation(tmp_path):
    first = start_job(tmp_path)
    orphan = write_bundle(tmp_path, first.epoch, [1])
    expected_paths = commit_positions(first, tmp_path, [0])

    start_job(tmp_path).finish()

    assert list(tmp_path.glob("_data/*/*")) == [tmp_path / path for path in expected_paths]
    later = start_job(tmp_path)
    assert later.generation != first.generation
    with pytest.raises(TableError, match="may have been deleted"):
        later.commit([orphan], [])


def test_last_outcomes_can_be_part_of_the_final_commit(tmp_path):
    committer = start_job(tmp_path)
    generation, version = committer.generation, DeltaTable(tmp_path).version()
    write_bundle(tmp_path, committer.epoch, [0])
    bundle = write_bundle(tmp_path, committer.epoch, [0])

    committer.commit([bundle], [build_error(1)], is_final=True)
    committer.finish()

    assert_outcomes(tmp_path, [0], errors=[1])
    assert DeltaTable(tmp_path).version() == version + 1
    assert committer.generation != generation
    assert list(tmp_path.glob("_data/*/*")) == [tmp_path / bundle.files[0].path]


def test_commit_after_the_final_commit_is_refused(tmp_path):
    committer = start_job(tmp_path)
    committer.finish()

    with pytest.raises(TableError, match="already made its final commit"):
        committer.commit([], [build_error(0)])


def test_deleting_error_entries_invalidates_progress(tmp_path):
    commit_positions(start_job(tmp_path), tmp_path, errors=[0, 1])
    DeltaTable(tmp_path / "_errors").delete("input_id = 'id-0'")

    committer = open_committer(tmp_path)

    assert committer.progress is None
    assert flatten_ids(TableSnapshot(tmp_path).iterate_error_ids()) == ["id-1"]
    committer.initialize_progress(Progress(errors=BitMap([1])))
    assert committer.progress == Progress(errors=BitMap([1]))


@pytest.mark.parametrize("directories", [["_errors"], ["_errors", "."]])
def test_table_stays_readable_after_the_store_loses_the_last_commit(tmp_path, directories):
    committer = start_job(tmp_path)
    commit_positions(committer, tmp_path, [0])
    commit_positions(committer, tmp_path, [1], errors=[2])
    for directory in directories:
        max((tmp_path / directory / "_delta_log").glob("*.json")).unlink()

    with pytest.raises(TableError, match="lost an acknowledged write"):
        commit_positions(committer, tmp_path, [3], errors=[4])

    open_committer(tmp_path).finish()
    assert_outcomes(tmp_path, *([[0]] if "." in directories else [[0, 1, 3], [2, 4]]))


def test_file_that_the_store_has_lost_is_not_committed(tmp_path):
    committer = start_job(tmp_path)
    commit_positions(committer, tmp_path, [0])
    bundle = write_bundle(tmp_path, committer.epoch, [1])
    (tmp_path / bundle.files[0].path).unlink()

    with pytest.raises(TableError, match="lost an acknowledged write"):
        committer.commit([bundle], [])

    assert_outcomes(tmp_path, [0])


def test_commit_fails_after_the_table_is_deleted(tmp_path):
    committer = start_job(tmp_path)
    shutil.rmtree(tmp_path)

    with pytest.raises(TableError, match="entries were deleted"):
        commit_positions(committer, tmp_path, [0])


def test_error_table_of_a_deleted_output_table_is_refused(tmp_path):
    commit_positions(start_job(tmp_path), tmp_path, errors=[0])
    shutil.rmtree(tmp_path / "_delta_log")

    with pytest.raises(TableError, match="a table whose _delta_log was deleted"):
        open_committer(tmp_path)


def test_corrupt_or_missing_record_is_reported(tmp_path):
    start_job(tmp_path)
    (path,) = tmp_path.glob("_headrace/*.record")

    path.write_bytes(path.read_bytes()[:-4] + bytes(4))
    with pytest.raises(TableError, match=r"\.record is corrupt"):
        open_committer(tmp_path)
    path.unlink()
    with pytest.raises(TableError, match="is incomplete"):
        open_committer(tmp_path)
