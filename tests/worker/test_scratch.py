"""A cleaner may delete the scratch directory of an idle worker."""

import os
import shutil

import pytest

import headrace as hr
from headrace.worker.runtime import scratch
from headrace.worker.runtime.scratch import create_scratch_directory, restore_scratch_directory


def test_restored_directory_is_not_deleted_as_abandoned(tmp_path, monkeypatch):
    monkeypatch.setattr(scratch, "_MIN_ABANDONED_AGE_S", -1)
    with create_scratch_directory(tmp_path) as directory:
        directory.rmdir()
        restore_scratch_directory(directory)

        with create_scratch_directory(tmp_path):
            assert directory.is_dir()


def test_directory_of_another_user_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: tmp_path.stat().st_uid + 1)

    with pytest.raises(PermissionError, match="belongs to another user"):
        restore_scratch_directory(tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize("size_bytes", [1, 2**25], ids=["small stage", "spooled stage"])
def test_next_job_has_a_private_directory(tmp_path, monkeypatch, size_bytes):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr("tempfile.tempdir", None)
    weights = bytes(size_bytes)
    pipeline = hr.from_items([{"index": 0}]).map(lambda _: {"size_bytes": len(weights)})
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        [directory] = tmp_path.rglob("headrace-worker-*")
        shutil.rmtree(directory)

        status = cluster.client.submit(pipeline.write_delta(tmp_path / "table")).wait()

        assert status.row_count == 1
        assert directory.stat().st_mode & 0o777 == 0o700
