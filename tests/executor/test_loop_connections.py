"""The event loop of an async stage opens its connections in C."""

import asyncio
import socket

import uvloop

from headrace.executor.failures.classification import NetworkObserver
from headrace.protocol.status_cell import STATUS_CELL_BYTES, StatusCell


def test_error_after_a_closed_connection_of_the_loop_may_be_an_outage():
    observer = NetworkObserver(StatusCell(memoryview(bytearray(STATUS_CELL_BYTES)), 0))

    async def connect(address):
        observer.observe_loop(asyncio.get_running_loop())
        assert not observer.uses_network
        _, writer = await asyncio.open_connection(*address)
        writer.close()
        await writer.wait_closed()

    with socket.create_server(("127.0.0.1", 0)) as server:
        uvloop.run(connect(server.getsockname()))

    assert observer.uses_network and observer.may_be_outage(RuntimeError())
