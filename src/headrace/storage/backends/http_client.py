"""The blocking HTTP client: urllib3, with pooled connections that no forked process shares."""

import http.client
import os
import ssl
from collections.abc import Container, Iterator
from contextlib import closing, contextmanager, suppress
from functools import lru_cache
from typing import Any
from urllib.parse import urlsplit

import urllib3
from urllib3 import BaseHTTPResponse, exceptions
from urllib3.connection import HTTPConnection, HTTPSConnection

from headrace.errors import StorageError
from headrace.storage.backends.bucket_failures import Action
from headrace.storage.backends.certificates import get_tls_context
from headrace.storage.backends.connection_failures import (
    ConnectionFailure,
    classify_connection_failure,
)
from headrace.storage.backends.http_failures import (
    SOCKET_TIMEOUT_S,
    HostUnavailableError,
    build_read_error,
    translate_transport_error,
)
from headrace.storage.backends.origins import find_proxy_url, parse_origin
from headrace.storage.backends.request_chain import RequestChain, encode_userinfo
from headrace.storage.backends.responses import (
    ERROR_BODY_BYTES,
    build_response_error,
    correct_status,
    needs_error_body,
)

_HOST_COUNT = 16
_PROBE_TIMEOUT_S = 5.0
_IDLE_CONNECTION_COUNT = 64
# urllib3 would log the target of a request, and normalize it, which invalidates signatures.
_TARGET_HEADER = ":path"


def send_request(
    chain: RequestChain,
    timeout_s: float = SOCKET_TIMEOUT_S,
    statuses: Container[int] = (200,),
    action: Action = "read",
) -> BaseHTTPResponse:
    """Return the unread response after all redirects, if it has one of `statuses`.

    The call and the reads of the body belong inside `translate_errors`.
    """
    method = "DELETE" if action == "delete" else "GET"
    while (response := _send_once(chain, timeout_s, method)).status not in statuses:
        with response:
            if not _follow_redirect(chain, response):
                has_body = needs_error_body(chain.uri, response.headers)
                body = response.read(ERROR_BODY_BYTES).decode(errors="replace") if has_body else ""
                raise build_response_error(
                    chain.uri, response.status, response.headers, body, action
                )
    return response


def find_redirect_target(uri: str, url: str) -> str | None:
    """Return the first URL of another origin to which a GET of `url` is redirected."""
    with translate_errors(uri):
        chain = RequestChain(uri, url)
        while parse_origin(chain.url) == parse_origin(url):
            with _send_once(chain, SOCKET_TIMEOUT_S, "GET") as response:
                if not _follow_redirect(chain, response):
                    return None
    return chain.url


def probe_tunnel(url: str, variable_prefix: str) -> ConnectionFailure | None:
    """Return why the plain HTTP proxy that `obstore` uses for `url` refuses its host, or None."""
    origin = parse_origin(url)
    proxy = parse_origin(proxy_url := find_proxy_url(origin, variable_prefix) if origin else "")
    if not (origin and proxy and proxy.scheme == "http"):
        return None
    userinfo = urlsplit(proxy_url).netloc.rpartition("@")[0]
    headers = {"Proxy-Authorization": encode_userinfo(userinfo)} if userinfo else {}
    connection = http.client.HTTPConnection(proxy.host, proxy.port, _PROBE_TIMEOUT_S)
    with closing(connection), suppress(http.client.HTTPException):
        connection.set_tunnel(origin.host, origin.port, headers)
        try:
            connection.connect()
        except OSError as error:
            return classify_connection_failure(str(error))
    return None


@contextmanager
def translate_errors(uri: str) -> Iterator[None]:
    """Raise a request's failure to get a complete response as a `StorageError`."""
    try:
        yield
    except (exceptions.HTTPError, http.client.HTTPException, OSError, ValueError) as error:
        cause: BaseException = error
        while isinstance(cause, exceptions.HTTPError) and cause.__context__:
            cause = cause.__context__
        # Their messages would quote a query or a password.
        if isinstance(error, http.client.InvalidURL | exceptions.LocationValueError):
            raise build_read_error(StorageError, uri, "invalid URL") from None
        if isinstance(error, exceptions.ConnectTimeoutError) and isinstance(cause, TimeoutError):
            raise build_read_error(HostUnavailableError, uri, "connection timeout") from None
        raise translate_transport_error(cause, uri) from None


def _send_once(chain: RequestChain, timeout_s: float, method: str) -> BaseHTTPResponse:
    proxy_url, is_secure = chain.find_proxy_url(), chain.origin.startswith("https")
    context = get_tls_context(chain.uri) if is_secure else None
    target = chain.url if proxy_url and not is_secure else chain.target
    response = _get_pools(os.getpid(), proxy_url, context).urlopen(
        method,
        f"{chain.origin}/",
        headers={**chain.headers, _TARGET_HEADER: target},
        timeout=timeout_s,
        retries=False,
        redirect=False,
        preload_content=False,
        decode_content=False,
    )
    response.status = correct_status(response.status, response.headers, chain.headers)
    return response


def _follow_redirect(chain: RequestChain, response: BaseHTTPResponse) -> bool:
    # `http.client` decodes the bytes of a header as Latin-1.
    location = response.headers.get("Location", "").encode("latin-1")
    return chain.follow_redirect(response.status, location, response.headers.getlist("Set-Cookie"))


@lru_cache(maxsize=16)
def _get_pools(
    process_id: int, proxy_url: str | None, context: ssl.SSLContext | None
) -> urllib3.PoolManager:
    options: dict[str, Any] = {"maxsize": _IDLE_CONNECTION_COUNT, "ssl_context": context}
    if proxy_url:
        userinfo = urllib3.util.parse_url(proxy_url).auth
        headers = {"Proxy-Authorization": encode_userinfo(userinfo)} if userinfo else {}
        pools: Any = urllib3.ProxyManager(proxy_url, _HOST_COUNT, None, headers, **options)
    else:
        pools = urllib3.PoolManager(_HOST_COUNT, **options)
    pools.pool_classes_by_scheme = {"http": _Pool, "https": _SecurePool}
    return pools  # type: ignore[no-any-return]


class _Response(http.client.HTTPResponse):
    def begin(self) -> None:
        """`http.client` takes a connection that closes within the headers for their end."""
        super().begin()
        if self.status in (200, 206) and self.length != 0 and not self.fp.peek(1):
            raise http.client.IncompleteRead(b"")


class _Connection(HTTPConnection):
    response_class = _Response

    def request(self, method: str, url: str, **options: Any) -> None:  # type: ignore[override]
        headers = dict(options.pop("headers"))
        self._target = headers.pop(_TARGET_HEADER)
        super().request(method, url, headers=headers, **options)

    def putrequest(self, method: str, url: str, *arguments: bool, **options: bool) -> None:
        super().putrequest(method, self._target, *arguments, **options)


class _SecureConnection(_Connection, HTTPSConnection):
    pass


class _Pool(urllib3.HTTPConnectionPool):
    ConnectionCls = _Connection  # type: ignore[assignment]


class _SecurePool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _SecureConnection  # type: ignore[assignment]
