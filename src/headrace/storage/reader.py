"""A seekable, picklable file on top of range reads."""

import io
import os
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Future
from contextlib import closing
from dataclasses import dataclass, field
from typing import Any, BinaryIO, Protocol, cast

from headrace.storage.threads import SmallStackPool, start_call
from headrace.storage.uri import redact_text
from headrace.units import KIB, MIB

# From Python 3.14 on, the default would exceed the smallest request.
_BUFFER_BYTES = 8 * KIB
_MINIMUM_READAHEAD_BYTES = 64 * KIB
_MAXIMUM_READAHEAD_BYTES = 8 * MIB
_MAXIMUM_REQUEST_BYTES = 4 * MIB
# What may be in flight for one large read, whose caller has allocated more than that.
_MAXIMUM_DEMAND_BYTES = 16 * MIB
# A decoder skips the packets of other streams. Such a seek does not end a sequential run.
_MAXIMUM_SKIP_BYTES = 256 * KIB
# From this length of a run, a version that can stream does so, and the socket reads ahead.
_STREAMED_RUN_BYTES = 256 * KIB
# The readahead per byte of a run. One from the start of an object usually goes on to its end.
_READAHEAD_FACTOR, _INITIAL_READAHEAD_FACTOR = 0.5, 3
# `iterate_ranges` reads a remote object in blocks of at most this size, and this many at a time.
_BLOCK_BYTES = 8 * MIB
_CONCURRENT_BLOCK_COUNT = 3
# The caller waits for the first blocks, so they hold this many bytes and then double.
_FIRST_BLOCK_BYTES = 2 * MIB
# They stop doubling at this size unless the caller consumes more within the lead time.
_SLOW_BLOCK_BYTES = 4 * MIB
# A block is requested this long before the caller needs it. Each late block doubles that time.
_INITIAL_LEAD_S, _MAXIMUM_LEAD_S = 0.5, 16.0
# A longer gap between two ranges costs more than a further request.
_MAXIMUM_GAP_BYTES = MIB
_CONCURRENT_PIN_COUNT = 16


