"""Runs `headrace` as if on a machine of its own: with TLS, and with every connection proxied.

routes.json in the working directory maps each destination to the address of its proxy.
"""

import json
from pathlib import Path

from headrace.cli import main
from headrace.protocol.transport import endpoints, handshake
from headrace.protocol.transport.endpoints import connect


def connect_through_proxy(address, *arguments):
    return connect(json.loads(Path("routes.json").read_text())[address], *arguments)


if __name__ == "__main__":
    endpoints.connect = connect_through_proxy
    handshake.is_loopback = lambda host: False
    main()
