"""The files that a worker's stages have created, overwritten or renamed in one run."""

import hashlib
import math
import os
import time
from collections import OrderedDict
from collections.abc import Iterable
from contextlib import suppress

from headrace.protocol.messages.observation import FileIds
from headrace.worker.observation.file_reader import Stamp

_MAX_ID_COUNT, _MAX_ATTEMPT_COUNT = 16384, 4096
# File systems take their timestamps from it. The `time` module has no name for it.
_CLOCK_REALTIME_COARSE = 5


def compute_path_id(path: str) -> int:
    return int.from_bytes(hashlib.blake2b(os.fsencode(path), digest_size=7).digest())


def read_file_ids(path: str) -> FileIds:
    """Return the ids of `path` and its directory entry, and of a symlink's target. It blocks.

    An entry's id has the inode of the directory, which may be renamed or mounted elsewhere.
    """
    file_ids = []
    for entry_path in (path, os.path.realpath(path)) if os.path.islink(path) else (path,):
        file_ids.append(compute_path_id(os.path.normpath(entry_path)))
        directory, name = os.path.split(entry_path)
        with suppress(OSError):
            file_ids.append(compute_path_id(f"{os.stat(directory).st_ino}/{name}"))
    return tuple(file_ids)


def derive_append_ids(file_ids: FileIds, stamp: Stamp) -> tuple[int, int]:
    """Return the ids that record an open for appending to a foreign file, which may not write.

    The first is for the file's later versions, and the second for the one with `stamp`. Neither has
    the device, which differs between mounts.
    """
    return compute_path_id(f"{file_ids[-1]} {stamp.inode}"), compute_path_id(str(stamp[1:]))


class WrittenFiles:
    """An LRU set, because a job may write any number of temporary files."""

    def __init__(self, *, is_gated: bool) -> None:
        self._used_ns: OrderedDict[int, int] = OrderedDict()
        self._attempt_starts_ns: OrderedDict[int, int] = OrderedDict()
        # All later writes are known. Audit events miss those of subprocesses and native code.
        self._incomplete_until_ns = 0 if is_gated else math.inf

    def has_file(self, file_ids: FileIds) -> bool:
        return any(file_id in self._used_ns for file_id in file_ids)

    def has_version(self, version: FileIds) -> bool:
        """`version` has the ids of a file, followed by its `derive_append_ids`."""
        return self.has_file(version[:-2] if self.has_file(version[-1:]) else version[:-1])

    def remove_file(self, file_ids: FileIds) -> None:
        for file_id in file_ids:
            self._used_ns.pop(file_id, None)

    def add_file(self, file_ids: FileIds) -> None:
        for file_id in file_ids:
            self._used_ns[file_id] = time.time_ns()
            self._used_ns.move_to_end(file_id)
        while len(self._used_ns) > _MAX_ID_COUNT:
            evicted_ns = self._used_ns.popitem(last=False)[1]
            self._incomplete_until_ns = max(self._incomplete_until_ns, evicted_ns)

    def add_attempts(self, attempt_ids: Iterable[int]) -> None:
        """Call it before an executor gets rows of these attempts."""
        time_ns = time.clock_gettime_ns(_CLOCK_REALTIME_COARSE)
        for attempt_id in attempt_ids:
            self._attempt_starts_ns.setdefault(attempt_id, time_ns)
            self._attempt_starts_ns.move_to_end(attempt_id)
        while len(self._attempt_starts_ns) > _MAX_ATTEMPT_COUNT:
            self._attempt_starts_ns.popitem(last=False)

    def may_have_missed_write(self, stamp: Stamp, attempt_ids: Iterable[int]) -> bool:
        """Return whether one of `attempt_ids` can have changed a file that the set lacks."""
        starts_ns = (self._attempt_starts_ns.get(key, math.inf) for key in attempt_ids)
        return min(starts_ns, default=math.inf) <= stamp.changed_ns <= self._incomplete_until_ns
