"""A seekable, picklable file on top of range reads."""

import copy
import io
import os
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, BinaryIO, Protocol, cast

from headrace.errors import StorageError
from headrace.storage.threads import SmallStackPool, start_call
from headrace.storage.uri import redact_text
from headrace.units import KIB, MIB

_MINIMUM_READAHEAD_BYTES = 64 * KIB
_MAXIMUM_READAHEAD_BYTES = 4 * MIB
# A decoder skips the packets of other streams. Such a seek does not end a sequential run.
_MAXIMUM_SKIP_BYTES = 256 * KIB
# From this length of a run, the next range is requested while the current one is consumed.
_PREFETCH_RUN_BYTES = 4 * _MAXIMUM_READAHEAD_BYTES
# The first requests show whether a server supports ranges.
_SEQUENTIAL_RANGE_COUNT = 16
_MAXIMUM_THREAD_COUNT = 32
_RANGES_PER_BATCH = 1024


class ObjectVersion(Protocol):
    """One version of an object. Implementations are picklable.

    An optional `can_read_concurrently`, by default `can_prefetch`, allows a copy for each thread.
    """

    uri: str
    size_bytes: int
    # `read_range` has a latency that is worth hiding, and may be called from several threads.
    can_prefetch: bool

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        """Return exactly `size_bytes`, waiting through outages, or raise `StorageError`."""

    def close(self) -> None:
        """Release the descriptor or connection, if there is one."""


def open_version(version: ObjectVersion, offset: int = 0) -> BinaryIO:
    """Return a file that reads `version`, positioned at `offset`."""
    return cast(BinaryIO, _ObjectReader(_RangeReader(version, offset)))


def duplicate_file(file: BinaryIO) -> BinaryIO:
    """Return a reader of the same version as an object file, with its own offset and readahead."""
    version = cast(_RangeReader, cast(_ObjectReader, file).raw).version
    return cast(BinaryIO, _ObjectReader(_RangeReader(version, 0, owner=file)))


def is_object_file(file: object) -> bool:
    """Return whether `file` comes from `open_version`, so that a pickled copy reads the same."""
    return isinstance(file, _ObjectReader)


def is_remote_file(file: object) -> bool:
    """Return whether `file` comes from `open_version`, and each seek in it costs a request."""
    return isinstance(file, _ObjectReader) and not file.name.startswith("/")


def read_without_readahead(file: BinaryIO, offset: int, size_bytes: int) -> bytes:
    """Return up to `size_bytes` bytes from `offset`. The position of `file` may change."""
    if not isinstance(file, _ObjectReader):
        file.seek(offset)
        return file.read(size_bytes)
    version = cast(_RangeReader, file.raw).version
    size_bytes = min(size_bytes, version.size_bytes - offset)
    return version.read_range(offset, size_bytes) if size_bytes > 0 else b""


def iterate_ranges(file: BinaryIO, ranges: list[tuple[int, int]]) -> Iterator[bytes]:
    """Yield `read_without_readahead` for each offset and size, overlapping remote requests."""
    for index, byte_range in enumerate(ranges):
        if index == _SEQUENTIAL_RANGE_COUNT and isinstance(file, _ObjectReader):
            version = cast(_RangeReader, file.raw).version
            if getattr(version, "can_read_concurrently", version.can_prefetch):
                yield from _read_concurrently(version, ranges[index:])
                return
        yield read_without_readahead(file, *byte_range)


def _read_concurrently(version: ObjectVersion, ranges: list[tuple[int, int]]) -> Iterator[bytes]:
    def read_copy(byte_range: tuple[int, int]) -> bytes:
        with open_version(copy.copy(version)) as file:
            return read_without_readahead(file, *byte_range)

    thread_count = min(_MAXIMUM_THREAD_COUNT, 1 + len(ranges) // _SEQUENTIAL_RANGE_COUNT)
    read_count = 0
    with suppress(StorageError), SmallStackPool(thread_count) as pool:
        while batch := ranges[read_count : read_count + _RANGES_PER_BATCH]:
            for data in pool.map(read_copy, batch):
                read_count += 1
                yield data
    # A server may limit its concurrent requests. Any other error occurs again.
    yield from map(read_copy, ranges[read_count:])


class _RangeReader(io.RawIOBase):
    """Reads ahead by half the length of the current sequential run, which bounds the waste."""

    def __init__(self, version: ObjectVersion, offset: int, owner: BinaryIO | None = None) -> None:
        self.version = version
        # The file that closes `version`, if it is not this one.
        self._owner = owner
        self.name = redact_text(version.uri)
        self.mode = "rb"
        self._offset = offset
        self._buffer = memoryview(b"")
        self._buffer_offset = self._run_offset = 0
        # The range that follows the buffer.
        self._prefetch: Future[bytes] | None = None

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        offset += (0, self._offset, self.version.size_bytes)[whence]
        if offset < 0:
            raise OSError(f"cannot seek to negative offset {offset} in {self.name}")
        self._offset = offset
        return offset

    def readinto(self, destination: Any) -> int:
        view = self._read_view(len(destination))
        destination[: len(view)] = view
        return len(view)

    def readall(self) -> bytes:
        output = io.BytesIO()
        while view := self._read_view(_MAXIMUM_READAHEAD_BYTES):
            output.write(view)
        return output.getvalue()

    def close(self) -> None:
        self._buffer, self._prefetch = memoryview(b""), None
        if self._owner is None:
            self.version.close()
        super().close()

    def _read_view(self, size_bytes: int) -> memoryview:
        if self._offset >= self.version.size_bytes:
            return memoryview(b"")
        while not 0 <= (start := self._offset - self._buffer_offset) < len(self._buffer):
            self._replace_buffer(size_bytes)
        view = self._buffer[start : start + size_bytes]
        self._offset += len(view)
        return view

    def _replace_buffer(self, size_bytes: int) -> None:
        end_offset = self._buffer_offset + len(self._buffer)
        prefetch, self._prefetch = self._prefetch, None
        self._buffer, self._buffer_offset = memoryview(b""), self._offset
        if not 0 <= self._offset - end_offset <= _MAXIMUM_SKIP_BYTES:
            self._run_offset, prefetch = self._offset, None
        run_bytes = self._offset - self._run_offset
        if prefetch is None:
            range_bytes = max(size_bytes, run_bytes // 2, _MINIMUM_READAHEAD_BYTES)
            self._buffer = memoryview(self._read_range(self._offset, range_bytes))
        else:
            self._buffer, self._buffer_offset = memoryview(prefetch.result()), end_offset
        end_offset = self._buffer_offset + len(self._buffer)
        is_long_run = run_bytes >= _PREFETCH_RUN_BYTES
        if self.version.can_prefetch and is_long_run and end_offset < self.version.size_bytes:
            self._prefetch = start_call(self._read_range, end_offset, _MAXIMUM_READAHEAD_BYTES)

    def _read_range(self, offset: int, size_bytes: int) -> bytes:
        size_bytes = min(size_bytes, self.version.size_bytes - offset, _MAXIMUM_READAHEAD_BYTES)
        return self.version.read_range(offset, size_bytes)


class _ObjectReader(io.BufferedReader):
    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return open_version, (cast(_RangeReader, self.raw).version, self.tell())
