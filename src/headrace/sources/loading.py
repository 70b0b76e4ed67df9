"""Reduction of each kind of source to a list of fragments."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import islice
from typing import assert_never

import pyarrow as pa

from headrace.protocol.messages.source import (
    DeltaSource,
    FileSource,
    ItemSource,
    ManifestSource,
    ResultSource,
)
from headrace.sources.columns import (
    LISTING_COLUMNS,
    PICKLE_COLUMN,
    VERSION_COLUMN,
)
from headrace.sources.delimited import BATCH_ROW_COUNT
from headrace.sources.file_stamps import FileStamps
from headrace.sources.fragments import Fragment, build_spooled_fragment
from headrace.sources.listing import expand_pattern
from headrace.sources.manifest_files import load_manifest_files
from headrace.sources.selection import apply_selection
from headrace.sources.spool import Spool
from headrace.sources.versions import (
    ListedFile,
)


def load_fragments(
    source: ManifestSource | DeltaSource | ResultSource | FileSource | ItemSource,
    spool: Spool,
    stamps: FileStamps,
    incomplete_uris: list[str] | None = None,
) -> list[Fragment]:
    """Return the fragments of `source` in position order, with copies or conversions in `spool`."""
    match source:
        case ManifestSource():
            fragments = load_manifest_files(source, spool, incomplete_uris)
            return apply_selection(fragments, source.selection)
        case DeltaSource():
            from headrace.sources.delta import load_delta_table

            return apply_selection(load_delta_table(source, spool), source.selection)
        case ResultSource():
            from headrace.sources.results import load_results

            return [load_results(source, spool)]
        case FileSource(pattern):
            return [_spool_listing(pattern, partial(expand_pattern, pattern), spool, stamps)]
        case ItemSource(input_ids, uris, rows, versions):
            columns = {"input_id": input_ids, "uri": uris, PICKLE_COLUMN: rows}
            columns[VERSION_COLUMN] = pa.array(versions or [0] * len(rows), pa.uint64())
            batches = iter(pa.table(columns).to_batches())
            return [build_spooled_fragment("the items", batches, "input_id", spool)]
        case _:
            assert_never(source)


def refine_listing(listing: Fragment, spool: Spool, stamps: FileStamps) -> Fragment:
    """Return `listing`, the fragment of a `FileSource` without stamps, with a table's versions."""

    def list_files() -> Iterator[ListedFile]:
        for batch in listing.iterate_batches(listing.row_groups, None):
            yield from iterate_listed_files(batch)

    return _spool_listing(listing.name, list_files, spool, stamps)


def iterate_listed_files(batch: pa.RecordBatch) -> Iterator[ListedFile]:
    """`batch` has rows of the fragment of a `FileSource`."""
    return map(ListedFile, *(batch[name].to_pylist() for name in ("uri", *LISTING_COLUMNS)))


def _spool_listing(
    pattern: str, list_files: Callable[[], Iterable[ListedFile]], spool: Spool, stamps: FileStamps
) -> Fragment:
    def list_uris() -> Iterator[str]:
        return (file.uri for file in list_files())

    def refine_files() -> Iterator[ListedFile]:
        for uri, size_bytes, version, write_time_ns in list_files():
            version = stamps.refine_version(uri, version, list_uris)
            yield ListedFile(uri, size_bytes, version, write_time_ns)
        stamps.save_entries()

    return build_spooled_fragment(pattern, _build_listing_batches(refine_files()), None, spool)


def _build_listing_batches(files: Iterator[ListedFile]) -> Iterator[pa.RecordBatch]:
    while columns := list(zip(*islice(files, BATCH_ROW_COUNT), strict=True)):
        yield pa.record_batch(list(map(pa.array, columns)), ["uri", *LISTING_COLUMNS])
