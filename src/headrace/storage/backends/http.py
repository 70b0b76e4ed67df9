"""A read-only store on an HTTP server."""

import base64
import os
import re
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import cache, partial
from http.client import HTTPException, HTTPResponse, IncompleteRead, InvalidURL
from itertools import chain, islice
from pathlib import Path
from typing import BinaryIO, NoReturn, TypeVar, cast
from urllib.error import URLError
from urllib.parse import unquote_to_bytes, urlsplit
from urllib.request import HTTPErrorProcessor, OpenerDirector, Request, build_opener

from headrace.errors import StorageError
from headrace.storage.backends.http_encodings import ContentDecoder
from headrace.storage.backends.http_failures import (
    MAX_REDIRECT_COUNT,
    SOCKET_TIMEOUT_S,
    HostUnavailableError,
    RetryPolicy,
    apply_retry_after,
    build_read_error,
    extend_socket_timeout,
    get_content_encoding,
    get_host_health,
    parse_date,
    resolve_redirect,
    translate_status,
    translate_transport_error,
)
from headrace.storage.backends.origins import parse_origin
from headrace.storage.failures import (
    StoreAccessError,
    StoreUnavailableError,
    retry_while_unavailable,
)
from headrace.storage.interface import ObjectInfo
from headrace.storage.reader import ObjectVersion, open_version
from headrace.storage.uri import encode_url, join_uri, redact_text
from headrace.units import GIB, KIB, MIB

T = TypeVar("T")

MAX_BUFFERED_BODY_BYTES = GIB

# A smaller read after a seek, as of a keyframe's header, requests only its own range.
_ISOLATED_READ_BYTES = 64 * KIB


class HttpStore:
    """Implements the reading methods of `Store` with GET, which is all that signed URLs allow."""

    def __init__(self, root_url: str) -> None:
        self._root_url = root_url

    def read(self, path: str) -> bytes:
        url = join_uri(self._root_url, path)
        with _translate_errors(url), _send_request(url, SOCKET_TIMEOUT_S) as response:
            return bytes(_read_content(response, url))

    def stat(self, path: str) -> ObjectInfo:
        """Of a chunked body, return the ETag with size 0, or else the size and a checksum."""
        url = join_uri(self._root_url, path)

        def request_info(timeout_s: float) -> ObjectInfo:
            with _send_request(url, timeout_s) as response:
                if not response.chunked:
                    return _parse_info(response, url)
                if etag := response.headers.get("ETag"):
                    return ObjectInfo("", 0, 0.0, etag)
                size_bytes = checksum = 0
                for chunk in _iterate_content(response, url):
                    size_bytes, checksum = size_bytes + len(chunk), zlib.crc32(chunk, checksum)
                return ObjectInfo("", size_bytes, 0.0, f"crc32-{checksum:08x}")

        return _retry_request(url, request_info)._replace(path=path)

    def open_reader(self, path: str) -> BinaryIO:
        url = join_uri(self._root_url, path)
        return open_version(_retry_request(url, partial(_request_version, url)))

    def list_objects(self, prefix: str = "", *, start_after: str | None = None) -> NoReturn:
        self._refuse_action("list")

    def list_names(self, directory: str) -> NoReturn:
        self._refuse_action("list")

    def put(self, path: str, data: bytes) -> NoReturn:
        self._refuse_action("write to")

    def put_if_absent(self, path: str, data: bytes) -> NoReturn:
        self._refuse_action("write to")

    def move(self, path: str, new_path: str) -> NoReturn:
        self._refuse_action("write to")

    def open_writer(self, path: str, scratch_directory: Path) -> NoReturn:
        self._refuse_action("write to")

    def delete(self, paths: Iterable[str]) -> NoReturn:
        self._refuse_action("delete from")

    def _refuse_action(self, action: str) -> NoReturn:
        raise StoreAccessError(
            f"cannot {action} {redact_text(self._root_url)}: HTTP supports only reading single "
            "objects; use a directory or a bucket"
        )


