"""Reading the headers of a remote file without its packets or its index. See journal/probing.md."""

import io
import struct
from collections import deque
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

from headrace.media.container.files import open_ranges
from headrace.media.validation.declared_size import EBML_ID, iterate_boxes, read_at
from headrace.media.validation.matroska_clusters import CLUSTER_ID, read_element_header
from headrace.storage.reader import is_remote_file, read_without_readahead
from headrace.units import KIB, MIB

_MIN_REQUEST_BYTES = 32 * KIB
_MAX_REQUEST_BYTES = MIB
_CACHED_RANGE_COUNT = 32

# By parent box, the children with the codec, the geometry and the durations of the samples.
_MP4_CHILDREN = {
    b"moov": (b"mvhd", b"trak"),
    b"trak": (b"tkhd", b"tapt", b"tref", b"mdia"),
    b"mdia": (b"mdhd", b"hdlr", b"minf"),
    b"minf": (b"vmhd", b"smhd", b"dinf", b"stbl"),
    b"stbl": (b"stsd", b"stts"),
}
_SEGMENT_ID, _CLUSTER_ID = b"\x18\x53\x80\x67", b"\x1f\x43\xb6\x75"
_INFO_ID, _TRACKS_ID = b"\x15\x49\xa9\x66", b"\x16\x54\xae\x6b"
_CLUSTER_TIME_ID, _BLOCK_ID = 0xE7, 0xA3
# In Matroska, this muxer declares the end time as the duration.
FFMPEG_MUXER_NAME = "Lavf"
_MEDIA_HANDLERS = (b"vide", b"soun")
_UNKNOWN_SIZE = b"\xff"


class Header(NamedTuple):
    """A file with the same tracks as another, and no packets.

    Attributes:
        duration_s: The duration of the original, if FFmpeg would compute another from `data`.
        start_s: The time of the first packet, if the duration of `data` counts from 0 instead.
    """

    data: bytes
    duration_s: float | None = None
    start_s: float = 0.0


