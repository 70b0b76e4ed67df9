"""A worker's private directory for spilled rows, files on their way to the store and modules."""

import contextlib
import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from headrace.errors import ConfigurationError
from headrace.memory.procfs import read_tmpfs_devices
from headrace.units import GIB

_PREFIX = "headrace-worker-"
_MAX_DEFAULT_LIMIT_BYTES = 64 * GIB
# A younger directory may belong to a worker that has not locked it yet.
_MIN_ABANDONED_AGE_S = 10.0
# They are held until the process exits.
_restored_locks = contextlib.ExitStack()


@contextlib.contextmanager
def create_scratch_directory(parent: Path | None) -> Iterator[Path]:
    """Create a directory in `parent`, and delete those that killed workers have left there."""
    parent = Path(parent or _select_default_parent())
    try:
        parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        _delete_abandoned_directories(parent)
        directory = Path(tempfile.mkdtemp(prefix=_PREFIX, dir=parent.absolute()))
    except OSError as error:
        raise ConfigurationError(f"cannot use the scratch directory {parent}: {error}") from None
    try:
        with _lock_directory(directory):
            yield directory
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def restore_scratch_directory(directory: Path) -> None:
    """Make `directory` private and locked again, in case a cleaner has deleted it.

    Raises:
        OSError: It cannot be created, or another user has taken its name.
    """
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if directory.lstat().st_uid != os.geteuid():
        raise PermissionError(f"{directory} belongs to another user")
    directory.chmod(0o700)
    with contextlib.suppress(BlockingIOError):  # This process has the lock.
        _restored_locks.enter_context(_lock_directory(directory))


def compute_default_limit(directory: Path) -> int:
    return min(_MAX_DEFAULT_LIMIT_BYTES, shutil.disk_usage(directory).free // 2)


def _select_default_parent() -> str:
    """Prefer a disk: files on a tmpfs are memory outside the budget."""
    tmpfs_devices = read_tmpfs_devices()
    for path in (tempfile.gettempdir(), "/var/tmp"):
        if os.access(path, os.W_OK) and os.stat(path).st_dev not in tmpfs_devices:
            return path
    return tempfile.gettempdir()


def _delete_abandoned_directories(parent: Path) -> None:
    for directory in parent.glob(f"{_PREFIX}*"):
        with contextlib.suppress(OSError):
            status = directory.lstat()
            is_old = time.time() - status.st_ctime > _MIN_ABANDONED_AGE_S
            if is_old and status.st_uid == os.getuid():
                with _lock_directory(directory):
                    shutil.rmtree(directory)


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    fd = os.open(directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(fd)
