"""The errors and retry limits that the blocking and the asynchronous HTTP client share.

A bucket's outage always ends, but a manifest of URLs may name hosts that are gone for good, and a
server may answer 500 for one URL for ever. So retries of HTTP requests have limits.
"""

import math
import re
import socket
import ssl
import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from email.utils import mktime_tz, parsedate_tz
from functools import lru_cache
from typing import TypeVar
from urllib.parse import urlsplit

from headrace.errors import StorageError
from headrace.storage.backends.certificates import describe_invalid_certificate
from headrace.storage.backends.connection_failures import classify_connection_failure
from headrace.storage.failures import (
    CredentialsUnavailableError,
    StoreAccessError,
    StoreUnavailableError,
)
from headrace.storage.uri import is_object_store, redact_text, redact_uri

HOST_OUTAGE_TIMEOUT_S = 15 * 60.0
UNRESOLVED_HOST_TIMEOUT_S = 5.0
URL_FAILURE_TIMEOUT_S = 30.0
URL_FAILURE_LIMIT = 5
SOCKET_TIMEOUT_S = 30.0

E = TypeVar("E", bound=Exception)
Headers = Mapping[str, str]


class HostUnavailableError(StoreUnavailableError):
    """The host is down or throttling, which says nothing about the URL."""


class UnresolvedHostError(HostUnavailableError):
    """The resolver answers that the host name has no address."""


class ResponseTimeoutError(StoreUnavailableError):
    """The server accepted the connection, and then sent nothing for the socket timeout."""


def extend_socket_timeout(timeout_s: float, error: StoreUnavailableError) -> float:
    """Return the socket timeout for the attempt after one that failed with `error`."""
    is_late = isinstance(error, ResponseTimeoutError)
    return min(2 * timeout_s, HOST_OUTAGE_TIMEOUT_S) if is_late else timeout_s


def build_read_error(error_type: type[E], url: str, reason: str) -> E:
    """Return an error whose message has neither the query nor the userinfo of `url`."""
    if query := url.partition("?")[2]:
        reason = reason.replace(f"?{query}", "")
    if "@" in url and "@" not in redact_uri(url) and "@" not in url.split("/")[2]:
        reason = "invalid URL; percent-encode its password"  # A parser's message would quote it.
    return error_type(f"cannot read {redact_uri(url)}: {redact_text(reason)}")


def apply_retry_after(error: StorageError, headers: Headers) -> StorageError:
    """Return `error`, with the delay that the response asks for in seconds or as a date."""
    if isinstance(error, StoreUnavailableError):
        value = headers.get("Retry-After", "").strip()
        if re.fullmatch(r"[0-9]+(\.[0-9]*)?", value):
            delay_s = float(value)
        else:
            # The server's own date is immune to the skew between the two clocks.
            delay_s = parse_date(value) - (parse_date(headers.get("Date", "")) or time.time())
        error.retry_after_s = min(max(delay_s, 0.0), HOST_OUTAGE_TIMEOUT_S)
    return error


def parse_date(text: str) -> float:
    """Return the time of an HTTP date in seconds since the epoch, or 0 if it is invalid."""
    with suppress(OverflowError, ValueError):
        if fields := parsedate_tz(text):
            return mktime_tz(fields)
    return 0.0


def get_content_encoding(headers: Headers) -> str:
    """Return the compression of a body, or "" if it has none."""
    encoding = headers.get("Content-Encoding", "").strip().lower()
    # Servers also put character sets and other words in this header, which clients ignore.
    return encoding if re.search(r"gzip|deflate|compress|zstd|\bbr\b", encoding) else ""


def translate_transport_error(error: BaseException, url: str) -> StorageError:
    """Return the error for a request that got no complete response."""
    error_type: type[StorageError] = StoreUnavailableError
    if isinstance(error, socket.gaierror):
        is_resolver_down = error.errno == socket.EAI_AGAIN
        error_type = HostUnavailableError if is_resolver_down else UnresolvedHostError
    elif isinstance(error, ConnectionRefusedError):
        error_type = HostUnavailableError
    elif isinstance(error, TimeoutError):
        error_type = ResponseTimeoutError
    elif isinstance(error, ValueError):
        # An invalid URL or certificate. In a bucket, that affects every object.
        error_type = StoreAccessError if is_object_store(url) else StorageError
    reason = str(error) or type(error).__name__
    if isinstance(error, ssl.SSLCertVerificationError):
        reason = describe_invalid_certificate(url, error.verify_message)
    elif isinstance(error, OSError) and (failure := classify_connection_failure(reason)):
        reason = failure.reason
        if failure.is_permanent and not get_host_health(url).success_count:
            is_general = failure.affects_all_hosts or is_object_store(url)
            error_type = StoreAccessError if is_general else StorageError
    result = build_read_error(error_type, url, reason)
    if isinstance(result, StoreUnavailableError):
        result.is_refused = isinstance(error, ConnectionRefusedError)
    return result


