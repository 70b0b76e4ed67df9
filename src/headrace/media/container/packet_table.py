"""The timestamps and flags of a video's packets, obtained without decoding."""

import math
import struct
import zlib
from collections.abc import Callable
from contextlib import suppress
from operator import attrgetter
from typing import Any, NamedTuple

import av
import av.logging
import numpy as np
from numpy.typing import NDArray

from headrace.errors import MediaError
from headrace.media.container.cuts import MAX_REORDER_DEPTH
from headrace.media.container.files import preserve_offset
from headrace.media.container.mp4_boxes import find_sample_boxes, read_composition_offsets
from headrace.media.container.packets import StreamDecoder
from headrace.media.container.streams import OpenStream
from headrace.media.container.timestamps import StreamClock
from headrace.media.validation.damage import DamageLog
from headrace.media.validation.declared_size import read_at
from headrace.media.validation.order_counts import OrderCount
from headrace.media.validation.output_order import CountOrderTracker, is_h264_reordered
from headrace.media.validation.parameter_sets import ParameterTracker

# The timestamp, offset, size, flags and checksum of a scanned packet.
_ENTRY = struct.Struct("<qqi??I")
_ENTRY_DTYPE = np.dtype("<i8,<i8,<i4,?,?,<u4")
# By format, what lies between the position of a packet and its data. A Matroska block has a track
# number, a timestamp and flags there, unless it is laced.
_PACKET_HEADER_BYTES = {"mov": 0, "matroska": 4}
# It has an alpha channel or dynamic HDR metadata, which change no pixels of FFmpeg's decoders.
_UNUSED_SIDE_DATA = "matroska_block_additional"


class PacketTable(NamedTuple):
    """One entry per packet, in decoding order.

    Attributes:
        is_discarded: An edit list hides the frame.
        order_counts: The counters of the H.264 or HEVC keyframes that may affect the segment,
            by index. After a join of open GOPs, which timestamps need not show, FFmpeg may drop
            frames.
        checksums: The CRC-32 of each packet, if the table comes from a scan, which has inspected
            them. Otherwise it comes from the index of an MP4 file, and has no `order_counts`.
        has_exact_ranges: Each packet is only the bytes at its offset, so it needs no demuxer.
    """

    pts: NDArray[np.int64]
    offsets: NDArray[np.int64]
    sizes: NDArray[np.int32]
    is_keyframe: NDArray[np.bool_]
    is_discarded: NDArray[np.bool_]
    order_counts: dict[int, OrderCount]
    checksums: NDArray[np.uint32] | None = None
    has_exact_ranges: bool = True

    @property
    def is_scanned(self) -> bool:
        return self.checksums is not None

    def matches_packet(self, index: int, data: bytes) -> bool:
        """Return False if a scan has found other `data` in that packet."""
        return self.checksums is None or zlib.crc32(data) == self.checksums[index]

    def select_packets(self, indices: NDArray[np.int64]) -> "PacketTable":
        """Return a table of only those packets, without `order_counts`."""
        return PacketTable(
            self.pts[indices],
            self.offsets[indices],
            self.sizes[indices],
            self.is_keyframe[indices],
            self.is_discarded[indices],
            {},
            None if self.checksums is None else self.checksums[indices],
            self.has_exact_ranges,
        )


def read_mp4_table(source: OpenStream) -> PacketTable | None:
    """Return the table from the index of an MP4 file, without reading a packet."""
    stream, file = source.stream, source.file
    if source.format_name != "mov" or not 0 < stream.frames == len(stream.index_entries):
        return None
    if source.edited_track:
        return None
    entries = stream.index_entries
    with preserve_offset(file):
        boxes = find_sample_boxes(file, stream.index)
        # Each sample description is a codec record, and only demuxing shows where it changes.
        if b"stsd" not in boxes or read_at(file, boxes[b"stsd"][0] + 4, 4) != (1).to_bytes(4):
            return None
        delays = read_composition_offsets(file, boxes.get(b"ctts"), len(entries))
    if delays is None or not source.has_declared_size or stream.start_time is None:
        return None

    def read_column(name: str, dtype: type) -> NDArray[Any]:
        return np.fromiter(map(attrgetter(name), entries), dtype, len(entries))

    # FFmpeg's own index is several times larger, so no second copy of a column is made beside it.
    pts = read_column("timestamp", np.int64)
    pts += delays
    del delays
    offsets, sizes = read_column("pos", np.int64), read_column("size", np.int32)
    is_keyframe, is_discarded = read_column("is_keyframe", bool), read_column("is_discard", bool)
    # An edit list can reorder the entries, which the composition offsets do not follow.
    if (offsets[1:] <= offsets[:-1]).any() or sizes.min() <= 0 or is_discarded.all():
        return None
    if offsets[-1] + sizes[-1] > (source.container.size or 0):
        return None
    pts += stream.start_time - pts.min(where=~is_discarded, initial=pts.max())
    return PacketTable(pts, offsets, sizes, is_keyframe, is_discarded, {})


