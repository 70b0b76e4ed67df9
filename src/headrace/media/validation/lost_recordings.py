"""Recordings of joined MPEG-TS or MPEG-PS that have another stream in place of the selected one."""

import io
import re
from array import array
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, BinaryIO

import av
import av.logging
import numpy as np

from headrace.media.container.files import preserve_offset
from headrace.media.container.restarts import MAX_JITTER_S
from headrace.media.container.streams import OpenStream, open_transport_stream
from headrace.media.validation.declared_size import read_at
from headrace.units import KIB, MIB

_SEARCH_BYTES = 4 * MIB
_MAX_INSPECTED_GAPS = 16
_START_CODE = re.compile(rb"\0\0\x01[\xba-\xff]")
_PACK_ID, _PRIVATE_STREAM_ID = 0xBA, 0xBD
_MAX_HEADER_BYTES = KIB
_MPEG1_PES_HEADER = re.compile(
    rb"\xff*([\x40-\x7f].)?([\x20-\x2f].{4}|[\x30-\x3f].{9}|\x0f)", re.DOTALL
)
_CLOCK_HZ, _CLOCK_PERIOD = 90_000, 2**33
# FFmpeg's `stream.id` is the start code, or the substream id of private stream 1.
_PROGRAM_STREAM_IDS = {
    "video": set(range(0x1E0, 0x1F0)),
    "audio": {*range(0x1C0, 0x1E0), *range(0x80, 0xD0)},
}


