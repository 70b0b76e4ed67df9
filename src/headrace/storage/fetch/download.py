"""Downloading one object. Its bytes are reserved between the headers and the body."""

import asyncio
import math
import re
import time
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from functools import cached_property
from typing import TYPE_CHECKING

import aiohttp
from aiohttp.http import HttpProcessingError
from yarl import URL

from headrace.errors import StorageError
from headrace.storage.backends.certificates import get_tls_context
from headrace.storage.backends.http_encodings import decode_chunks
from headrace.storage.backends.http_failures import (
    SOCKET_TIMEOUT_S,
    HostUnavailableError,
    build_read_error,
    extend_socket_timeout,
    get_content_encoding,
    get_host_health,
    translate_transport_error,
)
from headrace.storage.backends.request_chain import RequestChain
from headrace.storage.backends.responses import (
    ERROR_BODY_BYTES,
    WrongRegionError,
    build_response_error,
    check_object_response,
    correct_status,
    needs_error_body,
)
from headrace.storage.failures import StoreUnavailableError
from headrace.storage.fetch.bucket_body import THREAD_COUNT, Body, open_bucket_body
from headrace.storage.fetch.deadline import suspend_timeout
from headrace.storage.fetch.deferred import DeferralLimits, DeferredObject
from headrace.storage.fetch.queue import ByteBudget, FetchedObject, FetchRequest
from headrace.storage.fetch.window import RequestWindow
from headrace.storage.reader import ObjectVersion
from headrace.storage.threads import SmallStackPool
from headrace.storage.uri import get_cloud, is_object_store, split_bucket_uri
from headrace.units import KIB, MIB

if TYPE_CHECKING:
    from headrace.storage.backends.bucket import Bucket

_CONNECT_TIMEOUT_S = 10.0
# The pool reuses its oldest connection, so it keeps one open for each request in this interval.
_KEEPALIVE_TIMEOUT_S = 2.0
_READ_BUFFER_BYTES = 16 * KIB
# The limit of `http.client`, and so of `fetch(mode="file")`.
_MAX_HEADER_LINE_BYTES = 64 * KIB
_INITIAL_CHUNKED_BYTES = 256 * KIB
_MAXIMUM_CHUNKED_BYTES = 128 * MIB
# The object exists. An empty one has no range, and a server may refuse all ranges.
_RANGE_STATUSES = (200, 206, 416, 501)
# A server without ranges sends about this much before it notices a closed connection.
_CHECKED_BODY_BYTES = 64 * KIB
_CLIENT_ERRORS = (aiohttp.ClientError, HttpProcessingError, OSError, ValueError)


class Downloader:
    """A connection pool, used from one event loop."""

    def __init__(self, budget: ByteBudget, limits: DeferralLimits, window: RequestWindow) -> None:
        self._limits = limits
        self._budget = budget
        self._window = window
        self._pool = SmallStackPool(THREAD_COUNT, "fetch-bucket")
        self._buckets: dict[str, Bucket] = {}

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
                    if not isinstance(error, WrongRegionError):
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
            auto_decompress=False,
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=_READ_BUFFER_BYTES,
            max_line_size=_MAX_HEADER_LINE_BYTES,
            max_field_size=_MAX_HEADER_LINE_BYTES,
        )

    async def _send_request(self, request: FetchRequest, timeout: asyncio.Timeout) -> FetchedObject:
        start_s = time.monotonic()
        body = self._open_body(request.uri, request.socket_timeout_s or SOCKET_TIMEOUT_S)
        async with body as (size_bytes, chunks, is_seekable, version):
            self._record_latency(request, time.monotonic() - start_s)
            if self._limits.opens_files:
                self._window.record_size(0)
                return DeferredObject(request.uri, True, version)
            if size_bytes is None:
                content = await self._read_unsized_body(request, chunks, timeout)
            elif deferred := self._limits.defer_object(
                request.uri, size_bytes, is_seekable=is_seekable, version=version
            ):
                return deferred
            else:
                await self._reserve_bytes(request, size_bytes, timeout)
                content = await _read_sized_body(request.uri, chunks, size_bytes)
        self._window.record_size(len(content))
        return content

    def _open_body(self, uri: str, socket_timeout_s: float) -> AbstractAsyncContextManager[Body]:
        if get_cloud(uri) in ("gs", "az"):
            return open_bucket_body(uri, self._pool, needs_content=not self._limits.opens_files)
        return self._open_http_body(uri, socket_timeout_s)

    @asynccontextmanager
    async def _open_http_body(self, uri: str, socket_timeout_s: float) -> AsyncIterator[Body]:
        bucket, key = self._locate_object(uri) if is_object_store(uri) else (None, "")
        timeout = aiohttp.ClientTimeout(sock_connect=_CONNECT_TIMEOUT_S, sock_read=socket_timeout_s)
        try:
            headers = {"Range": "bytes=0-0"} if self._limits.opens_files else None
            chain = RequestChain(uri, bucket.sign_url(key) if bucket else uri, headers)
            while True:
                async with self._session.get(
                    URL(chain.url, encoded=True),
                    headers=chain.headers,
                    proxy=chain.find_proxy_url(),
                    ssl=get_tls_context(uri) if chain.origin.startswith("https") else True,
                    allow_redirects=False,
                    timeout=timeout,
                ) as response:
                    response.status = correct_status(
                        response.status, response.headers, chain.headers
                    )
                    if bucket and response.status in (200, 206):
                        check_object_response(uri, response.headers)
                    if headers and response.status in _RANGE_STATUSES:
                        yield await _describe_range(uri, response)
                        return
                    if response.status == 200:
                        yield _describe_body(uri, response)
                        return
                    location = response.headers.get("Location", "").encode(errors="surrogateescape")
                    cookies = response.headers.getall("Set-Cookie", [])
                    if not chain.follow_redirect(response.status, location, cookies):
                        failure = await _read_error(uri, response)
                        break
        except _CLIENT_ERRORS as error:
            failure = _translate_client_error(error, uri)
        if bucket:
            bucket.record_failure(failure)
            if type(failure) is StoreUnavailableError and not get_host_health(uri).success_count:
                explanation = self._pool.submit(bucket.explain_closed_connection, failure)
                failure = await asyncio.wrap_future(explanation)
        raise failure

    def _locate_object(self, uri: str) -> "tuple[Bucket, str]":
        """Read the environment only once per bucket, since that takes a tenth of a small fetch."""
        bucket_uri, key = split_bucket_uri(uri)
        if bucket_uri not in self._buckets:
            from headrace.storage.backends.bucket import locate_object

            self._buckets[bucket_uri] = locate_object(uri)[0]
        return self._buckets[bucket_uri], key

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


