import contextlib
import hashlib
import http.server
import os
import socket
import threading
import time

import pytest

from headrace.storage import reachability
from headrace.storage.backends.http import retry_request
from headrace.storage.backends.http_failures import HOST_OUTAGE_TIMEOUT_S
from headrace.storage.reachability import read_object_digests


def test_digest_of_a_chunked_body_does_not_wait_for_its_end():
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            with contextlib.suppress(OSError):
                self.wfile.write(b"200000\r\n%b\r\n" % (self.path.encode() * 0x100000))
                self.rfile.read(1)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        uris = [f"http://127.0.0.1:{server.server_port}/{name}" for name in "ab"]
        digests = read_object_digests(uris, max_concurrency=1)
        server.shutdown()

    assert len(set(digests.values())) == 2


def test_host_that_refuses_connections_does_not_take_the_whole_timeout(monkeypatch):
    monkeypatch.setattr(reachability, "_TIMEOUT_S", 3600)
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        uri = f"http://127.0.0.1:{unused.getsockname()[1]}/a"
        start_s = time.monotonic()

        assert read_object_digests([uri], max_concurrency=1, retries_refusal=False) == {}

    assert time.monotonic() - start_s < HOST_OUTAGE_TIMEOUT_S / 2


def test_local_files_are_digested_without_a_process(tmp_path, monkeypatch):
    monkeypatch.setattr(reachability, "subprocess", None)
    (tmp_path / "file").write_bytes(b"content")
    os.mkfifo(tmp_path / "pipe")
    paths = [str(tmp_path / name) for name in ("file", "pipe", "missing")]

    digests = read_object_digests(paths, max_concurrency=None)

    assert digests == {paths[0]: hashlib.sha256(b"content7").hexdigest()[:8]}


@pytest.mark.parametrize("retries_refusal", [True, False])
def test_digest_outlasts_a_short_outage(monkeypatch, start_http_server, retries_refusal):
    monkeypatch.setattr(reachability, "_TIMEOUT_S", 600)
    request_times_s = []

    def respond(request):
        request_times_s.append(time.monotonic())
        is_down = request_times_s[-1] < request_times_s[0] + 1
        request.send_body(b"content", 503 if is_down else 200)

    uri = f"{start_http_server(respond)}/a"

    assert read_object_digests([uri], 1, retries_refusal=retries_refusal).keys() == {uri}


def test_refused_connection_is_repeated_by_default():
    errors = [ConnectionRefusedError("refused")] * 2

    def send_request(_):
        if errors:
            raise errors.pop()
        return "response"

    assert retry_request("http://127.0.0.1:1/a", send_request) == "response"
