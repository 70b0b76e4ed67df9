"""Whether a file consists of several recordings, whose total duration no header declares."""

import io
import itertools
from contextlib import suppress
from typing import Any, BinaryIO, NamedTuple

import av
from av.container import InputContainer

from headrace.media.container.restarts import MAX_GAP_S, MAX_JITTER_S
from headrace.media.validation.declared_size import EBML_ID, read_at, read_declared_size
from headrace.units import KIB

# Even steps, and shorter ones down to 0.2% of the file, where a short first recording ends.
_SAMPLED_FRACTIONS = sorted(
    [*(index / 8 for index in range(8)), *((2 / 3) ** index / 8 for index in range(1, 11)), 0.97]
)
_MAX_SAMPLED_BYTES = 256 * KIB


class _Sample(NamedTuple):
    offset: int
    stream_index: int
    time_s: float


def has_later_matroska_file(file: BinaryIO) -> bool:
    """A live recording declares no size, but no duration either."""
    if read_at(file, 0, len(EBML_ID)) != EBML_ID:
        return False
    file_bytes = file.seek(0, io.SEEK_END)
    end_offset = read_declared_size(file, file_bytes) or file_bytes
    return end_offset < file_bytes and read_at(file, end_offset, len(EBML_ID)) == EBML_ID


def has_later_fragments(stream: Any) -> bool:
    """Return whether the index of a fragmented MP4 `stream` steps back in time."""
    pairs = itertools.pairwise(entry.timestamp for entry in stream.index_entries)
    max_step = MAX_JITTER_S / float(stream.time_base)
    return any(earlier - later > max_step for earlier, later in pairs)


def has_clock_restart(container: InputContainer, main_stream: Any) -> bool:
    """Return whether samples of the timestamps of an MPEG stream step back or jump ahead."""
    streams = [main_stream]
    if len(container.programs) < 2:
        streams = [stream for stream in container.streams if stream.type in ("video", "audio")]
    offsets = (int(fraction * (container.size or 0)) for fraction in _SAMPLED_FRACTIONS)
    samples = [item for offset in offsets if (item := _read_sample(container, streams, offset))]
    pairs = [(a, b) for a, b in itertools.pairwise(samples) if a.offset < b.offset]
    if pairs:
        # A jump is most likely where the time per byte is highest.
        start, end = max(pairs, key=lambda pair: _compute_slope(*pair))
        while end.time_s - start.time_s > MAX_GAP_S:
            if end.offset - start.offset < 2:
                if _is_gap_of_all_streams(container, streams, samples, end.offset):
                    return True
                break
            if not (middle := _read_sample(container, streams, (start.offset + end.offset) // 2)):
                break
            samples.append(middle)
            is_early = middle.time_s - start.time_s > end.time_s - middle.time_s
            start, end = (start, middle) if is_early else (middle, end)
    latest_s: dict[int, float] = {}
    for _, stream_index, time_s in sorted(samples):
        if time_s < latest_s.get(stream_index, time_s) - MAX_JITTER_S:
            return True
        latest_s[stream_index] = time_s
    return False


def _is_gap_of_all_streams(
    container: InputContainer, streams: list[Any], samples: list[_Sample], offset: int
) -> bool:
    """The packets of a sparse stream may be far ahead of those beside them."""
    latest_s = max(sample.time_s for sample in samples if sample.offset < offset)
    later_samples = (_read_sample(container, [stream], offset) for stream in streams)
    return all(sample.time_s - latest_s > MAX_GAP_S for sample in later_samples if sample)


def _compute_slope(start: _Sample, end: _Sample) -> float:
    return (end.time_s - start.time_s) / (end.offset - start.offset)


def _read_sample(container: InputContainer, streams: list[Any], offset: int) -> _Sample | None:
    """Return the first decoding time of `streams` from `offset` on."""
    with suppress(av.FFmpegError):
        container.seek(offset, unsupported_byte_offset=True)
        for packet in container.demux():
            if (packet.pos or 0) > offset + _MAX_SAMPLED_BYTES:
                break
            if packet.size and packet.dts is not None and packet.stream in streams:
                return _Sample(offset, packet.stream_index, float(packet.dts * packet.time_base))
    return None
