"""The memory that a supervisor shares with its executors: the arena, then the status cells."""

import logging
import mmap
import os

from headrace.libc import create_memfd
from headrace.memory.ledger import compute_arena_size
from headrace.protocol.status_cell import STATUS_CELL_BYTES

logger = logging.getLogger(__name__)

_STATUS_CELL_COUNT = 8192


class SharedMemory:
    """A sparse memfd. It has no name, so the kernel frees it when the worker's processes exit."""

    def __init__(self, budget_bytes: int) -> None:
        self._arena_bytes = compute_arena_size(budget_bytes)
        size_bytes = self._arena_bytes + _STATUS_CELL_COUNT * STATUS_CELL_BYTES
        self.fd = create_memfd("headrace-arena")
        os.ftruncate(self.fd, size_bytes)
        self._mapping = mmap.mmap(self.fd, size_bytes)
        self.view = memoryview(self._mapping)
        self.free_status_offsets = list(range(self._arena_bytes, size_bytes, STATUS_CELL_BYTES))
        self._can_release_pages = True
        try:
            self.release_arena()
        except OSError as error:  # gVisor
            self._can_release_pages = False
            logger.warning("memory that has held rows cannot be returned to the kernel: %s", error)

    def get_view(self, offset: int, size_bytes: int) -> memoryview:
        return self.view[offset : offset + size_bytes]

    def release_pages(self, offset: int, size_bytes: int) -> None:
        """Return pages to the kernel, if it can take them."""
        if self._can_release_pages:
            self._mapping.madvise(mmap.MADV_REMOVE, offset, size_bytes)

    def release_arena(self) -> None:
        self.release_pages(0, self._arena_bytes)
