"""`store_files` on a worker without the shared mount, and with a store that stalls."""

import asyncio
import os
import threading
from contextlib import nullcontext

import pytest

import headrace as hr
from headrace.executor.process.current_input import Job, current_input
from headrace.pipeline import file_storer
from headrace.pipeline.file_storer import FileStorer
from headrace.storage.backends.local import LocalStore
from headrace.storage.failures import StoreAccessError
from headrace.storage.mounts import identify_root_file_system
from headrace.table.commit.job_marker import build_marker_path


@pytest.fixture
def start_executor(tmp_path, monkeypatch):
    """A function that returns the stage of a new executor. "mount" is a link to "volume"."""
    LocalStore(f"{tmp_path}/table").put(build_marker_path("job"), b"0")
    (tmp_path / "volume" / "files").mkdir(parents=True)
    (tmp_path / "local").mkdir()
    (tmp_path / "mount").symlink_to("volume")

    def start(client_file_system=None):
        file_storer._open_destination.cache_clear()
        job = Job("job", f"{tmp_path}/table", client_file_system or identify_root_file_system())
        storer = FileStorer("data", f"{tmp_path}/mount/files")

        async def call(row):
            current_input.set((job, "input"))
            return await storer(row)

        return call

    yield start
    file_storer._open_destination.cache_clear()


def set_mount(directory, target):
    (directory / "mount").unlink()
    (directory / "mount").symlink_to(target)


def store_bytes(storer, data):
    return asyncio.run(storer({"data": data}))["data"].partition("/mount/files/")[2]


@pytest.mark.parametrize("is_new_executor", [False, True])
def test_worker_without_the_mount_stores_nothing(tmp_path, start_executor, is_new_executor):
    storer = start_executor()
    assert (tmp_path / "volume" / "files" / store_bytes(storer, b"first")).read_bytes() == b"first"
    set_mount(tmp_path, "local")

    with pytest.raises(StoreAccessError, match="same shared mount"):
        store_bytes(start_executor() if is_new_executor else storer, b"second")
    assert os.listdir(tmp_path / "local") == []


def test_mount_that_is_absent_only_during_the_put_is_noticed(tmp_path, start_executor, monkeypatch):
    store_bytes(storer := start_executor(), b"first")
    put_if_absent = LocalStore.put_if_absent

    def put_without_mount(*arguments):
        set_mount(tmp_path, "local")
        put_if_absent(*arguments)
        set_mount(tmp_path, "volume")

    monkeypatch.setattr(LocalStore, "put_if_absent", put_without_mount)

    with pytest.raises(StoreAccessError):
        store_bytes(storer, b"second")


def test_only_worker_of_a_first_job_stores_nothing_without_the_mount(tmp_path, start_executor):
    set_mount(tmp_path, "local")

    with pytest.raises(StoreAccessError, match="Create it once"):
        store_bytes(start_executor(), b"first")
    assert os.listdir(tmp_path / "local") == []
    set_mount(tmp_path, "volume")
    assert (tmp_path / "volume" / "files" / store_bytes(start_executor(), b"first")).exists()


@pytest.mark.parametrize("is_mounted", [False, True])
def test_worker_on_another_machine_refuses_its_own_root_file_system(
    tmp_path, start_executor, monkeypatch, is_mounted
):
    stat = os.stat
    root_path = "/proc" if is_mounted else tmp_path
    monkeypatch.setattr(
        os, "stat", lambda path, **kw: stat(root_path if path == "/" else path, **kw)
    )

    with nullcontext() if is_mounted else pytest.raises(StoreAccessError, match="root file system"):
        store_bytes(start_executor(client_file_system="another machine"), b"first")
    assert bool(os.listdir(tmp_path / "volume" / "files")) == is_mounted


def test_cancelled_call_ends_only_with_its_upload(tmp_path, monkeypatch):
    has_started, may_finish = threading.Event(), threading.Event()
    monkeypatch.setattr(
        LocalStore, "put_if_absent", lambda *_: has_started.set() or may_finish.wait()
    )

    async def cancel_call():
        call = asyncio.create_task(FileStorer("data", str(tmp_path))({"data": b"first"}))
        await asyncio.to_thread(has_started.wait)
        for _ in range(3):
            call.cancel()
            await asyncio.sleep(0)
        was_done = call.done()
        may_finish.set()
        await asyncio.wait([call])
        return was_done, call.cancelled()

    assert asyncio.run(cancel_call()) == (False, True)


def test_timeout_does_not_limit_an_upload(tmp_path):
    pipeline = hr.from_items([b"data"]).store_files("item", tmp_path / "files", timeout_s=3)

    assert pipeline.stages[0].timeout_s > 365 * 24 * 3600
