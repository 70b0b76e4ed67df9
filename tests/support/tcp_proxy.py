"""A TCP proxy on loopback that can block each direction, as a network partition does."""

import socket
import threading
from contextlib import suppress

from headrace.protocol.transport.address import format_address, parse_address


class Direction:
    """The traffic from one node to another. While blocked, data and closes are delayed."""

    def __init__(self):
        self.blocked_count = 0
        self._is_open = threading.Event()
        self._is_open.set()

    def block_traffic(self):
        self._is_open.clear()

    def allow_traffic(self):
        self._is_open.set()

    def wait_until_open(self):
        self.blocked_count += not self._is_open.is_set()
        self._is_open.wait()


class TcpProxy:
    """Forwards connections to `target_address`, subject to the two `Direction`s."""

    def __init__(self, target_address, outbound, inbound):
        self._target = parse_address(target_address)
        self._outbound, self._inbound = outbound, inbound
        self._clients = []
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.address = format_address(*self._listener.getsockname())
        _start_thread(self._accept_connections)

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)

    def reset_connections(self):
        while self._clients:
            with suppress(OSError):
                self._clients.pop().shutdown(socket.SHUT_RDWR)

    def _accept_connections(self):
        with self._listener, suppress(OSError):
            while True:
                _start_thread(self._serve_connection, self._listener.accept()[0])

    def _serve_connection(self, client):
        self._clients.append(client)
        with client, suppress(OSError):
            self._outbound.wait_until_open()
            with socket.create_connection(self._target) as server:
                thread = _start_thread(_copy_stream, server, client, self._inbound)
                _copy_stream(client, server, self._outbound)
                thread.join()


def _copy_stream(source, destination, direction):
    with suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            direction.wait_until_open()
            destination.sendall(data)
    direction.wait_until_open()
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def _start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread
