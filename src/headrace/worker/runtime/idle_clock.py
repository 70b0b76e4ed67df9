"""The time since a worker last had work, which the supervisors of a split worker share."""

import mmap
import os
import time

from headrace.libc import create_memfd

_SIZE_BYTES = 8


def create_idle_clock_fd() -> int:
    """Return a descriptor that several processes can pass to `IdleClock`."""
    fd = create_memfd("headrace-idle-clock")
    os.ftruncate(fd, _SIZE_BYTES)
    return fd


class IdleClock:
    """Starts at zero, and is private to this process if `shared_fd` is None."""

    def __init__(self, shared_fd: int | None) -> None:
        buffer = mmap.mmap(-1 if shared_fd is None else shared_fd, _SIZE_BYTES)
        # One aligned word, so that no process reads half of a write.
        self._last_work_ns = memoryview(buffer).cast("q")
        self.record_work()

    def record_work(self) -> None:
        self._last_work_ns[0] = time.monotonic_ns()

    def measure_idle_s(self) -> float:
        return (time.monotonic_ns() - self._last_work_ns[0]) / 1e9
