"""An established connection on an event loop.

It drives a non-blocking socket through `add_reader` and `add_writer`. Unlike an asyncio
transport, it holds no buffer while idle, with or without TLS, and knows exactly when the kernel
has taken a payload (journal/transport.md).
"""

import asyncio
import contextlib
import logging
import math
import socket
import ssl
from collections import deque
from collections.abc import Callable
from concurrent import futures
from itertools import islice
from typing import Any, Protocol, cast

from headrace.errors import ProtocolError
from headrace.protocol.transport import framing
from headrace.protocol.transport.framing import (
    NO_PAYLOAD,
    READ_SIZE_BYTES,
    FrameParser,
    encode_frame,
)
from headrace.protocol.transport.payload import (
    BLOCK_BYTES,
    KEY_BYTES,
    RECEIVER_THREADS,
    PayloadEncryptor,
    PayloadReceiver,
)
from headrace.units import KIB, MIB

logger = logging.getLogger(__name__)

# A connection yields to the event loop after it has transferred this much in one callback.
_CALLBACK_LIMIT_BYTES = MIB
_MAX_CHUNKS_PER_WRITE = 256
_TLS_RECORD_BYTES = 16 * KIB
# A thread waits this long for a payload. A slower peer then leaves it to other connections.
_THREAD_TIMEOUT_S = 0.02
# From linux/tcp.h, since Linux 6.15.
_TCP_RTO_MAX_MS = 44
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Handler(Protocol):
    """Receives the events of connections. No method is called from inside a `Connection` call."""

    def handle_message(self, connection: "Connection", message: Any, /) -> None:
        """Process `message`. Raising `ProtocolError` closes the connection."""

    def handle_close(self, connection: "Connection", /) -> None:
        """Called once, whichever side closed. No payload buffer is accessed afterwards."""


class PayloadHandler(Handler, Protocol):
    """A handler that also accepts payloads."""

    def get_payload_buffer(
        self, connection: "Connection", message: Any, size_bytes: int, /
    ) -> memoryview:
        """Return `size_bytes` writable bytes, which are filled before `handle_message`."""


