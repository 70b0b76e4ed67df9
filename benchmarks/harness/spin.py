"""Consumes CPU time with the GIL released, as a native codec or model does."""

import functools
import hashlib
import time

_BLOCK = memoryview(bytes(4 << 20))


def spin_until(thread_time_deadline: float) -> None:
    """Compute until `time.thread_time()` reaches `thread_time_deadline`."""
    while (remaining_s := thread_time_deadline - time.thread_time()) > 0:
        hashlib.sha256(_BLOCK[: max(4096, int(0.8 * remaining_s * _measure_hash_rate()))])


@functools.cache
def _measure_hash_rate() -> float:
    """Return the bytes that SHA-256 processes per second of CPU time."""
    durations = []
    for _ in range(3):
        start = time.thread_time()
        hashlib.sha256(_BLOCK[:65536])
        durations.append(time.thread_time() - start)
    return 65536 / max(min(durations), 1e-5)
