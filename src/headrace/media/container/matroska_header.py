"""The header of a Matroska file without its clusters, cues and attachments (RFC 9559, 5.1)."""

from typing import BinaryIO

from headrace.media.validation.declared_size import read_at
from headrace.media.validation.matroska_clusters import CLUSTER_ID, read_element_header

_SEGMENT_ID = 0x18538067
# The EBML header, the segment information and the tracks.
_COPIED_IDS = (0x1A45DFA3, 0x1549A966, 0x1654AE6B)
_UNKNOWN_SIZE = b"\xff"


def copy_matroska_header(file: BinaryIO) -> bytes:
    """Return a Matroska file that has the tracks of `file`, and an empty cluster."""
    offset, elements = 0, []
    while (header := read_element_header(file, offset)) and header.element_id != CLUSTER_ID:
        size_bytes = header.header_bytes + (header.body_bytes or 0)
        if header.element_id == _SEGMENT_ID:
            elements.append(_SEGMENT_ID.to_bytes(4) + _UNKNOWN_SIZE)
            size_bytes = header.header_bytes
        elif header.element_id in _COPIED_IDS:
            elements.append(read_at(file, offset, size_bytes))
        offset += size_bytes
    return b"".join(elements) + CLUSTER_ID.to_bytes(4) + _UNKNOWN_SIZE
