"""Finds the files that were modified in place while an executor may have been reading them."""

import os
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from headrace.memory.procfs import list_process_tree
from headrace.worker.observation.file_reader import EMPTY_DIGEST, FileReader, Stamp

# The processes are inspected once the set of files has doubled, and has at least this many.
_MIN_PRUNED_COUNT = 16


@dataclass(slots=True)
class _File:
    # None for a write-ahead log that its open is about to create.
    stamp: Stamp | None
    digest: str
    # The number of the first check that covers all rows of the call that has opened it.
    check_number: int


class OpenFiles:
    """`read_digest` returns the current digest of a path."""

    def __init__(
        self, reader: FileReader, read_digest: Callable[[str], Awaitable[str | None]]
    ) -> None:
        self._reader = reader
        self._read_digest = read_digest
        self._files: dict[str, _File] = {}
        self._check_count = 0
        self._pruned_count = _MIN_PRUNED_COUNT

    def __bool__(self) -> bool:
        return bool(self._files)

    def __contains__(self, path: str) -> bool:
        return path in self._files

    def add_file(self, path: str, stamp: Stamp | None, digest: str, *, is_in_call: bool) -> None:
        """Add a file that was opened with `stamp`, by a call or else by a finished constructor."""
        # The previous output may still be in the channel when the gate reports the next open.
        self._files[path] = _File(stamp, digest, self._check_count + 2 * is_in_call)

    async def has_changed_file(self, pid: int) -> bool:
        """Return whether the rows that process `pid` has emitted may come from another content."""
        self._check_count += 1
        check_number, files = self._check_count, dict(self._files)
        stamps = await self._reader.read_stamps(list(files))
        changed_stamps = {
            path: stamp
            for (path, file), stamp in zip(files.items(), stamps, strict=True)
            if stamp != file.stamp
        }
        if not changed_stamps and len(files) < self._pruned_count:
            return False
        held_inodes = await self._reader.run_call(partial(list_held_inodes, pid))
        for path, file in files.items():
            stamp = changed_stamps.get(path, file.stamp)
            # A reader keeps the content of a file that is deleted, or that another one replaces.
            is_read = (
                stamp is not None
                and (file.stamp is None or stamp.inode == file.stamp.inode)
                and (stamp.inode in held_inodes or check_number <= file.check_number)
            )
            if is_read and path in changed_stamps:
                if (await self._read_digest(path) or EMPTY_DIGEST) != file.digest:
                    return True
                file.stamp = stamp
            elif not is_read and check_number > file.check_number and self._files.get(path) is file:
                del self._files[path]
        self._pruned_count = max(_MIN_PRUNED_COUNT, 2 * len(self._files))
        return False


def list_held_inodes(pid: int) -> set[int]:
    """Return the inodes that process `pid` and its descendants have open or mapped. It blocks.

    An overlay file system shows another device in a mapping than in `stat`, so that is omitted.
    """
    inodes = set[int]()
    for directory in (f"/proc/{member}" for member in list_process_tree(pid)):
        with suppress(OSError), open(f"{directory}/maps", "rb") as lines:
            inodes.update(int(line.split(None, 5)[4]) for line in lines)
            for name in os.listdir(f"{directory}/fd"):
                with suppress(OSError):
                    inodes.add(os.stat(f"{directory}/fd/{name}").st_ino)
    return inodes
