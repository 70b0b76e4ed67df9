"""Measure the transport between two processes on loopback, with and without TLS.

Usage: python -m benchmarks.transport [--repeats N]
"""

import argparse
import asyncio
import multiprocessing
import os
import resource
import statistics
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

import psutil
import uvloop

from headrace.protocol.transport.endpoints import Connection, connect, listen
from headrace.protocol.transport.security import Security
from headrace.protocol.transport.tls import get_tls_context
from headrace.units import KIB, MIB

ARENA_BYTES = 64 * MIB
TRANSFER_BYTES = 2048 * MIB
# Name: (connection count, message count, payload size, messages in flight per connection).
SCENARIOS = {
    "64 KiB payloads": (1, TRANSFER_BYTES // (64 * KIB), 64 * KIB, 16),
    "1 MiB payloads": (1, TRANSFER_BYTES // MIB, MIB, 4),
    "4 MiB payloads": (1, TRANSFER_BYTES // (4 * MIB), 4 * MIB, 4),
    "round trips, 1 in flight": (1, 10_000, 0, 1),
    "round trips, 64 in flight": (1, 200_000, 0, 64),
    "2,000 connections at once": (2000, 2000, 0, 1),
}


class Receiver:
    """Receives payloads into a ring buffer and acknowledges every message."""

    def __init__(self, message_count: int) -> None:
        self.arena = memoryview(bytearray(b"\1") * ARENA_BYTES)
        self.remaining_count = message_count
        self.finished = asyncio.Event()

    def get_payload_buffer(self, _: Connection, index: int, size_bytes: int) -> memoryview:
        return self.arena[index * size_bytes % ARENA_BYTES :][:size_bytes]

    def handle_message(self, connection: Connection, index: int) -> None:
        connection.send(index)
        self.remaining_count -= 1
        if not self.remaining_count:
            self.finished.set()

    def handle_close(self, _: Connection) -> None:
        self.finished.set()


class Sender:
    """Sends one more message for each acknowledgement."""

    def __init__(self, message_count: int, payload_bytes: int) -> None:
        self.arena = memoryview(bytearray(b"\2") * ARENA_BYTES)
        self.remaining_count = message_count
        self.payload_bytes = payload_bytes

    def send_message(self, connection: Connection, index: int) -> None:
        if self.payload_bytes:
            view = self.arena[index * self.payload_bytes % ARENA_BYTES :][: self.payload_bytes]
            connection.send_payload(index, [view], lambda: None)
        else:
            connection.send(index)

    def handle_message(self, connection: Connection, _: int) -> None:
        if self.remaining_count:
            self.remaining_count -= 1
            self.send_message(connection, self.remaining_count)

    def handle_close(self, _: Connection) -> None:
        os._exit(0)


def run_sender(address: str, security: Security, scenario: str, barrier) -> None:
    connection_count, message_count, payload_bytes, window = SCENARIOS[scenario]
    sender = Sender(message_count - connection_count * window, payload_bytes)

    async def start_connection() -> None:
        connection = await connect(address, security, int, sender)
        for index in range(window):
            sender.send_message(connection, index)

    async def send_messages() -> None:
        await asyncio.gather(*(start_connection() for _ in range(connection_count)))
        await asyncio.sleep(60)

    get_tls_context(security, is_server=False)
    barrier.wait()
    uvloop.run(send_messages())


async def measure_receiver(scenario: str, use_tls: bool) -> dict[str, float]:
    connection_count, message_count, payload_bytes, _ = SCENARIOS[scenario]
    security = Security(os.urandom(32).hex(), force_tls=use_tls)
    get_tls_context(security, is_server=True)
    receiver = Receiver(message_count)
    listener = await listen("127.0.0.1:0", security, int, receiver)
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(2, timeout=30)
    process = context.Process(
        target=run_sender, args=(listener.address, security, scenario, barrier), daemon=True
    )
    process.start()
    barrier.wait()
    start_bytes = psutil.Process().memory_info().rss
    start_s, start_cpu_s = time.perf_counter(), time.process_time()
    await asyncio.wait_for(receiver.finished.wait(), 60)
    if receiver.remaining_count:
        raise RuntimeError("a connection closed during the measurement")
    wall_s, cpu_s = time.perf_counter() - start_s, time.process_time() - start_cpu_s
    if payload_bytes:
        size_gb = message_count * payload_bytes / 1e9
        return {"GB/s": size_gb / wall_s, "CPU-s/GB": cpu_s / size_gb}
    if connection_count == 1:
        return {"1000/s": message_count / wall_s / 1e3, "CPU-us": 1e6 * cpu_s / message_count}
    growth_bytes = psutil.Process().memory_info().rss - start_bytes
    return {"s": wall_s, "KiB each": growth_bytes / connection_count / KIB}


def run_receiver(scenario: str, use_tls: bool) -> dict[str, float]:
    return uvloop.run(measure_receiver(scenario, use_tls))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    repeat_count = parser.parse_args().repeats
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, 65_536), hard_limit))
    print("Receiver figures: median (minimum to maximum)")
    with ProcessPoolExecutor(1, max_tasks_per_child=1) as pool:
        for scenario in SCENARIOS:
            samples = defaultdict(list)
            for use_tls in (False, True) * repeat_count:
                for unit, value in pool.submit(run_receiver, scenario, use_tls).result().items():
                    samples["TLS" if use_tls else "plain", unit].append(value)
            for (mode, unit), values in samples.items():
                spread = f"({min(values):.3g} to {max(values):.3g})"
                print(f"{scenario:28}{mode:7}{statistics.median(values):7.3g} {unit} {spread}")


if __name__ == "__main__":
    main()
