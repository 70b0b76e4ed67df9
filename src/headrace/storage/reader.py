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
# The caller waits for the first blocks, so they hold this many bytes and then double.
_FIRST_BLOCK_BYTES = 2 * MIB
# A longer gap between two ranges costs more than a further request.
_MAXIMUM_GAP_BYTES = MIB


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
    original = _get_range_reader(file)
    duplicate = _RangeReader(original.version, 0, owner=file)
    duplicate.pinned_ranges = original.pinned_ranges
    return cast(BinaryIO, _ObjectReader(duplicate))


def is_object_file(file: object) -> bool:
    """Return whether `file` comes from `open_version`, so that a pickled copy reads the same."""
    return isinstance(file, _ObjectReader)


def is_remote_file(file: BinaryIO) -> bool:
    """Return whether `file` is an object file for which each read costs a request."""
    return is_object_file(file) and not file.name.startswith("/")


def get_pinned_etag(file: BinaryIO) -> tuple[int, str] | None:
    """Return the size and the ETag that each request of an object file requires, if it has one."""
    version = _get_range_reader(file).version
    etag = getattr(version, "etag", "")
    return (version.size_bytes, etag) if etag else None


def pin_range(file: BinaryIO, offset: int, size_bytes: int) -> None:
    """Keep a range of an object file in memory, for its duplicates too, but not in a pickle."""
    reader = _get_range_reader(file)
    size_bytes = min(size_bytes, reader.version.size_bytes - offset)
    if len(reader.get_pinned_view(offset)) < size_bytes:
        reader.pinned_ranges.insert(0, (offset, reader.read_range(offset, size_bytes)))


def read_without_readahead(file: BinaryIO, offset: int, size_bytes: int) -> bytes:
    """Return up to `size_bytes` bytes from `offset`. The position of `file` may change."""
    if not isinstance(file, _ObjectReader):
        file.seek(offset)
        return file.read(size_bytes)
    return _get_range_reader(file).read_range(offset, size_bytes)


def iterate_ranges(file: BinaryIO, ranges: Iterable[tuple[int, int]]) -> Iterator[bytes]:
    """Yield `read_without_readahead` for each offset and size.

    Ascending ranges of a remote object share their requests, which include short gaps between
    them. Later requests are sent while the caller works on the earlier ranges.
    """
    if not is_remote_file(file):
        yield from (read_without_readahead(file, *byte_range) for byte_range in ranges)
        return
    reader = _get_range_reader(file)
    blocks = _group_ranges(ranges)
    prefetch_count = _CONCURRENT_BLOCK_COUNT - 1 if reader.version.can_prefetch else 0
    prefetches: deque[tuple[_Block, Future[bytes]]] = deque()
    block, request = next(blocks, None), None
    while block:
        for later in islice(blocks, prefetch_count - len(prefetches)):
            prefetches.append((later, start_call(reader.read_range, *later.extent)))
        data = request.result() if request else reader.read_range(*block.extent)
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
    block, stop_offset, max_bytes = None, 0, min(_FIRST_BLOCK_BYTES, _BLOCK_BYTES)
    for offset, size_bytes in ranges:
        if block and not block.offset <= offset <= stop_offset + _MAXIMUM_GAP_BYTES:
            yield block
            block = None
        elif block and offset + size_bytes > block.offset + max_bytes:
            yield block
            block, max_bytes = None, min(2 * max_bytes, _BLOCK_BYTES)
        block, stop_offset = block or _Block(offset, []), offset + size_bytes
        block.ranges.append((offset, size_bytes))
    if block:
        yield block


def _get_range_reader(file: BinaryIO) -> "_RangeReader":
    return cast(_RangeReader, cast(_ObjectReader, file).raw)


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
        # The offset and the content of each range from `pin_range`.
        self.pinned_ranges: list[tuple[int, bytes]] = []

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
        self._buffer, self._prefetch, self.pinned_ranges = memoryview(b""), None, []
        if self._owner is None:
            self.version.close()
        super().close()

    def get_pinned_view(self, offset: int) -> memoryview:
        """Return the most bytes from `offset` on that one pinned range has."""
        views = (
            memoryview(data)[offset - start :]
            for start, data in self.pinned_ranges
            if start <= offset
        )
        return max(views, key=len, default=memoryview(b""))

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        """Return up to `size_bytes` bytes, and request only those after a pinned range."""
        size_bytes = max(0, min(size_bytes, self.version.size_bytes - offset))
        head = bytes(self.get_pinned_view(offset)[:size_bytes]) if self.pinned_ranges else b""
        if len(head) == size_bytes:
            return head
        return head + self.version.read_range(offset + len(head), size_bytes - len(head))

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
        if pinned_view := self.get_pinned_view(self._offset):
            self._buffer = pinned_view
        elif prefetch is None:
            range_bytes = max(size_bytes, run_bytes // 2, _MINIMUM_READAHEAD_BYTES)
            range_bytes = min(range_bytes, _MAXIMUM_READAHEAD_BYTES)
            self._buffer = memoryview(self.read_range(self._offset, range_bytes))
        else:
            self._buffer, self._buffer_offset = memoryview(prefetch.result()), end_offset
        end_offset = self._buffer_offset + len(self._buffer)
        is_long_run = run_bytes >= _PREFETCH_RUN_BYTES
        if self.version.can_prefetch and is_long_run and end_offset < self.version.size_bytes:
            self._prefetch = start_call(self.read_range, end_offset, _MAXIMUM_READAHEAD_BYTES)


class _ObjectReader(io.BufferedReader):
    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return open_version, (cast(_RangeReader, self.raw).version, self.tell())
