"""Spreads a job's module archive along a tree of workers when many start the job at once.

The coordinator's own link would need seconds to send one copy to each. See journal/scaling.md.
"""

import asyncio
import contextlib
import struct

from headrace.protocol.messages.code import GetModules, GetOriginalModules
from headrace.protocol.transport.endpoints import Connection, exchange_messages
from headrace.protocol.transport.framing import encode_header
from headrace.protocol.transport.security import Security
from headrace.units import KIB

MIN_RELAYED_BYTES = 128 * KIB
FAN_OUT = 6
# Only a worker that was started this recently is a source: an earlier one may be gone.
BURST_S = 2.0
# How long a source waits for its own copy.
SOURCE_TIMEOUT_S = 10.0


class RelayTree:
    """The coordinator's side, for one job."""

    def __init__(self, archive: bytes) -> None:
        self.archive = archive
        self._addresses: list[str] = []
        self._start_s = 0.0

    def assign_source(self, address: str, time_s: float) -> str | None:
        """Return the source for the worker at `address`, or None if it is the coordinator."""
        if time_s > self._start_s + BURST_S or address in self._addresses:
            self._addresses, self._start_s = [], time_s
        source_index = len(self._addresses) // FAN_OUT - 1
        self._addresses.append(address)
        if source_index < 0 or len(self.archive) < MIN_RELAYED_BYTES:
            return None
        return self._addresses[source_index]


class ModuleCache:
    """The worker's side. It holds the archive of the latest job."""

    def __init__(self, security: Security) -> None:
        self._security = security
        self._job_id, self._archive = "", b""
        self._changed = asyncio.Event()
        self._replies: set[asyncio.Task[None]] = set()

    def resolve_archive(self, job_id: str, archive: bytes) -> bytes:
        """Store `archive` unless it is empty, and return the job's archive."""
        if archive or job_id != self._job_id:
            self._job_id, self._archive = job_id, archive
            self._changed.set()
            self._changed = asyncio.Event()
        return self._archive

    async def fetch_archive(self, job_id: str, source: str, coordinator: str) -> bool:
        """Ask the worker at `source`, or else the coordinator. Return whether one had it."""
        requests = [(source, GetModules(job_id)), (coordinator, GetOriginalModules(job_id))]
        for address, request in requests:
            if archive := await exchange_messages(address, self._security, request, bytes):
                self.resolve_archive(job_id, archive)
                return True
        return False

    def serve_request(self, connection: Connection, request: GetModules) -> None:
        task = asyncio.create_task(self._send_archive(connection, request.job_id))
        self._replies.add(task)
        task.add_done_callback(self._replies.discard)

    async def _send_archive(self, connection: Connection, job_id: str) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SOURCE_TIMEOUT_S):
                while self._job_id != job_id:
                    await self._changed.wait()
        send_archive(connection, self._archive if self._job_id == job_id else b"")


def send_archive(connection: Connection, archive: bytes) -> None:
    """Answer a request without a copy of `archive`, as a MessagePack value of type bin 32."""
    prefix = struct.pack(">BI", 0xC6, len(archive))
    header = encode_header(archive, len(prefix) + len(archive))
    connection.send_encoded([header + prefix, *filter(None, [archive])])
