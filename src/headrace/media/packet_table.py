"""The timestamps and flags of a video's packets, obtained without decoding."""

import io
import itertools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.errors import MediaError
from headrace.media.container import OpenStream
from headrace.media.damage import DamageLog
from headrace.media.declared_size import iterate_boxes, read_at
from headrace.media.packets import StreamDecoder
from headrace.media.pictures import H264_IDR_SLICE, PACKET_HEAD_BYTES, find_h264_unit_types
from headrace.media.timestamps import StreamClock


class PacketTable(NamedTuple):
    """One entry per packet, in decoding order.

    Attributes:
        is_discarded: An edit list hides the frame.
        is_open_keyframe: Given a keyframe's index, whether it is H.264 without an IDR picture.
            Timestamps do not show that, and after a join FFmpeg may drop the frames that follow.
    """

    pts: NDArray[np.int64]
    offsets: NDArray[np.int64]
    is_keyframe: NDArray[np.bool_]
    is_discarded: NDArray[np.bool_]
    is_open_keyframe: Callable[[int], bool]


def read_mp4_table(source: OpenStream) -> PacketTable | None:
    """Return the table from the index of an MP4 file, if possible. No packet is read."""
    stream, file = source.stream, source.file
    if source.format_name != "mov" or not 0 < stream.frames == len(stream.index_entries):
        return None
    entries = [(e.timestamp, e.pos, e.is_keyframe, e.is_discard) for e in stream.index_entries]

    def is_open_keyframe(index: int) -> bool:
        with _preserve_offset(file):
            return _lacks_idr_picture(stream, read_at(file, entries[index][1], PACKET_HEAD_BYTES))

    table = _build_table(entries, is_open_keyframe)
    with _preserve_offset(file):
        delays = _read_composition_offsets(file, stream.index, len(entries))
    is_complete = table.offsets[-1] + stream.index_entries[-1].size <= (source.container.size or 0)
    if delays is None or not is_complete or not source.has_declared_size:
        return None
    pts = table.pts + delays
    if stream.start_time is None or table.is_discarded.all():
        return None
    return table._replace(pts=pts - pts[~table.is_discarded].min() + stream.start_time)


def scan_packets(source: OpenStream, end_s: float) -> PacketTable | None:
    """Demux the stream at least to `end_s`. Return None if it is damaged or lacks timestamps."""
    clock, reader = StreamClock(source), StreamDecoder(source, DamageLog(is_tolerated=False))
    entries: list[tuple[int, int, bool, bool]] = []
    open_indices = set()
    try:
        for packet in reader.scan_packets():
            if packet.pts is None:
                return None
            if packet.is_keyframe and _lacks_idr_picture(source.stream, memoryview(packet)):
                open_indices.add(len(entries))
            entries.append((packet.pts, packet.pos or 0, packet.is_keyframe, packet.is_discard))
            if packet.dts is not None and clock.convert_timestamp(packet.dts) > end_s:
                break
    except MediaError:
        return None
    return _build_table(entries, open_indices.__contains__) if entries else None


def _build_table(
    entries: list[tuple[int, int, bool, bool]], is_open_keyframe: Callable[[int], bool]
) -> PacketTable:
    pts, offsets, is_keyframe, is_discarded = np.array(entries, np.int64).T
    return PacketTable(pts, offsets, is_keyframe > 0, is_discarded > 0, is_open_keyframe)


def _lacks_idr_picture(stream: Any, data: bytes | memoryview) -> bool:
    return stream.cctx.name == "h264" and H264_IDR_SLICE not in find_h264_unit_types(data)


@contextmanager
def _preserve_offset(file: BinaryIO) -> Iterator[None]:
    """The demuxer does not seek if it believes that it is in the right position."""
    offset = file.tell()
    yield
    file.seek(offset)


def _read_composition_offsets(file: BinaryIO, track_index: int, sample_count: int) -> Any:
    """Return each sample's presentation time less its decoding time, which FFmpeg's index omits."""
    box_range = (0, file.seek(0, io.SEEK_END))
    path = [(b"moov", 0), (b"trak", track_index), (b"mdia", 0), (b"minf", 0), (b"stbl", 0)]
    for box_type, index in path:
        boxes = (box for box in iterate_boxes(file, *box_range) if box[0] == box_type)
        box = next(itertools.islice(boxes, index, None), None)
        if box is None:
            return None
        box_range = box[1:]
    for box_type, offset, end_offset in iterate_boxes(file, *box_range):
        if box_type == b"ctts":
            body = read_at(file, offset + 8, max(0, min(end_offset, box_range[1]) - offset - 8))
            counts, delays = np.frombuffer(body, ">i4", len(body) // 8 * 2).reshape(-1, 2).T
            is_valid = counts.sum() == sample_count and counts.min() >= 0
            return np.repeat(delays, counts) if is_valid else None
    return 0
