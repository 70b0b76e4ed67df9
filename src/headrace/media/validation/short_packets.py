"""The last packet of a truncated recording, in a format that declares packet lengths."""

import io
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from typing import Any

import av

from headrace.media.container.files import open_ranges, preserve_offset
from headrace.media.container.streams import OpenStream
from headrace.media.validation.declared_size import read_at

SHORT_PACKET_FORMATS = ("avi", "nut")


def find_short_packet(
    source: OpenStream,
    packets: Iterator["av.Packet[Any]"],
    on_partial: Callable[["av.Packet[Any]"], None],
) -> Iterator["av.Packet[Any]"]:
    """Yield `packets`. One that is shorter than its header declares first goes to `on_partial`."""
    with preserve_offset(source.file):
        file_bytes = source.file.seek(0, io.SEEK_END)
    for packet in packets:
        is_at_end = packet.pos is not None and packet.pos + packet.size >= file_bytes
        if source.format_name == "nut":
            is_short = is_at_end and _grows_with_file(source, packet, file_bytes)
        else:
            is_short = packet.is_corrupt
        if is_short:
            on_partial(packet)
        yield packet


def _grows_with_file(source: OpenStream, packet: "av.Packet[Any]", file_bytes: int) -> bool:
    """The NUT demuxer does not flag a short packet, but adds a byte that is appended to it."""

    def read_range(offset: int, max_bytes: int) -> bytes:
        data = read_at(source.file, offset, max_bytes) if offset < file_bytes else b""
        return data + bytes(offset <= file_bytes < offset + max_bytes)

    padded = replace(source, file=open_ranges(read_range, file_bytes + 1))
    with (
        preserve_offset(source.file),
        suppress(av.FFmpegError),
        padded.reopen_stream(source.stream.index) as copy,
    ):
        for candidate in copy.container.demux(copy.stream):
            if candidate.pos == packet.pos:
                return bool(candidate.size > packet.size)
    return False
