"""Downloading one object. Its bytes are reserved between the headers and the body."""

import asyncio
import math
import time
from functools import cached_property
from urllib.request import getproxies

import aiohttp
from aiohttp.http import HttpProcessingError
from yarl import URL

from headrace.errors import StorageError
from headrace.storage.backends.http_failures import (
    SOCKET_TIMEOUT_S,
    HostUnavailableError,
    build_read_error,
    translate_status,
    translate_transport_error,
)
from headrace.storage.failures import StoreAccessError, StoreUnavailableError
from headrace.storage.fetch.queue import ByteBudget, FetchRequest
from headrace.storage.fetch.window import RequestWindow
from headrace.storage.uri import encode_url, split_s3_uri
from headrace.units import KIB, MIB

_CONNECT_TIMEOUT_S = 10.0
# The pool reuses its oldest connection, so it keeps one open for each request in this interval.
_KEEPALIVE_TIMEOUT_S = 2.0
_READ_BUFFER_BYTES = 16 * KIB
_ERROR_BODY_BYTES = 4 * KIB
_INITIAL_CHUNKED_BYTES = 256 * KIB
_MAXIMUM_CHUNKED_BYTES = 128 * MIB
_CLIENT_ERRORS = (aiohttp.ClientError, HttpProcessingError, OSError, ValueError)


class Downloader:
    """A connection pool, used from one event loop."""

    def __init__(self, budget: ByteBudget, window: RequestWindow) -> None:
        self._budget = budget
        self._window = window

    async def download_object(self, request: FetchRequest) -> bytearray:
        """Return the complete body, or raise a `StorageError`. The reservation is kept."""
        while True:
            request.has_waited = False
            try:
                return await self._send_request(request)
            except _ReservationExceededError:
                self._budget.release([request])
            except StoreUnavailableError:
                # Servers drop responses that stall under backpressure. That is not a failure of
                # the URL, and keeping the reservation prevents a second stall.
                if not request.has_waited:
                    self._record_latency(request, math.inf)
                    raise

    async def probe_url(self, url: str) -> bool:
        """Return whether the host starts to serve `url`."""
        try:
            target = URL(encode_url(url), encoded=True)
            async with self._session.get(target, headers={"Range": "bytes=0-0"}) as response:
                return response.ok
        except _CLIENT_ERRORS:
            return False

    async def close(self) -> None:
        """Close all connections."""
        await self._session.close()

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                limit=0, keepalive_timeout=_KEEPALIVE_TIMEOUT_S, resolver=aiohttp.ThreadedResolver()
            ),
            timeout=aiohttp.ClientTimeout(
                sock_connect=_CONNECT_TIMEOUT_S, sock_read=SOCKET_TIMEOUT_S
            ),
            headers={"Accept-Encoding": "identity", "User-Agent": "headrace"},
            auto_decompress=False,
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=_READ_BUFFER_BYTES,
            requote_redirect_url=False,
            # `trust_env` costs a handoff to a thread per request.
            trust_env=bool(getproxies().keys() & {"http", "https"}),
        )

    async def _send_request(self, request: FetchRequest) -> bytearray:
        is_s3 = request.uri.startswith("s3://")
        try:
            url = _sign_s3_uri(request.uri) if is_s3 else encode_url(request.uri)
            start_s = time.monotonic()
            async with self._session.get(URL(url, encoded=True)) as response:
                if response.status == 200:
                    self._record_latency(request, time.monotonic() - start_s)
                    return await self._read_body(request, response)
                if is_s3:
                    raise await _read_s3_error(request.uri, response)
                raise translate_status(response.status, request.uri)
        except _CLIENT_ERRORS as error:
            failure = _translate_client_error(error, request.uri)
        if is_s3 and not isinstance(failure, StoreUnavailableError):
            # An invalid endpoint or certificate affects every object.
            raise StoreAccessError(str(failure))
        raise failure

    def _record_latency(self, request: FetchRequest, latency_s: float) -> None:
        # HTTP URLs may name many hosts, of which a slow one must not throttle the others.
        if request.uri.startswith("s3://"):
            self._window.record_latency(latency_s, time.monotonic())

    async def _read_body(
        self, request: FetchRequest, response: aiohttp.ClientResponse
    ) -> bytearray:
        if response.headers.get("Transfer-Encoding", "").lower() == "chunked":
            return await self._read_chunked_body(request, response)
        size_bytes = response.content_length
        if size_bytes is None:
            reason = "without Content-Length or chunked encoding, truncation cannot be detected"
            raise build_read_error(StorageError, request.uri, reason)
        await self._reserve_bytes(request, size_bytes)
        body = bytearray(size_bytes)
        offset = 0
        with memoryview(body) as view:
            while chunk := await response.content.readany():
                view[offset : offset + len(chunk)] = chunk
                offset += len(chunk)
        if offset != size_bytes:
            raise aiohttp.ClientPayloadError
        return body

    async def _read_chunked_body(
        self, request: FetchRequest, response: aiohttp.ClientResponse
    ) -> bytearray:
        maximum_bytes = max(self._budget.limit_bytes, _MAXIMUM_CHUNKED_BYTES)
        maximum_bytes = min(maximum_bytes, self._budget.max_object_bytes)
        initial_bytes = request.size_hint_bytes or min(_INITIAL_CHUNKED_BYTES, maximum_bytes)
        await self._reserve_bytes(request, initial_bytes)
        body = bytearray()
        while chunk := await response.content.readany():
            size_bytes = len(body) + len(chunk)
            if size_bytes > maximum_bytes:
                reason = f"a body without Content-Length exceeds {maximum_bytes} bytes"
                raise build_read_error(StorageError, request.uri, reason)
            if size_bytes > request.reserved_bytes:
                request.size_hint_bytes = min(4 * size_bytes, maximum_bytes)
                extra_bytes = request.size_hint_bytes - request.reserved_bytes
                if not self._budget.try_reserve(request, extra_bytes):
                    raise _ReservationExceededError
            body += chunk
        return body

    async def _reserve_bytes(self, request: FetchRequest, size_bytes: int) -> None:
        if size_bytes <= request.reserved_bytes:
            return
        self._budget.release([request])
        if grant := self._budget.reserve(request, size_bytes):
            request.has_waited = True
            await asyncio.wrap_future(grant)


