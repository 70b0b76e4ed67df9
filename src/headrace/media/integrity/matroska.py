"""The element structure and the cluster checksums of Matroska and WebM files (RFC 9559)."""

import zlib
from typing import BinaryIO, NamedTuple

from headrace.media.integrity.elements import (
    build_corruption_error,
    check_length,
    iterate_elements,
    read_at,
)

EBML_MAGIC = b"\x1a\x45\xdf\xa3"

_SEGMENT_ID = 0x18538067
_CLUSTER_ID = 0x1F43B675
_VALID_IDS = frozenset(
    (
        *(int.from_bytes(EBML_MAGIC), _SEGMENT_ID, _CLUSTER_ID),
        # SeekHead, Info, Tracks, Cues, Attachments, Chapters and Tags.
        *(0x114D9B74, 0x1549A966, 0x1654AE6B, 0x1C53BB6B, 0x1941A469, 0x1043A770, 0x1254C367),
        # Timestamp, SilentTracks, Position, PrevSize, SimpleBlock, BlockGroup, Void and CRC-32.
        *(0xE7, 0x5854, 0xA7, 0xAB, 0xA3, 0xA0, 0xEC, 0xBF),
    )
)
_CHECKSUM_HEADER = b"\xbf\x84"
_READ_BYTES = 1 << 18


class _Element(NamedTuple):
    element_id: int
    header_bytes: int
    # 0 for a segment or cluster of unknown size, as in live recordings.
    body_bytes: int


def check_matroska(file: BinaryIO, file_bytes: int) -> None:
    """Raise `MediaError` unless the segment is complete and consists of valid elements."""
    end_offset = _find_segment_end(file, file_bytes)
    check_length(file_bytes, end_offset)
    for offset, header in iterate_elements(file, end_offset, _get_distance_to_next):
        element_id, header_bytes, body_bytes = _parse_element(header)
        if element_id not in _VALID_IDS:
            raise build_corruption_error(offset, f"invalid element id {element_id:#x}")
        if element_id == _CLUSTER_ID and body_bytes:
            check_length(file_bytes, offset + header_bytes + body_bytes)
            _check_checksum(file, offset + header_bytes, body_bytes)


def _parse_element(header: bytes) -> _Element:
    """The id and the size are variable-length integers (RFC 8794, section 4)."""
    id_length = 9 - header[0].bit_length()
    size_length = 9 - int.from_bytes(header[id_length : id_length + 1]).bit_length()
    header_bytes = id_length + size_length
    unknown_size = (1 << 7 * size_length) - 1
    size_bytes = int.from_bytes(header[id_length:header_bytes]) & unknown_size
    body_bytes = 0 if size_bytes == unknown_size else size_bytes
    return _Element(int.from_bytes(header[:id_length]), header_bytes, body_bytes)


def _get_distance_to_next(header: bytes) -> int:
    """Continue with the children of a segment, and of a cluster that has no checksum."""
    element_id, header_bytes, body_bytes = _parse_element(header)
    has_checksum = header.startswith(_CHECKSUM_HEADER, header_bytes)
    if element_id == _SEGMENT_ID or (element_id == _CLUSTER_ID and not has_checksum):
        return header_bytes
    return header_bytes + body_bytes


def _find_segment_end(file: BinaryIO, file_bytes: int) -> int:
    for offset, header in iterate_elements(file, file_bytes, _get_distance_to_next):
        element_id, header_bytes, body_bytes = _parse_element(header)
        if element_id == _SEGMENT_ID and body_bytes:
            return offset + header_bytes + body_bytes
        if element_id == _SEGMENT_ID or element_id not in _VALID_IDS:
            break
    return file_bytes


def _check_checksum(file: BinaryIO, body_offset: int, body_bytes: int) -> None:
    """The optional first child of a cluster is the CRC-32 of the other children."""
    first_child = read_at(file, body_offset, 6)
    if not first_child.startswith(_CHECKSUM_HEADER):
        return
    checksum = 0
    for remaining_bytes in range(body_bytes - len(first_child), 0, -_READ_BYTES):
        checksum = zlib.crc32(file.read(min(remaining_bytes, _READ_BYTES)), checksum)
    if checksum != int.from_bytes(first_child[2:], "little"):
        raise build_corruption_error(body_offset, "the cluster has a wrong checksum")
