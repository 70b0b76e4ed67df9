"""The substitute for the allocation gate: noticing growth shortly after it has happened."""

import ctypes
import io
import os
import time

from headrace.libc import call_libc
from headrace.units import MIB

# A process tree that has grown by this much must be granted as much again to continue.
GROWTH_STEP_BYTES = MIB
_INTERVAL_NS = 20_000_000


class GrowthDetector:
    """A periodic timer, and the size of a process tree at the last time that it had grown."""

    def __init__(self) -> None:
        flags = os.O_NONBLOCK | os.O_CLOEXEC
        self._timer = io.FileIO(call_libc("timerfd_create", time.CLOCK_MONOTONIC, flags))
        # Expiry at multiples of the interval lets one wakeup serve all executors.
        schedule = (ctypes.c_long * 4)(0, _INTERVAL_NS, 0, _INTERVAL_NS)
        is_absolute = 1
        call_libc("timerfd_settime", self.fileno(), is_absolute, schedule, None)
        self._baseline_bytes = 0

    def fileno(self) -> int:
        """Return a descriptor that is readable when `detect_growth` is due."""
        return self._timer.fileno()

    def detect_growth(self, size_bytes: int) -> bool:
        self._timer.read(8)
        has_grown = size_bytes >= self._baseline_bytes + GROWTH_STEP_BYTES
        if has_grown or size_bytes < self._baseline_bytes:
            self._baseline_bytes = size_bytes
        return has_grown

    def close(self) -> None:
        self._timer.close()
