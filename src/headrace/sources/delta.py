"""A snapshot of a Delta table as a manifest. `deltalake` applies every reader feature."""

import dataclasses
import re
from collections.abc import Callable
from itertools import takewhile
from typing import NamedTuple, TypeVar

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError, TableNotFoundError
from msgspec.structs import replace

from headrace import delta_runtime
from headrace.partitions import group_batches
from headrace.protocol.messages.source import DeltaSnapshot, DeltaSource, ManifestSource
from headrace.sources.block_decoder import BLOCK_BYTES, UNBOUNDED_STEP_ROW_COUNT
from headrace.sources.failures import MissingSourceError, translate_errors
from headrace.sources.fragments import ExternalFile, Fragment, read_footer, spool_batches
from headrace.sources.hive import Partition
from headrace.sources.listing import map_files
from headrace.sources.manifest_files import MAX_COPY_BYTES, build_manifest_fragment
from headrace.sources.spool import Spool
from headrace.sources.versions import get_version
from headrace.storage.backends.bucket import locate_object
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.store import get_delta_location, open_store
from headrace.storage.threads import prefetch_items
from headrace.storage.uri import is_object_store, join_uri
from headrace.table.delta.actions import FORMAT_VERSION_PROPERTY

_FORKED = (
    "the deltalake library does not work in a fork of a process that has used it; "
    "start this process with the multiprocessing method 'spawn' or 'forkserver'"
)

T = TypeVar("T")

_SCAN_OPTIONS = {
    # One partition keeps the order of rows, so a restarted job needs no join by id.
    "datafusion.execution.target_partitions": "1",
    "datafusion.execution.batch_size": str(UNBOUNDED_STEP_ROW_COUNT),
    "datafusion.execution.parquet.schema_force_view_types": "false",
    # As nanoseconds, Spark's INT96 timestamps overflow outside the years 1677 to 2262.
    "datafusion.execution.parquet.coerce_int96": "us",
}
# Reader features that leave the rows of a data file as they are, unless it has a deletion vector.
_NEUTRAL_FEATURES = frozenset(
    ["deletionVectors", "timestampNtz", "v2Checkpoint", "vacuumProtocolCheck"]
)
# `deltalake` replaces each ": " of a message with this.
_CAUSE_SEPARATOR = re.compile(r"\n *(\x1b\[31m)?↳(\x1b\[0m)? ")
_RESPONSE_BODY = re.compile(r"(?<=status code: \d{3}).*", re.DOTALL)
# A relative path that needs no decoding.
_PLAIN_PATH = re.compile(r"[\w.-][\w./=-]*", re.ASCII)


class _DataFiles(NamedTuple):
    partitions_by_uri: dict[str, Partition]
    size_bytes: int
    schema: pa.Schema


def pin_snapshot(source: DeltaSource) -> DeltaSource:
    """Return `source` with the table's current snapshot, or raise `ManifestError`."""

    def describe_table(table: DeltaTable) -> DeltaSnapshot:
        key_name = source.id_column or source.uri_column
        is_output = FORMAT_VERSION_PROPERTY in table.metadata().configuration
        if (
            is_output
            and key_name == "uri"
            and "uri" not in map(str.lower, pa.schema(table.schema()).names)
        ):
            raise ValueError("it is the table of an earlier job; use read_results")
        return DeltaSnapshot(str(table.metadata().id), table.version())

    return replace(source, snapshot=_read_table(source, describe_table))


