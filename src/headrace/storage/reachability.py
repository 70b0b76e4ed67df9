"""Finds out quickly which objects can be read, and digests the size and first bytes of each.

A child process opens them, because the stores retry through an outage for many minutes.
"""

import hashlib
import json
import os
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from headrace.storage.store import open_object
from headrace.units import KIB

_TIMEOUT_S = 10.0
_DIGESTED_BYTES = 64 * KIB


def read_object_digests(uris: list[str], max_concurrency: int | None) -> dict[str, str]:
    """Return the digest of each readable object. `max_concurrency` applies to each host."""
    if not uris:
        return {}
    command = [sys.executable, "-P", "-m", __name__]
    request = json.dumps([uris, max_concurrency or len(uris)]).encode()
    try:
        result = subprocess.run(command, input=request, capture_output=True, timeout=_TIMEOUT_S)
        output = result.stdout
    except subprocess.TimeoutExpired as error:
        output = error.stdout or b""
    items = (line.partition(b" ") for line in output.splitlines())
    return {uris[int(index)]: digest.decode() for index, _, digest in items if index.isdigit()}


def _print_digests(uris: list[str], max_concurrency: int) -> None:
    pools: dict[str, ThreadPoolExecutor] = defaultdict(lambda: ThreadPoolExecutor(max_concurrency))
    for index, uri in enumerate(uris):
        pools[uri.partition("://")[2].partition("/")[0]].submit(_print_digest, index, uri)
    for pool in pools.values():
        pool.shutdown()


def _print_digest(index: int, uri: str) -> None:
    if uri.lower().startswith(("http://", "https://")):
        from headrace.storage.backends.http import read_first_bytes

        data, size_bytes = read_first_bytes(uri, _DIGESTED_BYTES)
    elif "://" in uri or os.path.isfile(uri):
        with open_object(uri) as file:
            data, size_bytes = file.read(_DIGESTED_BYTES), file.seek(0, os.SEEK_END)
    else:
        return
    digest = hashlib.sha256(b"%b%d" % (data, size_bytes))
    os.write(1, f"{index} {digest.hexdigest()[:8]}\n".encode())


if __name__ == "__main__":
    _print_digests(*json.load(sys.stdin))