class _HttpVersion:
    """Keeps one response open while access is sequential."""

    can_prefetch = False
    # The server has answered a range request with the whole object.
    _ignores_ranges = False

    def __init__(self, url: str, response: HTTPResponse) -> None:
        self.uri = url
        self._response: HTTPResponse | None = response
        self._offset = 0
        self._info = _parse_info(self._response, url)
        # Where the body of the open response ends.
        self.size_bytes = self._stop_offset = self._info.size_bytes
        # Without a validator, two opens must not share stored parts, which the pickle names.
        self._nonce = b"" if self._info.etag or self._info.modified_s else os.urandom(16)

    def __getstate__(self) -> dict[str, object]:
        """It depends on no earlier read, because its digest names the stored parts of an input."""
        state = {**self.__dict__, "_response": None, "_offset": 0, "_stop_offset": self.size_bytes}
        state.pop("_ignores_ranges", None)
        return state

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        # A server may answer a range request with only the first part of the range.
        chunks = []
        while size_bytes:
            chunks.append(_retry_request(self.uri, partial(self._read_once, offset, size_bytes)))
            offset, size_bytes = offset + len(chunks[-1]), size_bytes - len(chunks[-1])
        return b"".join(chunks)

    def close(self) -> None:
        if self._response is not None:
            self._response.close()
            self._response = None

    def _read_once(self, offset: int, size_bytes: int, timeout_s: float) -> bytes:
        try:
            is_near = 0 <= offset - self._offset <= MIB and offset < self._stop_offset
            is_isolated = size_bytes < _ISOLATED_READ_BYTES and offset != self._offset
            is_last = offset + size_bytes == self.size_bytes
            is_bounded = is_isolated and not (is_last or self._ignores_ranges)
            if self._response is None or not is_near or is_bounded:
                self.close()
                last_offset = offset + size_bytes - 1 if is_bounded else ""
                range_header = f"bytes={offset}-{last_offset}" if offset or is_bounded else ""
                self._response = _send_request(self.uri, timeout_s, range_header)
                if _parse_info(self._response, self.uri) != self._info:
                    raise build_read_error(StorageError, self.uri, "the object changed")
                byte_range = _parse_range(self._response, self.uri, offset)
                self._ignores_ranges |= bool(range_header and not byte_range)
                self._offset, self._stop_offset = byte_range or (0, self.size_bytes)
            while self._offset < offset:
                self._read_exactly(self._response, min(offset - self._offset, MIB))
            return self._read_exactly(self._response, min(size_bytes, self._stop_offset - offset))
        except BaseException:
            self.close()
            raise

    def _read_exactly(self, response: HTTPResponse, size_bytes: int) -> bytes:
        data = response.read(size_bytes)
        if len(data) < size_bytes:
            raise IncompleteRead(data, size_bytes - len(data))
        self._offset += size_bytes
        return data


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
            self._content = _retry_request(self.uri, self._download_again)
        return bytes(self._content[offset : offset + size_bytes])

    def close(self) -> None:
        self._content = None

    def _download_again(self, timeout_s: float) -> bytearray:
        with _send_request(self.uri, timeout_s) as response:
            content = _read_content(response, self.uri)
        if (len(content), zlib.crc32(content)) != (self.size_bytes, self._checksum):
            raise build_read_error(StorageError, self.uri, "the object changed")
        return content


def read_first_bytes(url: str, max_bytes: int) -> tuple[bytes, int]:
    """Return the start of the body, and its size, or 0 if only a whole download would show that."""

    def request_start(timeout_s: float) -> tuple[bytes, int]:
        with _send_request(url, timeout_s) as response:
            if not (response.chunked or get_content_encoding(response.headers)):
                return response.read(max_bytes), _parse_info(response, url).size_bytes
            chunks = _iterate_content(response, url)
            return bytes(islice(chain.from_iterable(chunks), max_bytes)), 0

    return _retry_request(url, request_start)


def _request_version(url: str, timeout_s: float) -> ObjectVersion:
    response = _send_request(url, timeout_s)
    if not (response.chunked or get_content_encoding(response.headers)):
        return _HttpVersion(url, response)
    with response:
        return _BufferedVersion(url, _read_content(response, url))


def _read_content(response: HTTPResponse, url: str) -> bytearray:
    content = bytearray()
    for chunk in _iterate_content(response, url):
        content += chunk
        if len(content) > MAX_BUFFERED_BODY_BYTES:
            reason = f"a chunked or compressed body exceeds {MAX_BUFFERED_BODY_BYTES} bytes"
            raise build_read_error(StorageError, url, reason)
    return content


def _iterate_content(response: HTTPResponse, url: str) -> Iterator[bytes]:
    encoding = get_content_encoding(response.headers)
    decoder = ContentDecoder(encoding, url) if encoding else None
    while chunk := response.read(MIB):
        yield from decoder.decode_chunk(chunk) if decoder else [chunk]
    # A read with a size does not raise if the connection closes before Content-Length is reached.
    if response.length:
        raise IncompleteRead(b"", response.length)
    if decoder:
        yield decoder.finish_body()


