"""Removal of the bytes after a raw stream, which FFmpeg's parsers append to its last packet."""

import contextlib
import re
from collections.abc import Iterator
from typing import Any

import av
import av.logging

from headrace.media.validation.bitstream import MPEG2_CODECS

RAW_FORMATS = ("ac3", "eac3", "mpegvideo")

_EXCESS_BITS_MESSAGE = re.compile(r"end mismatch left=(\d+)")
_PACKET_FIELDS = ("stream", "time_base", "pts", "dts", "duration", "is_keyframe", "is_corrupt")


def copy_packet(packet: "av.Packet[Any]", size_bytes: int) -> "av.Packet[Any]":
    """Return the first `size_bytes` of `packet`, without its discard flag."""
    copy: av.Packet[Any] = av.Packet(bytes(packet)[:size_bytes])
    for name in _PACKET_FIELDS:
        setattr(copy, name, getattr(packet, name))
    return copy


def remove_trailer(
    packets: Iterator["av.Packet[Any]"], codec_name: str
) -> Iterator["av.Packet[Any]"]:
    """Yield `packets`. The last one is shortened if a separate decoder accepts it only then."""
    keyframe = last_packet = next(packets, None)
    if keyframe is None or last_packet is None:
        return
    previous_bytes = last_packet.size
    for packet in packets:
        yield last_packet
        keyframe = last_packet if last_packet.is_keyframe else keyframe
        previous_bytes, last_packet = last_packet.size, packet
    if error_text := _find_error(codec_name, keyframe, last_packet):
        # At 44.1 kHz, the size of an AC-3 frame alternates by one word.
        sizes = [previous_bytes, previous_bytes + 2, previous_bytes - 2]
        if codec_name in MPEG2_CODECS:
            bit_counts = _EXCESS_BITS_MESSAGE.findall(error_text)
            sizes = [last_packet.size - int(bit_count) // 8 for bit_count in bit_counts]
        copies = (copy_packet(last_packet, size) for size in sizes if 0 < size < last_packet.size)
        valid_copies = (copy for copy in copies if not _find_error(codec_name, keyframe, copy))
        last_packet = next(valid_copies, last_packet)
    yield last_packet


def _find_error(
    codec_name: str, keyframe: "av.Packet[Any]", packet: "av.Packet[Any]"
) -> str | None:
    """Decode `packet` after `keyframe`, which stands for both of its reference pictures."""
    decoder: Any = av.CodecContext.create(codec_name, "r")
    decoder.thread_count, decoder.options = 1, {"err_detect": "crccheck+explode"}
    with av.logging.Capture(), contextlib.suppress(av.FFmpegError):
        for _ in range(2):
            decoder.decode(keyframe)
    with av.logging.Capture() as log_records:
        try:
            if any(
                frame.is_corrupt or frame.decode_error_flags for frame in decoder.decode(packet)
            ):
                return "a frame has errors"
        except av.FFmpegError as error:
            return "".join([str(error), *(text for _, _, text in log_records)])
    return None


def build_packet(data: bytes) -> "av.Packet[Any]":
    """Unlike a packet that wraps `data`, the result has the padding that decoders may read."""
    packet: av.Packet[Any] = av.Packet(len(data))
    packet.update(data)
    return packet
