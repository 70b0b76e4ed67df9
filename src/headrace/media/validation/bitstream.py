"""The headers before the picture data in a packet of H.264, HEVC, MPEG-1, 2 or 4, or AV1."""

import io
import re
from collections.abc import Container, Iterator
from typing import Any, NamedTuple

from headrace.units import KIB

PacketData = bytes | memoryview

# The parameter sets and the start of the first slice are within this many bytes of a packet.
PACKET_HEAD_BYTES = 16 * KIB
H264_NON_IDR_SLICE, H264_IDR_SLICE = 1, 5
AV1_CODEC = "libdav1d"
# MPEG-1 is a subset of MPEG-2.
MPEG2_CODECS = ("mpeg1video", "mpeg2video")
MPEG4_CODEC = "mpeg4"

_START_CODE = re.compile(rb"\x00\x00\x01(?=.)", re.DOTALL)
# The headers of the visual object and of its layer, up to the next start code.
_MPEG4_SEQUENCE = re.compile(rb"\x00\x00\x01([\xb5\x20-\x2f].*?)(?=\x00\x00\x01)", re.DOTALL)
_MPEG_SEQUENCE_HEADER, _MPEG_EXTENSION = 0xB3, 0xB5
_SEQUENCE_EXTENSION, _DISPLAY_EXTENSION, _QUANTIZER_EXTENSION = 1, 2, 3
_AV1_SEQUENCE_HEADER, _AV1_FRAME_HEADER, _AV1_FRAME = 1, 3, 6
_MAX_LEB128_BYTES = 8
SLICE_HEAD_BYTES = 16
_H264_RECORD_HEADER_BYTES, _HEVC_RECORD_HEADER_BYTES = 5, 22
# The type and the size of a supplemental message, each a sum of bytes that ends with one below 255.
_SEI_HEADER = re.compile(rb"(\xff*[^\xff])(\xff*[^\xff])")
_DISPLAY_ORIENTATION = 47
_STOP_BIT = b"\x80"


class _Syntax(NamedTuple):
    """The unit types of a codec. A type is the bits of a unit's first byte that the mask selects.

    Attributes:
        length_size_offset: Where the container's codec record has the size of a unit's length.
    """

    type_shift: int
    type_mask: int
    slice_types: Container[int]
    sequence_types: Container[int] = ()
    picture_type: int | None = None
    header_bytes: int = 1
    length_size_offset: int = 0
    sei_type: int | None = None
    filler_type: int | None = None


_MPEG_SYNTAX = _Syntax(0, 0xFF, range(0x01, 0xB0))
_SYNTAX_BY_CODEC = {
    "h264": _Syntax(
        0,
        0x1F,
        range(1, 6),
        (7,),
        8,
        header_bytes=1,
        length_size_offset=4,
        sei_type=6,
        filler_type=12,
    ),
    "hevc": _Syntax(
        1,
        0x3F,
        range(32),
        (32, 33),
        34,
        header_bytes=2,
        length_size_offset=21,
        sei_type=39,
        filler_type=38,
    ),
    **dict.fromkeys(MPEG2_CODECS, _MPEG_SYNTAX),
}
MPEG_CODECS = tuple(_SYNTAX_BY_CODEC)
PARSED_CODECS = (*MPEG_CODECS, MPEG4_CODEC, AV1_CODEC)


class PacketHeaders(NamedTuple):
    """What a packet sets in the decoder, where it stays in effect for later packets.

    Attributes:
        sequence_parameters: The resolution, the pixel format and the color tags.
        picture_parameters: The quantizers and the entropy coding, by the id of their set.
        slice_type: The unit type of the first slice, or None if none was found.
        orientations: The display orientation messages.
        slice_head: The first bytes of the first slice.
    """

    sequence_parameters: list[bytes]
    picture_parameters: dict[int, bytes]
    slice_type: int | None
    orientations: list[bytes]
    slice_head: bytes = b""


