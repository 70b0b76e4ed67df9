"""Allocator settings for loading stages and for running them. See journal/cpu-costs.md."""

import contextlib
import gc
import os
from collections.abc import Iterator

from headrace.libc import MALLOC_THRESHOLD_VARIABLES, MMAP_THRESHOLD_BYTES, set_malloc_thresholds
from headrace.units import MIB

_UNREACHED_GC_THRESHOLD = 1 << 30
# The largest block that malloc keeps, as a share of the budget of one core. A model's heap
# keeps about eight such blocks, and with larger ones the supervisor would take it for a leak.
_RETAINED_BLOCK_SHARE = 1 / 32
_MAX_RETAINED_BLOCK_BYTES = 512 * MIB


@contextlib.contextmanager
def postpone_full_collections() -> Iterator[None]:
    """They take a fifth of the time to import torch and transformers, and free almost nothing."""
    thresholds = gc.get_threshold()
    gc.set_threshold(*thresholds[:2], _UNREACHED_GC_THRESHOLD)
    yield
    if gc.get_threshold()[2] == _UNREACHED_GC_THRESHOLD:  # A stage may have set its own.
        gc.set_threshold(*gc.get_threshold()[:2], thresholds[2])


def retain_large_blocks(budget_bytes: int) -> None:
    """Let malloc reuse large frames and activations, as far as `budget_bytes` has room for them."""
    size_bytes = int(_RETAINED_BLOCK_SHARE * budget_bytes / len(os.sched_getaffinity(0)))
    has_defaults = MALLOC_THRESHOLD_VARIABLES.items() <= os.environ.items()
    if has_defaults and size_bytes > MMAP_THRESHOLD_BYTES:
        set_malloc_thresholds(min(size_bytes, _MAX_RETAINED_BLOCK_BYTES))
