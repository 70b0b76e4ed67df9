"""Reads the metadata and the digests of files on threads, because a file system may hang."""

import asyncio
import hashlib
import os
import stat
import time
from collections import OrderedDict
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, TypeVar

from headrace.storage.threads import SmallStackPool
from headrace.units import KIB

T = TypeVar("T")

_BLOCK_BYTES = 256 * KIB
_METADATA_THREAD_COUNT, _DIGEST_THREAD_COUNT = 32, 16
_PROGRESS_INTERVAL_S = 1.0
_MAX_CACHED_FILE_COUNT = 4096
_DIGEST_LENGTH = 32
EMPTY_DIGEST = hashlib.sha256().hexdigest()[:_DIGEST_LENGTH]


class Stamp(NamedTuple):
    """A file has the same content for as long as it has the same stamp."""

    device: int
    inode: int
    size_bytes: int
    changed_ns: int
    modified_ns: int


def _read_stamp(file: str | int) -> Stamp | None:
    """Return the stamp of a path or descriptor, or None if it is no regular file."""
    try:
        status = os.stat(file)
    except OSError:
        return None
    if not stat.S_ISREG(status.st_mode):
        return None
    return Stamp(
        status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns, status.st_mtime_ns
    )


class FileReader:
    """Serves one run. Its digests remain cached for the worker's later runs."""

    _digests: OrderedDict[Stamp, str] = OrderedDict()  # noqa: RUF012

    def __init__(self) -> None:
        self._metadata_pool = SmallStackPool(_METADATA_THREAD_COUNT, "headrace-stamp")
        self._digest_pool = SmallStackPool(_DIGEST_THREAD_COUNT, "headrace-digest")
        self._pending_digests: dict[Stamp, asyncio.Future[str | None]] = {}
        self._disk_paths: set[str] = set()
        self._is_closed = False
        self._progress_s = 0.0

    @property
    def is_progressing(self) -> bool:
        """Whether a digest has advanced lately, which it does not on a file system that hangs."""
        return time.monotonic() < self._progress_s + _PROGRESS_INTERVAL_S

    async def run_call(self, function: Callable[[], T]) -> T:
        """Run a short call that accesses a file system."""
        return await asyncio.wrap_future(self._metadata_pool.submit(function))

    async def read_stamp(self, path: str) -> Stamp | None:
        return (await self.read_stamps([path]))[0]

    async def read_stamps(self, paths: list[str]) -> list[Stamp | None]:
        """Files that were on a block device are read without a thread, in half the time."""
        if self._disk_paths.issuperset(paths):
            return list(map(_read_stamp, paths))
        stamps = await self.run_call(lambda: list(map(_read_stamp, paths)))
        for path, stamp in zip(paths, stamps, strict=True):
            if stamp and os.major(stamp.device) and len(self._disk_paths) < _MAX_CACHED_FILE_COUNT:
                self._disk_paths.add(path)
        return stamps

    async def compute_digest(self, path: str, stamp: Stamp) -> str | None:
        """Return the digest of the file, or None if it is unreadable or no longer has `stamp`."""
        if stamp in self._digests:
            self._digests.move_to_end(stamp)
            return self._digests[stamp]
        if stamp not in self._pending_digests:
            future = self._digest_pool.submit(self._hash_file, path, stamp)
            self._pending_digests[stamp] = asyncio.wrap_future(future)
        digest = await asyncio.shield(self._pending_digests[stamp])
        self._pending_digests.pop(stamp, None)
        if digest:
            self._digests[stamp] = digest
            if len(self._digests) > _MAX_CACHED_FILE_COUNT:
                self._digests.popitem(last=False)
        return digest

    async def compute_unchecked_digest(self, path: str, stamp: Stamp) -> str | None:
        """Return the digest of a file that is changing, up to the size of `stamp`.

        It is right if only the file's times change. Otherwise it may match no version of the file,
        which refuses a job but mixes no rows.
        """
        hash_file = partial(self._hash_file, path, stamp, allows_changes=True)
        return await asyncio.wrap_future(self._digest_pool.submit(hash_file))

    async def may_start_with(self, path: str, stamp: Stamp) -> bool:
        """Return False if the file is known not to start with its earlier version with `stamp`."""
        if (digest := self._digests.get(stamp)) is None:
            return True
        return digest == await self.compute_unchecked_digest(path, stamp)

    def close(self) -> None:
        self._is_closed = True
        self._metadata_pool.shutdown(wait=False, cancel_futures=True)
        self._digest_pool.shutdown(wait=False, cancel_futures=True)

    def _hash_file(self, path: str, stamp: Stamp, *, allows_changes: bool = False) -> str | None:
        digest, buffer = hashlib.sha256(), memoryview(bytearray(_BLOCK_BYTES))
        try:
            # The path may name a pipe by now.
            with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as file:
                while not self._is_closed and (current_stamp := _read_stamp(file.fileno())):
                    if current_stamp != stamp and not allows_changes:
                        break
                    block = buffer[: stamp.size_bytes - file.tell()] if allows_changes else buffer
                    if not (size_bytes := file.readinto(block)):
                        return digest.hexdigest()[:_DIGEST_LENGTH]
                    digest.update(buffer[:size_bytes])
                    self._progress_s = time.monotonic()
        except OSError:
            pass
        return None
