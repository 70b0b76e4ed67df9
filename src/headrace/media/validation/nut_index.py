"""The index of a NUT file, which is its last packet. FFmpeg takes later bytes for frames."""

import io
import re
from typing import BinaryIO

from headrace.media.validation.declared_size import read_at
from headrace.units import MIB

NUT_SIGNATURE = b"nut/multimedia container\0"

# The start code, and the size of the rest in groups of 7 bits.
_INDEX_HEADER = re.compile(rb"NX\xddg/#\xe6N([\x80-\xff]{0,8}[\0-\x7f])")
# The start codes of a main header and of a sync point, which precedes a recording's first frame.
_LATER_PACKET = re.compile(rb"NMzV\x1f_\x04\xad|NK\xe4\xad\xee\xcaEi")
# A larger packet has a checksum after its size.
_MAX_UNCHECKED_BYTES, _CHECKSUM_BYTES = 4096, 4
# The index ends with its own size and a checksum.
_FOOTER_BYTES = 12
_SEARCH_BYTES = MIB


def measure_nut_trailer(file: BinaryIO) -> int:
    """Return the size of what follows an index near the end of `file`, unless that is NUT too."""
    file_bytes = file.seek(0, io.SEEK_END)
    tail = read_at(file, max(0, file_bytes - _SEARCH_BYTES), _SEARCH_BYTES)
    for header in _INDEX_HEADER.finditer(tail):
        body_bytes = sum((byte & 0x7F) << 7 * index for index, byte in enumerate(header[1][::-1]))
        end = header.end() + body_bytes + _CHECKSUM_BYTES * (body_bytes > _MAX_UNCHECKED_BYTES)
        index_bytes = int.from_bytes(tail[end - _FOOTER_BYTES : end - _CHECKSUM_BYTES])
        if index_bytes == end - header.start() and not _LATER_PACKET.search(tail, end):
            return max(0, len(tail) - end)
    return 0
