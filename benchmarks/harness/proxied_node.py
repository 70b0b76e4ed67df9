"""Runs `headrace` with its outgoing connections redirected through proxies.

The first argument is a JSON object that maps each node's address to that of its proxy.
"""

import json
import sys

from headrace.cli import main
from headrace.protocol.transport import endpoints
from headrace.protocol.transport.endpoints import connect

if __name__ == "__main__":
    routes = json.loads(sys.argv.pop(1))
    endpoints.connect = lambda address, *arguments: connect(routes[address], *arguments)
    assert "headrace.worker.runtime.server" not in sys.modules, (
        "the worker has imported connect() already"
    )
    main()
