"""`--state`: fencing under every interleaving of two coordinators, the lease, and old formats."""

import itertools
import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from headrace.coordinator.events import Tick
from headrace.coordinator.machine import Coordinator
from headrace.coordinator.runtime import fenced_state
from headrace.coordinator.runtime.fenced_state import LEASE_TIMEOUT_S, FencedState, SupersededError
from headrace.coordinator.runtime.job_store import JobStore
from headrace.errors import ConfigurationError
from headrace.storage.failures import StoreUnavailableError
from headrace.storage.store import open_store

KEY = "jobs/0000000000.msgpack"
# Written by the release with format version 1.
RELEASED_STATE = Path(__file__).parent / "released_state"


class InterruptedStore:
    """Calls `action` once, before the request with the index `remaining_count`."""

    def __init__(self, uri):
        self.remaining_count, self.action = -1, None
        self._store = open_store(uri)

    def __getattr__(self, name):
        self.remaining_count -= 1
        if self.remaining_count == -1:
            self.action()
        return getattr(self._store, name)


@pytest.fixture
def open_state(monkeypatch):
    def open_interrupted_state(directory):
        store = InterruptedStore(directory)
        monkeypatch.setattr(fenced_state, "open_store", lambda _: store)
        return FencedState(str(directory)), store

    return open_interrupted_state


def take_over(open_state, directory):
    state, _ = open_state(directory)
    state.take_over()
    return state


def write_value(state, value):
    """Return whether the write was confirmed."""
    with suppress(SupersededError):
        state.write_values({KEY: value})
        return True
    return False


def test_write_that_a_takeover_interrupts_never_replaces_the_successors(tmp_path, open_state):
    for step_index in itertools.count():
        directory = tmp_path / str(step_index)
        first, store = open_state(directory)
        first.take_over()
        first.write_values({KEY: b"running"})
        seen = []

        def finish_job(directory=directory, seen=seen):
            second = take_over(open_state, directory)
            seen.append(second.read_values()[KEY])
            second.write_values({KEY: b"succeeded"})

        store.remaining_count, store.action = step_index, finish_job
        is_confirmed = write_value(first, b"failed")
        if not seen:
            break
        assert seen == [b"failed"] or not is_confirmed
        assert not write_value(first, None)
        assert take_over(open_state, directory).read_values() == {KEY: b"succeeded"}
    assert step_index >= 4


@pytest.mark.parametrize("is_writer_new", [False, True])
def test_write_confirmed_during_a_takeover_survives(tmp_path, open_state, is_writer_new):
    for step_index in itertools.count():
        directory = tmp_path / str(step_index)
        first = take_over(open_state, directory)
        first.write_values({KEY: b"old"})
        second, store = open_state(directory)
        confirmations = []

        def write_concurrently(first=first, directory=directory, confirmations=confirmations):
            writer = take_over(open_state, directory) if is_writer_new else first
            confirmations.append(write_value(writer, b"new"))

        store.remaining_count, store.action = step_index, write_concurrently
        with suppress(SupersededError):
            second.take_over()
        if not confirmations:
            break
        expected = b"new" if confirmations[0] else b"old"
        assert take_over(open_state, directory).read_values()[KEY] in (expected, b"new")
    assert step_index >= 7


def test_obsolete_objects_are_deleted(tmp_path, open_state):
    for _ in range(3):
        state = take_over(open_state, tmp_path)
        for value in (b"1", b"2"):
            state.write_values({KEY: value})
            state.renew_lease(is_vacant=False)

    names = [path.name for path in (tmp_path / "terms").iterdir()]
    assert sum("." in name for name in names) == len(list((tmp_path / "jobs").iterdir())) == 1


def test_standby_waits_until_the_lease_is_stale_or_vacant(tmp_path, open_state):
    standby, _ = open_state(tmp_path)
    assert standby.poll_vacancy(lambda: 0)
    active = take_over(open_state, tmp_path)

    for time_s in range(0, 50, 5):
        active.renew_lease(is_vacant=False)
        assert not standby.poll_vacancy(lambda time_s=time_s: time_s)
    assert not standby.poll_vacancy(lambda: 45 + LEASE_TIMEOUT_S - 0.1)
    assert standby.poll_vacancy(lambda: 45 + LEASE_TIMEOUT_S)
    active.renew_lease(is_vacant=True)
    assert standby.poll_vacancy(lambda: 60)


