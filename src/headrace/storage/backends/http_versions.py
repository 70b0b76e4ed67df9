"""One version of an object on an HTTP server, for the range reader."""

import os
import re
import zlib
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from http.client import IncompleteRead
from itertools import chain, islice
from typing import Any, Self

from urllib3 import BaseHTTPResponse

from headrace.errors import StorageError
from headrace.storage.backends.http import (
    is_streamed,
    iterate_content,
    parse_info,
    read_content,
    request_url,
    retry_request,
)
from headrace.storage.backends.http_failures import build_read_error, get_content_encoding
from headrace.storage.interface import ObjectInfo
from headrace.storage.reader import ObjectVersion
from headrace.units import KIB, MIB

_FIRST_RANGE_BYTES = 64 * KIB
# The servers behind one address may each have their own validators for the same content.
_MAX_MISMATCH_COUNT = 8


def request_version(url: str, timeout_s: float) -> ObjectVersion:
    if isinstance(result := _request_start(url, timeout_s), HttpVersion):
        return result
    with result:
        return _BufferedVersion(url, read_content(result, url))


def read_first_bytes(url: str, max_bytes: int, *, retries_refusal: bool) -> tuple[bytes, int]:
    """Return the start of the body, and its size, or 0 if only a whole download would show that."""

    def read_start(timeout_s: float) -> tuple[bytes, int]:
        with closing(result := _request_start(url, timeout_s)):
            if isinstance(result, HttpVersion):
                return result.read_range(0, min(max_bytes, result.size_bytes)), result.size_bytes
            return bytes(islice(chain.from_iterable(iterate_content(result, url)), max_bytes)), 0

    return retry_request(url, read_start, retries_refusal=retries_refusal)


def _request_start(url: str, timeout_s: float) -> "HttpVersion | BaseHTTPResponse":
    """Return the current version, or the response if that is chunked or compressed."""
    response = None
    try:
        response = request_url(url, timeout_s, f"bytes=0-{_FIRST_RANGE_BYTES - 1}")
        if response.status == 206 or not is_streamed(response):
            return HttpVersion.from_response(url, response)
    except StorageError as error:
        if response is not None:
            response.close()
        if type(error) is not StorageError:
            raise
        # An empty object has no range, and the range of a compressed one is of no use.
        if not is_streamed(response := request_url(url, timeout_s)):
            return HttpVersion.from_response(url, response)
    return response


def is_same_version(first: ObjectInfo, second: ObjectInfo) -> bool:
    """Return whether the validators of two responses show that they have the same bytes."""
    if first.size_bytes != second.size_bytes:
        return False
    if not (first.etag and second.etag):
        # An ETag shows changes within a second, so the time cannot replace that of `first`.
        return not first.etag and first.modified_s == second.modified_s
    # A proxy that may compress weakens the ETag of its origin.
    is_strong = not (first.etag.startswith("W/") and second.etag.startswith("W/"))
    has_same_tag = first.etag.removeprefix("W/") == second.etag.removeprefix("W/")
    return has_same_tag and (is_strong or first.modified_s == second.modified_s)


@dataclass
class _OpenBody:
    """A response whose unread bytes are those from `offset` to `stop_offset` of the object."""

    response: BaseHTTPResponse
    offset: int
    stop_offset: int
    process_id: int = field(default_factory=os.getpid)

    def can_read(self, offset: int, max_skip_bytes: int) -> bool:
        is_near = 0 <= offset - self.offset <= max_skip_bytes and offset < self.stop_offset
        return is_near and self.process_id == os.getpid()

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        while self.offset < offset:
            self._read_exactly(min(offset - self.offset, MIB))
        return self._read_exactly(min(size_bytes, self.stop_offset - offset))

    def _read_exactly(self, size_bytes: int) -> bytes:
        if len(data := self.response.read(size_bytes)) < size_bytes:
            raise IncompleteRead(data, size_bytes - len(data))
        self.offset += size_bytes
        return data


