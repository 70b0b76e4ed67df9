"""The timestamps of a PES packet that FFmpeg's parser gives to the frame before their own."""

import re
from collections.abc import Iterable, Iterator
from typing import Any

import av

from headrace.media.container.files import preserve_offset
from headrace.media.container.restarts import MAX_LOOKAHEAD_PACKETS
from headrace.media.container.streams import OpenStream
from headrace.media.validation.declared_size import read_at

# The header of a PES packet and the start of its payload are within this many bytes. So are the
# headers before a picture, which may have two quantizer matrices.
_HEAD_BYTES = 288
# ISO/IEC 13818-1, 2.4.3.6, and ISO/IEC 11172-1, 2.4.3.3, with a PTS and an optional DTS.
_MPEG2_PES_HEADER = re.compile(rb"\0\0\x01...[\x80-\xbf].(.)", re.DOTALL)
_MPEG1_PES_HEADER = re.compile(rb"\0\0\x01...\xff*([\x40-\x7f].)?([ -/].{4}|[0-?].{9})", re.DOTALL)
_COMPARED_BYTES = 8


def repair_timestamps(
    packets: Iterable["av.Packet[Any]"], source: OpenStream
) -> Iterator["av.Packet[Any]"]:
    """Remove the timestamps of the video packets after a gap, if the file disproves the gap.

    Either the next PES DTS does, or the gap is one frame and its packet starts in an earlier PES.
    FFmpeg extrapolates from a misplaced timestamp, and gives no `pos` to such later packets.
    Packets without a duration, as those of MPEG-4 at 29.97 frames/s, get that of the frame rate.
    """
    stream = source.stream
    rate = stream.guessed_rate
    default_duration = round(1 / float(rate * stream.time_base)) if rate else 0
    held_packets: list[av.Packet[Any]] = []
    late_packets: list[av.Packet[Any]] = []
    # The DTS that continues from the last one, and the gap before `late_packets` in ticks.
    expected_dts: int | None = None
    gap, is_misplaced = 0, False
    for packet in packets:
        if packet.stream_index == stream.index:
            dts, duration = packet.dts, packet.duration or default_duration
            packet.duration = duration
            if dts is not None and (packet.pos is not None or not (late_packets or is_misplaced)):
                error = 0 if expected_dts is None else dts - expected_dts
                if late_packets and (dts == late_packets[0].dts or abs(error + gap) < duration / 4):
                    _remove_timestamps(late_packets)
                yield from held_packets
                is_one_frame_late = abs(error - duration) < duration / 4
                is_misplaced = is_one_frame_late and _starts_before_payload(packet, source)
                held_packets, gap = [], 0 if is_misplaced else error
                expected_dts = expected_dts if is_misplaced else dts
                late_packets = [packet] if gap > duration / 2 > 0 else []
            elif late_packets:
                late_packets.append(packet)
            if is_misplaced:
                _remove_timestamps([packet])
            expected_dts = None if expected_dts is None else expected_dts + duration
        held_packets.append(packet)
        if not late_packets or len(held_packets) >= MAX_LOOKAHEAD_PACKETS:
            yield from held_packets
            held_packets, late_packets = [], []
    yield from held_packets


def _remove_timestamps(packets: list["av.Packet[Any]"]) -> None:
    for packet in packets:
        packet.pts = packet.dts = None


def _starts_before_payload(packet: "av.Packet[Any]", source: OpenStream) -> bool:
    """Return whether the PES packet that gave `packet` its timestamps starts within its headers."""
    if source.format_name != "mpeg" or packet.pos is None:
        return False
    with preserve_offset(source.file):
        head = read_at(source.file, packet.pos, _HEAD_BYTES)
    if header := _MPEG2_PES_HEADER.match(head):
        offset = header.end() + ord(header[1])
    elif header := _MPEG1_PES_HEADER.match(head):
        offset = header.end()
    else:
        return False
    return bytes(memoryview(packet)[:_HEAD_BYTES]).find(head[offset:][:_COMPARED_BYTES]) > 0
