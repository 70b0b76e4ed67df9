"""Packets of raw AAC, and of video in several containers, that FFmpeg skips without a message."""

import bisect
import io
import re
from array import array
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, BinaryIO

import av
import numpy as np

from headrace.media.container.cuts import MAX_REORDER_DEPTH
from headrace.media.container.files import preserve_offset
from headrace.media.container.streams import OpenStream
from headrace.media.validation.declared_size import read_at
from headrace.media.validation.matroska_clusters import find_invalid_element
from headrace.units import KIB

TAG_PREFIXES = (b"ID3", b"TAG", b"APETAGEX", b"LYRICSBEGIN")

_VIDEO_FORMATS = ("avi", "flv", "matroska", "mpegts")
_SEARCH_BYTES = 8 * KIB
_ADTS_HEADER, _ADTS_HEADER_BYTES = re.compile(rb"\xff[\xf0\xf1\xf8\xf9].(...)", re.DOTALL), 6
# Other data has this many consecutive headers only by an unlikely chance.
_MIN_ADTS_RUN_LENGTH = 3
_MAX_PARTIAL_FRAME_BYTES = 2 * KIB
_TS_SYNC_BYTE, _TS_PACKET_BYTES = 0x47, 188
_TS_STARTS_UNIT, _TS_PID_MASK, _TS_HAS_ADAPTATION, _TS_HAS_PAYLOAD = 0x4000, 0x1FFF, 0x20, 0x10
_PES_START_CODE = b"\0\0\1"
_FLV_HEADER_BYTES, _FLV_TRAILER_BYTES = 11, 4
_FLV_VIDEO = 9
# Audio, and the data and commands that a dump of RTMP can have.
_FLV_OTHER_TYPES = (8, 15, 18, 20)
# A tag up to this size may be a command or the end of a sequence.
_MAX_FLV_MARKER_BYTES = 16
_FLV_IS_ENHANCED = 0x80
# H.264, MPEG-4 and HEVC, whose second byte is 0 in a codec record.
_FLV_CODECS_WITH_RECORDS = (7, 9, 12)


class GapTracker:
    """Records where the packets of a stream are, to inspect the bytes between them."""

    def __init__(self, source: OpenStream) -> None:
        self._source = source
        is_video = source.stream.type == "video"
        self._is_enabled = source.format_name in (_VIDEO_FORMATS if is_video else ("aac",))
        # The offset, the size and the timestamp of each packet.
        self._values = array("q")

    def add_packet(self, packet: "av.Packet[Any]") -> None:
        if self._is_enabled and packet.pos is not None:
            timestamp = packet.pts if self._source.format_name == "matroska" else packet.dts
            self._values.extend([packet.pos, packet.size, timestamp or 0])

    def find_skipped_offset(self) -> int | None:
        """Return the offset of a packet that lies after a recorded one, if there is one."""
        offsets, sizes, timestamps = np.frombuffer(self._values, np.int64).reshape(-1, 3).T
        if len(offsets) < 2:
            return None
        source, file = self._source, self._source.file
        with preserve_offset(file):
            if source.format_name == "avi":
                return _find_resized_chunk(source, len(offsets))
            file_bytes = file.seek(0, io.SEEK_END)
            if source.format_name == "aac":
                # The parser's offsets do not count the bytes that the demuxer has skipped.
                return None if offsets[-1] + sizes[-1] == file_bytes else _find_aac_gap(file)
            is_matroska = source.format_name == "matroska"
            intervals = np.diff(np.sort(timestamps) if is_matroska else timestamps)
            # Any bytes may follow the last packet of a recording.
            is_gap = np.r_[intervals > 1.5 * intervals.min(), source.has_declared_size]
            ends = np.r_[offsets[1:], file_bytes - max(0, source.excess_bytes or 0)]
            if is_matroska:
                return _find_matroska_gap(source, offsets, ends, is_gap)
            gaps = zip(offsets[is_gap].tolist(), ends[is_gap].tolist(), strict=True)
            find_packets = _find_flv_pictures if source.format_name == "flv" else _find_invalid_pes
            return next((offset for gap in gaps for offset in find_packets(file, *gap)), None)


def _find_resized_chunk(source: OpenStream, packet_count: int) -> int | None:
    """Return the offset of an AVI chunk that is larger than its index says, and so hides others."""
    entries = [entry for entry in source.stream.index_entries if entry.size]
    for entry in entries if packet_count < len(entries) else ():
        header = read_at(source.file, entry.pos, 8)
        if header[2:4] in (b"dc", b"db") and int.from_bytes(header[4:], "little") > entry.size + 1:
            return int(entry.pos)
    return None


