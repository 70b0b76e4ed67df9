"""The table of an earlier job as a manifest: one reference per input that has an output."""

from collections.abc import Iterator

import pyarrow as pa
from msgspec.structs import replace

from headrace.errors import TableError
from headrace.protocol.messages.source import ResultSource
from headrace.sources.columns import VERSION_COLUMN, KeyColumns
from headrace.sources.failures import MissingSourceError, translate_errors
from headrace.sources.fragments import Fragment, read_footer, spool_batches
from headrace.sources.spool import Spool
from headrace.table.delta.layout import LOG_DIRECTORY
from headrace.table.delta.table_store import TableStore
from headrace.table.reading.data_files import build_file_schema
from headrace.table.reading.output_listing import OutputListing, pin_outputs


def pin_results(source: ResultSource) -> ResultSource:
    """Return `source` with the table's current snapshot, or raise `ManifestError`."""
    with translate_errors(source.uri):
        snapshot = pin_outputs(TableStore(source.uri))
        if snapshot.schema:
            names = build_file_schema(snapshot.schema).names
            if missing_names := [name for name in source.columns or () if name not in names]:
                raise ValueError(
                    f"it has no column {missing_names[0]!r}; the columns are {str(names)[:1000]}"
                )
    return replace(source, snapshot=snapshot)


def load_results(source: ResultSource, spool: Spool) -> Fragment:
    """Return the rows that `ResultReader` resolves."""
    snapshot = source.snapshot or pin_results(source).snapshot
    assert snapshot is not None
    with translate_errors(source.uri):
        store = TableStore(source.uri)
        try:
            listing = OutputListing(store, snapshot)
        except TableError as error:
            if store.list_names(LOG_DIRECTORY):
                raise
            raise MissingSourceError(str(error)) from None
        file = spool_batches(spool, _iterate_references(listing))
    return Fragment(
        name=source.uri,
        file=file,
        row_groups=read_footer(file)[1],
        keys=KeyColumns("input_id", None),
        withdrawn_ids=sorted(listing.withdrawn_ids),
    )


def _iterate_references(listing: OutputListing) -> Iterator[pa.RecordBatch]:
    for outputs in listing.iterate_outputs():
        yield from outputs.rename_columns({"version": VERSION_COLUMN}).to_batches()
