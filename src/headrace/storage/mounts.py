"""Distinguishes a missing file from a file system that was unmounted during a job."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from headrace.storage.failures import ObjectNotFoundError, StoreAccessError


class MountMonitor:
    """Remembers the first file that was read from each device, and its directory. Thread-safe.

    Args:
        shared_directory: Where a worker's executors share first reads, so that one started after
            a loss detects it.
    """

    def __init__(self, shared_directory: Path | None = None) -> None:
        self._shared_directory = shared_directory
        self._first_reads: dict[int, tuple[str, str]] = {}

    def record_read(self, path: str, device: int) -> None:
        if device not in self._first_reads:
            directory_id = _read_file_id(os.path.dirname(path))
            os.stat(path)  # Fails if `directory_id` is already that of an empty mount point.
            self._first_reads[device] = (path, directory_id)
            if self._shared_directory is not None:
                with suppress(OSError):
                    (self._shared_directory / f"{directory_id}.mount").symlink_to(path)

    def check_mounts(self) -> None:
        """Raise `StoreAccessError` if one of those files is gone together with its directory."""
        first_reads = list(self._first_reads.values())
        if self._shared_directory is not None:
            links = self._shared_directory.glob("*.mount")
            first_reads += [(os.readlink(link), link.stem) for link in links]
        for path, directory_id in first_reads:
            directory = os.path.dirname(path)
            if _read_file_id(directory) != directory_id and not _read_file_id(path):
                raise _build_mount_error(directory)

    @contextmanager
    def monitor_open(self, path: str) -> Iterator[None]:
        """Call `record_read` or `check_mounts` after a block that opens `path`."""
        try:
            yield
        except ObjectNotFoundError as error:
            self.check_mounts()
            error.is_input_fault = has_siblings(path)
            raise
        with suppress(OSError):
            self.record_read(path, os.stat(path).st_dev)


def check_parent_directory(path: str) -> None:
    """Raise `StoreAccessError` if the directory of `path` is missing or empty.

    Only valid for a `path` that existed earlier in the job, in any process.
    """
    if not has_siblings(path):
        raise _build_mount_error(os.path.dirname(path))


def has_siblings(path: str) -> bool:
    """Return whether the directory of `path` has entries, which an unused mount point has not."""
    with suppress(OSError), os.scandir(os.path.dirname(path)) as entries:
        return any(entries)
    return False


def _build_mount_error(directory: str) -> StoreAccessError:
    return StoreAccessError(
        f"the input directory {directory} was unmounted or deleted during the job"
    )


def _read_file_id(path: str) -> str:
    """Return the device and inode of `path`, or "" if it does not exist."""
    try:
        status = os.stat(path)
    except (FileNotFoundError, NotADirectoryError):
        return ""
    return f"{status.st_dev}-{status.st_ino}"


def identify_root_file_system() -> str:
    """Return an id that differs between machines, and between the containers of one machine."""
    return f"{Path('/proc/sys/kernel/random/boot_id').read_text().strip()}:{os.stat('/').st_dev}"
