"""The refusal of a store whose put-if-absent is not atomic."""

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

    def put_without_lock(path, data):
        paths.add(path)
        return put_if_absent(path, data) or len(paths) == 20

    monkeypatch.setattr(store, "put_if_absent", put_without_lock)

    with pytest.raises(TableError, match="no atomic put-if-absent"):
        probe.probe_put_if_absent(store)
    assert not list(tmp_path.rglob("*.probe"))
