import pytest

from headrace.storage.failures import StoreAccessError
from headrace.storage.mounts import MountMonitor


def test_executor_that_has_read_nothing_detects_a_lost_mount(tmp_path):
    path = tmp_path / "inputs" / "clip"
    path.parent.mkdir()
    path.touch()
    MountMonitor(tmp_path).record_read(str(path), path.stat().st_dev)
    path.unlink()
    MountMonitor(tmp_path).check_mounts()  # One deleted file is that input's own error.

    path.parent.rename(tmp_path / "unmounted")
    path.parent.mkdir()

    with pytest.raises(StoreAccessError, match="was unmounted"):
        MountMonitor(tmp_path).check_mounts()
