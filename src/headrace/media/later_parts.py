"""Whether FFmpeg continues with the later parts of a joined Ogg, MPEG-TS or Matroska file."""

import re
from contextlib import suppress
from typing import Any

import av
import av.logging

from headrace.errors import MediaError
from headrace.media.container import OpenStream, open_stream, open_transport_stream
from headrace.media.damage import DamageLog
from headrace.media.declared_size import EBML_ID, read_at
from headrace.media.files import open_view, preserve_offset
from headrace.units import MIB

_SEARCH_BYTES = 4 * MIB
_LIVE_SEGMENT_MESSAGE = re.compile(r"unknown-length element with ID 0x18538067 at pos\. (\w+)")
_MAX_EBML_HEADER_BYTES = 256
_OGG_FIRST_PAGE = b"OggS\0\2"
_OGG_END_FLAG = 4
# The granule position of a page is 0 in the headers, and -1 if no packet ends in it.
_OGG_DATA_PAGE = re.compile(rb"OggS\0([\0-\7])(?!\0{8}|\xff{8}).{8}", re.DOTALL)


def has_later_part(source: OpenStream, last_offset: int) -> bool:
    """Return whether another stream of its kind starts after its last packet, at `last_offset`."""
    if source.format_name not in ("mpegts", "ogg"):
        return False
    with preserve_offset(source.file):
        rest = read_at(source.file, last_offset, _SEARCH_BYTES)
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


def is_live_matroska_join(source: OpenStream, message: str) -> bool:
    """Return whether `message` reports a concatenated file that the same decoder can continue."""
    if not (match := _LIVE_SEGMENT_MESSAGE.search(message)):
        return False
    end_offset = int(match[1], 16)
    start_offset = max(0, end_offset - _MAX_EBML_HEADER_BYTES)
    with preserve_offset(source.file), suppress(MediaError):
        index = read_at(source.file, start_offset, end_offset - start_offset).rfind(EBML_ID)
        return index >= 0 and (
            _describe_part(source, start_offset + index) == _describe_part(source, 0)
        )
    return False


def _describe_part(source: OpenStream, offset: int) -> list[object]:
    """Return the parameters that FFmpeg reads only from the header of the first part."""
    file, damage = open_view(source.file, offset), DamageLog(is_tolerated=False)
    with open_stream(file, source.stream.type, damage) as part:
        decoder = part.stream.cctx
        values = [part.stream.index, part.stream.time_base, decoder.name, decoder.extradata]
        if decoder.type == "audio":
            return [*values, decoder.sample_rate, decoder.layout.name]
        return [*values, decoder.width, decoder.height]


def _has_ogg_data(part: bytes) -> bool:
    """A recording that stops within the first data page of `part` has lost no complete frame."""
    page = _OGG_DATA_PAGE.search(part)
    return page is not None and (ord(page[1]) >= _OGG_END_FLAG or b"OggS" in part[page.end() :])


def _list_declared_streams(data: bytes, kind: str) -> set[tuple[int, str]]:
    """Return the `kind` streams in the program tables of a piece of a transport stream."""
    with av.logging.Capture(), suppress(av.FFmpegError), open_transport_stream(data) as container:
        streams = (stream for program in container.programs for stream in program.streams)
        return {_identify_stream(stream) for stream in streams if stream.type == kind}
    return set()


def _identify_stream(stream: Any) -> tuple[int, str]:
    # The table has one type for all MPEG audio, and one for MPEG-1 and MPEG-2 video.
    name = stream.cctx.codec.canonical_name if stream.cctx else ""
    return stream.id, "mpeg" if name.startswith("mp") else name