def open_sparse_reader(file: BinaryIO) -> BinaryIO:
    """Return a view of `file` that requests small ranges, and repeats no recent request."""
    if not is_remote_file(file):
        return file
    ranges: deque[tuple[int, bytes]] = deque(maxlen=_CACHED_RANGE_COUNT)

    def read_range(offset: int, size_bytes: int) -> bytes:
        run_bytes = 0
        for start, data in ranges:
            if start <= offset < start + len(data):
                return data[offset - start : offset - start + size_bytes]
            run_bytes += len(data) * (start + len(data) == offset)
        # Formats without a header, such as MPEG-TS, are read in sequence for up to 5 MB.
        request_bytes = min(max(_MIN_REQUEST_BYTES, run_bytes * 5 // 4), _MAX_REQUEST_BYTES)
        ranges.append((offset, read_without_readahead(file, offset, request_bytes)))
        return ranges[-1][1][:size_bytes]

    return open_ranges(read_range, file.seek(0, io.SEEK_END))


def copy_header(file: BinaryIO) -> Header | None:
    """Return the header of an MP4 or Matroska file, or None if the packets are needed too."""
    file_bytes = file.seek(0, io.SEEK_END)
    if read_at(file, 0, 4) == EBML_ID:
        return _copy_matroska_header(file, file_bytes)
    file_type = b""
    for box_type, offset, end_offset in iterate_boxes(file, 0, file_bytes):
        if end_offset > file_bytes:
            break
        if box_type == b"ftyp":
            file_type = _copy_box(file, box_type, offset, end_offset)
        elif box_type == b"moov":
            children = {box[0]: box[1] for box in iterate_boxes(file, offset, end_offset)}
            if b"mvex" in children or b"mvhd" not in children:
                break
            data = file_type + _copy_box(file, box_type, offset, end_offset)
            delay = _measure_movie_delay(file, offset, end_offset)
            return Header(data, _parse_movie_duration(read_at(file, children[b"mvhd"], 32), delay))
    return None


def _copy_box(file: BinaryIO, box_type: bytes, offset: int, end_offset: int) -> bytes:
    if box_type not in _MP4_CHILDREN:
        body = read_at(file, offset, max(0, end_offset - offset))
        return (8 + len(body)).to_bytes(4) + box_type + body
    children = []
    for child_type, child_offset, child_end in iterate_boxes(file, offset, end_offset):
        if child_type in _MP4_CHILDREN[box_type]:
            children.append(_copy_box(file, child_type, child_offset, min(child_end, end_offset)))
        # The header of each further table could cost a request.
        if box_type == b"stbl" and len(children) == len(_MP4_CHILDREN[box_type]):
            break
    return (8 + sum(map(len, children))).to_bytes(4) + box_type + b"".join(children)


def _measure_movie_delay(file: BinaryIO, offset: int, end_offset: int) -> int:
    """Return the ticks of the empty edit before the earliest video or audio track."""

    def read_box(start: int, stop: int, *path: bytes) -> bytes:
        for name in path:
            boxes = (box[1:] for box in iterate_boxes(file, start, stop) if box[0] == name)
            start, stop = next(boxes, (0, 0))
        return read_at(file, start, min(max(stop - start, 0), 24)).ljust(24, b"\0")

    delays = []
    for box_type, start, stop in iterate_boxes(file, offset, end_offset):
        if box_type == b"trak" and read_box(start, stop, b"mdia", b"hdlr")[8:12] in _MEDIA_HANDLERS:
            edits = read_box(start, stop, b"edts", b"elst")
            duration, media_time = struct.unpack_from(">8xQq" if edits[0] else ">8xIi", edits)
            delays.append(duration if media_time == -1 else 0)
    return min(delays, default=0)


def _parse_movie_duration(body: bytes, delay: int) -> float | None:
    """The duration in `mvhd` follows the edit lists. All of its bits are set if it is unknown."""
    layout, unknown = (">20xIQ", 2**64 - 1) if body.startswith(b"\1") else (">12xII", 2**32 - 1)
    time_scale, duration = struct.unpack_from(layout, body.ljust(32, b"\0"))
    return (duration - delay) / time_scale if time_scale and delay < duration < unknown else None


def _copy_matroska_header(file: BinaryIO, file_bytes: int) -> Header | None:
    parts: dict[bytes, bytes] = {}
    for element_id, offset, end_offset in _iterate_elements(file, file_bytes):
        if element_id in (EBML_ID, _INFO_ID, _TRACKS_ID):
            parts[element_id] = read_at(file, offset, end_offset - offset)
        if len(parts) == 3:
            segment = [_SEGMENT_ID, _UNKNOWN_SIZE, parts[_INFO_ID], parts[_TRACKS_ID]]
            data = b"".join([parts[EBML_ID], *segment, _CLUSTER_ID, _UNKNOWN_SIZE])
            is_from_ffmpeg = FFMPEG_MUXER_NAME.encode() in parts[_INFO_ID]
            return Header(data, None, _read_cluster_time(file, end_offset) if is_from_ffmpeg else 0)
    return None


def _read_cluster_time(file: BinaryIO, offset: int) -> float:
    """Return the time of the first cluster from `offset` on. FFmpeg writes it in milliseconds."""
    while (header := read_element_header(file, offset)) and header.element_id != _BLOCK_ID:
        offset += header.header_bytes
        if header.element_id == _CLUSTER_TIME_ID:
            return int.from_bytes(read_at(file, offset, min(header.body_bytes or 0, 8))) / 1000
        if header.id_bytes > 4:
            break
        if header.element_id != CLUSTER_ID:
            offset += header.body_bytes or 0
    return 0.0


def _iterate_elements(file: BinaryIO, file_bytes: int) -> Iterator[tuple[bytes, int, int]]:
    """Yield the id, the offset and the end of the Matroska elements before the first cluster."""
    offset = 0
    while offset < file_bytes:
        head = read_at(file, offset, 12)
        id_bytes = 9 - head[0].bit_length()
        length_bytes = 9 - int.from_bytes(head[id_bytes : id_bytes + 1]).bit_length()
        element_id, header_bytes = head[:id_bytes], id_bytes + length_bytes
        body_bytes = int.from_bytes(head[id_bytes:header_bytes]) & (1 << 7 * length_bytes) - 1
        end_offset = offset + header_bytes + (0 if element_id == _SEGMENT_ID else body_bytes)
        if element_id == _CLUSTER_ID or id_bytes > 4 or length_bytes > 8 or end_offset > file_bytes:
            return
        yield element_id, offset, end_offset
        offset = end_offset
