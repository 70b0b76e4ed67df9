"""The store refuses a job that would undo a later submission, and keeps the results of jobs."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext
from functools import partial

import pyarrow as pa
import pytest
from deltalake import write_deltalake

import headrace as hr
from headrace.coordinator.runtime import run_storage, table_storage
from headrace.errors import FencedError, ManifestError, TableError
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.source import ManifestSource
from headrace.storage.backends.local import LocalStore
from headrace.storage.failures import StoreUnavailableError
from headrace.table.commit import job_order
from headrace.table.commit.job_marker import build_marker_path
from headrace.table.commit.job_order import TableBusyError, take_ticket, wait_for_table
from headrace.table.commit.job_owner import compute_owner, fence_job
from headrace.table.commit.job_result import (
    JobEndedError,
    check_no_result,
    restore_result,
    write_end,
    write_result,
)
from headrace.table.commit.pipelines import PipelineFingerprint, select_revision
from headrace.table.delta.actions import build_transaction_action
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import CommitGuard, TableStore
from headrace.table.maintenance.compaction import compact_table
from tests.support.coordinator_harness import build_job_spec
from tests.support.table_runs import (
    THREE_ROWS,
    TWO_ROWS,
    TableRun,
    assert_current,
    expire_transactions,
    run_job,
    submit_job,
)
from tests.support.tickets import find_unfinished_job

OLD, NEW = {"a": TWO_ROWS, "b": TWO_ROWS}, {"a": THREE_ROWS, "b": THREE_ROWS}


def submit_without_ticket(**fields):
    """Return the options of a job that an earlier release has saved."""
    return {"job_id": "saved", "admission": Admission(**fields)}


def open_without_ticket(table, job_id):
    """Commit the epoch of a job of an earlier release, and return the table's id."""
    log = DeltaLog(TableStore(str(table)))
    log.refresh()
    epoch = log.state.transactions["headrace.epoch"] + 1
    values = {"headrace.epoch": epoch, "headrace.owner": compute_owner(job_id)}
    assert log.try_append("START JOB", [build_transaction_action(*item) for item in values.items()])
    return log.get_metadata().id


def cancel_job(table, job_id, epoch=0):
    status = hr.JobStatus(job_id=job_id, state="cancelled", table_uri=str(table))
    return write_result(TableStore(str(table)), status, epoch)


@pytest.mark.parametrize("has_transactions", [False, True])
@pytest.mark.parametrize("has_table", [False, True])
def test_job_does_not_replace_the_output_of_a_later_submission(
    tmp_path, has_table, has_transactions
):
    if has_table:
        run_job(tmp_path, OLD)
    earlier = submit_job(tmp_path)
    run_job(tmp_path, NEW, **submit_job(tmp_path))
    if not has_transactions:
        expire_transactions(tmp_path)

    with pytest.raises(FencedError, match="a newer job"):
        run_job(tmp_path, OLD, **earlier)
    assert_current(tmp_path, NEW)


def test_job_does_not_undo_a_later_deletion(tmp_path):
    run_job(tmp_path, OLD)
    job = submit_job(tmp_path)
    hr.delete_inputs(tmp_path, ["b"])

    with pytest.raises(FencedError):
        run_job(tmp_path, OLD, **job)
    assert_current(tmp_path, {"a": TWO_ROWS})


def test_job_follows_a_job_of_another_cluster_that_has_reopened_the_table(tmp_path):
    TableRun(tmp_path, OLD, job_id="other").close()
    job = submit_job(tmp_path)
    TableRun(tmp_path, OLD, job_id="other").close()
    run_job(tmp_path, NEW, **job)
    assert_current(tmp_path, NEW)


@pytest.mark.parametrize("has_table", [False, True])
def test_queued_jobs_of_two_clusters_run_only_in_submission_order(tmp_path, has_table):
    if has_table:
        run_job(tmp_path, OLD)
    jobs = [submit_job(tmp_path) for _ in range(3)]
    run_job(tmp_path, OLD, **jobs[0])
    run_job(tmp_path, NEW, **jobs[2])

    with pytest.raises(FencedError):
        run_job(tmp_path, OLD, **jobs[1])
    assert_current(tmp_path, NEW)


def test_concurrent_submissions_get_consecutive_tickets(tmp_path):
    with ThreadPoolExecutor(8) as pool:
        results = pool.map(partial(take_ticket, TableStore(str(tmp_path))), map(str, range(40)))
        assert sorted(results) == [(number, number > 1) for number in range(1, 41)]


