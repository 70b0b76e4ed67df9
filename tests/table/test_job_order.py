"""The store refuses a job that would undo a later submission, and keeps the results of jobs."""

import os
import shutil
import threading
import time
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from headrace.table.commit.job_fence import fence_job
from msgspec.structs import replace

import headrace as hr
from headrace.errors import FencedError, TableError
from headrace.protocol.messages.job import JobPosition, StageSpec
from headrace.table.commit.job_marker import build_marker_path
from headrace.table.commit.job_order import backdate_position, read_position
from headrace.table.commit.job_result import JobEndedError, check_no_result, write_result
from headrace.table.commit.pipelines import PipelineFingerprint, select_revision
from headrace.table.delta.table_store import CommitGuard, TableStore
from headrace.table.maintenance.compaction import compact_table
from tests.support.coordinator_harness import build_job_spec
from tests.support.table_runs import THREE_ROWS, TWO_ROWS, TableRun, assert_current, run_job

OLD, NEW = {"a": TWO_ROWS, "b": TWO_ROWS}, {"a": THREE_ROWS, "b": THREE_ROWS}


def submit_job(table, *predecessor_ids):
    position = JobPosition(submit_time_s=time.time(), predecessor_ids=list(predecessor_ids))
    return read_position(TableStore(str(table)), position)


def cancel_job(table, job_id, epoch=0):
    status = hr.JobStatus(job_id=job_id, state="cancelled", table_uri=str(table))
    return write_result(TableStore(str(table)), status, epoch)


@pytest.mark.parametrize("has_table", [False, True])
def test_job_does_not_replace_the_output_of_a_later_submission(tmp_path, has_table):
    if has_table:
        run_job(tmp_path, OLD)
    position = submit_job(tmp_path)
    run_job(tmp_path, NEW, position=submit_job(tmp_path, "earlier"))

    with pytest.raises(FencedError):
        run_job(tmp_path, OLD, job_id="earlier", position=position)
    assert_current(tmp_path, NEW)


def test_job_does_not_undo_a_later_deletion(tmp_path):
    run_job(tmp_path, OLD)
    position = submit_job(tmp_path)
    hr.delete_inputs(tmp_path, ["b"])

    with pytest.raises(FencedError):
        run_job(tmp_path, OLD, position=position)
    assert_current(tmp_path, {"a": TWO_ROWS})


def test_job_follows_its_predecessor(tmp_path):
    positions = [submit_job(tmp_path), submit_job(tmp_path, "first")]
    run_job(tmp_path, OLD, job_id="first", position=positions[0])
    run_job(tmp_path, NEW, position=positions[1])
    assert_current(tmp_path, NEW)


def test_job_follows_a_job_of_another_cluster_that_has_reopened_the_table(tmp_path):
    TableRun(tmp_path, OLD, job_id="other").close()
    position = submit_job(tmp_path)
    TableRun(tmp_path, OLD, job_id="other").close()
    run_job(tmp_path, NEW, position=position)
    assert_current(tmp_path, NEW)


@pytest.mark.parametrize("has_table", [False, True])
def test_queued_jobs_of_two_clusters_run_only_in_submission_order(tmp_path, has_table):
    if has_table:
        run_job(tmp_path, OLD)
    positions = [replace(submit_job(tmp_path), submit_time_s=time_s) for time_s in (0, 600, 1200)]
    run_job(tmp_path, OLD, position=positions[0])
    run_job(tmp_path, NEW, position=positions[2])

    with pytest.raises(FencedError):
        run_job(tmp_path, OLD, position=positions[1])
    assert_current(tmp_path, NEW)


def test_fast_clock_does_not_make_a_job_the_later_submission(tmp_path, monkeypatch):
    position = replace(submit_job(tmp_path), submit_time_s=time.time() + 3600 - 600)
    run_job(tmp_path, NEW, position=submit_job(tmp_path))
    clock = SimpleNamespace(time=lambda: time.time() + 3600)
    monkeypatch.setattr("headrace.table.commit.job_order.time", clock)

    with pytest.raises(FencedError):
        run_job(tmp_path, OLD, position=position)


def test_job_does_not_undo_a_deletion_from_a_restored_backup(tmp_path):
    table = tmp_path / "table"
    run_job(table, OLD)
    shutil.copytree(table, tmp_path / "backup")
    run_job(table, NEW)
    position = submit_job(table)
    shutil.rmtree(table)
    (tmp_path / "backup").rename(table)
    hr.delete_inputs(table, ["b"])

    with pytest.raises(FencedError):
        run_job(table, OLD, position=position)


@pytest.mark.parametrize("missing_item", ["submit_time", "deletion_marker"])
def test_job_of_an_earlier_release_does_not_undo_a_deletion(tmp_path, missing_item):
    run_job(tmp_path, OLD)
    hr.delete_inputs(tmp_path, ["b"])
    position = replace(submit_job(tmp_path), submit_time_s=None)
    if missing_item == "deletion_marker":
        position = replace(position, submit_time_s=time.time() - 600)
        next(tmp_path.glob(build_marker_path("delete-*"))).unlink()
    position = backdate_position(TableStore(str(tmp_path)), "job", position)

    with pytest.raises(FencedError):
        run_job(tmp_path, OLD, position=position)


def test_fence_stops_only_an_earlier_coordinator_of_the_same_job(tmp_path):
    run_job(tmp_path, OLD)
    run, store = TableRun(tmp_path, NEW, job_id="job"), TableStore(str(tmp_path))
    assert (fence_job(store, "other", 0), fence_job(store, "job", 2)) == (0, 2)
    assert fence_job(store, "job", 0) == 3

    with pytest.raises(FencedError):
        run.finish()
    assert cancel_job(tmp_path, "job", epoch=3)
    assert_current(tmp_path, OLD)