class HttpVersion:
    """Each response must have the validators of `info`."""

    def __init__(self, url: str, info: ObjectInfo) -> None:
        # Without a validator, two opens must not share stored parts, which the pickle names.
        self.__setstate__((url, info, b"" if info.etag or info.modified_s else os.urandom(16)))

    @classmethod
    def from_response(cls, url: str, response: BaseHTTPResponse) -> Self:
        version = cls(url, parse_info(response, url))
        body = version._describe_body(response, 0)
        version.can_prefetch = response.status == 206
        if version.can_prefetch:
            version._first_bytes = body.read_range(0, _FIRST_RANGE_BYTES)
        version._keep_body(body)
        return version

    def __getstate__(self) -> tuple[str, ObjectInfo, bytes]:
        """It depends on no earlier read, because its digest names the stored parts of an input."""
        return self.uri, self._info, self._nonce

    def __setstate__(self, state: Any) -> None:
        self.uri, self._info, self._nonce = state
        self.size_bytes = self._info.size_bytes
        self._first_bytes = b""
        # Whether the server has answered ranges of this version, or has not been asked yet.
        self.can_prefetch = True
        # At most one. The thread that removes it from the list owns it.
        self._idle_bodies: list[_OpenBody] = []

    def stream_range(self, offset: int, size_bytes: int) -> bytes:
        """Like `read_range`, but the server goes on to send the rest of the object."""
        return self.read_range(offset, size_bytes, is_sequential=True)

    def read_range(self, offset: int, size_bytes: int, *, is_sequential: bool = False) -> bytes:
        chunks, stop_offset = [], offset + size_bytes
        # A server may answer a range request with only the first part of the range.
        while offset < stop_offset:
            read_once = partial(self._read_once, offset, stop_offset, is_sequential)
            chunks.append(
                self._first_bytes[offset:stop_offset] or retry_request(self.uri, read_once)
            )
            offset += len(chunks[-1])
        return b"".join(chunks)

    def close(self) -> None:
        while body := self._take_body():
            body.response.close()

    def _read_once(
        self, offset: int, stop_offset: int, is_sequential: bool, timeout_s: float
    ) -> bytes:
        is_bounded = self.can_prefetch and not is_sequential
        body = None if is_bounded else self._take_body()
        if body and not body.can_read(offset, MIB if self.can_prefetch else self.size_bytes):
            body.response.close()
            body = None
        range_header = f"bytes={offset}-{stop_offset - 1 if is_bounded else ''}"
        body = body or self._request_body(offset, range_header, timeout_s)
        try:
            data = body.read_range(offset, stop_offset - offset)
        except BaseException:
            body.response.close()
            raise
        self._keep_body(body)
        return data

    def _request_body(self, offset: int, range_header: str, timeout_s: float) -> _OpenBody:
        """If only whole responses have the validators, the object is read without ranges."""
        for header in [range_header] * _MAX_MISMATCH_COUNT + [""] * _MAX_MISMATCH_COUNT:
            response = request_url(self.uri, timeout_s, header)
            if is_same_version(self._info, parse_info(response, self.uri)):
                self.can_prefetch = response.status == 206
                return self._describe_body(response, offset)
            response.close()
        raise build_read_error(StorageError, self.uri, "the object changed")

    def _describe_body(self, response: BaseHTTPResponse, offset: int) -> _OpenBody:
        if get_content_encoding(response.headers):
            raise build_read_error(StorageError, self.uri, "cannot seek in a compressed response")
        if response.status != 206:
            return _OpenBody(response, 0, self.size_bytes)
        match = re.match(rf"bytes {offset}-([0-9]+)/", response.headers["Content-Range"])
        if not match or not offset <= int(match[1]) < self.size_bytes:
            raise build_read_error(StorageError, self.uri, f"expected a range from {offset}")
        return _OpenBody(response, offset, int(match[1]) + 1)

    def _take_body(self) -> _OpenBody | None:
        with suppress(IndexError):
            return self._idle_bodies.pop()
        return None

    def _keep_body(self, body: _OpenBody) -> None:
        if body.offset < body.stop_offset:
            self.close()
            self._idle_bodies.append(body)


class _BufferedVersion:
    """Holds a compressed or chunked body in memory, because it has neither a size nor ranges."""

    can_prefetch = False

    def __init__(self, url: str, content: bytearray) -> None:
        self.uri = url
        self.size_bytes = len(content)
        self._checksum = zlib.crc32(content)
        self._content: bytearray | None = content

    def __getstate__(self) -> dict[str, object]:
        return {**self.__dict__, "_content": None}

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        if self._content is None:
            self._content = retry_request(self.uri, self._download_again)
        return bytes(self._content[offset : offset + size_bytes])

    def close(self) -> None:
        self._content = None

    def _download_again(self, timeout_s: float) -> bytearray:
        with request_url(self.uri, timeout_s) as response:
            content = read_content(response, self.uri)
        if (len(content), zlib.crc32(content)) != (self.size_bytes, self._checksum):
            raise build_read_error(StorageError, self.uri, "the object changed")
        return content
