"""The number of remote requests that one fetcher keeps open."""

import asyncio
import math
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from headrace.units import KIB

INITIAL_CONCURRENCY = 16
CONGESTED_CONCURRENCY = 4
MAXIMUM_CONCURRENCY = 512
_GROWTH_FACTOR = 6
# What an open request occupies even if its body is empty.
_CONNECTION_BYTES = 16 * KIB
# Headers that take this much longer than the fastest ones have waited in a queue.
_MAX_QUEUEING_DELAY_S = 1.0
# For this long after congestion, the window grows by a fraction of a slot per response.
_RECOVERY_S = 5.0
_RECOVERY_INCREMENT = 0.25


class RequestWindow:
    """Limits open requests to what the byte limit has room for, and the store can answer.

    A response that waits for its reservation holds a connection and a read buffer. A request
    acquires its slot before its bytes; the opposite order would deadlock.

    Starved workers submit more requests, which would only add to the load of a congested store.
    See journal/scaling.md.
    """

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._mean_size_bytes: float | None = None
        self._slots = asyncio.Semaphore(INITIAL_CONCURRENCY)
        self._slot_count = self._memory_limit = INITIAL_CONCURRENCY
        self._open_count = 0
        self._congestion_limit = self._min_latency_s = math.inf
        self._recovery_end_s = -math.inf

    def record_size(self, size_bytes: int) -> None:
        mean_bytes = self._mean_size_bytes or size_bytes
        self._mean_size_bytes = mean_bytes + (size_bytes - mean_bytes) / INITIAL_CONCURRENCY
        count = int(self._limit_bytes / max(self._mean_size_bytes, _CONNECTION_BYTES))
        self._memory_limit = min(max(count, INITIAL_CONCURRENCY), MAXIMUM_CONCURRENCY)

    def record_latency(self, latency_s: float, now_s: float) -> None:
        """Take the time until a response's headers, which is infinite for a failed request."""
        self._min_latency_s = min(self._min_latency_s, latency_s)
        if latency_s >= self._min_latency_s + _MAX_QUEUEING_DELAY_S:
            self._recovery_end_s = now_s + _RECOVERY_S
            limit = min(self._congestion_limit, self._open_count) - 1
        else:
            limit = max(INITIAL_CONCURRENCY, 2 * self._open_count)
            if now_s < self._recovery_end_s:
                limit = min(limit, self._congestion_limit + _RECOVERY_INCREMENT)
        self._congestion_limit = max(limit, CONGESTED_CONCURRENCY)

    @asynccontextmanager
    async def hold_slot(self) -> AsyncIterator[None]:
        await self._slots.acquire()
        while self._slot_count > self._target_count:  # Retire slots that were idle.
            self._slot_count -= 1
            await self._slots.acquire()
        self._open_count += 1
        try:
            yield
        finally:
            self._open_count -= 1
            self._slot_count -= 1
            # Small objects finish first, so one response may only add a few slots.
            for _ in range(min(self._target_count - self._slot_count, _GROWTH_FACTOR)):
                self._slot_count += 1
                self._slots.release()

    @property
    def _target_count(self) -> int:
        return int(min(self._memory_limit, self._congestion_limit))
