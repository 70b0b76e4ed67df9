"""`store_files` on a first job's only worker, which lacks the shared mount."""

import os

import pytest

from headrace.storage.failures import StoreAccessError
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.shared_directory import SharedDirectory


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="it looks like a disk that the worker exports"
)
def test_unused_mount_point_outside_the_root_file_system_is_refused(tmp_path, monkeypatch):
    (mount_point := tmp_path / "files").mkdir()
    stat = os.stat
    monkeypatch.setattr(os, "stat", lambda path, **kw: stat("/proc" if path == "/" else path, **kw))
    directory = SharedDirectory(str(mount_point), TableStore(str(tmp_path / "table")))

    with pytest.raises(StoreAccessError):
        directory.create_marker(client_file_system="another machine")
