"""Preparing a remote table while the manifest is being opened."""

import threading
import time
from contextlib import closing

from headrace.storage.store import open_store
from headrace.table.commit import preparation
from headrace.table.commit.preparation import TablePrefetch
from tests.support.table_jobs import assert_outcomes, commit_positions, start_job


def wait_for_probe_count(table_uri, expected_count):
    store = open_store(table_uri)
    while sum(info.path.endswith(".probe") for info in store.list_objects()) != expected_count:
        time.sleep(0.01)


def test_unused_prefetch_deletes_its_probe_and_fences_no_job(s3_uri):
    running = start_job(s3_uri)

    with closing(TablePrefetch(s3_uri, threading.Event())):
        wait_for_probe_count(s3_uri, 1)

    wait_for_probe_count(s3_uri, 0)
    commit_positions(running, s3_uri, [0])
    assert_outcomes(s3_uri, [0])


def test_expired_prefetch_notices_a_deleted_table(s3_uri, monkeypatch):
    monkeypatch.setattr(preparation, "MAX_PREFETCH_AGE_S", 0)
    start_job(s3_uri)
    store = open_store(s3_uri)

    with closing(TablePrefetch(s3_uri, threading.Event())) as prefetch:
        wait_for_probe_count(s3_uri, 1)
        store.delete(info.path for info in store.list_objects() if ".probe" not in info.path)

        assert prefetch.take_table().log.state.version == -1
