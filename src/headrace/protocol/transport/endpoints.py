"""Opens connections on an event loop: by listening, by connecting, or from a socket pair."""

import asyncio
import contextlib
import logging
import resource
import socket
from collections.abc import Iterator
from concurrent import futures
from select import POLLIN
from typing import Any, TypeVar

from headrace.errors import AuthenticationError
from headrace.protocol.transport.address import format_address, parse_address
from headrace.protocol.transport.connection import Connection, Handler, PayloadHandler
from headrace.protocol.transport.handshake import (
    HANDSHAKE_TIMEOUT_S,
    TLS_HANDSHAKE_TIMEOUT_S,
    Handshake,
)
from headrace.protocol.transport.security import Security

__all__ = [
    "Connection",
    "Handler",
    "Listener",
    "PayloadHandler",
    "adopt_socket",
    "bind_socket",
    "connect",
    "exchange_messages",
    "listen",
]

logger = logging.getLogger(__name__)

# Above this many unauthenticated connections, or this share of the process's file descriptors, each
# new one replaces the oldest.
MAX_PENDING_HANDSHAKES = 4096
_MAX_DESCRIPTOR_SHARE = 1 / 4
# Without a limit, the TLS handshakes of a mass reconnection share the CPU and all time out.
_MAX_CONCURRENT_TLS_HANDSHAKES = 64
_ACCEPT_BATCH_SIZE = 128
_ACCEPT_RETRY_DELAY_S = 0.1

T = TypeVar("T")


