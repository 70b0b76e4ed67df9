"""Store operations for a table's metadata, retried through outages."""

import itertools
import logging
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import BinaryIO, TypeVar

import msgspec

from headrace.errors import TableError
from headrace.storage.failures import (
    ObjectExistsError,
    ObjectNotFoundError,
    StoreAccessError,
    StoreFullError,
    StoreUnavailableError,
    UnexpectedResponseError,
    retry_while_unavailable,
)
from headrace.storage.store import ObjectInfo, open_store
from headrace.storage.uri import normalize_uri, redact_text

logger = logging.getLogger(__name__)

T = TypeVar("T")

# How long a command that is not part of a job waits for a store that has not yet responded.
COMMAND_TIMEOUT_S = 30.0
# Its timeout after a response, which has shown that the endpoint is right.
_OUTAGE_TIMEOUT_S = 15 * 60.0
_GATEWAY_TIMEOUT_S = 15 * 60.0
# A failure repeats at most this many deletions.
_PATHS_PER_DELETION = 1000

# In a thread of `run_concurrently`, `interruption` is set once its caller has been interrupted.
_thread_state = threading.local()


def run_concurrently(operations: Iterable[Callable[[], T]], thread_count: int = 16) -> list[T]:
    """Return the results of `operations` in order, overlapping their round trips."""
    operations = list(operations)
    if len(operations) <= 1:
        return [operation() for operation in operations]
    interruption = getattr(_thread_state, "interruption", threading.Event())
    initialize = partial(setattr, _thread_state, "interruption", interruption)
    with ThreadPoolExecutor(thread_count, initializer=initialize) as pool:
        try:
            return list(pool.map(lambda operation: operation(), operations))
        except KeyboardInterrupt:
            interruption.set()  # The threads would otherwise wait for the end of an outage.
            raise


def delete_garbage(operations: list[Callable[[], None]]) -> None:
    """Run deletions whose failure costs only space, and so must not fail the job."""
    try:
        run_concurrently(operations)
    except (ObjectNotFoundError, StoreAccessError) as error:
        logger.warning("unused files remain in the table: %s", error)


class CommitGuard:
    """Lets another thread that has set `stop` learn which commits have taken effect."""

    def __init__(self, stop: threading.Event) -> None:
        self.has_entered = False
        self._stop = stop
        self._lock = threading.Lock()
        self._is_outcome_unknown = False

    @contextmanager
    def guard_commit(self) -> Iterator[None]:
        """Enclose the write of a log entry. Raise `TableError` instead if `stop` is set."""
        with self._lock:
            if self._stop.is_set():
                raise TableError("the job was stopped before its commit")
            self.has_entered = self._is_outcome_unknown = True
            yield
            self._is_outcome_unknown = False

    def wait_for_commit(self) -> bool:
        """Wait for a commit in progress, and return whether the last one's outcome is known."""
        with self._lock:
            return not self._is_outcome_unknown


class TableStore:
    """The store at `table_uri`. Operations retry until `stop` is set or `timeout_s` elapses.

    With `waits_for_outage`, the timeout is at least 15 minutes once the store has responded.
    """

    def __init__(
        self,
        table_uri: str,
        *,
        stop: threading.Event | None = None,
        timeout_s: float | None = None,
        waits_for_outage: bool = True,
    ) -> None:
        self.uri = normalize_uri(table_uri)
        self.display_uri = redact_text(self.uri)
        self.backend = open_store(self.uri)
        self.stop = stop or threading.Event()
        self.commit_guard = CommitGuard(self.stop)
        # For this long, an operation treats a full store as an unavailable one.
        self.full_timeout_s = 0.0
        self._timeout_s = timeout_s
        self._waits_for_outage = waits_for_outage

    def read(self, path: str) -> bytes:
        return self._retry(lambda: self.backend.read(path))

    def read_through_gateway_outage(self, path: str) -> bytes:
        """Like `read`, for a table that the job has reached before, possibly in another process."""

        def read_once() -> bytes:
            try:
                return self.backend.read(path)
            except UnexpectedResponseError as error:
                error.timeout_s = _GATEWAY_TIMEOUT_S
                raise

        return self._retry(read_once)

    def read_json(self, path: str, object_type: type[T]) -> T | None:
        """Return the decoded object at `path`, or None if there is none."""
        try:
            return msgspec.json.decode(self.read_through_gateway_outage(path), type=object_type)
        except ObjectNotFoundError:
            return None
        except msgspec.DecodeError as error:
            raise TableError(f"{path} in {self.display_uri} is corrupt: {error}") from error

    def read_all(self, paths: Iterable[str]) -> list[bytes]:
        return run_concurrently(partial(self.read, path) for path in paths)

    def stat(self, path: str) -> ObjectInfo:
        return self._retry(lambda: self.backend.stat(path))

    def open_reader(self, path: str) -> BinaryIO:
        return self.backend.open_reader(path)

    def put(self, path: str, data: bytes) -> None:
        self._retry(lambda: self.backend.put(path, data))

    def put_if_absent(
        self, path: str, data: bytes, before_retry: Callable[[], None] = lambda: None
    ) -> bool:
        """Return False if `path` exists, which a lost reply to this same call can also cause."""
        attempt_indexes = itertools.count()

        def put_once() -> None:
            if next(attempt_indexes):
                before_retry()
            self.backend.put_if_absent(path, data)

        try:
            self._retry(put_once)
        except ObjectExistsError:
            return False
        return True

    def list_objects(self, directory: str, *, start_after: str | None = None) -> list[ObjectInfo]:
        """Return the objects sorted by path, whatever the order of the store."""

        def list_once() -> dict[str, ObjectInfo]:
            objects = self.backend.list_objects(f"{directory}/", start_after=start_after)
            return {info.path: info for info in objects}

        return sorted(self._retry(list_once).values())

    def list_names(self, directory: str) -> list[str]:
        return self._retry(lambda: self.backend.list_names(directory))

    def delete(self, paths: list[str], before_attempt: Callable[[], None] = lambda: None) -> None:
        """Delete `paths` in batches. `before_attempt` may raise before each batch and retry."""

        def delete_once(batch: list[str]) -> None:
            before_attempt()
            self.backend.delete(batch)

        for start in range(0, len(paths), _PATHS_PER_DELETION):
            self._retry(partial(delete_once, paths[start : start + _PATHS_PER_DELETION]))

    def move(self, path: str, new_path: str) -> None:
        self._retry(lambda: self.backend.move(path, new_path))

    def _retry(self, operation: Callable[[], T]) -> T:
        deadline_s = time.monotonic() + self.full_timeout_s

        def run_once() -> T:
            if hasattr(_thread_state, "interruption") and _thread_state.interruption.is_set():
                raise KeyboardInterrupt
            try:
                result = operation()
            except (ObjectNotFoundError, ObjectExistsError):
                self._record_response()
                raise
            except StoreFullError as error:
                if time.monotonic() >= deadline_s:
                    raise
                raise StoreUnavailableError(str(error)) from error
            self._record_response()
            return result

        return retry_while_unavailable(run_once, timeout_s=self._timeout_s, stop=self.stop)

    def _record_response(self) -> None:
        if self._waits_for_outage and self._timeout_s is not None:
            self._timeout_s = max(self._timeout_s, _OUTAGE_TIMEOUT_S)