@dataclass
class _FailureStreak:
    duration_s: float = 0.0
    last_failure_s: float | None = None

    def extend(self, now_s: float) -> None:
        # A long gap is backpressure or a pause of this process, not evidence of failure.
        if self.last_failure_s is not None:
            self.duration_s += min(now_s - self.last_failure_s, 2 * SOCKET_TIMEOUT_S)
        self.last_failure_s = now_s


class HostHealth:
    """What all requests of this process have observed about one host or bucket."""

    def __init__(self) -> None:
        self.success_count = 0
        # The successes of requests that had failed before.
        self.recovery_count = 0
        # When an object was last served for which the host had answered 404.
        self.false_not_found_s = -math.inf
        self.first_served_url: str | None = None
        self.last_served_url: str | None = None
        # The unfinished requests to which the host has last answered that it is unavailable.
        self.refused_requests: set[object] = set()
        self.outage = _FailureStreak()

    def record_success(self, url: str) -> None:
        """Record that the host has served `url`."""
        self.success_count += 1
        self.first_served_url = self.first_served_url or url
        self.last_served_url = url
        self.outage = _FailureStreak()


class RetryPolicy:
    """Decides when the transient failures of one URL become that URL's error.

    Args:
        is_input: The error would fail one input. Otherwise it fails a job, which a gateway's
            answer must not do sooner than an outage of the whole host.
    """

    def __init__(self, host: HostHealth, *, is_input: bool = False) -> None:
        self.host = host
        self._is_input = is_input
        self._streak = _FailureStreak()
        self._seen_success_count = host.success_count
        # Failures before each of which the host had served another request.
        self._isolated_failure_count = 0
        # Whether to request a served URL now, to learn if this one is broken or the host is down.
        # Just before the next attempt, that request would take the slot of a rate limit.
        self.needs_probe = False

    def record_failure(self, error: StoreUnavailableError, now_s: float) -> None:
        """Raise `StorageError` if the request must not be repeated."""
        is_host_serving = self.host.success_count > self._seen_success_count
        self._seen_success_count = self.host.success_count
        may_be_isolated = self._may_be_isolated(error)
        # The first failure is usually the last.
        is_repeated = self._streak.last_failure_s is not None
        self.needs_probe = self._is_input and may_be_isolated and is_repeated
        if may_be_isolated and is_host_serving:
            self._isolated_failure_count += 1
        elif isinstance(error, HostUnavailableError | CredentialsUnavailableError):
            if is_host_serving or self._isolated_failure_count:
                # A rate limit that admits some requests delays the others and never fails them.
                self._streak = _FailureStreak()
            self._isolated_failure_count = 0
        self._streak.extend(now_s)
        self.host.outage.extend(now_s)
        failing_s = self._streak.duration_s
        if isinstance(error, HostUnavailableError) or self.host.success_count == 0:
            # All URLs of a host that is gone share one timeout.
            failing_s = max(failing_s, self.host.outage.duration_s)
        if failing_s >= self._select_timeout(error):
            failure = StorageError(f"{error} (failing for {failing_s:.0f} s)")
            failure.is_exhausted = True
            raise failure from None

    def _may_be_isolated(self, error: StoreUnavailableError) -> bool:
        """Return whether a defect of one URL could cause `error`, as it can a gateway's answer."""
        if not isinstance(error, HostUnavailableError | CredentialsUnavailableError):
            return True
        if isinstance(error, CredentialsUnavailableError) or error.retry_after_s:
            return False
        # A gateway whose origin is down still serves the probed URL from its cache.
        is_only_refusal = len(self.host.refused_requests) <= 1
        return self._is_input and error.status in (502, 503, 504) and is_only_refusal

    def _select_timeout(self, error: StoreUnavailableError) -> float:
        if isinstance(error, UnresolvedHostError) and self.host.success_count == 0:
            return UNRESOLVED_HOST_TIMEOUT_S
        if self._isolated_failure_count >= URL_FAILURE_LIMIT:
            return URL_FAILURE_TIMEOUT_S
        return HOST_OUTAGE_TIMEOUT_S


def get_host_health(url: str) -> HostHealth:
    """Return the record of the host or the bucket of `url`."""
    try:
        return _get_origin_health(*urlsplit(url)[:2])
    except ValueError as error:
        raise translate_transport_error(error, url) from None


@lru_cache(maxsize=4096)
def _get_origin_health(scheme: str, host: str) -> HostHealth:
    return HostHealth()
