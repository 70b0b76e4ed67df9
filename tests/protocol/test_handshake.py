import asyncio
import contextlib
import socket

import pytest

from headrace.errors import AuthenticationError, ConfigurationError
from headrace.protocol.transport import endpoints, handshake, tls
from headrace.protocol.transport.address import format_address, parse_address
from headrace.protocol.transport.endpoints import connect
from headrace.protocol.transport.security import Security
from tests.support.transport import RecordingHandler, open_listener, run_on_uvloop

TOKEN = "token-of-the-test-cluster"
DEFAULT = Security(TOKEN, force_tls=False)
FORCED_TLS = Security(TOKEN, force_tls=True)
NO_TLS = Security(TOKEN, use_tls=False)
HELLO_BYTES = 43
TLS_POLICY_OFFSET = 10


async def exchange_bytes(address, data):
    """Send `data`, and return what the listener sends until it closes the connection."""
    reader, writer = await asyncio.open_connection(*parse_address(address))
    writer.write(data)
    received = b""
    with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
        while chunk := await reader.read(4096):
            received += chunk
    return received


@contextlib.asynccontextmanager
async def open_proxy(address, transform=lambda data: data):
    """Yield the address of a proxy to `address`, and the bytes that clients send through it."""
    recording = bytearray()

    async def copy_stream(reader, writer, log):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                log += data
                writer.write(transform(data))

    async def relay_connection(reader, writer):
        server_reader, server_writer = await asyncio.open_connection(*parse_address(address))
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(
                copy_stream(reader, server_writer, recording),
                copy_stream(server_reader, writer, bytearray()),
            )

    with contextlib.closing(await asyncio.start_server(relay_connection, "127.0.0.1", 0)) as proxy:
        yield format_address(*proxy.sockets[0].getsockname()), recording


@pytest.mark.parametrize("security", [DEFAULT, FORCED_TLS])
@run_on_uvloop
async def test_wrong_token_is_refused_and_the_listener_continues(security):
    async with open_listener(security) as (address, server):
        with pytest.raises(AuthenticationError, match="different cluster token") as caught:
            await connect(address, Security("another-secret"), str, RecordingHandler())
        assert "another-secret" not in str(caught.value)

        (await connect(address, security, str, RecordingHandler())).send("valid")
        assert await server.collect_events(1) == ["valid"]


@pytest.mark.parametrize("data", [b"GET / HTTP/1.1\r\n", b"HEADRACE" + bytes(100)])
@run_on_uvloop
async def test_garbage_is_dropped_without_waiting_for_the_timeout(data, monkeypatch):
    monkeypatch.setattr(endpoints, "HANDSHAKE_TIMEOUT_S", 3600)
    async with open_listener(DEFAULT) as (address, server):
        reply = await exchange_bytes(address, data)

        assert not any(reply[HELLO_BYTES:])
        assert server.events.empty()


@run_on_uvloop
async def test_idle_connection_is_dropped_after_the_handshake_timeout(monkeypatch):
    monkeypatch.setattr(endpoints, "HANDSHAKE_TIMEOUT_S", 0.05)
    async with open_listener(DEFAULT) as (address, server):
        assert len(await exchange_bytes(address, b"")) == HELLO_BYTES
        assert server.events.empty()


@run_on_uvloop
async def test_idle_connections_do_not_block_a_valid_client(monkeypatch):
    async with open_listener(DEFAULT) as (address, server):
        monkeypatch.setattr(endpoints, "MAX_PENDING_HANDSHAKES", 4)
        monkeypatch.setattr(endpoints, "HANDSHAKE_TIMEOUT_S", 3600)
        with contextlib.ExitStack() as cleanup:
            idle_sockets = [
                cleanup.enter_context(socket.create_connection(parse_address(address), 10))
                for _ in range(20)
            ]
            (await connect(address, DEFAULT, str, RecordingHandler())).send("valid")

            assert await server.collect_events(1) == ["valid"]
            assert idle_sockets[0].recv(100) == b""


@run_on_uvloop
async def test_idle_connections_get_a_quarter_of_the_descriptor_limit(monkeypatch):
    monkeypatch.setattr(endpoints.resource, "getrlimit", lambda _: (64, 64))
    monkeypatch.setattr(endpoints, "HANDSHAKE_TIMEOUT_S", 3600)
    async with open_listener(DEFAULT) as (address, server):
        with contextlib.ExitStack() as cleanup:
            idle_sockets = [
                cleanup.enter_context(socket.create_connection(parse_address(address), 10))
                for _ in range(40)
            ]
            (await connect(address, DEFAULT, str, RecordingHandler())).send("valid")

            assert await server.collect_events(1) == ["valid"]
            for sock in idle_sockets[:25]:
                with sock.makefile("rb") as file:  # It times out unless the listener has closed it.
                    assert len(file.read()) in (0, HELLO_BYTES)


