"""The duration of MPEG-TS and MPEG-PS, which only their timestamps declare."""

import itertools
import math
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from operator import attrgetter
from typing import Any, NamedTuple

import av
from av.container import InputContainer

from headrace.media.container.cuts import MAX_REORDER_DEPTH
from headrace.media.container.misplaced_timestamps import repair_timestamps
from headrace.media.container.restarts import MAX_GAP_S, MAX_JITTER_S
from headrace.media.container.streams import OpenStream, has_changed_stream_type
from headrace.media.validation.later_recordings import (
    has_earlier_recording,
    has_later_recording,
    is_replaced_stream,
)
from headrace.units import KIB

# Even steps, and shorter ones down to 0.2% of the file, where a short first recording ends.
_SAMPLED_FRACTIONS = sorted(
    [*(index / 8 for index in range(8)), *((2 / 3) ** index / 8 for index in range(1, 11)), 0.97]
)
_MAX_SAMPLED_BYTES = 256 * KIB
# FFmpeg has read as much for its own estimate.
_TAIL_BYTES = 250_000
_COMPARED_SPAN_COUNT = 4
_UNPARSED_FLAGS = av.container.Flags.no_parse.value | av.container.Flags.no_fillin.value


class _Sample(NamedTuple):
    offset: int
    stream_index: int
    time_s: float


@dataclass
class _Span:
    """A packet with a PES timestamp, and the later packets of its stream that have none.

    Attributes:
        start_s, end_s: Decoding times.
        delay_s: How much later than `start_s` the first packet is presented.
        frame_s: The duration of the first packet.
    """

    offset: int
    start_s: float
    end_s: float
    delay_s: float
    frame_s: float


def measure_mpeg_duration(source: OpenStream, estimate_s: float) -> float | None:
    """Return the duration, or None for joined recordings.

    FFmpeg's `estimate_s` ends one guessed interval after the last PES timestamp.
    """
    container, streams = source.container, source.list_program_streams()
    tail_offset = max(0, (container.size or 0) - _TAIL_BYTES)
    spans = _read_spans(source, streams, tail_offset, _TAIL_BYTES)
    main_spans = spans[source.stream.index]
    last_offset = main_spans[-1].offset if main_spans else None
    if (
        _has_clock_restart(source, streams, last_offset)
        or has_changed_stream_type(container)
        or (source.format_name == "mpeg" and _repeats_timestamp(main_spans))
        or _has_other_recording(source, last_offset, tail_offset)
    ):
        return None
    start_s = min(
        (float(s.start_time * s.time_base) for s in streams if s.start_time is not None),
        default=math.inf,
    )
    ends_s = [_compute_end_s(stream, spans[stream.index]) for stream in streams]
    duration_s = round(max(ends_s) - start_s, 6)
    # Another program, or a stream that is absent from the tail, may last longest.
    is_complete = len(container.programs) < 2 and all(spans.values()) and duration_s > 0
    return duration_s if is_complete else max(estimate_s, duration_s)


def _compute_end_s(stream: Any, spans: list[_Span]) -> float:
    """Return the presentation time at which the last frame of `spans` ends."""
    if not spans:
        return -math.inf
    last_span = spans[-1]
    intervals_s = [b.start_s - a.start_s for a, b in itertools.pairwise(spans)]
    max_delay_s = MAX_REORDER_DEPTH * max([last_span.frame_s, *intervals_s])
    spans = [span for span in spans if span.delay_s <= max_delay_s]  # The others are corrupt.
    depth = stream.cctx.reorder_depth if stream.cctx and stream.type == "video" else 0
    delay_s = min(depth * last_span.frame_s, max((span.delay_s for span in spans), default=0.0))
    ends_s = [span.start_s + span.delay_s + span.frame_s for span in spans]
    return max([last_span.end_s + delay_s, *ends_s])


def _has_other_recording(source: OpenStream, last_offset: int | None, tail_offset: int) -> bool:
    """Return whether a recording with other streams precedes or follows."""
    if has_earlier_recording(source):
        return True
    if last_offset is None:
        return is_replaced_stream(source, tail_offset)
    return has_later_recording(source, last_offset)


def _repeats_timestamp(spans: list[_Span]) -> bool:
    """A short recording may have only one timestamp, so that of the next does not step back."""
    return any(
        later.start_s <= earlier.start_s and later.start_s < earlier.end_s - MAX_JITTER_S
        for earlier, later in itertools.pairwise(spans)
    )


