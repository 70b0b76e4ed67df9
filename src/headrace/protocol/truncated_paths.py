"""The files that an executor or its descendants have truncated, in the executor's status cell."""

import os
import zlib

# The first word is nonzero once any slot was set. Each other word is the slot of one path.
TRUNCATED_PATHS_BYTES = 256
_SLOT_COUNT = TRUNCATED_PATHS_BYTES // 8 - 1


class TruncatedPaths:
    """A direct-mapped set, to which the supervisor adds while the gate suspends the open.

    A path evicts an earlier one with the same slot. A slot has the checksums of the file name and
    of the absolute path, so most texts are rejected without a system call.
    """

    def __init__(self, memory: memoryview) -> None:
        self._memory = memory
        self._words = memory.cast("Q")

    def __bool__(self) -> bool:
        return bool(self._words[0])

    def add_path(self, path: str) -> None:
        """`path` must be absolute and normalized."""
        name_hash = _hash_text(path.rpartition("/")[2])
        self._words[1 + name_hash % _SLOT_COUNT] = name_hash << 32 | _hash_text(path)
        self._words[0] = 1

    def take_path(self, text: str) -> bool:
        """Remove the path that `text` names in this process, and return whether the set had it."""
        name_hash = _hash_text(text.rpartition("/")[2])
        word = self._words[index := 1 + name_hash % _SLOT_COUNT]
        if not word or word >> 32 != name_hash:
            return False
        try:
            if word % 2**32 != _hash_text(os.path.abspath(text)):
                return False
        except OSError:  # The working directory was deleted.
            return False
        self._words[index] = 0
        return True

    def clear(self) -> None:
        self._memory[:] = bytes(TRUNCATED_PATHS_BYTES)


def _hash_text(text: str) -> int:
    return zlib.crc32(text.encode(errors="surrogatepass"))
