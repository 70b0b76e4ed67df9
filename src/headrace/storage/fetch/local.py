"""Fetching files: on the calling thread while reads are fast, on a thread pool when they block.

A handoff to a thread costs many times more than reading a small cached file, and no system call
tells in advance whether `open` will block. See journal/fetching.md.
"""

import os
import resource
import time
from collections import deque
from concurrent.futures import CancelledError

from headrace.errors import StorageError
from headrace.storage.backends.local import LocalVersion, open_regular_file, translate_os_error
from headrace.storage.failures import (
    ObjectNotFoundError,
    StoreUnavailableError,
    retry_while_unavailable,
)
from headrace.storage.fetch.deferred import DeferralLimits
from headrace.storage.fetch.queue import (
    ByteBudget,
    FetchedObject,
    FetchRequest,
    FetchResult,
    ResultQueue,
)
from headrace.storage.mounts import MountMonitor, has_siblings
from headrace.storage.threads import SmallStackPool
from headrace.units import MIB

_THREAD_COUNT = 32
_INLINE_BATCH_TIMEOUT_S = 0.02
_INLINE_BATCH_BYTES = 4 * MIB
# A read is slow if it exceeds this latency plus the time to copy its bytes from the page cache.
_SLOW_READ_LATENCY_S = 0.0002
_PAGE_CACHE_BYTES_PER_S = 1e9
# After a slow read the pool takes over for this multiple of its duration.
_POOL_PERIOD_FACTOR = 20
_MAXIMUM_POOL_PERIOD_S = 5.0


class LocalFetcher:
    """Reads the files of submitted requests, oldest first."""

    def __init__(
        self, budget: ByteBudget, limits: DeferralLimits, results: ResultQueue, mounts: MountMonitor
    ) -> None:
        self._limits = limits
        self._budget = budget
        self._results = results
        self._pending: deque[FetchRequest] = deque()
        self._pool = SmallStackPool(_THREAD_COUNT, "fetch-file")
        self._pooled_requests: set[FetchRequest] = set()
        self._pool_deadline_s = 0.0
        self._mounts = mounts

    def submit(self, request: FetchRequest) -> None:
        """Queue `request` for `read_pending`."""
        if not self._pending:
            self._results.notify_reader()
        self._pending.append(request)

    def read_pending(self) -> list[tuple[FetchRequest, FetchResult]]:
        """Return the files that were read inline. All other results go to the result queue."""
        finished = []
        # Inline reads resume once the pool is idle: contention for the GIL makes any read slow.
        if self._pending and not self._pooled_requests:
            finished = self._read_inline()
        if time.monotonic() < self._pool_deadline_s:
            while self._pending and len(self._pooled_requests) < 2 * _THREAD_COUNT:
                self._submit_to_pool(self._pending.popleft())
        elif self._pending and not self._pooled_requests:
            self._results.notify_reader()
        return finished

    def close(self) -> None:
        """Let the threads exit. Does not wait for one that is blocked on a mount."""
        self._pool.shutdown(wait=False, cancel_futures=True)

    def _read_inline(self) -> list[tuple[FetchRequest, FetchResult]]:
        finished: list[tuple[FetchRequest, FetchResult]] = []
        switch_count = _count_voluntary_switches()
        now_s = time.monotonic()
        deadline_s = now_s + _INLINE_BATCH_TIMEOUT_S
        free_bytes = _INLINE_BATCH_BYTES
        while self._pending and free_bytes > 0 and self._pool_deadline_s <= now_s < deadline_s:
            request = self._pending.popleft()
            try:
                finished.append((request, self._read_file(request, can_wait=False)))
            except (_BudgetExhaustedError, StoreUnavailableError):
                self._submit_to_pool(request)
                break
            except Exception as error:
                self._results.put(request, error)
            free_bytes -= request.reserved_bytes
            start_s, now_s = now_s, time.monotonic()
            latency_s = now_s - start_s - request.reserved_bytes / _PAGE_CACHE_BYTES_PER_S
            # A thread that was only preempted has made no voluntary context switch.
            if latency_s > _SLOW_READ_LATENCY_S and _count_voluntary_switches() > switch_count:
                period_s = min(_POOL_PERIOD_FACTOR * latency_s, _MAXIMUM_POOL_PERIOD_S)
                self._pool_deadline_s = now_s + period_s
        return finished

    def _submit_to_pool(self, request: FetchRequest) -> None:
        self._pooled_requests.add(request)
        self._pool.submit(self._read_in_pool, request)

    def _read_in_pool(self, request: FetchRequest) -> None:
        result: FetchResult
        try:
            result = retry_while_unavailable(lambda: self._read_file(request, can_wait=True))
        except Exception as error:
            result = error
        self._pooled_requests.remove(request)
        self._results.put(request, result)

    def _read_file(self, request: FetchRequest, *, can_wait: bool) -> FetchedObject:
        if request.is_cancelled:
            raise CancelledError
        try:
            descriptor, status = self._open_file(request.uri)
            try:
                self._mounts.record_read(request.uri, status.st_dev)
                deferred = self._limits.defer_object(request.uri, status.st_size, is_seekable=True)
                if deferred and deferred.is_file:
                    return deferred._replace(version=LocalVersion(request.uri, status))
                if deferred:
                    return deferred
                if can_wait:
                    if grant := self._budget.reserve(request, status.st_size):
                        grant.result()
                elif not self._budget.try_reserve(request, status.st_size):
                    raise _BudgetExhaustedError
                return _read_exactly(descriptor, status.st_size, request.uri)
            finally:
                os.close(descriptor)
        except OSError as error:
            self._budget.release([request])
            failure = translate_os_error(error, request.uri)
        if isinstance(failure, ObjectNotFoundError):
            failure.is_input_fault = has_siblings(request.uri)
        raise failure

    def _open_file(self, path: str) -> tuple[int, os.stat_result]:
        try:
            return open_regular_file(path)
        except FileNotFoundError:
            self._mounts.check_mounts()
            raise


class _BudgetExhaustedError(Exception):
    """An inline read would have to wait for its reservation."""


def _read_exactly(descriptor: int, size_bytes: int, path: str) -> bytearray:
    # The spare byte detects a file that has grown, without another system call.
    buffer = bytearray(size_bytes + 1)
    offset = read_bytes = os.readv(descriptor, [buffer])
    while read_bytes and offset < size_bytes:
        read_bytes = os.readv(descriptor, [memoryview(buffer)[offset:]])
        offset += read_bytes
    if offset != size_bytes:
        raise StorageError(f"cannot read {path}: its content differs from size_bytes={size_bytes}")
    buffer.pop()
    return buffer


def _count_voluntary_switches() -> int:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
