"""The dashboard's HTTP server. It runs on its own threads and only reads the cluster status."""

import contextlib
import hmac
import logging
import socket
import sys
import threading
import time
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from importlib.resources import files
from socketserver import ThreadingTCPServer
from typing import Any, Protocol
from urllib.parse import parse_qsl

import msgspec

from headrace.dashboard import metrics
from headrace.dashboard.errors import ErrorBrowser
from headrace.dashboard.history import SAMPLE_INTERVAL_S, MemoryHistory
from headrace.errors import ConfigurationError, HeadraceError
from headrace.protocol.messages.status import ClusterStatus, JobHistory
from headrace.protocol.transport.address import format_address, parse_address
from headrace.protocol.transport.security import Security

logger = logging.getLogger(__name__)

MAXIMUM_CONNECTION_COUNT = 64
_SOCKET_TIMEOUT_S = 10
_SHUTDOWN_POLL_INTERVAL_S = 0.05
_CONTENT_TYPES = {"html": "text/html", "js": "text/javascript", "css": "text/css"}
_ASSETS = {
    f"/{file.name}".removesuffix("index.html"): file
    for file in (files("headrace.dashboard") / "static").iterdir()
}
_DOCUMENT_PATHS = ("/metrics", "/api/status", "/api/history", "/api/errors")
_SECURITY_HEADERS = {
    "Cache-Control": "no-store",
    # Trusted Types make the browser refuse any assignment of a string as HTML.
    "Content-Security-Policy": "default-src 'self'; img-src data:; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
    "X-Content-Type-Options": "nosniff",
}


class StatusSource(Protocol):
    """The coordinator. Its methods are called from several threads."""

    def get_status(self) -> ClusterStatus: ...

    def get_history(self, job_id: str) -> JobHistory | None: ...


def derive_dashboard_key(token: str) -> str:
    """Return the read-only credential. The cluster token cannot be computed from it."""
    return Security(token).derive_key(b"dashboard key")[:16].hex()


def start_dashboard(address: str, source: StatusSource, token: str) -> "Dashboard":
    """Serve the dashboard on `address`.

    Raises:
        ConfigurationError: `address` is invalid or in use.
    """
    try:
        return Dashboard(_Server(parse_address(address), source, derive_dashboard_key(token)))
    except OSError as error:
        raise ConfigurationError(
            f"cannot serve the dashboard on {address}: {error.strerror}"
        ) from None


class Dashboard:
    """A running dashboard. `url` has the key in its fragment, which browsers do not send."""

    def __init__(self, server: "_Server") -> None:
        host, port = server.socket.getsockname()[:2]
        if host in ("0.0.0.0", "::"):
            host = socket.gethostname()
        self.address = format_address(host, port)
        self.url = f"http://{self.address}/#key={server.key}"
        self._server = server
        self._closing = threading.Event()
        for target in (self._sample_memory, self._serve_requests):
            threading.Thread(target=target, name="dashboard", daemon=True).start()

    def close(self) -> None:
        """Stop sampling and release the port."""
        self._closing.set()
        self._server.shutdown()
        self._server.server_close()

    def _serve_requests(self) -> None:
        self._server.serve_forever(_SHUTDOWN_POLL_INTERVAL_S)

    def _sample_memory(self) -> None:
        while not self._closing.is_set():
            try:
                self._server.history.record_sample(self._server.source.get_status().workers)
            except Exception:
                logger.debug("skipped a memory sample: no cluster status", exc_info=True)
            self._closing.wait(SAMPLE_INTERVAL_S)


