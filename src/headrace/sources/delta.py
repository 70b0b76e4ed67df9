"""A snapshot of a Delta table as a manifest. `deltalake` applies every reader feature."""

from collections.abc import Callable, Iterator
from typing import TypeVar

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError, TableNotFoundError
from msgspec.structs import replace

from headrace.protocol.source import DeltaSnapshot, DeltaSource
from headrace.sources.failures import translate_errors
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.store import get_delta_location, open_store
from headrace.storage.threads import prefetch_items

T = TypeVar("T")

_SCAN_OPTIONS = {
    # One partition keeps the order of rows, so a restarted job needs no join by id.
    "datafusion.execution.target_partitions": "1",
    "datafusion.execution.parquet.schema_force_view_types": "false",
}


def pin_snapshot(source: DeltaSource) -> DeltaSource:
    """Return `source` with the table's current snapshot, or raise `ManifestError`."""

    def describe_table(table: DeltaTable) -> DeltaSnapshot:
        return DeltaSnapshot(str(table.metadata().id), table.version())

    return replace(source, snapshot=_read_table(source, describe_table))


def scan_snapshot(source: DeltaSource, consume: Callable[[Iterator[pa.RecordBatch]], T]) -> T:
    """Return the result of `consume` for the rows. After an outage it is called again."""

    def scan_table(table: DeltaTable) -> T:
        reader = pa.RecordBatchReader.from_stream(table.scan(session_config=_SCAN_OPTIONS))
        return consume(prefetch_items(iter(reader)))

    return _read_table(source, scan_table)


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