class Connection:
    """An ordered, bidirectional message stream. Sends never block or report a network error."""

    def __init__(
        self, sock: socket.socket, message_type: Any, handler: Handler, *, use_keepalive: bool
    ) -> None:
        sock.setblocking(False)
        self.local_host: str = "" if sock.family == socket.AF_UNIX else sock.getsockname()[0]
        self.is_encrypted = isinstance(sock, ssl.SSLSocket)
        self.is_closed = False
        # As for `Handshake`.
        self.has_other_protocol = False
        self._loop = asyncio.get_running_loop()
        self._socket = sock
        self.handler = handler

        self._key_bytes = KEY_BYTES if self.is_encrypted else 0
        self._parser = FrameParser(message_type, self._key_bytes)
        self._payload: PayloadReceiver | None = None
        # Set while a thread receives `_payload`, and the event loop does not read the socket.
        self._payload_future: futures.Future[None] | None = None

        # While `_chunks` is not empty, a call of `_flush_chunks` is scheduled or awaits the socket.
        self._chunks: deque[Any] = deque()
        self._is_awaiting_socket = False
        self._queued_offset = 0
        self._sent_offset = 0
        # Each `on_sent` callback, after the stream offset at which its payload ends.
        self._sent_callbacks: deque[tuple[int, Callable[[], None]]] = deque()

        self._silent_interval_count = 0
        self._max_silent_intervals = framing.MAX_SILENT_INTERVALS
        # A keepalive follows this many whole intervals in which nothing was sent.
        self._max_idle_intervals = 1
        self._idle_interval_count = 0
        self._keepalive_timer: asyncio.TimerHandle | None = None
        if use_keepalive:
            self._schedule_keepalive()
        self._loop.add_reader(sock.fileno(), self._handle_readable)

    @property
    def is_silent(self) -> bool:
        """Whether the connection would have timed out without `tolerate_network_partitions`."""
        return self._silent_interval_count > framing.MAX_SILENT_INTERVALS

    def tolerate_network_partitions(self) -> None:
        """Stay open during a short partition, after which TCP retransmits what was lost."""
        self._max_silent_intervals = framing.MAX_PARTITIONED_INTERVALS
        timeout_ms = int(2000 * self._max_silent_intervals * framing.KEEPALIVE_INTERVAL_S)
        # Without a limit, TCP's backoff prolongs a partition by up to its own duration.
        with contextlib.suppress(OSError):
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
            self._socket.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 1000)

    def set_keepalive_interval(self, interval_s: float) -> None:
        """Send keepalives less often. The peer's timeout stays the same."""
        self._max_idle_intervals = math.ceil(interval_s / framing.KEEPALIVE_INTERVAL_S)

    def send(self, message: object) -> None:
        """Queue `message`. The messages of one event loop iteration share a system call."""
        self._queue_frame(message, NO_PAYLOAD)

    def send_encoded(self, chunks: list[bytes]) -> None:
        """Queue the frame that `chunks` form, without copying them."""
        self._idle_interval_count = -1
        for chunk in () if self.is_closed else chunks:
            self._queue_chunk(chunk)

    def send_payload(
        self, message: object, views: list[memoryview], on_sent: Callable[[], None]
    ) -> None:
        """Queue `message` with the concatenation of `views` as its payload, without copying it.

        `on_sent` is called exactly once, from the event loop, when `views` are no longer
        referenced: the kernel has taken their bytes, or the connection has closed.
        """
        self._queue_frame(message, sum(view.nbytes for view in views))
        if self.is_closed:
            self._loop.call_soon(on_sent)
            return
        views = [view.cast("B") for view in views if view.nbytes]
        if self.is_encrypted:
            encryptor = PayloadEncryptor(views)
            self._queue_chunk(encryptor.key)
            self._queue_chunk(encryptor)
        else:
            for view in views:
                self._queue_chunk(view)
        self._sent_callbacks.append((self._queued_offset, on_sent))

    def close(self) -> None:
        """Send what the socket accepts without waiting, discard the rest and close. Idempotent."""
        if self.is_closed:
            return
        self.is_closed = True
        with contextlib.suppress(OSError):
            self._write_chunks()
        self._discard_chunks()
        self._update_write_state()
        if self._payload_future and not self._payload_future.cancel():
            futures.wait([self._payload_future])
        self._payload = self._payload_future = None
        if self._keepalive_timer is not None:
            self._keepalive_timer.cancel()
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()
        self._loop.call_soon(self.handler.handle_close, self)

    def _queue_frame(self, message: object, payload_bytes: int) -> None:
        if self.is_closed:
            return
        self._idle_interval_count = -1
        try:
            self._queue_chunk(encode_frame(message, payload_bytes))
        except ProtocolError as error:
            logger.error("closing a connection: %s", error)
            self.close()

    def _queue_chunk(self, chunk: bytes | memoryview | PayloadEncryptor) -> None:
        if not self._chunks:
            self._loop.call_soon(self._flush_chunks)
        self._chunks.append(chunk)
        self._queued_offset += len(chunk)

    def _flush_chunks(self) -> None:
        try:
            self._write_chunks()
        except _WOULD_BLOCK:
            pass
        except OSError:
            # The reader closes the connection after it has delivered the peer's last messages.
            # SSLSocket.shutdown would also stop decrypting them.
            self._discard_chunks()
            with contextlib.suppress(OSError):
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
        self._update_write_state()

    def _write_chunks(self) -> None:
        chunks = self._chunks
        limit_offset = self._sent_offset + _CALLBACK_LIMIT_BYTES
        while chunks and self._sent_offset < limit_offset:
            if isinstance(chunks[0], PayloadEncryptor):
                self._sent_offset += chunks[0].send_block(self._socket)
                if not chunks[0]:
                    chunks.popleft()
                continue
            if self.is_encrypted:
                _merge_small_chunks(chunks)
                size_bytes = self._socket.send(chunks[0])
            else:
                size_bytes = self._socket.sendmsg(islice(chunks, _MAX_CHUNKS_PER_WRITE))
            self._sent_offset += size_bytes
            while size_bytes and size_bytes >= len(chunks[0]):
                size_bytes -= len(chunks.popleft())
            if size_bytes:
                chunks[0] = memoryview(chunks[0])[size_bytes:]

    def _discard_chunks(self) -> None:
        self._chunks.clear()
        self._sent_offset = self._queued_offset

    def _update_write_state(self) -> None:
        while self._sent_callbacks and self._sent_callbacks[0][0] <= self._sent_offset:
            self._loop.call_soon(self._sent_callbacks.popleft()[1])
        if self._chunks and not self._is_awaiting_socket:
            self._loop.add_writer(self._socket.fileno(), self._flush_chunks)
        elif not self._chunks and self._is_awaiting_socket:
            self._loop.remove_writer(self._socket.fileno())
        self._is_awaiting_socket = bool(self._chunks)

    def _handle_readable(self) -> None:
        self._silent_interval_count = 0
        try:
            self._read_frames()
        except ProtocolError as error:
            logger.warning("closing a connection: %s", error)
            self.close()
        except BaseException:
            # A message was lost, so the stream must not continue.
            self.close()
            raise

    def _read_frames(self) -> None:
        total_bytes, is_drained = 0, False
        # uvloop stops polling a socket that has an error, such as a reset, after this one callback.
        has_error = not self.is_closed and self._socket.getsockopt(
            socket.SOL_SOCKET, socket.SO_ERROR
        )
        while not self.is_closed:
            if payload := self._payload:
                if not self._receive_payload(payload):
                    return
                self._payload = None
                total_bytes += payload.size_bytes
                self.handler.handle_message(self, payload.message)
            elif frame := self._parser.parse_frame():
                message, payload_bytes = frame
                if payload_bytes == NO_PAYLOAD:
                    self.handler.handle_message(self, message)
                else:
                    self._start_payload(message, payload_bytes)
            elif is_drained or (total_bytes >= _CALLBACK_LIMIT_BYTES and not has_error):
                return
            else:
                size_bytes = self._receive_bytes()
                total_bytes += size_bytes
                # After a short read the socket is probably empty. If not, the loop calls again.
                is_drained = size_bytes < (1 if has_error else _TLS_RECORD_BYTES)

    def _receive_bytes(self) -> int:
        """Read at least a whole TLS record: bytes left in OpenSSL would wake no event loop."""
        try:
            data = self._socket.recv(READ_SIZE_BYTES)
        except _WOULD_BLOCK:
            return 0
        except OSError:
            data = b""
        if not data:
            self.close()
        self._parser.feed_bytes(data)
        return len(data)

    def _receive_payload(self, payload: PayloadReceiver) -> bool:
        """Continue `payload`, in a thread if it is large. Return whether it is complete."""
        try:
            if future := self._payload_future:
                self._payload_future = None
                self._loop.add_reader(self._socket.fileno(), self._handle_readable)
                future.result()
            elif payload.size_bytes <= BLOCK_BYTES:
                payload.receive_bytes(timeout_s=0)
            else:
                self._loop.remove_reader(self._socket.fileno())
                future = RECEIVER_THREADS.submit(payload.receive_bytes, _THREAD_TIMEOUT_S)
                self._payload_future = future
                future.add_done_callback(self._resume_reading)
                return False
        except OSError:
            self.close()
        return payload.is_complete

    def _resume_reading(self, _: object) -> None:
        with contextlib.suppress(RuntimeError):  # The event loop may have been closed.
            self._loop.call_soon_threadsafe(self._handle_readable)

    def _start_payload(self, message: Any, size_bytes: int) -> None:
        if not hasattr(self.handler, "get_payload_buffer"):
            raise ProtocolError(f"unexpected payload of {size_bytes} bytes")
        view = cast(PayloadHandler, self.handler).get_payload_buffer(self, message, size_bytes)
        if len(view) < size_bytes:
            raise ProtocolError(f"a payload of {size_bytes} bytes exceeds its {len(view)} bytes")
        if not self.is_closed:
            key, view = bytearray(self._key_bytes), view[:size_bytes]
            self._parser.drain_into(memoryview(key))
            unfilled_view = view[self._parser.drain_into(view) :]
            self._payload = PayloadReceiver(message, unfilled_view, bytes(key), self._socket)

    def _schedule_keepalive(self) -> None:
        self._keepalive_timer = self._loop.call_later(
            framing.KEEPALIVE_INTERVAL_S, self._handle_keepalive_timer
        )

    def _handle_keepalive_timer(self) -> None:
        # Silence is counted in timer intervals, so a pause of this process counts as one.
        self._silent_interval_count += 1
        if self._silent_interval_count > self._max_silent_intervals:
            self.close()
            return
        self._idle_interval_count += 1
        if not self._chunks and self._idle_interval_count >= self._max_idle_intervals:
            self._idle_interval_count = 0
            self._queue_chunk(framing.KEEPALIVE_FRAME)
        self._schedule_keepalive()


def _merge_small_chunks(chunks: deque[Any]) -> None:
    """Join the leading `chunks` that fit in one TLS record."""
    parts = [chunks.popleft()]
    size_bytes = len(parts[0])
    while chunks and not isinstance(chunks[0], PayloadEncryptor):
        if (size_bytes := size_bytes + len(chunks[0])) > _TLS_RECORD_BYTES:
            break
        parts.append(chunks.popleft())
    chunks.appendleft(b"".join(parts) if len(parts) > 1 else parts[0])
