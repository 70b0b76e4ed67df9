"""A loopback HTTP proxy through which this process's clients reach only registered origins.

It runs on one thread, and relays TLS without decrypting it.
"""

import asyncio
import base64
import os
import re
import socket
import threading
from asyncio import StreamReader, StreamWriter
from contextlib import suppress
from functools import cache
from urllib.parse import unquote, urlsplit

from headrace.storage.backends.origins import Origin, find_proxy_url, parse_origin
from headrace.storage.backends.socks import SOCKS_SCHEMES, open_tunnel
from headrace.storage.failures import StoreAccessError
from headrace.storage.threads import SmallStackPool, use_small_stacks
from headrace.storage.uri import redact_text
from headrace.units import KIB

# A client hides the status of a failed CONNECT, and takes any other status for the store's. So a
# refusal is an error that no server sends: an invalid status, or an obsolete TLS alert.
_HTTP_REFUSAL = b"HTTP/1.1 000 Refused\r\n\r\n"
_TUNNEL_RESPONSE = b"HTTP/1.1 200 OK\r\n\r\n"
_TLS_REFUSAL = b"\x15\x03\x03\x00\x02\x02\x3c"

_CHUNK_BYTES = 256 * KIB
_CONNECT_TIMEOUT_S = 5.0
_RESOLVER_THREAD_COUNT = 8
_AUTHORIZATION_PATTERN = re.compile(rb"(?<=\n)proxy-authorization: [^\r]*\r\n", re.I)
_LENGTH_PATTERN = re.compile(rb"\ncontent-length: (\d+)", re.I)
_AUTHORITY_PATTERN = re.compile(rb"^(\w+ )http://[^/ ]*")

# The URL of the user's proxy for each origin, or "" for a direct connection.
_Routes = dict[Origin, str]


def register_urls(urls: list[str], variable_prefix: str) -> str:
    """Return the URL of a proxy that reaches only the origins of `urls`.

    Raises:
        StoreAccessError: The first URL is invalid, or needs a kind of proxy that is not supported.
    """
    if not (endpoint := parse_origin(urls[0])):
        raise StoreAccessError(f"the endpoint {redact_text(urls[0])!r} is no valid HTTP URL")
    origins = filter(None, map(parse_origin, urls))
    routes = {origin: find_proxy_url(origin, variable_prefix) for origin in origins}
    routes = {origin: url for origin, url in routes.items() if not url or _is_supported(url)}
    if endpoint not in routes:
        raise StoreAccessError(
            f"the proxy for the endpoint {endpoint.host} must be a valid URL with the scheme http, "
            "https, socks5 or socks5h. Set another one, or add that host to NO_PROXY."
        )
    return _start_proxy(os.getpid()).register_routes(routes)


def get_refusal_count() -> int:
    """Return how many requests of this process the proxy has refused."""
    return _start_proxy(os.getpid()).refusal_count


def _is_supported(proxy_url: str) -> bool:
    return bool(parse_origin("http://" + proxy_url.partition("://")[2])) and (
        _is_socks_url(proxy_url) or bool(parse_origin(proxy_url))
    )


def _is_socks_url(proxy_url: str) -> bool:
    return proxy_url.partition("://")[0].lower() in SOCKS_SCHEMES


class _Proxy:
    def __init__(self) -> None:
        self.refusal_count = 0
        self._routes_by_header: dict[bytes, _Routes] = {}
        self._tasks: set[object] = set()  # The event loop has only weak references to them.
        self._password = os.urandom(16).hex()
        listener = socket.create_server(("127.0.0.1", 0), backlog=socket.SOMAXCONN)
        self._port = listener.getsockname()[1]
        with use_small_stacks():
            arguments = [self._serve_clients(listener)]
            threading.Thread(None, asyncio.run, "headrace-proxy", arguments, daemon=True).start()

    def register_routes(self, routes: _Routes) -> str:
        user_name = abs(hash(tuple(routes.items())))
        url = f"http://{user_name}:{self._password}@127.0.0.1:{self._port}"
        self._routes_by_header[_build_authorization(url)] = routes
        return url

    async def _serve_clients(self, listener: socket.socket) -> None:
        asyncio.get_running_loop().set_default_executor(SmallStackPool(_RESOLVER_THREAD_COUNT))
        server = await asyncio.start_server(
            self._serve_client, sock=listener, backlog=socket.SOMAXCONN
        )
        await server.serve_forever()

    async def _serve_client(self, reader: StreamReader, writer: StreamWriter) -> None:
        self._tasks.add(task := asyncio.current_task())
        try:
            # The client reports a closed connection as the transport error that it is.
            with suppress(OSError, EOFError, asyncio.LimitOverrunError):
                writer.get_extra_info("socket").setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
                head = await reader.readuntil(b"\r\n\r\n")
                match = _AUTHORIZATION_PATTERN.search(head)
                routes = self._routes_by_header.get(match[0] if match else b"", {})
                if (origin := _parse_target(head)) and origin in routes:
                    await _relay_connection(reader, writer, head, origin, routes[origin])
                    return
                self.refusal_count += 1
                if head.startswith(b"CONNECT"):
                    writer.write(_TUNNEL_RESPONSE)
                    await reader.read(_CHUNK_BYTES)  # The client starts the TLS handshake.
                    writer.write(_TLS_REFUSAL)
                else:
                    writer.write(_HTTP_REFUSAL)
        finally:
            self._tasks.remove(task)
            _close_connection(writer)