def _find_matroska_gap(source: OpenStream, offsets: Any, ends: Any, is_gap: Any) -> int | None:
    """Inspect the clusters of the packets around each gap, which `is_gap` has in display order."""
    cluster_offsets = sorted({entry.pos for entry in source.stream.index_entries})
    # By the offset of a keyframe's cluster, the end of the range to inspect.
    stops: dict[int, int] = {}
    window = np.ones(2 * MAX_REORDER_DEPTH + 1)
    is_near_gap = np.convolve(is_gap, window)[MAX_REORDER_DEPTH:-MAX_REORDER_DEPTH] > 0
    for offset, end in zip(offsets[is_near_gap].tolist(), ends[is_near_gap].tolist(), strict=True):
        if index := bisect.bisect(cluster_offsets, offset):
            stops[cluster_offsets[index - 1]] = end
    results = (find_invalid_element(source.file, *item, int(offsets[-1])) for item in stops.items())
    return next(filter(None, results), None)


def _find_aac_gap(file: BinaryIO) -> int | None:
    """Return the offset of a frame without a valid header between two runs of frames."""
    offset = run_offset = frame_count = max_frame_bytes = 0
    gap_offset, longest_gap = None, range(0)
    while True:
        if match := _ADTS_HEADER.match(read_at(file, offset, _ADTS_HEADER_BYTES)):
            run_offset = run_offset if frame_count else offset
            frame_bytes = max(int.from_bytes(match[1]) >> 5 & 0x1FFF, 1)
            offset += frame_bytes
            frame_count += 1
            if frame_count >= _MIN_ADTS_RUN_LENGTH:
                max_frame_bytes = max(max_frame_bytes, frame_bytes)
            if frame_count >= _MIN_ADTS_RUN_LENGTH and gap_offset:
                longest_gap = max(longest_gap, range(gap_offset, run_offset), key=len)
                if _has_whole_frame(file, gap_offset, run_offset):
                    return gap_offset
                gap_offset = None
            continue
        if not (data := read_at(file, offset, _SEARCH_BYTES)):
            return longest_gap.start if len(longest_gap) > max_frame_bytes else None
        data = data[: match.start()] if (match := _ADTS_HEADER.search(data)) else data
        if frame_count >= _MIN_ADTS_RUN_LENGTH and data.strip(b"\0\r\n"):
            gap_offset = offset
        if any(prefix in data for prefix in TAG_PREFIXES):
            gap_offset = None
        offset, frame_count = offset + len(data), 0


def _has_whole_frame(file: BinaryIO, start: int, stop: int) -> bool:
    """Otherwise the range is the rest of a frame, with which a joined recording starts."""
    if stop - start > _MAX_PARTIAL_FRAME_BYTES:
        return True
    # The header of the next frame, with the length of the range.
    header = int.from_bytes(read_at(file, stop, 7)) & ~(0x1FFF << 13) | (stop - start) << 13
    packet: av.Packet[Any] = av.Packet(header.to_bytes(7) + read_at(file, start, stop - start)[7:])
    decoder: Any = av.CodecContext.create("aac", "r")
    with av.logging.Capture(), suppress(av.FFmpegError):
        return bool(decoder.decode(packet))
    return False


def _find_invalid_pes(file: BinaryIO, start: int, stop: int) -> Iterator[int]:
    """Yield the offsets of the units without a PES start code after the packet at `start`."""
    pid = int.from_bytes(read_at(file, start + 1, 2)) & _TS_PID_MASK
    for offset in range(start, stop - _TS_PACKET_BYTES + 1, _TS_PACKET_BYTES):
        packet = read_at(file, offset, _TS_PACKET_BYTES)
        if packet[0] != _TS_SYNC_BYTE:
            return  # The packets have another size, or another file follows.
        is_start = (
            int.from_bytes(packet[1:3]) & (_TS_STARTS_UNIT | _TS_PID_MASK) == _TS_STARTS_UNIT | pid
        )
        payload = packet[5 + packet[4] if packet[3] & _TS_HAS_ADAPTATION else 4 :]
        if is_start and packet[3] & _TS_HAS_PAYLOAD and not _PES_START_CODE.startswith(payload[:3]):
            yield offset


def _find_flv_pictures(file: BinaryIO, start: int, stop: int) -> Iterator[int]:
    """Yield the offsets of pictures and unknown tags between the packets at `start` and `stop`."""
    offset, stream_flags = start, int.from_bytes(read_at(file, start + _FLV_HEADER_BYTES, 1))
    has_records = stream_flags & 0xF in _FLV_CODECS_WITH_RECORDS
    # The enhanced format allows several video tracks.
    while offset + _FLV_HEADER_BYTES < stop and not stream_flags & _FLV_IS_ENHANCED:
        header = read_at(file, offset, _FLV_HEADER_BYTES + 2)
        tag_type, size_bytes = header[0] & 0x1F, int.from_bytes(header[1:4])
        next_offset = offset + _FLV_HEADER_BYTES + size_bytes + _FLV_TRAILER_BYTES
        if header.startswith((b"FLV", bytes(4))) or next_offset > stop:
            return  # Padding or another file follows.
        is_record = tag_type == _FLV_VIDEO and has_records and header[-1] == 0
        is_other = tag_type in _FLV_OTHER_TYPES or is_record
        if offset > start and size_bytes > _MAX_FLV_MARKER_BYTES and not is_other:
            yield offset
        offset = next_offset
