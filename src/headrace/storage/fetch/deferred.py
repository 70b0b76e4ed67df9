"""Objects that the fetch stage leaves for the next stage to read."""

import os
import sys
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from headrace.storage.store import open_input


class DeferredObject(NamedTuple):
    """Unpickles as the content of `uri`, or as a seekable file.

    A fetched object is copied into the arena and out of it again. The stage that receives this
    reads the object straight into its own heap instead, or only the parts that it needs.
    """

    uri: str
    is_file: bool

    def __reduce__(self) -> tuple[Callable[[str], object], tuple[str]]:
        return open_input if self.is_file else _read_object, (self.uri,)


@dataclass(slots=True)
class DeferralLimits:
    """An object is deferred above `max_object_bytes`, and as a file from `min_file_bytes`."""

    max_object_bytes: int = sys.maxsize
    min_file_bytes: int | None = None

    def defer_object(
        self, uri: str, size_bytes: int, *, is_seekable: bool
    ) -> DeferredObject | None:
        is_too_large = size_bytes > self.max_object_bytes
        if self.min_file_bytes is None or not is_seekable:
            return DeferredObject(uri, False) if is_too_large else None
        is_deferred = is_too_large or size_bytes >= self.min_file_bytes
        return DeferredObject(uri, True) if is_deferred else None


def _read_object(uri: str) -> bytes:
    with open_input(uri) as file:
        size_bytes = file.seek(0, os.SEEK_END)
        file.seek(0)
        # Given a size, a buffered file allocates the result once and reads into it.
        return file.read(size_bytes)
