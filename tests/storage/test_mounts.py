"""A lost mount is a fault of the worker, and a missing file is a fault of its input."""

import pickle

import pytest

from headrace.storage import store
from headrace.storage.failures import ObjectNotFoundError, StoreAccessError
from headrace.storage.mounts import MountMonitor


@pytest.fixture
def mount_point(tmp_path, monkeypatch):
    monkeypatch.setattr(store, "_input_mounts", MountMonitor())
    (tmp_path / "mount").mkdir()
    for name in "ab":
        (tmp_path / "mount" / name).write_text(name)
    return tmp_path / "mount"


def unmount_directory(mount_point):
    mount_point.rename(mount_point.with_name("detached"))
    mount_point.mkdir()


def delete_file(mount_point):
    (mount_point / "a").unlink()


@pytest.mark.parametrize(
    ("inject_fault", "expected_error"),
    [(unmount_directory, StoreAccessError), (delete_file, ObjectNotFoundError)],
)
def test_open_and_reopen_attribute_a_missing_file(mount_point, inject_fault, expected_error):
    with store.open_input(str(mount_point / "a")) as file:
        pickled_file = pickle.dumps(file)
    inject_fault(mount_point)
    with pytest.raises(expected_error):
        store.open_input(str(mount_point / "a"))
    with pytest.raises(expected_error), pickle.loads(pickled_file) as file:
        file.read()
