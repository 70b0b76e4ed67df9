"""The size that a file's header declares.

Most FFmpeg demuxers treat an early end of the file as the end of the stream, and recompute the
duration from what is there. Only headers are read here, so a remote file is not transferred.
"""

import io
import re
import struct
from collections.abc import Iterator
from typing import BinaryIO

from headrace.errors import MediaError
from headrace.media.container.files import open_view, search_file
from headrace.media.validation.asf_packets import has_invalid_packet

_HEAD_BYTES = 4096
_FIRST_BOX_TYPES = (b"ftyp", b"styp", b"moov", b"mdat", b"wide", b"free", b"skip")
_BOX_TYPE = re.compile(rb"[\w \xa9]{4}")
_FRAGMENT_SEARCH_BYTES = 1 << 24
_MATROSKA_SEGMENT_ID = b"\x18\x53\x80\x67"
EBML_ID = b"\x1a\x45\xdf\xa3"
MATROSKA_HEADER = re.compile(EBML_ID + rb".{0,64}?(?:matroska|webm)", re.DOTALL)
_MXF_KEY_PREFIX = b"\x06\x0e\x2b\x34"
_ID3_HEADER = re.compile(rb"ID3[^\xff]{2}.[\0-\x7f]{4}", re.DOTALL)
_ID3_HAS_FOOTER = 0x10
_AVI_HAS_INDEX = 0x10
ASF_SIGNATURE = b"\x30\x26\xb2\x75"
_ASF_DATA_HEADER_BYTES = 50
_FLV_SIZE_PROPERTY = re.compile(rb"\0\x08filesize\0(.{8})", re.DOTALL)
_LATER_FLAC_FRAME = re.compile(rb"\xff[\xf8\xf9]..[^\0]", re.DOTALL)
_GIF_EXTENSION, _GIF_IMAGE, _GIF_TRAILER = b"!", b",", b";"


def read_declared_size(file: BinaryIO, file_bytes: int) -> int | None:
    """Return the least size of the complete file, or None if it is a recording of no stated length.

    Raises:
        MediaError: The structure that declares the size is invalid.
    """
    if tag_bytes := measure_id3_tags(file):
        size_bytes = read_declared_size(open_view(file, tag_bytes), max(0, file_bytes - tag_bytes))
        return None if size_bytes is None else tag_bytes + size_bytes
    head = read_at(file, 0, _HEAD_BYTES)
    if head[4:8] in _FIRST_BOX_TYPES:
        return Mp4SizeReader(file, file_bytes).read_size()
    if head.startswith(EBML_ID):
        return _parse_matroska_size(head)
    if head.startswith(_MXF_KEY_PREFIX):
        return _read_mxf_size(file, head)
    if head.startswith(ASF_SIGNATURE):
        return _read_asf_size(file, file_bytes)
    match head[:4]:
        case b"RIFF" | b"RIFX" | b"FORM":
            return _read_riff_size(file, head, file_bytes)
        case b"RF64" | b"BW64":
            return int.from_bytes(head[20:28], "little") or None
        case b"riff":  # Wave64 has -1 if it was written to a pipe.
            size_bytes = int.from_bytes(head[16:24], "little", signed=True)
            return size_bytes if size_bytes > 0 else None
        case b"FLV\1" if found := _FLV_SIZE_PROPERTY.search(head):
            (size,) = struct.unpack(">d", found[1])
            return int(size) if 0 < size < 2**63 else None
        case b"caff":
            return _read_caf_size(file, file_bytes)
        case b"DKIF":  # IVF is written by encoders, not by recorders.
            return 0
        case b"GIF8":
            return _read_gif_size(file)
    return None


def measure_id3_tags(file: BinaryIO) -> int:
    """Return the size of the ID3v2 tags at the start of `file`, which FFmpeg skips."""
    offset = 0
    while _ID3_HEADER.fullmatch(header := read_at(file, offset, 10)):
        body_bytes = sum(byte << 7 * index for index, byte in enumerate(reversed(header[6:])))
        offset += (20 if header[5] & _ID3_HAS_FOOTER else 10) + body_bytes
    return offset


def list_matroska_ends(file: BinaryIO) -> list[int]:
    """Return the end offset of each of the Matroska files that are concatenated in `file`."""
    offsets = [0]
    while (head := read_at(file, offsets[-1], _HEAD_BYTES)).startswith(EBML_ID):
        if size_bytes := _parse_matroska_size(head):
            offsets.append(offsets[-1] + size_bytes)
        else:  # A live recording ends at the next header.
            header_offsets = search_file(file, MATROSKA_HEADER, offsets[-1] + 1)
            return [*offsets[1:], *header_offsets, file.seek(0, io.SEEK_END)]
    return offsets[1:]


