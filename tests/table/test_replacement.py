"""Changed inputs, changed pipelines and deletion."""

import itertools

import duckdb
import polars
import pytest
from deltalake import DeltaTable
from pyroaring import BitMap

from headrace.coordinator.commands import Commit
from headrace.errors import ConfigurationError, FencedError, TableError
from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.maintenance.verification import verify_table
from headrace.table.reading import data_files
from headrace.table.reading.lookup import read_outputs
from tests.support.table_jobs import (
    assert_outcomes,
    commit_positions,
    read_rows,
    start_job,
    write_bundle,
)
from tests.support.table_runs import (
    ERROR,
    NO_ROWS,
    OTHER_TWO_ROWS,
    THREE_ROWS,
    TWO_ROWS,
    TableRun,
    assert_current,
    compute_outcome,
    crash_after_writes,
    expire_transactions,
    list_live_files,
    read_outcomes,
    run_job,
)

VERSIONS = dict.fromkeys("abcdefghi", TWO_ROWS)


def test_every_kind_of_outcome_replaces_every_other(tmp_path):
    kinds = [TWO_ROWS, THREE_ROWS, NO_ROWS, ERROR]
    pairs = {f"{old}-{new}": (old, new + 4) for old, new in itertools.product(kinds, kinds)}
    run_job(tmp_path, {name: old for name, (old, _) in pairs.items()} | VERSIONS)
    versions = VERSIONS | {name: new for name, (_, new) in pairs.items()}

    assert run_job(tmp_path, versions, job_id="second").changed_count == len(pairs)

    assert_current(tmp_path, versions)
    assert TableRun(tmp_path, dict(reversed(versions.items())), job_id="third").pending == []


def test_one_commit_rewrites_only_the_file_of_the_changed_input(tmp_path):
    run_job(tmp_path, VERSIONS)
    old_paths, old_outcomes = list_live_files(tmp_path), read_outcomes(tmp_path)
    run = TableRun(tmp_path, VERSIONS | {"e": THREE_ROWS})
    version = DeltaTable(tmp_path).version()
    assert read_outcomes(tmp_path) == old_outcomes

    run.commit_inputs(1)

    assert DeltaTable(tmp_path).version() == version + 1
    assert len(old_paths - list_live_files(tmp_path)) == 1
    assert_current(tmp_path, VERSIONS | {"e": THREE_ROWS})
    assert polars.read_delta(str(tmp_path)).height == 19
    assert len(duckdb.from_arrow(DeltaTable(tmp_path).to_pyarrow_dataset())) == 19


def test_input_that_spans_files_and_batches_is_replaced_whole(tmp_path, monkeypatch):
    monkeypatch.setattr(data_files, "BATCH_BYTES", 1)
    run = TableRun(tmp_path, VERSIONS)
    run.commit_inputs(9, file_count=4)
    run.finish()
    versions = VERSIONS | dict.fromkeys("aei", OTHER_TWO_ROWS)

    TableRun(tmp_path, versions).finish(inputs_per_commit=1)

    assert_current(tmp_path, versions)


def test_replacement_follows_rows_through_compaction_and_vacuum(tmp_path):
    run_job(tmp_path, VERSIONS)
    compact_table(tmp_path)
    versions = VERSIONS | dict.fromkeys("adg", THREE_ROWS)
    run = TableRun(tmp_path, versions)

    while run.pending:
        run.commit_inputs(1)
        compact_table(tmp_path)
        vacuum_table(tmp_path, retention_hours=0)
    run.finish()

    assert_current(tmp_path, versions)


def test_another_pipeline_is_refused_with_the_stage_and_the_part(tmp_path):
    run_job(tmp_path, VERSIONS)
    version = DeltaTable(tmp_path).version()

    with pytest.raises(TableError, match=r"stage 'embed' differs in code.*on_change"):
        run_job(tmp_path, VERSIONS, model=1)

    assert DeltaTable(tmp_path).version() == version


