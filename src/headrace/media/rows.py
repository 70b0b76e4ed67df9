"""What all decoders share: the "data" column, the `size` option and the optional libraries."""

import importlib.util
import io
from numbers import Integral
from typing import Any, BinaryIO, cast

from headrace.errors import ConfigurationError

Row = dict[str, Any]
Size = tuple[int, int]  # (height, width)


class _BufferReader(io.RawIOBase):
    """A seekable file over a buffer. `io.BytesIO` would copy anything other than `bytes`."""

    def __init__(self, view: memoryview) -> None:
        self._view = view
        self._offset = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        chunk = self._view[self._offset : self._offset + len(buffer)]
        buffer[: len(chunk)] = chunk
        self._offset += len(chunk)
        return len(chunk)

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._offset = max(0, offset + (0, self._offset, len(self._view))[whence])
        return self._offset


def split_row(row: Row) -> tuple[BinaryIO, Row]:
    """Return `row["data"]` as a seekable file, without a copy, and the other columns."""
    columns = dict(row)
    if "data" not in columns:
        raise ConfigurationError(
            f"a decoder reads the column 'data', but the row has only {list(row)}. "
            "Add .fetch() before the decoder."
        )
    data = columns.pop("data")
    if hasattr(data, "read"):
        return cast(BinaryIO, data), columns
    if isinstance(data, bytes):
        return io.BytesIO(data), columns
    return io.BufferedReader(_BufferReader(memoryview(data).cast("B"))), columns


def validate_size(size: Size | None) -> Size | None:
    """Return `size` as a tuple of `int`, or raise `ConfigurationError`."""
    candidate: object = size
    match candidate:
        case None:
            return None
        case (Integral() as height, Integral() as width) if min(int(height), int(width)) > 0:
            return int(height), int(width)
    raise ConfigurationError(f"size must be two positive integers (height, width), not {size!r}")


def require_library(module_name: str) -> None:
    """Raise `ConfigurationError` unless `module_name` is installed. It is not imported."""
    if importlib.util.find_spec(module_name) is None:
        raise ConfigurationError(
            f"decoding needs the module {module_name!r}, which is not installed. Install the "
            "extra 'headrace[media]' on the client and on every worker that decodes."
        )