class _ReservationExceededError(Exception):
    """A chunked body must restart with `size_hint_bytes`: waiting for more could deadlock."""


def _sign_s3_uri(uri: str) -> str:
    from headrace.storage.backends.s3_client import get_bucket

    bucket_name, key = split_s3_uri(uri)
    return get_bucket(bucket_name).sign_url(key)


async def _read_s3_error(uri: str, response: aiohttp.ClientResponse) -> StorageError:
    from headrace.storage.backends.s3_client import classify_response

    try:
        body = await response.content.readexactly(_ERROR_BODY_BYTES)
    except asyncio.IncompleteReadError as error:
        body = error.partial
    error_type, reason = classify_response(response.status, body.decode(errors="replace"), "read")
    return error_type(f"cannot read {uri}: {reason}")


def _translate_client_error(error: Exception, uri: str) -> StorageError:
    # The messages of several aiohttp errors quote the URL or the body, so they are replaced.
    match error:
        case aiohttp.InvalidURL() | aiohttp.NonHttpUrlClientError() | aiohttp.TooManyRedirects():
            return build_read_error(StorageError, uri, "invalid URL or redirect")
        case aiohttp.ClientResponseError() | aiohttp.ClientPayloadError() | HttpProcessingError():
            reason = "the response is malformed or does not have its announced length"
            return build_read_error(StoreUnavailableError, uri, reason)
        case aiohttp.ServerDisconnectedError():
            return build_read_error(StoreUnavailableError, uri, "the server closed the connection")
        case aiohttp.ConnectionTimeoutError():
            return build_read_error(HostUnavailableError, uri, "connection timeout")
        case aiohttp.ClientConnectorCertificateError():
            return translate_transport_error(error.certificate_error, uri)
        case aiohttp.ClientConnectorError():
            return translate_transport_error(error.os_error, uri)
        case _:
            return translate_transport_error(error, uri)
