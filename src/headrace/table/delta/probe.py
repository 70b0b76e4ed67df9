"""The check that a store's put-if-absent is atomic, on which every commit depends."""

import os
import threading
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from headrace.errors import TableError
from headrace.storage.failures import ObjectExistsError
from headrace.storage.uri import is_object_store
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore, delete_garbage, run_concurrently

_WRITER_COUNT = 4
# A service that checks and then writes passes a race unless two puts arrive between those steps.
# The shorter its writes are, the more races fit in the time.
# The minimum applies where load or new connections make one race take all of it.
_MIN_RACE_COUNT, _MAX_RACE_COUNT = 20, 32
_TIME_LIMIT_S = 0.5
_CONCURRENT_RACE_COUNT = 5


def probe_put_if_absent(store: TableStore) -> str:
    """Race several puts for each of some paths, and return the last one for the caller to delete.

    Raises:
        TableError: More than one put to a path succeeded.
    """
    # On a file system the kernel makes `link` atomic.
    races = _run_races(store, _MAX_RACE_COUNT if is_object_store(store.uri) else 1)
    paths, success_count = list(races), max(races.values())
    # If all losers were throttled, only this put shows that the store honors the condition.
    if success_count > 1 or store.put_if_absent(paths[0], b"probe"):
        delete_garbage([lambda: store.delete(paths)])
        raise TableError(
            f"the store of {store.display_uri} has no atomic put-if-absent: "
            f"{max(success_count, 2)} conditional writes to one path succeeded, so commits could "
            "overwrite each other. Use a file system with hard links or an S3 service that honors "
            "If-None-Match."
        )
    delete_garbage([lambda: store.delete(paths[:-1])])
    return paths[-1]


def _run_races(store: TableStore, max_count: int) -> dict[str, int]:
    """Return the number of successful puts by path."""
    races: dict[str, Future[int]] = {}
    deadline_s = time.monotonic() + _TIME_LIMIT_S
    with ThreadPoolExecutor(_CONCURRENT_RACE_COUNT) as pool:
        while len(races) < max_count:
            if len(races) >= _MIN_RACE_COUNT and time.monotonic() >= deadline_s:
                break
            # The dot hides it from a concurrent listing of inputs in a parent directory.
            path = f"{PROGRESS_DIRECTORY}/.{os.urandom(8).hex()}.probe"
            races[path] = pool.submit(_race_puts, store, path)
            # Races overlap only on a slow store, and never start together, which would add jitter.
            wait([races[path]], _TIME_LIMIT_S / _MIN_RACE_COUNT)
            running = [race for race in races.values() if not race.done()]
            if len(running) >= _CONCURRENT_RACE_COUNT:
                wait(running, return_when=FIRST_COMPLETED)
            for race in set(races.values()).difference(running):
                race.result()  # No race starts after an error of the store.
    return {path: race.result() for path, race in races.items()}


def _race_puts(store: TableStore, path: str) -> int:
    """Return how many puts succeed. Once one has, the others are not repeated.

    Some services throttle every write to a key for a second after one has succeeded.
    """
    barrier, has_winner = threading.Barrier(_WRITER_COUNT), threading.Event()

    def check_race() -> None:
        if has_winner.is_set():
            raise ObjectExistsError(path)

    def put_probe() -> bool:
        barrier.wait()
        if is_winner := store.put_if_absent(path, b"probe", check_race):
            has_winner.set()
        return is_winner

    return sum(run_concurrently([put_probe] * _WRITER_COUNT, _WRITER_COUNT))
