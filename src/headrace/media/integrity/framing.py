"""Detection of damage from the lengths and the markers of a container's elements.

Most FFmpeg demuxers treat an early end of the file as the end of the stream, and continue at the
next valid element after an invalid one. These checks run before any frame is decoded.
"""

import io
from typing import BinaryIO

from headrace.errors import MediaError
from headrace.media.integrity.asf import ASF_MAGIC, check_asf
from headrace.media.integrity.elements import (
    build_corruption_error,
    iterate_elements,
    read_at,
)
from headrace.media.integrity.gif import check_gif
from headrace.media.integrity.matroska import EBML_MAGIC, check_matroska
from headrace.media.integrity.mp4_boxes import FIRST_BOX_TYPES, check_mp4
from headrace.media.integrity.riff import check_chunks

_MXF_KEY_PREFIX = b"\x06\x0e\x2b\x34"
_FLV_AUDIO, _FLV_VIDEO, _FLV_SCRIPT = 8, 9, 18
_MAX_OGG_HEADER_BYTES = 27 + 255
_OGG_END_OF_STREAM = 4
_MPEG_START_CODE = b"\0\0\1"
_MPEG_END_CODE = b"\0\0\1\xb9"
_MPEG_PACK_CODE = b"\0\0\1\xba"
_VIDEO_CD_PADDING = bytes(20)


def check_framing(file: BinaryIO) -> None:
    """Raise `MediaError` if `file` is truncated or has an invalid element. Seeks to offset 0."""
    file_bytes = file.seek(0, io.SEEK_END)
    head = read_at(file, 0, 1024)
    if not head:
        raise MediaError("the file is empty")
    if head[4:8] in FIRST_BOX_TYPES:
        check_mp4(file, file_bytes)
    elif head.startswith(EBML_MAGIC):
        check_matroska(file, file_bytes)
    elif head.startswith((b"RIFF", b"FORM")):
        check_chunks(file, file_bytes)
    elif head.startswith(ASF_MAGIC):
        check_asf(file, file_bytes)
    elif head.startswith(_MXF_KEY_PREFIX):
        _check_mxf_footer(head, file_bytes)
    elif head.startswith(b"FLV"):
        _check_flv_tags(file, file_bytes)
    elif head.startswith(b"GIF8"):
        check_gif(file)
    elif head.startswith(b"OggS"):
        _check_ogg_pages(file, file_bytes)
    elif head.startswith(_MPEG_PACK_CODE):
        _check_program_stream(file, file_bytes)
    elif head.startswith(b"DKIF"):
        _check_ivf_frames(file, file_bytes)
    file.seek(0)


def _check_mxf_footer(head: bytes, file_bytes: int) -> None:
    """A partition pack is a 16-byte key, a BER length, 24 other bytes and the footer's offset."""
    value_offset = 17 + max(0, int.from_bytes(head[16:17]) - 0x80)
    if int.from_bytes(head[value_offset + 24 : value_offset + 32]) > file_bytes:
        raise MediaError(f"the file is truncated: it has {file_bytes} bytes and no footer")


def _parse_flv_tag(header: bytes) -> int:
    # The file header has 9 bytes and a tag header 11. A 4-byte size follows each element.
    return 13 if header.startswith(b"FLV") else 15 + int.from_bytes(header[1:4])


def _check_flv_tags(file: BinaryIO, file_bytes: int) -> None:
    """FFmpeg skips a tag of unknown type, and moves a tag of another codec to a new stream."""
    codec_ids: dict[int, int | bytes] = {}
    for offset, header in iterate_elements(file, file_bytes, _parse_flv_tag):
        tag_type, flags = header[0], int.from_bytes(header[11:12])
        if offset == 0 or tag_type == _FLV_SCRIPT:
            continue
        if tag_type not in (_FLV_AUDIO, _FLV_VIDEO):
            raise build_corruption_error(offset, f"invalid tag type {tag_type}")
        # Enhanced FLV sets the top bit of a video tag's flags, and names the codec after them.
        video_codec_id = header[12:16] if flags & 0x80 else flags & 0x0F
        codec_id = flags >> 4 if tag_type == _FLV_AUDIO else video_codec_id
        if any(header[1:4]) and codec_ids.setdefault(tag_type, codec_id) != codec_id:
            raise build_corruption_error(offset, "the codec changes")


def _parse_ogg_page(header: bytes) -> int | None:
    """A page has a 27-byte header that ends with the count of its segment sizes (RFC 3533)."""
    if len(header) < 27 or not header.startswith(b"OggS\0"):
        return None
    body_offset = 27 + header[26]
    return body_offset + sum(header[27:body_offset])


def _check_ogg_pages(file: BinaryIO, file_bytes: int) -> None:
    """Other data, such as an ID3 tag, may follow only the last page of every stream."""
    open_serial_numbers: set[bytes] = set()
    for offset, header in iterate_elements(
        file, file_bytes, _parse_ogg_page, _MAX_OGG_HEADER_BYTES
    ):
        if _parse_ogg_page(header):
            open_serial_numbers.add(header[14:18])
            if header[5] & _OGG_END_OF_STREAM:
                open_serial_numbers.remove(header[14:18])
        elif open_serial_numbers:
            raise build_corruption_error(offset, "invalid page header")
    if open_serial_numbers:
        raise MediaError(f"the file is truncated: its stream does not end at byte {file_bytes}")


def _parse_program_stream_packet(header: bytes) -> int | None:
    """Parse a pack header or a PES packet of an MPEG program stream (ISO/IEC 13818-1, 2.5.3)."""
    if header.startswith(_MPEG_PACK_CODE):
        is_mpeg2 = int.from_bytes(header[4:5]) & 0x40
        return 14 + (int.from_bytes(header[13:14]) & 7) if is_mpeg2 else 12
    if header.startswith(_MPEG_END_CODE):
        return len(_MPEG_END_CODE)
    if header.startswith(_MPEG_START_CODE):
        return 6 + int.from_bytes(header[4:6])
    if header.removeprefix(_VIDEO_CD_PADDING) in (b"", _MPEG_PACK_CODE, _MPEG_END_CODE):
        return len(_VIDEO_CD_PADDING)
    return None


def _check_program_stream(file: BinaryIO, file_bytes: int) -> None:
    """Other data may follow only the end code, which is optional."""
    has_ended = False
    for offset, header in iterate_elements(file, file_bytes, _parse_program_stream_packet):
        if not has_ended and not _parse_program_stream_packet(header):
            raise build_corruption_error(offset, "invalid start code")
        has_ended = header.startswith(_MPEG_END_CODE)


def _parse_ivf_frame(header: bytes) -> int:
    return 32 if header.startswith(b"DKIF") else 12 + int.from_bytes(header[:4], "little")


def _check_ivf_frames(file: BinaryIO, file_bytes: int) -> None:
    for offset, header in iterate_elements(file, file_bytes, _parse_ivf_frame):
        if not any(header[:4]):
            raise build_corruption_error(offset, "the frame is empty")