def test_keep_accepts_the_new_pipeline_in_place_of_the_old_one(tmp_path):
    run_job(tmp_path, VERSIONS)

    assert run_job(tmp_path, VERSIONS, model=1, on_change="keep").changed_count == 0

    assert TableRun(tmp_path, VERSIONS, model=1).pending == []
    assert_current(tmp_path, VERSIONS, model=0)
    with pytest.raises(TableError, match="another pipeline"):
        run_job(tmp_path, VERSIONS, model=0)


def test_interrupted_reprocessing_resumes_without_the_option(tmp_path):
    versions = VERSIONS | {"j": ERROR}
    run_job(tmp_path, versions)
    TableRun(tmp_path, versions, model=1, on_change="reprocess", job_id="new").commit_inputs(4)
    assert verify_table(tmp_path).outdated_count == 6

    resumed = TableRun(tmp_path, versions, model=1, job_id="new")

    assert (resumed.pending, resumed.snapshot.changed_count) == (list(range(4, 10)), 10)
    resumed.finish()
    assert_current(tmp_path, versions, model=1)


def test_return_to_the_earlier_pipeline_reprocesses_only_what_was_replaced(tmp_path):
    run_job(tmp_path, VERSIONS)
    run_job(tmp_path, VERSIONS, model=1, on_change="reprocess", limit=2, job_id="trial")

    assert run_job(tmp_path, VERSIONS, on_change="reprocess").changed_count == 2

    assert_current(tmp_path, VERSIONS)


def test_return_to_a_kept_pipeline_skips_only_its_own_outcomes(tmp_path):
    run_job(tmp_path, VERSIONS)
    run_job(tmp_path, VERSIONS, model=4, on_change="reprocess", limit=4)
    run_job(tmp_path, VERSIONS, model=0, on_change="keep", limit=0)
    run_job(tmp_path, VERSIONS, model=8, on_change="reprocess", limit=1)

    assert run_job(tmp_path, VERSIONS, on_change="reprocess").changed_count == 4

    assert verify_table(tmp_path).outdated_count == 0
    assert_current(tmp_path, VERSIONS)


@pytest.mark.parametrize("commit_count", [0, 1])
@pytest.mark.parametrize("has_transactions", [True, False])
def test_resumed_job_does_not_take_the_table_from_a_later_job(
    tmp_path, commit_count, has_transactions
):
    earlier = TableRun(tmp_path, VERSIONS, job_id="earlier")
    for _ in range(commit_count):
        earlier.commit_inputs(3)
    versions = dict.fromkeys(VERSIONS, THREE_ROWS)
    run_job(tmp_path, versions)
    if not has_transactions:
        expire_transactions(tmp_path)

    with pytest.raises(FencedError, match="a newer job has taken over"):
        run_job(tmp_path, VERSIONS, job_id="earlier")

    assert_current(tmp_path, versions)


def test_job_that_crashed_at_any_write_of_its_start_resumes(tmp_path):
    for write_count in range(9):
        versions = dict.fromkeys("ab", TWO_ROWS + 4 * write_count)
        with crash_after_writes(write_count):
            run_job(tmp_path, versions, job_id=f"job-{write_count}")

        run_job(tmp_path, versions, job_id=f"job-{write_count}")

        assert_current(tmp_path, versions)


def test_input_of_another_manifest_stays_stale_until_a_job_lists_it(tmp_path):
    run_job(tmp_path, VERSIONS)
    run_job(tmp_path, {"a": TWO_ROWS}, model=1, on_change="reprocess")
    assert read_outcomes(tmp_path)["b"] == compute_outcome(TWO_ROWS)

    run_job(tmp_path, VERSIONS, model=1)

    assert_current(tmp_path, VERSIONS, model=1)


def test_deleted_inputs_have_no_outcome_until_a_job_lists_them_again(tmp_path):
    deleted = {"a": TWO_ROWS, "7": NO_ROWS, "failed": ERROR}
    versions = VERSIONS | deleted
    run_job(tmp_path, versions)
    old_paths = list_live_files(tmp_path)

    assert delete_inputs(tmp_path, ["a", 7, "failed", "absent"]) == 3

    assert len(old_paths - list_live_files(tmp_path)) == 1
    assert_current(tmp_path, {name: VERSIONS[name] for name in VERSIONS if name not in deleted})
    assert verify_table(tmp_path).totals.committed_count == 8
    assert delete_inputs(tmp_path, deleted) == 0
    run = TableRun(tmp_path, versions, job_id="second")
    assert (run.pending, run.snapshot.changed_count) == ([0, 9, 10], 0)
    run.finish()
    assert_current(tmp_path, versions)