def load_delta_table(source: DeltaSource, spool: Spool) -> list[Fragment]:
    """Return the files of a large table if they need no help from the log, or else a copy."""
    source = source if source.snapshot else pin_snapshot(source)
    columns = ManifestSource(
        [], source.id_column, source.uri_column, source.version_column, source.requires_uri
    )

    def copy_rows(table: DeltaTable) -> Fragment:
        reader = pa.RecordBatchReader.from_stream(table.scan(session_config=_SCAN_OPTIONS))
        # The scan returns nested strings as views, which pyarrow cannot write to Parquet.
        table_schema = pa.schema(table.schema())
        schema = pa.schema(map(table_schema.field, reader.schema.names))
        # The cast comes first, because `RecordBatch.nbytes` raises for views before pyarrow 24.
        tables = group_batches((batch.cast(schema) for batch in reader), BLOCK_BYTES)
        batches = (batch for rows in prefetch_items(tables) for batch in rows.to_batches())
        file = spool_batches(spool, batches)
        return build_manifest_fragment(source.uri, file, columns)

    files = _read_table(source, lambda table: _list_data_files(table, source.uri))
    fragments = (
        _open_in_place(files, columns) if files and files.size_bytes > MAX_COPY_BYTES else []
    )
    fragments = fragments or [_read_table(source, copy_rows)]
    return [dataclasses.replace(fragment, base_uri=source.uri) for fragment in fragments]


def _list_data_files(table: DeltaTable, table_uri: str) -> _DataFiles | None:
    """Return None if the log changes the meaning of the files."""
    protocol = table.protocol()
    features = {"columnMapping"} if protocol.min_reader_version == 2 else set()
    features.update(protocol.reader_features or [])
    if not features <= _NEUTRAL_FEATURES:
        return None
    files = pa.table(table.get_add_actions())
    has_vectors = "deletion_vector" in files.column_names
    if not files or (has_vectors and files["deletion_vector"].null_count < len(files)):
        return None
    paths = files["path"].to_pylist()
    if not all(map(_PLAIN_PATH.fullmatch, paths)):
        return None
    is_partitioned = bool(table.metadata().partition_columns)
    partitions = files["partition"].to_pylist() if is_partitioned else [{}] * len(paths)
    # The add actions show an empty string as null, but a scan does not.
    if any(None in partition.values() for partition in partitions):
        return None
    return _DataFiles(
        {join_uri(table_uri, path): item for path, item in zip(paths, partitions, strict=True)},
        sum(files["size_bytes"].to_pylist()),
        pa.schema(table.schema()),
    )


def _open_in_place(files: _DataFiles, columns: ManifestSource) -> list[Fragment]:
    """Return no fragments unless every file has exactly the table's columns and types."""

    def open_file(uri: str) -> Fragment | None:
        file = ExternalFile(uri, get_version(uri))
        partition = files.partitions_by_uri[uri]
        stored_schema = pa.schema(field for field in files.schema if field.name not in partition)
        if _describe_columns(read_footer(file)[0]) != _describe_columns(stored_schema):
            return None
        return build_manifest_fragment(uri, file, columns, partition=partition)

    uris = sorted(files.partitions_by_uri)
    fragments = list(takewhile(bool, map_files(open_file, uris)))
    return list(filter(None, fragments)) if len(fragments) == len(uris) else []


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
            reason = "there is no Delta table; read_manifest reads Parquet files"
            raise MissingSourceError(reason) from None
        except (DeltaError, OSError, pa.ArrowException) as error:
            text = _CAUSE_SEPARATOR.sub(": ", str(error)).strip()
            # Only the text of an error shows a failed request, and a bucket throttles by prefix.
            if is_object_store(source.uri):
                locate_object(source.uri)[0].check_foreign_error(text, source.uri)
            check_store()
            version = f"version {source.snapshot.version}: " if source.snapshot else ""
            raise ValueError(version + _RESPONSE_BODY.sub("", text)) from None

    with translate_errors(source.uri):
        return retry_while_unavailable(attempt_read)


def _open_table(source: DeltaSource) -> DeltaTable:
    url, options = get_delta_location(source.uri)
    snapshot = source.snapshot
    if delta_runtime.is_inherited():
        raise ValueError(_FORKED)
    try:
        table = DeltaTable(url, snapshot.version if snapshot else None, options)
    except BaseException as error:
        # A panic is no `Exception`, so it would end a pool's worker and leave the pool waiting.
        if "Forked process detected" not in str(error):
            raise
        raise ValueError(_FORKED) from None  # Headrace was imported only after the fork.
    if snapshot and str(table.metadata().id) != snapshot.table_id:
        raise ValueError("the table was deleted and created again; submit the job again")
    return table
