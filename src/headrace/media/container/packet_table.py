"""The timestamps and flags of a video's packets, obtained without decoding."""

import io
import itertools
from collections.abc import Iterable
from contextlib import suppress
from operator import attrgetter
from typing import Any, BinaryIO, NamedTuple

import av
import av.logging
import numpy as np
from numpy.typing import NDArray

from headrace.errors import MediaError
from headrace.media.container.files import preserve_offset
from headrace.media.container.packets import StreamDecoder
from headrace.media.container.streams import OpenStream
from headrace.media.container.timestamps import MAX_REORDER_DEPTH, StreamClock
from headrace.media.validation.damage import DamageLog
from headrace.media.validation.declared_size import iterate_boxes, read_at
from headrace.media.validation.order_counts import OrderCount
from headrace.media.validation.parameter_sets import ParameterTracker

_Entry = tuple[int, int, int, bool, bool]


class PacketTable(NamedTuple):
    """One entry per packet, in decoding order.

    Attributes:
        is_discarded: An edit list hides the frame.
        order_counts: The counters of the H.264 or HEVC keyframes that may affect the segment,
            by index. After a join of open GOPs, which timestamps need not show, FFmpeg may drop
            frames.
        is_scanned: The table comes from the packets, which have been inspected. Otherwise it
            comes from the index of an MP4 file, and has no `order_counts`.
        has_exact_ranges: Each packet is only the bytes at its offset, so it needs no demuxer.
    """

    pts: NDArray[np.int64]
    offsets: NDArray[np.int64]
    sizes: NDArray[np.int64]
    is_keyframe: NDArray[np.bool_]
    is_discarded: NDArray[np.bool_]
    order_counts: dict[int, OrderCount]
    is_scanned: bool = False
    has_exact_ranges: bool = True

    def select_packets(self, indices: NDArray[np.int64]) -> "PacketTable":
        """Return a table of only those packets, without `order_counts`."""
        return PacketTable(
            self.pts[indices],
            self.offsets[indices],
            self.sizes[indices],
            self.is_keyframe[indices],
            self.is_discarded[indices],
            {},
            self.is_scanned,
            self.has_exact_ranges,
        )


def read_mp4_table(source: OpenStream) -> PacketTable | None:
    """Return the table from the index of an MP4 file, without reading a packet."""
    stream, file = source.stream, source.file
    if source.format_name != "mov" or not 0 < stream.frames == len(stream.index_entries):
        return None
    entries = stream.index_entries
    get_fields = attrgetter("timestamp", "pos", "size", "is_keyframe", "is_discard")
    table = _build_table(map(get_fields, entries), {})
    # An edit list can reorder the entries, which the composition offsets do not follow.
    if (np.diff(table.offsets) <= 0).any() or table.sizes.min() <= 0:
        return None
    with preserve_offset(file):
        boxes = _find_sample_boxes(file, stream.index)
        # Each sample description is a codec record, and only demuxing shows where it changes.
        if b"stsd" not in boxes or read_at(file, boxes[b"stsd"][0] + 4, 4) != (1).to_bytes(4):
            return None
        delays = _read_composition_offsets(file, boxes.get(b"ctts"), len(entries))
    is_complete = table.offsets[-1] + table.sizes[-1] <= (source.container.size or 0)
    if delays is None or not is_complete or not source.has_declared_size:
        return None
    pts = table.pts + delays
    if stream.start_time is None or table.is_discarded.all():
        return None
    return table._replace(pts=pts - pts[~table.is_discarded].min() + stream.start_time)


def matches_first_packet(source: OpenStream, table: PacketTable) -> bool:
    """Demux one packet, and return whether it is only the bytes and the timestamp in `table`."""
    with av.logging.Capture(), suppress(av.FFmpegError):
        packet = next(source.container.demux(source.stream))
        is_plain = not (packet.is_corrupt or list(packet.iter_sidedata()))
        entry = (int(table.offsets[0]), int(table.sizes[0]), int(table.pts[0]))
        return is_plain and (packet.pos, packet.size, packet.pts) == entry
    return False


def scan_packets(source: OpenStream, end_s: float) -> PacketTable | None:
    """Demux the stream at least to `end_s`. Return None if no packet can be skipped."""
    clock, reader = StreamClock(source), StreamDecoder(source, DamageLog(is_tolerated=False))
    entries: list[_Entry] = []
    order_counts: dict[int, OrderCount] = {}
    parameters = ParameterTracker(source.stream.cctx)
    late_count, has_exact_ranges = 0, source.format_name == "mov"
    try:
        for packet in reader.scan_packets():
            headers = parameters.inspect_packet(packet)
            if packet.pts is None or not parameters.has_independent_keyframes:
                return None
            # After a join just beyond the segment, the decoder may return later frames first.
            is_counted = packet.is_keyframe and late_count <= MAX_REORDER_DEPTH
            if is_counted and (order_count := parameters.parse_order_count(headers)):
                order_counts[len(entries)] = order_count
            has_exact_ranges = has_exact_ranges and not list(packet.iter_sidedata())
            flags = reader.is_marked_keyframe(packet), packet.is_discard
            entries.append((packet.pts, packet.pos or 0, packet.size, *flags))
            is_late = packet.dts is not None and clock.convert_timestamp(packet.dts) > end_s
            late_count = late_count + 1 if is_late else 0
            # The leading pictures of the last counted keyframe must be in the table too.
            if late_count > 2 * MAX_REORDER_DEPTH:
                break
    except MediaError:
        return None
    table = _build_table(entries, order_counts)
    return table._replace(is_scanned=True, has_exact_ranges=has_exact_ranges) if entries else None


def _build_table(entries: Iterable[_Entry], order_counts: dict[int, OrderCount]) -> PacketTable:
    values = np.fromiter(itertools.chain.from_iterable(entries), np.int64)
    pts, offsets, sizes, is_keyframe, is_discarded = values.reshape(-1, 5).T
    return PacketTable(pts, offsets, sizes, is_keyframe > 0, is_discarded > 0, order_counts)


def _find_sample_boxes(file: BinaryIO, track_index: int) -> dict[bytes, tuple[int, int]]:
    """Return the start and the end offset of each box body in a track's sample table, by type."""
    box_range = (0, file.seek(0, io.SEEK_END))
    path = [(b"moov", 0), (b"trak", track_index), (b"mdia", 0), (b"minf", 0), (b"stbl", 0)]
    for box_type, index in path:
        boxes = (box for box in iterate_boxes(file, *box_range) if box[0] == box_type)
        box = next(itertools.islice(boxes, index, None), None)
        if box is None:
            return {}
        box_range = box[1:]
    return {
        box_type: (offset, min(end_offset, box_range[1]))
        for box_type, offset, end_offset in iterate_boxes(file, *box_range)
    }


def _read_composition_offsets(
    file: BinaryIO, box_range: tuple[int, int] | None, sample_count: int
) -> Any:
    """Return each sample's presentation time less its decoding time, which FFmpeg's index omits."""
    if box_range is None:
        return 0
    offset, end_offset = box_range
    body = read_at(file, offset + 8, max(0, end_offset - offset - 8))
    counts, delays = np.frombuffer(body, ">i4", len(body) // 8 * 2).reshape(-1, 2).T
    is_valid = counts.sum() == sample_count and counts.min() >= 0
    return np.repeat(delays, counts) if is_valid else None
