"""The index of a NUT file, which is its last packet. FFmpeg takes later bytes for frames."""

import io
import re
from typing import BinaryIO

from headrace.media.container.files import search_file
from headrace.media.validation.declared_size import read_at
from headrace.units import KIB, MIB

NUT_SIGNATURE = b"nut/multimedia container\0"

# The start code, and the size of the rest in groups of 7 bits.
_INDEX_HEADER = re.compile(rb"NX\xddg/#\xe6N([\x80-\xff]{0,8}[\0-\x7f])")
# The start codes of a main header and of a sync point, which precedes a recording's first frame.
_RECORDING_PACKET = re.compile(rb"NMzV\x1f_\x04\xad|NK\xe4\xad\xee\xcaEi")
# A larger packet has a checksum after its size.
_MAX_UNCHECKED_BYTES, _CHECKSUM_BYTES = 4096, 4
# The index ends with its own size and a checksum.
_FOOTER_BYTES = 12
_MAX_HEADER_BYTES = 17


def measure_nut_trailer(file: BinaryIO) -> int:
    """Return the size of what follows the index of `file`, unless that is NUT too."""
    file_bytes = file.seek(0, io.SEEK_END)
    for offset in search_file(file, _INDEX_HEADER, _find_last_packet(file, file_bytes)):
        if not (header := _INDEX_HEADER.match(read_at(file, offset, _MAX_HEADER_BYTES))):
            continue
        body_bytes = sum((byte & 0x7F) << 7 * index for index, byte in enumerate(header[1][::-1]))
        size_bytes = (
            header.end() + body_bytes + _CHECKSUM_BYTES * (body_bytes > _MAX_UNCHECKED_BYTES)
        )
        if (end := offset + size_bytes) <= file_bytes:
            footer = read_at(file, end - _FOOTER_BYTES, _FOOTER_BYTES - _CHECKSUM_BYTES)
            if int.from_bytes(footer) == size_bytes:
                return file_bytes - end
    return 0


def _find_last_packet(file: BinaryIO, file_bytes: int) -> int:
    """Return the offset of the last main header or sync point, or 0."""
    for end in range(file_bytes, 0, -MIB):
        start = max(0, end - MIB)
        if matches := list(_RECORDING_PACKET.finditer(read_at(file, start, end - start + KIB))):
            return start + matches[-1].start()
    return 0