def _has_clock_restart(source: OpenStream, streams: list[Any], last_offset: int | None) -> bool:
    """Return whether samples of the timestamps step back or jump ahead."""
    container = source.container
    offsets = [int(fraction * (container.size or 0)) for fraction in _SAMPLED_FRACTIONS]
    offsets = sorted({*offsets, last_offset or 0})
    samples = [item for offset in offsets if (item := _read_sample(container, streams, offset))]
    pairs = [(a, b) for a, b in itertools.pairwise(samples) if a.offset < b.offset]
    if pairs:
        # A jump is most likely where the time per byte is highest.
        start, end = max(pairs, key=lambda pair: _compute_slope(*pair))
        while end.time_s - start.time_s > MAX_GAP_S:
            if end.offset - start.offset < 2:
                if _is_gap_of_all_streams(source, streams, samples, end.offset):
                    return True
                break
            if not (middle := _read_sample(container, streams, (start.offset + end.offset) // 2)):
                break
            samples.append(middle)
            is_early = middle.time_s - start.time_s > end.time_s - middle.time_s
            start, end = (start, middle) if is_early else (middle, end)
    # Only times of one stream are comparable, and a join can change which stream is read first.
    for start, end in pairs:
        if start.stream_index != end.stream_index and end.time_s < start.time_s - MAX_JITTER_S:
            for stream, offset in itertools.product(streams, (start.offset, end.offset)):
                samples += filter(None, [_read_sample(container, [stream], offset)])
    latest_s: dict[int, float] = {}
    for _, stream_index, time_s in sorted(samples):
        if time_s < latest_s.get(stream_index, time_s) - MAX_JITTER_S:
            return True
        latest_s[stream_index] = time_s
    return False


def _is_gap_of_all_streams(
    source: OpenStream, streams: list[Any], samples: list[_Sample], offset: int
) -> bool:
    """The packets of a sparse stream may be far ahead of those beside them."""
    earlier_samples = (sample for sample in samples if sample.offset < offset)
    latest = max(earlier_samples, key=attrgetter("time_s"))
    spans = _read_spans(source, streams, latest.offset, _MAX_SAMPLED_BYTES)[latest.stream_index]
    # After a seek, the parser may take the rest of a frame and the next one for one packet.
    end_s = max([latest.time_s, *(span.end_s + span.frame_s for span in spans[:1])])
    # A time lapse may declare shorter frames than its regular interval.
    spans = _read_spans(source, streams, 0, _MAX_SAMPLED_BYTES)[latest.stream_index]
    pairs = itertools.pairwise(spans[:_COMPARED_SPAN_COUNT])
    end_s += max(0.0, min((b.start_s - a.end_s for a, b in pairs), default=0.0))
    later_samples = (_read_sample(source.container, [stream], offset) for stream in streams)
    return all(sample.time_s - end_s > MAX_GAP_S for sample in later_samples if sample)


def _compute_slope(start: _Sample, end: _Sample) -> float:
    return (end.time_s - start.time_s) / (end.offset - start.offset)


def _read_sample(container: InputContainer, streams: list[Any], offset: int) -> _Sample | None:
    """Return the first decoding time in a PES header of `streams` from `offset` on."""
    # For the partial frame after a seek, FFmpeg would derive a time that can be a frame early.
    flags = container.flags
    container.flags = flags | _UNPARSED_FLAGS
    try:
        for packet in _read_packets(container, streams, offset, _MAX_SAMPLED_BYTES):
            if packet.dts is not None:
                return _Sample(offset, packet.stream_index, float(packet.dts * packet.time_base))
        return None
    finally:
        container.flags = flags


def _read_spans(
    source: OpenStream, streams: list[Any], offset: int, size_bytes: int
) -> dict[int, list[_Span]]:
    """Return the spans in a range of the file, by stream index."""
    spans: dict[int, list[_Span]] = {stream.index: [] for stream in streams}
    packets = _read_packets(source.container, streams, offset, size_bytes)
    if source.stream.type == "video":
        packets = repair_timestamps(packets, source)
    for packet in packets:
        items, tick_s = spans[packet.stream_index], float(packet.time_base)
        duration_s = (packet.duration or 0) * tick_s
        if packet.pos is not None and packet.pts is not None:
            start_s = min(packet.pts, packet.pts if packet.dts is None else packet.dts) * tick_s
            delay_s = packet.pts * tick_s - start_s
            items.append(_Span(packet.pos, start_s, start_s + duration_s, delay_s, duration_s))
        elif items:
            items[-1].end_s += duration_s
    return spans


def _read_packets(
    container: InputContainer, streams: list[Any], offset: int, size_bytes: int
) -> Iterator["av.Packet[Any]"]:
    with suppress(av.FFmpegError):
        container.seek(offset, unsupported_byte_offset=True)
        for packet in container.demux():
            if (packet.pos or 0) > offset + size_bytes:
                return
            if packet.size and packet.stream in streams:
                yield packet
