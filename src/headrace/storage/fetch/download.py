"""Downloading one object. Its bytes are reserved between the headers and the body."""

import asyncio
import math
import time
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from functools import cached_property
from urllib.request import getproxies

import aiohttp
from aiohttp.http import HttpProcessingError
from yarl import URL

from headrace.errors import StorageError
from headrace.storage.backends.bucket_failures import classify_response, find_error_code
from headrace.storage.backends.http_encodings import decode_chunks
from headrace.storage.backends.http_failures import (
    MAX_REDIRECT_COUNT,
    SOCKET_TIMEOUT_S,
    HostUnavailableError,
    apply_retry_after,
    build_read_error,
    extend_socket_timeout,
    get_content_encoding,
    resolve_redirect,
    translate_status,
    translate_transport_error,
)
from headrace.storage.failures import (
    CredentialsUnavailableError,
    StoreAccessError,
    StoreUnavailableError,
)
from headrace.storage.fetch.bucket_body import THREAD_COUNT, Body, open_bucket_body
from headrace.storage.fetch.deadline import suspend_timeout
from headrace.storage.fetch.deferred import DeferralLimits
from headrace.storage.fetch.queue import ByteBudget, FetchedObject, FetchRequest
from headrace.storage.fetch.window import RequestWindow
from headrace.storage.threads import SmallStackPool
from headrace.storage.uri import encode_url, get_cloud, is_object_store
from headrace.units import KIB, MIB

_CONNECT_TIMEOUT_S = 10.0
# The pool reuses its oldest connection, so it keeps one open for each request in this interval.
_KEEPALIVE_TIMEOUT_S = 2.0
_READ_BUFFER_BYTES = 16 * KIB
_ERROR_BODY_BYTES = 4 * KIB
# The limit of `http.client`, and so of `fetch(mode="file")`.
_MAX_HEADER_LINE_BYTES = 64 * KIB
_INITIAL_CHUNKED_BYTES = 256 * KIB
_MAXIMUM_CHUNKED_BYTES = 128 * MIB
_CLIENT_ERRORS = (aiohttp.ClientError, HttpProcessingError, OSError, ValueError)


class Downloader:
    """A connection pool, used from one event loop."""

    def __init__(self, budget: ByteBudget, limits: DeferralLimits, window: RequestWindow) -> None:
        self._limits = limits
        self._budget = budget
        self._window = window
        self._pool = SmallStackPool(THREAD_COUNT, "fetch-bucket")

    async def download_object(
        self, request: FetchRequest, timeout: asyncio.Timeout
    ) -> FetchedObject:
        """Return the complete body, or raise a `StorageError`. The reservation is kept."""
        while True:
            request.has_waited = False
            try:
                return await self._send_request(request, timeout)
            except _ReservationExceededError:
                self._budget.release([request])
            except StoreUnavailableError as error:
                socket_timeout_s = request.socket_timeout_s or SOCKET_TIMEOUT_S
                request.socket_timeout_s = extend_socket_timeout(socket_timeout_s, error)
                # Servers drop responses that stall under backpressure. That is not a failure of
                # the URL, and keeping the reservation prevents a second stall.
                if not request.has_waited:
                    self._record_latency(request, math.inf)
                    raise

    async def probe_object(self, uri: str) -> StorageError | None:
        """Return None if the store starts to serve `uri`, or else the error."""
        try:
            async with self._open_body(uri, SOCKET_TIMEOUT_S):
                return None
        except StorageError as error:
            return error

    async def close(self) -> None:
        """Close all connections."""
        self._pool.shutdown(wait=False, cancel_futures=True)
        await self._session.close()

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                limit=0, keepalive_timeout=_KEEPALIVE_TIMEOUT_S, resolver=aiohttp.ThreadedResolver()
            ),
            headers={"Accept-Encoding": "identity", "User-Agent": "headrace"},
            auto_decompress=False,
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=_READ_BUFFER_BYTES,
            max_line_size=_MAX_HEADER_LINE_BYTES,
            max_field_size=_MAX_HEADER_LINE_BYTES,
            # `trust_env` costs a handoff to a thread per request.
            trust_env=bool(getproxies().keys() & {"http", "https"}),
        )

    async def _send_request(self, request: FetchRequest, timeout: asyncio.Timeout) -> FetchedObject:
        start_s = time.monotonic()
        body = self._open_body(request.uri, request.socket_timeout_s or SOCKET_TIMEOUT_S)
        async with body as (size_bytes, chunks, is_seekable):
            self._record_latency(request, time.monotonic() - start_s)
            if size_bytes is None:
                content = await self._read_unsized_body(request, chunks, timeout)
            elif deferred := self._limits.defer_object(
                request.uri, size_bytes, is_seekable=is_seekable
            ):
                return deferred
            else:
                await self._reserve_bytes(request, size_bytes, timeout)
                content = await _read_sized_body(request.uri, chunks, size_bytes)
        self._window.record_size(len(content))
        return content

    def _open_body(self, uri: str, socket_timeout_s: float) -> AbstractAsyncContextManager[Body]:
        if get_cloud(uri) in ("gs", "az"):
            return open_bucket_body(uri, self._pool)
        return self._open_http_body(uri, socket_timeout_s)

    @asynccontextmanager
    async def _open_http_body(self, uri: str, socket_timeout_s: float) -> AsyncIterator[Body]:
        is_s3 = get_cloud(uri) == "s3"
        timeout = aiohttp.ClientTimeout(sock_connect=_CONNECT_TIMEOUT_S, sock_read=socket_timeout_s)
        try:
            url = _sign_s3_uri(uri) if is_s3 else encode_url(uri)
            for _ in range(MAX_REDIRECT_COUNT):
                async with self._session.get(
                    URL(url, encoded=True), allow_redirects=False, timeout=timeout
                ) as response:
                    if response.status == 200:
                        yield _describe_body(uri, response)
                        return
                    location = response.headers.get("Location", "").encode(errors="surrogateescape")
                    if not (next_url := resolve_redirect(url, response.status, location)):
                        raise apply_retry_after(await _read_error(uri, response), response.headers)
                    url = next_url
            failure = build_read_error(StorageError, uri, "invalid URL or redirect")
        except _CLIENT_ERRORS as error:
            failure = _translate_client_error(error, uri)
        if is_s3 and not isinstance(failure, StoreUnavailableError):
            # An invalid endpoint or certificate affects every object.
            raise StoreAccessError(str(failure))
        raise failure

    def _record_latency(self, request: FetchRequest, latency_s: float) -> None:
        # HTTP URLs may name many hosts, of which a slow one must not throttle the others.
        if is_object_store(request.uri):
            self._window.record_latency(latency_s, time.monotonic())

    async def _read_unsized_body(
        self, request: FetchRequest, chunks: AsyncIterator[bytes], timeout: asyncio.Timeout
    ) -> bytearray:
        maximum_bytes = max(self._budget.limit_bytes, _MAXIMUM_CHUNKED_BYTES)
        await self._reserve_bytes(
            request, request.size_hint_bytes or _INITIAL_CHUNKED_BYTES, timeout
        )
        content = bytearray()
        async for chunk in chunks:
            size_bytes = len(content) + len(chunk)
            if size_bytes > maximum_bytes:
                reason = f"a chunked or compressed body exceeds {maximum_bytes} bytes"
                raise build_read_error(StorageError, request.uri, reason)
            if size_bytes > request.reserved_bytes:
                request.size_hint_bytes = min(4 * size_bytes, maximum_bytes)
                extra_bytes = request.size_hint_bytes - request.reserved_bytes
                if not self._budget.try_reserve(request, extra_bytes):
                    raise _ReservationExceededError
            content += chunk
        return content

    async def _reserve_bytes(
        self, request: FetchRequest, size_bytes: int, timeout: asyncio.Timeout
    ) -> None:
        if size_bytes <= request.reserved_bytes:
            return
        self._budget.release([request])
        if grant := self._budget.reserve(request, size_bytes):
            request.has_waited = True
            with suspend_timeout(timeout):
                await asyncio.wrap_future(grant)


