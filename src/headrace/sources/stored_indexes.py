"""The indexes of the shards that a table's jobs have read, which spare later jobs their headers."""

import hashlib
from contextlib import suppress

from msgspec import Struct

from headrace.errors import TableError
from headrace.sources.shard_ids import list_parameters, locate_shard
from headrace.sources.versions import is_http
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.commit.records import decode_object, encode_object
from headrace.table.delta.actions import FORMAT_VERSION_PROPERTY
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore

_DIRECTORY = f"{PROGRESS_DIRECTORY}/shard-indexes"
_FIRST_FORMAT_VERSION = 4
# Increment it if a scan finds other samples than before. 0 skipped those after a sized directory.
_SCAN_VERSION = 1


class _StoredIndex(Struct):
    version: tuple[int, str]
    references: dict[str, str]
    scan_version: int = 0


class StoredIndexes:
    """A cache: a shard whose index is missing, corrupt or outdated is scanned again.

    Without `table_uri` it is empty, and stores nothing. It is thread-safe.
    """

    def __init__(self, table_uri: str | None, *, is_read_only: bool) -> None:
        self._store = TableStore(table_uri) if table_uri else None
        self._is_read_only = is_read_only
        self._names = set(self._store.list_names(_DIRECTORY) if self._store else ())

    def has_index(self, uri: str) -> bool:
        """Return whether the table had an index of any version of `uri` when this was created."""
        return _build_name(uri) in self._names

    def is_released_table(self) -> bool:
        """Return whether only releases that stored no indexes have written the table."""
        if self._names or self._store is None:
            return False
        (log := DeltaLog(self._store)).refresh()
        properties = log.state.metadata.configuration if log.state.metadata else {}
        text = properties.get(FORMAT_VERSION_PROPERTY, "")
        return text.isdigit() and int(text) < _FIRST_FORMAT_VERSION

    def read_references(self, uri: str, version: tuple[int, str]) -> dict[str, str] | None:
        """Return `ShardIndex.references`, if they are stored for this `version` of `uri`."""
        path = f"{_DIRECTORY}/{_build_name(uri)}"
        with suppress(ObjectNotFoundError, TableError):
            if self._store and self.has_index(uri):
                index = decode_object(self._store.read(path), _StoredIndex, path)
                if (index.version, index.scan_version) == (version, _SCAN_VERSION):
                    return index.references
        return None

    def write_references(
        self, uri: str, version: tuple[int, str], references: dict[str, str]
    ) -> None:
        if self._store and not self._is_read_only:
            data = encode_object(_StoredIndex(version, references, _SCAN_VERSION))
            self._store.put(f"{_DIRECTORY}/{_build_name(uri)}", data)


def _build_name(uri: str) -> str:
    """A password and a cloud's signature select no shard, and change between jobs."""
    fields = [locate_shard(uri), *list_parameters(uri)] if is_http(uri) else [uri]
    return hashlib.sha256(repr(fields).encode()).hexdigest()[:32]
