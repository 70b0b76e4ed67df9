"""Stacking large batches into memory that is already mapped. See journal/untuned-workloads.md."""

import sys
import threading
from collections import deque

import numpy as np

from headrace.batch.columns import Columns, concatenate_columns
from headrace.units import MIB

# The allocator unmaps larger arrays, and faulting one in again costs ten times as much as the copy.
_MIN_REUSED_BYTES = 30 * MIB
# With fewer rows, a retained buffer could make an input oversized that would otherwise fit.
_MIN_REUSED_ROWS = 8
# Two large columns, for the running call and the next one.
_MAX_BUFFER_COUNT = 4
# Successive batches differ in size by about one segment.
_HEADROOM_FACTOR = 9 / 8


class BatchStacker:
    """Reuses the memory of a batch once the stage holds no view of it. Any thread may call this."""

    def __init__(self) -> None:
        self._buffers: deque[np.ndarray] = deque(maxlen=_MAX_BUFFER_COUNT)
        self._lock = threading.Lock()

    def count_bytes(self) -> int:
        with self._lock:
            return sum(map(len, self._buffers))

    def release_buffers(self) -> None:
        with self._lock:
            self._buffers.clear()

    def stack_columns(self, parts: list[Columns], row_count: int) -> dict[str, np.ndarray]:
        targets = {}
        for name, column in parts[0].items() if row_count >= _MIN_REUSED_ROWS else ():
            size_bytes = row_count * column[:1].nbytes
            if size_bytes >= _MIN_REUSED_BYTES and column.dtype.kind in "biufc":
                values = self._allocate_bytes(size_bytes).view(np.result_type(column))
                targets[name] = values.reshape(row_count, *column.shape[1:])
        if not targets:
            self.release_buffers()
        return concatenate_columns(parts, targets)

    def _allocate_bytes(self, size_bytes: int) -> np.ndarray:
        with self._lock:
            buffers = self._buffers
            # The deque and `getrefcount` each hold one reference, and so does every view.
            unused = [i for i in range(len(buffers)) if sys.getrefcount(buffers[i]) == 2]
            for index in unused:
                if size_bytes <= len(buffers[index]) < 2 * size_bytes:
                    return buffers[index][:size_bytes]
            for index in reversed(unused):
                del buffers[index]
            buffers.append(np.empty(int(size_bytes * _HEADROOM_FACTOR), np.uint8))
            return buffers[-1][:size_bytes]
