"""The behavior that directories and buckets share."""

import os
import pickle
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from headrace.errors import StorageError
from headrace.storage.failures import ObjectExistsError, ObjectNotFoundError
from headrace.storage.store import open_object, open_store
from headrace.units import MIB


@pytest.fixture
def store(root_uri):
    return open_store(root_uri)


def list_paths(store, *arguments, **options):
    return [info.path for info in store.list_objects(*arguments, **options)]


@pytest.mark.parametrize("path", ["plain", "a b/é+ü [1]#2?x=%20&.mp4"])
def test_put_replaces_object_under_its_literal_path(store, root_uri, path):
    store.put(path, b"old")
    store.put(path, b"newer")

    assert store.read(path) == b"newer"
    assert store.stat(path)[:2] == (path, 5)
    assert list_paths(store) == [path]
    assert open_object(f"{root_uri}/{path}").read() == b"newer"


@pytest.mark.parametrize("method", ["read", "stat", "open_reader"])
def test_missing_object_is_not_found(store, method):
    with pytest.raises(ObjectNotFoundError, match="root/missing"):
        getattr(store, method)("missing")


def test_directory_is_not_an_object(store):
    store.put("directory/file", b"")

    with pytest.raises(ObjectNotFoundError):
        store.stat("directory")


def test_concurrent_put_if_absent_has_one_winner(store):
    def attempt_write(index):
        try:
            store.put_if_absent("log/0.json", b"%d" % index)
        except ObjectExistsError:
            return None
        return b"%d" % index

    with ThreadPoolExecutor(8) as pool:
        winners = list(filter(None, pool.map(attempt_write, range(8))))

    assert winners == [store.read("log/0.json")]
    assert list_paths(store) == ["log/0.json"]


def test_listing_is_recursive_and_sorted_by_full_path(store):
    paths = ["a-b", "a.txt", "a/b/c", "a/c", "a0/x", "b"]
    for path in reversed(paths):
        store.put(path, b"")

    assert list_paths(store) == paths
    assert list_paths(store, "a") == list_paths(store, "a/") == ["a/b/c", "a/c"]
    assert list_paths(store, start_after="a/b/c") == ["a/c", "a0/x", "b"]
    assert list_paths(store, "a", start_after="a/b/c") == ["a/c"]
    assert list_paths(store, "missing") == list_paths(store, "b") == []


def test_names_omit_subdirectories(store):
    for path in ("a/x", "a/y", "a/b/z", "ab"):
        store.put(path, b"")
    assert (sorted(store.list_names("a")), store.list_names("missing")) == (["x", "y"], [])


def test_delete_ignores_missing_objects(store):
    store.put("deleted", b"")
    store.put("kept", b"")

    store.delete(["missing", "deleted"])
    store.delete([])

    assert list_paths(store) == ["kept"]


@pytest.mark.parametrize("size_bytes", [0, 11 * MIB])
def test_writer_publishes_only_on_commit(store, tmp_path, size_bytes):
    data = os.urandom(size_bytes)
    writer = store.open_writer("data/file", tmp_path)
    writer.local_path.write_bytes(data)
    with pytest.raises(ObjectNotFoundError):
        store.stat("data/file")

    writer.commit()
    writer.commit()
    writer.abort()

    assert store.read("data/file") == data
    assert not writer.local_path.exists()


def test_aborted_writer_leaves_nothing(store, tmp_path):
    writer = store.open_writer("data/file", tmp_path)
    writer.local_path.write_bytes(b"data")

    writer.abort()

    assert list_paths(store) == []
    assert not writer.local_path.exists()


def test_reader_returns_the_bytes_at_any_offset(store):
    generator = random.Random(0)
    data = generator.randbytes(6 * MIB)
    store.put("file", data)

    with store.open_reader("file") as reader:
        for _ in range(20):
            offset = reader.seek(generator.randrange(len(data) + MIB))
            size_bytes = generator.choice([1, 5000, 100_000, 5 * MIB])
            assert reader.read(size_bytes) == data[offset : offset + size_bytes]
        reader.seek(-3, os.SEEK_END)
        assert reader.read() == data[-3:]


def test_pickled_reader_continues_at_the_same_offset(store):
    store.put("file", b"0123456789")
    with store.open_reader("file") as reader:
        reader.read(4)
        pickled_reader = pickle.dumps(reader)

    assert pickle.loads(pickled_reader).read() == b"456789"


def test_reader_never_mixes_two_versions(store):
    store.put("file", b"old")
    pickled_reader = pickle.dumps(store.open_reader("file"))
    store.put("file", b"newer")

    with pytest.raises(StorageError, match="changed") as failure:
        pickle.loads(pickled_reader).read()
    assert failure.type is StorageError
