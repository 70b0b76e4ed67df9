"""An append-only scratch file that holds many independent extents."""

import io
import os
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any, BinaryIO, NamedTuple


class Extent(NamedTuple):
    """A range of bytes in a `Spool`."""

    offset: int
    size_bytes: int


class Spool:
    """A thread-safe scratch file. It is private and has no name, so a crash leaves nothing."""

    def __init__(self, scratch_directory: Path) -> None:
        scratch_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.directory = scratch_directory
        self._file: IO[bytes] = tempfile.TemporaryFile(dir=scratch_directory)  # noqa: SIM115
        self._lock = threading.Lock()

    def __getstate__(self) -> str:
        return f"/proc/{os.getpid()}/fd/{self._file.fileno()}"

    def __setstate__(self, path: str) -> None:
        self.directory = Path(os.readlink(path)).parent
        self._file = open(path, "rb")  # noqa: SIM115
        self._lock = threading.Lock()

    def append(self, write_content: Callable[[IO[bytes]], object]) -> Extent:
        """Call `write_content` with exclusive access to the end of the file."""
        with self._lock:
            offset = self._file.tell()
            write_content(self._file)
            self._file.flush()
            return Extent(offset, self._file.tell() - offset)

    def read_extent(self, extent: Extent) -> bytes:
        return os.pread(self._file.fileno(), extent.size_bytes, extent.offset)

    def open_extent(self, extent: Extent) -> BinaryIO:
        """Return a seekable file over `extent`, with an offset of its own."""
        return io.BufferedReader(_ExtentReader(self, extent))

    def close(self) -> None:
        self._file.close()


class _ExtentReader(io.RawIOBase):
    def __init__(self, spool: Spool, extent: Extent) -> None:
        self._spool = spool
        self._extent = extent
        self._offset = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._offset = max(0, (0, self._offset, self._extent.size_bytes)[whence] + offset)
        return self._offset

    def readinto(self, buffer: Any) -> int:
        size_bytes = max(0, min(len(buffer), self._extent.size_bytes - self._offset))
        data = self._spool.read_extent(Extent(self._extent.offset + self._offset, size_bytes))
        buffer[: len(data)] = data
        self._offset += len(data)
        return len(data)