class _StatusIgnorer(HTTPErrorProcessor):
    """Makes an opener return every response, instead of following redirects and raising errors."""

    def http_response(self, request: Request, response: HTTPResponse) -> HTTPResponse:
        return response

    https_response = http_response


@cache
def _get_opener() -> OpenerDirector:
    return build_opener(_StatusIgnorer)


def _send_request(url: str, timeout_s: float, range_header: str = "") -> HTTPResponse:
    """Return a response that holds the object, or a range of it if there is a `range_header`."""
    target_url = url
    for _ in range(MAX_REDIRECT_COUNT):
        response = _get_opener().open(_build_request(target_url, range_header), timeout=timeout_s)
        if response.status == 200 or (range_header and response.status == 206):
            _check_body_starts(response)
            return cast(HTTPResponse, response)
        response.close()
        if not (next_url := _read_location(target_url, response)):
            raise apply_retry_after(translate_status(response.status, url), response.headers)
        target_url = next_url
    raise build_read_error(StorageError, url, "invalid URL or redirect")


def find_redirect_target(url: str) -> str | None:
    """Return the first URL of another origin to which a GET of `url` is redirected."""
    for _ in range(MAX_REDIRECT_COUNT):
        with _translate_errors(url):
            request = _build_request(url, "")
            with _get_opener().open(request, timeout=SOCKET_TIMEOUT_S) as response:
                next_url = _read_location(url, response)
        if not next_url or parse_origin(next_url) != parse_origin(url):
            return next_url
        url = next_url
    return None


def _read_location(url: str, response: HTTPResponse) -> str | None:
    # `http.client` decodes the bytes of a header as Latin-1.
    location = response.headers.get("Location", "").encode("latin-1")
    return resolve_redirect(url, response.status, location)


def _check_body_starts(response: HTTPResponse) -> None:
    """`http.client` takes a connection that closes within the headers for their end."""
    if response.length != 0 and not response.chunked and not response.peek(1):
        response.close()
        raise IncompleteRead(b"")


def _build_request(url: str, range_header: str) -> Request:
    userinfo = urlsplit(url).netloc.rpartition("@")[0]
    request = Request(encode_url(url.replace(f"//{userinfo}@", "//", 1) if userinfo else url))
    request.add_header("User-Agent", "headrace")
    if userinfo:
        credentials = base64.b64encode(unquote_to_bytes(userinfo)).decode()
        request.add_header("Authorization", f"Basic {credentials}")
    if range_header:
        request.add_header("Range", range_header)
    return request


def _parse_info(response: HTTPResponse, url: str) -> ObjectInfo:
    size_header = "Content-Range" if response.status == 206 else "Content-Length"
    size = response.headers.get(size_header, "").rpartition("/")[2]
    if not size.isdecimal():
        raise build_read_error(StorageError, url, f"seeking needs a {size_header} header")
    modified_s = parse_date(response.headers.get("Last-Modified", ""))
    return ObjectInfo("", int(size), modified_s, response.headers.get("ETag", ""))


def _parse_range(response: HTTPResponse, url: str, offset: int) -> tuple[int, int] | None:
    """Return the start and stop of the body, or None if the server sends the whole object."""
    if response.status != 206:
        return None
    match = re.match(rf"bytes {offset}-([0-9]+)/", response.headers["Content-Range"])
    if not match or int(match[1]) < offset:
        raise build_read_error(StorageError, url, f"expected a range from {offset}")
    return offset, int(match[1]) + 1


def _retry_request(url: str, send: Callable[[float], T]) -> T:
    """Call `send` with a socket timeout in seconds, until it succeeds or `RetryPolicy` gives up."""
    policy, timeout_s = RetryPolicy(get_host_health(url)), SOCKET_TIMEOUT_S

    def attempt_request() -> T:
        nonlocal timeout_s
        try:
            with _translate_errors(url):
                result = send(timeout_s)
        except StoreUnavailableError as error:
            policy.record_failure(error, time.monotonic())
            timeout_s = extend_socket_timeout(timeout_s, error)
            raise
        policy.host.record_success(url)
        return result

    return retry_while_unavailable(attempt_request)


@contextmanager
def _translate_errors(url: str) -> Iterator[None]:
    try:
        yield
    except URLError as error:
        if isinstance(error.reason, TimeoutError):
            raise build_read_error(HostUnavailableError, url, "connection timeout") from None
        cause = error.reason if isinstance(error.reason, OSError) else ValueError(error.reason)
        raise translate_transport_error(cause, url) from None
    except InvalidURL:
        raise build_read_error(StorageError, url, "invalid URL") from None
    except (OSError, HTTPException, ValueError) as error:
        raise translate_transport_error(error, url) from None
