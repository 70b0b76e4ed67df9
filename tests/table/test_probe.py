"""The refusal of a store whose put-if-absent is not atomic."""

import threading

import pytest

from headrace.errors import TableError
from headrace.table.delta import probe
from headrace.table.delta.table_store import TableStore


@pytest.mark.parametrize("time_limit_s", [60, 0])
def test_store_that_fails_only_a_later_race_is_refused(tmp_path, monkeypatch, time_limit_s):
    monkeypatch.setattr(probe, "is_object_store", lambda uri: True)
    monkeypatch.setattr(probe, "_TIME_LIMIT_S", time_limit_s)
    store, paths = TableStore(str(tmp_path)), set()
    put_if_absent = store.put_if_absent

    def put_without_lock(path, *arguments):
        paths.add(path)
        return put_if_absent(path, *arguments) or len(paths) == 20

    monkeypatch.setattr(store, "put_if_absent", put_without_lock)

    with pytest.raises(TableError, match="no atomic put-if-absent"):
        probe.probe_put_if_absent(store)
    assert not list(tmp_path.rglob("*.probe"))


def test_races_overlap_on_a_slow_store(tmp_path, monkeypatch):
    monkeypatch.setattr(probe, "is_object_store", lambda uri: True)
    store, paths, has_overlap = TableStore(str(tmp_path)), set(), threading.Event()
    put_if_absent = store.put_if_absent

    def put_after_second_race(path, *arguments):
        paths.add(path)
        if len(paths) > 1:
            has_overlap.set()
        assert has_overlap.wait(60)
        return put_if_absent(path, *arguments)

    monkeypatch.setattr(store, "put_if_absent", put_after_second_race)

    last_path = probe.probe_put_if_absent(store)

    assert len(paths) >= 20
    assert list(tmp_path.rglob("*.probe")) == [tmp_path / last_path]
