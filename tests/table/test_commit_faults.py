"""The commit protocol with a fault or a concurrent writer at each store operation."""

import itertools
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial

import pytest
from deltalake import DeltaTable
from pyroaring import BitMap

from headrace.errors import FencedError, TableError
from headrace.storage.backends.local import LocalStore
from headrace.storage.failures import StoreAccessError, StoreUnavailableError
from headrace.table.commit import record_chain
from headrace.table.commit.committer import Progress, Totals
from headrace.table.delta import table_store
from headrace.table.reading.inspection import TableSnapshot
from tests.support.table_jobs import (
    assert_outcomes,
    build_rows,
    clean_log,
    commit_positions,
    flatten_ids,
    list_output_ids,
    open_committer,
    read_rows,
    run_all_maintenance,
    start_job,
    write_bundle,
)

# The outputs and errors of each commit. The second replaces the error entry of position 2.
COMMITS = [([0, 1], [2, 3]), ([2], [4])]


class SimulatedCrash(BaseException):
    pass


class NoBackoff(threading.Event):
    """A `stop` event with which retries do not sleep."""

    def wait(self, timeout=None):
        return self.is_set()


class InterceptedStore:
    """A local store that calls `intercept(name, operation)` instead of each operation."""

    def __init__(self, root, intercept):
        self._store, self._intercept = LocalStore(root), intercept
        self._lock = threading.Lock()

    def __getattr__(self, name):
        def call_operation(*args, **kwargs):
            operation = partial(getattr(self._store, name), *args, **kwargs)
            is_record_write = name == "put_if_absent" and args[0].endswith(".record")
            with self._lock:
                return self._intercept("put_record" if is_record_write else name, operation)

        return call_operation


@pytest.fixture(autouse=True)
def configure_short_jobs(monkeypatch):
    monkeypatch.setattr(record_chain, "MAX_CHAIN_LENGTH", 2)
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)


def open_intercepted_committer(table, intercept, stop=None):
    with pytest.MonkeyPatch.context() as monkeypatch:

        def open_store(uri):
            monkeypatch.undo()
            return InterceptedStore(uri, intercept)

        monkeypatch.setattr(table_store, "open_store", open_store)
        return open_committer(table, stop=stop or NoBackoff())


def open_hooked_committer(table, hooks):
    """Open a committer that pops and calls `hooks[name]` before an operation with that name."""

    def intercept(name, operation):
        if name in hooks:
            hooks.pop(name)()
        return operation()

    return open_intercepted_committer(table, intercept)


def run_job(committer, table, acknowledged=None):
    """Make the commits that the table lacks, and append each result to `acknowledged`."""
    with closing(committer):
        if committer.progress is None:
            assert not committer.has_outcomes
            committer.initialize_progress(Progress())
        for outputs, errors in COMMITS:
            if outputs[0] not in committer.progress.outputs:
                commit_positions(committer, table, outputs, errors)
                if acknowledged is not None:
                    acknowledged.update(outputs)
        write_bundle(table, committer.epoch, [0])
        committer.finish()


def assert_job_result(table):
    assert_outcomes(table, [0, 1, 2], errors=[3, 4])
    committer = open_committer(table)
    assert committer.progress == Progress(BitMap([0, 1, 2]), BitMap([3, 4]))
    assert committer.job_totals == Totals(committed_count=3, error_count=2, row_count=6)
    assert list_output_ids(committer) == ["id-0", "id-1", "id-2"]


def iterate_faulty_jobs(directory, inject_fault):
    """Run one job for each store operation, with `inject_fault(table, operation)` replacing it."""
    for fault_index in itertools.count():
        table, acknowledged = directory / str(fault_index), BitMap()
        if not run_faulty_job(table, acknowledged, fault_index, inject_fault):
            assert fault_index > 30
            return
        yield table, acknowledged


def run_faulty_job(table, acknowledged, fault_index, inject_fault):
    """Return whether the job reached the operation at `fault_index`."""
    indices, has_crashed = itertools.count(), False

    def intercept(name, operation):
        nonlocal has_crashed
        if has_crashed:
            raise SimulatedCrash
        try:
            return inject_fault(table, operation) if next(indices) == fault_index else operation()
        except SimulatedCrash:
            has_crashed = True
            raise

    with suppress(SimulatedCrash, FencedError):
        run_job(open_intercepted_committer(table, intercept), table, acknowledged)
    return next(indices) > fault_index


