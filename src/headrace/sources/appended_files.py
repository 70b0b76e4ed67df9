"""Reading a local text manifest to which another program is appending, for a watching job."""

import hashlib
import os
from collections.abc import Iterator
from typing import BinaryIO

from headrace.sources.fragments import SpooledFile
from headrace.sources.spool import Spool
from headrace.storage.backends.local import open_regular_file
from headrace.units import MIB


def open_changing_file(path: str) -> BinaryIO:
    """Unlike `open_object`, this lets a read succeed after the file has changed."""
    return open(open_regular_file(path)[0], "rb", buffering=0)


def copy_complete_lines(path: str, spool: Spool) -> tuple[SpooledFile, bool]:
    """Return the file up to its last line break, and whether that omits a line.

    Raises:
        ValueError: Those bytes have changed meanwhile, so the copy may mix two versions.
    """
    with open_changing_file(path) as file:
        size_bytes = file.seek(0, os.SEEK_END)
        stop = size_bytes if path.lower().endswith(".gz") else _find_line_end(file, size_bytes)
        copy = SpooledFile(spool, lambda target: target.writelines(_iterate_chunks(file, stop)))
        digest = hashlib.sha256()
        for chunk in _iterate_chunks(file, stop):
            digest.update(chunk)
        if digest.hexdigest() != copy.version or file.seek(0, os.SEEK_END) < stop:
            raise ValueError("it changed while it was being read")
    return copy, stop < size_bytes


def _find_line_end(file: BinaryIO, stop: int) -> int:
    """Return the offset after the last line break before `stop`, or else `stop`."""
    for start in reversed(range(0, stop, MIB)):
        file.seek(start)
        if (index := file.read(min(MIB, stop - start)).rfind(b"\n")) >= 0:
            return start + index + 1
    return stop


def _iterate_chunks(file: BinaryIO, stop: int) -> Iterator[bytes]:
    file.seek(0)
    return (file.read(min(MIB, stop - start)) for start in range(0, stop, MIB))
