"""Readers with an offset of their own. A demuxer assumes that nothing else moves its file."""

import io
import re
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, BinaryIO

from headrace.storage.reader import duplicate_file, is_object_file
from headrace.units import KIB, MIB

# Makes a seek and a read in a shared file atomic. That file may itself be a view.
_SHARED_FILE_LOCK = threading.RLock()


class _ViewReader(io.RawIOBase):
    def __init__(self, read_range: Callable[[int, int], Any], size_bytes: int) -> None:
        self._read_range = read_range
        self._size_bytes = size_bytes
        self._offset = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        chunk = self._read_range(self._offset, len(buffer))
        buffer[: len(chunk)] = chunk
        self._offset += len(chunk)
        return len(chunk)

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._offset = max(0, offset + (0, self._offset, self._size_bytes)[whence])
        return self._offset


def open_reader(data: Any) -> BinaryIO:
    """Return a new file over `data`, a seekable file or a buffer, without a copy."""
    if is_object_file(data):
        return duplicate_file(data)
    if hasattr(data, "read"):
        return open_view(data, start_offset=0)
    if isinstance(data, bytes):
        return io.BytesIO(data)  # It would copy any other buffer.
    view = memoryview(data).cast("B")
    return open_ranges(lambda start, size: view[start : start + size], len(view))


def open_ranges(read_range: Callable[[int, int], Any], size_bytes: int) -> BinaryIO:
    """Return a file over `read_range`, which takes an offset and a maximum size."""
    return io.BufferedReader(_ViewReader(read_range, size_bytes))


def open_view(file: BinaryIO, start_offset: int, omitted_bytes: int = 0) -> BinaryIO:
    """Return a new file over `file` from `start_offset` on, without its last `omitted_bytes`."""

    def read_range(offset: int, max_bytes: int) -> bytes:
        with _SHARED_FILE_LOCK:
            file.seek(start_offset + offset)
            return file.read(max(0, min(max_bytes, size_bytes - offset)))

    with _SHARED_FILE_LOCK:
        file.seek(0, io.SEEK_END)
        size_bytes = max(0, file.tell() - start_offset - omitted_bytes)
    return open_ranges(read_range, size_bytes)


def search_file(file: BinaryIO, pattern: re.Pattern[bytes], offset: int = 0) -> list[int]:
    """Return the offsets, from `offset` on, of the matches of `pattern`, which must be short."""
    return [match_offset for match_offset, _ in find_matches(file, pattern, offset)]


def find_matches(
    file: BinaryIO, pattern: re.Pattern[bytes], offset: int
) -> list[tuple[int, bytes]]:
    """Like `search_file`, but pair each offset with the bytes that match."""
    results: list[tuple[int, bytes]] = []
    with preserve_offset(file):
        for start in range(offset, file.seek(0, io.SEEK_END), MIB):
            file.seek(start)
            matches = pattern.finditer(file.read(MIB + KIB))
            results += [(start + item.start(), item[0]) for item in matches if item.start() < MIB]
    return results


@contextmanager
def preserve_offset(file: BinaryIO) -> Iterator[None]:
    """The demuxer does not seek if it believes that it is in the right position."""
    offset = file.tell()
    yield
    file.seek(offset)