@pytest.mark.parametrize("old_directories", [[], ["_data"], ["_data", "_delta_log", "_errors"]])
def test_job_resumes_on_a_backup_that_has_its_result_but_not_its_rows(tmp_path, old_directories):
    table, backup, versions = tmp_path / "table", tmp_path / "backup", OLD | {"c": TWO_ROWS}
    run_job(table, OLD)
    shutil.copytree(table, backup)
    run_job(table, versions, job_id="job")
    store = TableStore(str(table))
    write_result(store, hr.JobStatus(job_id="job", state="succeeded", table_uri=str(table)), 2)
    for name in old_directories:
        shutil.rmtree(table / name)
        (backup / name).rename(table / name)

    with nullcontext() if old_directories else pytest.raises(JobEndedError):
        check_no_result(store, "job")
        run_job(table, versions, job_id="job")
    assert_current(table, versions)


@pytest.mark.parametrize("is_restored", [False, True])
def test_success_does_not_count_if_other_commits_have_reached_its_version(tmp_path, is_restored):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job(table, OLD)
    shutil.copytree(table, backup)
    run_job(table, OLD | {"c": TWO_ROWS}, job_id="job")
    status = hr.JobStatus(job_id="job", state="succeeded", table_uri=str(table))
    write_result(TableStore(str(table)), status, 2)
    shutil.copytree(table / "_headrace/results", backup / "_headrace/results")
    table = backup if is_restored else table
    for input_id in "de":
        run_job(table, {input_id: TWO_ROWS})

    with nullcontext() if is_restored else pytest.raises(JobEndedError):
        check_no_result(TableStore(str(table)), "job")


def test_success_counts_after_a_compaction_that_preceded_its_result(tmp_path):
    run_job(tmp_path, OLD)
    run_job(tmp_path, {"c": TWO_ROWS}, job_id="job")
    compact_table(tmp_path)
    status = hr.JobStatus(job_id="job", state="succeeded", table_uri=str(tmp_path))
    write_result(TableStore(str(tmp_path)), status, 2)
    run_job(tmp_path, {"d": TWO_ROWS})

    with pytest.raises(JobEndedError):
        check_no_result(TableStore(str(tmp_path)), "job")


def test_position_does_not_carry_over_to_a_new_table_at_the_same_uri(tmp_path):
    for _ in range(3):
        run_job(tmp_path / "table", OLD)
    position = submit_job(tmp_path / "table")
    (tmp_path / "table").rename(tmp_path / "moved")
    run_job(tmp_path / "table", NEW)

    with pytest.raises(FencedError):
        run_job(tmp_path / "table", OLD, position=position)


@pytest.mark.parametrize("is_writer_later", [False, True])
def test_position_that_is_read_after_an_outage_excludes_a_later_writer(tmp_path, is_writer_later):
    run_job(tmp_path, NEW, job_id="writer")
    position = submit_job(tmp_path)
    open_time_s = position.submit_time_s + (60 if is_writer_later else -60)
    os.utime(tmp_path / build_marker_path("writer"), (open_time_s, open_time_s))
    position = backdate_position(TableStore(str(tmp_path)), "job", position)

    if is_writer_later:
        with pytest.raises(FencedError):
            run_job(tmp_path, OLD, position=position)
    else:
        run_job(tmp_path, OLD, position=position)
    assert_current(tmp_path, NEW if is_writer_later else OLD)


def test_empty_marker_of_an_earlier_release_is_not_epoch_0(tmp_path):
    run_job(tmp_path, OLD)
    (tmp_path / build_marker_path("job")).write_bytes(b"")
    run_job(tmp_path, NEW, job_id="job", position=submit_job(tmp_path))
    assert_current(tmp_path, NEW)


def test_cancelled_job_cannot_open_its_table(tmp_path):
    run_job(tmp_path, NEW)
    position = submit_job(tmp_path)
    assert cancel_job(tmp_path, "job")

    with pytest.raises(JobEndedError, match="cancelled"):
        run_job(tmp_path, OLD, job_id="job", position=position)
    assert_current(tmp_path, NEW)


@pytest.mark.parametrize("has_successor", [False, True])
def test_cancellation_is_not_durable_once_a_successor_runs_the_job(tmp_path, has_successor):
    for _ in range(1 + has_successor):
        TableRun(tmp_path, OLD, job_id="job").close()
    assert cancel_job(tmp_path, "job", epoch=1) != has_successor


def test_stopped_job_commits_nothing(tmp_path):
    run_job(tmp_path, OLD)
    run = TableRun(tmp_path, OLD | {"c": TWO_ROWS})
    run.storage.store.stop.set()

    with pytest.raises(TableError, match="stopped before its commit"):
        run.finish()
    assert_current(tmp_path, OLD)


def test_commit_that_raises_has_an_unknown_outcome():
    guard = CommitGuard(threading.Event())
    with pytest.raises(OSError, match="reset"), guard.guard_commit():
        raise OSError("reset")
    assert not guard.wait_for_commit()


def test_pipeline_is_accepted_after_a_job_without_digests():
    """Release 477185e stored no fingerprints with its jobs."""
    stages = [StageSpec(name="embed", kind="map")]
    old = PipelineFingerprint.from_job(build_job_spec(stages=stages))
    new = PipelineFingerprint(["embed"], "", [{"kind": "map", "code": "digest"}])
    assert select_revision([old], 0, new, "error") == ([old], 0)
