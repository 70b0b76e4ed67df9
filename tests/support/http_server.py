"""An HTTP server on loopback whose responses a test defines."""

import socket
import sys
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def send_body(self, body, status=200, headers=None):
        """Send a whole response. `headers` may announce another Content-Length than `body` has."""
        self.send_response_only(status)
        for name, value in {"Content-Length": len(body), **(headers or {})}.items():
            if value is not None:
                self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def do_GET(self):
        self.server.handle_http_request(self)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    def log_message(self, *arguments):
        pass


class LoopbackServer(ThreadingHTTPServer):
    """Calls `handle_http_request(RequestHandler)` on one thread per connection."""

    request_queue_size = 1024

    def __init__(self, handle_http_request):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.handle_http_request = handle_http_request
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self._connections = set()
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def finish_request(self, request, client_address):
        self._connections.add(request)
        try:
            super().finish_request(request, client_address)
        finally:
            self._connections.remove(request)

    def handle_error(self, request, client_address):
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(request, client_address)

    def close(self):
        self.shutdown()
        self.server_close()
        for connection in list(self._connections):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
