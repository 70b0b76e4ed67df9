"""Reading the packets of a stream."""

import re
from collections.abc import Callable, Iterator
from operator import attrgetter
from typing import Any

import av
from av.stream import Discard

from headrace.media.container.cuts import limit_audio_timestamps
from headrace.media.container.files import search_file
from headrace.media.container.misplaced_timestamps import repair_timestamps
from headrace.media.container.restarts import remove_restarts
from headrace.media.container.streams import OpenStream
from headrace.media.validation.trailers import RAW_FORMATS, copy_packet, remove_trailer

_IVF_HEADER = re.compile(rb"DKIF")


def demux_stream(
    source: OpenStream,
    on_error: Callable[[str], None],
    on_restart: Callable[[], None] = lambda: None,
) -> Iterator["av.Packet[Any]"]:
    """Yield the packets of the stream that have data, without the restarts of an MPEG clock."""
    if source.has_discontinuities:
        packets = demux_program(source, on_error)
        if source.stream.type == "video":
            packets = repair_timestamps(packets, source)
        if source.format_name == "mpegts":
            packets = limit_audio_timestamps(packets)
        packets = remove_restarts(packets, on_restart)
        return (packet for packet in packets if packet.stream_index == source.stream.index)
    if source.format_name == "ivf":
        return _read_ivf_packets(source, on_error)
    packets = _read_packets(source, [source.stream], on_error)
    if source.format_name == "mov" and not source.stream.frames:
        return _reveal_later_recordings(packets)
    if source.edited_track:
        return source.edited_track.correct_packets(packets, source.file)
    if source.format_name in RAW_FORMATS:
        return remove_trailer(packets, source.stream.cctx.name)
    return packets


def demux_observed(
    source: OpenStream,
    on_error: Callable[[str], None],
    on_packet: Callable[["av.Packet[Any]"], None],
) -> Iterator["av.Packet[Any]"]:
    """Yield the packets of the stream that have data. Those of all streams go to `on_packet`."""
    for stream in source.container.streams:
        stream.discard = Discard.default
    for packet in _read_any_packets(source, list(source.container.streams), on_error):
        on_packet(packet)
        if packet.size and packet.stream_index == source.stream.index:
            yield packet


def demux_program(
    source: OpenStream, on_error: Callable[[str], None]
) -> Iterator["av.Packet[Any]"]:
    """Yield the packets of all video and audio streams that have the clock of the stream."""
    streams = source.list_program_streams()
    for stream in streams:
        stream.discard = Discard.default
    return _read_packets(source, streams, on_error)


def _reveal_later_recordings(packets: Iterator["av.Packet[Any]"]) -> Iterator["av.Packet[Any]"]:
    """FFmpeg hides the first fragment of each concatenated MP4 file, as if it were a repetition."""
    first_dts, is_later_recording = None, False
    for index, packet in enumerate(packets):
        first_dts = packet.dts if index == 0 else first_dts
        is_later_recording = packet.is_discard and (
            is_later_recording or (index > 0 and packet.dts == first_dts)
        )
        yield copy_packet(packet, packet.size) if is_later_recording else packet


def _read_ivf_packets(
    source: OpenStream, on_error: Callable[[str], None]
) -> Iterator["av.Packet[Any]"]:
    """FFmpeg takes the bytes after the declared frames for an incomplete frame."""
    last_offset = 0
    for index, packet in enumerate(_read_packets(source, [source.stream], on_error)):
        is_trailer = packet.is_corrupt and index == source.stream.frames > 0
        # A concatenated file would be lost.
        if not is_trailer or search_file(source.file, _IVF_HEADER, last_offset):
            last_offset = (packet.pos or 0) + packet.size
            yield packet


def _read_packets(
    source: OpenStream, streams: list[Any], on_error: Callable[[str], None]
) -> Iterator["av.Packet[Any]"]:
    return filter(attrgetter("size"), _read_any_packets(source, streams, on_error))


def _read_any_packets(
    source: OpenStream, streams: list[Any], on_error: Callable[[str], None]
) -> Iterator["av.Packet[Any]"]:
    """Continue after an error for as long as the demuxer advances in the file."""
    error_offset = -1
    while True:
        try:
            yield from source.container.demux(*streams)
            return
        except av.error.BlockingIOError:
            pass  # The MPEG-TS demuxer interrupts a long search for a sync byte.
        except av.FFmpegError as error:
            on_error(f"{error.strerror} before byte {source.file.tell()}")
        if source.file.tell() <= error_offset:
            return
        error_offset = source.file.tell()