@cache
def _start_proxy(process_id: int) -> _Proxy:
    return _Proxy()


async def _relay_connection(
    reader: StreamReader, writer: StreamWriter, head: bytes, origin: Origin, proxy_url: str
) -> None:
    peer = parse_origin(proxy_url) or origin
    async with asyncio.timeout(_CONNECT_TIMEOUT_S):
        if _is_socks_url(proxy_url):
            peer_reader, peer_writer = await open_tunnel(proxy_url, origin)
            proxy_url = ""  # The tunnel is like a direct connection.
        else:
            peer_reader, peer_writer = await asyncio.open_connection(
                peer.host,
                peer.port,
                ssl=bool(proxy_url) and peer.scheme == "https",
                happy_eyeballs_delay=0.3,
            )
    if origin.scheme == "http":
        requests = _forward_requests(reader, peer_writer, head, proxy_url)
    else:
        if proxy_url:
            peer_writer.write(_rewrite_head(head, proxy_url))
        else:
            writer.write(_TUNNEL_RESPONSE)
        requests = _copy_bytes(reader, peer_writer)

    def abort_connection(task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            task.exception()  # Otherwise asyncio logs it.
        peer_writer.transport.abort()

    task = asyncio.create_task(requests)
    task.add_done_callback(abort_connection)
    try:
        await _copy_bytes(peer_reader, writer)
    finally:
        task.cancel()


async def _forward_requests(
    reader: StreamReader, writer: StreamWriter, head: bytes, proxy_url: str
) -> None:
    origin = _parse_target(head)
    while _parse_target(head) == origin:  # The clients have a pool of connections per origin.
        writer.write(_rewrite_head(head, proxy_url))
        if match := _LENGTH_PATTERN.search(head):  # The stores accept no chunked request.
            await _copy_bytes(reader, writer, int(match[1]))
        head = await reader.readuntil(b"\r\n\r\n")


async def _copy_bytes(reader: StreamReader, writer: StreamWriter, max_bytes: int = 2**63) -> None:
    while chunk := await reader.read(min(max_bytes, _CHUNK_BYTES)):
        max_bytes -= len(chunk)
        writer.write(chunk)
        del chunk  # An idle connection holds no buffer.
        await writer.drain()


def _close_connection(writer: StreamWriter) -> None:
    with suppress(OSError):
        writer.write_eof()  # A forked child may have a copy of the descriptor.
    writer.close()


def _parse_target(head: bytes) -> Origin | None:
    method, _, rest = head.decode("latin-1").partition(" ")
    return parse_origin(("https://" if method == "CONNECT" else "") + rest.partition(" ")[0])


def _rewrite_head(head: bytes, proxy_url: str) -> bytes:
    """Return the head of a request as it goes to `proxy_url`, or to its origin if that is ""."""
    head = _AUTHORIZATION_PATTERN.sub(_build_authorization(proxy_url), head)
    return head if proxy_url else _AUTHORITY_PATTERN.sub(rb"\1", head)


def _build_authorization(proxy_url: str) -> bytes:
    """Return the header line for the userinfo of `proxy_url`, or b"" if it has none."""
    parts = urlsplit(proxy_url)
    if parts.username is None:
        return b""
    credentials = unquote(f"{parts.username}:{parts.password or ''}").encode()
    return b"proxy-authorization: Basic %s\r\n" % base64.b64encode(credentials)
