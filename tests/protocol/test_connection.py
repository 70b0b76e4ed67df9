import asyncio
import functools
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from headrace.errors import ProtocolError
from headrace.protocol.transport import framing
from headrace.protocol.transport.blocking import BlockingChannel
from headrace.protocol.transport.endpoints import Connection, adopt_socket, connect
from headrace.protocol.transport.security import Security
from headrace.units import MIB
from tests.support.transport import RecordingHandler, open_listener, run_on_uvloop


@pytest.fixture(params=[False, True], ids=["plain", "tls"])
def security(request):
    return Security("test-token", force_tls=request.param)


@pytest.fixture
def socket_pair():
    local, remote = socket.socketpair()
    with local, remote:
        yield local, remote


@run_on_uvloop
async def test_messages_and_payloads_arrive_in_order(security):
    async with open_listener(security) as (address, server):
        connection = await connect(address, security, str, RecordingHandler())
        expected_events, sent_sizes = [], []
        sizes = [0, 1, 16_384, 16_385, 40_000, 20 * MIB, 3]
        for size_bytes in sizes:
            data = memoryview(os.urandom(size_bytes))
            on_sent = functools.partial(sent_sizes.append, size_bytes)
            connection.send_payload("payload", [data[:7], data[:0], data[7:]], on_sent)
            connection.send("m" * (size_bytes // 4))
            expected_events += [("payload", bytes(data)), "m" * (size_bytes // 4)]
        assert not sent_sizes

        assert await server.collect_events(len(expected_events)) == expected_events
        await asyncio.sleep(0)
        assert sent_sizes == sizes
        assert connection.is_encrypted == security.force_tls


@run_on_uvloop
async def test_payload_may_have_many_multidimensional_views(security):
    async with open_listener(security) as (address, server):
        connection = await connect(address, security, str, RecordingHandler())
        parts = [os.urandom(24) for _ in range(3000)]
        views = [memoryview(part).cast("f", (2, 3)) for part in parts]
        connection.send_payload("rows", views, lambda: None)

        assert await server.collect_events(1) == [("rows", b"".join(parts))]


@run_on_uvloop
async def test_close_delivers_queued_messages_and_notifies_each_side_once(security):
    async with open_listener(security) as (address, server):
        client = RecordingHandler()
        connection = await connect(address, security, str, client)
        connection.send("last")
        connection.close()
        connection.close()
        connection.send("ignored")
        assert client.events.empty()

        assert await server.collect_events(2) == ["last", None]
        assert await client.collect_events(1) == [None]
        assert client.events.empty()


@pytest.mark.slow
@run_on_uvloop
async def test_many_clients_connect_at_once(security):
    async with open_listener(security) as (address, server):
        attempts = [connect(address, security, str, RecordingHandler()) for _ in range(150)]
        for index, connection in enumerate(await asyncio.gather(*attempts)):
            connection.send(str(index))
            connection.close()

        assert set(await server.collect_events(300)) == {*map(str, range(150)), None}


@pytest.mark.parametrize("closing_side", ["local", "remote"])
@run_on_uvloop
async def test_close_releases_unsent_payloads(socket_pair, closing_side):
    handler, buffer = RecordingHandler(), bytearray(8 * MIB)
    connection = await adopt_socket(socket_pair[0], str, handler)

    def release_buffer():
        buffer.clear()  # Raises BufferError while a view exists.
        handler.events.put_nowait("released")

    connection.send_payload("blocked", [memoryview(buffer)], release_buffer)
    await asyncio.sleep(0.01)
    assert handler.events.empty()
    (connection if closing_side == "local" else socket_pair[1]).close()
    assert await handler.collect_events(2) == ["released", None]

    connection.send_payload("late", [memoryview(buffer)], release_buffer)
    assert handler.events.empty()
    assert await handler.collect_events(1) == ["released"]


@run_on_uvloop
async def test_truncated_payload_is_released_and_not_delivered(socket_pair):
    handler = RecordingHandler()
    connection = await adopt_socket(socket_pair[0], str, handler)
    socket_pair[1].sendall(framing.encode_frame("rows", 100) + bytes(99))
    socket_pair[1].close()

    assert await handler.collect_events(1) == [None]
    handler.buffers[connection].clear()  # Raises BufferError while a view exists.


@pytest.mark.parametrize("message_count", [0, 1, 100])
@run_on_uvloop
async def test_reset_that_follows_unread_messages_closes_the_connection(message_count):
    with socket.create_server(("127.0.0.1", 0)) as server:
        remote = socket.create_connection(server.getsockname())
        local = server.accept()[0]
    local.sendall(framing.KEEPALIVE_FRAME)
    remote.recv(1, socket.MSG_PEEK)
    remote.sendall(framing.encode_frame("a") * message_count)
    remote.close()  # It has unread data, so the kernel sends a reset.
    handler = RecordingHandler()

    await adopt_socket(local, str, handler)

    assert await handler.collect_events(message_count + 1) == ["a"] * message_count + [None]


@run_on_uvloop
async def test_handler_can_refuse_a_payload(socket_pair):
    class RefusingHandler(RecordingHandler):
        def get_payload_buffer(self, connection, message, size_bytes):
            raise ProtocolError("no credit")

    handler = RefusingHandler()
    await adopt_socket(socket_pair[0], str, handler)
    socket_pair[1].sendall(framing.encode_frame("rows", 1 << 50))

    assert await handler.collect_events(1) == [None]


@pytest.mark.parametrize("frame", [b"\xff" * 12, framing.encode_frame(7)], ids=["size", "type"])
@run_on_uvloop
async def test_invalid_frame_closes_the_connection(socket_pair, frame):
    handler = RecordingHandler()
    await adopt_socket(socket_pair[0], str, handler)
    socket_pair[1].sendall(framing.encode_frame("before") + frame + framing.encode_frame("after"))

    assert await handler.collect_events(2) == ["before", None]


@run_on_uvloop
async def test_failed_write_does_not_lose_the_last_messages_of_the_peer(socket_pair):
    BlockingChannel(socket_pair[1], str).send("x" * 100_000, "traceback")
    socket_pair[1].close()
    handler = RecordingHandler()
    (await adopt_socket(socket_pair[0], str, handler)).send("task")

    assert await handler.collect_events(3) == ["x" * 100_000, "traceback", None]


@run_on_uvloop
async def test_silent_peer_is_dropped(socket_pair, monkeypatch):
    monkeypatch.setattr(framing, "KEEPALIVE_INTERVAL_S", 0.01)
    handler = RecordingHandler()
    Connection(socket_pair[0], str, handler, use_keepalive=True)

    assert await handler.collect_events(1) == [None]
    assert socket_pair[1].recv(1000) == framing.KEEPALIVE_FRAME * framing.MAX_SILENT_INTERVALS


@run_on_uvloop
async def test_connection_that_tolerates_partitions_is_dropped_later(socket_pair, monkeypatch):
    monkeypatch.setattr(framing, "KEEPALIVE_INTERVAL_S", 0.01)
    handler = RecordingHandler()
    connection = Connection(socket_pair[0], str, handler, use_keepalive=True)
    connection.tolerate_network_partitions()

    assert await handler.collect_events(1) == [None]
    assert connection.is_silent
    assert socket_pair[1].recv(1000) == framing.KEEPALIVE_FRAME * framing.MAX_PARTITIONED_INTERVALS


@run_on_uvloop
async def test_longer_keepalive_interval_keeps_the_timeout(socket_pair, monkeypatch):
    monkeypatch.setattr(framing, "KEEPALIVE_INTERVAL_S", 0.01)
    handler = RecordingHandler()
    Connection(socket_pair[0], str, handler, use_keepalive=True).set_keepalive_interval(0.02)

    assert await handler.collect_events(1) == [None]
    keepalives = framing.KEEPALIVE_FRAME * (framing.MAX_SILENT_INTERVALS // 2)
    assert socket_pair[1].recv(1000) == keepalives


@run_on_uvloop
async def test_message_replaces_one_keepalive(socket_pair, monkeypatch):
    monkeypatch.setattr(framing, "KEEPALIVE_INTERVAL_S", 0.01)
    handler = RecordingHandler()
    Connection(socket_pair[0], str, handler, use_keepalive=True).send("heartbeat")

    assert await handler.collect_events(1) == [None]
    keepalives = framing.KEEPALIVE_FRAME * (framing.MAX_SILENT_INTERVALS - 1)
    assert socket_pair[1].recv(1000) == framing.encode_frame("heartbeat") + keepalives


@run_on_uvloop
async def test_idle_connection_survives_a_pause_of_its_own_process(security, monkeypatch):
    monkeypatch.setattr(framing, "KEEPALIVE_INTERVAL_S", 0.01)
    async with open_listener(security) as (address, server):
        connection = await connect(address, security, str, RecordingHandler())
        await asyncio.sleep(0.15)
        time.sleep(0.15)
        await asyncio.sleep(0.02)
        connection.send("resumed")

        assert await server.collect_events(1) == ["resumed"]


def test_blocking_channel_keeps_a_partial_frame_across_timeouts(socket_pair):
    channel, frame = BlockingChannel(socket_pair[0], str), framing.encode_frame("task")
    socket_pair[1].sendall(frame[:-1])
    assert channel.receive(0) is None

    socket_pair[1].sendall(frame[-1:] + frame)
    socket_pair[1].close()

    assert [channel.receive(), channel.receive(0)] == ["task", "task"]
    with pytest.raises(EOFError):
        channel.receive()


def test_blocking_channel_does_not_interleave_concurrent_sends(socket_pair):
    sender, receiver = (BlockingChannel(sock, str) for sock in socket_pair)
    messages = [str(index) * MIB for index in range(8)]
    with ThreadPoolExecutor(8) as pool:
        pool.map(sender.send, messages)
        assert sorted(receiver.receive(30) for _ in messages) == messages