class _Server(ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 2 * MAXIMUM_CONNECTION_COUNT

    def __init__(self, address: tuple[str, int], source: StatusSource, key: str) -> None:
        self.address_family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
        self.source = source
        self.errors = ErrorBrowser()
        self.key = key
        self.history = MemoryHistory()
        self._lock = threading.Lock()
        self._connections: set[socket.socket] = set()
        # The deadline of each connection that has not sent a whole request, oldest first.
        self._deadlines_s: dict[socket.socket, float] = {}
        super().__init__(address, _RequestHandler)

    def verify_request(self, request: Any, client_address: Any) -> bool:
        # Threads and descriptors are shared with the coordinator.
        with self._lock:
            if len(self._connections) >= MAXIMUM_CONNECTION_COUNT:
                if not self._deadlines_s:
                    return False
                self._abort_request(next(iter(self._deadlines_s)))
            self._connections.add(request)
            self._deadlines_s[request] = time.monotonic() + _SOCKET_TIMEOUT_S
            return True

    def accept_request(self, request: socket.socket) -> bool:
        """Record that `request` has been read. Return False if it has been aborted."""
        with self._lock:
            return self._deadlines_s.pop(request, None) is not None

    def service_actions(self) -> None:
        with self._lock:
            for request, deadline_s in list(self._deadlines_s.items()):
                if deadline_s < time.monotonic():
                    self._abort_request(request)

    def close_request(self, request: Any) -> None:
        with self._lock:
            self._connections.discard(request)
            self._deadlines_s.pop(request, None)
            super().close_request(request)

    def _abort_request(self, request: socket.socket) -> None:
        """Its thread is reading, so it ends at once."""
        self._connections.discard(request)
        del self._deadlines_s[request]
        with contextlib.suppress(OSError):
            request.shutdown(socket.SHUT_RDWR)

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exception(), ConnectionError):
            logger.exception("dashboard request failed")


class _RequestHandler(BaseHTTPRequestHandler):
    server: _Server
    timeout = _SOCKET_TIMEOUT_S

    def do_GET(self) -> None:
        if not self.server.accept_request(self.request):
            return
        path, _, query = self.path.partition("?")
        if asset := _ASSETS.get(path):
            content_type = _CONTENT_TYPES[asset.name.rpartition(".")[2]]
            self._send_response(HTTPStatus.OK, asset.read_bytes(), f"{content_type}; charset=utf-8")
        elif path == "/healthz":
            self.server.source.get_history("")  # It returns once the event loop has run.
            self._send_response(HTTPStatus.OK, b"ok\n")
        elif path not in _DOCUMENT_PATHS:
            self._send_response(HTTPStatus.NOT_FOUND, b"not found\n")
        elif not self._is_authorized():
            body = b"expected the header 'Authorization: Bearer <dashboard key>'\n"
            self._send_response(HTTPStatus.UNAUTHORIZED, body)
        elif path == "/metrics":
            body = metrics.render_metrics(self.server.source.get_status())
            self._send_response(HTTPStatus.OK, body, metrics.CONTENT_TYPE)
        else:
            try:
                document = self._encode_document(path, dict(parse_qsl(query)))
            except HeadraceError as error:
                self._send_response(HTTPStatus.BAD_GATEWAY, str(error).encode(errors="replace"))
                return
            if document is None:
                self._send_response(HTTPStatus.NOT_FOUND, b"unknown job or table\n")
            else:
                self._send_response(HTTPStatus.OK, document, "application/json")

    def _encode_document(self, path: str, parameters: dict[str, str]) -> bytes | None:
        """Return the JSON at `path`, or None if "job" or the index "table" is unknown."""
        source, job_id = self.server.source, parameters.get("job", "")
        if path == "/api/history":
            history = source.get_history(job_id)
            return None if history is None else msgspec.json.encode(history)
        status = source.get_status()
        if path == "/api/status":
            memory = {
                "memory_percentages": self.server.history.percentages,
                "sample_interval_s": SAMPLE_INTERVAL_S,
            }
            return msgspec.json.encode(msgspec.structs.asdict(status) | memory)
        if (job := next((job for job in status.jobs if job.job_id == job_id), None)) is None:
            return None
        uris = {str(index): uri for index, uri in enumerate(job.tables)}
        if (table_uri := uris.get(parameters.get("table", "0"))) is None:
            return None
        count = parameters.get("examples", "")[:9]
        search, example_count = parameters.get("search", ""), int(count) if count.isdecimal() else 1
        return self.server.errors.encode_groups(table_uri, search, example_count)

    def log_message(self, format: str, *args: Any) -> None:
        """Requests are not logged."""

    def _is_authorized(self) -> bool:
        authorization = str(self.headers.get("Authorization", "")).encode(errors="replace")
        return hmac.compare_digest(authorization, f"Bearer {self.server.key}".encode())

    def _send_response(
        self, status: HTTPStatus, body: bytes, content_type: str = "text/plain"
    ) -> None:
        headers = _SECURITY_HEADERS | {
            "Content-Type": content_type,
            "Content-Length": str(len(body)),
        }
        if status == HTTPStatus.UNAUTHORIZED:
            headers["WWW-Authenticate"] = "Bearer"
        self.send_response_only(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)
