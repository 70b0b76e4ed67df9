"""The frame format and its parser, without I/O.

A frame is a header, an encoded message and an optional raw payload. The header holds the size of
the message (uint32) and of the payload (int64, -1 for none), both little-endian. A frame with
neither is a keepalive. Under TLS, a key precedes the payload (see `payload.py`).
"""

import struct
from typing import Any

from headrace.errors import ProtocolError
from headrace.protocol.codec import decode_message, encode_message
from headrace.units import KIB, MIB, format_size

HEADER = struct.Struct("<Iq")
NO_PAYLOAD = -1
MAX_MESSAGE_BYTES = 256 * MIB
# Above the size of a TLS record, and below the size at which malloc maps fresh pages.
READ_SIZE_BYTES = 32 * KIB

KEEPALIVE_FRAME = HEADER.pack(0, NO_PAYLOAD)
KEEPALIVE_INTERVAL_S = 1.0
MAX_SILENT_INTERVALS = 6
# For links between workers, whose loss repeats all work on the inputs that they have carried.
MAX_PARTITIONED_INTERVALS = 20


def encode_frame(message: object, payload_bytes: int = NO_PAYLOAD) -> bytes:
    """Return a frame up to its payload. Raise `ProtocolError` if `message` is too large."""
    data = encode_message(message)
    return encode_header(message, len(data), payload_bytes) + data


def encode_header(message: object, message_bytes: int, payload_bytes: int = NO_PAYLOAD) -> bytes:
    if message_bytes > MAX_MESSAGE_BYTES:
        raise ProtocolError(
            f"a {type(message).__name__} message of {format_size(message_bytes)} exceeds the limit "
            f"of {format_size(MAX_MESSAGE_BYTES)}"
        )
    return HEADER.pack(message_bytes, payload_bytes)


class FrameParser:
    """Splits a byte stream into messages. It allocates for received bytes, never for a header."""

    def __init__(self, message_type: Any, key_bytes: int = 0) -> None:
        # A frame with a payload is incomplete until this many bytes follow its message.
        self._key_bytes = key_bytes
        self._message_type = message_type
        self._buffer = bytearray()

    def feed_bytes(self, data: bytes) -> None:
        """Append `data` to the stream."""
        self._buffer += data

    def parse_frame(self) -> tuple[Any, int] | None:
        """Return the next message and its payload size, or None if the message is incomplete.

        The caller consumes the payload before the next call, starting with `drain_into`.

        Raises:
            ProtocolError: The header or the message is invalid.
        """
        buffer = self._buffer
        while len(buffer) >= HEADER.size:
            message_bytes, payload_bytes = HEADER.unpack_from(buffer)
            if message_bytes > MAX_MESSAGE_BYTES or payload_bytes < NO_PAYLOAD:
                raise ProtocolError(f"invalid frame header: {message_bytes=}, {payload_bytes=}")
            end = HEADER.size + message_bytes
            if len(buffer) < end + (0 if payload_bytes == NO_PAYLOAD else self._key_bytes):
                break
            # A large message is not copied: its buffer is replaced by the few bytes after it.
            if message_bytes > MIB:
                data, self._buffer = buffer, buffer[end:]
                del data[end:], data[: HEADER.size]
            else:
                data = buffer[HEADER.size : end]
                del buffer[:end]
            if data or payload_bytes != NO_PAYLOAD:
                return decode_message(data, self._message_type), payload_bytes
        return None

    def drain_into(self, destination: memoryview) -> int:
        """Move as many buffered bytes as fit into `destination`, and return their count."""
        size_bytes = min(len(destination), len(self._buffer))
        destination[:size_bytes] = memoryview(self._buffer)[:size_bytes]
        del self._buffer[:size_bytes]
        return size_bytes
