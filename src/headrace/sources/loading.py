"""Reduction of each kind of source to a list of parts."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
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
    Selection,
)
from headrace.sources.columns import (
    PICKLE_COLUMN,
    SIZE_COLUMN,
    VERSION_COLUMN,
)
from headrace.sources.delimited import BATCH_ROW_COUNT
from headrace.sources.file_stamps import FileStamps
from headrace.sources.listing import expand_pattern
from headrace.sources.manifest_files import load_manifest_files
from headrace.sources.parts import Part, build_spooled_part
from headrace.sources.selection import apply_selection
from headrace.sources.spool import Spool
from headrace.sources.versions import (
    ListedFile,
)

# Each thread holds a few decoded blocks.
_SELECTION_THREAD_COUNT = 8


def load_parts(
    source: ManifestSource | DeltaSource | ResultSource | FileSource | ItemSource,
    spool: Spool,
    stamps: FileStamps,
) -> list[Part]:
    """Return the parts of `source` in position order, using `spool` for copies and conversions."""
    match source:
        case ManifestSource():
            return _select_inputs(load_manifest_files(source, spool), source.selection)
        case DeltaSource():
            from headrace.sources.delta import load_delta_table

            return _select_inputs(load_delta_table(source, spool), source.selection)
        case ResultSource():
            from headrace.sources.results import load_results

            return [load_results(source, spool)]
        case FileSource(pattern):
            batches = _build_listing_batches(_list_inputs(pattern, stamps))
            return [build_spooled_part(pattern, batches, None, spool)]
        case ItemSource(input_ids, uris, rows, versions):
            columns = {"input_id": input_ids, "uri": uris, PICKLE_COLUMN: rows}
            columns[VERSION_COLUMN] = pa.array(versions or [0] * len(rows), pa.uint64())
            batches = iter(pa.table(columns).to_batches())
            return [build_spooled_part("the items", batches, "input_id", spool)]
        case _:
            assert_never(source)


def _select_inputs(parts: list[Part], selection: Selection) -> list[Part]:
    if selection == Selection():
        return parts
    with ThreadPoolExecutor(_SELECTION_THREAD_COUNT) as pool:
        return list(pool.map(partial(apply_selection, selection=selection), parts))


def _list_inputs(pattern: str, stamps: FileStamps) -> Iterator[ListedFile]:
    def list_uris() -> Iterator[str]:
        return (file.uri for file in expand_pattern(pattern))

    for uri, size_bytes, version in expand_pattern(pattern):
        yield ListedFile(uri, size_bytes, stamps.refine_version(uri, version, list_uris))
    stamps.save_entries()


def _build_listing_batches(files: Iterator[ListedFile]) -> Iterator[pa.RecordBatch]:
    while columns := list(zip(*islice(files, BATCH_ROW_COUNT), strict=True)):
        yield pa.record_batch(list(map(pa.array, columns)), ["uri", SIZE_COLUMN, VERSION_COLUMN])
