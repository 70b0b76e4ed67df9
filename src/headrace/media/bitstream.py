"""The headers before the picture data in a packet of H.264, HEVC, MPEG-1, 2 or 4, or AV1."""

import re
from collections.abc import Container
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


_MPEG_SYNTAX = _Syntax(0, 0xFF, range(0x01, 0xB0))
_SYNTAX_BY_CODEC = {
    "h264": _Syntax(0, 0x1F, range(1, 6), (7,), 8, header_bytes=1, length_size_offset=4),
    "hevc": _Syntax(1, 0x3F, range(32), (32, 33), 34, header_bytes=2, length_size_offset=21),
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
    """

    sequence_parameters: list[bytes]
    picture_parameters: dict[int, bytes]
    slice_type: int | None


class HeaderParser:
    """Parses the packets for one `decoder`. Those of other codecs have no headers."""

    def __init__(self, decoder: Any) -> None:
        self._syntax = syntax = _SYNTAX_BY_CODEC.get(decoder.name)
        self._codec_name = decoder.name
        record = decoder.extradata or b""
        # With a codec record, each unit follows its length. Otherwise it follows a start code.
        self._length_bytes = 0
        if syntax and record.startswith(b"\1") and 0 < syntax.length_size_offset < len(record):
            self._length_bytes = (record[syntax.length_size_offset] & 3) + 1

    def parse_headers(self, data: PacketData) -> PacketHeaders:
        """Return the headers of the packet that starts with `data`."""
        if self._codec_name == AV1_CODEC:
            return PacketHeaders(_find_av1_sequence(data), {}, None)
        if self._codec_name == MPEG4_CODEC:
            return PacketHeaders(_MPEG4_SEQUENCE.findall(bytes(data[:PACKET_HEAD_BYTES])), {}, None)
        if not (syntax := self._syntax):
            return PacketHeaders([], {}, None)
        units, slice_type = self._split_units(data, syntax)
        headers = PacketHeaders([], {}, slice_type)
        for unit_type, unit in units:
            if syntax is _MPEG_SYNTAX:
                _add_mpeg_header(headers, bytes(unit))
            elif unit_type in syntax.sequence_types:
                headers.sequence_parameters.append(bytes(unit).rstrip(b"\0"))
            elif unit_type == syntax.picture_type:
                set_id = _decode_exp_golomb(unit[syntax.header_bytes :])
                headers.picture_parameters[set_id] = bytes(unit).rstrip(b"\0")
        return headers

    def _split_units(
        self, data: PacketData, syntax: _Syntax
    ) -> tuple[list[tuple[int, PacketData]], int | None]:
        """Return each unit before the first slice with its type, and the type of that slice."""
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
                return units, unit_type
            if has_lengths:
                stop = start + int.from_bytes(data[stop:start])
            else:
                match = _START_CODE.search(data, start + 1)
                stop = match.start() if match else size_bytes
            units.append((unit_type, data[start:stop]))
        return units, None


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


def _decode_exp_golomb(data: PacketData) -> int:
    """Return the unsigned Exp-Golomb number with which `data` starts."""
    bits = int.from_bytes(bytes(data[:4]).ljust(4, b"\0"))
    zero_count = 32 - bits.bit_length()
    return (bits >> max(0, 31 - 2 * zero_count)) - 1
