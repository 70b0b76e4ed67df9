"""A seekable, picklable file on top of range reads."""

import io
import os
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from itertools import islice
from typing import Any, BinaryIO, NamedTuple, Protocol, cast

from headrace.storage.threads import start_call
from headrace.storage.uri import redact_text
from headrace.units import KIB, MIB

_MINIMUM_READAHEAD_BYTES = 64 * KIB
_MAXIMUM_READAHEAD_BYTES = 4 * MIB
# A decoder skips the packets of other streams. Such a seek does not end a sequential run.
_MAXIMUM_SKIP_BYTES = 256 * KIB
# From this length of a run, the next range is requested while the current one is consumed.
_PREFETCH_RUN_BYTES = 4 * _MAXIMUM_READAHEAD_BYTES
# `iterate_ranges` reads a remote object in blocks of at most this size, and this many at a time.
_BLOCK_BYTES = 8 * MIB
_CONCURRENT_BLOCK_COUNT = 3


class ObjectVersion(Protocol):
    """One version of an object. Implementations are picklable."""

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


def read_without_readahead(file: BinaryIO, offset: int, size_bytes: int) -> bytes:
    """Return up to `size_bytes` bytes from `offset`. The position of `file` may change."""
    if not isinstance(file, _ObjectReader):
        file.seek(offset)
        return file.read(size_bytes)
    version = cast(_RangeReader, file.raw).version
    size_bytes = min(size_bytes, version.size_bytes - offset)
    return version.read_range(offset, size_bytes) if size_bytes > 0 else b""


def iterate_ranges(file: BinaryIO, ranges: Iterable[tuple[int, int]]) -> Iterator[bytes]:
    """Yield `read_without_readahead` for each offset and size.

    Ascending ranges of a remote object share their requests, which include the bytes between them.
    """
    if not isinstance(file, _ObjectReader) or file.name.startswith("/"):
        yield from (read_without_readahead(file, *byte_range) for byte_range in ranges)
        return
    reader = cast(_RangeReader, file.raw)
    blocks = _group_ranges(ranges)
    prefetch_count = _CONCURRENT_BLOCK_COUNT - 1 if reader.version.can_prefetch else 0
    prefetches: deque[tuple[_Block, Future[bytes]]] = deque()
    block, request = next(blocks, None), None
    while block:
        reader.set_buffer(0, b"")
        for later in islice(blocks, prefetch_count - len(prefetches)):
            prefetches.append((later, start_call(read_without_readahead, file, *later.extent)))
        data = request.result() if request else read_without_readahead(file, *block.extent)
        # A file of one block need not be requested again.
        reader.set_buffer(block.offset, data)
        for offset, size_bytes in block.ranges:
            yield data[offset - block.offset : offset - block.offset + size_bytes]
        del data
        block, request = prefetches.popleft() if prefetches else (next(blocks, None), None)


class _Block(NamedTuple):
    offset: int
    ranges: list[tuple[int, int]]

    @property
    def extent(self) -> tuple[int, int]:
        return self.offset, max(map(sum, self.ranges)) - self.offset


def _group_ranges(ranges: Iterable[tuple[int, int]]) -> Iterator[_Block]:
    block = None
    for offset, size_bytes in ranges:
        if block and not block.offset <= offset <= block.offset + _BLOCK_BYTES - size_bytes:
            yield block
            block = None
        block = block or _Block(offset, [])
        block.ranges.append((offset, size_bytes))
    if block:
        yield block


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

    def set_buffer(self, offset: int, data: bytes) -> None:
        """Serve later reads from `data`, which is the content at `offset`."""
        self._buffer, self._buffer_offset, self._prefetch = memoryview(data), offset, None
        self._run_offset = offset + len(data)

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
