"""Concurrent reads of whole objects within a byte limit."""

from __future__ import annotations

import itertools
from typing import TYPE_CHECKING

from headrace.errors import ConfigurationError, StorageError
from headrace.storage.fetch.deferred import DeferralLimits
from headrace.storage.fetch.local import LocalFetcher
from headrace.storage.fetch.queue import ByteBudget, FetchRequest, FetchResult, ResultQueue
from headrace.storage.mounts import MountMonitor
from headrace.storage.uri import normalize_uri

if TYPE_CHECKING:
    from headrace.storage.fetch.remote import RemoteFetcher


class Fetcher:
    """Fetches paths, objects in buckets and URLs. All methods are called from one thread.

    Outages are retried internally. A result that is a `StoreAccessError` is the fault of the
    worker or the job; any other exception is the fault of that object.

    Args:
        limit_bytes: The bound on bodies that are being read, await `collect`, or were returned
            by the last `collect`. A larger object proceeds alone.
        limits: Which objects are not read, and have a `DeferredObject` as their result.
        mounts: Detects lost mounts. The default knows only the files that this object has read.
        timeout_s: How long a remote object may take while its store serves other objects.
    """

    def __init__(
        self,
        limit_bytes: int,
        limits: DeferralLimits | None = None,
        mounts: MountMonitor | None = None,
        timeout_s: float | None = None,
    ) -> None:
        self._timeout_s = timeout_s
        self._budget = ByteBudget(limit_bytes)
        self._limits = limits or DeferralLimits()
        self._results = ResultQueue()
        self._local = LocalFetcher(
            self._budget, self._limits, self._results, mounts or MountMonitor()
        )
        self._remote: RemoteFetcher | None = None
        self._sequences = itertools.count()
        self._requests: dict[int, FetchRequest] = {}
        self._collected_requests: list[FetchRequest] = []

    def fileno(self) -> int:
        """Return a descriptor that is readable when `collect` should be called."""
        return self._results.descriptor

    def submit(self, key: int, uri: str) -> None:
        """Queue a fetch of `uri`, replacing an unfinished one with the same `key`."""
        self.cancel(key)
        request = self._requests[key] = FetchRequest(next(self._sequences), key, uri)
        if not uri.startswith("/"):
            try:
                request.uri = normalize_uri(uri)
            except ConfigurationError as error:
                self._results.put(request, StorageError(str(error)))
                return
        if request.uri.startswith("/"):
            self._local.submit(request)
            return
        if self._remote is None:
            from headrace.storage.fetch.remote import RemoteFetcher

            self._remote = RemoteFetcher(self._budget, self._limits, self._results, self._timeout_s)
        self._remote.submit(request)

    def collect(self) -> list[tuple[int, FetchResult]]:
        """Release the bytes of the previous results and return new ones, possibly none."""
        self._budget.release(self._collected_requests)
        finished = self._results.drain() + self._local.read_pending()
        self._collected_requests = [request for request, _ in finished]
        if finished:
            # Other fetches may be waiting for these bytes, which only the next call releases.
            self._results.notify_reader()
        return [
            (self._requests.pop(request.key).key, result)
            for request, result in finished
            if not request.is_cancelled
        ]

    def cancel(self, key: int) -> None:
        """Abandon the fetch of `key`, if it is unfinished. No result follows."""
        request = self._requests.pop(key, None)
        if request is not None:
            self._budget.cancel(request)
            if self._remote is not None:
                self._remote.cancel(request)

    def close(self) -> None:
        """Cancel all fetches and stop the threads."""
        for key in list(self._requests):
            self.cancel(key)
        self._local.close()
        if self._remote is not None:
            self._remote.close()