@pytest.mark.slow
def test_crash_at_each_operation_loses_no_acknowledged_commit(tmp_path):
    def crash_process(table, operation):
        raise SimulatedCrash

    for table, acknowledged in iterate_faulty_jobs(tmp_path, crash_process):
        rows = read_rows(table) if DeltaTable.is_deltatable(str(table)) else []
        successor = start_job(table)
        assert acknowledged <= successor.progress.outputs
        assert rows == build_rows(successor.progress.outputs)

        run_job(successor, table)

        assert_job_result(table)
        assert len(list(table.glob("_data/*/*"))) == len(COMMITS)


@pytest.mark.slow
def test_lost_reply_at_each_operation_commits_once(tmp_path):
    def lose_reply(table, operation):
        operation()
        raise StoreUnavailableError("the reply was lost")

    for table, acknowledged in iterate_faulty_jobs(tmp_path, lose_reply):
        assert acknowledged == BitMap([0, 1, 2])
        assert DeltaTable(table).version() == 2 + len(COMMITS)
        assert_job_result(table)


@pytest.mark.slow
def test_maintenance_before_each_operation_does_not_stop_the_job(tmp_path):
    def run_maintenance_first(table, operation):
        run_all_maintenance(table)
        return operation()

    for table, acknowledged in iterate_faulty_jobs(tmp_path, run_maintenance_first):
        assert acknowledged == BitMap([0, 1, 2])
        assert_job_result(table)


@pytest.mark.slow
def test_committer_paused_at_each_operation_cannot_corrupt_a_cleaned_log(tmp_path):
    def run_successor_first(table, operation):
        run_job(open_committer(table), table)
        clean_log(table)
        clean_log(table / "_errors")
        return operation()

    for table, _ in iterate_faulty_jobs(tmp_path, run_successor_first):
        assert_job_result(table)


def test_put_at_a_cleaned_version_is_not_acknowledged(tmp_path):
    stale = start_job(tmp_path)
    commit_positions(start_job(tmp_path), tmp_path, [0])
    clean_log(tmp_path)

    with pytest.raises(FencedError):
        commit_positions(stale, tmp_path, [1], errors=[2])

    assert_outcomes(tmp_path, [0])


def test_commit_cleaned_before_its_reply_is_not_repeated(tmp_path):
    pending_faults = []

    def intercept(name, operation):
        result = operation()
        if name in pending_faults:
            pending_faults.remove(name)
            run_all_maintenance(tmp_path)
            raise StoreUnavailableError("the reply was lost")
        return result

    committer = open_intercepted_committer(tmp_path, intercept)
    committer.initialize_progress(Progress())
    commit_positions(committer, tmp_path, [0])
    pending_faults.append("put_if_absent")

    commit_positions(committer, tmp_path, [1])

    assert not pending_faults
    assert_outcomes(tmp_path, [0, 1])


@pytest.mark.slow
def test_committer_paused_at_each_operation_keeps_the_files_of_a_newer_job(tmp_path):
    newer_jobs = {}

    def start_newer_job(table, operation):
        newer = start_job(table, job_id="newer")
        newer_jobs[table] = newer, write_bundle(table, newer.epoch, [9])
        return operation()

    for table, _ in iterate_faulty_jobs(tmp_path, start_newer_job):
        newer, bundle = newer_jobs[table]
        with suppress(FencedError):
            newer.commit([bundle], [])
        progress = open_committer(table, job_id="third").progress
        assert_outcomes(table, progress.outputs, progress.errors)


def test_entry_replaced_after_cleanup_does_not_hide_the_successor(tmp_path):
    hooks = {}
    stale = open_hooked_committer(tmp_path, hooks)
    open_committer(tmp_path)
    DeltaTable(tmp_path).alter.set_table_description("embeddings")

    def replace_successor_entry():
        clean_log(tmp_path)
        (tmp_path / f"_delta_log/{1:020d}.json").write_text('{"commitInfo":{}}')

    hooks["read"] = replace_successor_entry
    with pytest.raises(FencedError):
        stale.finish()