class RecordingTracker:
    """Records the offsets of a stream's packets, to inspect the longest ranges without one.

    PyAV omits the streams that FFmpeg finds after the file is opened, so no packet shows them.
    """

    def __init__(self, source: OpenStream) -> None:
        self._source = source
        self._kind: str = source.stream.type
        self._is_enabled = source.format_name in ("mpeg", "mpegts")
        # The offset and the size of each packet.
        self._values = array("q")

    def add_packet(self, packet: "av.Packet[Any]") -> None:
        if self._is_enabled and packet.pos is not None:
            self._values.extend([packet.pos, packet.size])

    def has_lost_recording(self) -> bool:
        """Return whether a recording lacks the stream and has a different one of its kind.

        A stream that accompanies the selected one elsewhere is another track, and does not count.
        """
        if not self._values:
            return False
        with preserve_offset(self._source.file):
            file_bytes = self._source.file.seek(0, io.SEEK_END)
            gaps = self._list_gaps(file_bytes)
            if self._source.format_name == "mpegts":
                # `later_recordings` covers the start and the end of a transport stream.
                inner_gaps = (gap for gap in gaps if gap[0] > 0 and gap[1] < file_bytes)
                return any(self._is_replaced_in_tables(*gap) for gap in inner_gaps)
            return self._is_replaced_in_packs(gaps, file_bytes)

    def _list_gaps(self, file_bytes: int) -> list[tuple[int, int]]:
        """Return the byte ranges between packets that are much longer than the interleaving."""
        offsets, sizes = np.frombuffer(self._values, np.int64).reshape(-1, 2).T
        starts, ends = np.r_[0, offsets], np.r_[offsets, file_bytes]
        interleaving_bytes = np.quantile(ends - starts, 0.75, method="lower")
        unused_bytes = ends - starts - np.r_[0, sizes]
        indices = np.argsort(-unused_bytes, kind="stable")[:_MAX_INSPECTED_GAPS]
        indices = np.sort(indices[unused_bytes[indices] > 2 * interleaving_bytes])
        return list(zip(starts[indices].tolist(), ends[indices].tolist(), strict=True))

    def _is_replaced_in_tables(self, start: int, end: int) -> bool:
        """Compare the program tables in the middle of a gap with those before it."""
        file, stream_id = self._source.file, self._source.stream.id
        # Both ends of the gap belong to the recordings that have the stream.
        data = read_at(file, start + (end - start) // 4, min((end - start) // 2, _SEARCH_BYTES))
        programs = _read_programs(data, self._kind, stream_id)
        if not any(programs.values()) or any(stream_id in (ids or ()) for ids in programs.values()):
            return False
        size_bytes = min(start, _SEARCH_BYTES)
        earlier_data = read_at(file, start - size_bytes, size_bytes)
        earlier_programs = _read_programs(earlier_data, self._kind, stream_id)
        numbers = [number for number, ids in earlier_programs.items() if stream_id in (ids or ())]
        # The other programs of a multiplex say nothing about that of the stream.
        id_sets = [programs[number] for number in numbers if number in programs]
        if not numbers or None in (id_sets := id_sets or list(programs.values())):
            return False
        return bool(_merge_ids(id_sets) - _merge_ids(list(earlier_programs.values())))

    def _is_replaced_in_packs(self, gaps: list[tuple[int, int]], file_bytes: int) -> bool:
        """Read the whole file only if a gap has both a restart and another stream of the kind."""
        file, stream_id = self._source.file, self._source.stream.id
        other_ids = _PROGRAM_STREAM_IDS[self._kind] - {stream_id}
        # The clock before a restart may be only in the pack of the gap's first packet.
        in_gaps = (_list_recordings(file, max(0, start - 4 * KIB), end) for start, end in gaps)
        if not any(len(items) > 1 and other_ids & set().union(*items) for items in in_gaps):
            return False
        recordings = _list_recordings(file, 0, file_bytes)
        accompanying_ids = set().union(*(ids for ids in recordings if stream_id in ids))
        return bool(accompanying_ids and other_ids & set().union(*recordings) - accompanying_ids)


def _merge_ids(id_sets: list[set[int] | None]) -> set[int]:
    return set().union(*filter(None, id_sets))


def _read_programs(data: bytes, kind: str, stream_id: int) -> dict[int, set[int] | None]:
    """Return the PIDs of the `kind` streams by program number, or None if `data` lacks its PMT.

    `stream_id` counts with any type: M2TS may declare private data, whose type only packets show.
    """
    with av.logging.Capture(), suppress(av.FFmpegError), open_transport_stream(data) as container:
        return {
            program.id: {
                stream.id
                for stream in program.streams
                if stream.type == kind or stream.id == stream_id
            }
            if program.streams
            else None
            for program in container.programs
        }
    return {}


def _list_recordings(file: BinaryIO, start: int, end: int) -> list[set[int]]:
    """Return the stream ids between the restarts of the system clock in a range of MPEG-PS."""
    recordings: list[set[int]] = []
    last_clock = 0
    for header in _read_headers(file, start, end):
        if header[3] != _PACK_ID:
            recordings[-1].add(_parse_stream_id(header))
            continue
        clock = _parse_system_clock(header)
        step = (clock - last_clock + _CLOCK_PERIOD // 2) % _CLOCK_PERIOD - _CLOCK_PERIOD // 2
        # A jump ahead may be a pause of one recording with sparse tracks.
        if not recordings or step / _CLOCK_HZ < -MAX_JITTER_S:
            recordings.append(set())
        last_clock = clock
    return recordings


def _read_headers(file: BinaryIO, offset: int, end: int) -> Iterator[bytes]:
    """Yield the start of each pack, and of each PES packet that follows one without a gap."""
    expected_offset = None
    while offset < end:
        size_bytes = min(MIB, end - offset)
        data, index = read_at(file, offset, size_bytes + _MAX_HEADER_BYTES), 0
        while (match := _START_CODE.search(data, index)) and match.start() < size_bytes:
            index = match.start()
            header = data[index : index + _MAX_HEADER_BYTES].ljust(_MAX_HEADER_BYTES, b"\0")
            if header[3] == _PACK_ID:
                unit_bytes = _measure_pack_header(header)
            elif offset + index == expected_offset:
                unit_bytes = 6 + int.from_bytes(header[4:6], "big")
            else:
                unit_bytes = 0
            if unit_bytes:
                yield header
                expected_offset = offset + index + unit_bytes
            index += unit_bytes or 4
        offset += max(index, size_bytes)


def _measure_pack_header(header: bytes) -> int:
    """Return the size, or 0 if a marker bit is wrong or no start code follows."""
    size_bytes = 0
    if header[4] & 0xC4 == 0x44 and header[6] & header[8] & 4 and header[12] & 3 == 3:
        size_bytes = 14 + (header[13] & 7)
    elif header[4] & 0xF1 == 0x21 and header[6] & header[8] & header[11] & 1:
        size_bytes = 12
    return size_bytes if _START_CODE.match(header, size_bytes) else 0


def _parse_system_clock(header: bytes) -> int:
    """The 33 bits are in three groups, each of which a marker bit follows."""
    bits = int.from_bytes(header[4:9], "big") >> (2 if header[4] & 0x40 else 0)
    return (bits >> 33 & 7) << 30 | (bits >> 17 & 0x7FFF) << 15 | bits >> 1 & 0x7FFF


def _parse_stream_id(header: bytes) -> int:
    if header[3] == _PRIVATE_STREAM_ID:
        if header[6] & 0xC0 == 0x80:
            return header[9 + header[8]]
        if match := _MPEG1_PES_HEADER.match(header, 6, len(header) - 1):
            return header[match.end()]
    return 0x100 + header[3]