class HeaderParser:
    """Parses the packets for one `decoder`. Those of other codecs have no headers."""

    def __init__(self, decoder: Any) -> None:
        self._syntax = syntax = _SYNTAX_BY_CODEC.get(decoder.name)
        self._codec_name = decoder.name
        self._record = record = decoder.extradata or b""
        # With a codec record, each unit follows its length. Otherwise it follows a start code.
        self._length_bytes = 0
        if syntax and record.startswith(b"\1") and 0 < syntax.length_size_offset < len(record):
            self._length_bytes = (record[syntax.length_size_offset] & 3) + 1

    def parse_headers(self, data: PacketData) -> PacketHeaders:
        """Return the headers of the packet that starts with `data`."""
        if self._codec_name == AV1_CODEC:
            return PacketHeaders(_find_av1_sequence(data), {}, None, [])
        if self._codec_name == MPEG4_CODEC:
            return PacketHeaders(
                _MPEG4_SEQUENCE.findall(bytes(data[:PACKET_HEAD_BYTES])), {}, None, []
            )
        if not (syntax := self._syntax):
            return PacketHeaders([], {}, None, [])
        units, slice_type, offset = self._split_units(data, syntax)
        slice_head = bytes(data[offset : offset + SLICE_HEAD_BYTES])
        return _collect_headers(PacketHeaders([], {}, slice_type, [], slice_head), units, syntax)

    def has_only_metadata(self, data: PacketData) -> bool:
        """Return whether a packet of H.264 or HEVC has no picture, and is no damaged one either."""
        if not (syntax := self._syntax) or syntax.sei_type is None:
            return False
        units, slice_type, _ = self._split_units(data, syntax)
        if slice_type is not None or not units:
            return False
        # A slice with a damaged type would be the last unit, so its structure must fit its type.
        *other_types, last_type = (unit_type for unit_type, _ in units)
        payload = _unescape_unit(units[-1][1][syntax.header_bytes :]).rstrip(b"\0")
        if last_type == syntax.picture_type:
            return bool(other_types) and other_types[-1] in syntax.sequence_types
        if last_type == syntax.filler_type:
            return payload.lstrip(b"\xff") == _STOP_BIT
        return last_type == syntax.sei_type and _is_complete_sei(payload)

    def parse_record(self) -> PacketHeaders:
        """Return the parameter sets in the container's codec record."""
        syntax, record = self._syntax, self._record
        if not (syntax and self._length_bytes):
            return self.parse_headers(record)
        # The record has lists of units. H.264 has two, each after a count of one byte.
        is_h264 = self._codec_name == "h264"
        file = io.BytesIO(
            record[_H264_RECORD_HEADER_BYTES if is_h264 else _HEVC_RECORD_HEADER_BYTES :]
        )
        units: list[tuple[int, PacketData]] = []
        for index in range(2 if is_h264 else int.from_bytes(file.read(1))):
            count_mask = (0xFF if index else 0x1F) if is_h264 else 0xFFFF
            for _ in range(int.from_bytes(file.read(1 if is_h264 else 3)) & count_mask):
                if unit := file.read(int.from_bytes(file.read(2))):
                    units.append((unit[0] >> syntax.type_shift & syntax.type_mask, unit))
        return _collect_headers(PacketHeaders([], {}, None, []), units, syntax)

    def _split_units(
        self, data: PacketData, syntax: _Syntax
    ) -> tuple[list[tuple[int, PacketData]], int | None, int]:
        """Return the typed units before the first slice, and that slice's type and offset."""
        units: list[tuple[int, PacketData]] = []
        stop, size_bytes = 0, len(data)
        # Some muxers keep the start codes although they write a codec record.
        has_lengths = self._length_bytes and data[:4] != b"\0\0\0\1"
        match = None if has_lengths else _START_CODE.search(data)
        while has_lengths or match:
            start = match.end() if match else stop + self._length_bytes
            if start >= size_bytes:
                break
            unit_type = data[start] >> syntax.type_shift & syntax.type_mask
            if unit_type in syntax.slice_types:
                return units, unit_type, start
            if has_lengths:
                stop = start + int.from_bytes(data[stop:start])
            else:
                match = _START_CODE.search(data, start + 1)
                stop = match.start() if match else size_bytes
            units.append((unit_type, data[start:stop]))
        return units, None, size_bytes


