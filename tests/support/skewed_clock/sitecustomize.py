"""Offsets the clocks of every Python process that has this directory on PYTHONPATH.

The file that CLOCK_OFFSETS_PATH names holds two doubles, which may change at any time: the
offsets in seconds of the wall clock and of the monotonic clock.
"""

import mmap
import os
import time

with open(os.environ["CLOCK_OFFSETS_PATH"], "rb") as file:
    offsets_s = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)).cast("d")

time.time = lambda: time.clock_gettime(time.CLOCK_REALTIME) + offsets_s[0]
time.time_ns = lambda: int(time.time() * 1e9)
time.monotonic = lambda: time.clock_gettime(time.CLOCK_MONOTONIC) + offsets_s[1]
