"""Serves the catalog on loopback with a store's latency, so inputs use no network bandwidth."""

import contextlib
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple

from benchmarks.time_breakdown.catalog import Catalog

PORT = 9100


class Request(NamedTuple):
    start_time: float
    duration_s: float
    input_number: int
    sent_bytes: int


def build_uri(number: int, index: int, is_damaged: bool) -> str:
    return f"http://127.0.0.1:{PORT}/{index}/{int(is_damaged)}/{number}.mp4"


class InputServer(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, catalog: Catalog, latency_s: float) -> None:
        super().__init__(("127.0.0.1", PORT), _Handler)
        catalog.load_packets()
        self.catalog, self.latency_s = catalog, latency_s
        self.requests: list[Request] = []


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: InputServer

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def do_GET(self) -> None:
        start_time, sent_bytes = time.time(), 0
        index, is_damaged, number = map(int, self.path.removesuffix(".mp4").split("/")[1:])
        size_bytes = self.server.catalog.items[index].recording.size_bytes
        first, last = self.headers.get("Range", "bytes=0-").removeprefix("bytes=").split("-")
        start = int(first) if first else max(0, size_bytes - int(last))
        stop = min(size_bytes, int(last) + 1) if first and last else size_bytes
        time.sleep(self.server.latency_s)
        self.send_response(206 if "Range" in self.headers else 200)
        if "Range" in self.headers:
            self.send_header("Content-Range", f"bytes {start}-{stop - 1}/{size_bytes}")
        self.send_header("Content-Length", str(stop - start))
        self.send_header("Accept-Ranges", "bytes")
        self.send_header("ETag", f'"{index}-{is_damaged}"')
        self.end_headers()
        try:
            if self.command == "GET":
                for chunk in self.server.catalog.read_range(index, bool(is_damaged), start, stop):
                    for offset in range(0, len(chunk), 1 << 20):
                        sent_bytes += self.wfile.write(chunk[offset : offset + (1 << 20)])
        finally:
            duration_s = time.time() - start_time
            self.server.requests.append(Request(start_time, duration_s, number, sent_bytes))

    do_HEAD = do_GET

    def log_message(self, *_: object) -> None:
        pass
