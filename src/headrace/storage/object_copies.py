"""Copies of whole remote objects in a worker's scratch directory, for files that are read twice.

Without a copy, as on another worker or after an eviction, a file reads from its store as before.
"""

import os
import weakref
from contextlib import suppress
from functools import partial
from typing import BinaryIO

from headrace.storage.range_cache import CachedRange, RangeCache, build_object_key
from headrace.storage.reader import (
    ObjectVersion,
    get_object_uri,
    get_pinned_etag,
    get_version,
    is_remote_file,
    iterate_ranges,
    wrap_version,
)
from headrace.units import MIB

_CHUNK_BYTES = 4 * MIB

_cache: RangeCache | None = None


def set_copy_cache(cache: RangeCache | None) -> None:
    """Let the stages of this process, which have no context, keep their copies in `cache`."""
    global _cache
    _cache = cache


def use_copy(file: BinaryIO, *, may_create: bool) -> bool:
    """Make a remote `file` read from the copy of its version, if there is one or room for one.

    Returns:
        Whether `file` reads from a copy.
    """
    if is_remote_file(file) and isinstance(get_version(file), _CopiedVersion):
        return True
    if _cache is None or not is_remote_file(file) or not (etag := get_pinned_etag(file)):
        return False
    whole_range = CachedRange(build_object_key(get_object_uri(file), etag), 0, etag[0])
    if may_create and not _cache.has_range(whole_range):
        # The disk is full, or another process is copying it. Stores raise other exceptions.
        with suppress(OSError):
            _download_object(_cache, file, whole_range)
    if entry := _cache.open_range(whole_range.key, 0):
        wrap_version(file, partial(_CopiedVersion, entry[1]))
    return entry is not None


def _download_object(cache: RangeCache, file: BinaryIO, whole_range: CachedRange) -> None:
    with cache.create_file(whole_range.name) as copy:
        if not cache.reserve_space(copy, whole_range.stop):
            return
        offsets = range(0, whole_range.stop, _CHUNK_BYTES)
        with open(copy.fileno(), "wb", closefd=False) as writer:
            writer.writelines(iterate_ranges(file, ((item, _CHUNK_BYTES) for item in offsets)))
        cache.publish_file(copy, whole_range)


class _CopiedVersion:
    can_prefetch = False

    def __init__(self, copy: BinaryIO, version: ObjectVersion) -> None:
        self.uri, self.size_bytes, self.close = version.uri, version.size_bytes, version.close
        self._copy = copy
        weakref.finalize(self, copy.close)

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        return os.pread(self._copy.fileno(), size_bytes, offset)
