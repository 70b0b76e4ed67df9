"""A job whose source is unmounted or forbidden when a restarted coordinator opens it."""

import asyncio
from contextlib import closing

import pyarrow as pa
import pytest
from deltalake import write_deltalake

import headrace as hr
from headrace.coordinator.events import RunOpened
from headrace.coordinator.runtime import run_driver
from headrace.protocol.messages.admission import Admission
from headrace.storage.failures import Backoff
from tests.support.http_server import LoopbackServer
from tests.support.shards import build_shard
from tests.support.table_runs import TWO_ROWS, run_job

SHARD = build_shard({"a.txt": b"text"})
READERS = {
    "shards": lambda mount: hr.read_webdataset(f"{mount}/*.tar"),
    "braces": lambda mount: hr.read_webdataset(f"{mount}/{{0..0}}.tar"),
    "files": lambda mount: hr.read_files(f"{mount}/*.tar"),
    "manifest": lambda mount: hr.read_manifest(f"{mount}/m.csv"),
    "delta": lambda mount: hr.read_delta(f"{mount}/delta"),
    "results": lambda mount: hr.read_results(f"{mount}/results"),
}


def open_run(spec, *, is_recovered=True):
    """Return the first event of the run."""
    events = []

    async def drive_run():
        driver = run_driver.RunDriver("job", spec, events.append)
        try:
            await driver.open_run(Admission(), is_recovered=is_recovered)
        finally:
            await driver.close()

    asyncio.run(drive_run())
    return events[0]


@pytest.fixture
def mount(tmp_path):
    (directory := tmp_path / "mount").mkdir()
    (directory / "0.tar").write_bytes(SHARD)
    (directory / "m.csv").write_text("uri\n/a\n")
    write_deltalake(directory / "delta", pa.table({"uri": ["/a"]}))
    run_job(directory / "results", {"a": TWO_ROWS})
    return directory


@pytest.fixture
def call_on_retry(monkeypatch):
    def set_callback(callback):
        monkeypatch.setattr(Backoff, "record_failure", lambda *_: (callback(), 0.0)[1])

    return set_callback


@pytest.mark.parametrize("reader_name", READERS)
def test_recovered_job_waits_for_a_lost_mount(tmp_path, mount, call_on_retry, reader_name):
    spec = READERS[reader_name](mount).write_delta(tmp_path / "table").build_job_spec()
    volume = mount.rename(tmp_path / "volume")
    mount.mkdir()
    call_on_retry(lambda: volume.rename(mount))

    assert isinstance(open_run(spec), RunOpened)


def test_recovered_job_waits_for_a_forbidden_manifest(tmp_path, call_on_retry):
    statuses = []
    with closing(LoopbackServer(lambda call: call.send_body(b"uri\n/a\n", *statuses))) as server:
        source = hr.read_manifest(f"{server.endpoint}/m.csv")
        spec = source.write_delta(tmp_path / "table").build_job_spec()
        statuses.append(403)
        call_on_retry(statuses.clear)

        assert isinstance(open_run(spec), RunOpened)


def test_recovered_job_fails_after_the_outage_timeout(tmp_path, mount, monkeypatch):
    spec = READERS["shards"](mount).write_delta(tmp_path / "table").build_job_spec()
    (mount / "0.tar").unlink()
    monkeypatch.setattr(run_driver, "OUTAGE_TIMEOUT_S", 0.1)

    assert "no file matches" in open_run(spec).message


@pytest.mark.parametrize("is_recovered", [False, True])
def test_new_job_or_invalid_content_is_not_retried(tmp_path, mount, call_on_retry, is_recovered):
    spec = READERS["manifest"](mount).write_delta(tmp_path / "table").build_job_spec()
    if is_recovered:
        (mount / "m.csv").write_text("uri,label\n/a,cat,extra\n")
    else:
        (mount / "m.csv").unlink()
    retries = []
    call_on_retry(lambda: retries.append(None))

    assert "m.csv" in open_run(spec, is_recovered=is_recovered).message
    assert not retries
