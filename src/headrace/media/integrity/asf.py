"""The data packets of ASF (WMV and WMA) files (ASF specification 1.20, section 5).

A media object, such as a video frame, has a sequence number and is split into payloads.
"""

import io
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

from headrace.media.integrity.elements import build_corruption_error, check_length, read_at

ASF_MAGIC = b"\x30\x26\xb2\x75"

_DATA_HEADER_BYTES = 50
# These flags and two bytes of data may precede a packet's own flags.
_ERROR_CORRECTION_FLAGS = 0x82
_MAX_PACKET_BYTES = 1 << 20
# The size of a field, indexed by its 2-bit length type.
_FIELD_BYTES = (0, 1, 2, 4)


class _Payload(NamedTuple):
    stream_number: int
    object_number: int
    start_offset: int
    end_offset: int
    object_bytes: int
    # The payload holds several whole objects, so its successor's number is not known.
    is_compressed: bool = False

    def is_successor_of(self, previous: "_Payload") -> bool:
        if previous.end_offset < previous.object_bytes:
            expected = (previous.object_number, previous.end_offset)
        else:
            expected = ((previous.object_number + 1) % 256, 0)
        return (self.object_number, self.start_offset) == expected


def check_asf(file: BinaryIO, file_bytes: int) -> None:
    """Raise `MediaError` unless the media objects of each stream are complete and consecutive."""
    latest_payloads: dict[int, _Payload] = {}
    for offset, packet in _read_packets(file, file_bytes):
        for payload in _parse_payloads(io.BytesIO(packet)):
            previous = latest_payloads.pop(payload.stream_number, None)
            if not payload.stream_number or not (payload.object_bytes or payload.is_compressed):
                raise build_corruption_error(offset, "invalid payload header")
            if previous and not payload.is_successor_of(previous):
                raise build_corruption_error(offset, "a payload is missing")
            if not payload.is_compressed:
                latest_payloads[payload.stream_number] = payload
    if any(payload.end_offset != payload.object_bytes for payload in latest_payloads.values()):
        raise build_corruption_error(file_bytes, "the last media object is incomplete")


def _read_packets(file: BinaryIO, file_bytes: int) -> Iterator[tuple[int, bytes]]:
    data_offset = int.from_bytes(read_at(file, 16, 8), "little")
    start_offset = data_offset + _DATA_HEADER_BYTES
    check_length(file_bytes, start_offset)
    header = read_at(file, data_offset, _DATA_HEADER_BYTES)
    end_offset = data_offset + int.from_bytes(header[16:24], "little")
    check_length(file_bytes, end_offset)
    # A live recording declares no packets.
    if packet_count := int.from_bytes(header[40:48], "little"):
        packet_bytes = (end_offset - start_offset) // packet_count
        if not 0 < packet_bytes <= _MAX_PACKET_BYTES:
            raise build_corruption_error(data_offset, f"invalid packet size {packet_bytes}")
        for index in range(packet_count):
            yield start_offset + index * packet_bytes, file.read(packet_bytes)


def _parse_payloads(packet: io.BytesIO) -> Iterator[_Payload]:
    def read_field(length_type: int = 1) -> int:
        return int.from_bytes(packet.read(_FIELD_BYTES[length_type & 3]), "little")

    flags = read_field()
    if flags == _ERROR_CORRECTION_FLAGS:
        packet.read(2)
        flags = read_field()
    length_types = read_field()
    packet_bytes = read_field(flags >> 5) or len(packet.getvalue())
    read_field(flags >> 1)  # The sequence number is unused.
    padding_bytes = read_field(flags >> 3)
    packet.read(6)  # The send time and the duration.
    # A packet with a single payload declares neither the count nor the length.
    has_multiple_payloads = flags & 1
    payload_flags = read_field() if has_multiple_payloads else 1
    for _ in range(payload_flags & 0x3F or 1):
        stream_number = read_field() & 0x7F
        object_number = read_field(length_types >> 4) % 256
        start_offset = read_field(length_types >> 2)
        replicated_data = packet.read(read_field(length_types))
        remaining_bytes = packet_bytes - padding_bytes - packet.tell()
        size_bytes = read_field(payload_flags >> 6) if has_multiple_payloads else remaining_bytes
        packet.read(size_bytes)
        if len(replicated_data) == 1:
            yield _Payload(stream_number, object_number, 0, 0, 0, is_compressed=True)
        else:
            object_bytes = int.from_bytes(replicated_data[:4], "little")
            end_offset = min(start_offset + size_bytes, object_bytes)
            yield _Payload(stream_number, object_number, start_offset, end_offset, object_bytes)
