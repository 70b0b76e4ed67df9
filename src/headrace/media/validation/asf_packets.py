"""The data packets of an ASF file, whose invalid payloads FFmpeg skips without a message.

The syntax is that of the ASF specification, revision 01.20.06, section 5.2.
"""

import io
import re
from collections.abc import Iterable, Iterator
from typing import NamedTuple

# The identifier of a stream properties object, and the low byte of its flags.
_STREAM_PROPERTIES = re.compile(rb"\x91\x07\xdc\xb7\xb7\xa9\xcf\x11.{64}(.)", re.DOTALL)
_STREAM_NUMBER_MASK = 0x7F
_HAS_ERROR_CORRECTION, _HAS_MULTIPLE_PAYLOADS = 0x80, 0x01
# The size of a field, by the two bits of its length type.
_FIELD_BYTES = (0, 1, 2, 4)
_TIMING_BYTES = 6
# Replicated data of this size starts with the size and the time of the media object.
_MIN_REPLICATED_BYTES = 8


class _Payload(NamedTuple):
    """The bytes from `start` to `stop` of a media object, which is a frame or a block of audio."""

    stream_number: int
    object_number: int
    start: int
    stop: int
    object_bytes: int


def has_invalid_packet(header: bytes, packets: Iterable[bytes]) -> bool:
    """Return whether a packet is malformed, or a media object is incomplete.

    The first object of a stream may lack its start, as after a cut.
    """
    stream_numbers = {
        ord(flag) & _STREAM_NUMBER_MASK for flag in _STREAM_PROPERTIES.findall(header)
    }
    last_payloads: dict[int, _Payload] = {}
    for packet in packets:
        try:
            payloads = list(_parse_payloads(packet))
        except ValueError:
            return True
        for payload in payloads:
            previous = last_payloads.get(payload.stream_number)
            is_declared = payload.stream_number in stream_numbers
            if not is_declared or (previous and not _continues_from(payload, previous)):
                return True
            last_payloads[payload.stream_number] = payload
    return any(payload.stop < payload.object_bytes for payload in last_payloads.values())


def _continues_from(payload: _Payload, previous: _Payload) -> bool:
    if previous.stop >= previous.object_bytes:
        return payload.start == 0
    return (payload.object_number, payload.start) == (previous.object_number, previous.stop)


def _parse_payloads(packet: bytes) -> Iterator[_Payload]:
    """Raise `ValueError` unless the payloads and the padding fill `packet`."""
    file = io.BytesIO(packet)

    def read_field(length_type: int) -> int:
        return int.from_bytes(file.read(_FIELD_BYTES[length_type & 3]), "little")

    if packet[0] & _HAS_ERROR_CORRECTION:
        file.seek(1 + (packet[0] & 0xF))
    flags, field_types = file.read(2)
    packet_bytes, _, padding_bytes = (read_field(flags >> shift) for shift in (5, 1, 3))
    end_offset = (packet_bytes or len(packet)) - padding_bytes
    file.seek(_TIMING_BYTES, io.SEEK_CUR)
    payload_flags = read_field(1) if flags & _HAS_MULTIPLE_PAYLOADS else 1
    for _ in range(payload_flags & 0x3F):
        stream_number = read_field(1) & _STREAM_NUMBER_MASK
        object_number, start = read_field(field_types >> 4), read_field(field_types >> 2)
        replicated_data = file.read(read_field(field_types))
        size_bytes = read_field(payload_flags >> 6) or end_offset - file.tell()
        if size_bytes < 0 or file.seek(size_bytes, io.SEEK_CUR) > min(end_offset, len(packet)):
            raise ValueError(f"a payload of {size_bytes} bytes exceeds the packet")
        if len(replicated_data) >= _MIN_REPLICATED_BYTES:
            object_bytes = int.from_bytes(replicated_data[:4], "little")
            yield _Payload(stream_number, object_number, start, start + size_bytes, object_bytes)
        else:  # The payload consists of whole objects.
            yield _Payload(stream_number, object_number, 0, 0, 0)
    if packet[file.tell() : end_offset].strip(b"\0"):
        raise ValueError(f"the bytes after offset {file.tell()} belong to no payload")
