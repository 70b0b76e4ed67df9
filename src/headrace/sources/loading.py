"""Reduction of each kind of source to a list of parts."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import chain, islice
from typing import assert_never

import pyarrow as pa

from headrace.protocol.messages.source import (
    DeltaSource,
    FileSource,
    ItemSource,
    ManifestSource,
    ResultSource,
    SourceSpec,
    WebDatasetSource,
)
from headrace.sources.columns import (
    PICKLE_COLUMN,
    SIZE_COLUMN,
    VERSION_COLUMN,
    KeyColumns,
)
from headrace.sources.delimited import BATCH_ROW_COUNT
from headrace.sources.failures import translate_errors
from headrace.sources.file_stamps import FileStamps
from headrace.sources.listing import expand_pattern, list_files, map_files
from headrace.sources.manifest_files import load_manifest_files
from headrace.sources.parts import Part, read_footer, spool_batches
from headrace.sources.shard_ids import StoredShardIds
from headrace.sources.shard_pool import choose_process_count, index_in_subprocesses
from headrace.sources.shards import index_shard
from headrace.sources.spool import Spool
from headrace.sources.versions import (
    ListedFile,
    is_local,
)
from headrace.sources.webdataset import KEY_COLUMN


def load_parts(
    source: SourceSpec, spool: Spool, table_uri: str | None, stamps: FileStamps
) -> list[Part]:
    """Return the parts of `source` in position order, using `spool` for copies and conversions."""
    match source:
        case ManifestSource():
            return load_manifest_files(source, spool)
        case DeltaSource():
            from headrace.sources.delta import load_delta_table

            return load_delta_table(source, spool)
        case ResultSource():
            from headrace.sources.results import load_results

            return [load_results(source, spool)]
        case FileSource(pattern):
            batches = _build_listing_batches(_list_inputs(pattern, stamps))
            return [_build_part(pattern, batches, None, spool)]
        case WebDatasetSource(patterns):
            with translate_errors("the shards"):
                uris = list(dict.fromkeys(chain.from_iterable(map(_list_shards, patterns))))
                shard_ids = StoredShardIds(uris, table_uri)
            batches = _index_shards(uris, shard_ids, stamps)
            part = _build_part("the shards", batches, "input_id", spool)
            return [replace(part, unproven_ids=shard_ids.list_unproven_ids())]
        case ItemSource(input_ids, uris, rows, versions):
            columns = {"input_id": input_ids, "uri": uris, PICKLE_COLUMN: rows}
            columns[VERSION_COLUMN] = pa.array(versions or [0] * len(rows), pa.uint64())
            batches = iter(pa.table(columns).to_batches())
            return [_build_part("the items", batches, "input_id", spool)]
        case _:
            assert_never(source)


def _build_part(
    name: str, batches: Iterator[pa.RecordBatch], id_column: str | None, spool: Spool
) -> Part:
    with translate_errors(name):
        file = spool_batches(spool, batches)
        _, row_groups = read_footer(file)
    return Part(name=name, file=file, row_groups=row_groups, keys=KeyColumns(id_column, "uri"))


def _list_inputs(pattern: str, stamps: FileStamps) -> Iterator[ListedFile]:
    def list_uris() -> Iterator[str]:
        return (file.uri for file in expand_pattern(pattern))

    for uri, size_bytes, version in expand_pattern(pattern):
        yield ListedFile(uri, size_bytes, stamps.refine_version(uri, version, list_uris))
    stamps.save_entries()


def _build_listing_batches(files: Iterator[ListedFile]) -> Iterator[pa.RecordBatch]:
    while columns := list(zip(*islice(files, BATCH_ROW_COUNT), strict=True)):
        yield pa.record_batch(list(map(pa.array, columns)), ["uri", SIZE_COLUMN, VERSION_COLUMN])


def _index_shards(
    uris: list[str], shard_ids: StoredShardIds, stamps: FileStamps
) -> Iterator[pa.RecordBatch]:
    process_count = choose_process_count(len(uris))
    if process_count > 1 and all(map(is_local, uris)):
        indexes = index_in_subprocesses(uris, process_count)
    else:
        indexes = map_files(index_shard, uris)
    for index in indexes:
        keys, shard_id = index[KEY_COLUMN], ""
        if keys:
            uri = index["uri"][0]
            shard_id, version = shard_ids.identify_shard(uri, index[VERSION_COLUMN][0], keys)
            index[VERSION_COLUMN] = [stamps.refine_version(uri, version, uris.copy)] * len(keys)
        # Keys are unique only within a shard.
        index = {"input_id": [f"{shard_id}/{key}" for key in keys], **index}
        yield pa.record_batch(index, schema=pa.schema(dict.fromkeys(index, pa.string())))
    shard_ids.check_changed_keys()
    stamps.save_entries()


def _list_shards(pattern: str) -> list[str]:
    """Expand `pattern`. In a directory, ignore the metadata files beside the shards."""
    uris = list_files(pattern, is_shard=True)
    if uris[0].startswith(pattern.rstrip("/") + "/"):
        return [uri for uri in uris if uri.lower().endswith((".tar", ".tar.gz", ".tgz"))] or uris
    return uris
