"""Writes H.264 with field pictures, which x264 cannot. The syntax is that of ITU-T H.264, 7.3."""

import io
from fractions import Fraction

import av

from tests.support.media_files import open_output

MACROBLOCK_COUNT, GOP_LENGTH = 2, 25


def encode_number(value):
    return format(value + 1, f"0{2 * (value + 1).bit_length() - 1}b")


def build_unit(header, *fields):
    """A field is a string of bits, or a number that gets an Exp-Golomb code."""
    bits = "".join(item if isinstance(item, str) else encode_number(item) for item in fields) + "1"
    bits += "0" * (-len(bits) % 8)
    unit = bytearray([0, 0, 0, 1, header])
    for byte in int(bits, 2).to_bytes(len(bits) // 8):
        unit += b"\3" * (unit.endswith(b"\0\0") and byte <= 3) + bytes([byte])
    return bytes(unit)


def build_parameter_sets():
    profile, size = f"{77:08b}{0:08b}{30:08b}", (MACROBLOCK_COUNT - 1, MACROBLOCK_COUNT // 2 - 1)
    timing = f"100001{1:032b}{50:032b}1000"
    sequence = build_unit(
        0x67, profile, 0, 4, 0, 4, 2, "0", *size, "0010", timing, "11", 0, 0, 10, 10, 0, 2
    )
    return sequence + build_unit(0x68, 0, 0, "00", 0, 0, 0, "000", 0, 0, 0, "100")


def build_picture(number, field, luma):
    """`number` counts from the IDR picture. `field` is None for a frame, or else 0 or 1."""
    is_idr = number == 0 and not field
    fields = [0, 7 if is_idr else 5, 0, f"{number:08b}", "0" if field is None else f"1{field}"]
    fields += [
        *[luma % 2] * is_idr,
        f"{2 * number + (field or 0):08b}",
        "00" if is_idr else "000",
        0,
        1,
    ]
    bits = "".join(item if isinstance(item, str) else encode_number(item) for item in fields)
    for _ in range(MACROBLOCK_COUNT**2 // (1 if field is None else 2)):
        bits += encode_number(25) if is_idr else encode_number(0) + encode_number(30)  # I_PCM
        bits += "0" * (-len(bits) % 8) + f"{luma:08b}" * 256 + "10000000" * 128
    parameter_sets = build_parameter_sets() if is_idr else b""
    return b"\0\0\0\1\x09\xf0" + parameter_sets + build_unit(0x65 if is_idr else 0x41, bits)


def encode_fields(frame_count, has_fields):
    """Return MPEG-TS in which each frame whose index `has_fields` is two packets."""
    file, size = io.BytesIO(), 16 * MACROBLOCK_COUNT
    with open_output(file, "mpegts") as container:
        stream = container.add_mux_stream("h264", width=size, height=size, rate=25)
        for index in range(frame_count):
            for offset, field in enumerate((0, 1) if has_fields(index) else (None,)):
                packet = av.Packet(build_picture(index % GOP_LENGTH, field, 20 + index))
                packet.stream, packet.time_base = stream, Fraction(1, 50)
                packet.pts = packet.dts = 100 + 2 * index + offset
                packet.is_keyframe = index % GOP_LENGTH == 0 and not offset
                container.mux(packet)
    return file.getvalue()