def test_lost_reply_costs_no_second_ticket(tmp_path, monkeypatch):
    put_if_absent = LocalStore.put_if_absent

    def lose_reply(*arguments):
        put_if_absent(*arguments)
        raise StoreUnavailableError("reset")

    monkeypatch.setattr(LocalStore, "put_if_absent", lose_reply)
    assert take_ticket(TableStore(str(tmp_path)), "job") == (1, False)


@pytest.mark.parametrize("first_unfinished", [1, 1000])
def test_ticket_takes_few_reads_after_many_jobs_without_a_commit(
    tmp_path, monkeypatch, first_unfinished
):
    (directory := tmp_path / "_headrace/tickets").mkdir(parents=True)
    for number in range(1, 1001):
        text = f'{{"job_id": "{number}", "first_unfinished": {min(number, first_unfinished)}}}'
        (directory / f"{number:010d}").write_text(text)
    store, paths = TableStore(str(tmp_path)), []
    write_end(store, "1000")
    read, list_objects = store.read, store.list_objects
    monkeypatch.setattr(store, "read", lambda path: paths.append(path) or read(path))
    monkeypatch.setattr(
        store,
        "list_objects",
        lambda path, **options: paths.append(path) or list_objects(path, **options),
    )

    assert take_ticket(store, "job") == (1001, first_unfinished == 1)

    assert len(paths) < 30 and not {"_headrace", "_headrace/tickets"} & set(paths)


def test_deletion_can_be_queued_behind_the_first_job_of_a_table(tmp_path):
    store = TableStore(str(tmp_path))
    with pytest.raises(TableError, match="there is no table"):
        take_ticket(store, "deletion", must_exist=True)
    submit_job(tmp_path)
    assert take_ticket(store, "deletion", must_exist=True) == (2, True)


def test_table_of_another_program_gets_no_ticket(tmp_path):
    write_deltalake(tmp_path, pa.table({"value": [1]}))
    with pytest.raises(TableError, match="did not create"):
        submit_job(tmp_path)
    assert not (tmp_path / "_headrace").exists()


def test_job_is_unfinished_until_it_ends_or_a_later_one_commits(tmp_path):
    store = TableStore(str(tmp_path))
    assert find_unfinished_job(store) is None
    jobs = {name: submit_job(tmp_path, name) for name in ("cancelled", "failed", "killed")}
    assert find_unfinished_job(store) == "cancelled"
    cancel_job(tmp_path, "cancelled")
    assert find_unfinished_job(store) == "failed"
    write_end(store, "failed")
    assert find_unfinished_job(store) == "killed"
    TableRun(tmp_path, OLD, **jobs["killed"]).close()
    assert find_unfinished_job(store) == "killed"

    hr.delete_inputs(tmp_path, ["a"])

    assert find_unfinished_job(store) is None


def test_job_is_unfinished_again_once_a_successor_of_its_failed_coordinator_opens_it(tmp_path):
    store, job = TableStore(str(tmp_path)), submit_job(tmp_path, "job")
    TableRun(tmp_path, OLD, **job).close()
    write_end(store, "job")
    submit_job(tmp_path, "next")
    cancel_job(tmp_path, "next")
    assert find_unfinished_job(store) is None

    TableRun(tmp_path, OLD, **job).close()

    assert find_unfinished_job(store) == "job"


@pytest.mark.parametrize("has_later_commit", [False, True])
def test_job_continues_only_after_a_later_one_that_ends_without_a_commit(
    tmp_path, has_later_commit
):
    store, job = TableStore(str(tmp_path)), submit_job(tmp_path, "job")
    with closing(TableRun(tmp_path, OLD, **job)) as run:
        run.commit_inputs(1)
        with closing(TableRun(tmp_path, NEW, **submit_job(tmp_path, "later"))) as later_run:
            with pytest.raises(TableBusyError):
                run.commit_inputs(1)
            with pytest.raises(TableBusyError):
                run_job(tmp_path, OLD, **job)
            if has_later_commit:
                later_run.commit_inputs(2)
    write_end(store, "later")

    with pytest.raises(FencedError) if has_later_commit else nullcontext():
        wait_for_table(store, "job", 1)
    with pytest.raises(FencedError) if has_later_commit else nullcontext():
        run_job(tmp_path, OLD, **job)
    assert_current(tmp_path, NEW if has_later_commit else OLD)


def test_job_keeps_its_totals_and_its_limit_across_later_jobs_without_an_outcome(tmp_path):
    versions, job = dict.fromkeys("abcd", TWO_ROWS), submit_job(tmp_path)
    with closing(TableRun(tmp_path, versions, limit=3, **job)) as run:
        run.commit_inputs(2)
    for job_id in "yz":
        TableRun(tmp_path, {job_id: TWO_ROWS}, **submit_job(tmp_path, job_id)).close()
        write_end(TableStore(str(tmp_path)), job_id)

    snapshot = run_job(tmp_path, versions, limit=3, **job)

    assert (snapshot.committed_count, snapshot.row_count) == (2, 4)
    assert_current(tmp_path, dict.fromkeys("abc", TWO_ROWS))


