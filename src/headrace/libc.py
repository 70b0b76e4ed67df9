"""Calls into the C library that the standard library does not wrap."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager

_MFD_CLOEXEC = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
PR_SET_PDEATHSIG = 1
PR_SET_NAME = 15
PR_SET_CHILD_SUBREAPER = 36
PR_SET_NO_NEW_PRIVS = 38
PR_SET_PTRACER = 0x59616D61

# malloc reuses a freed block up to this size without a system call or page faults.
MMAP_THRESHOLD_BYTES = 32 << 20
MALLOC_THRESHOLD_VARIABLES = {
    "MALLOC_MMAP_THRESHOLD_": str(MMAP_THRESHOLD_BYTES),
    "MALLOC_TRIM_THRESHOLD_": str(2 * MMAP_THRESHOLD_BYTES),
}

_LIBC = ctypes.CDLL(None, use_errno=True)

# What `set_malloc_thresholds` has last set, or 0.
_mmap_threshold_bytes = 0


def call_libc(name: str, *arguments: object) -> int:
    """Call the function `name`, passing integers as `long`. Raise `OSError` if it returns -1."""
    converted = [ctypes.c_long(value) if isinstance(value, int) else value for value in arguments]
    result: int = getattr(_LIBC, name)(*converted)
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def set_process_option(option: int, value: int | bytes) -> None:
    call_libc("prctl", option, value, 0, 0, 0)


def set_default_stack_size(size_bytes: int) -> None:
    """Set the stack size of new threads, native ones included, that do not choose their own."""
    attributes = (ctypes.c_long * 16)()  # Larger than pthread_attr_t on every architecture.
    call_libc("pthread_attr_init", attributes)
    call_libc("pthread_attr_setstacksize", attributes, size_bytes)
    call_libc("pthread_setattr_default_np", attributes)


def release_free_memory() -> None:
    """Return the free pages of the heap to the kernel. Only glibc keeps them."""
    if hasattr(_LIBC, "malloc_trim"):
        call_libc("malloc_trim", 0)


def set_malloc_thresholds(size_bytes: int) -> None:
    """Keep two freed blocks of `size_bytes`, unless the C library refuses that size."""
    global _mmap_threshold_bytes
    if hasattr(_LIBC, "mallopt") and call_libc("mallopt", _M_MMAP_THRESHOLD, size_bytes):
        call_libc("mallopt", _M_TRIM_THRESHOLD, 2 * size_bytes)
        _mmap_threshold_bytes = size_bytes


@contextmanager
def map_large_blocks(min_bytes: int) -> Iterator[None]:
    """Give each block of `min_bytes` a mapping, in which `realloc` grows it without leaving a gap.

    It does nothing unless `set_malloc_thresholds` has set a threshold that it can restore.
    """
    if _mmap_threshold_bytes <= min_bytes:
        yield
        return
    call_libc("mallopt", _M_MMAP_THRESHOLD, min_bytes)
    try:
        yield
    finally:
        call_libc("mallopt", _M_MMAP_THRESHOLD, _mmap_threshold_bytes)


def create_memfd(name: str) -> int:
    """Replace `os.memfd_create`, which Python builds for old C libraries, such as conda's, lack."""
    return call_libc("memfd_create", name.encode(), _MFD_CLOEXEC)
