"""`store_files` on a worker without the shared mount, and with a store that stalls."""

import asyncio
import hashlib
import os
import threading

import pytest

import headrace as hr
from headrace.pipeline import file_storer
from headrace.pipeline.file_storer import FileStorer
from headrace.storage.backends.local import LocalStore
from headrace.storage.failures import StoreAccessError
from headrace.table.commit.job_marker import build_marker_path
from headrace.table.writing import shared_directory


@pytest.fixture
def start_executor(tmp_path, monkeypatch):
    """A function that returns the stage of a new executor. "mount" is a link to "volume"."""
    LocalStore(f"{tmp_path}/table").put(build_marker_path("job"), b"0")
    monkeypatch.setattr(shared_directory, "_current_job", (f"{tmp_path}/table", "job"))
    (tmp_path / "volume" / "files").mkdir(parents=True)
    (tmp_path / "local").mkdir()
    (tmp_path / "mount").symlink_to("volume")

    def start():
        file_storer._open_directory.cache_clear()
        return FileStorer("data", f"{tmp_path}/mount/files")

    yield start
    file_storer._open_directory.cache_clear()


def set_mount(directory, target):
    (directory / "mount").unlink()
    (directory / "mount").symlink_to(target)


def store_bytes(storer, data):
    return os.path.basename(asyncio.run(storer({"data": data}))["data"])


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


def test_worker_with_an_empty_mount_point_lets_another_choose(
    tmp_path, start_executor, monkeypatch
):
    def run_other_worker(_):
        set_mount(tmp_path, "volume")
        shared_directory.open_shared_directory(f"{tmp_path}/mount/files")
        set_mount(tmp_path, "local")

    set_mount(tmp_path, "local")
    with monkeypatch.context() as patch, pytest.raises(StoreAccessError, match="same shared mount"):
        patch.setattr(shared_directory, "sleep", run_other_worker)
        store_bytes(start_executor(), b"first")
    assert os.listdir(tmp_path / "local") == []


@pytest.mark.xfail(
    reason="it looks like a new directory", strict=True, raises=pytest.fail.Exception
)
def test_only_worker_of_a_first_job_stores_nothing_without_the_mount(
    tmp_path, start_executor, monkeypatch
):
    monkeypatch.setattr(shared_directory, "_EMPTY_PARENT_DELAY_S", 0)
    set_mount(tmp_path, "local")

    with pytest.raises(StoreAccessError):
        store_bytes(start_executor(), b"first")


def test_missing_directory_is_created(tmp_path, start_executor, monkeypatch):
    monkeypatch.setattr(shared_directory, "_EMPTY_PARENT_DELAY_S", 0)
    (tmp_path / "volume" / "files").rmdir()

    store_bytes(start_executor(), b"first")

    assert (tmp_path / "volume" / "files" / hashlib.sha256(b"first").hexdigest()).exists()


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
