"""A read-only store on an HTTP server."""

import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO, NoReturn, TypeVar

from urllib3 import BaseHTTPResponse

from headrace.errors import StorageError
from headrace.storage.backends.http_client import send_request, translate_errors
from headrace.storage.backends.http_encodings import ContentDecoder
from headrace.storage.backends.http_failures import (
    SOCKET_TIMEOUT_S,
    HostHealth,
    RetryPolicy,
    build_read_error,
    extend_socket_timeout,
    get_content_encoding,
    get_host_health,
    parse_date,
)
from headrace.storage.backends.request_chain import RequestChain
from headrace.storage.failures import (
    StoreAccessError,
    StoreUnavailableError,
    outage_waits,
    retry_while_unavailable,
)
from headrace.storage.interface import ObjectInfo
from headrace.storage.reader import open_version
from headrace.storage.uri import join_uri, redact_text
from headrace.units import GIB, MIB

if TYPE_CHECKING:
    from aiohttp import ClientResponse

T = TypeVar("T")

MAX_BUFFERED_BODY_BYTES = GIB


class HttpStore:
    """Implements the reading methods of `Store` with GET, which is all that signed URLs allow."""

    def __init__(self, root_url: str) -> None:
        self._root_url = root_url

    def read(self, path: str) -> bytes:
        url = join_uri(self._root_url, path)
        with translate_errors(url), request_url(url, SOCKET_TIMEOUT_S) as response:
            return bytes(read_content(response, url))

    def stat(self, path: str) -> ObjectInfo:
        """Of a chunked body, return the ETag with size 0, or else the size and a checksum."""
        url = join_uri(self._root_url, path)

        def request_info(timeout_s: float) -> ObjectInfo:
            with request_url(url, timeout_s) as response:
                if not response.chunked:
                    return parse_info(response, url)
                if etag := response.headers.get("ETag"):
                    return ObjectInfo("", 0, 0.0, etag)
                size_bytes = checksum = 0
                for chunk in iterate_content(response, url):
                    size_bytes, checksum = size_bytes + len(chunk), zlib.crc32(chunk, checksum)
                return ObjectInfo("", size_bytes, 0.0, f"crc32-{checksum:08x}")

        return retry_request(url, request_info)._replace(path=path)

    def open_reader(self, path: str) -> BinaryIO:
        from headrace.storage.backends.http_versions import request_version

        url = join_uri(self._root_url, path)
        return open_version(retry_request(url, partial(request_version, url)))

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


def request_url(url: str, timeout_s: float, range_header: str = "") -> BaseHTTPResponse:
    """Return a response that holds the object, or a range of it if there is a `range_header`."""
    if not range_header:
        return send_request(RequestChain(url), timeout_s)
    return send_request(RequestChain(url, headers={"Range": range_header}), timeout_s, (200, 206))


def is_streamed(response: BaseHTTPResponse) -> bool:
    """Return whether only the end of the body shows the size of the content."""
    return response.chunked or bool(get_content_encoding(response.headers))


def read_content(response: BaseHTTPResponse, url: str) -> bytearray:
    content = bytearray()
    for chunk in iterate_content(response, url):
        content += chunk
        if len(content) > MAX_BUFFERED_BODY_BYTES:
            reason = f"a chunked or compressed body exceeds {MAX_BUFFERED_BODY_BYTES} bytes"
            raise build_read_error(StorageError, url, reason)
    return content


def iterate_content(response: BaseHTTPResponse, url: str) -> Iterator[bytes]:
    encoding = get_content_encoding(response.headers)
    decoder = ContentDecoder(encoding, url) if encoding else None
    while chunk := response.read(MIB):
        yield from decoder.decode_chunk(chunk) if decoder else [chunk]
    if decoder:
        yield decoder.finish_body()


def parse_info(response: "BaseHTTPResponse | ClientResponse", url: str) -> ObjectInfo:
    size_header = "Content-Range" if response.status == 206 else "Content-Length"
    size = response.headers.get(size_header, "").rpartition("/")[2]
    if not size.isdecimal():
        raise build_read_error(StorageError, url, f"seeking needs a {size_header} header")
    modified_s = parse_date(response.headers.get("Last-Modified", ""))
    return ObjectInfo("", int(size), modified_s, response.headers.get("ETag", ""))


def retry_request(url: str, send: Callable[[float], T], *, retries_refusal: bool = True) -> T:
    """Call `send` with a socket timeout in seconds, until it succeeds or `RetryPolicy` gives up."""
    policy = RetryPolicy(get_host_health(url), is_input=outage_waits.is_in_stage)
    timeout_s = SOCKET_TIMEOUT_S

    def attempt_request() -> T:
        nonlocal timeout_s
        try:
            with translate_errors(url):
                result = send(timeout_s)
        except StoreUnavailableError as error:
            if error.is_refused and not retries_refusal:
                raise StorageError(str(error)) from None
            policy.record_failure(error, time.monotonic())
            timeout_s = extend_socket_timeout(timeout_s, error)
            if policy.needs_probe:
                _probe_host(policy.host, url)
            raise
        policy.host.record_success(url)
        return result

    return retry_while_unavailable(attempt_request)


def _probe_host(host: HostHealth, failed_url: str) -> None:
    """Request one byte of a served URL. A new process knows only the one that it was given."""
    url = host.last_served_url or failed_url
    with suppress(StorageError), translate_errors(url):
        request_url(url, SOCKET_TIMEOUT_S, "bytes=0-0").close()
        host.record_success(url)
