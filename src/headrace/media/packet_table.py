"""The timestamps and flags of a video's packets, obtained without decoding."""

import io
import itertools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.errors import MediaError
from headrace.media.bitstream import (
    H264_IDR_SLICE,
    PACKET_HEAD_BYTES,
    PARSED_CODECS,
    HeaderParser,
    PacketHeaders,
)
from headrace.media.container import OpenStream
from headrace.media.damage import DamageLog
from headrace.media.declared_size import iterate_boxes, read_at
from headrace.media.packets import StreamDecoder
from headrace.media.parameter_sets import ParameterTracker
from headrace.media.timestamps import StreamClock
from headrace.storage.reader import is_remote_file, read_without_readahead


class PacketTable(NamedTuple):
    """One entry per packet, in decoding order.

    Attributes:
        is_discarded: An edit list hides the frame.
        is_open_keyframe: Given a keyframe's index, whether it is H.264 without an IDR picture.
            Timestamps do not show that, and after a join FFmpeg may drop the frames that follow.
        is_inspected: The parameter sets of all keyframes were read, and allow skipping.
        may_be_joined: Those that were not read probably have sets of their own, as after a join.
    """

    pts: NDArray[np.int64]
    offsets: NDArray[np.int64]
    is_keyframe: NDArray[np.bool_]
    is_discarded: NDArray[np.bool_]
    is_open_keyframe: Callable[[int], bool]
    is_inspected: bool = True
    may_be_joined: bool = False


def read_mp4_table(source: OpenStream, end_s: float) -> PacketTable | None:
    """Return the table from the index of an MP4 file, if it allows skipping up to `end_s`."""
    stream, file = source.stream, source.file
    if source.format_name != "mov" or not 0 < stream.frames == len(stream.index_entries):
        return None
    entries = [(e.timestamp, e.pos, e.is_keyframe, e.is_discard) for e in stream.index_entries]

    def is_open_keyframe(index: int) -> bool:
        with _preserve_offset(file):
            data = _read_packet_head(source, int(index))
        return _lacks_idr_picture(stream, HeaderParser(stream.cctx).parse_headers(data))

    table = _build_table(entries, is_open_keyframe)
    with _preserve_offset(file):
        boxes = _find_sample_boxes(file, stream.index)
        # Each sample description is a codec record, and only demuxing shows where it changes.
        if b"stsd" not in boxes or read_at(file, boxes[b"stsd"][0] + 4, 4) != (1).to_bytes(4):
            return None
        delays = _read_composition_offsets(file, boxes.get(b"ctts"), len(entries))
    is_complete = table.offsets[-1] + stream.index_entries[-1].size <= (source.container.size or 0)
    if delays is None or not is_complete or not source.has_declared_size:
        return None
    pts = table.pts + delays
    if stream.start_time is None or table.is_discarded.all():
        return None
    table = table._replace(pts=pts - pts[~table.is_discarded].min() + stream.start_time)
    with _preserve_offset(file):
        return (
            _inspect_keyframes(source, table, end_s) if stream.cctx.name in PARSED_CODECS else table
        )


def scan_packets(source: OpenStream, end_s: float) -> PacketTable | None:
    """Demux the stream at least to `end_s`. Return None if no packet can be skipped."""
    clock, reader = StreamClock(source), StreamDecoder(source, DamageLog(is_tolerated=False))
    entries: list[tuple[int, int, bool, bool]] = []
    open_indices, parameters = set(), ParameterTracker(source.stream.cctx)
    try:
        for packet in reader.scan_packets():
            headers = parameters.inspect_packet(packet)
            if packet.pts is None or not parameters.has_independent_keyframes:
                return None
            if packet.is_keyframe and _lacks_idr_picture(source.stream, headers):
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
    values = np.fromiter(itertools.chain.from_iterable(entries), np.int64)
    pts, offsets, is_keyframe, is_discarded = values.reshape(len(entries), -1).T
    return PacketTable(pts, offsets, is_keyframe > 0, is_discarded > 0, is_open_keyframe)


def _inspect_keyframes(source: OpenStream, table: PacketTable, end_s: float) -> PacketTable | None:
    """Return `table`, or None if a keyframe before `end_s` depends on earlier parameter sets.

    Each keyframe of a remote file costs a request. So they are left for `PlanDecoder` to check if
    the file starts like one whose sets are all in the index, or are repeated in every keyframe.
    """
    parameters, clock = ParameterTracker(source.stream.cctx), StreamClock(source)
    has_parameter_sets = []
    for index in np.flatnonzero(table.is_keyframe).tolist():
        headers = parameters.inspect_data(_read_packet_head(source, index), is_keyframe=True)
        if not parameters.has_independent_keyframes:
            return None
        has_parameter_sets.append(bool(headers.picture_parameters))
        if has_parameter_sets in ([False], [True, True]) and is_remote_file(source.file):
            return table._replace(is_inspected=False, may_be_joined=has_parameter_sets[0])
        if clock.convert_timestamp(int(table.pts[index])) > end_s:
            break
    return table


def _read_packet_head(source: OpenStream, index: int) -> bytes:
    entry = source.stream.index_entries[index]
    # The readahead of a remote file spares the decoder its request for the same packet.
    read_range = read_at if is_remote_file(source.file) else read_without_readahead
    return read_range(source.file, entry.pos, min(entry.size, PACKET_HEAD_BYTES))


def _lacks_idr_picture(stream: Any, headers: PacketHeaders) -> bool:
    return stream.cctx.name == "h264" and headers.slice_type != H264_IDR_SLICE


@contextmanager
def _preserve_offset(file: BinaryIO) -> Iterator[None]:
    """The demuxer does not seek if it believes that it is in the right position."""
    offset = file.tell()
    yield
    file.seek(offset)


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
