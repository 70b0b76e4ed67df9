"""Mutual proof of the cluster token, followed by TLS where either side requires it.

    both directions    hello: magic, protocol version, TLS policy and worker flag, nonce
    client -> server   HMAC(token, "client proof" + both hellos)
    server -> client   HMAC(token, "server proof" + both hellos), or zeros as a refusal

Every field has a fixed size, so an unauthenticated peer reaches no parser, not even OpenSSL's.
The client proves first, so connecting to a port yields nothing to test guessed tokens against.
The proofs cover both hellos, so the TLS policy cannot be downgraded in transit.
"""

import hmac
import os
import socket
import struct
from collections.abc import Generator
from enum import IntEnum
from select import POLLIN, POLLOUT

from headrace.errors import AuthenticationError
from headrace.protocol.transport.address import format_address, is_loopback
from headrace.protocol.transport.security import TOKEN_VARIABLE, Security
from headrace.protocol.version import MIN_DERIVED_VERSION, get_protocol_version

HANDSHAKE_TIMEOUT_S = 5.0
# After the proofs, a peer may wait behind the TLS handshakes of a whole reconnecting cluster.
TLS_HANDSHAKE_TIMEOUT_S = 15.0

_MAGIC = b"HEADRACE"
_NONCE_BYTES = 32
_HELLO = struct.Struct(f"<HB{_NONCE_BYTES}s")
_REFUSAL = bytes(32)
# In the byte of the TLS policy. A standby reads it before any proof, to time its takeover.
_WORKER_FLAG = 0x80


class EarlierReleaseError(AuthenticationError):
    """The peer has proved the token, but its release cannot be upgraded one process at a time."""


class _TlsPolicy(IntEnum):
    DISABLED = 0
    OPTIONAL = 1
    REQUIRED = 2


class Handshake:
    """One side of the handshake on a connected socket, blocking or not.

    Each phase is a generator that yields POLLIN or POLLOUT whenever the socket would block. The
    caller owns `sock`, which `start_tls` replaces with its TLS wrapper.
    """

    def __init__(
        self, sock: socket.socket, security: Security, *, is_server: bool, is_worker: bool = False
    ) -> None:
        self.sock = sock
        self.requires_tls = False
        # The peer then understands only the messages that all protocol versions share.
        self.has_other_protocol = False
        self.is_peer_worker = False
        self._security = security
        self._is_server = is_server
        self._flags = _WORKER_FLAG if is_worker else 0

    def run_blocking(self) -> None:
        """Run both phases on a blocking socket, on which they never yield."""
        list(self.authenticate_peer())
        if self.requires_tls:
            list(self.start_tls())

    def authenticate_peer(self) -> Generator[int, None, None]:
        """Exchange hellos and proofs, and set the attributes that describe the peer.

        Raises:
            AuthenticationError: The peer has another token or TLS setting.
            EarlierReleaseError: It refuses every other protocol version.
            OSError: The connection failed; another attempt may succeed.
        """
        endpoint = self.sock.getpeername()
        peer = format_address(*endpoint[:2])
        if endpoint == self.sock.getsockname():
            # TCP connects a socket to itself if it draws the destination as its ephemeral port.
            raise ConnectionRefusedError(f"nothing listens on {peer}")
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        policy = self._select_policy(endpoint[0])
        hello = _HELLO.pack(get_protocol_version(), policy | self._flags, os.urandom(_NONCE_BYTES))
        # Hello and proof together fit in any socket's send buffer, so sending never blocks.
        self.sock.sendall(_MAGIC + hello)
        if (yield from self._receive_exactly(len(_MAGIC))) != _MAGIC:
            raise AuthenticationError(f"{peer} does not use the Headrace protocol")
        peer_hello = yield from self._receive_exactly(_HELLO.size)
        transcript = peer_hello + hello if self._is_server else hello + peer_hello
        if not (yield from self._exchange_proofs(transcript)):
            raise AuthenticationError(
                f"{peer} has a different cluster token: give every process the same "
                f"{TOKEN_VARIABLE}"
            )

        peer_version, peer_policy, _ = _HELLO.unpack(peer_hello)
        self.is_peer_worker = bool(peer_policy & _WORKER_FLAG)
        peer_policy &= ~_WORKER_FLAG
        if peer_version < MIN_DERIVED_VERSION:
            raise EarlierReleaseError(
                f"{peer} runs a Headrace release before 0.2.0, with protocol version "
                f"{peer_version}: install the same release on both"
            )
        self.has_other_protocol = peer_version != get_protocol_version()
        self.requires_tls = _TlsPolicy.REQUIRED in (policy, peer_policy)
        if self.requires_tls and _TlsPolicy.DISABLED in (policy, peer_policy):
            local, remote = ("off", "on") if policy == _TlsPolicy.DISABLED else ("on", "off")
            raise AuthenticationError(
                f"TLS is {local} in this process and {remote} at {peer}: use --no-tls "
                "(use_tls=False in a client) in every process or in none"
            )

    def start_tls(self) -> Generator[int, None, None]:
        """Run the TLS handshake with an authenticated peer."""
        import ssl

        from headrace.protocol.transport.tls import get_tls_context

        self.sock = get_tls_context(self._security, is_server=self._is_server).wrap_socket(
            self.sock, server_side=self._is_server, do_handshake_on_connect=False
        )
        while True:
            try:
                return self.sock.do_handshake()
            except ssl.SSLWantReadError:
                yield POLLIN
            except ssl.SSLWantWriteError:
                yield POLLOUT
            except ssl.SSLCertVerificationError:
                raise AuthenticationError(
                    "the peer's TLS certificate is not derived from the cluster token: "
                    "a proxy may be terminating TLS"
                ) from None

    def _select_policy(self, peer_host: str) -> _TlsPolicy:
        if not self._security.use_tls:
            return _TlsPolicy.DISABLED
        if is_loopback(peer_host) and not self._security.force_tls:
            # Behind a forwarded port only one side sees loopback, and the other side decides.
            return _TlsPolicy.OPTIONAL
        return _TlsPolicy.REQUIRED

    def _exchange_proofs(self, transcript: bytes) -> Generator[int, None, bool]:
        client_proof = self._security.derive_key(b"client proof" + transcript)
        server_proof = self._security.derive_key(b"server proof" + transcript)
        if self._is_server:
            proof = yield from self._receive_exactly(len(client_proof))
            is_valid = hmac.compare_digest(proof, client_proof)
            self.sock.sendall(server_proof if is_valid else _REFUSAL)
            return is_valid
        self.sock.sendall(client_proof)
        proof = yield from self._receive_exactly(len(server_proof))
        return hmac.compare_digest(proof, server_proof)

    def _receive_exactly(self, size_bytes: int) -> Generator[int, None, bytes]:
        data = b""
        while len(data) < size_bytes:
            try:
                chunk = self.sock.recv(size_bytes - len(data))
            except BlockingIOError:
                yield POLLIN
                continue
            if not chunk:
                raise ConnectionResetError("the peer closed the connection during the handshake")
            data += chunk
        return data


def is_worker_hello(data: bytes) -> bool:
    """Return whether `data`, the first bytes of a connection, claim to come from a worker."""
    is_hello = data.startswith(_MAGIC) and len(data) == len(_MAGIC) + _HELLO.size
    return is_hello and bool(_HELLO.unpack_from(data, len(_MAGIC))[1] & _WORKER_FLAG)
