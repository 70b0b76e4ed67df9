"""Packets of raw AAC and of FLV video that FFmpeg skips without a message."""

import io
import re
from array import array
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, BinaryIO

import av
import numpy as np

from headrace.media.container.files import preserve_offset
from headrace.media.container.streams import OpenStream
from headrace.media.validation.declared_size import read_at
from headrace.units import KIB

TAG_PREFIXES = (b"ID3", b"TAG", b"APETAGEX", b"LYRICSBEGIN")

_SEARCH_BYTES = 8 * KIB
_ADTS_HEADER, _ADTS_HEADER_BYTES = re.compile(rb"\xff[\xf0\xf1\xf8\xf9].(...)", re.DOTALL), 6
# Other data has this many consecutive headers only by an unlikely chance.
_MIN_ADTS_RUN_LENGTH = 3
_MAX_PARTIAL_FRAME_BYTES = 2 * KIB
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
        self._file = source.file
        self._is_aac = source.format_name == "aac"
        self._is_flv = source.format_name == "flv" and source.stream.type == "video"
        # The offset, the size and the DTS of each packet.
        self._values = array("q")

    def add_packet(self, packet: "av.Packet[Any]") -> None:
        if (self._is_aac or self._is_flv) and packet.pos is not None:
            self._values.extend([packet.pos, packet.size, packet.dts or 0])

    def find_skipped_offset(self) -> int | None:
        """Return the offset of a packet that lies between two recorded ones, if there is one."""
        offsets, sizes, dts = np.frombuffer(self._values, np.int64).reshape(-1, 3).T
        if len(offsets) < 2:
            return None
        file = self._file
        with preserve_offset(file):
            if self._is_aac:
                # The parser's offsets do not count the bytes that the demuxer has skipped.
                is_complete = offsets[-1] + sizes[-1] == file.seek(0, io.SEEK_END)
                return None if is_complete else _find_aac_gap(file)
            is_gap = np.diff(dts) > 1.5 * np.diff(dts).min()
            gaps = zip(offsets[:-1][is_gap].tolist(), offsets[1:][is_gap].tolist(), strict=True)
            return next((offset for gap in gaps for offset in _find_flv_pictures(file, *gap)), None)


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


def _find_flv_pictures(file: BinaryIO, start: int, stop: int) -> Iterator[int]:
    """Yield the offsets of pictures and unknown tags between the packets at `start` and `stop`."""
    offset, stream_flags = start, int.from_bytes(read_at(file, start + _FLV_HEADER_BYTES, 1))
    has_records = stream_flags & 0xF in _FLV_CODECS_WITH_RECORDS
    # The enhanced format allows several video tracks.
    while offset < stop and not stream_flags & _FLV_IS_ENHANCED:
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
