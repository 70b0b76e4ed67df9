"""A loopback TCP proxy that adds latency and limits bandwidth. It needs no privileges."""

import asyncio
import contextlib
import math
import multiprocessing
import socket
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from benchmarks.harness.cores import move_to_spare_cores

_CHUNK_BYTES = 256 << 10
# The chunks in flight in one direction of one connection, like a TCP window.
_WINDOW_CHUNK_COUNT = 128


@dataclass(frozen=True)
class Link:
    """The path to a server. All connections to it share the bandwidth."""

    round_trip_ms: float = 0
    upload_bytes_per_s: float = math.inf
    download_bytes_per_s: float = math.inf


class TrafficCounter:
    """Counts the HTTP GET requests under `path_prefix` that pass a proxy, and their responses."""

    def __init__(self, path_prefix: str) -> None:
        self._request_prefix = f"GET {path_prefix}".encode()
        self._counts = multiprocessing.get_context("spawn").RawArray("q", 2)

    @property
    def request_count(self) -> int:
        return self._counts[0]

    @property
    def response_bytes(self) -> int:
        return self._counts[1]

    def create_observers(self) -> tuple[Callable[[bytes], None], Callable[[bytes], None]]:
        """Return the callbacks for the request and the response chunks of one connection."""
        is_counted = False

        def count_request(chunk: bytes) -> None:
            nonlocal is_counted
            is_counted = chunk.startswith(self._request_prefix)
            self._counts[0] += is_counted

        def count_response(chunk: bytes) -> None:
            self._counts[1] += is_counted * len(chunk)

        return count_request, count_response


_reservations: list[socket.socket] = []


def find_free_address() -> str:
    """Return an address that the kernel assigns to no other socket while this process runs."""
    return f"127.0.0.1:{reserve_port(0)}"


def reserve_port(port: int) -> int:
    """Bind it without listening. A server with SO_REUSEADDR can still bind it."""
    _reservations.append(sock := socket.socket())
    sock.bind(("127.0.0.1", port))  # Without the option, this fails for another reservation.
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return int(sock.getsockname()[1])


@contextlib.contextmanager
def start_proxy(
    target_address: str, link: Link, counter: TrafficCounter | None = None
) -> Iterator[str]:
    """Yield the address of a process that forwards connections to `target_address` over `link`."""
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
        process = multiprocessing.get_context("spawn").Process(
            target=_run_proxy, args=(listener, target_address, link, counter), daemon=True
        )
        process.start()
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}"
        finally:
            process.kill()
            process.join()


class _Direction:
    """One direction of a link."""

    def __init__(self, delay_s: float, bytes_per_s: float) -> None:
        self._delay_s = delay_s
        self._bytes_per_s = bytes_per_s
        self._busy_until = 0.0

    async def forward_stream(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        on_chunk: Callable[[bytes], None] | None,
    ) -> None:
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(_WINDOW_CHUNK_COUNT)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._read_chunks(reader, chunks))
            while True:
                arrival_time, chunk = await chunks.get()
                await asyncio.sleep(arrival_time - time.monotonic())
                if not chunk:
                    writer.write_eof()
                    return
                if on_chunk:
                    on_chunk(chunk)
                writer.write(chunk)
                await writer.drain()

    async def _read_chunks(self, reader: asyncio.StreamReader, chunks: asyncio.Queue) -> None:
        while True:
            chunk = await reader.read(_CHUNK_BYTES)
            start_time = max(self._busy_until, time.monotonic())
            self._busy_until = start_time + len(chunk) / self._bytes_per_s
            await chunks.put((self._busy_until + self._delay_s, chunk))
            if not chunk:
                return
            # One waiting chunk per connection keeps the link busy and shares it fairly.
            await asyncio.sleep(start_time - time.monotonic())


def _run_proxy(
    listener: socket.socket, target_address: str, link: Link, counter: TrafficCounter | None
) -> None:
    move_to_spare_cores()
    host, port = target_address.split(":")
    upload = _Direction(link.round_trip_ms / 2000, link.upload_bytes_per_s)
    download = _Direction(link.round_trip_ms / 2000, link.download_bytes_per_s)
    # The event loop has only weak references to its tasks.
    connection_tasks: set[asyncio.Task | None] = set()

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.ExitStack() as cleanup:
            connection_tasks.add(task := asyncio.current_task())
            cleanup.callback(connection_tasks.discard, task)
            cleanup.callback(writer.close)
            try:
                client_socket = writer.get_extra_info("socket")
                client_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                target_reader, target_writer = await asyncio.open_connection(
                    host, int(port), limit=_CHUNK_BYTES
                )
                cleanup.callback(target_writer.close)
                on_request, on_response = counter.create_observers() if counter else (None, None)
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(upload.forward_stream(reader, target_writer, on_request))
                    tasks.create_task(download.forward_stream(target_reader, writer, on_response))
            except* OSError:
                pass  # Closing both connections reports the failure to the other side.

    async def serve_connections() -> None:
        server = await asyncio.start_server(
            serve_connection, sock=listener, limit=_CHUNK_BYTES, backlog=1024
        )
        await server.serve_forever()

    asyncio.run(serve_connections())
