"""A recording handler and a listener for tests of the transport."""

import asyncio
import contextlib
import functools

import uvloop

from headrace.protocol.transport.endpoints import listen


def run_on_uvloop(test):
    """Run the coroutine `test`, and fail it if any event loop callback raises."""

    async def run_checked(**arguments):
        errors = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        async with asyncio.timeout(30):
            await test(**arguments)
        assert not errors

    return functools.wraps(test)(lambda **arguments: uvloop.run(run_checked(**arguments)))


class RecordingHandler:
    """Queues each message, `(message, payload)` pair and close (as None) in order."""

    def __init__(self):
        self.events = asyncio.Queue()
        self.connections = set()
        self.buffers = {}

    def get_payload_buffer(self, connection, message, size_bytes):
        self.buffers[connection] = bytearray(size_bytes)
        return memoryview(self.buffers[connection])

    def handle_message(self, connection, message):
        self.connections.add(connection)
        payload = self.buffers.pop(connection, None)
        self.events.put_nowait(message if payload is None else (message, payload))

    def handle_close(self, connection):
        self.events.put_nowait(None)

    async def collect_events(self, count):
        return [await self.events.get() for _ in range(count)]


@contextlib.asynccontextmanager
async def open_listener(security, handler=None):
    """Yield the address and the handler of a loopback listener for string messages."""
    handler = handler or RecordingHandler()
    listener = await listen("127.0.0.1:0", security, str, handler)
    try:
        yield listener.address, handler
    finally:
        listener.close()
        for connection in handler.connections:
            connection.close()
