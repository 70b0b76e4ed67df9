"""Stacking large batches in memory that is already mapped. See journal/untuned-workloads.md."""

import math
import sys
import threading
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from headrace.units import MIB

# The allocator unmaps larger arrays, and faulting one in again costs ten times as much as the copy.
_MIN_REUSED_BYTES = 16 * MIB
# Two large columns, for the running call and the next one.
_MAX_BUFFER_COUNT = 4


class BufferPool:
    """Reuses the memory of an array once no stage holds a view of it. Any thread may call this."""

    def __init__(self) -> None:
        self._buffers: deque[np.ndarray] = deque(maxlen=_MAX_BUFFER_COUNT)
        self._lock = threading.Lock()
        # The rows of a full batch. A partial batch does not discard the buffers of a full one.
        self.full_row_count = 0

    def count_bytes(self) -> int:
        with self._lock:
            return sum(map(len, self._buffers))

    @contextmanager
    def freeze_references(self) -> Iterator[dict[int, int]]:
        """Yield the pool's reference counts by buffer id, which stay valid within the context."""
        with self._lock:
            yield dict.fromkeys(map(id, self._buffers), 1)

    def release_buffers(self) -> None:
        if self._buffers:
            with self._lock:
                self._buffers.clear()

    def find_array(
        self, shape: tuple[int, ...], dtype: np.dtype, headroom_factor: float = 1.0
    ) -> np.ndarray | None:
        """Return an uninitialized array, or None if one of this size is not worth reusing."""
        size_bytes = math.prod(shape) * dtype.itemsize
        full_bytes = max(size_bytes, self.full_row_count * math.prod(shape[1:]) * dtype.itemsize)
        if full_bytes < _MIN_REUSED_BYTES or dtype.kind not in "biufc":
            return None
        buffer = self._allocate_bytes(size_bytes, full_bytes, headroom_factor)
        return buffer.view(dtype).reshape(shape)

    def _allocate_bytes(
        self, size_bytes: int, full_bytes: int, headroom_factor: float
    ) -> np.ndarray:
        with self._lock:
            buffers = self._buffers
            # The deque and `getrefcount` each hold one reference, and so does every view.
            unused = [i for i in range(len(buffers)) if sys.getrefcount(buffers[i]) == 2]
            for index in unused:
                if size_bytes <= len(buffers[index]) < 2 * full_bytes:
                    return buffers[index][:size_bytes]
            for index in reversed(unused):
                del buffers[index]
            buffers.append(np.empty(int(size_bytes * headroom_factor), np.uint8))
            return buffers[-1][:size_bytes]
