"""The OAuth token of a bucket's client, for the listings that `obstore` cannot parse.

`obstore` has no call that returns it. See journal/bugs/irregular-keys.md.
"""

import os
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.request import getproxies, proxy_bypass


def read_authorization(send_listing: Callable[[str], object]) -> str:
    """Return the Authorization header that `send_listing` sends to a given URL of this process."""
    if getproxies().keys() & {"http", "all"} and not proxy_bypass("127.0.0.1"):
        return ""  # The proxy would get the token without TLS.
    path, values = f"/{os.urandom(16).hex()}", [""]

    class Handler(BaseHTTPRequestHandler):
        timeout = 5

        def do_GET(self) -> None:
            if self.path.startswith(path):
                values.append(self.headers.get("Authorization", ""))
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(b"<EmptyListing><Blobs/></EmptyListing>")

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            send_listing(f"http://127.0.0.1:{server.server_port}{path}")
        finally:
            server.shutdown()
    return values[-1]
