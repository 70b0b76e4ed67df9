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
from queue import SimpleQueue

from headrace.libc import PR_SET_NAME, set_process_option
from headrace.memory.procfs import Mapping, read_file, read_mappings, read_thread_names
from headrace.units import MIB

# The supervisor sends this to a process that makes such a mapping. Other programs ignore it.
RECLAIM_SIGNAL = signal.SIGURG

_INTERVAL_S = 0.002
# The thread has this name only while it can drop every reclaimable mapping of its process.
_THREAD_NAME = b"page-reclaimer"


def is_reclaimable(mapping: Mapping, limit_bytes: int) -> bool:
    """Private mappings are not, because they would lose their modifications."""
    is_shared_file = mapping.permissions.endswith(b"s") and not mapping.is_shared_memory
    return is_shared_file and mapping.size_bytes > limit_bytes


def has_reclaimer(pid: int) -> bool:
    return _THREAD_NAME in read_thread_names(pid)


class PageReclaimer:
    """Drops pages of mappings above `limit_bytes`, in a thread that `RECLAIM_SIGNAL` starts.

    It acts on `mmap.mmap` objects, which numpy uses too. An address range would be unsafe: another
    thread could unmap it and allocate heap memory there, which MADV_DONTNEED would zero.
    """

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        # The growth of the file-backed pages that causes a drop: about 1/4 of the ledger's slack.
        self._step_bytes = 4 * MIB + limit_bytes // 256
        self._started_pid: int | None = None
        self._mappings: weakref.WeakSet[mmap.mmap] = weakref.WeakSet()

    def install_handler(self) -> None:
        """Handle `RECLAIM_SIGNAL` in this process and those that it forks."""
        signal.signal(RECLAIM_SIGNAL, self._start_thread)
        signal.siginterrupt(RECLAIM_SIGNAL, False)
        os.register_at_fork(after_in_child=self._restart_after_fork)

    def _restart_after_fork(self) -> None:
        if self._mappings:  # A child inherits the mappings, but not the thread.
            self._start_thread()

    def _start_thread(self, *_: object) -> None:
        if self._started_pid != os.getpid():
            self._started_pid = os.getpid()
            # `threading` takes global locks, which the interrupted code may hold.
            started: SimpleQueue[None] = SimpleQueue()
            _thread.start_new_thread(self._reclaim_forever, (started,))
            # Once the pages have filled the budget, the thread could not allocate its own memory.
            started.get()

    def _reclaim_forever(self, started: SimpleQueue[None]) -> None:
        try:
            self._find_mappings()
            baseline_bytes = _read_file_backed_bytes()
        finally:
            started.put(None)
        while True:
            time.sleep(_INTERVAL_S)
            resident_bytes = _read_file_backed_bytes()
            baseline_bytes = min(baseline_bytes, resident_bytes)
            if resident_bytes > baseline_bytes + self._step_bytes:
                self._drop_pages()
                if _read_file_backed_bytes() > baseline_bytes + self._step_bytes:
                    # The pages belong to a new mapping, or to one that is not dropped.
                    self._find_mappings()
                    self._drop_pages()
                    baseline_bytes += self._step_bytes

    def _find_mappings(self) -> None:
        objects = {_read_address(o): o for o in gc.get_referrers(mmap.mmap) if type(o) is mmap.mmap}
        mappings = read_mappings(os.getpid())
        addresses = {m.start for m in mappings if is_reclaimable(m, self._limit_bytes)}
        for address in addresses & objects.keys():
            if _read_address(objects[address]) == address:  # Another thread may have moved it.
                self._mappings.add(objects[address])
        set_process_option(PR_SET_NAME, _THREAD_NAME if addresses <= objects.keys() else b"python")

    def _drop_pages(self) -> None:
        for mapping in self._mappings:
            with contextlib.suppress(ValueError, OSError):  # It is closed or locked.
                mapping.madvise(mmap.MADV_DONTNEED)


def _read_address(mapping: mmap.mmap) -> int:
    """Read the object's first field. Exporting its buffer would make a concurrent `close` fail."""
    return ctypes.c_size_t.from_address(id(mapping) + object.__basicsize__).value


def _read_file_backed_bytes() -> int:
    return int(read_file("/proc/self/statm").split()[2]) * mmap.PAGESIZE
