"""The packet sequence of MPEG transport streams (ISO/IEC 13818-1, 2.4.3)."""

import io
import re
import struct
from collections.abc import Iterator
from typing import BinaryIO

from headrace.media.integrity.elements import build_corruption_error, check_length, read_at

_SYNC_BYTE = 0x47
_PROGRAM_TABLE_PID = 0
# The start code, the stream id, the length, two bytes of flags and the size of the optional fields.
_PES_HEADER = re.compile(
    rb"\0\0\x01[\xbd-\xfd]..[\x80-\x8f](?:[\0\x01].|[\x80-\xff].(?P<timestamp>.{5}))", re.DOTALL
)
# The fields of a packet's 32-bit header.
_TRANSPORT_ERROR = 0x800000
_UNIT_START = 0x400000
_HAS_ADAPTATION_FIELD = 0x20
_HAS_PAYLOAD = 0x10
_COUNTER_MASK = 0x0F
# Plain packets, M2TS packets after a timestamp, and packets before a Reed-Solomon code.
_PACKET_LAYOUTS = tuple(map(struct.Struct, (">I184s", ">4xI184s", ">I184s16x")))
_PROBED_PACKET_COUNT = 5
_PACKETS_PER_READ = 1024


def count_timestamps(file: BinaryIO, pid: int) -> int:
    """Return the number of presentation timestamps in the elementary stream `pid`.

    Raises:
        MediaError: The file is truncated, or a packet of the stream is invalid or missing.
    """
    timestamp_count = 0
    previous_timestamp = b""
    for offset, payload in _read_unit_starts(file, pid):
        header = _PES_HEADER.match(payload)
        if not header:
            raise build_corruption_error(offset, "invalid PES header")
        if header["timestamp"] not in (None, previous_timestamp):
            previous_timestamp = header["timestamp"]
            timestamp_count += 1
    return timestamp_count


def _read_unit_starts(file: BinaryIO, pid: int) -> Iterator[tuple[int, bytes]]:
    """Check the continuity counters of `pid`, and yield the payloads that start a PES packet."""
    previous_counter = None
    follows_program_table = False
    for offset, header, body in _read_packets(file):
        packet_pid = header >> 8 & 0x1FFF
        follows_program_table |= packet_pid == _PROGRAM_TABLE_PID
        if packet_pid != pid:
            continue
        payload_offset = 1 + body[0] if header & _HAS_ADAPTATION_FIELD else 0
        if header & _TRANSPORT_ERROR or payload_offset > len(body):
            raise build_corruption_error(offset, "invalid packet header")
        if payload_offset > 1 and body[1] & 0x80:  # The discontinuity indicator.
            previous_counter = None
        if not header & _HAS_PAYLOAD:
            continue
        counter = header & _COUNTER_MASK
        if previous_counter is not None and (counter - previous_counter) & _COUNTER_MASK > 1:
            # Each of several concatenated files starts with its tables and counts from 0 or 1.
            is_concatenation = follows_program_table and header & _UNIT_START and counter <= 1
            if not is_concatenation:
                raise build_corruption_error(offset, "packets are missing")
        previous_counter, follows_program_table = counter, False
        if header & _UNIT_START:
            yield offset, body[payload_offset:]


def _read_packets(file: BinaryIO) -> Iterator[tuple[int, int, bytes]]:
    """Yield the offset, the header and the body of each packet."""
    layout, offset = _detect_layout(read_at(file, 0, 1 << 16))
    file_bytes = file.seek(0, io.SEEK_END)
    check_length(file_bytes, file_bytes + (offset - file_bytes) % layout.size)
    file.seek(offset)
    while data := file.read(layout.size * _PACKETS_PER_READ):
        for header, body in layout.iter_unpack(data):
            if header >> 24 != _SYNC_BYTE:
                raise build_corruption_error(offset, "invalid sync byte")
            yield offset, header, body
            offset += layout.size


def _detect_layout(head: bytes) -> tuple[struct.Struct, int]:
    """Return the layout and the offset of the first packet. A capture may start within a packet."""
    for layout in _PACKET_LAYOUTS:
        for offset in range(layout.size):
            offsets = range(offset, len(head) - layout.size + 1, layout.size)[:_PROBED_PACKET_COUNT]
            if {layout.unpack_from(head, start)[0] >> 24 for start in offsets} == {_SYNC_BYTE}:
                return layout, offset
    raise build_corruption_error(0, "invalid sync byte")
