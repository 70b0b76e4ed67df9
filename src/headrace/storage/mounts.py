"""Distinguishes a missing file from a file system that was unmounted during a job."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from headrace.storage.failures import ObjectNotFoundError, StoreAccessError


class MountMonitor:
    """Remembers the first file that was read from each device, and its directory. Thread-safe."""

    def __init__(self) -> None:
        self._first_reads: dict[int, tuple[str, os.stat_result]] = {}

    def record_read(self, path: str, device: int) -> None:
        if device not in self._first_reads:
            directory_status = os.stat(os.path.dirname(path))
            os.stat(path)  # Fails if `directory_status` is already that of an empty mount point.
            self._first_reads[device] = (path, directory_status)

    def check_mounts(self) -> None:
        """Raise `StoreAccessError` if one of those files is gone together with its directory."""
        for path, directory_status in list(self._first_reads.values()):
            directory = os.path.dirname(path)
            if not _is_same_file(directory, directory_status) and not _is_same_file(path, None):
                raise _build_mount_error(directory)

    @contextmanager
    def monitor_open(self, path: str) -> Iterator[None]:
        """Call `record_read` or `check_mounts` after a block that opens `path`."""
        try:
            yield
        except ObjectNotFoundError:
            self.check_mounts()
            raise
        with suppress(OSError):
            self.record_read(path, os.stat(path).st_dev)


def check_parent_directory(path: str) -> None:
    """Raise `StoreAccessError` if the directory of `path` is missing or empty.

    Only valid for a `path` that existed earlier in the job, in any process.
    """
    directory = os.path.dirname(path)
    with suppress(OSError), os.scandir(directory) as entries:
        if any(entries):
            return
    raise _build_mount_error(directory)


def _build_mount_error(directory: str) -> StoreAccessError:
    return StoreAccessError(
        f"the input directory {directory} was unmounted or deleted during the job"
    )


def _is_same_file(path: str, status: os.stat_result | None) -> bool:
    """Return whether `path` exists and, unless `status` is None, is the file that it describes."""
    try:
        current_status = os.stat(path)
    except (FileNotFoundError, NotADirectoryError):
        return False
    return status is None or os.path.samestat(status, current_status)
