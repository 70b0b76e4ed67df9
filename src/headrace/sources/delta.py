"""A snapshot of a Delta table as a manifest. `deltalake` applies every reader feature."""

import re
from collections.abc import Callable, Iterator
from typing import NamedTuple, TypeVar

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError, TableNotFoundError
from msgspec.structs import replace

from headrace.protocol.source import DeltaSnapshot, DeltaSource
from headrace.sources.failures import translate_errors
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.store import get_delta_location, open_store
from headrace.storage.threads import prefetch_items
from headrace.storage.uri import join_uri

T = TypeVar("T")

_SCAN_OPTIONS = {
    # One partition keeps the order of rows, so a restarted job needs no join by id.
    "datafusion.execution.target_partitions": "1",
    "datafusion.execution.parquet.schema_force_view_types": "false",
}
# Reader features that leave the rows of a data file as they are, unless it has a deletion vector.
_NEUTRAL_FEATURES = frozenset(
    ["deletionVectors", "timestampNtz", "v2Checkpoint", "vacuumProtocolCheck"]
)
# A relative path that needs no decoding.
_PLAIN_PATH = re.compile(r"[\w.-][\w./-]*", re.ASCII)


class DataFiles(NamedTuple):
    """The Parquet files of a snapshot. One that has `schema` can be read without the log."""

    uris: list[str]
    size_bytes: int
    schema: pa.Schema

    def is_complete(self, file_schema: pa.Schema) -> bool:
        """Return whether a file has exactly the table's columns and types."""
        return _describe_columns(file_schema) == _describe_columns(self.schema)


def pin_snapshot(source: DeltaSource) -> DeltaSource:
    """Return `source` with the table's current snapshot, or raise `ManifestError`."""

    def describe_table(table: DeltaTable) -> DeltaSnapshot:
        return DeltaSnapshot(str(table.metadata().id), table.version())

    return replace(source, snapshot=_read_table(source, describe_table))


def list_data_files(source: DeltaSource) -> DataFiles | None:
    """Return None if the log changes the meaning of the files, so that they need a scan."""

    def list_files(table: DeltaTable) -> DataFiles | None:
        protocol = table.protocol()
        features = {"columnMapping"} if protocol.min_reader_version == 2 else set()
        features.update(protocol.reader_features or [])
        if table.metadata().partition_columns or not features <= _NEUTRAL_FEATURES:
            return None
        files = pa.table(table.get_add_actions())
        has_vectors = "deletion_vector" in files.column_names
        if not files or (has_vectors and files["deletion_vector"].null_count < len(files)):
            return None
        paths = sorted(files["path"].to_pylist())
        if not all(map(_PLAIN_PATH.fullmatch, paths)):
            return None
        uris = [join_uri(source.uri, path) for path in paths]
        return DataFiles(uris, sum(files["size_bytes"].to_pylist()), pa.schema(table.schema()))

    return _read_table(source, list_files)


def scan_snapshot(source: DeltaSource, consume: Callable[[Iterator[pa.RecordBatch]], T]) -> T:
    """Return the result of `consume` for the rows. After an outage it is called again."""

    def scan_table(table: DeltaTable) -> T:
        reader = pa.RecordBatchReader.from_stream(table.scan(session_config=_SCAN_OPTIONS))
        return consume(prefetch_items(iter(reader)))

    return _read_table(source, scan_table)


def _describe_columns(schema: pa.Schema) -> dict[str, pa.DataType]:
    text_types = (pa.large_string(), pa.string_view())
    return {field.name: pa.string() if field.type in text_types else field.type for field in schema}


def _read_table(source: DeltaSource, read: Callable[[DeltaTable], T]) -> T:
    def check_store() -> None:
        next(open_store(source.uri).list_objects("_delta_log"), None)

    def attempt_read() -> T:
        check_store()
        try:
            return read(_open_table(source))
        except TableNotFoundError:
            raise ValueError("there is no Delta table; read_manifest reads Parquet files") from None
        except (DeltaError, OSError, pa.ArrowException) as error:
            # `deltalake` does not say whether an error is an outage.
            check_store()
            version = f"version {source.snapshot.version}: " if source.snapshot else ""
            raise ValueError(version + str(error).strip()) from None

    with translate_errors(source.uri):
        return retry_while_unavailable(attempt_read)


def _open_table(source: DeltaSource) -> DeltaTable:
    url, options = get_delta_location(source.uri)
    snapshot = source.snapshot
    table = DeltaTable(url, snapshot.version if snapshot else None, options)
    if snapshot and str(table.metadata().id) != snapshot.table_id:
        raise ValueError("the table was deleted and created again; submit the job again")
    return table