class BitReader:
    """Reads the fields of an H.264 or HEVC unit. Raises `IndexError` beyond its end."""

    def __init__(self, data: PacketData) -> None:
        payload = _unescape_unit(data)
        self._value, self._bit_count = int.from_bytes(payload), 8 * len(payload)

    def read_bits(self, bit_count: int) -> int:
        if bit_count > self._bit_count:
            raise IndexError(f"the unit has only {self._bit_count} of {bit_count} bits")
        self._bit_count -= bit_count
        value, self._value = divmod(self._value, 1 << self._bit_count)
        return value

    def read_number(self) -> int:
        """Read an unsigned Exp-Golomb number."""
        return self.read_bits(2 * (self._bit_count - self._value.bit_length()) + 1) - 1

    def skip_numbers(self, count: int) -> None:
        for _ in range(count):
            self.read_number()


def _unescape_unit(data: PacketData) -> bytes:
    return bytes(data).replace(b"\0\0\3", b"\0\0")


def _collect_headers(
    headers: PacketHeaders, units: list[tuple[int, PacketData]], syntax: _Syntax
) -> PacketHeaders:
    for unit_type, unit in units:
        if syntax is _MPEG_SYNTAX:
            _add_mpeg_header(headers, bytes(unit))
        elif unit_type in syntax.sequence_types:
            headers.sequence_parameters.append(bytes(unit).rstrip(b"\0"))
        elif unit_type == syntax.picture_type:
            # The padding ends the number in a damaged unit.
            set_id = BitReader(bytes(unit[syntax.header_bytes :][:4]) + b"\xff" * 8).read_number()
            headers.picture_parameters[set_id] = bytes(unit).rstrip(b"\0")
        elif unit_type == syntax.sei_type:
            headers.orientations.extend(_find_orientations(unit[syntax.header_bytes :]))
    return headers


def _add_mpeg_header(headers: PacketHeaders, unit: bytes) -> None:
    """Omit the bit rate and the aspect ratio from the sequence, which continues if they change."""
    extension_id = int.from_bytes(unit[1:2]) >> 4 if unit[0] == _MPEG_EXTENSION else None
    if unit[0] == _MPEG_SEQUENCE_HEADER:
        headers.sequence_parameters.append(unit[:4])
    elif extension_id == _SEQUENCE_EXTENSION:
        headers.sequence_parameters.append(unit[:3])
    elif extension_id == _DISPLAY_EXTENSION and unit[1] & 1:  # The flag of the color description.
        headers.sequence_parameters.append(unit[:5])
    if unit[0] == _MPEG_SEQUENCE_HEADER or extension_id == _QUANTIZER_EXTENSION:
        matrices = headers.picture_parameters
        matrices[0] = matrices.get(0, b"") + unit.rstrip(b"\0")


def _find_orientations(unit: PacketData) -> Iterator[bytes]:
    payload, offset = _unescape_unit(unit), 0
    while match := _SEI_HEADER.match(payload, offset):
        offset = match.end() + sum(match[2])
        if sum(match[1]) == _DISPLAY_ORIENTATION:
            yield payload[match.end() : offset]


def _is_complete_sei(payload: bytes) -> bool:
    offset = 0
    while offset < len(payload) - 1 and (match := _SEI_HEADER.match(payload, offset)):
        offset = match.end() + sum(match[2])
    return offset > 0 and payload[offset:] == _STOP_BIT


def _find_av1_sequence(data: PacketData) -> list[bytes]:
    """Return the payload of the sequence header that precedes the first frame, if there is one."""
    offset = 0
    while offset < len(data):
        header = data[offset]
        unit_type, has_extension, has_size = header >> 3 & 0xF, header >> 2 & 1, header >> 1 & 1
        if unit_type in (_AV1_FRAME_HEADER, _AV1_FRAME) or not has_size:
            break
        offset, size_bytes = offset + 1 + has_extension, 0
        for index, byte in enumerate(data[offset : offset + _MAX_LEB128_BYTES]):
            offset, size_bytes = offset + 1, size_bytes | (byte & 0x7F) << 7 * index
            if byte < 0x80:
                break
        if unit_type == _AV1_SEQUENCE_HEADER:
            return [bytes(data[offset : offset + size_bytes])]
        offset += size_bytes
    return []
