"""The average frame rate of a video whose header declares none. See journal/probing.md."""

import itertools
from collections.abc import Iterator
from contextlib import suppress
from operator import attrgetter
from typing import Any

import av
import numpy as np

from headrace.media.container.restarts import remove_restarts
from headrace.media.container.streams import PROBE_BYTES
from headrace.media.validation.bitstream import HeaderParser
from headrace.media.validation.order_counts import may_have_fields
from headrace.media.validation.parameter_sets import ParameterTracker

# Zero is unknown, and one is progressive.
_FIRST_INTERLACED_FIELD_ORDER = 2
_INSPECTED_PACKET_COUNT = 16
# Twice the frame rate, with room for rounded timestamps.
_MAX_FIELD_RATE_RATIO = 2.02


def guess_frame_rate(stream: Any) -> Any:
    """Return FFmpeg's estimate from the first frames, or None."""
    if stream.container.format.flags & av.format.Flags.no_timestamps.value:
        return stream.cctx.framerate
    # The average counts empty frames in AVI, and the guess is the fastest of variable rates.
    return min(filter(None, [stream.average_rate, stream.guessed_rate]), default=None)


def measure_frame_rate(stream: Any) -> Any:
    """Return the average of the first `PROBE_BYTES`, or a nominal rate that agrees with it.

    Timestamps that record the arrival of bursts are off by up to the range of their intervals.
    """
    guessed_rate = guess_frame_rate(stream)
    if stream.container.format.flags & av.format.Flags.no_timestamps.value:
        return guessed_rate
    times_s = _read_packet_times(stream)
    if not (times_s or stream.average_rate) and guessed_rate == 1 / stream.time_base:
        return None  # Without a packet, FFmpeg guesses the rate of the clock.
    if len(times_s) < 2 or (span_s := max(times_s.values()) - min(times_s.values())) <= 0:
        return guessed_rate
    interval_count = max(times_s) - min(times_s)
    tolerance_s = np.ptp(np.diff(sorted(times_s.values()))) + float(stream.time_base)
    # Each field of an interlaced frame may be a packet.
    is_interlaced = stream.cctx.field_order >= _FIRST_INTERLACED_FIELD_ORDER
    for rate in filter(None, [stream.cctx.framerate, guessed_rate]):
        packet_rates = [float(rate), 2 * float(rate)] if is_interlaced else [float(rate)]
        if any(abs(interval_count / item - span_s) < tolerance_s for item in packet_rates):
            return rate
    return interval_count / span_s


def may_count_fields(stream: Any, rate: float) -> bool:
    """Return whether `rate` is not the bitstream's, and a packet may be a single field."""
    if stream.cctx.name != "h264" or rate == float(stream.cctx.framerate or 0):
        return False
    return any(map(may_have_fields, HeaderParser(stream.cctx).parse_record().sequence_parameters))


def correct_field_rate(stream: Any, packet_rate: float) -> float:
    """Return the bitstream's frame rate if field pictures explain a higher `packet_rate`."""
    frame_rate = float(stream.cctx.framerate or 0)
    if not frame_rate < packet_rate <= _MAX_FIELD_RATE_RATIO * frame_rate:
        return packet_rate
    parameters = ParameterTracker(stream.cctx)
    with suppress(av.FFmpegError):
        for packet in itertools.islice(stream.container.demux(stream), _INSPECTED_PACKET_COUNT):
            if packet.size and parameters.is_field(parameters.inspect_packet(packet)):
                return frame_rate
    return packet_rate


def _read_packet_times(stream: Any) -> dict[int, float]:
    """Return the DTS in seconds by the index of the packet, for those that have one."""
    times_s, size_bytes, index = {}, 0, 0
    packets: Iterator[av.Packet[Any]] = filter(attrgetter("size"), stream.container.demux())
    if stream.container.format.flags & av.format.Flags.ts_discont.value:
        packets = remove_restarts(packets)
    with suppress(av.FFmpegError):
        for packet in packets:
            size_bytes += packet.size
            if max(size_bytes, packet.pos or 0) > PROBE_BYTES:
                break
            if packet.stream_index == stream.index:
                if packet.dts is not None:
                    times_s[index] = float(packet.dts * packet.time_base)
                index += 1
    return times_s
