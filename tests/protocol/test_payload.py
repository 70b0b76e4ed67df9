"""Payloads on a TLS connection, through a relay that sees and may change every byte."""

import asyncio
import contextlib
import os

import pytest

from headrace.protocol.transport import framing
from headrace.protocol.transport.address import parse_address
from headrace.protocol.transport.endpoints import connect
from headrace.protocol.transport.security import Security
from headrace.units import KIB, MIB
from tests.support.transport import RecordingHandler, open_listener, run_on_uvloop

SECURITY = Security("test-token", force_tls=True)
TAG_BYTES = 16

pytestmark = pytest.mark.parametrize("size_bytes", [64 * KIB, MIB], ids=["loop", "thread"])


class InterceptedConnection:
    """After the handshake, the client's bytes reach the server only through `writer`."""

    def __init__(self, client, reader, writer, server):
        self.client, self.reader, self.writer, self.server = client, reader, writer, server

    async def capture_payload(self, data):
        """Send `data`, and return the TLS record of its frame, and its ciphertext with the tag."""
        self.client.send_payload("rows", [memoryview(data)], lambda: None)
        header = await self.reader.readexactly(5)
        record = header + await self.reader.readexactly(int.from_bytes(header[3:]))
        return record, bytearray(await self.reader.readexactly(len(data) + TAG_BYTES))


async def forward_bytes(reader, writer):
    while data := await reader.read(MIB):
        writer.write(data)


@contextlib.asynccontextmanager
async def intercept_connection():
    accepted = asyncio.Queue()
    relay = await asyncio.start_server(lambda *pair: accepted.put_nowait(pair), "127.0.0.1", 0)
    async with open_listener(SECURITY) as (address, server):
        relay_address = f"127.0.0.1:{relay.sockets[0].getsockname()[1]}"
        dial = asyncio.create_task(connect(relay_address, SECURITY, str, RecordingHandler()))
        client_reader, client_writer = await accepted.get()
        server_reader, server_writer = await asyncio.open_connection(*parse_address(address))
        upstream = asyncio.create_task(forward_bytes(client_reader, server_writer))
        downstream = asyncio.create_task(forward_bytes(server_reader, client_writer))
        client = await dial
        client.send("hello")
        assert await server.collect_events(1) == ["hello"]
        upstream.cancel()
        downstream.cancel()
        await asyncio.wait([upstream, downstream])
        yield InterceptedConnection(client, client_reader, server_writer, server)
        for resource in (client, client_writer, server_writer, relay):
            resource.close()


@run_on_uvloop
async def test_equal_payloads_have_unrelated_ciphertexts(size_bytes):
    data = b"private " * (size_bytes // 8)
    async with intercept_connection() as connection:
        frames = [await connection.capture_payload(data) for _ in range(2)]
        for record, ciphertext in frames:
            assert b"private" not in record + ciphertext
            connection.writer.write(record + ciphertext)

        assert frames[0][1][:16] not in frames[1][1]
        assert await connection.server.collect_events(2) == [("rows", data)] * 2


@pytest.mark.parametrize("index", [0, -TAG_BYTES - 1, -1], ids=["first", "last", "tag"])
@run_on_uvloop
async def test_modified_payload_closes_the_connection(size_bytes, index):
    async with intercept_connection() as connection:
        record, ciphertext = await connection.capture_payload(bytes(size_bytes))
        ciphertext[index] ^= 1
        connection.writer.write(record + ciphertext)

        assert await connection.server.collect_events(1) == [None]


@pytest.mark.parametrize("record_index", [0, 1])
@run_on_uvloop
async def test_replayed_payload_closes_the_connection(size_bytes, record_index):
    data = bytes(size_bytes)
    async with intercept_connection() as connection:
        frames = [await connection.capture_payload(data) for _ in range(2)]
        connection.writer.writelines([*frames[0], frames[record_index][0], frames[0][1]])

        assert await connection.server.collect_events(2) == [("rows", data), None]


@run_on_uvloop
async def test_slow_payload_does_not_count_as_silence(size_bytes, monkeypatch):
    monkeypatch.setattr(framing, "KEEPALIVE_INTERVAL_S", 0.1)
    data = os.urandom(size_bytes)
    async with intercept_connection() as connection:
        frame = b"".join(await connection.capture_payload(data))
        for offset in range(0, len(frame), size_bytes // 32):
            connection.writer.write(frame[offset : offset + size_bytes // 32])
            await asyncio.sleep(0.03)

        assert await connection.server.collect_events(1) == [("rows", data)]


@run_on_uvloop
async def test_buffer_is_not_written_after_close(size_bytes):
    async with intercept_connection() as connection:
        record, ciphertext = await connection.capture_payload(b"\1" * size_bytes)
        connection.writer.write(record)
        while not connection.server.buffers:
            await asyncio.sleep(0.001)
        ((server_connection, buffer),) = connection.server.buffers.items()

        server_connection.close()
        connection.writer.write(ciphertext)
        await asyncio.sleep(0.05)

        assert await connection.server.collect_events(1) == [None]
        assert not any(buffer)
