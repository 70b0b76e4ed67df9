"""The client's handshake of SOCKS version 5 (RFC 1928), with a password (RFC 1929)."""

import asyncio
import socket
from asyncio import StreamReader, StreamWriter
from contextlib import suppress
from ipaddress import ip_address
from urllib.parse import unquote_to_bytes, urlsplit

from headrace.storage.backends.origins import Origin

# With "socks5h" the proxy resolves the name of the host.
SOCKS_SCHEMES = ("socks5", "socks5h")

_VERSION, _PASSWORD_VERSION, _CONNECT_COMMAND = 5, 1, 1
_NO_AUTHENTICATION, _PASSWORD_AUTHENTICATION = 0, 2
_IPV4_TYPE, _NAME_TYPE, _IPV6_TYPE = 1, 3, 4
_MAX_FIELD_BYTES = 255


async def open_tunnel(proxy_url: str, origin: Origin) -> tuple[StreamReader, StreamWriter]:
    """Connect to `origin` through the proxy, or raise `OSError` or `EOFError`."""
    parts, hosts = urlsplit(proxy_url), [origin.host]
    if parts.scheme == "socks5":
        addresses = await asyncio.get_running_loop().getaddrinfo(
            origin.host, origin.port, type=socket.SOCK_STREAM
        )
        hosts = [str(address[4][0]) for address in addresses]
    for host in hosts:
        reader, writer = await asyncio.open_connection(parts.hostname, parts.port or 1080)
        try:
            await _authenticate(reader, writer, parts.username, parts.password)
            if await _request_connection(reader, writer, host, origin.port):
                return reader, writer
        except BaseException:
            writer.close()
            raise
        writer.close()
    raise ConnectionError(f"the SOCKS proxy cannot connect to {origin.host}")


async def _authenticate(
    reader: StreamReader, writer: StreamWriter, user_name: str | None, password: str | None
) -> None:
    methods = [_NO_AUTHENTICATION, _PASSWORD_AUTHENTICATION] if user_name else [_NO_AUTHENTICATION]
    writer.write(bytes([_VERSION, len(methods), *methods]))
    version, method = await reader.readexactly(2)
    if version != _VERSION or method not in methods:
        raise ConnectionError("the SOCKS proxy accepts no offered method of authentication")
    if method == _PASSWORD_AUTHENTICATION:
        fields = (_encode_field(unquote_to_bytes(text or "")) for text in (user_name, password))
        writer.write(bytes([_PASSWORD_VERSION]) + b"".join(fields))
        if (await reader.readexactly(2))[1]:
            raise ConnectionError("the SOCKS proxy has refused the password")


async def _request_connection(
    reader: StreamReader, writer: StreamWriter, host: str, port: int
) -> bool:
    writer.write(bytes([_VERSION, _CONNECT_COMMAND, 0]) + _encode_host(host) + port.to_bytes(2))
    _, error_code, _, address_type = await reader.readexactly(4)
    if error_code:
        return False
    # The reply ends with the address and the port that the proxy has bound.
    address_bytes = {_IPV4_TYPE: 4, _IPV6_TYPE: 16}.get(address_type)
    await reader.readexactly((address_bytes or (await reader.readexactly(1))[0]) + 2)
    return True


def _encode_host(host: str) -> bytes:
    with suppress(ValueError):
        address = ip_address(host)
        return bytes([_IPV4_TYPE if address.version == 4 else _IPV6_TYPE]) + address.packed
    return bytes([_NAME_TYPE]) + _encode_field(host.encode())


def _encode_field(data: bytes) -> bytes:
    if len(data) > _MAX_FIELD_BYTES:
        raise ConnectionError(f"SOCKS allows no name or password above {_MAX_FIELD_BYTES} bytes")
    return bytes([len(data)]) + data