class _ReservationExceededError(Exception):
    """A chunked body must restart with `size_hint_bytes`: waiting for more could deadlock."""


def _sign_s3_uri(uri: str) -> str:
    from headrace.storage.backends.bucket import locate_object

    bucket, key = locate_object(uri)
    return bucket.sign_url(key)


def _describe_body(uri: str, response: aiohttp.ClientResponse) -> Body:
    is_chunked = response.headers.get("Transfer-Encoding", "").lower() == "chunked"
    if not is_chunked and response.content_length is None:
        reason = "without Content-Length or chunked encoding, truncation cannot be detected"
        raise build_read_error(StorageError, uri, reason)
    chunks = response.content.iter_any()
    # In a bucket the header is metadata, and the object is the bytes that were stored.
    if not is_object_store(uri) and (encoding := get_content_encoding(response.headers)):
        return Body(None, decode_chunks(chunks, encoding, uri))
    is_seekable = is_object_store(uri) or response.headers.get("Accept-Ranges") == "bytes"
    return Body(None if is_chunked else response.content_length, chunks, is_seekable)


async def _read_sized_body(uri: str, chunks: AsyncIterator[bytes], size_bytes: int) -> bytearray:
    content = bytearray(size_bytes)
    offset = 0
    with memoryview(content) as view:
        async for chunk in chunks:
            view[offset : offset + len(chunk)] = chunk
            offset += len(chunk)
    if offset != size_bytes:
        raise build_read_error(StoreUnavailableError, uri, "the response is truncated")
    return content


async def _read_error(uri: str, response: aiohttp.ClientResponse) -> StorageError:
    if not is_object_store(uri) and "xml" not in response.content_type:
        return translate_status(response.status, uri)
    try:
        content = await response.content.readexactly(_ERROR_BODY_BYTES)
    except asyncio.IncompleteReadError as error:
        content = error.partial
    body = content.decode(errors="replace")
    error_type, reason = classify_response(response.status, body, "read")
    if is_object_store(uri):
        failure = error_type(f"cannot read {uri}: {reason}")
        if isinstance(failure, StoreUnavailableError):
            failure.status, failure.has_error_code = response.status, bool(find_error_code(body))
        return failure
    # A presigned URL has credentials of its own, but shares the key service with other URLs.
    if error_type is CredentialsUnavailableError:
        return build_read_error(error_type, uri, reason)
    return translate_status(response.status, uri)


def _translate_client_error(error: Exception, uri: str) -> StorageError:
    # The messages of several aiohttp errors quote the URL or the body, so they are replaced.
    match error:
        case aiohttp.InvalidURL() | aiohttp.NonHttpUrlClientError():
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
