"""The stage behind `Pipeline.store_files`. See journal/derived-outputs.md."""

import functools
import hashlib
import re
import threading
from contextlib import suppress
from dataclasses import dataclass

from headrace.errors import ConfigurationError, StageOutputError, StorageError
from headrace.executor.process.current_input import Job, current_input
from headrace.pipeline.functions import Row
from headrace.storage.failures import (
    Backoff,
    ObjectExistsError,
    StoreAccessError,
    StoreUnavailableError,
)
from headrace.storage.store import Store, open_store
from headrace.storage.threads import SmallStackPool
from headrace.table.commit.job_marker import MarkerCheck
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.shared_directory import SharedDirectory
from headrace.table.writing.stored_files import (
    Owner,
    build_input_directory,
    read_generation,
    register_owner,
)

# No input can delay a write, so an upload waits through an outage of any length.
UPLOAD_TIMEOUT_S = 1e9

_MAX_UPLOAD_COUNT = 64

_destination_lock = threading.Lock()


@dataclass
class FileStorer:
    """An async `map` stage. A row leaves it only once the object that it names is durable."""

    column: str
    root_uri: str
    suffix: str = ""

    def __post_init__(self) -> None:
        if not isinstance(self.column, str):
            raise ConfigurationError(f"column must be the name of a column, not {self.column!r}")
        if not (
            isinstance(self.suffix, str) and re.fullmatch(r"[\w.-]{0,64}", self.suffix, re.ASCII)
        ):
            raise ConfigurationError(
                f"suffix must be an extension such as '.jpg', of letters, digits, '_', '.' and "
                f"'-', not {self.suffix!r}"
            )

    async def __call__(self, row: Row) -> Row:
        import asyncio  # The client does not need it.

        if self.column not in row:
            raise StageOutputError(
                f"store_files needs the column {self.column!r}, but the row has only {list(row)}"
            )
        if (data := row[self.column]) is None:
            return row
        if not isinstance(data, bytes | bytearray | memoryview):
            raise StageOutputError(
                f"store_files needs bytes in the column {self.column!r}, not "
                f"{type(data).__name__}. Encode or read the value in an earlier stage."
            )
        data, backoff = bytes(data), Backoff()
        while True:
            upload = asyncio.wrap_future(
                self._pool.submit(self._store_object, data, current_input.get())
            )
            try:
                return row | {self.column: f"{self.root_uri}/{await asyncio.shield(upload)}"}
            except asyncio.CancelledError:
                # A thread cannot be interrupted, and its upload counts against `max_concurrency`.
                while not upload.done():
                    with suppress(Exception, asyncio.CancelledError):
                        await asyncio.shield(upload)
                raise
            except StoreUnavailableError as error:
                await asyncio.sleep(backoff.record_failure(error))
            except StorageError as error:  # No input can make a write fail.
                raise StoreAccessError(str(error)) from error

    @functools.cached_property
    def _pool(self) -> SmallStackPool:
        return SmallStackPool(_MAX_UPLOAD_COUNT)

    @functools.cached_property
    def _store(self) -> Store:
        return open_store(self.root_uri)

    def _store_object(self, data: bytes, job_input: tuple[Job, str] | None) -> str:
        path, directory = hashlib.sha256(data).hexdigest() + self.suffix, None
        if job_input:
            job, input_id = job_input
            with _destination_lock:
                directory, owner, generation = _open_destination(self.root_uri, job)
            path = f"{build_input_directory(owner, input_id, generation)}/{path}"
        if directory:
            directory.check_marker()
        with suppress(ObjectExistsError):  # A put is atomic, so that object has this content.
            self._store.put_if_absent(path, data)
        if directory:  # The mount may have been absent during the put.
            directory.check_marker()
            self._store.stat(path)
        return path


@functools.cache
def _open_destination(root_uri: str, job: Job) -> tuple[SharedDirectory | None, Owner, int]:
    """Return the root if it is a directory, the table's part of it, and the generation."""
    table = TableStore(job.table_uri)
    MarkerCheck(table, job.job_id).verify_table()
    directory = SharedDirectory(root_uri, table) if root_uri.startswith("/") else None
    if directory:
        directory.create_marker(job.client_file_system)
    return directory, register_owner(table, root_uri), read_generation(table)
