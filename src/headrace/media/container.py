"""Opening a file with FFmpeg, and timing the frames of its main stream."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, BinaryIO, Literal, NamedTuple

import av
import av.logging
from av.container import InputContainer
from av.stream import Discard, Disposition, Stream

from headrace.errors import MediaError
from headrace.media.ffmpeg_log import check_log, enable_error_log
from headrace.media.integrity.framing import check_framing
from headrace.media.integrity.lengths import check_audio_duration, read_declared_length
from headrace.media.packets import decode_packets

MAX_FRAME_PIXELS = 16384 * 8192

# These formats have one stream, whose header declares the exact duration or none.
_AUDIO_FORMATS = ("aiff", "ape", "au", "caf", "flac", "mp3", "nistsphere", "w64", "wav", "wv")
_OTHER_FORMATS = (
    "aac,ac3,amr,asf,avi,dv,eac3,flv,gif,h264,hevc,ivf,matroska,mov,mpeg,mpegts,mpegvideo,mxf,ogg"
)

_CONTAINER_OPTIONS = {
    # Playlists (HLS, DASH, concat) and references in MP4 files would open other files or URLs.
    "protocol_whitelist": "none",
    "format_whitelist": ",".join((*_AUDIO_FORMATS, _OTHER_FORMATS)),
    # Generated timestamps are in the wrong order for H.264 with B-frames in AVI.
    "fflags": "-genpts",
}
_PROBE_OPTIONS = {"max_pixels": str(MAX_FRAME_PIXELS)}
_MAX_TIMESTAMP_JUMP_S = 10.0


class OpenStream(NamedTuple):
    """A stream, and its frames with their times in seconds since the start of the file."""

    stream: Stream
    timed_frames: Iterator[tuple[Any, float]]


@contextmanager
def open_stream(file: BinaryIO, kind: Literal["video", "audio"]) -> Iterator[OpenStream]:
    """Open the main `kind` stream of `file`. FFmpeg errors in the block become `MediaError`."""
    check_framing(file)
    enable_error_log()
    try:
        with av.logging.Capture() as log_records:
            container = av.open(
                file, "r", options=_PROBE_OPTIONS, container_options=_CONTAINER_OPTIONS
            )
        with container:
            check_log(log_records)
            stream = _select_stream(container, kind)
            frames = decode_packets(stream, read_declared_length(file, stream))
            yield OpenStream(stream, _add_timestamps(stream, frames))
    except av.FFmpegError as error:
        raise MediaError(
            f"the file is corrupt, truncated or not in a supported {kind} format: {error.strerror}"
        ) from error


def _add_timestamps(stream: Stream, frames: Iterator[Any]) -> Iterator[tuple[Any, float]]:
    """Yield each frame and its time in seconds since the start of the file, never decreasing."""
    container = stream.container
    assert isinstance(container, InputContainer)
    tick_s = float(stream.time_base)
    offset_s = -round((container.start_time or 0) / av.time_base / tick_s) * tick_s
    may_restart = container.format.flags & av.format.Flags.ts_discont.value
    is_audio_format = container.format.name in _AUDIO_FORMATS
    time_s = expected_time_s = audio_duration_s = 0.0
    frame = None
    for frame in frames:
        ticks = frame.best_effort_timestamp
        declared_s = expected_time_s if ticks is None else round(ticks * tick_s + offset_s, 9)
        # Concatenated MPEG streams restart their timestamps.
        has_restarted = may_restart and not 0 <= declared_s - time_s <= _MAX_TIMESTAMP_JUMP_S
        # AVI has only decoding timestamps, which are late by the decoder's delay.
        is_delayed = expected_time_s == 0 and frame.pts is None
        if has_restarted or is_delayed:
            offset_s += expected_time_s - declared_s
            declared_s = expected_time_s
        time_s = max(time_s, declared_s)
        expected_time_s = round(time_s + frame.duration * tick_s, 9)
        if is_audio_format:
            audio_duration_s += frame.samples / frame.sample_rate
        yield frame, time_s
    if frame is None:
        raise MediaError(f"the {stream.type} stream has no frames")
    if is_audio_format:
        check_audio_duration(container, stream, audio_duration_s)


def _select_stream(container: InputContainer, kind: Literal["video", "audio"]) -> Stream:
    candidates = [
        stream
        for stream in (container.streams.best(kind), *container.streams)
        if stream and stream.type == kind and Disposition.attached_pic not in stream.disposition
    ]
    if not candidates:
        raise MediaError(f"the file has no {kind} stream")
    selected_stream = candidates[0]
    if selected_stream.cctx is None:
        raise MediaError(f"FFmpeg has no decoder for the file's {kind} stream")
    # The engine runs one decoder per core. Frame threads can also lose errors (journal/media.md).
    selected_stream.cctx.thread_count = 1
    # "explode" rejects valid H.264 that was cut at an open GOP. That decoder flags damaged frames.
    error_detection = "crccheck" if selected_stream.cctx.name == "h264" else "crccheck+explode"
    selected_stream.cctx.options = {**_PROBE_OPTIONS, "err_detect": error_detection}
    for stream in container.streams:
        if stream.index != selected_stream.index:
            stream.discard = Discard.all
    return selected_stream
