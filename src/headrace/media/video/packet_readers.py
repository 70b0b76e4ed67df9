"""The packets of a plan: from FFmpeg's demuxer, or from the offsets in its table."""

from collections import deque
from collections.abc import Iterator
from typing import Any, BinaryIO

import av
import av.logging
import numpy as np
from numpy.typing import NDArray

from headrace.media.container.cuts import MAX_REORDER_DEPTH
from headrace.media.container.demuxing import demux_stream
from headrace.media.container.streams import OpenStream
from headrace.media.validation.bitstream import (
    MPEG_CODECS,
    PACKET_HEAD_BYTES,
    PARSED_CODECS,
    HeaderParser,
)
from headrace.media.validation.order_counts import ORDER_COUNT_CODECS, OrderCount
from headrace.media.validation.output_order import is_h264_reordered
from headrace.media.validation.parameter_sets import ParameterTracker
from headrace.media.validation.trailers import build_packet
from headrace.media.video.plan import DecodingPlan, PlanMismatchError
from headrace.storage.reader import iterate_ranges
from headrace.units import MIB

# The packets of the merged runs of a plan. The iterator ends once all its checks have passed.
Packets = Iterator["av.Packet[Any]"]

_SEEKABLE_FORMATS = ("matroska", "mov")
_MIN_SEEK_BYTES = MIB


def can_seek(source: OpenStream) -> bool:
    """Return whether the demuxer gives the same packets after a seek as it does in sequence."""
    return source.format_name in _SEEKABLE_FORMATS and not source.edited_track


def demux_packets(source: OpenStream, plan: DecodingPlan) -> Packets:
    """Read a stream whose demuxer is at the start, and whose packets a scan has inspected."""
    packets, offset = demux_stream(source, _raise_mismatch), 0
    for run in plan.merge_runs():
        if offset and plan.table.offsets[run.start] - offset > _MIN_SEEK_BYTES and can_seek(source):
            source.container.seek(int(plan.table.pts[run.start]), stream=source.stream)
            packets = demux_stream(source, _raise_mismatch)
        yield from _take_packets(packets, plan.table.pts[run.start : run.stop])
        offset = int(plan.table.offsets[run.start : run.stop].max()) or offset


def demux_range(source: OpenStream, plan: DecodingPlan, packet_range: range) -> Packets:
    """Read the packets in `packet_range`. The demuxer is at or before its start."""
    timestamps = plan.table.pts[packet_range.start : packet_range.stop]
    return _take_packets(demux_stream(source, _raise_mismatch), timestamps)


def _take_packets(packets: Packets, timestamps: NDArray[np.int64]) -> Packets:
    """Skip to the first of `timestamps`, and yield the consecutive packets that have them."""
    for index, pts in enumerate(map(int, timestamps)):
        while (packet := _demux_packet(packets)).pts != pts:
            if index:
                raise PlanMismatchError(f"expected the timestamp {pts}, not {packet.pts}")
        yield packet


def read_packets(
    file: BinaryIO, decoder: Any, plan: DecodingPlan, trust_index: bool, lookahead_count: int = 0
) -> Packets:
    """Read a file once: the packets to decode, and the heads of the others to inspect.

    Args:
        trust_index: Read only the packets to decode.
        lookahead_count: How many later packets pass inspection before a packet is yielded.
    """
    is_decoded = np.zeros(len(plan.table.pts), bool)
    for run in plan.merge_runs():
        is_decoded[run.start : run.stop] = True
    pending: deque[tuple[int, bytes]] = deque()
    for index, data in _inspect_ranges(file, decoder, plan, is_decoded, trust_index):
        if is_decoded[index]:
            pending.append((index, data))
        while pending and pending[0][0] + lookahead_count <= index:
            yield _build_packet(plan, *pending.popleft())
    yield from (_build_packet(plan, *item) for item in pending)


def inspect_packets(file: BinaryIO, decoder: Any, plan: DecodingPlan) -> None:
    """Make the checks of `read_packets` on the heads of the packets alone."""
    is_decoded = np.zeros(len(plan.table.pts), bool)
    deque(_inspect_ranges(file, decoder, plan, is_decoded, trust_index=False), maxlen=0)


