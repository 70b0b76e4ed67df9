"""The chunks of RIFF (WAV, AVI) and FORM (AIFF) files."""

import io
from collections import deque
from collections.abc import Iterator
from functools import partial
from typing import BinaryIO

from headrace.media.integrity.elements import build_corruption_error, iterate_elements, read_at


def check_chunks(file: BinaryIO, file_bytes: int) -> None:
    """Raise `MediaError` if a top-level chunk is truncated."""
    deque(_iterate_top_level_chunks(file, file_bytes), maxlen=0)


def measure_avi_stream(file: BinaryIO, stream_index: int) -> int:
    """Return the total size of the chunks of the stream `stream_index`, ignoring the index.

    Raises:
        MediaError: A chunk header in the movie data is invalid.
    """
    chunk_ids = [b"%02d%s" % (stream_index, suffix) for suffix in (b"dc", b"db", b"wb")]
    chunks = _iterate_movie_chunks(file)
    return sum(size_bytes for chunk_id, size_bytes in chunks if chunk_id in chunk_ids)


def _iterate_movie_chunks(file: BinaryIO) -> Iterator[tuple[bytes, int]]:
    for offset, header in _iterate_top_level_chunks(file, file.seek(0, io.SEEK_END)):
        if header[8:12] != b"movi":
            continue
        end_offset = offset + (_parse_chunk(header, b"RIFF") or 0)
        while offset + 8 <= end_offset:
            chunk_id, size_bytes = read_at(file, offset, 4), int.from_bytes(file.read(4), "little")
            if not chunk_id.replace(b"_", b"").isalnum() or offset + 8 + size_bytes > end_offset:
                raise build_corruption_error(offset, "invalid chunk header")
            yield chunk_id, size_bytes
            offset += 12 if chunk_id == b"LIST" else 8 + size_bytes + size_bytes % 2


def _iterate_top_level_chunks(file: BinaryIO, file_bytes: int) -> Iterator[tuple[int, bytes]]:
    return iterate_elements(file, file_bytes, partial(_parse_chunk, magic=read_at(file, 0, 4)))


def _parse_chunk(header: bytes, magic: bytes) -> int | None:
    """Parse a chunk of a RIFF (WAV, AVI) or FORM (AIFF) file."""
    if header.startswith(magic):
        return 12  # Writers often miscalculate the outer size, so only the children count.
    if len(header) < 8 or not header[:4].rstrip().isalnum() or header.startswith(b"TAG"):
        return None  # Padding or an appended ID3 tag.
    size_bytes = int.from_bytes(header[4:8], "little" if magic == b"RIFF" else "big")
    # A program that writes to a pipe declares 0, or about the largest signed or unsigned size.
    if size_bytes == 0 or 0x7FFF0000 <= size_bytes <= 0x80000000 or size_bytes >= 0xFFFF0000:
        return None
    # The padding byte after an odd number of sample bytes is often omitted.
    return 8 + size_bytes + (0 if header.startswith((b"data", b"SSND")) else size_bytes % 2)
