"""A scan of fragmented MP4 in one pass, for a remote file of which the worker has no copy.

Otherwise the check of its boxes, FFmpeg's open and the scan each visit every fragment.
See journal/remote-mp4.md.
"""

import functools
import io
import math
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from typing import Any, BinaryIO

import av
import av.logging

from headrace.errors import MediaError
from headrace.media.container.files import open_ranges
from headrace.media.container.packet_table import PacketTable, scan_packets
from headrace.media.container.streams import OpenStream, measure_excess, open_measured_stream
from headrace.media.validation.damage import DamageLog
from headrace.media.validation.declared_size import Mp4SizeReader, read_at
from headrace.units import KIB

# The check follows the demuxer by one fragment's header, and reads that from these blocks.
_BLOCK_BYTES, _BLOCK_COUNT = 128 * KIB, 32


class FragmentOrderError(Exception):
    """A later fragment may change how FFmpeg reads the earlier ones, so it must see all first."""


@contextmanager
def scan_fragments(
    file: BinaryIO, check_stream: Callable[[OpenStream], None]
) -> Iterator[tuple[OpenStream, PacketTable | None]]:
    """Yield the video stream of `file`, with the result that `scan_packets` has after an open.

    Args:
        check_stream: Raises an exception if the stream needs no scan.

    Raises:
        FragmentOrderError: Only such a scan gives the result, as it does for a damaged file.
    """
    file_bytes, damage = file.seek(0, io.SEEK_END), DamageLog(is_tolerated=False)

    @functools.lru_cache(_BLOCK_COUNT)
    def read_block(index: int) -> memoryview:
        return memoryview(read_at(file, index * _BLOCK_BYTES, _BLOCK_BYTES))

    def read_range(offset: int, max_bytes: int) -> memoryview:
        return read_block(offset // _BLOCK_BYTES)[offset % _BLOCK_BYTES :][:max_bytes]

    boxes = Mp4SizeReader(open_ranges(read_range, file_bytes), file_bytes)

    is_declared = boxes.announces_size()
    view = open_ranges(read_range, file_bytes)
    excess_bytes = 0 if is_declared else None
    with ExitStack() as stack:
        try:
            source = stack.enter_context(
                open_measured_stream(view, "video", damage, excess_bytes, is_sequential=True)
            )
            if source is None or source.start_time is None:
                raise FragmentOrderError("the first fragments have no packet")
            # FFmpeg gives a track without packets the `start_time` of the others.
            late_streams = [s for s in source.container.streams if not len(s.index_entries)]
            check_stream(source)
            # An error that would have failed the open must not pass for the cut of a recording.
            table = scan_packets(
                replace(source, excess_bytes=0), math.inf, damage, boxes.check_boxes
            )
            if table and (measure_excess(file, damage, boxes.read_size) is None) == is_declared:
                raise FragmentOrderError("a later fragment declares a size")
        except MediaError as error:
            raise FragmentOrderError(str(error)) from error
        if table and not (boxes.fills_file() and _sum_sample_sizes(source) == boxes.sample_bytes):
            raise FragmentOrderError("FFmpeg may have skipped an invalid fragment")
        if table and any(_starts_before(stream, source.start_time) for stream in late_streams):
            raise FragmentOrderError("a track of a later fragment may start first")
        if table and not _has_first_timestamp(source, int(table.pts[0])):
            raise FragmentOrderError("a later fragment has shifted all timestamps")
        yield source, table


def _starts_before(stream: Any, start_time: int) -> bool:
    """Return whether the first DTS of `stream` is below `start_time`, in `av.time_base` units."""
    entries = stream.index_entries[:1]
    return any(entry.timestamp * stream.time_base * av.time_base < start_time for entry in entries)


def _sum_sample_sizes(source: OpenStream) -> int:
    return sum(entry.size for stream in source.container.streams for entry in stream.index_entries)


def _has_first_timestamp(source: OpenStream, pts: int) -> bool:
    """FFmpeg delays all frames by the most negative composition offset that it has read so far."""
    with av.logging.Capture(), suppress(av.FFmpegError):
        entry = source.stream.index_entries[0]
        source.container.seek(entry.timestamp, stream=source.stream, any_frame=True)
        packet = next(source.container.demux(source.stream))
        return bool((packet.pos, packet.pts) == (entry.pos, pts))
    return False
