"""Objects that the fetch stage leaves for the next stage to read."""

import os
import sys
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, BinaryIO, NamedTuple, TypeVar

from headrace.storage.reader import ObjectVersion, is_object_file, open_version
from headrace.storage.store import open_input

_RowT = TypeVar("_RowT", bound=dict[str, Any])


class DeferredObject(NamedTuple):
    """Unpickles as the content of `uri`, or as a seekable file.

    A fetched object is copied into the arena and out of it again. The stage that receives this
    reads the object straight into its own heap instead, or only the parts that it needs.
    """

    uri: str
    is_file: bool
    # What the fetch has seen, which saves the receiver a request.
    version: ObjectVersion | None = None

    def __reduce__(self) -> tuple[Callable[[Any], object], tuple[object]]:
        if self.version:
            return open_version, (self.version,)
        return open_input if self.is_file else _read_object, (self.uri,)


@dataclass(slots=True)
class DeferralLimits:
    """An object is deferred above `max_object_bytes`, and as a file from `min_file_bytes`."""

    max_object_bytes: int = sys.maxsize
    min_file_bytes: int | None = None

    @property
    def opens_files(self) -> bool:
        """Whether every object becomes a file, so that a fetch needs only its headers."""
        return self.min_file_bytes == 0

    def defer_object(
        self, uri: str, size_bytes: int, *, is_seekable: bool, version: ObjectVersion | None = None
    ) -> DeferredObject | None:
        is_too_large = size_bytes > self.max_object_bytes
        if self.min_file_bytes is None or not is_seekable:
            return DeferredObject(uri, False) if is_too_large else None
        is_deferred = is_too_large or size_bytes >= self.min_file_bytes
        return DeferredObject(uri, True, version) if is_deferred else None


def download_data(row: _RowT) -> _RowT:
    """Replace a file that fetch has left for another branch of the job with its content."""
    if is_object_file(row.get("data")):
        row["data"] = _read_file(row["data"])
    return row


def _read_object(uri: str) -> bytes:
    return _read_file(open_input(uri))


def _read_file(file: BinaryIO) -> bytes:
    with file:
        size_bytes = file.seek(0, os.SEEK_END)
        file.seek(0)
        # Given a size, a buffered file allocates the result once and reads into it.
        return file.read(size_bytes)
