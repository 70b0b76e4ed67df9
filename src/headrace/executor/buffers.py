"""Copying large values into memory that is already mapped. See journal/untuned-workloads.md."""

import sys
import threading
from collections import deque

import numpy as np

from headrace.batch.columns import Columns, concatenate_columns
from headrace.units import MIB

# The allocator unmaps larger arrays, and faulting one in again costs ten times as much as the copy.
_MIN_REUSED_BYTES = 16 * MIB
# With fewer rows, a retained buffer could make an input oversized that would otherwise fit.
_MIN_REUSED_ROWS = 8
# Two large columns, for the running call and the next one.
_MAX_BUFFER_COUNT = 4
# Successive batches differ in size by about one segment.
_BATCH_HEADROOM_FACTOR = 9 / 8


class BufferPool:
    """Reuses the memory of an array once no stage holds a view of it. Any thread may call this."""

    def __init__(self) -> None:
        self._buffers: deque[np.ndarray] = deque(maxlen=_MAX_BUFFER_COUNT)
        self._lock = threading.Lock()

    def count_bytes(self) -> int:
        with self._lock:
            return sum(map(len, self._buffers))

    def release_buffers(self) -> None:
        if self._buffers:
            with self._lock:
                self._buffers.clear()

    def copy_array(self, array: np.ndarray) -> np.ndarray:
        if not _is_worth_reusing(array.nbytes, array.dtype):
            return array.copy()
        target = self._allocate_bytes(array.nbytes).view(array.dtype).reshape(array.shape)
        target[...] = array
        return target

    def stack_columns(self, chunks: list[Columns], row_count: int) -> dict[str, np.ndarray]:
        targets = {}
        for name, column in chunks[0].items() if row_count >= _MIN_REUSED_ROWS else ():
            size_bytes = row_count * column.nbytes // len(column)
            if _is_worth_reusing(size_bytes, column.dtype):
                buffer = self._allocate_bytes(size_bytes, _BATCH_HEADROOM_FACTOR)
                shape = (row_count, *column.shape[1:])
                targets[name] = buffer.view(np.result_type(column)).reshape(shape)
        if not targets:
            self.release_buffers()
        return concatenate_columns(chunks, targets)

    def _allocate_bytes(self, size_bytes: int, headroom_factor: float = 1.0) -> np.ndarray:
        with self._lock:
            buffers = self._buffers
            # The deque and `getrefcount` each hold one reference, and so does every view.
            unused = [i for i in range(len(buffers)) if sys.getrefcount(buffers[i]) == 2]
            for index in unused:
                if size_bytes <= len(buffers[index]) < 2 * size_bytes:
                    return buffers[index][:size_bytes]
            for index in reversed(unused):
                del buffers[index]
            buffers.append(np.empty(int(size_bytes * headroom_factor), np.uint8))
            return buffers[-1][:size_bytes]


def _is_worth_reusing(size_bytes: int, dtype: np.dtype) -> bool:
    return size_bytes >= _MIN_REUSED_BYTES and dtype.kind in "biufc"
