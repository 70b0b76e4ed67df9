"""An HTTP proxy on loopback that injects the faults of an object store."""

import threading
import time
from collections import Counter
from contextlib import closing
from http.client import HTTPConnection

from tests.support.http_server import LoopbackServer


class FaultProxy:
    """Forwards requests to `upstream_endpoint`. Attributes may be changed at any time.

    Attributes:
        latency_s: The delay before each request is handled.
        is_throttling: Answer every request with 503 SlowDown.
        is_down: Close every connection without forwarding its request.
        is_full: Answer every PUT as MinIO does when its disk is full.
        ignores_conditions: Report success for a put-if-absent to an existing object.
        on_forward: Called with the method, the path and "before" or "after" around each forwarded
            request. If it returns True, the connection is closed at that point.
        rewrite_body: Returns the body of a forwarded response, with its length unchanged.
        fault_counts: How many requests were "throttled" or "dropped", or had a "lost_reply".
        requests: The method and path of every request received.
    """

    def __init__(self, upstream_endpoint):
        self.latency_s = 0.0
        self.is_throttling = False
        self.is_down = False
        self.is_full = False
        self.ignores_conditions = False
        self.on_forward = lambda method, path, phase: False
        self.rewrite_body = lambda body: body
        self.fault_counts = Counter()
        self.requests = []
        self._upstream_address = upstream_endpoint.removeprefix("http://")
        self._lock = threading.Lock()
        self._lost_reply_patterns = []
        self._server = LoopbackServer(self._handle_request)
        self.endpoint = self._server.endpoint

    def lose_write_replies(self, count=1, path_contains=""):
        """Let the next `count` matching PUT or POST requests succeed, but send no reply."""
        with self._lock:
            self._lost_reply_patterns += [path_contains] * count

    def close(self):
        self._server.close()

    def _handle_request(self, request):
        size_bytes = int(request.headers.get("Content-Length", 0))
        body = request.rfile.read(size_bytes)
        if len(body) < size_bytes:
            raise ConnectionResetError
        self.requests.append((request.command, request.path))
        time.sleep(self.latency_s)
        if self.is_down:
            self._count_fault("dropped")
            request.close_connection = True
        elif self.is_throttling:
            self._count_fault("throttled")
            request.send_body(b"<Error><Code>SlowDown</Code></Error>", 503)
        elif self.is_full and request.command == "PUT":
            request.send_body(b"<Error><Code>XMinioStorageFull</Code></Error>", 507)
        elif self.on_forward(request.command, request.path, "before"):
            request.close_connection = True
        else:
            self._forward_request(request, body)

    def _forward_request(self, request, body):
        # The Host header is forwarded unchanged, because the request signature covers it.
        with closing(HTTPConnection(self._upstream_address)) as connection:
            connection.request(request.command, request.path, body or None, dict(request.headers))
            response = connection.getresponse()
            response_body = response.read()
        is_successful_write = request.command in ("PUT", "POST") and response.status < 300
        if is_successful_write and self._consume_lost_reply(request.path):
            self._count_fault("lost_reply")
            request.close_connection = True
            return
        if self.on_forward(request.command, request.path, "after"):
            request.close_connection = True
            return
        if self.ignores_conditions and response.status == 412:
            request.send_body(b"", headers={"ETag": '"0"'})
            return
        headers = {name.title(): value for name, value in response.getheaders()}
        headers.pop("Transfer-Encoding", None)
        request.send_body(self.rewrite_body(response_body), response.status, headers)

    def _consume_lost_reply(self, path):
        with self._lock:
            for pattern in self._lost_reply_patterns:
                if pattern in path:
                    self._lost_reply_patterns.remove(pattern)
                    return True
        return False

    def _count_fault(self, name):
        with self._lock:
            self.fault_counts[name] += 1