def find_invalid_mxf_offset(file: BinaryIO, end_offset: int) -> int | None:
    """Follow the elements of an MXF file, and return the offset of the first without a key."""
    offset = 0
    while offset < end_offset:
        header = read_at(file, offset, 32)
        if not header.startswith(_MXF_KEY_PREFIX):
            return offset
        offset += sum(_parse_mxf_header(header))
    return None


def is_flac_excerpt(file: BinaryIO) -> bool:
    """Return whether `file` starts after frame 0, so that its header describes a longer file."""
    if read_at(file, offset := measure_id3_tags(file), 4) != b"fLaC":
        return False
    offset, header = offset + 4, b"\0"
    while header and not header[0] & 0x80:  # The flag of the last metadata block.
        header = read_at(file, offset, 4)
        offset += 4 + int.from_bytes(header[1:])
    return _LATER_FLAC_FRAME.match(read_at(file, offset, 5)) is not None


def read_at(file: BinaryIO, offset: int, size_bytes: int) -> bytes:
    """Return up to `size_bytes` bytes of `file`, starting at `offset`."""
    file.seek(offset)
    return file.read(size_bytes)


def iterate_boxes(file: BinaryIO, offset: int, end_offset: int) -> Iterator[tuple[bytes, int, int]]:
    """Yield the type, the body's offset and the end offset of consecutive valid MP4 boxes."""
    while offset + 8 <= end_offset:
        header = read_at(file, offset, 16)
        size_bytes, header_bytes = int.from_bytes(header[:4]) or end_offset - offset, 8
        if size_bytes == 1:
            size_bytes, header_bytes = int.from_bytes(header[8:]), 16
        if size_bytes < header_bytes or not _BOX_TYPE.match(header, 4):
            return
        yield header[4:8], offset + header_bytes, offset + size_bytes
        offset += size_bytes


