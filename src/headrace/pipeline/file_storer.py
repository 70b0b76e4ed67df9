"""The stage behind `Pipeline.store_files`. See journal/derived-outputs.md."""

import functools
import hashlib
import re
from contextlib import suppress
from dataclasses import dataclass

from headrace.errors import ConfigurationError, StageOutputError, StorageError
from headrace.pipeline.functions import Row
from headrace.storage.failures import (
    Backoff,
    ObjectExistsError,
    StoreAccessError,
    StoreUnavailableError,
)
from headrace.storage.store import Store, open_store
from headrace.storage.threads import SmallStackPool

_MAX_UPLOAD_COUNT = 64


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
            try:
                name = await asyncio.wrap_future(self._pool.submit(self._store_object, data))
                return row | {self.column: f"{self.root_uri}/{name}"}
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

    def _store_object(self, data: bytes) -> str:
        name = hashlib.sha256(data).hexdigest() + self.suffix
        with suppress(ObjectExistsError):  # A put is atomic, so that object has this content.
            self._store.put_if_absent(name, data)
        return name
