"""Ordered connections with latency, keepalive timeouts and one-way partitions."""

from abc import ABC, abstractmethod
from collections import Counter, deque
from collections.abc import Callable
from typing import Any

from headrace.protocol.codec import decode_message, encode_message
from headrace.protocol.transport.framing import (
    KEEPALIVE_INTERVAL_S,
    MAX_PARTITIONED_INTERVALS,
    MAX_SILENT_INTERVALS,
)
from simulation.clock import Clock, Process

_LATENCY_S = 0.002
_CONNECT_TIMEOUT_S = 5.0


class Host(Process, ABC):
    """A process that listens on `address`, in place of any earlier one."""

    def __init__(self, network: "Network", name: str, address: str, message_type: Any) -> None:
        super().__init__(network.clock, name)
        self.network = network
        self.address = address
        self.message_type = message_type
        network.hosts[address] = self

    @abstractmethod
    def handle_message(self, socket: "Socket", message: Any, payload: Any) -> None: ...

    @abstractmethod
    def handle_close(self, socket: "Socket") -> None: ...

    def kill(self) -> None:
        super().kill()
        for socket in [socket for socket in self.network.sockets if socket.host is self]:
            socket.close()


class Socket:
    """One end of a connection. Messages pass through the production codec."""

    remote: "Socket"

    def __init__(self, host: Host, message_type: Any) -> None:
        self.host = host
        self.socket_id = host.clock.generate_id()
        self.is_open = True
        self._message_type = message_type
        # None marks the end of the stream.
        self._in_flight: deque[tuple[bytes, object] | None] = deque()
        self._blocked_count = 0
        self._silent_interval_count = 0
        self._max_silent_intervals = MAX_SILENT_INTERVALS
        host.network.sockets.append(self)

    @property
    def is_silent(self) -> bool:
        return self._silent_interval_count >= MAX_SILENT_INTERVALS

    def tolerate_network_partitions(self) -> None:
        self._max_silent_intervals = MAX_PARTITIONED_INTERVALS

    def send(self, message: object, payload: object = None) -> None:
        if self.is_open:
            self.remote._enqueue_frame((encode_message(message), payload))

    def close(self) -> None:
        if self.is_open:
            self.is_open = False
            self.host.network.sockets.remove(self)
            self.remote._enqueue_frame(None)
            self.host.call_later(0, lambda: self.host.handle_close(self))

    def check_keepalive(self) -> None:
        """Retransmit the frames that a partition blocked, and close after a long silence."""
        if self.host.is_paused:
            return
        blocked_count, self._blocked_count = self._blocked_count, 0
        for _ in range(blocked_count):
            self._schedule_delivery()
        is_silent = self.remote.host.is_paused or self._is_partitioned()
        self._silent_interval_count = self._silent_interval_count + 1 if is_silent else 0
        if self._silent_interval_count >= self._max_silent_intervals:
            self.close()

    def _is_partitioned(self) -> bool:
        return self.host.network.is_blocked(self.remote.host, self.host)

    def _enqueue_frame(self, frame: tuple[bytes, object] | None) -> None:
        self._in_flight.append(frame)
        self._schedule_delivery()

    def _schedule_delivery(self) -> None:
        self.host.call_later(self.host.clock.draw_latency(_LATENCY_S), self._deliver_frame)

    def _deliver_frame(self) -> None:
        if not self.is_open:
            return
        if self._is_partitioned():
            self._blocked_count += 1
        elif (frame := self._in_flight.popleft()) is None:
            self.close()
        else:
            data, payload = frame
            self.host.handle_message(self, decode_message(data, self._message_type), payload)


class Network:
    def __init__(self, clock: Clock) -> None:
        self.clock = clock
        self.hosts: dict[str, Host] = {}
        self.sockets: list[Socket] = []
        # The number of active partitions for each (source address, destination address).
        self.partitions: Counter[tuple[str, str]] = Counter()
        Process(clock, "network").call_periodically(KEEPALIVE_INTERVAL_S, self._check_keepalives)

    def is_blocked(self, source: Host, destination: Host) -> bool:
        return bool(self.partitions.get((source.address, destination.address)))

    def connect(
        self, host: Host, address: str, message_type: Any, on_done: Callable[[Socket | None], None]
    ) -> None:
        """Call `on_done` with a socket to `address`, or with None if the attempt fails."""

        def finish_handshake() -> None:
            listener = self.hosts[address]
            is_blocked = self.is_blocked(host, listener) or self.is_blocked(listener, host)
            if is_blocked or listener.is_paused:
                host.call_later(_CONNECT_TIMEOUT_S, lambda: on_done(None))
            elif not listener.is_alive:
                on_done(None)
            else:
                local, remote = Socket(host, message_type), Socket(listener, listener.message_type)
                local.remote, remote.remote = remote, local
                on_done(local)

        host.call_later(self.clock.draw_latency(3 * _LATENCY_S), finish_handshake)

    def _check_keepalives(self) -> None:
        for socket in list(self.sockets):
            socket.check_keepalive()