def matches_first_packet(source: OpenStream, table: PacketTable) -> bool:
    """Demux one packet, and return whether it is only the bytes and the timestamp in `table`."""
    with av.logging.Capture(), suppress(av.FFmpegError):
        packet = next(source.container.demux(source.stream))
        is_plain = not (packet.is_corrupt or list(packet.iter_sidedata()))
        entry = (int(table.offsets[0]), int(table.sizes[0]), int(table.pts[0]))
        return is_plain and (packet.pos, packet.size, packet.pts) == entry
    return False


def scan_packets(
    source: OpenStream,
    end_s: float,
    damage: DamageLog,
    on_offset: Callable[[int], None] = lambda _: None,
) -> PacketTable | None:
    """Demux the stream at least to `end_s`. Return None if no packet can be skipped.

    Args:
        on_offset: Gets the offset of each packet, once that has been read.

    Raises:
        MediaError: The demuxer has found damage before `end_s`, which is not tolerated.
    """
    clock, reader = StreamClock(source), StreamDecoder(source, DamageLog(is_tolerated=False))
    entries, latest_pts, has_restarted = bytearray(), -math.inf, False
    order_counts: dict[int, OrderCount] = {}
    parameters = ParameterTracker(source.stream.cctx)
    late_count, has_exact_ranges = 0, source.format_name in _PACKET_HEADER_BYTES
    header_bytes = _PACKET_HEADER_BYTES.get(source.format_name, 0)
    is_h264, previous_pts, previous_headers = source.stream.cctx.name == "h264", 0, None
    # In other formats, a full decode reports a dropped picture as damage.
    may_drop_pictures = is_h264 and source.has_discontinuities
    count_order = CountOrderTracker(parameters)
    try:
        for index, packet in enumerate(reader.scan_packets()):
            if packet is None or source.follows_jump(index):
                return None
            headers = parameters.inspect_packet(packet)
            if packet.pts is None or not parameters.has_independent_keyframes:
                return None
            if not parameters.has_one_frame_per_packet:
                return None
            if may_drop_pictures and not count_order.check_picture(
                packet.pts, packet.is_keyframe, headers
            ):
                return None
            has_restarted |= packet.is_keyframe and packet.pts <= latest_pts
            latest_pts = max(latest_pts, packet.pts)
            if (
                is_h264
                and previous_headers
                and packet.pts > previous_pts
                and is_h264_reordered(parameters, previous_headers, headers)
            ):
                return None
            previous_pts, previous_headers = packet.pts, headers
            # After a join just beyond the segment, the decoder may return later frames first.
            is_counted = packet.is_keyframe and late_count <= MAX_REORDER_DEPTH
            if is_counted and (order_count := parameters.parse_order_count(headers)):
                _add_order_count(order_counts, index, order_count)
            has_exact_ranges = has_exact_ranges and all(
                item.data_type == _UNUSED_SIDE_DATA for item in packet.iter_sidedata()
            )
            flags = reader.is_marked_keyframe(packet), packet.is_discard
            offset, checksum = (packet.pos or 0) + header_bytes, zlib.crc32(packet)
            on_offset(offset)
            entries += _ENTRY.pack(packet.pts, offset, packet.size, *flags, checksum)
            is_late = packet.dts is not None and clock.convert_timestamp(packet.dts) > end_s
            # The time of a hidden packet says nothing about those of the next edit.
            late_count = late_count + (not packet.is_discard) if is_late else 0
            # The leading pictures of the last counted keyframe must be in the table too.
            if late_count > 2 * MAX_REORDER_DEPTH:
                break
    except MediaError:
        # The decoder's output may have reached `end_s` by the last packet. After a restart of the
        # timestamps, as in concatenated files, `latest_pts` is only a lower bound of its time.
        is_needed = not entries or end_s == math.inf
        is_needed = is_needed or (
            not has_restarted and clock.convert_timestamp(int(latest_pts)) < end_s
        )
        if is_needed and not damage.is_tolerated:
            raise
        return None
    if not entries:
        return None
    table = _build_table(entries, order_counts)
    return table._replace(has_exact_ranges=has_exact_ranges and _is_stored_plainly(source, table))


def _is_stored_plainly(source: OpenStream, table: PacketTable) -> bool:
    """Return False for laced blocks, which share an offset, and for a compressed track."""
    with preserve_offset(source.file):
        data = read_at(source.file, int(table.offsets[0]), int(table.sizes[0]))
    return table.matches_packet(0, data) and bool((table.offsets[1:] != table.offsets[:-1]).all())


def _add_order_count(order_counts: dict[int, OrderCount], index: int, count: OrderCount) -> None:
    """Only an open keyframe is compared with its predecessor, and every frame may be a keyframe."""
    previous_index = next(reversed(order_counts), None)
    if previous_index is not None and not (count.is_open or order_counts[previous_index].is_open):
        del order_counts[previous_index]
    order_counts[index] = count


def _build_table(entries: bytearray, order_counts: dict[int, OrderCount]) -> PacketTable:
    records = np.frombuffer(entries, _ENTRY_DTYPE)
    pts, offsets, sizes, is_keyframe, is_discarded, checksums = (
        records[name].copy() for name in _ENTRY_DTYPE.names or ()
    )
    return PacketTable(pts, offsets, sizes, is_keyframe, is_discarded, order_counts, checksums)
