"""The check that a store's put-if-absent is atomic, on which every commit depends."""

import os
import threading
import time

from headrace.errors import TableError
from headrace.storage.uri import is_object_store
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore, delete_garbage, run_concurrently

_WRITER_COUNT = 4
# A service that checks and then writes passes a race unless two puts arrive between those steps.
# The shorter its writes are, the more races fit in the time.
# The minimum applies where load or new connections make one race take all of it.
_MIN_RACE_COUNT, _MAX_RACE_COUNT = 20, 32
_TIME_LIMIT_S = 0.5


def probe_put_if_absent(store: TableStore) -> str:
    """Race several puts for each of some paths, and return the last one for the caller to delete.

    Raises:
        TableError: More than one put to a path succeeded.
    """
    paths: list[str] = []
    deadline_s = time.monotonic() + _TIME_LIMIT_S
    # On a file system the kernel makes `link` atomic.
    race_count = _MAX_RACE_COUNT if is_object_store(store.uri) else 1
    while len(paths) < race_count:
        if len(paths) >= _MIN_RACE_COUNT and time.monotonic() >= deadline_s:
            break
        # The dot hides it from a concurrent listing of inputs in a parent directory.
        paths.append(f"{PROGRESS_DIRECTORY}/.{os.urandom(8).hex()}.probe")
        if (success_count := _race_puts(store, paths[-1])) > 1:
            delete_garbage([lambda: store.delete(paths)])
            raise TableError(
                f"the store of {store.display_uri} has no atomic put-if-absent: {success_count} "
                "conditional writes to one path succeeded, so commits could overwrite each other. "
                "Use a file system with hard links or an S3 service that honors If-None-Match."
            )
    delete_garbage([lambda: store.delete(paths[:-1])])
    return paths[-1]


def _race_puts(store: TableStore, path: str) -> int:
    barrier = threading.Barrier(_WRITER_COUNT)

    def put_probe() -> bool:
        barrier.wait()
        return store.put_if_absent(path, b"probe")

    return sum(run_concurrently([put_probe] * _WRITER_COUNT, _WRITER_COUNT))
