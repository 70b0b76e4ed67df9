"""The state that the fetcher's threads share: byte reservations and finished requests."""

import heapq
import os
import threading
from collections import deque
from concurrent.futures import CancelledError, Future
from contextlib import suppress

from msgspec import Struct

from headrace.storage.fetch.deferred import DeferredObject

FetchedObject = bytearray | DeferredObject
FetchResult = FetchedObject | Exception


class FetchRequest(Struct, eq=False, gc=False):
    """One submitted URI. A lower `sequence` is older."""

    sequence: int
    key: int
    uri: str
    reserved_bytes: int = 0
    # What the next attempt reserves if the body has no announced length.
    size_hint_bytes: int = 0
    # The current attempt had to wait for its reservation.
    has_waited: bool = False
    is_cancelled: bool = False
    # Replaces the default after an attempt has exceeded that.
    socket_timeout_s: float | None = None


class ByteBudget:
    """Grants reservations oldest first. One that exceeds `limit_bytes` is granted alone.

    A request never waits while it holds bytes, so reservations cannot deadlock.
    """

    def __init__(self, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self._reserved_bytes = 0
        self._waiters: list[tuple[int, int, FetchRequest, Future[None]]] = []
        self._lock = threading.RLock()

    def try_reserve(self, request: FetchRequest, size_bytes: int) -> bool:
        """Add `size_bytes` to the reservation of `request` if that needs no wait."""
        with self._lock:
            is_oldest = not self._waiters or request.sequence < self._waiters[0][0]
            return is_oldest and self._try_charge(request, size_bytes)

    def reserve(self, request: FetchRequest, size_bytes: int) -> Future[None] | None:
        """Reserve `size_bytes` and return None, or return a future for the later grant.

        Raises:
            CancelledError: `request` is cancelled. The future may be cancelled too.
        """
        with self._lock:
            if request.is_cancelled:
                raise CancelledError
            if self.try_reserve(request, size_bytes):
                return None
            grant: Future[None] = Future()
            heapq.heappush(self._waiters, (request.sequence, size_bytes, request, grant))
            return grant

    def release(self, requests: list[FetchRequest]) -> None:
        """Release the reservations of `requests`."""
        with self._lock:
            for request in requests:
                self._reserved_bytes -= request.reserved_bytes
                request.reserved_bytes = 0
            self._grant_waiters()

    def cancel(self, request: FetchRequest) -> None:
        """End the wait of `request` and refuse later ones. Granted bytes stay reserved."""
        with self._lock:
            request.is_cancelled = True
            for index, (_, _, waiter, grant) in enumerate(self._waiters):
                if waiter is request:
                    del self._waiters[index]
                    heapq.heapify(self._waiters)
                    grant.cancel()
                    self._grant_waiters()
                    return

    def _grant_waiters(self) -> None:
        while self._waiters:
            _, size_bytes, request, grant = self._waiters[0]
            if not self._try_charge(request, size_bytes):
                return
            heapq.heappop(self._waiters)
            grant.set_result(None)

    def _try_charge(self, request: FetchRequest, size_bytes: int) -> bool:
        is_alone = self._reserved_bytes == request.reserved_bytes
        if not is_alone and self._reserved_bytes + size_bytes > self.limit_bytes:
            return False
        self._reserved_bytes += size_bytes
        request.reserved_bytes += size_bytes
        return True


class ResultQueue:
    """Finished requests, with a descriptor that is readable while there may be any."""

    def __init__(self) -> None:
        self.descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._results: deque[tuple[FetchRequest, FetchResult]] = deque()

    def __del__(self) -> None:
        # A thread that is blocked on a mount may outlive the fetcher and call `put`.
        os.close(self.descriptor)

    def put(self, request: FetchRequest, result: FetchResult) -> None:
        """Add a result, from any thread."""
        if isinstance(result, Exception):
            # Frames reference partial bodies, which must not outlive their reservations.
            result.__traceback__ = result.__context__ = None
        self._results.append((request, result))
        self.notify_reader()

    def notify_reader(self) -> None:
        """Make the descriptor readable."""
        os.eventfd_write(self.descriptor, 1)

    def drain(self) -> list[tuple[FetchRequest, FetchResult]]:
        """Reset the descriptor and return all results."""
        with suppress(BlockingIOError):
            os.eventfd_read(self.descriptor)
        return [self._results.popleft() for _ in range(len(self._results))]
