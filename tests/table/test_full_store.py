"""A running job waits for space in a full store, and every other writer fails at once."""

import errno
import os

import pytest

from headrace.storage.failures import StoreFullError
from headrace.table.delta.table_store import TableStore


def fill_disk(monkeypatch, failure_count):
    fsync, errors = os.fsync, [OSError(errno.ENOSPC, "No space left on device")] * failure_count

    def fsync_unless_full(descriptor):
        if errors:
            raise errors.pop()
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", fsync_unless_full)


def test_write_succeeds_once_the_store_has_space(tmp_path, monkeypatch):
    store = TableStore(str(tmp_path))
    store.full_timeout_s = 600
    fill_disk(monkeypatch, 2)

    assert store.put_if_absent("entry", b"data")
    assert store.read("entry") == b"data"


@pytest.mark.parametrize(("timeout_s", "failure_count"), [(0, 1), (0.1, 100)])
def test_write_fails_after_the_timeout(tmp_path, monkeypatch, timeout_s, failure_count):
    store = TableStore(str(tmp_path))
    store.full_timeout_s = timeout_s
    fill_disk(monkeypatch, failure_count)

    with pytest.raises(StoreFullError, match="No space left"):
        store.put_if_absent("entry", b"data")
    assert not list(tmp_path.iterdir())
