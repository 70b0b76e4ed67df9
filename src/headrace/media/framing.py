"""Detection of truncated files from the lengths that their container declares.

Most FFmpeg demuxers treat an early end of the file as the end of the stream. These checks read
only element headers or the file's tail, and run before any frame is decoded.
"""

import io
from collections.abc import Callable
from typing import BinaryIO

from headrace.errors import MediaError

_HEADER_BYTES = 24
_MAX_OGG_PAGE_BYTES = 65307
_OGG_END_OF_STREAM = 4
_MP4_BOX_TYPES = (b"ftyp", b"moov", b"moof", b"mdat", b"wide", b"free", b"skip")
_EBML_MAGIC = b"\x1a\x45\xdf\xa3"
_EBML_SEGMENT_ID = b"\x18\x53\x80\x67"
_MXF_KEY_PREFIX = b"\x06\x0e\x2b\x34"
_ASF_HEADER_ID = b"\x30\x26\xb2\x75"
_ASF_DATA_ID = b"\x36\x26\xb2\x75"

# Maps the first bytes of an element to the distance to the next element, or to None if unknown.
_ElementParser = Callable[[bytes], int | None]


def check_framing(file: BinaryIO) -> None:
    """Raise `MediaError` if `file` ends before its container does. The offset is reset to 0."""
    file_bytes = file.seek(0, io.SEEK_END)
    head = _read_at(file, 0, 1024)
    if not head:
        raise MediaError("the file is empty")
    if head[4:8] in _MP4_BOX_TYPES:
        _check_elements(file, file_bytes, _parse_mp4_box)
    elif head.startswith(_EBML_MAGIC):
        _check_elements(file, file_bytes, _parse_ebml_element)
    elif head.startswith((b"RIFF", b"FORM")):
        _check_elements(file, file_bytes, lambda header: _parse_chunk(header, head[:4]))
    elif head.startswith(_ASF_HEADER_ID):
        _check_elements(file, file_bytes, _parse_asf_object)
    elif head.startswith(_MXF_KEY_PREFIX):
        _check_mxf_footer(head, file_bytes)
    elif head.startswith(b"FLV"):
        _check_elements(file, file_bytes, _parse_flv_tag)
    elif head.startswith(b"GIF8"):
        _check_gif_blocks(file)
    elif not _has_valid_ending(file, file_bytes, head):
        raise MediaError(f"the file is truncated: its stream does not end at byte {file_bytes}")
    file.seek(0)


def _read_at(file: BinaryIO, offset: int, size_bytes: int) -> bytes:
    file.seek(max(0, offset))
    return file.read(size_bytes)


def _check_elements(file: BinaryIO, file_bytes: int, parse_element: _ElementParser) -> None:
    offset = 0
    while offset < file_bytes:
        header = _read_at(file, offset, _HEADER_BYTES)
        element_bytes = parse_element(header)
        if not element_bytes:
            return
        offset += element_bytes
        if header.startswith(_EBML_SEGMENT_ID) and element_bytes > _HEADER_BYTES:
            break  # Bytes after a segment of known size are padding.
    if offset > file_bytes:
        raise MediaError(
            f"the file is truncated: it has {file_bytes} bytes, but declares at least {offset}"
        )


def _parse_mp4_box(header: bytes) -> int | None:
    # Some cameras append a proprietary trailer that is not a box.
    if header[4:8] not in (*_MP4_BOX_TYPES, b"uuid", b"meta", b"styp", b"sidx", b"emsg", b"prft"):
        return None
    size_bytes = int.from_bytes(header[:4])
    return int.from_bytes(header[8:16]) if size_bytes == 1 else size_bytes


def _parse_ebml_element(header: bytes) -> int | None:
    """The id and the size are variable-length integers (RFC 8794, section 4)."""
    id_length = 9 - header[0].bit_length()
    if id_length > 4:
        return None
    if len(header) <= id_length:
        return id_length + 1
    size_length = 9 - header[id_length].bit_length()
    header_length = id_length + size_length
    unknown_size = (1 << 7 * size_length) - 1
    size_bytes = int.from_bytes(header[id_length:header_length]) & unknown_size
    # Live recordings have segments and clusters of unknown size: continue with their children.
    return header_length + (0 if size_bytes == unknown_size else size_bytes)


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


def _parse_asf_object(header: bytes) -> int | None:
    if not header.startswith((_ASF_HEADER_ID, _ASF_DATA_ID)):
        return None
    return int.from_bytes(header[16:24], "little")


def _parse_flv_tag(header: bytes) -> int:
    # The file header has 9 bytes and a tag header 11. A 4-byte size follows each element.
    return 13 if header.startswith(b"FLV") else 15 + int.from_bytes(header[1:4])


def _check_mxf_footer(head: bytes, file_bytes: int) -> None:
    """A partition pack is a 16-byte key, a BER length, 24 other bytes and the footer's offset."""
    value_offset = 17 + max(0, int.from_bytes(head[16:17]) - 0x80)
    if int.from_bytes(head[value_offset + 24 : value_offset + 32]) > file_bytes:
        raise MediaError(f"the file is truncated: it has {file_bytes} bytes and no footer")


def _check_gif_blocks(file: BinaryIO) -> None:
    """Follow the chain of blocks to the trailer (GIF89a specification, appendix B)."""

    def read_byte(skipped_bytes: int = 0) -> int:
        data = file.read(skipped_bytes + 1)
        if len(data) <= skipped_bytes:
            raise MediaError(f"the file is truncated or corrupt: no trailer in {file.tell()} bytes")
        return data[-1]

    def get_palette_bytes(flags: int) -> int:
        return 6 << (flags & 7) if flags & 0x80 else 0

    file.seek(10)  # The flags of the screen descriptor, which has two more bytes.
    introducer = read_byte(get_palette_bytes(read_byte()) + 2)
    while introducer in b"!,":
        # Skip an extension's label, or an image's descriptor, palette and code size.
        read_byte(0 if introducer in b"!" else get_palette_bytes(read_byte(8)))
        block_bytes = read_byte()
        while block_bytes:
            block_bytes = read_byte(block_bytes)
        introducer = read_byte()
    if introducer not in b";":
        raise MediaError(f"the file is corrupt at byte {file.tell()}")


def _has_valid_ending(file: BinaryIO, file_bytes: int, head: bytes) -> bool:
    """Check the formats that declare no length. An unrecognized format counts as valid."""
    if head.startswith(b"OggS"):
        tail = _read_at(file, file_bytes - _MAX_OGG_PAGE_BYTES, _MAX_OGG_PAGE_BYTES)
        page = tail[tail.rfind(b"OggS\0") :]
        if len(page) < 27 or not page[5] & _OGG_END_OF_STREAM:
            return False
        body_offset = 27 + page[26]
        return len(page) >= body_offset + sum(page[27:body_offset])
    # MPEG-TS packets start with "G". M2TS puts a 4-byte timestamp before each.
    for sync_offset, packet_bytes in ((0, 188), (4, 192)):
        if head[sync_offset::packet_bytes].startswith(b"GGGGG"):
            return file_bytes % packet_bytes == 0
    return True
