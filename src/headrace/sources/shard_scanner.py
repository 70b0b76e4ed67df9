"""Runs a worker's scan tasks, and leaves the bytes of remote shards in its cache."""

import threading
from contextlib import suppress
from typing import BinaryIO, cast

from headrace.errors import ManifestError
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S
from headrace.protocol.messages.scan import (
    ScanFailure,
    ScanOutcome,
    ScanResult,
    ScanTask,
    compute_range_size,
    count_scan_slots,
)
from headrace.sources.cached_shards import DownloadingReader
from headrace.sources.listing import access_file
from headrace.sources.shards import OpenShard, ShardIndex, index_shard, needs_digest, pack_index
from headrace.sources.versions import is_local
from headrace.storage.failures import ObjectNotFoundError, StoreAccessError
from headrace.storage.range_cache import CachedRange, RangeCache, build_object_key
from headrace.storage.reader import can_prefetch
from headrace.storage.threads import SmallStackPool
from headrace.units import MIB

# A request holds two copies of its bytes, so all of them take 1/32 of the budget.
_BUDGET_PER_REQUEST_BYTES = 256 * MIB
_MAX_REQUEST_COUNT = 8
# A range ends at the first sample that starts in this last part of its bytes, or later.
_OVERLAP_DIVISOR = 64
# A range grows to this many times its size for its last sample, or for a digest. `load_sample`
# requests what lies beyond.
_MAX_RANGE_FACTOR = 4


def scan_whole_shard(task: ScanTask) -> ScanResult:
    """Return the only result of the shard of `task`, or raise `ManifestError`."""
    index = access_file(lambda _: index_shard(task), task.uri)
    return ScanResult(pack_index(index), len(index.references), index.object_version[0])


class ShardScanner:
    """Any number of threads may call `run_task`."""

    def __init__(self, cache: RangeCache, budget_bytes: int) -> None:
        self._cache = cache
        self._range_bytes = compute_range_size(budget_bytes)
        self._slot_count = count_scan_slots(budget_bytes)
        request_count = max(1, min(budget_bytes // _BUDGET_PER_REQUEST_BYTES, _MAX_REQUEST_COUNT))
        self._request_pool = SmallStackPool(request_count, "scan-request")
        self._lock = threading.Lock()
        # The unfinished shards by URI and version, oldest first. HTTP continues their responses.
        self._idle_shards: dict[tuple[str, tuple[int, str] | None], OpenShard] = {}

    def run_task(self, task: ScanTask, *, keeps_data: bool) -> ScanOutcome:
        """With `keeps_data`, download the range. Otherwise read only what its headers need."""
        causes: list[Exception] = []

        def scan_range(_: str) -> ScanResult:
            try:
                return self._scan_range(task, keeps_data and not is_local(task.uri))
            except Exception as error:
                causes.append(error)
                raise

        try:
            return access_file(scan_range, task.uri)
        except ManifestError as error:
            if isinstance(causes[-1], ManifestError | ValueError):
                return ScanFailure(str(error), is_permanent=True)
            return ScanFailure(str(error), outage_timeout_s=_get_outage_timeout(task, causes[-1]))

    def _scan_range(self, task: ScanTask, keeps_data: bool) -> ScanResult:
        with self._lock:
            shard = self._idle_shards.pop((task.uri, task.version), None)
        shard = shard or OpenShard(task.uri, task.version)
        stop = task.offset + self._range_bytes - self._range_bytes // _OVERLAP_DIVISOR
        result = None
        try:
            if keeps_data:
                with suppress(OSError):  # The scratch directory is full. Stores raise others.
                    result = self._read_through_cache(shard, task, stop)
            index, next_task = result = result or shard.read_index(task, stop)
        finally:
            self._release_shard(shard, is_finished=result is None or result[1] is None)
        size_bytes = (next_task.offset if next_task else shard.size_bytes) - task.offset
        return ScanResult(pack_index(index), len(index.references), size_bytes, next_task)

    def _read_through_cache(
        self, shard: OpenShard, task: ScanTask, stop: int
    ) -> tuple[ShardIndex, ScanTask | None]:
        key = build_object_key(task.uri, shard.version)
        max_stop = task.offset + _MAX_RANGE_FACTOR * self._range_bytes
        with self._cache.create_file() as cache_file:
            reader = DownloadingReader(
                shard.file,
                cache_file,
                self._request_pool if can_prefetch(shard.file) else None,
                start=task.offset,
                size_bytes=shard.size_bytes,
                max_stop=max_stop,
                lookahead_bytes=self._range_bytes // _OVERLAP_DIVISOR,
            )
            reader.copy_overlap(self._cache, key)
            is_whole = needs_digest(task, shard.version)
            with shard.detect_overwrite():
                reader.download_until(max_stop if is_whole else task.offset + self._range_bytes)
            result = shard.read_index(task, stop, cast(BinaryIO, reader))
            self._cache.publish_file(cache_file, CachedRange(key, task.offset, reader.stop))
        return result

    def _release_shard(self, shard: OpenShard, *, is_finished: bool) -> None:
        with self._lock:
            if is_finished or (shard.uri, shard.version) in self._idle_shards:
                shard.close()
                return
            self._idle_shards[shard.uri, shard.version] = shard
            if len(self._idle_shards) > self._slot_count:
                self._idle_shards.pop(next(iter(self._idle_shards))).close()


def _get_outage_timeout(task: ScanTask, error: Exception) -> float:
    if isinstance(error, ObjectNotFoundError):
        # A shard with a version has existed, so its directory may be unmounted.
        return OUTAGE_TIMEOUT_S if task.version else 0.0
    is_store_fault = isinstance(error, StoreAccessError | OSError)
    return OUTAGE_TIMEOUT_S if is_store_fault else MIN_OUTAGE_TIMEOUT_S
