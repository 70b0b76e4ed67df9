"""Reading remote objects through the worker's `RangeCache`. This imports no pyarrow."""

import os
from collections.abc import Callable
from concurrent.futures import Executor, wait
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import BinaryIO

from headrace.errors import HeadraceError
from headrace.protocol.messages.executor import Configure
from headrace.protocol.messages.scan import compute_scan_window
from headrace.sources.versions import check_version, is_http
from headrace.storage.range_cache import CachedRange, RangeCache, build_object_key
from headrace.storage.reader import ObjectVersion, read_without_readahead
from headrace.storage.store import open_object
from headrace.storage.threads import start_call
from headrace.units import MIB

REQUEST_BYTES = 4 * MIB
_READAHEAD_BLOCK_COUNT = 2
# Two misses at most this many sample sizes apart start a readahead. Other executors load the
# samples between them.
_SEQUENTIAL_SAMPLE_COUNT = 32
# How long an executor waits for a block that another one is downloading.
_BLOCK_TIMEOUT_S = 5.0
# The ranges of a lease take turns.
_MAX_OPEN_RANGE_COUNT = 4


def open_range_cache(config: Configure) -> RangeCache:
    """Return the cache that all executors of a worker's run share."""
    limit_bytes = min(3 * compute_scan_window(config.budget_bytes), config.scratch_limit_bytes // 4)
    return RangeCache(Path(config.scratch_directory).with_name("ranges"), limit_bytes)


class DownloadingReader:
    """Reads forward through `remote_file`, and copies the bytes from `start` to `cache_file`.

    Args:
        pool: Runs the requests of one download concurrently. None runs them in order.
        max_stop: A read that ends after this offset is not copied.
        lookahead_bytes: What a read after the copied bytes requests beyond its own end.

    Attributes:
        stop: The offset at which the copied bytes end.
    """

    def __init__(
        self,
        remote_file: BinaryIO,
        cache_file: BinaryIO,
        pool: Executor | None,
        *,
        start: int,
        size_bytes: int,
        max_stop: int,
        lookahead_bytes: int,
    ) -> None:
        self.stop = self._start = self._offset = start
        self._remote_file = remote_file
        self._cache_file = cache_file
        self._pool = pool
        self._size_bytes = size_bytes
        self._max_stop = max_stop
        self._lookahead_bytes = lookahead_bytes

    def copy_overlap(self, cache: RangeCache, key: str) -> None:
        """Take the first bytes from the end of the previous range, if this worker has that."""
        if entry := cache.open_range(key, self._start):
            with entry[1] as file:
                data = os.pread(file.fileno(), REQUEST_BYTES, self._start - entry[0].start)
            _write_fully(self._cache_file, data, 0)
            self.stop += len(data)

    def download_until(self, stop: int) -> None:
        stop = min(stop, self._size_bytes)
        copy_block = partial(_copy_block, self._remote_file, self._cache_file, self._start, stop)
        offsets = range(self.stop, stop, REQUEST_BYTES)
        if self._pool is None:
            for offset in offsets:
                copy_block(offset)
        else:
            futures = [self._pool.submit(copy_block, offset) for offset in offsets]
            wait(futures)  # No write may follow the close of `cache_file`.
            for future in futures:
                future.result()
        self.stop = max(self.stop, stop)

    def seek(self, offset: int) -> None:
        self._offset = offset

    def read(self, size_bytes: int) -> bytes:
        stop = min(self._offset + size_bytes, self._size_bytes)
        if self.stop < stop <= self._max_stop:
            self.download_until(stop + self._lookahead_bytes)
        if stop <= self.stop:
            data = os.pread(self._cache_file.fileno(), size_bytes, self._offset - self._start)
        else:
            self._remote_file.seek(self._offset)
            data = self._remote_file.read(size_bytes)
        self._offset += len(data)
        return data


class CachedShardReader:
    """Serves the samples of one executor from the cache.

    A scan leaves a sample's bytes on the worker that leases it. For other samples, as after a
    restart, the worker's executors together read ahead in aligned blocks. An HTTP response streams
    instead, and its server may ignore ranges.
    """

    def __init__(self, cache: RangeCache) -> None:
        self._cache = cache
        # In the order of opening.
        self._open_ranges: list[tuple[CachedRange, BinaryIO]] = []
        # By object key: the offset of the latest miss.
        self._miss_offsets: dict[str, int] = {}

    def read_members(
        self, uri: str, version: tuple[int, str], members: dict[str, tuple[int, int]]
    ) -> dict[str, bytes] | None:
        """Return the bytes at each offset and size, or None if the caller must request them."""
        key = build_object_key(uri, version)
        load_block = partial(self._load_block, uri, version, key)
        start, stop = min(members.values())[0], sum(max(members.values()))
        contents = {}
        for name, (offset, size_bytes) in members.items():
            chunks, member_stop = [], offset + size_bytes
            while offset < member_stop:
                entry = self._find_range(key, offset, load_block)
                may_read_ahead = entry is None and stop - start < REQUEST_BYTES and not is_http(uri)
                if may_read_ahead and (
                    offset > start or self._record_miss(key, start, stop - start)
                ):
                    load_block(offset, _BLOCK_TIMEOUT_S)
                    entry = self._find_range(key, offset, load_block)
                if entry is None:
                    return None
                cached_range, file = entry
                size_bytes = min(member_stop, cached_range.stop) - offset
                chunks.append(os.pread(file.fileno(), size_bytes, offset - cached_range.start))
                if not chunks[-1]:
                    return None
                offset += len(chunks[-1])
            contents[name] = b"".join(chunks)
        return contents

    def _find_range(
        self, key: str, offset: int, load_block: Callable[[int, float], None]
    ) -> tuple[CachedRange, BinaryIO] | None:
        for cached_range, file in self._open_ranges:
            if cached_range.key == key and cached_range.start <= offset < cached_range.stop:
                return cached_range, file
        if (entry := self._cache.open_range(key, offset)) is None:
            return None
        self._open_ranges.append(entry)
        if len(self._open_ranges) > _MAX_OPEN_RANGE_COUNT:
            self._open_ranges.pop(0)[1].close()
        for index in range(_READAHEAD_BLOCK_COUNT if entry[0].is_readahead else 0):
            start_call(load_block, entry[0].stop + index * REQUEST_BYTES, 0.0)
        return entry

    def _record_miss(self, key: str, offset: int, size_bytes: int) -> bool:
        """Return whether the misses of `key` are sequential."""
        previous_offset = self._miss_offsets.pop(key, offset)
        self._miss_offsets[key] = offset
        if len(self._miss_offsets) > _MAX_OPEN_RANGE_COUNT:
            del self._miss_offsets[next(iter(self._miss_offsets))]
        return 0 < offset - previous_offset <= _SEQUENTIAL_SAMPLE_COUNT * size_bytes

    def _load_block(
        self, uri: str, version: tuple[int, str], key: str, offset: int, timeout_s: float
    ) -> None:
        """Cache the block that contains `offset`. The caller's own request reports any failure."""
        start = offset - offset % REQUEST_BYTES
        block = CachedRange(key, start, min(start + REQUEST_BYTES, version[0]), is_readahead=True)
        if offset >= block.stop or self._cache.has_range(block):
            return
        with (
            suppress(HeadraceError, OSError),
            self._cache.create_file(block.name, timeout_s) as cache_file,
        ):
            if not self._cache.has_range(block):
                with open_object(uri) as remote_file:
                    check_version(uri, version, remote_file)
                    _copy_block(remote_file, cache_file, start, block.stop, start)
                self._cache.publish_file(cache_file, block)


class CachedVersion:
    """A bucket's object, of which a worker's executors download each block only once."""

    can_prefetch = False

    def __init__(
        self, reader: CachedShardReader, etag: tuple[int, str], version: ObjectVersion
    ) -> None:
        self.uri, self.size_bytes, self.close = version.uri, version.size_bytes, version.close
        self._reader, self._etag, self._version = reader, etag, version

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        contents = self._reader.read_members(self.uri, self._etag, {"": (offset, size_bytes)})
        return contents[""] if contents else self._version.read_range(offset, size_bytes)


def _copy_block(
    remote_file: BinaryIO, cache_file: BinaryIO, start: int, stop: int, offset: int
) -> None:
    """Copy one request's bytes from `offset` to `cache_file`, whose content begins at `start`."""
    data = read_without_readahead(remote_file, offset, min(REQUEST_BYTES, stop - offset))
    _write_fully(cache_file, data, offset - start)


def _write_fully(file: BinaryIO, data: bytes, offset: int) -> None:
    view = memoryview(data)
    while view:
        size_bytes = os.pwrite(file.fileno(), view, offset)
        view, offset = view[size_bytes:], offset + size_bytes
