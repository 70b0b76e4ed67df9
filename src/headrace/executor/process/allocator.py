"""Allocator settings for loading stages and for running them. See journal/cpu-costs.md."""

import contextlib
import gc
import os
from collections.abc import Iterator

from headrace.libc import (
    MALLOC_THRESHOLD_VARIABLES,
    MMAP_THRESHOLD_BYTES,
    release_free_memory,
    set_malloc_thresholds,
)
from headrace.units import MIB

_UNREACHED_GC_THRESHOLD = 1 << 30
# The largest block that malloc keeps, as a share of the budget of one core. A model's heap
# keeps about eight such blocks, and with larger ones the supervisor would take it for a leak.
_RETAINED_BLOCK_SHARE = 1 / 32
_MAX_RETAINED_BLOCK_BYTES = 512 * MIB
# With larger frames, a gap in the heap could make an input oversized. A share of the budget.
_MAX_RETAINED_FRAME_SHARE = 1 / 8
# While memory is short, the gaps that smaller blocks leave stay within the ledger's slack.
_MIN_RETURNED_BLOCK_SHARE = 1 / 64


@contextlib.contextmanager
def postpone_full_collections() -> Iterator[None]:
    """They take a fifth of the time to import torch and transformers, and free almost nothing."""
    thresholds = gc.get_threshold()
    gc.set_threshold(*thresholds[:2], _UNREACHED_GC_THRESHOLD)
    yield
    if gc.get_threshold()[2] == _UNREACHED_GC_THRESHOLD:  # A stage may have set its own.
        gc.set_threshold(*gc.get_threshold()[:2], thresholds[2])


def retain_large_blocks(budget_bytes: int, min_bytes: int = MMAP_THRESHOLD_BYTES) -> None:
    """Let malloc reuse blocks of `min_bytes`, and larger ones if `budget_bytes` has room."""
    size_bytes = int(_RETAINED_BLOCK_SHARE * budget_bytes / len(os.sched_getaffinity(0)))
    _set_thresholds(max(min_bytes, min(size_bytes, _MAX_RETAINED_BLOCK_BYTES)))


def return_large_blocks(budget_bytes: int) -> None:
    """Make malloc unmap each large block when it is freed. A gap in the heap stays charged."""
    _set_thresholds(min(int(_MIN_RETURNED_BLOCK_SHARE * budget_bytes), MMAP_THRESHOLD_BYTES))


def _set_thresholds(size_bytes: int) -> None:
    if MALLOC_THRESHOLD_VARIABLES.items() <= os.environ.items():  # The user has set no others.
        set_malloc_thresholds(size_bytes)


class FrameRetention:
    """Lets malloc reuse blocks of the size of an input's frames, until that input ends.

    A decoder's frame and its copy then alternate between two blocks, without page faults.
    """

    def __init__(self, budget_bytes: int) -> None:
        self._budget_bytes = budget_bytes
        self._max_frame_bytes = _MAX_RETAINED_FRAME_SHARE * budget_bytes
        self._frame_bytes = MMAP_THRESHOLD_BYTES

    def record_array(self, size_bytes: int) -> None:
        if self._frame_bytes < size_bytes <= self._max_frame_bytes:
            self._frame_bytes = size_bytes
            retain_large_blocks(self._budget_bytes, size_bytes + MIB)

    def release_blocks(self) -> None:
        if self._frame_bytes > MMAP_THRESHOLD_BYTES:
            self._frame_bytes = MMAP_THRESHOLD_BYTES
            retain_large_blocks(self._budget_bytes)
            release_free_memory()
