"""The elements of Matroska clusters (RFC 9559, 5.1.3). FFmpeg skips an unknown one in silence."""

from typing import BinaryIO, NamedTuple

from headrace.media.validation.declared_size import read_at

CLUSTER_ID, _BLOCK_GROUP_ID = 0x1F43B675, 0xA0
_OTHER_CHILD_IDS = {
    *(0xE7, 0x5854, 0xA7, 0xAB, 0xA3, 0xAF),  # Of a cluster.
    *(0xA1, 0xA2, 0x75A1, 0x9B, 0xFA, 0xFB, 0xFD, 0xA4, 0x75A2, 0x8E, 0xC8),  # Of a block group.
    *(0xEC, 0xBF),  # Padding, and a checksum.
}
_MAX_HEADER_BYTES = 12


class ElementHeader(NamedTuple):
    """`body_bytes` is None for an element of unknown size."""

    element_id: int
    id_bytes: int
    header_bytes: int
    body_bytes: int | None


def read_element_header(file: BinaryIO, offset: int) -> ElementHeader | None:
    """Return None at the end of `file`."""
    if not (head := read_at(file, offset, _MAX_HEADER_BYTES)):
        return None
    id_bytes = 9 - head[0].bit_length()
    length_bytes = 9 - int.from_bytes(head[id_bytes : id_bytes + 1]).bit_length()
    header_bytes, unknown_size = id_bytes + length_bytes, (1 << 7 * length_bytes) - 1
    body_bytes = int.from_bytes(head[id_bytes:header_bytes]) & unknown_size
    return ElementHeader(
        int.from_bytes(head[:id_bytes]),
        id_bytes,
        header_bytes,
        None if body_bytes == unknown_size else body_bytes,
    )


def find_invalid_element(file: BinaryIO, start: int, stop: int, last_offset: int) -> int | None:
    """Return the offset of an unknown element in the clusters from `start` to `stop`, if any.

    A cluster without a size may end anywhere after `last_offset`, that of the last packet.
    """
    offset = cluster_end = start
    while offset < stop and (header := read_element_header(file, offset)):
        element_id, id_bytes, header_bytes, body_bytes = header
        if element_id == CLUSTER_ID:
            cluster_end = last_offset if body_bytes is None else offset + header_bytes + body_bytes
        elif offset >= cluster_end or (id_bytes == 4 and cluster_end == last_offset):
            return None
        elif element_id in _OTHER_CHILD_IDS and body_bytes is not None:
            offset += body_bytes
        elif element_id != _BLOCK_GROUP_ID:
            return offset
        offset += header_bytes
    return None