def test_job_does_not_wait_for_ever_for_a_later_one(tmp_path, monkeypatch):
    submit_job(tmp_path, "job")
    TableRun(tmp_path, NEW, **submit_job(tmp_path)).close()
    monkeypatch.setattr(job_order, "BUSY_TIMEOUT_S", 0)

    with pytest.raises(FencedError, match="a newer job") as error:
        wait_for_table(TableStore(str(tmp_path)), "job", 1)
    assert error.type is FencedError


@pytest.mark.parametrize("has_table", [False, True])
def test_refusal_of_a_large_manifest_fails_no_queued_job(tmp_path, monkeypatch, has_table):
    if has_table:
        run_job(tmp_path, {"a": TWO_ROWS})
    monkeypatch.setattr(table_storage, "BLOCKING_AUDIT_MAX_INPUT_COUNT", 1)
    job, refused = submit_job(tmp_path), submit_job(tmp_path, "refused")
    (path := tmp_path / "manifest.csv").write_text("id,uri\nb,/1\nb,/2\n")
    source = ManifestSource([str(path)], "id")
    spec = build_job_spec(source=source, table_uri=str(tmp_path), on_change="keep")
    storage = run_storage.RunStorage(spec=spec, stop=threading.Event(), **refused)
    table = storage.open_table(0)
    with pytest.raises(ManifestError), closing(storage):
        table.commit_progress()
    write_end(table.store, "refused")

    run_job(tmp_path, OLD, **job)
    assert_current(tmp_path, OLD)


def test_job_does_not_undo_a_deletion_from_a_restored_backup(tmp_path):
    table = tmp_path / "table"
    run_job(table, OLD)
    shutil.copytree(table, tmp_path / "backup")
    run_job(table, NEW)
    job = submit_job(table)
    shutil.rmtree(table)
    (tmp_path / "backup").rename(table)
    hr.delete_inputs(table, ["b"])

    with pytest.raises(FencedError):
        run_job(table, OLD, **job)


@pytest.mark.parametrize("marker", [None, b"", b"1", b'{"epoch": 1, "write_time_s": 5.0}'])
def test_job_without_a_ticket_loses_to_a_deletion(tmp_path, marker):
    run_job(tmp_path, OLD, **submit_without_ticket() | {"job_id": "first"})
    if marker is not None:
        (tmp_path / build_marker_path("saved")).write_bytes(marker)
    hr.delete_inputs(tmp_path, ["b"])

    with pytest.raises(FencedError):
        run_job(tmp_path, OLD, **submit_without_ticket())
    assert_current(tmp_path, {"a": TWO_ROWS})


@pytest.mark.parametrize("marker", [b"", b"0", b'{"epoch": 0, "predecessors": [7]}'])
@pytest.mark.parametrize("last_job_id", ["saved", "later"])
def test_job_without_a_ticket_keeps_the_check_of_its_marker(tmp_path, marker, last_job_id):
    TableRun(tmp_path, OLD, **submit_without_ticket()).close()
    (tmp_path / build_marker_path("saved")).write_bytes(marker)
    open_without_ticket(tmp_path, last_job_id)
    submit_job(tmp_path)

    with pytest.raises(FencedError) if last_job_id == "later" else nullcontext():
        run_job(tmp_path, OLD, **submit_without_ticket())
        assert_current(tmp_path, OLD)


@pytest.mark.parametrize("last_job_id", ["first", "predecessor", "later"])
def test_queued_job_without_a_ticket_keeps_the_check_of_its_position(tmp_path, last_job_id):
    run_job(tmp_path, OLD, **submit_without_ticket() | {"job_id": "first"})
    job = submit_without_ticket(
        epoch=1,
        table_id=open_without_ticket(tmp_path, last_job_id),
        last_owner=compute_owner("first"),
        predecessor_ids=["predecessor"],
    )

    with pytest.raises(FencedError) if last_job_id == "later" else nullcontext():
        run_job(tmp_path, NEW, **job)
    assert_current(tmp_path, OLD if last_job_id == "later" else NEW)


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


