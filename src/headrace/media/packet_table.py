"""The timestamps and flags of a video's packets, obtained without decoding."""

import io
import itertools
from collections.abc import Iterable
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.errors import MediaError
from headrace.media.container import OpenStream
from headrace.media.damage import DamageLog
from headrace.media.declared_size import iterate_boxes, read_at
from headrace.media.packets import StreamDecoder
from headrace.media.timestamps import StreamClock


class PacketTable(NamedTuple):
    """One entry per packet, in decoding order. An edit list hides the discarded ones."""

    pts: NDArray[np.int64]
    offsets: NDArray[np.int64]
    is_keyframe: NDArray[np.bool_]
    is_discarded: NDArray[np.bool_]


def read_mp4_table(source: OpenStream) -> PacketTable | None:
    """Return the table from the index of an MP4 file, if possible. No packet is read."""
    stream, file = source.stream, source.file
    if source.format_name != "mov" or not 0 < stream.frames == len(stream.index_entries):
        return None
    entries = [(e.timestamp, e.pos, e.is_keyframe, e.is_discard) for e in stream.index_entries]
    table = _build_table(entries)
    demuxer_offset = file.tell()
    delays = _read_composition_offsets(file, stream.index, len(entries))
    file.seek(demuxer_offset)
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
    entries = []
    try:
        for packet in reader.scan_packets():
            if packet.pts is None:
                return None
            entries.append((packet.pts, packet.pos or 0, packet.is_keyframe, packet.is_discard))
            if packet.dts is not None and clock.convert_timestamp(packet.dts) > end_s:
                break
    except MediaError:
        return None
    return _build_table(entries) if entries else None


def _build_table(entries: Iterable[tuple[int, int, bool, bool]]) -> PacketTable:
    pts, offsets, is_keyframe, is_discarded = np.array(entries, np.int64).T
    return PacketTable(pts, offsets, is_keyframe.astype(bool), is_discarded.astype(bool))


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
