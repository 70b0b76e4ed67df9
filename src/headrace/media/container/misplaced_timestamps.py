"""The timestamps of a PES packet that FFmpeg's parser gives to the frame before their own."""

from collections.abc import Iterable, Iterator
from typing import Any

import av

from headrace.media.container.restarts import MAX_LOOKAHEAD_PACKETS


def repair_timestamps(
    packets: Iterable["av.Packet[Any]"], stream: Any
) -> Iterator["av.Packet[Any]"]:
    """Remove the timestamps of the video packets after a gap, if the next PES DTS disproves it.

    FFmpeg extrapolates from a misplaced timestamp, and gives no `pos` to such later packets.
    Packets without a duration, as those of MPEG-4 at 29.97 frames/s, get that of the frame rate.
    """
    rate = stream.guessed_rate
    default_duration = round(1 / float(rate * stream.time_base)) if rate else 0
    held_packets: list[av.Packet[Any]] = []
    late_packets: list[av.Packet[Any]] = []
    # The DTS that continues from the last one, and the gap before `late_packets` in ticks.
    expected_dts: int | None = None
    gap = 0
    for packet in packets:
        if packet.stream_index == stream.index:
            dts, duration = packet.dts, packet.duration or default_duration
            packet.duration = duration
            if late_packets and (dts is None or packet.pos is None):
                late_packets.append(packet)
            elif dts is not None:
                error = 0 if expected_dts is None else dts - expected_dts
                if late_packets and (dts == late_packets[0].dts or abs(error + gap) < duration / 4):
                    _remove_timestamps(late_packets)
                yield from held_packets
                held_packets, gap, expected_dts = [], error, dts
                late_packets = [packet] if gap > duration / 2 > 0 else []
            expected_dts = None if expected_dts is None else expected_dts + duration
        held_packets.append(packet)
        if not late_packets or len(held_packets) >= MAX_LOOKAHEAD_PACKETS:
            yield from held_packets
            held_packets, late_packets = [], []
    yield from held_packets


def _remove_timestamps(packets: list["av.Packet[Any]"]) -> None:
    for packet in packets:
        packet.pts = packet.dts = None