def test_open_sees_error_entries_committed_before_its_epoch(tmp_path):
    previous = start_job(tmp_path)

    def commit_error_and_snapshot():
        commit_positions(previous, tmp_path, errors=[0])
        commit_positions(previous, tmp_path, [1])

    committer = open_hooked_committer(tmp_path, {"put_if_absent": commit_error_and_snapshot})

    assert committer.progress.errors == BitMap([0])
    assert flatten_ids(TableSnapshot(tmp_path).iterate_error_ids()) == ["id-0"]


def test_orphan_collection_keeps_the_files_of_a_recreated_table(tmp_path, monkeypatch):
    stale = start_job(tmp_path)
    list_objects = LocalStore.list_objects

    def recreate_table_first(store, prefix, **options):
        if prefix.startswith("_data"):
            shutil.rmtree(tmp_path)
            commit_positions(start_job(tmp_path), tmp_path, [0])
        return list_objects(store, prefix, **options)

    monkeypatch.setattr(LocalStore, "list_objects", recreate_table_first)
    with pytest.raises(TableError, match="has disappeared"):
        stale.finish()

    assert_outcomes(tmp_path, [0])


def test_racing_committers_commit_each_input_once(tmp_path):
    def commit_remaining_inputs(_):
        while True:
            with suppress(FencedError), closing(start_job(tmp_path)) as committer:
                for position in BitMap(range(8)) - committer.progress.outputs:
                    commit_positions(committer, tmp_path, [position], errors=[100 + position])
                return

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(commit_remaining_inputs, range(2)))

    assert_outcomes(tmp_path, range(8), errors=range(100, 108))


def test_store_that_ignores_the_condition_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(LocalStore, "put_if_absent", LocalStore.put)

    with pytest.raises(TableError, match="no atomic put-if-absent"):
        open_committer(tmp_path)

    assert not any(path.is_file() for path in tmp_path.rglob("*"))


def test_stop_ends_the_retries_of_an_outage(tmp_path):
    stop, attempts = NoBackoff(), itertools.count()

    def intercept(name, operation):
        if next(attempts) == 10:
            stop.set()
        raise StoreUnavailableError("the store is down")

    with pytest.raises(StoreUnavailableError):
        open_intercepted_committer(tmp_path, intercept, stop)


def test_job_succeeds_without_permission_to_delete(tmp_path, caplog):
    def intercept(name, operation):
        if name == "delete":
            raise StoreAccessError("access denied")
        return operation()

    run_job(open_intercepted_committer(tmp_path, intercept), tmp_path)

    assert_job_result(tmp_path)
    assert "unused files remain" in caplog.text


def test_lost_replies_fencing_and_maintenance_on_s3(s3_uri, fault_proxy):
    fault_proxy.lose_write_replies(4, path_contains="_delta_log")
    fault_proxy.lose_write_replies(2, path_contains="_headrace")
    stale = start_job(s3_uri)
    commit_positions(stale, s3_uri, *COMMITS[0])
    assert fault_proxy.fault_counts["lost_reply"] == 6

    run_job(open_committer(s3_uri), s3_uri)
    run_all_maintenance(s3_uri)

    with pytest.raises(FencedError):
        commit_positions(stale, s3_uri, *COMMITS[1])
    assert_job_result(s3_uri)


def test_commit_after_an_unresolved_commit_does_not_overwrite_its_record(tmp_path):
    """The coordinator can queue a commit while `initialize_progress` is still running."""
    is_armed = False

    def lose_reply(name, operation):
        result = operation()
        if is_armed and name == "put_if_absent":
            raise StoreAccessError("the credentials have expired")
        return result

    committer = open_intercepted_committer(tmp_path, lose_reply)
    committer.initialize_progress(Progress())
    expected_progress = Progress(duplicates=BitMap([1]))
    is_armed = True
    with pytest.raises(StoreAccessError):
        committer.initialize_progress(expected_progress)

    with pytest.raises(TableError, match="unknown outcome"):
        commit_positions(committer, tmp_path, [0])

    assert read_rows(tmp_path) == []
    assert open_committer(tmp_path).progress == expected_progress
