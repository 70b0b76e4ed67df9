"""The I/O around the links of one run."""

import itertools
from collections.abc import Callable

from headrace.errors import HeadraceError, ProtocolError
from headrace.memory.shared import SharedMemory
from headrace.protocol.messages.control import Peer
from headrace.protocol.messages.peer import PeerMessage, Transfer
from headrace.protocol.transport.endpoints import Connection, connect
from headrace.protocol.transport.security import Security
from headrace.worker.commands import SendTransfer
from headrace.worker.events import (
    DialFailed,
    Event,
    LinkClosed,
    LinkOpened,
    PeerMessageReceived,
    TransferFinished,
)
from headrace.worker.state import WorkerState


class LinkHost:
    """Payloads go from the arena to the socket and from the socket to the arena, uncopied."""

    def __init__(
        self,
        state: WorkerState,
        memory: SharedMemory,
        security: Security,
        post_event: Callable[[Event], None],
    ) -> None:
        self._state = state
        self._memory = memory
        self._security = security
        self._post_event = post_event
        self._next_link_ids = itertools.count()
        self._link_ids: dict[Connection, int] = {}
        self._connections: dict[int, Connection] = {}

    async def dial_peer(self, peer: Peer) -> None:
        try:
            connection = await connect(peer.address, self._security, PeerMessage, self)
        except (OSError, HeadraceError):
            self._post_event(DialFailed(peer.worker_id))
        else:
            self.add_link(connection, peer.worker_id)

    def send_message(self, link_id: int, message: PeerMessage) -> None:
        self._connections[link_id].send(message)

    def send_transfer(self, command: SendTransfer) -> None:
        transfer = command.message
        views = [self._memory.get_view(s.offset, s.size_bytes) for s in transfer.segments]
        self._connections[command.link_id].send_payload(
            transfer, views, lambda: self._post_event(TransferFinished(command.transfer_id))
        )

    def list_silent_links(self) -> tuple[int, ...]:
        return tuple(key for key, connection in self._connections.items() if connection.is_silent)

    def close_link(self, link_id: int) -> None:
        self._connections[link_id].close()

    def close_all_links(self) -> None:
        for connection in self._link_ids:
            connection.close()

    def handle_message(self, connection: Connection, message: PeerMessage) -> None:
        self._post_event(PeerMessageReceived(self._link_ids[connection], message))

    def get_payload_buffer(
        self, connection: Connection, message: PeerMessage, size_bytes: int
    ) -> memoryview:
        if not isinstance(message, Transfer):
            raise ProtocolError(f"unexpected payload after {type(message).__name__}")
        offset = self._state.get_credit_offset(self._link_ids[connection], message, size_bytes)
        return self._memory.get_view(offset, size_bytes)

    def handle_close(self, connection: Connection) -> None:
        link_id = self._link_ids.pop(connection)
        self._post_event(LinkClosed(link_id))
        del self._connections[link_id]

    def add_link(self, connection: Connection, dialed_worker_id: str | None) -> None:
        link_id = self._link_ids[connection] = next(self._next_link_ids)
        self._connections[link_id] = connection
        connection.handler = self
        connection.tolerate_network_partitions()
        self._post_event(LinkOpened(link_id, dialed_worker_id))