class Listener:
    """A listening socket. Its handler sees only connections that have proved the token.

    With `tls_pool`, TLS handshakes compute on its threads, each for up to 5 ms without the GIL.
    """

    def __init__(
        self,
        sock: socket.socket,
        security: Security,
        message_type: Any,
        handler: Handler,
        tls_pool: futures.Executor | None = None,
    ) -> None:
        sock.setblocking(False)
        self.address = format_address(*sock.getsockname()[:2])
        self._loop = asyncio.get_running_loop()
        self._socket = sock
        self._security = security
        self._message_type = message_type
        self._handler = handler
        self._handshakes: dict[Handshake, asyncio.Task[None]] = {}
        # Those that have not proved the token, oldest first.
        self._unauthenticated: dict[Handshake, None] = {}
        self._tls_semaphore = asyncio.Semaphore(_MAX_CONCURRENT_TLS_HANDSHAKES)
        self._tls_pool = tls_pool
        self._resume_accepting()

    def close(self) -> None:
        """Stop accepting and abort pending handshakes. Established connections stay open."""
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
        for handshake in list(self._handshakes):
            self._abort_handshake(handshake)

    def _resume_accepting(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept_connections)

    def _accept_connections(self) -> None:
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        max_count = min(MAX_PENDING_HANDSHAKES, descriptor_limit * _MAX_DESCRIPTOR_SHARE)
        # One accept per iteration of a busy event loop would starve a mass reconnection.
        # An aborted handshake keeps its descriptor until a later iteration.
        for _ in range(min(_ACCEPT_BATCH_SIZE, descriptor_limit // 32)):
            try:
                sock = self._socket.accept()[0]
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                logger.warning("cannot accept a connection on %s: %s", self.address, error)
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(_ACCEPT_RETRY_DELAY_S, self._resume_accepting)
                return
            sock.setblocking(False)
            if len(self._unauthenticated) >= max_count:
                self._abort_handshake(next(iter(self._unauthenticated)))
            handshake = Handshake(sock, self._security, is_server=True)
            self._unauthenticated[handshake] = None
            self._handshakes[handshake] = self._loop.create_task(self._admit_peer(handshake))

    def _abort_handshake(self, handshake: Handshake) -> None:
        self._unauthenticated.pop(handshake, None)
        task = self._handshakes.pop(handshake)
        # A task that is cancelled before its first step runs none of its own cleanup.
        task.add_done_callback(lambda _: handshake.sock.close())
        task.cancel()

    async def _admit_peer(self, handshake: Handshake) -> None:
        try:
            await _authenticate_peer(handshake)
            self._unauthenticated.pop(handshake, None)
            await _establish_connection(
                handshake, self._message_type, self._handler, self._tls_semaphore, self._tls_pool
            )
        except (AuthenticationError, OSError) as error:
            # The connecting side reports the cause. At a higher level anyone could fill the log.
            logger.debug("refused a connection: %r", error)
        finally:
            self._handshakes.pop(handshake, None)
            self._unauthenticated.pop(handshake, None)


async def listen(address: str, security: Security, message_type: Any, handler: Handler) -> Listener:
    """Accept connections that send `message_type` on `address`, in which port 0 means any port.

    Raises:
        OSError: `address` cannot be resolved or bound.
    """
    return Listener(await bind_socket(address), security, message_type, handler)


async def bind_socket(address: str) -> socket.socket:
    """Return a socket for a `Listener`, or raise `OSError`."""
    family, endpoint = (await _resolve_address(address))[0]
    return socket.create_server(endpoint, family=family, backlog=MAX_PENDING_HANDSHAKES)


async def connect(
    address: str, security: Security, message_type: Any, handler: Handler
) -> Connection:
    """Connect to a listener that sends `message_type`. `handler` is not called before the return.

    Raises:
        AuthenticationError: The listener has another token or TLS setting, or an earlier release.
        OSError: The connection failed or timed out; another attempt may succeed.
    """
    handshake = Handshake(await _open_socket(address), security, is_server=False, is_worker=True)
    await _authenticate_peer(handshake)
    return await _establish_connection(handshake, message_type, handler)


async def exchange_messages(
    address: str, security: Security, request: object, reply_type: type[T]
) -> T | None:
    """Send `request` on a connection of its own. Return the reply, or None after any failure."""
    receiver = _ReplyReceiver()
    try:
        connection = await connect(address, security, reply_type, receiver)
    except (OSError, AuthenticationError):
        return None
    try:
        connection.send(request)
        reply: T | None = await receiver.replies.get()
        return reply
    finally:
        connection.close()


class _ReplyReceiver:
    def __init__(self) -> None:
        self.replies: asyncio.Queue[Any] = asyncio.Queue()

    def handle_message(self, _: Connection, message: object) -> None:
        self.replies.put_nowait(message)

    def handle_close(self, _: Connection) -> None:
        self.replies.put_nowait(None)


async def adopt_socket(sock: socket.socket, message_type: Any, handler: Handler) -> Connection:
    """Take ownership of one end of a socket pair, without authentication or keepalives."""
    return Connection(sock, message_type, handler, use_keepalive=False)


async def _resolve_address(address: str) -> list[tuple[int, Any]]:
    """Return the address family and socket address of each endpoint, IPv4 first."""
    loop = asyncio.get_running_loop()
    results = await loop.getaddrinfo(*parse_address(address), type=socket.SOCK_STREAM)
    return sorted(((result[0], result[4]) for result in results), key=lambda pair: pair[0])


async def _open_socket(address: str) -> socket.socket:
    endpoints = await _resolve_address(address)
    while True:
        family, endpoint = endpoints.pop(0)
        sock = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                await asyncio.get_running_loop().sock_connect(sock, endpoint)
            return sock
        except BaseException as error:
            sock.close()
            if not endpoints or not isinstance(error, OSError):
                raise


async def _authenticate_peer(handshake: Handshake) -> None:
    try:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            for event in handshake.authenticate_peer():
                await _wait_for_event(handshake.sock.fileno(), event)
    except BaseException:
        handshake.sock.close()
        raise


async def _establish_connection(
    handshake: Handshake,
    message_type: Any,
    handler: Handler,
    tls_semaphore: asyncio.Semaphore | None = None,
    tls_pool: futures.Executor | None = None,
) -> Connection:
    try:
        if handshake.requires_tls:
            # A client would time out behind the workers of a whole cluster.
            semaphore = tls_semaphore if handshake.is_peer_worker else None
            async with (
                asyncio.timeout(TLS_HANDSHAKE_TIMEOUT_S),
                semaphore or contextlib.nullcontext(),
            ):
                steps = handshake.start_tls()
                while next_event := await _run_step(steps, tls_pool):
                    await _wait_for_event(handshake.sock.fileno(), next_event)
        connection = Connection(handshake.sock, message_type, handler, use_keepalive=True)
        connection.has_other_protocol = handshake.has_other_protocol
        return connection
    except BaseException:
        handshake.sock.close()
        raise


async def _run_step(steps: Iterator[int], pool: futures.Executor | None) -> int | None:
    """Return the next of `steps`. Even after a cancellation, no thread uses the socket any more."""
    if pool is None:
        return next(steps, None)
    future = pool.submit(next, steps, None)
    try:
        return await asyncio.wrap_future(future)
    finally:
        if not future.cancel():
            futures.wait([future])


async def _wait_for_event(descriptor: int, event: int) -> None:
    loop = asyncio.get_running_loop()
    is_ready = asyncio.Event()
    (loop.add_reader if event == POLLIN else loop.add_writer)(descriptor, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        (loop.remove_reader if event == POLLIN else loop.remove_writer)(descriptor)