@run_on_uvloop
async def test_connect_times_out_on_a_listener_that_never_answers(monkeypatch):
    monkeypatch.setattr(endpoints, "HANDSHAKE_TIMEOUT_S", 0.05)
    with socket.create_server(("127.0.0.1", 0)) as sock, pytest.raises(TimeoutError):
        await connect(format_address(*sock.getsockname()), DEFAULT, str, RecordingHandler())


@pytest.mark.parametrize("security", [DEFAULT, FORCED_TLS])
@run_on_uvloop
async def test_recorded_session_hides_the_token_and_cannot_be_replayed(security):
    async with (
        open_listener(security) as (address, server),
        open_proxy(address) as (proxy_address, recording),
    ):
        (await connect(proxy_address, security, str, RecordingHandler())).send("private text")
        assert await server.collect_events(1) == ["private text"]
        assert TOKEN.encode() not in recording
        assert (b"private text" not in recording) == security.force_tls

        await exchange_bytes(address, bytes(recording))
        assert server.events.empty()


@run_on_uvloop
async def test_tls_policy_altered_in_transit_fails_the_handshake():
    def disable_tls(data):
        if not data.startswith(b"HEADRACE"):
            return data
        return data[:TLS_POLICY_OFFSET] + b"\0" + data[TLS_POLICY_OFFSET + 1 :]

    async with (
        open_listener(FORCED_TLS) as (address, _),
        open_proxy(address, disable_tls) as (proxy_address, _),
    ):
        with pytest.raises(AuthenticationError):
            await connect(proxy_address, FORCED_TLS, str, RecordingHandler())


@pytest.mark.parametrize(
    ("server_security", "client_security", "is_loopback", "expected_encryption"),
    [
        (DEFAULT, DEFAULT, True, False),
        (DEFAULT, NO_TLS, True, False),
        (DEFAULT, FORCED_TLS, True, True),
        (FORCED_TLS, DEFAULT, True, True),
        (DEFAULT, DEFAULT, False, True),
        (NO_TLS, NO_TLS, False, False),
    ],
)
@run_on_uvloop
async def test_tls_is_used_if_either_side_requires_it(
    server_security, client_security, is_loopback, expected_encryption, monkeypatch
):
    monkeypatch.setattr(handshake, "is_loopback", lambda _: is_loopback)
    async with open_listener(server_security) as (address, server):
        connection = await connect(address, client_security, str, RecordingHandler())
        connection.send("text")

        assert await server.collect_events(1) == ["text"]
        assert connection.is_encrypted == expected_encryption


@pytest.mark.parametrize(
    ("server_security", "client_security", "state"),
    [(DEFAULT, NO_TLS, "off"), (NO_TLS, DEFAULT, "on")],
)
@run_on_uvloop
async def test_tls_mismatch_names_the_switch(server_security, client_security, state, monkeypatch):
    monkeypatch.setattr(handshake, "is_loopback", lambda _: False)
    async with open_listener(server_security) as (address, _):
        with pytest.raises(AuthenticationError, match=f"TLS is {state} in this process.*--no-tls"):
            await connect(address, client_security, str, RecordingHandler())


@run_on_uvloop
async def test_certificate_of_another_token_is_refused(monkeypatch):
    contexts = {
        True: tls.get_tls_context(Security("another-secret"), is_server=True),
        False: tls.get_tls_context(FORCED_TLS, is_server=False),
    }
    monkeypatch.setattr(tls, "get_tls_context", lambda _, is_server: contexts[is_server])
    async with open_listener(FORCED_TLS) as (address, _):
        with pytest.raises(AuthenticationError, match="certificate"):
            await connect(address, FORCED_TLS, str, RecordingHandler())


def test_token_comes_from_the_environment_and_is_not_printed(monkeypatch):
    monkeypatch.setenv("HEADRACE_TOKEN", f"{TOKEN}\n")
    security = Security.from_environment()
    assert security.token == TOKEN
    assert TOKEN not in repr(security)

    monkeypatch.delenv("HEADRACE_TOKEN")
    with pytest.raises(ConfigurationError, match="HEADRACE_TOKEN"):
        Security.from_environment()
