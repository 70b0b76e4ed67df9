"""A read-only store on an HTTP server."""

import base64
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from http.client import HTTPException, HTTPResponse, IncompleteRead, InvalidURL
from pathlib import Path
from typing import BinaryIO, NoReturn, TypeVar, cast
from urllib.error import HTTPError, URLError
from urllib.parse import unquote_to_bytes, urlsplit
from urllib.request import Request, urlopen

from headrace.errors import StorageError
from headrace.storage.backends.http_encodings import ContentDecoder
from headrace.storage.backends.http_failures import (
    SOCKET_TIMEOUT_S,
    RetryPolicy,
    apply_retry_after,
    build_read_error,
    get_content_encoding,
    get_host_health,
    parse_date,
    translate_status,
    translate_transport_error,
)
from headrace.storage.failures import (
    StoreAccessError,
    StoreUnavailableError,
    retry_while_unavailable,
)
from headrace.storage.interface import ObjectInfo
from headrace.storage.reader import ObjectVersion, open_version
from headrace.storage.uri import encode_url, join_uri, redact_text
from headrace.units import GIB, MIB

T = TypeVar("T")

MAX_BUFFERED_BODY_BYTES = GIB


class HttpStore:
    """Implements the reading methods of `Store` with GET, which is all that signed URLs allow."""

    def __init__(self, root_url: str) -> None:
        self._root_url = root_url

    def read(self, path: str) -> bytes:
        url = join_uri(self._root_url, path)
        with _translate_errors(url), _send_request(url) as response:
            return bytes(_read_content(response, url))

    def stat(self, path: str) -> ObjectInfo:
        url = join_uri(self._root_url, path)
        with _translate_errors(url), _send_request(url) as response:
            return _parse_info(response, url)._replace(path=path)

    def open_reader(self, path: str) -> BinaryIO:
        url = join_uri(self._root_url, path)
        return open_version(_retry_request(url, lambda: _request_version(url)))

    def list_objects(self, prefix: str = "", *, start_after: str | None = None) -> NoReturn:
        self._refuse_action("list")

    def put(self, path: str, data: bytes) -> NoReturn:
        self._refuse_action("write to")

    def put_if_absent(self, path: str, data: bytes) -> NoReturn:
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

    def __init__(self, url: str, response: HTTPResponse) -> None:
        self.uri = url
        self._response: HTTPResponse | None = response
        self._offset = 0
        self._info = _parse_info(self._response, url)
        self.size_bytes = self._info.size_bytes

    def __getstate__(self) -> dict[str, object]:
        return {**self.__dict__, "_response": None}

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        return _retry_request(self.uri, lambda: self._read_once(offset, size_bytes))

    def close(self) -> None:
        if self._response is not None:
            self._response.close()
            self._response = None

    def _read_once(self, offset: int, size_bytes: int) -> bytes:
        try:
            if self._response is None or not 0 <= offset - self._offset <= MIB:
                self.close()
                self._response = _send_request(self.uri, offset)
                if _parse_info(self._response, self.uri) != self._info:
                    raise build_read_error(StorageError, self.uri, "the object changed")
                self._offset = _parse_offset(self._response, self.uri, offset)
            while self._offset < offset:
                self._read_exactly(self._response, min(offset - self._offset, MIB))
            return self._read_exactly(self._response, size_bytes)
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

    def _download_again(self) -> bytearray:
        with _send_request(self.uri) as response:
            content = _read_content(response, self.uri)
        if (len(content), zlib.crc32(content)) != (self.size_bytes, self._checksum):
            raise build_read_error(StorageError, self.uri, "the object changed")
        return content


def _request_version(url: str) -> ObjectVersion:
    response = _send_request(url)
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


def _send_request(url: str, offset: int = 0) -> HTTPResponse:
    userinfo = urlsplit(url).netloc.rpartition("@")[0]
    request = Request(encode_url(url.replace(f"//{userinfo}@", "//", 1) if userinfo else url))
    request.add_header("User-Agent", "headrace")
    if userinfo:
        credentials = base64.b64encode(unquote_to_bytes(userinfo)).decode()
        request.add_unredirected_header("Authorization", f"Basic {credentials}")
    if offset:
        request.add_header("Range", f"bytes={offset}-")
    return cast(HTTPResponse, urlopen(request, timeout=SOCKET_TIMEOUT_S))


def _parse_info(response: HTTPResponse, url: str) -> ObjectInfo:
    size_header = "Content-Range" if response.status == 206 else "Content-Length"
    size = response.headers.get(size_header, "").rpartition("/")[2]
    if not size.isdecimal():
        raise build_read_error(StorageError, url, f"seeking needs a {size_header} header")
    modified_s = parse_date(response.headers.get("Last-Modified", ""))
    return ObjectInfo("", int(size), modified_s, response.headers.get("ETag", ""))


def _parse_offset(response: HTTPResponse, url: str, requested_offset: int) -> int:
    if response.status != 206:
        # The server ignores Range and sends the whole object.
        return 0
    if not response.headers["Content-Range"].startswith(f"bytes {requested_offset}-"):
        raise build_read_error(StorageError, url, f"expected a range from {requested_offset}")
    return requested_offset


def _retry_request(url: str, send: Callable[[], T]) -> T:
    policy = RetryPolicy(get_host_health(url))

    def attempt_request() -> T:
        try:
            with _translate_errors(url):
                result = send()
        except StoreUnavailableError as error:
            policy.record_failure(error, time.monotonic())
            raise
        policy.host.record_success(url)
        return result

    return retry_while_unavailable(attempt_request)


@contextmanager
def _translate_errors(url: str) -> Iterator[None]:
    try:
        yield
    except HTTPError as error:
        error.close()
        raise apply_retry_after(translate_status(error.code, url), error.headers) from None
    except URLError as error:
        cause = error.reason if isinstance(error.reason, OSError) else ValueError(error.reason)
        raise translate_transport_error(cause, url) from None
    except InvalidURL:
        raise build_read_error(StorageError, url, "invalid URL") from None
    except (OSError, HTTPException, ValueError) as error:
        raise translate_transport_error(error, url) from None
