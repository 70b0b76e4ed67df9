"""Moving payloads between a socket and memory at several GB/s. See journal/transport.md.

The `ssl` module takes the GIL and a system call for each record of 16 KiB. So on a TLS connection,
each payload has its own random AES-256-GCM key, and only that key is sent as TLS data. The
ciphertext and its tag follow the key's record directly on the socket; OpenSSL does not read ahead.
TLS authenticates the keys and their order, so a payload cannot be replayed, moved or truncated.
"""

import os
import select
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from headrace.errors import ProtocolError
from headrace.units import KIB

KEY_BYTES = 32
_TAG_BYTES = 16
# A key encrypts only one payload, so the nonce can be constant.
_NONCE = bytes(12)
# The most ciphertext that a connection holds in each direction. It stays in the CPU's cache.
BLOCK_BYTES = 512 * KIB

# A thread receives 3 GB/s or more, and holds the GIL only between blocks.
RECEIVER_THREADS = ThreadPoolExecutor(4, "payload-receiver")


class PayloadEncryptor:
    """The unsent ciphertext of `views`. The caller must send `key` over TLS first."""

    def __init__(self, views: list[memoryview]) -> None:
        self.key = os.urandom(KEY_BYTES)
        self._unsent_bytes = sum(map(len, views)) + _TAG_BYTES
        self._blocks = _encrypt_views(views, self.key)
        self._block = memoryview(b"")

    def __len__(self) -> int:
        return self._unsent_bytes

    def send_block(self, sock: socket.socket) -> int:
        """Return the number of bytes that `sock` has accepted, or raise `OSError`."""
        self._block = self._block or next(self._blocks)
        size_bytes = socket.socket.send(sock, self._block)
        self._block = self._block[size_bytes:]
        self._unsent_bytes -= size_bytes
        return size_bytes


class PayloadReceiver:
    """Fills `view` with the payload of `message`. `key` is empty on a connection without TLS."""

    def __init__(self, message: Any, view: memoryview, key: bytes, sock: socket.socket) -> None:
        self.message = message
        self.size_bytes = len(view)
        self.is_complete = False
        self._socket = sock
        self._poller = select.poll()
        self._poller.register(sock, select.POLLIN)
        self._deadline_s = 0.0
        self._steps = self._decrypt_into(view, key) if key else self._receive_into(view)

    def receive_bytes(self, timeout_s: float) -> None:
        """Receive until the payload `is_complete`, or for `timeout_s`. Any thread may call this.

        Raises:
            OSError: The connection has failed or ended.
            ProtocolError: The payload was modified in transit.
        """
        self._deadline_s = time.monotonic() + timeout_s
        self.is_complete = bool(next(self._steps, True))

    def _receive_into(self, view: memoryview) -> Iterator[None]:
        """Fill `view` from the socket, below its TLS layer. Yield whenever the timeout expires."""
        while view:
            try:
                if not (size_bytes := socket.socket.recv_into(self._socket, view)):
                    raise ConnectionResetError("the peer closed the connection within a payload")
                view = view[size_bytes:]
            except BlockingIOError:
                timeout_s = self._deadline_s - time.monotonic()
                if timeout_s <= 0 or not self._poller.poll(1000 * timeout_s):
                    yield

    def _decrypt_into(self, view: memoryview, key: bytes) -> Iterator[None]:
        from cryptography.exceptions import InvalidTag

        decryptor, tag = _create_cipher(key).decryptor(), bytearray(_TAG_BYTES)
        for plaintext, ciphertext in _iterate_blocks([view]):
            yield from self._receive_into(ciphertext)
            decryptor.update_into(ciphertext, plaintext)
        yield from self._receive_into(memoryview(tag))
        try:
            decryptor.finalize_with_tag(bytes(tag))
        except InvalidTag:
            raise ProtocolError(f"a payload of {self.size_bytes} bytes has a wrong tag") from None


def _encrypt_views(views: list[memoryview], key: bytes) -> Iterator[memoryview]:
    encryptor = _create_cipher(key).encryptor()
    for plaintext, ciphertext in _iterate_blocks(views):
        encryptor.update_into(plaintext, ciphertext)
        yield ciphertext
    yield memoryview(encryptor.finalize() + encryptor.tag)


def _iterate_blocks(views: list[memoryview]) -> Iterator[tuple[memoryview, memoryview]]:
    """Yield each block of `views`, with a reused buffer of the same size for its ciphertext."""
    buffer = memoryview(bytearray(min(BLOCK_BYTES, sum(map(len, views)))))
    for view in views:
        for offset in range(0, len(view), BLOCK_BYTES):
            block = view[offset : offset + BLOCK_BYTES]
            yield block, buffer[: len(block)]


def _create_cipher(key: bytes) -> Any:
    # A process without TLS connections does not pay for this import.
    from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

    return Cipher(algorithms.AES(key), modes.GCM(_NONCE))
