"""Finds out quickly which objects can be read, and digests the size and first bytes of each.

A child process opens remote ones, because the stores retry through an outage for many minutes.
"""

import hashlib
import json
import os
import subprocess
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from headrace.errors import StorageError
from headrace.storage.store import open_object
from headrace.units import KIB

_TIMEOUT_S = 10.0
_DIGESTED_BYTES = 64 * KIB


class DigestCache:
    """Reads each object at most once, also for several threads."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # "" for an object that is unreadable.
        self._digests: dict[str, str] = {}

    def read_digests(
        self, uris: set[str], max_concurrency: int | None, *, retries_refusal: bool
    ) -> dict[str, str]:
        """See `read_object_digests`."""
        with self._lock:
            new_uris = sorted(uris - self._digests.keys())
            self._digests |= dict.fromkeys(new_uris, "")
            self._digests |= read_object_digests(
                new_uris, max_concurrency, retries_refusal=retries_refusal
            )
            return {uri: self._digests[uri] for uri in uris if self._digests[uri]}


def read_object_digests(
    uris: list[str], max_concurrency: int | None, *, retries_refusal: bool = True
) -> dict[str, str]:
    """Return the digest of each readable object. `max_concurrency` applies to each host.

    Without `retries_refusal`, an HTTP host that refuses a connection is unreadable at once.
    """
    paths = [uri for uri in uris if "://" not in uri]
    remote_uris = [uri for uri in uris if "://" in uri]
    return _read_local_digests(paths) | _read_remote_digests(
        remote_uris, max_concurrency, retries_refusal
    )


def _read_local_digests(paths: list[str]) -> dict[str, str]:
    """Threads spare a job's last commit the start of a process. A hung mount keeps its thread."""
    digests: dict[str, str] = {}

    def read_digest(path: str) -> None:
        with suppress(StorageError, OSError):
            if os.path.isfile(path):
                digests[path] = _compute_digest(path)

    threads = [threading.Thread(target=read_digest, args=[path], daemon=True) for path in paths]
    for thread in threads:
        thread.start()
    deadline_s = time.monotonic() + _TIMEOUT_S
    for thread in threads:
        thread.join(deadline_s - time.monotonic())
    return digests.copy()


def _read_remote_digests(
    uris: list[str], max_concurrency: int | None, retries_refusal: bool
) -> dict[str, str]:
    if not uris:
        return {}
    command = [sys.executable, "-P", "-m", __name__]
    request = json.dumps([uris, max_concurrency or len(uris), retries_refusal]).encode()
    try:
        result = subprocess.run(command, input=request, capture_output=True, timeout=_TIMEOUT_S)
        output = result.stdout
    except subprocess.TimeoutExpired as error:
        output = error.stdout or b""
    items = (line.partition(b" ") for line in output.splitlines())
    return {uris[int(index)]: digest.decode() for index, _, digest in items if index.isdigit()}


def _print_digests(uris: list[str], max_concurrency: int, retries_refusal: bool) -> None:
    pools: dict[str, ThreadPoolExecutor] = defaultdict(lambda: ThreadPoolExecutor(max_concurrency))
    for index, uri in enumerate(uris):
        pools[uri.partition("://")[2].partition("/")[0]].submit(
            _print_digest, index, uri, retries_refusal
        )
    for pool in pools.values():
        pool.shutdown()


def _print_digest(index: int, uri: str, retries_refusal: bool) -> None:
    os.write(1, f"{index} {_compute_digest(uri, retries_refusal)}\n".encode())


def _compute_digest(uri: str, retries_refusal: bool = True) -> str:
    if uri.lower().startswith(("http://", "https://")):
        from headrace.storage.backends.http_versions import read_first_bytes

        data, size_bytes = read_first_bytes(uri, _DIGESTED_BYTES, retries_refusal=retries_refusal)
    else:
        with open_object(uri) as file:
            data, size_bytes = file.read(_DIGESTED_BYTES), file.seek(0, os.SEEK_END)
    return hashlib.sha256(b"%b%d" % (data, size_bytes)).hexdigest()[:8]


if __name__ == "__main__":
    _print_digests(*json.load(sys.stdin))
