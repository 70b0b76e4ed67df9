"""The classification of HTTP failures, shared by the blocking and the asynchronous client.

An S3 outage always ends, but a manifest of URLs may name hosts that are gone for good, and a
server may answer 500 for one URL for ever. So retries of HTTP requests have limits.
"""

import socket
import ssl
from dataclasses import dataclass
from functools import lru_cache
from urllib.parse import urlsplit

from headrace.errors import StorageError
from headrace.storage.failures import (
    ObjectNotFoundError,
    StoreUnavailableError,
    is_transient_status,
)
from headrace.storage.uri import redact_text

HOST_OUTAGE_TIMEOUT_S = 15 * 60.0
UNRESOLVED_HOST_TIMEOUT_S = 5.0
URL_FAILURE_TIMEOUT_S = 30.0
URL_FAILURE_LIMIT = 5
SOCKET_TIMEOUT_S = 30.0


class ThrottledError(StoreUnavailableError):
    """The host refuses load (429, 503 or no connection), which says nothing about the URL."""


class UnresolvedHostError(StoreUnavailableError):
    """The host name has no address, or the resolver is down."""


def build_read_error(error_type: type[StorageError], url: str, reason: str) -> StorageError:
    """Return an error whose message has neither the query nor the userinfo of `url`."""
    if query := url.partition("?")[2]:
        reason = reason.replace(f"?{query}", "")
    return error_type(f"cannot read {redact_text(url.partition('?')[0])}: {redact_text(reason)}")


def translate_status(status: int, url: str) -> StorageError:
    """Return the error for a response that does not carry the object."""
    error_type = StorageError
    if status in (404, 410):
        error_type = ObjectNotFoundError
    elif status in (429, 503):
        error_type = ThrottledError
    elif is_transient_status(status):
        error_type = StoreUnavailableError
    return build_read_error(error_type, url, f"HTTP {status}")


def translate_transport_error(error: BaseException, url: str) -> StorageError:
    """Return the error for a request that got no complete response."""
    error_type: type[StorageError] = StoreUnavailableError
    if isinstance(error, socket.gaierror):
        error_type = UnresolvedHostError
    elif isinstance(error, ConnectionRefusedError):
        error_type = ThrottledError
    elif isinstance(error, ValueError) or type(error) is ssl.SSLError:
        # An invalid URL, an invalid certificate or a peer that does not speak TLS.
        error_type = StorageError
    return build_read_error(error_type, url, str(error) or type(error).__name__)


@dataclass
class HostHealth:
    """What all requests of this process have observed about one host."""

    success_count: int = 0
    outage_start_s: float | None = None
    last_failure_s: float = 0.0

    def record_success(self) -> None:
        """Record a complete response, or a definite refusal such as 404."""
        self.success_count += 1
        self.outage_start_s = None

    def record_failure(self, now_s: float) -> float:
        """Return for how many seconds the host has failed continuously."""
        # A period without requests is no evidence of an outage.
        if self.outage_start_s is None or now_s - self.last_failure_s > 4 * SOCKET_TIMEOUT_S:
            self.outage_start_s = now_s
        self.last_failure_s = now_s
        return now_s - self.outage_start_s


@dataclass
class RetryPolicy:
    """Decides when the transient failures of one URL become that URL's error."""

    host: HostHealth
    _first_failure_s: float | None = None
    _seen_success_count: int = 0
    # Failures before each of which the host had served another request.
    _isolated_failure_count: int = 0

    def record_failure(self, error: StoreUnavailableError, now_s: float) -> None:
        """Raise `StorageError` if the request must not be repeated."""
        if self._first_failure_s is None:
            self._first_failure_s = now_s
        elif isinstance(error, ThrottledError):
            self._isolated_failure_count = 0
        elif self.host.success_count > self._seen_success_count:
            self._isolated_failure_count += 1
        self._seen_success_count = self.host.success_count
        failing_s = max(self.host.record_failure(now_s), now_s - self._first_failure_s)
        if failing_s >= self._select_timeout(error):
            raise StorageError(f"{error} (failing for {failing_s:.0f} s)") from None

    def _select_timeout(self, error: StoreUnavailableError) -> float:
        if isinstance(error, UnresolvedHostError) and self.host.success_count == 0:
            return UNRESOLVED_HOST_TIMEOUT_S
        if self._isolated_failure_count >= URL_FAILURE_LIMIT:
            return URL_FAILURE_TIMEOUT_S
        return HOST_OUTAGE_TIMEOUT_S


def create_retry_policy(url: str) -> RetryPolicy:
    """Return the policy for one read of `url`."""
    try:
        return RetryPolicy(_get_host_health(urlsplit(url).netloc))
    except ValueError as error:
        raise translate_transport_error(error, url) from None


@lru_cache(maxsize=4096)
def _get_host_health(host: str) -> HostHealth:
    return HostHealth()