@pytest.mark.parametrize("state", ["deleted", "unopened", "unfinished", "finished", "superseded"])
def test_success_in_one_table_does_not_count_for_another(tmp_path, state):
    first, second = tmp_path / "first", tmp_path / "second"
    run_job(first, OLD, job_id="job")
    status = hr.JobStatus(job_id="job", state="succeeded", table_uri=str(first))
    write_result(TableStore(str(first)), status, 1)
    if state != "deleted":
        run_job(second, {"c": TWO_ROWS})
    if state == "unfinished":
        TableRun(second, OLD, job_id="job").close()
    if state in ("finished", "superseded"):
        run_job(second, OLD, job_id="job")
    if state == "superseded":
        run_job(second, NEW)

    check_no_result(TableStore(str(first)), "job", [TableStore(str(second))])

    assert not (first / "_headrace/results/job").exists()


def test_success_counts_after_a_compaction_that_preceded_its_result(tmp_path):
    run_job(tmp_path, OLD)
    run_job(tmp_path, {"c": TWO_ROWS}, job_id="job")
    compact_table(tmp_path)
    status = hr.JobStatus(job_id="job", state="succeeded", table_uri=str(tmp_path))
    write_result(TableStore(str(tmp_path)), status, 2)
    run_job(tmp_path, {"d": TWO_ROWS})

    with pytest.raises(JobEndedError):
        check_no_result(TableStore(str(tmp_path)), "job")


def test_ticket_does_not_carry_over_to_a_new_table_at_the_same_uri(tmp_path):
    for _ in range(3):
        run_job(tmp_path / "table", OLD)
    job = submit_job(tmp_path / "table")
    (tmp_path / "table").rename(tmp_path / "moved")
    run_job(tmp_path / "table", NEW)

    with pytest.raises(FencedError, match="deleted or replaced"):
        run_job(tmp_path / "table", OLD, **job)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_late_cancellation_is_stored_wherever_a_ticket_remains(tmp_path, is_deleted):
    submit_job(table := tmp_path / "table", "job")
    if is_deleted:
        shutil.rmtree(table)
    status = hr.JobStatus(job_id="job", state="cancelled", table_uri=str(table))

    restore_result(TableStore(str(table)), status)

    assert (table.exists(), (table / "_headrace/results/job").exists()) == (not is_deleted,) * 2


def test_cancelled_job_cannot_open_its_table(tmp_path):
    run_job(tmp_path, NEW)
    job = submit_job(tmp_path, "job")
    assert cancel_job(tmp_path, "job")

    with pytest.raises(JobEndedError, match="cancelled"):
        run_job(tmp_path, OLD, **job)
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


@pytest.mark.parametrize("is_opposite", [True, False])
def test_job_does_not_wait_for_one_that_it_follows_in_another_table(
    tmp_path, monkeypatch, is_opposite
):
    monkeypatch.setattr(job_order, "BUSY_TIMEOUT_S", 0)
    first, second = (TableStore(str(tmp_path / name)) for name in ("first", "second"))
    ticket, _ = take_ticket(first, "job")
    job_ids = ["other", "job"] if is_opposite else ["job", "other"]
    other_tickets = {job_id: take_ticket(second, job_id)[0] for job_id in job_ids}
    expected_text = "job other .* wait for the other" if is_opposite else "a newer job"

    with (
        closing(TableRun(tmp_path / "first", OLD, **submit_job(tmp_path / "first", "other"))),
        pytest.raises(FencedError, match=expected_text),
    ):
        wait_for_table(first, "job", ticket, [(second, other_tickets["job"])])


def test_result_in_one_table_ends_a_job_of_several(tmp_path):
    first, second = (TableStore(str(tmp_path / name)) for name in ("first", "second"))
    write_result(second, hr.JobStatus(job_id="job", state="cancelled", table_uri=first.uri), 0)

    with pytest.raises(JobEndedError):
        check_no_result(first, "job", [second])


@pytest.mark.parametrize("restored_name", [None, "first", "second"])
def test_success_counts_only_if_every_table_has_it(tmp_path, restored_name):
    tables, versions = [tmp_path / "first", tmp_path / "second"], OLD | {"c": TWO_ROWS}
    status = hr.JobStatus(job_id="job", state="succeeded", table_uri=str(tables[0]))
    for table in tables:
        run_job(table, OLD)
        shutil.copytree(table, tmp_path / "backup")
        run_job(table, versions, job_id="job")
        write_result(TableStore(str(table)), status, 2)
        shutil.rmtree(table if table.name == restored_name else tmp_path / "backup")
        if table.name == restored_name:
            (tmp_path / "backup").rename(table)
    first, second = (TableStore(str(table)) for table in tables)

    with nullcontext() if restored_name else pytest.raises(JobEndedError):
        check_no_result(first, "job", [second])
    for table in tables if restored_name else ():
        if table.name != restored_name:
            assert find_unfinished_job(TableStore(str(table))) is None
        run_job(table, versions, job_id="job")
        assert_current(table, versions)