def _describe_body(uri: str, response: aiohttp.ClientResponse) -> Body:
    is_chunked = response.headers.get("Transfer-Encoding", "").lower() == "chunked"
    if not is_chunked and response.content_length is None:
        reason = "without Content-Length or chunked encoding, truncation cannot be detected"
        raise build_read_error(StorageError, uri, reason)
    chunks = response.content.iter_any()
    # In a bucket the header is metadata, and the object is the bytes that were stored.
    if not is_object_store(uri) and (encoding := get_content_encoding(response.headers)):
        return Body(None, decode_chunks(chunks, encoding, uri))
    size_bytes = None if is_chunked else response.content_length
    if size_bytes is None or not is_object_store(uri):
        return Body(size_bytes, chunks, response.headers.get("Accept-Ranges") == "bytes")
    from headrace.storage.backends.object_store import build_version

    return Body(
        size_bytes, chunks, version=build_version(uri, size_bytes, response.headers.get("ETag"))
    )


async def _describe_range(uri: str, response: aiohttp.ClientResponse) -> Body:
    """Return the version only if the server has ranges. Otherwise the receiver opens `uri`."""
    from headrace.storage.backends.http import parse_info
    from headrace.storage.backends.http_versions import HttpVersion

    version: ObjectVersion | None = None
    is_range = re.fullmatch(r"bytes 0-0/[1-9][0-9]*", response.headers.get("Content-Range", ""))
    if response.status == 206 and is_range and not get_content_encoding(response.headers):
        await response.content.read(1)  # The connection can then be reused.
        info = parse_info(response, uri)
        if is_object_store(uri):
            from headrace.storage.backends.object_store import build_version

            version = build_version(uri, info.size_bytes, info.etag)
        else:
            version = HttpVersion(uri, info)
    elif response.status == 200:
        # A body that stalls would hold a whole executor. The receiver reports other failures.
        with suppress(asyncio.IncompleteReadError, aiohttp.ClientPayloadError):
            await response.content.readexactly(_CHECKED_BODY_BYTES)
    return Body(None, response.content.iter_any(), version=version)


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
    try:
        has_body = needs_error_body(uri, response.headers)
        content = await response.content.readexactly(ERROR_BODY_BYTES if has_body else 0)
    except asyncio.IncompleteReadError as error:
        content = error.partial
    body = content.decode(errors="replace")
    return build_response_error(uri, response.status, response.headers, body)


def _translate_client_error(error: Exception, uri: str) -> StorageError:
    # The messages of several aiohttp errors quote the URL or the body, so they are replaced.
    match error:
        case aiohttp.InvalidURL() | aiohttp.NonHttpUrlClientError():
            return translate_transport_error(ValueError("invalid URL or redirect"), uri)
        case aiohttp.ClientHttpProxyError():
            cause = OSError(f"Tunnel connection failed: {error.status}")  # As in `http.client`.
            return translate_transport_error(cause, uri)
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