def test_store_outage_does_not_count_against_the_lease(tmp_path, open_state):
    def refuse_request():
        raise StoreUnavailableError("HTTP 503")

    take_over(open_state, tmp_path)
    standby, store = open_state(tmp_path)
    assert not standby.poll_vacancy(lambda: 0)
    store.remaining_count, store.action = 0, refuse_request

    assert not standby.poll_vacancy(lambda: 30)
    assert not standby.poll_vacancy(lambda: 31)


def test_slow_store_extends_the_lease(tmp_path, open_state):
    take_over(open_state, tmp_path)
    standby, _ = open_state(tmp_path)
    assert not standby.poll_vacancy(lambda: 0)

    assert not standby.poll_vacancy(iter([1, 5]).__next__)
    assert not standby.poll_vacancy(lambda: 2 * LEASE_TIMEOUT_S)
    assert standby.poll_vacancy(lambda: 3 * LEASE_TIMEOUT_S)


@pytest.mark.parametrize(("slow_poll_count", "is_vacant"), [(1, True), (2, False)])
def test_one_pause_of_the_store_only_restarts_the_timeout(
    tmp_path, open_state, slow_poll_count, is_vacant
):
    take_over(open_state, tmp_path)
    standby, _ = open_state(tmp_path)
    assert not standby.poll_vacancy(lambda: 0)

    for index in range(slow_poll_count):
        assert not standby.poll_vacancy(iter([10 * index, 10 * index + 10]).__next__)

    assert standby.poll_vacancy(lambda: 10 * slow_poll_count + LEASE_TIMEOUT_S) == is_vacant


def test_only_one_of_two_standbys_takes_over(tmp_path, open_state):
    take_over(open_state, tmp_path).renew_lease(is_vacant=True)
    (first, _), (second, _) = open_state(tmp_path), open_state(tmp_path)
    assert first.poll_vacancy() and second.poll_vacancy()

    first.take_over()

    with pytest.raises(SupersededError):
        second.take_over()
    assert write_value(first, b"value")


def test_state_of_format_version_1_opens_repeatedly(tmp_path, open_state):
    shutil.copytree(RELEASED_STATE, tmp_path / "state")
    for _ in range(2):
        records = JobStore(take_over(open_state, tmp_path / "state")).load_records()

        machine = Coordinator(0.0, records)
        machine.handle_event(Tick(0.0))
        ended, unfinished = machine.get_status().jobs
        assert (ended.state, ended.committed_count) == ("succeeded", 7)
        assert (ended.peak_memory_share, ended.stages[0].counters.busy_s) == (0.5, 9)
        assert (unfinished.state, records[1].spec.limit) == ("starting", 5)


def test_damaged_job_record_is_refused_with_its_path(tmp_path, open_state):
    (tmp_path / "jobs").mkdir()
    (tmp_path / KEY).write_bytes(b"damaged")

    with pytest.raises(ConfigurationError, match=KEY):
        JobStore(take_over(open_state, tmp_path)).load_records()


@pytest.mark.parametrize("missing_pattern", ["terms/*.*", "terms/*"])
def test_copy_without_an_index_is_refused_and_keeps_its_records(
    tmp_path, open_state, missing_pattern
):
    take_over(open_state, tmp_path).write_values({KEY: b"confirmed"})
    for path in tmp_path.glob(missing_pattern):
        path.unlink()

    for _ in range(2):
        with pytest.raises(ConfigurationError, match="index of the jobs"):
            take_over(open_state, tmp_path)

    assert [path.read_bytes() for path in tmp_path.glob("jobs/*")] == [b"confirmed"]


def test_interrupted_first_takeover_reports_no_missing_index(tmp_path, open_state):
    for step_index in range(5):
        directory = tmp_path / str(step_index)
        first, store = open_state(directory)
        store.remaining_count = step_index
        store.action = lambda path=directory: write_value(take_over(open_state, path), b"new")

        with suppress(SupersededError):
            first.take_over()

        assert take_over(open_state, directory).read_values() == {KEY: b"new"}


@pytest.mark.parametrize("request_index", [1, 2, 3])
def test_renewal_that_is_as_slow_as_the_standbys_writes_keeps_the_lease(
    tmp_path, open_state, request_index
):
    active = take_over(open_state, tmp_path)
    standby, store = open_state(tmp_path)
    assert not standby.poll_vacancy(lambda: 0)
    store.remaining_count, store.action = request_index, lambda: active.renew_lease(is_vacant=False)

    assert not standby.poll_vacancy(lambda: 2 * LEASE_TIMEOUT_S)

    assert not standby.poll_vacancy(lambda: 3 * LEASE_TIMEOUT_S)
    assert standby.poll_vacancy(lambda: 4 * LEASE_TIMEOUT_S)
    assert not (tmp_path / "terms" / "probe").exists()
