"""The transport for processes without an event loop: executors and clients."""

import select
import socket
import threading
import time
from typing import Any

from headrace.errors import ProtocolError
from headrace.protocol.transport import framing
from headrace.protocol.transport.framing import (
    NO_PAYLOAD,
    READ_SIZE_BYTES,
    FrameParser,
    encode_frame,
)


class BlockingChannel:
    """Messages over a blocking socket. Any thread may send; one thread at a time may receive."""

    def __init__(self, sock: socket.socket, message_type: Any) -> None:
        # Includes keepalives, so it shows whether the peer is alive.
        self.received_bytes = 0
        self._socket = sock
        self._parser = FrameParser(message_type)
        self._send_lock = threading.Lock()
        self._poller = select.poll()
        self._poller.register(sock, select.POLLIN)

    def fileno(self) -> int:
        """Return the socket's descriptor.

        Buffered messages do not make it readable: call `receive(0)` until it returns None before
        waiting on it.
        """
        return self._socket.fileno()

    def send(self, *messages: object) -> None:
        """Send `messages` in one write. Raise `OSError` if the peer has closed the channel."""
        self._send_bytes(b"".join(map(encode_frame, messages)))

    def send_keepalive(self) -> None:
        """Send a frame without a message."""
        self._send_bytes(framing.KEEPALIVE_FRAME)

    def receive(self, timeout_s: float | None = None) -> Any:
        """Return the next message, or None if it is not complete after `timeout_s`.

        Raises:
            EOFError: The peer has closed the channel, and all its messages have been returned.
            ProtocolError: The peer sent an invalid frame or a payload.
        """
        deadline = None if timeout_s is None else time.monotonic() + timeout_s
        while (frame := self._parser.parse_frame()) is None:
            if deadline is not None:
                timeout_ms = 1000 * max(0.0, deadline - time.monotonic())
                if not self._poller.poll(timeout_ms):
                    return None
            try:
                data = self._socket.recv(READ_SIZE_BYTES)
            except ConnectionResetError:
                data = b""
            if not data:
                raise EOFError("the peer closed the connection")
            self.received_bytes += len(data)
            self._parser.feed_bytes(data)
        message, payload_bytes = frame
        if payload_bytes != NO_PAYLOAD:
            raise ProtocolError(f"unexpected payload of {payload_bytes} bytes")
        return message

    def _send_bytes(self, data: bytes) -> None:
        # With `sendall`, a socket timeout would bound the whole transfer instead of a stall.
        view = memoryview(data)
        with self._send_lock:
            while view:
                view = view[self._socket.send(view) :]
