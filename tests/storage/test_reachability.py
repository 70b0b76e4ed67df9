import contextlib
import http.server
import threading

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
