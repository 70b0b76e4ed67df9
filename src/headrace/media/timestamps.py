"""The time of each frame, in seconds since the start of the file."""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from operator import attrgetter
from typing import Any

import av
from av.stream import Discard

from headrace.media.container import AUDIO_FORMATS, OpenStream

# A larger jump of all streams is a restart of the clock, as in the ffmpeg command.
_MAX_GAP_S = 10.0
_MAX_INTERLEAVING_S = 1.0


class StreamClock:
    """Converts the timestamps of one stream."""

    def __init__(self, source: OpenStream) -> None:
        self._tick_s = float(source.stream.time_base)
        start_s = (source.container.start_time or 0) / av.time_base
        self._offset_s = -round(start_s / self._tick_s) * self._tick_s
        # FFmpeg computes their timestamps from byte offsets, which is wrong for ADPCM.
        self._counts_samples = source.format_name in AUDIO_FORMATS
        self._time_s = self._expected_time_s = 0.0

    def convert_timestamp(self, timestamp: int) -> float:
        """Return `timestamp` in seconds, and 0 for a time before the start of the file."""
        return max(0.0, round(timestamp * self._tick_s + self._offset_s, 9))

    def compute_frame_time(self, frame: Any) -> float:
        """Return the time of the stream's next `frame`. It never decreases."""
        timestamp = frame.best_effort_timestamp
        if timestamp is None or self._counts_samples:
            time_s = self._expected_time_s
        else:
            if self._expected_time_s == 0 and frame.pts is None:
                # AVI has only decoding timestamps, which are late by the decoder's delay.
                self._offset_s = -timestamp * self._tick_s
            time_s = self.convert_timestamp(timestamp)
        self._time_s = max(self._time_s, time_s)
        if self._counts_samples:
            self._expected_time_s += frame.samples / frame.sample_rate
        else:
            self._expected_time_s = round(self._time_s + frame.duration * self._tick_s, 9)
        return self._time_s


@dataclass
class _StreamPosition:
    """A stream's last packet, the offset that was added to it, and the restarts before it."""

    restart_count: int
    offset_s: float
    start_s: float = -math.inf
    end_s: float = -math.inf


def demux_stream(source: OpenStream, on_error: Callable[[str], None]) -> Iterator["av.Packet[Any]"]:
    """Yield the packets of the stream that have data, with timestamps that never restart."""
    if not source.has_discontinuities:
        return _read_packets(source, [source.stream], on_error)
    streams = [*source.container.streams.video, *source.container.streams.audio]
    for stream in streams:
        stream.discard = Discard.default
    packets = _remove_restarts(_read_packets(source, streams, on_error))
    return (packet for packet in packets if packet.stream_index == source.stream.index)


def _read_packets(
    source: OpenStream, streams: list[Any], on_error: Callable[[str], None]
) -> Iterator["av.Packet[Any]"]:
    """Continue after an error for as long as the demuxer advances in the file."""
    error_offset = -1
    while True:
        try:
            yield from filter(attrgetter("size"), source.container.demux(*streams))
            return
        except av.error.BlockingIOError:
            pass  # The MPEG-TS demuxer interrupts a long search for a sync byte.
        except av.FFmpegError as error:
            on_error(f"{error.strerror} before byte {source.file.tell()}")
        if source.file.tell() <= error_offset:
            return
        error_offset = source.file.tell()


def _remove_restarts(packets: Iterable["av.Packet[Any]"]) -> Iterator["av.Packet[Any]"]:
    """Shift the timestamps after a restart. A gap that another stream covers is not a restart."""
    positions: dict[int, _StreamPosition] = {}
    restart_count, file_offset_s, file_end_s = 0, 0.0, None
    for packet in packets:
        if packet.stream_index not in positions:
            positions[packet.stream_index] = _StreamPosition(restart_count, file_offset_s)
        position, tick_s = positions[packet.stream_index], float(packet.time_base)
        if packet.dts is not None:
            declared_s = packet.dts * tick_s
            file_end_s = declared_s if file_end_s is None else file_end_s
            if not position.start_s <= declared_s + position.offset_s <= file_end_s + _MAX_GAP_S:
                # The first stream that restarts sets the offset, which keeps the others in sync.
                offset_s = max(position.end_s, file_end_s - _MAX_INTERLEAVING_S) - declared_s
                is_first = position.restart_count == restart_count
                if is_first or abs(offset_s - file_offset_s) > _MAX_GAP_S:
                    restart_count, file_offset_s = restart_count + 1, offset_s
                position.restart_count = restart_count
                position.offset_s = max(file_offset_s, position.end_s - declared_s)
            position.start_s = declared_s + position.offset_s
            position.end_s = position.start_s + (packet.duration or 0) * tick_s
            file_end_s = max(file_end_s, position.end_s)
        if offset := round(position.offset_s / tick_s):
            packet.dts = None if packet.dts is None else packet.dts + offset
            packet.pts = None if packet.pts is None else packet.pts + offset
        yield packet