def _inspect_ranges(
    file: BinaryIO,
    decoder: Any,
    plan: DecodingPlan,
    is_decoded: NDArray[np.bool_],
    trust_index: bool,
) -> Iterator[tuple[int, bytes]]:
    """Yield the index and the bytes of each packet that is read, once it has passed."""
    table, is_inspected = plan.table, np.zeros_like(is_decoded)
    is_inspected[plan.inspected_range.start : plan.inspected_range.stop] = True
    is_inspected &= decoder.name in PARSED_CODECS and not trust_index
    # The other codecs have parameters only in keyframes.
    is_inspected &= table.is_keyframe | (decoder.name in MPEG_CODECS)
    is_read = is_decoded | is_inspected
    is_h264 = decoder.name == "h264"
    if is_h264 and not plan.is_reordered and trust_index and not plan.inspected_range.start:
        # The first pictures of one encode show whether it has B-frames.
        is_read[: min(MAX_REORDER_DEPTH, plan.inspected_range.stop)] = True
    if trust_index and decoder.name in ORDER_COUNT_CODECS:
        _inspect_shortest_interval(file, decoder, plan)
    indices = np.flatnonzero(is_read)
    sizes = np.where(is_decoded, table.sizes, np.minimum(table.sizes, PACKET_HEAD_BYTES))
    ranges = ((int(table.offsets[index]), int(sizes[index])) for index in indices)
    parameters = ParameterTracker(decoder)
    previous: tuple[OrderCount, int] | None = None
    previous_pts, previous_headers = 0, None
    for index, data in zip(map(int, indices), iterate_ranges(file, ranges), strict=True):
        is_keyframe, is_discarded = bool(table.is_keyframe[index]), bool(table.is_discarded[index])
        pts = int(table.pts[index])
        headers = parameters.inspect_data(data, is_keyframe, is_discarded)
        if not parameters.has_independent_keyframes:
            raise PlanMismatchError("a keyframe depends on earlier parameter sets", pts)
        if not parameters.has_one_frame_per_packet:
            raise PlanMismatchError("a packet may be a single field, or has no picture", pts)
        if (
            is_h264
            and previous_headers
            and pts > previous_pts
            and is_h264_reordered(parameters, previous_headers, headers)
        ):
            raise PlanMismatchError("the timestamps are in decoding order")
        previous_pts, previous_headers = pts, headers
        if is_keyframe and is_inspected[index] and (count := parameters.parse_order_count(headers)):
            rank = int(plan.ranks[index])
            if previous and not count.continues_from(previous[0], rank - previous[1]):
                raise PlanMismatchError("the packets after a join give no frames", pts)
            previous = count, rank
        yield index, data


def _inspect_shortest_interval(file: BinaryIO, decoder: Any, plan: DecodingPlan) -> None:
    """A packet without a picture divides a frame interval, and one part is at most half of it."""
    table, start = plan.table, plan.inspected_range.start
    # The last packet shifts no frame.
    pts = table.pts[start : min(plan.inspected_range.stop, len(table.pts) - 1)]
    order = np.argsort(pts)
    intervals = np.diff(pts[order])
    if not len(intervals) or 2 * intervals.min() > np.median(intervals) + 1:
        return
    indices = sorted(start + order[intervals.argmin() :][:2])
    ranges = ((int(table.offsets[i]), min(int(table.sizes[i]), PACKET_HEAD_BYTES)) for i in indices)
    parser = HeaderParser(decoder)
    for index, data in zip(indices, iterate_ranges(file, ranges), strict=True):
        if parser.has_only_metadata(data):
            raise PlanMismatchError("a packet has no picture", int(table.pts[index]))


def _build_packet(plan: DecodingPlan, index: int, data: bytes) -> "av.Packet[Any]":
    if not plan.table.matches_packet(index, data):
        raise PlanMismatchError("a packet is not the bytes at its offset")
    packet = build_packet(data)
    packet.pts, packet.is_keyframe = int(plan.table.pts[index]), bool(plan.table.is_keyframe[index])
    return packet


def _demux_packet(packets: Packets) -> "av.Packet[Any]":
    with av.logging.Capture():
        packet = next(packets, None)
    if packet is None or packet.is_corrupt:
        raise PlanMismatchError("a packet is missing or incomplete")
    return packet


def _raise_mismatch(cause: str) -> None:
    raise PlanMismatchError(cause)
