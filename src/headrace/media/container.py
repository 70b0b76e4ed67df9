"""Demuxing and decoding with FFmpeg, such that no damage that it notices passes silently."""

import itertools
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, BinaryIO, Literal

import av
import av.logging
from av.container import InputContainer
from av.stream import Discard, Disposition, Stream

from headrace.errors import MediaError
from headrace.media.framing import check_framing

MAX_FRAME_PIXELS = 16384 * 8192

# These formats have one stream, whose header declares the exact duration or none.
_AUDIO_FORMATS = ("aiff", "ape", "au", "caf", "flac", "mp3", "nistsphere", "w64", "wav", "wv")
# These demuxers skip damaged data, and report it only in the log.
_RESYNCHRONIZING_FORMATS = ("asf", "flv", "matroska,webm", "ogg")
_INDEXED_FORMATS = ("avi", "mov,mp4,m4a,3gp,3g2,mj2")
_OTHER_FORMATS = "aac,ac3,amr,dv,eac3,gif,h264,hevc,ivf,mpeg,mpegts,mpegvideo,mxf"

_CONTAINER_OPTIONS = {
    # Playlists (HLS, DASH, concat) and references in MP4 files would open other files or URLs.
    "protocol_whitelist": "none",
    "format_whitelist": ",".join(
        (*_AUDIO_FORMATS, *_RESYNCHRONIZING_FORMATS, *_INDEXED_FORMATS, _OTHER_FORMATS)
    ),
    # Generated timestamps are in the wrong order for H.264 with B-frames in AVI.
    "fflags": "-genpts",
}
_PROBE_OPTIONS = {"max_pixels": str(MAX_FRAME_PIXELS)}
_DURATION_TOLERANCE_S = 0.001
_MAX_TIMESTAMP_JUMP_S = 10.0


@contextmanager
def open_stream(file: BinaryIO, kind: Literal["video", "audio"]) -> Iterator[Stream]:
    """Open the main `kind` stream of `file`. FFmpeg errors in the block become `MediaError`."""
    check_framing(file)
    if (av.logging.get_level() or 0) < av.logging.ERROR:
        av.logging.set_level(av.logging.ERROR)
    av.logging.set_skip_repeated(False)
    try:
        with av.logging.Capture() as log_records:
            container = av.open(
                file, "r", options=_PROBE_OPTIONS, container_options=_CONTAINER_OPTIONS
            )
        with container:
            _check_demuxer_log(log_records)
            yield _select_stream(container, kind)
    except av.FFmpegError as error:
        raise MediaError(
            f"the file is corrupt, truncated or not in a supported {kind} format: {error.strerror}"
        ) from error


def decode_frames(stream: Stream) -> Iterator[tuple[Any, float]]:
    """Yield each frame and its time in seconds since the start of the file, never decreasing."""
    container = stream.container
    assert isinstance(container, InputContainer)
    tick_s = float(stream.time_base)
    offset_s = -round((container.start_time or 0) / av.time_base / tick_s) * tick_s
    may_restart = container.format.flags & av.format.Flags.ts_discont.value
    is_audio_format = container.format.name in _AUDIO_FORMATS
    time_s = expected_time_s = audio_duration_s = 0.0
    frame = None
    for packet in _demux_packets(container, stream):
        with av.logging.Capture():
            frames = stream.decode(packet)
        for frame in frames:
            if frame.is_corrupt or frame.decode_error_flags:
                raise MediaError(f"the file has a corrupt frame at {expected_time_s:.3f} s")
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
        _check_audio_duration(container, stream, audio_duration_s)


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
    selected_stream.cctx.options = {**_PROBE_OPTIONS, "err_detect": "crccheck+explode"}
    for stream in container.streams:
        if stream.index != selected_stream.index:
            stream.discard = Discard.all
    return selected_stream


def _demux_packets(container: InputContainer, stream: Stream) -> Iterator["av.Packet[Any]"]:
    """Yield the packets of `stream`, then check that none that the header declares is missing."""
    is_indexed = stream.type == "video" and container.format.name in _INDEXED_FORMATS
    declared_count = len(stream.index_entries) if is_indexed else 0
    packet_count = 0
    # The parser can set a packet's corruption flag two packets before the damage.
    recent_packets: deque[av.Packet[Any]] = deque(maxlen=3)
    packets = container.demux(stream)
    while True:
        with av.logging.Capture() as log_records:
            packet = next(packets, None)
        _check_demuxer_log(log_records)
        if packet is None:
            break
        recent_packets.append(packet)
        if _is_data_missing(container.format.name, recent_packets):
            raise MediaError(f"the file is truncated or corrupt at packet {packet_count}")
        packet_count += packet.size > 0
        yield packet
    if packet_count < declared_count:
        raise MediaError(
            f"the file is truncated or corrupt: it has {packet_count} of {declared_count} packets"
        )


def _is_data_missing(format_name: str, recent_packets: deque["av.Packet[Any]"]) -> bool:
    if not any(packet.is_corrupt for packet in recent_packets):
        return False
    if format_name == "mpegts":
        # A concatenation also sets the flag, but only a loss skips frames. The decoder detects
        # a loss within a frame.
        return any(
            1.5 * previous.duration < packet.dts - previous.dts
            and (packet.dts - previous.dts) * packet.time_base <= _MAX_TIMESTAMP_JUMP_S
            for previous, packet in itertools.pairwise(recent_packets)
            if previous.duration and previous.dts is not None and packet.dts is not None
        )
    # A WAV file of undeclared length ends with a short read, which sets the flag.
    return format_name != "wav"


def _check_audio_duration(container: InputContainer, stream: Stream, duration_s: float) -> None:
    declared_s = float((stream.duration or 0) * stream.time_base)
    is_declared = container.duration_estimation_method == "stream"
    if is_declared and duration_s < declared_s - _DURATION_TOLERANCE_S:
        raise MediaError(
            f"the file is truncated or corrupt: it has {duration_s:.3f} of {declared_s:.3f} s"
        )


def _check_demuxer_log(log_records: list[tuple[int, str, str]]) -> None:
    for level, component, text in log_records:
        if level <= av.logging.ERROR and component in _RESYNCHRONIZING_FORMATS:
            raise MediaError(f"the file is corrupt: {text.strip()}")