class Mp4SizeReader:
    """Checks the top-level boxes in order. An invalid one ends that, and `read_size` reports it.

    Movie fragments have a stated length only with a segment index or a movie extends header.

    Attributes:
        sample_bytes: The size of the data in the checked `mdat` boxes.
    """

    def __init__(self, file: BinaryIO, file_bytes: int) -> None:
        self._file, self._file_bytes = file, file_bytes
        self._boxes = iterate_boxes(file, 0, file_bytes)
        self._declared_bytes = self._end_offset = self._indexed_bytes = 0
        self._is_fragmented = self._has_stated_length = False
        self._error: MediaError | None = None
        self._last_type = b""
        self._is_in_later_header = self._has_skipped_samples = False
        self.sample_bytes = 0

    def announces_size(self) -> bool:
        """Return whether the boxes before the first samples state the length of the fragments."""
        while (box_type := self._check_next_box()) and box_type not in (b"moof", b"mdat"):
            pass
        return self._has_stated_length or self._indexed_bytes > 0

    def fills_file(self) -> bool:
        """Return whether the checked boxes end with the file, and not with a `moof` box."""
        return self._end_offset == self._file_bytes and self._last_type != b"moof"

    def check_boxes(self, offset: int) -> None:
        """Check the boxes that start at or before `offset`."""
        while self._end_offset <= offset and self._check_next_box():
            pass

    def read_size(self) -> int | None:
        """Check the remaining boxes, and return the result of `read_declared_size`."""
        file, file_bytes = self._file, self._file_bytes
        self.check_boxes(file_bytes)
        if self._error:
            raise self._error
        end_offset, declared_bytes = self._end_offset, self._declared_bytes
        if end_offset < self._indexed_bytes <= file_bytes:
            raise MediaError(
                f"the file is corrupt at byte {end_offset}: an indexed fragment is missing"
            )
        if self._indexed_bytes:
            return self._indexed_bytes
        if not self._is_fragmented:
            return declared_bytes
        # FFmpeg takes an invalid box for the end of the file.
        rest = read_at(file, min(end_offset + 8, file_bytes), _FRAGMENT_SEARCH_BYTES)
        if b"moof" in rest or b"mfro" in rest:
            raise MediaError(f"the file is corrupt at byte {end_offset}: invalid box header")
        return declared_bytes if self._has_stated_length or declared_bytes > file_bytes else None

    def _check_next_box(self) -> bytes | None:
        """Return the type of the box, or None after the last valid one."""
        if self._error or not (box := next(self._boxes, None)):
            return None
        file, file_bytes, (box_type, offset, end_offset) = self._file, self._file_bytes, box
        self._end_offset, self._last_type = end_offset, box_type
        self.sample_bytes += end_offset - offset if box_type == b"mdat" else 0
        is_declared = self._has_stated_length or not self._is_fragmented
        if box_type in (b"moov", b"mdat", b"moof") and is_declared:
            self._declared_bytes = max(self._declared_bytes, end_offset)
        self._check_later_recording(box_type, offset)
        if box_type == b"moov":
            for child_type, *child_range in iterate_boxes(
                file, offset, min(end_offset, file_bytes)
            ):
                if child_type == b"mvex":
                    self._is_fragmented = True
                    self._has_stated_length = _has_fragment_duration(file, *child_range)
        elif box_type == b"moof" and end_offset <= file_bytes:
            if (invalid_offset := _find_invalid_box(file, offset, end_offset)) is not None:
                self._error = MediaError(
                    f"the file is corrupt at byte {invalid_offset}: invalid movie fragment"
                )
        elif box_type == b"sidx" and end_offset <= file_bytes:
            references = read_at(file, offset, end_offset - offset)
            references = references[32 if references.startswith(b"\1") else 24 :]
            sizes = struct.iter_unpack(">I8x", references[: len(references) // 12 * 12])
            if len(references) > 12:  # A live stream has one index of one entry per fragment.
                segment_bytes = sum(size & 0x7FFFFFFF for (size,) in sizes)
                self._indexed_bytes = max(self._indexed_bytes, end_offset + segment_bytes)
        return box_type

    def _check_later_recording(self, box_type: bytes, offset: int) -> None:
        """FFmpeg reads the fragments of a concatenated file, but not the samples of its `moov`."""
        if box_type == b"moov" and self._is_fragmented:
            self._is_in_later_header = not (self._has_stated_length or self._indexed_bytes)
        elif box_type == b"mdat":
            self._has_skipped_samples |= self._is_in_later_header
        elif box_type == b"moof":
            self._is_in_later_header = False
            if self._has_skipped_samples:
                self._error = MediaError(
                    f"the file is corrupt: FFmpeg skips the samples of a later recording before "
                    f"byte {offset}"
                )


def _find_invalid_box(file: BinaryIO, offset: int, end_offset: int) -> int | None:
    """Return the start of a range that valid boxes do not fill. FFmpeg skips its samples."""
    tracks = [box[1:] for box in iterate_boxes(file, offset, end_offset) if box[0] == b"traf"]
    for start, end in [(offset, end_offset), *tracks]:
        if max((box[2] for box in iterate_boxes(file, start, end)), default=start) != end:
            return start
    return None


def _has_fragment_duration(file: BinaryIO, offset: int, end_offset: int) -> bool:
    return any(
        box_type == b"mehd" and any(read_at(file, start + 4, min(8, end - start - 4)))
        for box_type, start, end in iterate_boxes(file, offset, end_offset)
        if end - start > 4
    )


def _parse_matroska_size(head: bytes) -> int | None:
    """The segment's size is a variable-length integer, with all bits set if it is unknown."""
    _, _, rest = head.partition(_MATROSKA_SEGMENT_ID)
    length = 9 - int.from_bytes(rest[:1]).bit_length()
    unknown_size = (1 << 7 * length) - 1
    size_bytes = int.from_bytes(rest[:length]) & unknown_size
    return None if size_bytes in (0, unknown_size) else len(head) - len(rest) + length + size_bytes


def _read_mxf_size(file: BinaryIO, head: bytes) -> int | None:
    """The header partition has the offset of the footer after 24 bytes."""
    offset = _parse_mxf_header(head)[0] + 24
    footer_offset = int.from_bytes(head[offset : offset + 8])
    is_within_file = 0 < footer_offset < file.seek(0, io.SEEK_END)
    if is_within_file and not _MXF_KEY_PREFIX.startswith(read_at(file, footer_offset, 4)):
        raise MediaError(f"the file is corrupt at byte {footer_offset}: its footer is missing")
    return footer_offset or None


def _parse_mxf_header(header: bytes) -> tuple[int, int]:
    """Return the sizes of an element's header, a 16-byte key and a BER length, and of its value."""
    length_bytes = max(0, int.from_bytes(header[16:17]) - 0x80)
    return 17 + length_bytes, int.from_bytes(header[17 : 17 + length_bytes] or header[16:17])


def _read_riff_size(file: BinaryIO, head: bytes, file_bytes: int) -> int | None:
    """Return the end of the last chunk of samples or frames in a WAV, AIFF or AVI file."""
    offset, declared_bytes, magic, is_first_list = 0, None, head[:4], True
    while len(header := read_at(file, offset, 12)) >= 8 and header[:4].rstrip().isalnum():
        if header.startswith(magic):
            offset += 12  # Writers often miscalculate the outer size, so only the children count.
            continue
        size_bytes = int.from_bytes(header[4:8], "little" if magic == b"RIFF" else "big")
        is_audio = header.startswith((b"data", b"SSND"))
        if is_audio or header[8:] == b"movi":
            # A program that writes to a pipe declares 0, or about the largest possible size.
            if not size_bytes or 0x7F000000 <= size_bytes <= 0x80000000 or size_bytes >= 0xFFFF0000:
                return None
            declared_bytes = offset + 8 + size_bytes
            if not is_audio and declared_bytes <= file_bytes:
                has_index = head[24:28] == b"avih" and bool(head[44] & _AVI_HAS_INDEX)
                _check_avi_chunks(file, offset, declared_bytes, has_index and is_first_list)
                is_first_list = False
        if is_audio:
            break
        offset += 8 + size_bytes + size_bytes % 2
    return declared_bytes


def _check_avi_chunks(file: BinaryIO, offset: int, end_offset: int, has_index: bool) -> None:
    """Raise if zeros have replaced the end of a list of frames. FFmpeg skips them in silence."""
    following = read_at(file, end_offset + end_offset % 2, 4)
    if following == b"idx1" or any(read_at(file, end_offset - 8, 8)):
        return
    if has_index and following == bytes(4):
        raise MediaError(f"the file is corrupt at byte {end_offset}: its index is missing")
    while offset + 8 <= end_offset:
        header = read_at(file, offset, 8)
        if not any(header[:4]):
            raise MediaError(f"the file is corrupt at byte {offset}: a chunk is missing")
        size_bytes = 4 if header.startswith(b"LIST") else int.from_bytes(header[4:], "little")
        offset += 8 + size_bytes + size_bytes % 2


def _read_caf_size(file: BinaryIO, file_bytes: int) -> int | None:
    offset = 8
    while offset < file_bytes:
        header = read_at(file, offset, 12)
        size_bytes = int.from_bytes(header[4:], signed=True)
        if size_bytes < 0:  # The file was written to a pipe.
            return None
        offset += 12 + size_bytes
        if header.startswith(b"data"):
            break
    return offset


def _read_asf_size(file: BinaryIO, file_bytes: int) -> int | None:
    """The data object follows the header, and consists of packets of equal size."""
    offset = min(int.from_bytes(read_at(file, 16, 8), "little"), file_bytes)
    header = read_at(file, offset, _ASF_DATA_HEADER_BYTES).ljust(_ASF_DATA_HEADER_BYTES, b"\1")
    size_bytes, packet_count = struct.unpack("<16xQ16xQ2x", header)
    if not packet_count:
        return None
    end_offset: int = offset + size_bytes
    packet_bytes = (size_bytes - _ASF_DATA_HEADER_BYTES) // packet_count
    if end_offset <= file_bytes and packet_bytes > 0:
        offsets = range(
            offset + _ASF_DATA_HEADER_BYTES, end_offset - packet_bytes + 1, packet_bytes
        )
        # FFmpeg skips a packet without the error correction flags that the others start with.
        flags: set[bytes] = set()

        def read_packet(packet_offset: int) -> bytes:
            flags.add((packet := read_at(file, packet_offset, packet_bytes))[:1])
            return packet

        packets = map(read_packet, offsets)
        is_invalid = has_invalid_packet(read_at(file, 0, offset), packets)
        if is_invalid or (b"\x82" in flags and len(flags) > 1):
            raise MediaError("the file is corrupt: a data packet has an invalid header")
    return end_offset


def _read_gif_size(file: BinaryIO) -> int:
    """Follow the blocks to the trailer, which may be absent (GIF89a specification, appendix B)."""

    def skip_palette(flags_offset: int, following_bytes: int) -> None:
        flags = int.from_bytes(read_at(file, flags_offset, 1))
        file.seek(flags_offset + 1 + following_bytes + (6 << (flags & 7) if flags & 0x80 else 0))

    skip_palette(10, following_bytes=2)
    while (introducer := file.read(1)) in (_GIF_EXTENSION, _GIF_IMAGE):
        if introducer == _GIF_IMAGE:
            skip_palette(file.tell() + 8, following_bytes=1)
        else:
            file.read(1)
        while (length := file.read(1)) != b"\0":
            if not length:
                return file.tell() + 1
            file.read(length[0])
    if introducer not in (_GIF_TRAILER, b""):
        raise MediaError(f"the file is corrupt at byte {file.tell() - 1}: invalid block")
    return file.tell()
