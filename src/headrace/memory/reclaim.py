"""Dropping the resident pages of file mappings that are too large to reserve.

Only the process itself may do this without privileges. The pages stay in the page cache, modified
or not, and the next access maps them again. See journal/mapped-files.md.
"""

import _thread
import contextlib
import ctypes
import gc
import mmap
import os
import signal
import time
import weakref

from headrace.memory.ledger import compute_slack
from headrace.memory.mappings import compute_reservation_limit
from headrace.memory.procfs import read_file, read_mappings

# The supervisor sends this to a process that makes such a mapping. Other programs ignore it.
RECLAIM_SIGNAL = signal.SIGURG

_INTERVAL_S = 0.002


class PageReclaimer:
    """Runs a thread in each process that has received `RECLAIM_SIGNAL`.

    It acts on `mmap.mmap` objects, which numpy uses too. An address range would be unsafe: another
    thread could unmap it and allocate heap memory there, which MADV_DONTNEED would zero.
    """

    def __init__(self, budget_bytes: int) -> None:
        self._limit_bytes = compute_reservation_limit(budget_bytes)
        # The growth of the file-backed pages that causes a drop.
        self._step_bytes = compute_slack(budget_bytes) // 4
        self._started_pid: int | None = None
        self._mappings: weakref.WeakSet[mmap.mmap] = weakref.WeakSet()

    def install_handler(self) -> None:
        """Handle `RECLAIM_SIGNAL` in this process and those that it forks."""
        signal.signal(RECLAIM_SIGNAL, self._start_thread)
        signal.siginterrupt(RECLAIM_SIGNAL, False)

    def _start_thread(self, *_: object) -> None:
        if self._started_pid != os.getpid():
            self._started_pid = os.getpid()
            # `threading` takes locks, which the interrupted code may hold.
            _thread.start_new_thread(self._reclaim_forever, (_read_file_backed_bytes(),))

    def _reclaim_forever(self, baseline_bytes: int) -> None:
        while True:
            resident_bytes = _read_file_backed_bytes()
            baseline_bytes = min(baseline_bytes, resident_bytes)
            if resident_bytes > baseline_bytes + self._step_bytes:
                self._drop_pages()
                if _read_file_backed_bytes() > baseline_bytes + self._step_bytes:
                    # The pages belong to a new mapping, or to one that is not dropped.
                    self._find_mappings()
                    self._drop_pages()
                    baseline_bytes += self._step_bytes
            time.sleep(_INTERVAL_S)

    def _find_mappings(self) -> None:
        """Find shared mappings only: a private one would lose its modifications."""
        shared_addresses = {
            mapping.start
            for mapping in read_mappings(os.getpid())
            if mapping.permissions.endswith(b"s") and mapping.size_bytes > self._limit_bytes
        }
        for referrer in gc.get_referrers(mmap.mmap):
            if type(referrer) is mmap.mmap and _read_address(referrer) in shared_addresses:
                self._mappings.add(referrer)

    def _drop_pages(self) -> None:
        for mapping in self._mappings:
            with contextlib.suppress(ValueError, OSError):  # It is closed or locked.
                mapping.madvise(mmap.MADV_DONTNEED)


def _read_address(mapping: mmap.mmap) -> int | None:
    """Read the object's first field. Exporting its buffer would make a concurrent `close` fail."""
    return ctypes.c_void_p.from_address(id(mapping) + object.__basicsize__).value


def _read_file_backed_bytes() -> int:
    return int(read_file("/proc/self/statm").split()[2]) * mmap.PAGESIZE
