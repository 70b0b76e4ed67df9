"""The coordinator's connections by id, and the order and encoding of what is sent on them."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import asdict, replace
from pyroaring import BitMap

from headrace.coordinator import events
from headrace.errors import ProtocolError
from headrace.protocol.messages.code import FetchModules
from headrace.protocol.messages.control import AssignPeers, Register, StartRun
from headrace.protocol.messages.job import JobSpec, WorkerSpec
from headrace.protocol.messages.requests import AwaitUpgrade
from headrace.protocol.transport.endpoints import Connection
from headrace.protocol.transport.module_relay import RelayTree, send_archive
from headrace.protocol.transport.start_encoder import StartRunEncoder


@dataclass(slots=True)
class _Endpoint:
    connection: Connection
    # Where a worker listens for its peers.
    address: str = ""
    # Messages that wait behind a lease whose records are being read, which comes first.
    queue: deque[object] = field(default_factory=deque)
    # A worker of another protocol version could not decode its messages.
    is_muted: bool = False


class ConnectionTable:
    """A message for a connection that has closed is dropped."""

    def __init__(
        self,
        start_task: Callable[[Awaitable[None]], object],
        handle_event: Callable[[events.Event], None],
    ) -> None:
        self._start_task = start_task
        self._handle_event = handle_event
        self._next_ids = itertools.count()
        self._ids: dict[Connection, int] = {}
        self._endpoints: dict[int, _Endpoint] = {}
        self._jobs: dict[str, tuple[StartRunEncoder, RelayTree]] = {}

    def __len__(self) -> int:
        return len(self._ids)

    def identify_connection(self, connection: Connection, message: object) -> int:
        """Return the id of the connection on which `message` has arrived."""
        if (connection_id := self._ids.get(connection)) is None:
            connection_id = self._ids[connection] = next(self._next_ids)
            self._endpoints[connection_id] = _Endpoint(connection)
        if isinstance(message, Register):
            self._endpoints[connection_id].address = message.spec.address
        return connection_id

    def register_waiting_worker(
        self, connection: Connection, message: AwaitUpgrade
    ) -> events.MessageReceived:
        """Return a registration, which the state machine refuses for its release."""
        registration = Register(WorkerSpec(address="", **asdict(message)), None, BitMap())
        connection_id = self.identify_connection(connection, registration)
        self._endpoints[connection_id].is_muted = True
        return events.MessageReceived(time.monotonic(), connection_id, registration)

    def remove_connection(self, connection: Connection) -> int | None:
        if (connection_id := self._ids.pop(connection, None)) is not None:
            del self._endpoints[connection_id]
        return connection_id

    def close_connection(self, connection_id: int) -> None:
        if endpoint := self._endpoints.get(connection_id):
            endpoint.connection.close()

    def close_all(self) -> None:
        for connection in self._ids:
            connection.close()

    def broadcast_message(self, message: object) -> None:
        for connection in self._ids:
            connection.send(message)

    def add_job(self, job_id: str, spec: JobSpec) -> None:
        self._jobs[job_id] = (StartRunEncoder(), RelayTree(spec.module_archive))

    def remove_job(self, job_id: str) -> None:
        del self._jobs[job_id]

    def send_modules(self, connection: Connection, job_id: str) -> None:
        send_archive(connection, self._jobs[job_id][1].archive if job_id in self._jobs else b"")

    def send_message(self, connection_id: int, message: object) -> None:
        if (endpoint := self._endpoints.get(connection_id)) is None or endpoint.is_muted:
            return
        if endpoint.queue:
            endpoint.queue.append(message)
        else:
            self._write_message(endpoint, message)

    def send_later(self, connection_id: int, messages: "asyncio.Future[Any]") -> None:
        """Send the list that `messages` yields, before any message that is sent after this call."""
        endpoint = self._endpoints[connection_id]
        if not endpoint.queue:
            self._start_task(self._drain_queue(endpoint))
        endpoint.queue.append(messages)

    async def _drain_queue(self, endpoint: _Endpoint) -> None:
        while endpoint.queue:
            item = endpoint.queue[0]
            for message in await item if isinstance(item, asyncio.Future) else [item]:
                self._write_message(endpoint, message)
            endpoint.queue.popleft()

    def _write_message(self, endpoint: _Endpoint, message: object) -> None:
        if isinstance(message, AssignPeers):
            endpoint.connection.set_keepalive_interval(message.heartbeat_interval_s)
        if not isinstance(message, StartRun):
            endpoint.connection.send(message)
        elif message.job_id in self._jobs:  # Otherwise the job has ended while the message waited.
            try:
                self._write_start(endpoint, message)
            except ProtocolError as error:
                failure = events.OperationFailed(time.monotonic(), message.job_id, str(error))
                asyncio.get_running_loop().call_soon(self._handle_event, failure)

    def _write_start(self, endpoint: _Endpoint, start: StartRun) -> None:
        encoder, tree = self._jobs[start.job_id]
        if start.module_archive and (
            source := tree.assign_source(endpoint.address, time.monotonic())
        ):
            endpoint.connection.send(FetchModules(start.job_id, source))
            start = replace(start, module_archive=b"")
        endpoint.connection.send_encoded(encoder.encode_frame(start))
