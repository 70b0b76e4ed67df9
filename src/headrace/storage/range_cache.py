"""Ranges of remote objects in a worker's scratch directory, shared by its processes.

A file is immutable once it has its name. Any file may be evicted, so no result depends on one.
"""

import fcntl
import hashlib
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

_PARTIAL_SUFFIX = ".partial"
_LOCK_POLL_INTERVAL_S = 0.002


class CachedRange(NamedTuple):
    """The bytes from `start` to `stop` of the object version that `key` identifies."""

    key: str
    start: int
    stop: int
    # A reader of the object has requested it in advance, and should request what follows too.
    is_readahead: bool = False

    @property
    def name(self) -> str:
        return f"{self.key}-{self.start}-{self.stop}-{self.is_readahead:d}"


def build_object_key(uri: str, version: tuple[int, str]) -> str:
    return hashlib.sha256(repr((uri, *version)).encode()).hexdigest()[:32]


class RangeCache:
    """Keeps the newest files of `directory`, up to `limit_bytes`. It is thread-safe."""

    def __init__(self, directory: Path, limit_bytes: int) -> None:
        self._directory = directory
        self._limit_bytes = limit_bytes

    def open_range(self, key: str, offset: int) -> tuple[CachedRange, BinaryIO] | None:
        """Return a range that contains `offset`, with its file, if there is one."""
        with suppress(OSError):
            for name in os.listdir(self._directory):
                if name.startswith(key) and not name.endswith(_PARTIAL_SUFFIX):
                    start, stop, is_readahead = map(int, name.split("-")[1:])
                    if start <= offset < stop:
                        file = open(self._directory / name, "rb", buffering=0)  # noqa: SIM115
                        return CachedRange(key, start, stop, bool(is_readahead)), file
        return None

    def has_range(self, cached_range: CachedRange) -> bool:
        return os.path.exists(self._directory / cached_range.name)

    @contextmanager
    def create_file(self, name: str = "", lock_timeout_s: float = 0.0) -> Iterator[BinaryIO]:
        """Yield a file for `publish_file`, or raise `OSError`. One caller at a time has `name`."""
        self._directory.mkdir(0o700, exist_ok=True)
        path = self._directory / f"{name or os.urandom(8).hex()}{_PARTIAL_SUFFIX}"
        deadline_s = time.monotonic() + lock_timeout_s
        while (file := _try_lock_file(path)) is None:
            if time.monotonic() >= deadline_s:
                raise TimeoutError(f"another process is writing {path}")
            time.sleep(_LOCK_POLL_INTERVAL_S)
        with file:
            try:
                yield file
            finally:
                path.unlink(missing_ok=True)

    def publish_file(self, file: BinaryIO, cached_range: CachedRange) -> None:
        """Give a file of `create_file` the name of its content, and evict the oldest ranges."""
        with suppress(FileExistsError):
            os.link(file.name, self._directory / cached_range.name)
        self._evict_files()

    def reserve_space(self, file: BinaryIO, size_bytes: int) -> bool:
        """Make room for a file of `create_file`, unless the unpublished ones exceed the limit."""
        file.truncate(size_bytes)
        reserved_bytes = 0
        for path in self._directory.glob(f"*{_PARTIAL_SUFFIX}"):
            with suppress(FileNotFoundError):
                reserved_bytes += path.stat().st_size
        has_room = reserved_bytes <= self._limit_bytes
        self._evict_files(reserved_bytes * has_room)
        return has_room

    def _evict_files(self, reserved_bytes: int = 0) -> None:
        files = []
        for entry in os.scandir(self._directory):
            with suppress(FileNotFoundError):
                if entry.name.endswith(_PARTIAL_SUFFIX):
                    _delete_if_abandoned(Path(entry.path))
                else:
                    files.append((entry.stat().st_mtime_ns, entry.stat().st_size, entry.path))
        excess_bytes = reserved_bytes + sum(size for _, size, _ in files) - self._limit_bytes
        for _, size_bytes, path in sorted(files):
            if excess_bytes <= 0:
                break
            excess_bytes -= size_bytes
            Path(path).unlink(missing_ok=True)


def _try_lock_file(path: Path) -> BinaryIO | None:
    """Return the unpublished file at `path` with an exclusive lock, or None."""
    file = open(path, "r+b", buffering=0, opener=_open_or_create)  # noqa: SIM115
    with suppress(BlockingIOError, FileNotFoundError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        # The previous holder may have unlinked it since it was opened.
        if os.path.samestat(os.fstat(file.fileno()), os.stat(path)):
            return file
    file.close()
    return None


def _open_or_create(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_CREAT, 0o600)


def _delete_if_abandoned(path: Path) -> None:
    if file := _try_lock_file(path):
        with file:
            path.unlink()
