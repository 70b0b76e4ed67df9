"""The picture order counts of H.264 and HEVC keyframes, which jump where open GOPs were joined.

The syntax is that of ITU-T H.264, 7.3, and H.265, 7.3.
"""

import functools
from typing import NamedTuple

from headrace.media.validation.bitstream import H264_IDR_SLICE, BitReader, PacketHeaders

ORDER_COUNT_CODECS = ("h264", "hevc")

_H264_HIGH_PROFILES = (44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244)
_HEVC_NON_KEY_SLICES, _HEVC_IDR_SLICES, HEVC_CRA_SLICE = range(10), (19, 20), 21
_HEVC_PROFILE_BITS, _HEVC_LEVEL_BITS = 88, 8
_CHROMA_444 = 3


class OrderCount(NamedTuple):
    """The counter in the slice header of a keyframe, or of any HEVC picture.

    Attributes:
        is_open: It is no IDR picture, so the counter continues from the previous keyframe.
        value: None if it cannot be read, or if the keyframe declares a broken link.
        step: What the counter grows by per frame, modulo 2 ** `bit_count`.
    """

    is_open: bool
    value: int | None = None
    bit_count: int = 0
    step: int = 1
    is_field: bool = False

    def continues_from(self, previous: "OrderCount", frame_count: int) -> bool:
        """Return whether no frame is missing since `previous`, which is `frame_count` earlier."""
        if self.value is None or previous.value is None:
            return not self.is_open
        error = self.value - previous.value - self.step * frame_count
        return not self.is_open or error % (1 << self.bit_count) == 0

    def unwrap_value(self, previous_value: int) -> int:
        """Return the count with these low bits that is nearest to `previous_value`."""
        modulus = 1 << self.bit_count
        difference = ((self.value or 0) - previous_value) % modulus
        return previous_value + difference - modulus * (difference > modulus // 2)

    def is_before(self, other: "OrderCount") -> bool:
        """Return whether the picture is known to be shown before `other`, of the same GOP."""
        if self.value is None or other.value is None:
            return False
        modulus = 1 << max(self.bit_count, other.bit_count)
        return 0 < (other.value - self.value) % modulus < modulus // 2


class _H264Sequence(NamedTuple):
    has_color_plane: bool
    frame_number_bits: int
    # 0 if the slices have no picture order count.
    order_bits: int
    may_have_fields: bool


def parse_order_count(codec_name: str, headers: PacketHeaders, sets: PacketHeaders) -> OrderCount:
    """Return the counter of the picture with `headers`, to which the parameter `sets` apply."""
    is_h264 = codec_name == "h264"
    is_open = headers.slice_type not in ((H264_IDR_SLICE,) if is_h264 else _HEVC_IDR_SLICES)
    try:
        if is_h264:
            return _parse_h264_count(headers.slice_head, sets.sequence_parameters[-1], is_open)
        if headers.slice_type in (*_HEVC_NON_KEY_SLICES, HEVC_CRA_SLICE):
            return _parse_hevc_count(headers, sets)
    except LookupError:
        return OrderCount(is_open)
    return OrderCount(is_open, None if is_open else 0)


def may_have_fields(sequence_set: bytes) -> bool:
    """Return whether the H.264 pictures with `sequence_set` may be single fields."""
    try:
        return _parse_h264_sequence(sequence_set).may_have_fields
    except LookupError:
        return False


@functools.lru_cache(maxsize=4)
def _parse_h264_sequence(sequence_set: bytes) -> _H264Sequence:
    bits, has_color_plane = BitReader(sequence_set[1:]), False
    profile = bits.read_bits(24) >> 16
    bits.skip_numbers(1)
    if profile in _H264_HIGH_PROFILES:
        is_444 = bits.read_number() == _CHROMA_444
        has_color_plane = is_444 and bool(bits.read_bits(1))
        bits.skip_numbers(2)
        for index in range((12 if is_444 else 8) if bits.read_bits(2) & 1 else 0):
            _skip_scaling_list(bits, (16 if index < 6 else 64) * bits.read_bits(1))
    frame_number_bits, order_type = bits.read_number() + 4, bits.read_number()
    order_bits = bits.read_number() + 4 if order_type == 0 else 0
    if order_type == 1:
        bits.read_bits(1)
        bits.skip_numbers(2)
        bits.skip_numbers(bits.read_number())
    bits.skip_numbers(1)
    bits.read_bits(1)
    bits.skip_numbers(2)
    return _H264Sequence(has_color_plane, frame_number_bits, order_bits, not bits.read_bits(1))


def _parse_h264_count(slice_head: bytes, sequence_set: bytes, is_open: bool) -> OrderCount:
    sequence, header = _parse_h264_sequence(sequence_set), BitReader(slice_head[1:])
    header.skip_numbers(3)
    header.read_bits(2 * sequence.has_color_plane)
    frame_number = header.read_bits(sequence.frame_number_bits)
    is_field = sequence.may_have_fields and bool(header.read_bits(1))
    if not (order_bits := sequence.order_bits):
        return OrderCount(is_open, frame_number, sequence.frame_number_bits, is_field=is_field)
    if is_field:
        return OrderCount(is_open, is_field=True)
    header.skip_numbers(0 if is_open else 1)
    return OrderCount(is_open, header.read_bits(order_bits), order_bits, step=2)


def _skip_scaling_list(bits: BitReader, entry_count: int) -> None:
    scale = 8
    for _ in range(entry_count):
        code = bits.read_number()
        scale = (scale + ((code + 1) // 2 if code % 2 else -code // 2)) % 256
        if scale == 0:
            return


def _parse_hevc_count(headers: PacketHeaders, sets: PacketHeaders) -> OrderCount:
    bits = BitReader(sets.sequence_parameters[-1][2:])
    layer_count = bits.read_bits(8) >> 1 & 7
    bits.read_bits(_HEVC_PROFILE_BITS + _HEVC_LEVEL_BITS)
    layer_flags = [bits.read_bits(2) for _ in range(8 if layer_count else 0)][:layer_count]
    for flags in layer_flags:
        bits.read_bits((flags >> 1) * _HEVC_PROFILE_BITS + (flags & 1) * _HEVC_LEVEL_BITS)
    bits.skip_numbers(1)
    has_color_plane = bits.read_number() == _CHROMA_444 and bool(bits.read_bits(1))
    bits.skip_numbers(2)
    bits.skip_numbers(4 * bits.read_bits(1) + 2)
    order_bits = bits.read_number() + 4
    header = BitReader(headers.slice_head[2:])
    header.read_bits(2 if headers.slice_type == HEVC_CRA_SLICE else 1)
    picture_set = BitReader(sets.picture_parameters[header.read_number()][2:])
    picture_set.skip_numbers(2)
    has_output_flag = picture_set.read_bits(2) & 1
    header.read_bits(picture_set.read_bits(3))
    header.skip_numbers(1)
    header.read_bits(has_output_flag + 2 * has_color_plane)
    return OrderCount(True, header.read_bits(order_bits), order_bits)
