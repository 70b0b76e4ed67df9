"""Finds out quickly which remote objects can be read.

A child process opens them, because the stores retry through an outage for many minutes.
"""

import json
import os
import subprocess
import sys
import threading

from headrace.storage.store import open_object

_TIMEOUT_S = 10.0


def list_readable_uris(uris: list[str]) -> list[str]:
    if not uris:
        return []
    command, request = [sys.executable, "-P", "-m", __name__], json.dumps(uris).encode()
    try:
        result = subprocess.run(command, input=request, capture_output=True, timeout=_TIMEOUT_S)
        output = result.stdout
    except subprocess.TimeoutExpired as error:
        output = error.stdout or b""
    return [uris[int(index)] for index in output.split() if index.isdigit()]


def _print_if_readable(index: int, uri: str) -> None:
    with open_object(uri):
        os.write(1, b"%d\n" % index)


if __name__ == "__main__":
    for arguments in enumerate(json.load(sys.stdin)):
        threading.Thread(target=_print_if_readable, args=arguments).start()
