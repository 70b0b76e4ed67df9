"""An export and the other table commands outlast stalled requests and outages, as jobs do."""

import itertools
import threading

import pytest

import headrace as hr
from headrace.storage import failures
from headrace.storage.backends.local import LocalStore, _LocalWriter
from headrace.storage.failures import StoreUnavailableError, retry_while_unavailable
from headrace.table.delta.table_store import TableStore, run_concurrently
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from tests.support.exports import FORMATS, read_export, read_table
from tests.support.table_runs import TWO_ROWS, run_job

RESPONSE_TIMEOUT_S = 30


class SimulatedClock:
    """Replaces the module `time`. Each thread has its own time, which only `sleep` advances."""

    def __init__(self):
        self._state = threading.local()

    def monotonic(self):
        return getattr(self._state, "time_s", 0.0)

    def sleep(self, duration_s):
        self._state.time_s = self.monotonic() + duration_s


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(failures, "time", clock := SimulatedClock())
    monkeypatch.setattr(failures, "_MAXIMUM_BACKOFF_S", 0.0)
    monkeypatch.setattr(failures, "_INITIAL_BACKOFF_S", 0.0)
    monkeypatch.setattr(failures.Backoff, "_last_notice_s", 0.0)
    return clock


@pytest.fixture
def stall_calls(clock, monkeypatch):
    """A function that lets the first calls of a method exceed timeouts that double."""

    def stall(owner, name, stall_count):
        method, indexes = getattr(owner, name), itertools.count()

        def call(*args, **kwargs):
            if (index := next(indexes)) < stall_count:
                clock.sleep(RESPONSE_TIMEOUT_S * 2**index)
                raise StoreUnavailableError("timed out")
            return method(*args, **kwargs)

        monkeypatch.setattr(owner, name, call)
        return indexes

    return stall


@pytest.fixture
def table(tmp_path):
    run_job(tmp_path / "table", {"a": TWO_ROWS})
    return tmp_path / "table"


@pytest.mark.parametrize("format_name", FORMATS)
def test_upload_is_repeated_until_its_timeout_suffices(table, tmp_path, stall_calls, format_name):
    stall_calls(_LocalWriter, "commit", 8)

    hr.export_table(table, tmp_path / "target", format_name)

    assert read_export(tmp_path / "target", format_name) == read_table(table)


@pytest.mark.parametrize("operation", ["put_if_absent", "move", "delete"])
def test_export_outlasts_stalled_requests(table, tmp_path, stall_calls, operation):
    call_indexes = stall_calls(LocalStore, operation, 3)

    hr.export_table(table, tmp_path / "target", "parquet")

    assert next(call_indexes) > 3
    assert read_export(tmp_path / "target", "parquet") == read_table(table)


def test_maintenance_outlasts_stalled_requests(table, stall_calls):
    run_job(table, {"b": TWO_ROWS, "c": TWO_ROWS})

    for operation, run_command in [
        ("put_if_absent", lambda: compact_table(str(table))),
        ("put_if_absent", lambda: hr.delete_inputs(table, ["b"])),
        ("delete", lambda: vacuum_table(str(table), retention_hours=0)),
    ]:
        call_indexes = stall_calls(LocalStore, operation, 3)
        run_command()
        assert next(call_indexes) > 3

    assert {row["input_id"] for row in read_table(table)} == {"a", "c"}


def test_first_stalled_request_is_repeated(tmp_path, stall_calls):
    stall_calls(LocalStore, "list_names", 1)

    assert (
        retry_while_unavailable(lambda: LocalStore(str(tmp_path)).list_names("a"), timeout_s=30)
        == []
    )


@pytest.mark.parametrize(
    ("has_responded", "waits_for_outage", "expected_count"),
    [(False, True, 2), (True, False, 2), (True, True, 5)],
)
def test_timeout_is_longer_only_after_a_response(
    tmp_path, stall_calls, has_responded, waits_for_outage, expected_count
):
    store = TableStore(str(tmp_path), timeout_s=30, waits_for_outage=waits_for_outage)
    if has_responded:
        store.list_names("directory")
    call_indexes = stall_calls(LocalStore, "put", 100)

    with pytest.raises(StoreUnavailableError):
        store.put("key", b"")

    assert next(call_indexes) == expected_count


def test_interruption_ends_concurrent_retries(tmp_path, monkeypatch):
    store, has_started = TableStore(str(tmp_path)), threading.Event()

    def fail_read(store, path):
        has_started.set()
        raise StoreUnavailableError("down")

    def interrupt():
        has_started.wait()
        raise KeyboardInterrupt

    monkeypatch.setattr(LocalStore, "read", fail_read)

    with pytest.raises(KeyboardInterrupt):
        run_concurrently([interrupt, lambda: store.read("key")])
