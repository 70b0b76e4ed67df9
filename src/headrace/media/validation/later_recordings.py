"""Whether FFmpeg reads all recordings of a joined file."""

import re
from contextlib import suppress
from typing import Any

import av
import av.logging

from headrace.errors import MediaError
from headrace.media.container.files import open_view, preserve_offset, search_file
from headrace.media.container.streams import (
    PROBE_BYTES,
    OpenStream,
    open_stream,
    open_transport_stream,
)
from headrace.media.validation.damage import DamageLog
from headrace.media.validation.declared_size import MATROSKA_HEADER, read_at
from headrace.media.validation.sequences import COLOR_TAGS
from headrace.units import MIB

_SEARCH_BYTES = 4 * MIB
_MATROSKA_CLUSTER_ID = b"\x1f\x43\xb6\x75"
_OGG_FIRST_PAGE = b"OggS\0\2"
_OGG_END_FLAG = 4
# The granule position of a page is 0 in the headers, and -1 if no packet ends in it.
_OGG_DATA_PAGE = re.compile(rb"OggS\0([\0-\7])(?!\0{8}|\xff{8}).{8}", re.DOTALL)


def has_earlier_recording(source: OpenStream) -> bool:
    """Return whether the stream replaces another of its kind, which ends before its first packet.

    FFmpeg lists the streams of both MPEG-TS recordings if the first is short.
    """
    stream = source.stream
    first_index = min(item.index for item in source.container.streams if item.type == stream.type)
    if source.format_name != "mpegts" or first_index == stream.index:
        return False
    if not (first_offset := _find_first_offset(source)):
        return False
    with preserve_offset(source.file):
        head = read_at(source.file, 0, first_offset)
        if not (earlier_ids := _list_packet_ids(head, stream.type)):
            return False
        rest = read_at(source.file, first_offset, _SEARCH_BYTES)
    later_ids = {stream_id for stream_id, _ in _list_declared_streams(rest, stream.type)}
    ended_ids = earlier_ids - later_ids
    return stream.id in later_ids and bool(
        ended_ids and ended_ids - _list_packet_ids(rest, stream.type)
    )


def has_later_recording(source: OpenStream, last_offset: int) -> bool:
    """Return whether another stream of its kind starts after its last packet, at `last_offset`."""
    is_live_matroska = source.format_name == "matroska" and not source.has_declared_size
    if not (is_live_matroska or source.format_name in ("mpegts", "ogg")):
        return False
    with preserve_offset(source.file):
        rest = read_at(source.file, last_offset, _SEARCH_BYTES)
        if is_live_matroska:
            header = MATROSKA_HEADER.search(rest)
            return header is not None and _MATROSKA_CLUSTER_ID in rest[header.end() :]
        if source.format_name == "ogg":
            return _has_ogg_data(rest.partition(_OGG_FIRST_PAGE)[2])
        later_streams = _list_declared_streams(rest, source.stream.type)
        if not (later_streams := later_streams - {_identify_stream(source.stream)}):
            return False
        size_bytes, earlier_streams = min(last_offset, _SEARCH_BYTES), set()
        for offset in {0, last_offset - size_bytes}:
            data = read_at(source.file, offset, size_bytes)
            earlier_streams |= _list_declared_streams(data, source.stream.type)
    return bool(earlier_streams and later_streams - earlier_streams)


def is_replaced_stream(source: OpenStream, offset: int) -> bool:
    """Return whether the MPEG-TS tables from `offset` on declare only other streams of its kind."""
    if source.format_name != "mpegts":
        return False
    with preserve_offset(source.file):
        rest = read_at(source.file, offset, _SEARCH_BYTES)
    streams = _list_declared_streams(rest, source.stream.type)
    return bool(streams) and _identify_stream(source.stream) not in streams


def has_equal_live_recordings(source: OpenStream) -> bool:
    """Return whether FFmpeg decodes all concatenated Matroska files with the first one's header."""
    with preserve_offset(source.file), suppress(MediaError):
        offsets = search_file(source.file, MATROSKA_HEADER)
        recordings = [_describe_recording(source, offset) for offset in offsets]
        return len(recordings) > 1 and all(recording == recordings[0] for recording in recordings)
    return False


def _describe_recording(source: OpenStream, offset: int) -> list[object]:
    """Return what the header at `offset` declares. FFmpeg skips a later recording with a size."""
    file, damage = open_view(source.file, offset), DamageLog(is_tolerated=False)
    with open_stream(file, source.stream.type, damage) as recording:
        stream, decoder = recording.stream, recording.stream.cctx
        values = [recording.has_declared_size, stream.index, stream.id, stream.time_base]
        values += [decoder.name, decoder.extradata, decoder.format and decoder.format.name]
        if decoder.type == "audio":
            return [*values, decoder.sample_rate, decoder.layout.name]
        values += [stream.sample_aspect_ratio, dict(decoder.coded_side_data), decoder.codec_tag]
        return [*values, *(getattr(decoder, name) for name in ("width", "height", *COLOR_TAGS))]


def _has_ogg_data(recording: bytes) -> bool:
    """A `recording` that stops within its first data page has lost no complete frame."""
    page = _OGG_DATA_PAGE.search(recording)
    return page is not None and (
        ord(page[1]) >= _OGG_END_FLAG or b"OggS" in recording[page.end() :]
    )


def _list_declared_streams(data: bytes, kind: str) -> set[tuple[int, str]]:
    """Return the `kind` streams in the program tables of a piece of a transport stream."""
    with av.logging.Capture(), suppress(av.FFmpegError), open_transport_stream(data) as container:
        streams = (stream for program in container.programs for stream in program.streams)
        return {_identify_stream(stream) for stream in streams if stream.type == kind}
    return set()


def _list_packet_ids(data: bytes, kind: str) -> set[int]:
    """Return the PIDs of the `kind` streams that have a packet in a piece of a transport stream."""
    with av.logging.Capture(), suppress(av.FFmpegError), open_transport_stream(data) as container:
        streams = (packet.stream for packet in container.demux() if packet.size)
        return {stream.id for stream in streams if stream and stream.type == kind}
    return set()


def _find_first_offset(source: OpenStream) -> int | None:
    """Return the offset of the stream's first packet, if it lies within `PROBE_BYTES`."""
    with suppress(av.FFmpegError), source.reopen_stream(source.stream.index) as copy:
        for packet in copy.container.demux():
            if (packet.pos or 0) > PROBE_BYTES:
                break
            if packet.stream_index == source.stream.index:
                return packet.pos
    return None


def _identify_stream(stream: Any) -> tuple[int, str]:
    # The table has one type for all MPEG audio, and one for MPEG-1 and MPEG-2 video.
    name = stream.cctx.codec.canonical_name if stream.cctx else ""
    return stream.id, "mpeg" if name.startswith("mp") else name