class ObjectVersion(Protocol):
    """One version of an object. Implementations are picklable.

    One that can keep a response open also has `stream_range`, with the signature of `read_range`.
    A bucket's does not, since an open response blocks every write to that key on MinIO.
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
    return cast(BinaryIO, _ObjectReader(_RangeReader(version, offset), _BUFFER_BYTES))


def duplicate_file(file: BinaryIO) -> BinaryIO:
    """Return a reader of the same version as an object file, with its own offset and readahead."""
    original = _get_range_reader(file)
    duplicate = _RangeReader(original.version, 0, owner=file)
    duplicate.pinned_ranges = original.pinned_ranges
    return cast(BinaryIO, _ObjectReader(duplicate, _BUFFER_BYTES))


def is_object_file(file: object) -> bool:
    """Return whether `file` comes from `open_version`, so that a pickled copy reads the same."""
    return isinstance(file, _ObjectReader)


def is_remote_file(file: BinaryIO) -> bool:
    """Return whether `file` is an object file for which each read costs a request."""
    return is_object_file(file) and not file.name.startswith("/")


def can_prefetch(file: BinaryIO) -> bool:
    """Return whether concurrent range reads of an object file are faster than sequential ones."""
    return _get_range_reader(file).version.can_prefetch


def get_object_uri(file: BinaryIO) -> str:
    """Unlike the `name` of an object file, this is not redacted."""
    return _get_range_reader(file).version.uri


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


def pin_ranges(file: BinaryIO, ranges: Iterable[tuple[int, int]]) -> None:
    """Like `pin_range` for each offset and size, with concurrent requests."""
    with SmallStackPool(_CONCURRENT_PIN_COUNT) as pool:
        list(pool.map(lambda byte_range: pin_range(file, *byte_range), ranges))


def get_version(file: BinaryIO) -> ObjectVersion:
    return _get_range_reader(file).version


def wrap_version(file: BinaryIO, wrap: Callable[[ObjectVersion], ObjectVersion]) -> None:
    """Make an object file read through `wrap` of its version from now on."""
    reader = _get_range_reader(file)
    reader.version = wrap(reader.version)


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
    with closing(_BlockReader(_get_range_reader(file), ranges)) as reader:
        yield from reader.iterate_ranges()


@dataclass(slots=True)
class _Block:
    offset: int
    size_bytes: int = 0
    ranges: list[tuple[int, int]] = field(default_factory=list)

    def add_range(self, offset: int, size_bytes: int) -> None:
        self.ranges.append((offset, size_bytes))
        self.size_bytes = max(self.size_bytes, offset + size_bytes - self.offset)


class _BlockReader:
    """Requests only what the caller will consume soon, because it may stop at any range."""

    def __init__(self, reader: "_RangeReader", ranges: Iterable[tuple[int, int]]) -> None:
        self._reader = reader
        self._blocks = self._group_ranges(ranges)
        self._prefetches: deque[tuple[_Block, Future[bytes]]] = deque()
        self._max_prefetch_count = _CONCURRENT_BLOCK_COUNT - 1 if reader.version.can_prefetch else 0
        self._lead_s = _INITIAL_LEAD_S
        # The bytes that the caller consumes in `_lead_s`.
        self._window_bytes: float = _SLOW_BLOCK_BYTES

    def iterate_ranges(self) -> Iterator[bytes]:
        consumed_bytes, consuming_s = 0, 0.0
        while block := self._prefetches[0][0] if self._prefetches else next(self._blocks, None):
            data, start_s = self._read_block(block), time.monotonic()
            for offset, size_bytes in block.ranges:
                start = offset - block.offset
                yield data[start : start + size_bytes]
                elapsed_s = max(consuming_s + time.monotonic() - start_s, 1e-9)
                rate = (consumed_bytes + start + size_bytes) / elapsed_s
                # The first ranges may only fill a queue of the caller.
                if consumed_bytes or 2 * (start + size_bytes) >= len(data):
                    self._window_bytes = rate * self._lead_s
                self._prefetch_blocks(len(data) - start - size_bytes)
            # The halves let the rate follow a change.
            consumed_bytes = (consumed_bytes + len(data)) // 2
            consuming_s = (consuming_s + time.monotonic() - start_s) / 2
            del data

    def close(self) -> None:
        """Free the blocks at once, which the cycle through `_blocks` would keep."""
        self._blocks.close()
        self._prefetches.clear()

    def _read_block(self, block: _Block) -> bytes:
        request = self._prefetches.popleft()[1] if self._prefetches else None
        if request and not request.done():
            self._lead_s = min(2 * self._lead_s, _MAXIMUM_LEAD_S)
        self._prefetch_blocks(block.size_bytes)
        return request.result() if request else self._request_block(block)

    def _request_block(self, block: _Block) -> bytes:
        return self._reader.read_range(block.offset, block.size_bytes)

    def _prefetch_blocks(self, buffered_bytes: int) -> None:
        while (
            len(self._prefetches) < self._max_prefetch_count
            and buffered_bytes + self._prefetched_bytes < self._window_bytes
            and (block := next(self._blocks, None))
        ):
            self._prefetches.append((block, start_call(self._request_block, block)))

    @property
    def _prefetched_bytes(self) -> int:
        return sum([block.size_bytes for block, _ in self._prefetches])

    def _group_ranges(self, ranges: Iterable[tuple[int, int]]) -> Generator[_Block, None, None]:
        block, stop_offset, max_bytes = None, 0, min(_FIRST_BLOCK_BYTES, _BLOCK_BYTES)
        for offset, size_bytes in ranges:
            if block and not block.offset <= offset <= stop_offset + _MAXIMUM_GAP_BYTES:
                yield block
                block = None
            elif block and offset + size_bytes > block.offset + max_bytes:
                yield block
                limit_bytes = int(max(_SLOW_BLOCK_BYTES, self._window_bytes))
                block, max_bytes = None, min(2 * max_bytes, limit_bytes, _BLOCK_BYTES)
            block, stop_offset = block or _Block(offset), offset + size_bytes
            block.add_range(offset, size_bytes)
        if block:
            yield block


def _get_range_reader(file: BinaryIO) -> "_RangeReader":
    return cast(_RangeReader, cast(_ObjectReader, file).raw)


class _RangeReader(io.RawIOBase):
    """Reads ahead in proportion to the current sequential run, which bounds the waste."""

    def __init__(self, version: ObjectVersion, offset: int, owner: BinaryIO | None = None) -> None:
        self.version = version
        # The file that closes `version`, if it is not this one.
        self._owner = owner
        self.name = redact_text(version.uri)
        self.mode = "rb"
        self._offset = offset
        self._buffer = memoryview(b"")
        self._buffer_offset = self._run_offset = 0
        # The ranges that follow the buffer. A forked process lacks the threads that read them.
        self._prefetches: deque[Future[bytes]] = deque()
        self._prefetch_process_id = 0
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
        while view := self._read_view(self.version.size_bytes):
            output.write(view)
        return output.getvalue()

    def close(self) -> None:
        self._buffer, self._prefetches, self.pinned_ranges = memoryview(b""), deque(), []
        if self._owner is None:
            self.version.close()
        super().close()

    def get_pinned_view(self, offset: int) -> memoryview:
        """Return the most bytes from `offset` on that one pinned range has."""
        views = (
            memoryview(data)[offset - start :]
            for start, data in self.pinned_ranges
            if start <= offset < start + len(data)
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
        self._buffer, self._buffer_offset = memoryview(b""), self._offset
        prefetches, self._prefetches = self._prefetches, deque()
        if not 0 <= self._offset - end_offset <= _MAXIMUM_SKIP_BYTES:
            self._run_offset = self._offset
            prefetches.clear()
        is_long_run = self._offset - self._run_offset >= _STREAMED_RUN_BYTES
        stream_range = None if prefetches else getattr(self.version, "stream_range", None)
        if pinned_view := self.get_pinned_view(self._offset):
            self._buffer = pinned_view
        elif stream_range and (is_long_run or size_bytes > _MAXIMUM_REQUEST_BYTES):
            size_bytes = min(max(size_bytes, _STREAMED_RUN_BYTES), _MAXIMUM_REQUEST_BYTES)
            size_bytes = min(size_bytes, self.version.size_bytes - self._offset)
            self._buffer = memoryview(stream_range(self._offset, size_bytes))
        else:
            self._request_buffer(size_bytes, prefetches, end_offset)

    def _request_buffer(
        self, size_bytes: int, prefetches: deque[Future[bytes]], end_offset: int
    ) -> None:
        """Fill the buffer. `prefetches` continue from `end_offset`, where the last one ended."""
        if self._prefetch_process_id != os.getpid():
            self._prefetch_process_id = os.getpid()
            prefetches.clear()
        start = end_offset if prefetches else self._offset
        stop = min(start + self._compute_window(size_bytes), self.version.size_bytes)
        request = prefetches.popleft() if prefetches else None
        # A prefetch has the full size, or ends with the object.
        offset = start + (1 + len(prefetches)) * _MAXIMUM_REQUEST_BYTES
        while self.version.can_prefetch and (
            offset < min(offset + _MAXIMUM_REQUEST_BYTES, self.version.size_bytes) <= stop
        ):
            prefetches.append(start_call(self.read_range, offset, _MAXIMUM_REQUEST_BYTES))
            offset += _MAXIMUM_REQUEST_BYTES
        request_bytes = min(stop - start, _MAXIMUM_REQUEST_BYTES)
        data = request.result() if request else self.read_range(start, request_bytes)
        self._buffer, self._buffer_offset, self._prefetches = memoryview(data), start, prefetches

    def _compute_window(self, size_bytes: int) -> int:
        """Return how many bytes may be buffered or in flight for a read of `size_bytes`."""
        is_initial = self._run_offset == 0 and self.version.can_prefetch
        factor = _INITIAL_READAHEAD_FACTOR if is_initial else _READAHEAD_FACTOR
        readahead_bytes = min(
            int(factor * (self._offset - self._run_offset)), _MAXIMUM_READAHEAD_BYTES
        )
        return max(
            _MINIMUM_READAHEAD_BYTES, readahead_bytes, min(size_bytes, _MAXIMUM_DEMAND_BYTES)
        )


class _ObjectReader(io.BufferedReader):
    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return open_version, (cast(_RangeReader, self.raw).version, self.tell())