def test_deletion_fences_a_job_also_after_a_restart(tmp_path):
    run = TableRun(tmp_path, VERSIONS, job_id="job")
    run.commit_inputs(3)
    assert TableRun(tmp_path, VERSIONS, job_id="job").snapshot.run_id == run.snapshot.run_id

    delete_inputs(tmp_path, ["a"])

    with pytest.raises(FencedError):
        run.commit_inputs(3)
    with pytest.raises(FencedError, match="inputs were deleted"):
        run_job(tmp_path, VERSIONS, job_id="job")
    assert "a" not in read_outcomes(tmp_path)
    run_job(tmp_path, VERSIONS)
    assert_current(tmp_path, VERSIONS)


def test_two_parts_of_a_bundle_are_committed_without_its_other_rows(tmp_path):
    committer = start_job(tmp_path)
    bundle = write_bundle(tmp_path, committer.epoch, range(4))

    committer.commit([bundle.select_inputs(BitMap(part)) for part in ([0, 2], [3])], [])

    assert_outcomes(tmp_path, [0, 2, 3])


def test_new_inputs_get_a_commit_that_removes_no_file(tmp_path):
    run_job(tmp_path, VERSIONS)
    run = TableRun(tmp_path, VERSIONS | {"a": THREE_ROWS, "new": TWO_ROWS})
    version, old_paths = DeltaTable(tmp_path).version(), list_live_files(tmp_path)

    run.commit_inputs(2)

    assert old_paths < list_live_files(tmp_path, version + 1)
    assert read_rows(tmp_path, version + 1) == [
        *read_rows(tmp_path, version),
        ("new", 0),
        ("new", 1),
    ]


def test_deletion_and_lookup_on_s3(s3_uri):
    commit_positions(start_job(s3_uri), s3_uri, [0, 1], errors=[2, 3])

    assert delete_inputs(s3_uri, ["id-0", "id-2"]) == 2

    assert_outcomes(s3_uri, [1], errors=[3])
    assert read_outputs(s3_uri, ["id-0", "id-1"])["input_id"].to_pylist() == ["id-1"] * 2


@pytest.mark.parametrize("input_ids", ["abc", [None], [1.5]])
def test_invalid_ids_are_refused(tmp_path, input_ids):
    with pytest.raises(ConfigurationError, match="input_ids"):
        delete_inputs(tmp_path, input_ids)


def test_deletion_creates_no_table(tmp_path):
    with pytest.raises(TableError, match="there is no table"):
        delete_inputs(tmp_path, ["a"])

    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("inputs_per_commit", [1, 2])
def test_prepared_copy_is_committed_only_with_all_of_its_inputs(tmp_path, inputs_per_commit):
    run_job(tmp_path, dict.fromkeys("abc", TWO_ROWS))
    run = TableRun(tmp_path, versions := {"c": THREE_ROWS, "a": ERROR, "b": TWO_ROWS})
    run.storage.commit_outcomes(Commit("job", [], [], upcoming_positions=BitMap(run.pending)))
    [copy_path] = tmp_path.glob("_data/00000002/*.parquet")
    assert_current(tmp_path, dict.fromkeys("abc", TWO_ROWS))

    run.finish(inputs_per_commit)

    assert_current(tmp_path, versions)
    assert copy_path.exists() == (inputs_per_commit == 2)


def test_keep_with_the_previous_pipeline_ends_an_interrupted_reprocessing(tmp_path):
    run_job(tmp_path, VERSIONS)
    run_job(tmp_path, VERSIONS, model=4, on_change="reprocess", limit=4)

    assert run_job(tmp_path, VERSIONS, on_change="keep").changed_count == 0
