"""Traversal of a file that is a sequence of elements, each of which declares its length."""

from collections.abc import Callable, Iterator
from typing import BinaryIO

from headrace.errors import MediaError

HEADER_BYTES = 24
_MAX_DISCARDED_BYTES = 1 << 20

# Maps the first bytes of an element to the distance to the next element, or to None if unknown.
ElementParser = Callable[[bytes], int | None]


def read_at(file: BinaryIO, offset: int, size_bytes: int) -> bytes:
    """Return up to `size_bytes` bytes of `file`, starting at `offset`."""
    if 0 <= (skipped_bytes := offset - file.tell()) <= _MAX_DISCARDED_BYTES:
        file.read(skipped_bytes)  # A seek would reset the readahead of a remote file.
    else:
        file.seek(offset)
    return file.read(size_bytes)


def iterate_elements(
    file: BinaryIO, end_offset: int, parse_element: ElementParser, header_bytes: int = HEADER_BYTES
) -> Iterator[tuple[int, bytes]]:
    """Yield each element's offset and first bytes, up to and including one of unknown length.

    Raises:
        MediaError: An element ends after `end_offset`.
    """
    offset = 0
    while offset < end_offset:
        header = read_at(file, offset, header_bytes)
        yield offset, header
        element_bytes = parse_element(header)
        if not element_bytes:
            return
        offset += element_bytes
    check_length(end_offset, declared_bytes=offset)


def check_length(file_bytes: int, declared_bytes: int) -> None:
    """Raise `MediaError` if `declared_bytes` exceeds `file_bytes`."""
    if declared_bytes > file_bytes:
        raise MediaError(
            f"the file is truncated: it has {file_bytes} bytes, "
            f"but declares at least {declared_bytes}"
        )


def build_corruption_error(offset: int, cause: str) -> MediaError:
    """Return the error for an invalid element at `offset`."""
    return MediaError(f"the file is corrupt at byte {offset}: {cause}")
