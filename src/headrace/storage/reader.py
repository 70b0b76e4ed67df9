"""A seekable, picklable file on top of range reads."""

import io
import os
from typing import Any, BinaryIO, Protocol, cast

from headrace.storage.uri import redact_text
from headrace.units import KIB, MIB

_MINIMUM_READAHEAD_BYTES = 64 * KIB
_MAXIMUM_READAHEAD_BYTES = 4 * MIB


class ObjectVersion(Protocol):
    """One version of an object. Implementations are picklable."""

    uri: str
    size_bytes: int

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        """Return exactly `size_bytes`, waiting through outages, or raise `StorageError`."""

    def close(self) -> None:
        """Release the descriptor or connection, if there is one."""


def open_version(version: ObjectVersion, offset: int = 0) -> BinaryIO:
    """Return a file that reads `version`, positioned at `offset`."""
    return cast(BinaryIO, _ObjectReader(_RangeReader(version, offset)))


class _RangeReader(io.RawIOBase):
    """Doubles the readahead while access is sequential, and resets it after a seek."""

    def __init__(self, version: ObjectVersion, offset: int) -> None:
        self.version = version
        self.name = redact_text(version.uri)
        self.mode = "rb"
        self._offset = offset
        self._buffer = memoryview(b"")
        self._buffer_offset = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        offset += (0, self._offset, self.version.size_bytes)[whence]
        if offset < 0:
            raise OSError(f"cannot seek to negative offset {offset} in {self.name}")
        self._offset = offset
        return offset

    def readinto(self, destination: Any) -> int:
        view = self._read_view(len(destination))
        destination[: len(view)] = view
        return len(view)

    def readall(self) -> bytes:
        output = io.BytesIO()
        while view := self._read_view(_MAXIMUM_READAHEAD_BYTES):
            output.write(view)
        return output.getvalue()

    def close(self) -> None:
        self._buffer = memoryview(b"")
        self.version.close()
        super().close()

    def _read_view(self, size_bytes: int) -> memoryview:
        remaining_bytes = self.version.size_bytes - self._offset
        if remaining_bytes <= 0:
            return memoryview(b"")
        start = self._offset - self._buffer_offset
        if not 0 <= start < len(self._buffer):
            readahead_bytes = 2 * start if start == len(self._buffer) else 0
            range_bytes = max(size_bytes, readahead_bytes, _MINIMUM_READAHEAD_BYTES)
            range_bytes = min(range_bytes, remaining_bytes, _MAXIMUM_READAHEAD_BYTES)
            self._buffer = memoryview(self.version.read_range(self._offset, range_bytes))
            self._buffer_offset, start = self._offset, 0
        view = self._buffer[start : start + size_bytes]
        self._offset += len(view)
        return view


class _ObjectReader(io.BufferedReader):
    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return open_version, (cast(_RangeReader, self.raw).version, self.tell())
