"""Blocking requests to the coordinator, retried while it starts or a standby takes over."""

import math
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from headrace.client.output import print_notice
from headrace.errors import (
    AuthenticationError,
    ConfigurationError,
    CoordinatorUnreachableError,
    ProtocolError,
    StorageError,
)
from headrace.protocol.messages.requests import (
    LeaseNotice,
    Reply,
    Request,
    RequestRefused,
    SubmissionNotice,
    SubmitJob,
    Term,
)
from headrace.protocol.release import get_release
from headrace.protocol.transport.address import parse_address, split_addresses
from headrace.protocol.transport.blocking import BlockingChannel
from headrace.protocol.transport.framing import KEEPALIVE_INTERVAL_S, MAX_SILENT_INTERVALS
from headrace.protocol.transport.handshake import HANDSHAKE_TIMEOUT_S, Handshake
from headrace.protocol.transport.security import Security

_NOTICE_DELAY_S = 3.0
_MIN_RETRY_DELAY_S = 0.02
_MAX_RETRY_DELAY_S = 0.5
_PROBE_TIMEOUT_S = 1.0


class RpcClient:
    """Sends each request on a connection of its own, so it is thread-safe and needs no closing."""

    def __init__(
        self,
        address: str,
        security: Security,
        *,
        connect_timeout_s: float,
        reconnect_timeout_s: float,
        health_check: Callable[[], None] | None,
    ) -> None:
        self._address = address
        # The one that answered last is first.
        self._endpoints = list(map(parse_address, split_addresses(address)))
        self._security = security
        self._timeout_s = connect_timeout_s
        self.reconnect_timeout_s = reconnect_timeout_s
        self._health_check = health_check

    def send_request(self, request: Request, deadline: float = math.inf) -> Reply:
        """Return the reply to `request`. No retry starts after the monotonic time `deadline`."""
        start = time.monotonic()
        has_notified = False
        while True:
            if self._health_check is not None:
                self._health_check()
            try:
                reply = self._try_endpoints(request)
                break
            except (OSError, EOFError) as error:
                elapsed_s = time.monotonic() - start
                if elapsed_s >= min(self._timeout_s, deadline - start):
                    raise CoordinatorUnreachableError(
                        f"no answer from a coordinator at {self._address} for {elapsed_s:.0f} s "
                        f"({error}); check that `headrace coordinator` listens on that address"
                    ) from None
                if elapsed_s >= _NOTICE_DELAY_S and not has_notified:
                    has_notified = True
                    print_notice(f"waiting for the coordinator at {self._address} ({error})")
            time.sleep(min(max(elapsed_s / 20, _MIN_RETRY_DELAY_S), _MAX_RETRY_DELAY_S))
        self._timeout_s = self.reconnect_timeout_s
        if isinstance(reply, RequestRefused):
            error_type = StorageError if reply.is_store_unavailable else ConfigurationError
            raise error_type(reply.message)
        return reply

    def _try_endpoints(self, request: Request) -> Reply:
        endpoints = self._endpoints
        for _ in endpoints[1:]:
            try:
                return self._exchange_messages(endpoints[0], request)
            except (OSError, EOFError):
                endpoints = self._endpoints = [*endpoints[1:], endpoints[0]]
        return self._exchange_messages(endpoints[0], request)

    def _exchange_messages(self, endpoint: tuple[str, int], request: Request) -> Reply:
        is_submission = isinstance(request, SubmitJob)
        with self._open_channel(endpoint, HANDSHAKE_TIMEOUT_S, is_submission) as channel:
            channel.send(request)
            next_probe_s = 0.0
            while isinstance(reply := _receive_reply(channel), LeaseNotice | SubmissionNotice):
                if isinstance(reply, SubmissionNotice):
                    print_notice(reply.message)
                elif reply.overdue_s and time.monotonic() >= next_probe_s:
                    if term := self._find_successor(endpoint, reply.term):
                        channel.send(term)  # It steps down.
                        raise ConnectionError("another coordinator has taken over")
                    next_probe_s = time.monotonic() + _PROBE_TIMEOUT_S
            return reply

    def _find_successor(self, endpoint: tuple[str, int], term: Term) -> Term | None:
        """Return the term of a coordinator that has superseded the one at `endpoint`."""
        for other in set(self._endpoints) - {endpoint}:
            with (
                suppress(OSError, EOFError, AuthenticationError),
                self._open_channel(other, _PROBE_TIMEOUT_S) as channel,
            ):
                channel.send(term)
                other_term = channel.receive(_PROBE_TIMEOUT_S)
                if isinstance(other_term, Term) and other_term.supersedes(term):
                    return other_term
        return None

    @contextmanager
    def _open_channel(
        self, endpoint: tuple[str, int], timeout_s: float, is_submission: bool = False
    ) -> Iterator[BlockingChannel]:
        sock = socket.create_connection(endpoint, timeout_s)
        handshake = Handshake(sock, self._security, is_server=False)
        try:
            handshake.run_blocking()
            # The coordinator would ignore the options of a job that it does not know.
            if handshake.has_other_protocol and is_submission:
                raise ProtocolError("a job cannot be submitted")
            yield BlockingChannel(handshake.sock, Reply | LeaseNotice | Term)
        except ProtocolError as error:
            if not handshake.has_other_protocol:
                raise
            raise AuthenticationError(
                f"the coordinator at {self._address} has another protocol version than this client "
                f"of release {get_release()} ({error}): install the same Headrace release on both"
            ) from None
        finally:
            handshake.sock.close()


def _receive_reply(channel: BlockingChannel) -> Reply | LeaseNotice:
    silent_interval_count = 0
    while silent_interval_count < MAX_SILENT_INTERVALS:
        received_bytes = channel.received_bytes
        reply: Reply | LeaseNotice | None = channel.receive(KEEPALIVE_INTERVAL_S)
        if reply is not None:
            return reply
        is_silent = channel.received_bytes == received_bytes
        silent_interval_count = silent_interval_count + 1 if is_silent else 0
        channel.send_keepalive()
    raise TimeoutError("the connection is open but silent")
