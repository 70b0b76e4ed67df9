import errno
import os

import pytest

from headrace.errors import StorageError
from headrace.storage.failures import StoreAccessError
from headrace.storage.store import open_store


def write_with_writer(store, path, data):
    writer = store.open_writer(path, None)
    writer.local_path.write_bytes(data)
    writer.commit()


@pytest.mark.parametrize(
    "write_object",
    [
        lambda store, *arguments: store.put(*arguments),
        lambda store, *arguments: store.put_if_absent(*arguments),
        write_with_writer,
    ],
)
def test_data_is_synced_before_its_name_and_the_name_after(tmp_path, monkeypatch, write_object):
    target = tmp_path / "table/log/entry"
    syncs = set()
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: syncs.add((os.fstat(descriptor).st_ino, target.exists()))
    )

    write_object(open_store(tmp_path / "table"), "log/entry", b"data")

    expected = [
        (tmp_path, False),
        (tmp_path / "table", False),
        (target, False),
        (target.parent, True),
    ]
    assert syncs == {(path.stat().st_ino, is_published) for path, is_published in expected}


def test_full_disk_is_an_access_error_and_leaves_no_file(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", fail_sync)

    with pytest.raises(StoreAccessError, match="entry: No space left"):
        open_store(tmp_path).put("entry", b"data")
    assert list(tmp_path.iterdir()) == []


def test_listing_follows_symbolic_links_but_not_cycles(tmp_path):
    open_store(tmp_path).put("outside/clip", b"")
    root = tmp_path / "root"
    root.mkdir()
    (root / "linked").symlink_to(tmp_path / "outside")
    (root / "cycle").symlink_to(root)

    assert [info.path for info in open_store(root).list_objects()] == ["linked/clip"]


def test_file_truncated_during_a_read_is_an_error(tmp_path):
    (tmp_path / "clip").write_bytes(b"data")
    reader = open_store(tmp_path).open_reader("clip")
    os.truncate(tmp_path / "clip", 2)

    with pytest.raises(StorageError, match="changed"):
        reader.read()


@pytest.mark.parametrize("flag", [os.O_TMPFILE, os.O_DIRECTORY])
def test_put_if_absent_works_with_and_without_unnamed_files(tmp_path, monkeypatch, flag):
    monkeypatch.setattr(os, "O_TMPFILE", flag)  # A directory cannot be opened for writing.

    open_store(tmp_path).put_if_absent("object", b"data")

    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"object": b"data"}
