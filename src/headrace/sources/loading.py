"""Reduction of each kind of source to a list of parts."""

import shutil
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from itertools import chain, compress, islice
from typing import TypeVar, assert_never

import pyarrow as pa
from pyroaring import BitMap

from headrace.protocol.source import (
    DeltaSource,
    FileSource,
    ItemSource,
    ManifestSource,
    SourceSpec,
    WebDatasetSource,
)
from headrace.sources.columns import (
    JSON_COLUMN,
    PICKLE_COLUMN,
    SIZE_COLUMN,
    VERSION_COLUMN,
    KeyColumns,
    build_renames,
    check_column_names,
    find_key_columns,
    find_version_column,
)
from headrace.sources.delimited import BATCH_ROW_COUNT, LiteralQuotesError
from headrace.sources.failures import translate_errors
from headrace.sources.listing import VersionLookup, expand_pattern
from headrace.sources.parts import ExternalFile, Part, SpooledFile, read_footer, spool_batches
from headrace.sources.shard_pool import choose_process_count, index_in_subprocesses
from headrace.sources.shards import index_shard
from headrace.sources.spool import Spool
from headrace.sources.text import FORMATS_BY_SUFFIX, get_format, parse_text
from headrace.sources.versions import (
    ListedFile,
    get_version,
    is_http,
    is_local,
    remove_query,
)
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.store import open_object, open_store
from headrace.units import MIB

# Parquet manifests up to this total size are copied, so that the user may overwrite them.
MAX_COPY_BYTES = 64 * MIB
REMOTE_THREAD_COUNT = 16

# The magic number and the first Thrift field header, which no text file starts with.
_PARQUET_PREFIX = b"PAR1\x15"

T = TypeVar("T")


def load_parts(source: SourceSpec, spool: Spool) -> list[Part]:
    """Return the parts of `source` in position order, using `spool` for copies and conversions."""
    match source:
        case ManifestSource():
            return _load_manifest_files(source, spool)
        case DeltaSource():
            return _load_delta_table(source, spool)
        case FileSource(pattern):
            batches = _build_listing_batches(expand_pattern(pattern))
            return [_build_part(pattern, batches, None, spool)]
        case WebDatasetSource(patterns):
            return [_build_part("the shards", _index_shards(patterns), "input_id", spool)]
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


def _build_listing_batches(files: Iterator[ListedFile]) -> Iterator[pa.RecordBatch]:
    while columns := list(zip(*islice(files, BATCH_ROW_COUNT), strict=True)):
        yield pa.record_batch(list(map(pa.array, columns)), ["uri", SIZE_COLUMN, VERSION_COLUMN])


def _list_files(
    pattern: str, lookup_version: VersionLookup = get_version, *, is_shard: bool = False
) -> list[str]:
    with translate_errors(pattern):
        return [file.uri for file in expand_pattern(pattern, lookup_version, is_shard=is_shard)]


def _index_shards(patterns: list[str]) -> Iterator[pa.RecordBatch]:
    uris = list(dict.fromkeys(chain.from_iterable(map(_list_shards, patterns))))
    process_count = choose_process_count(len(uris))
    if process_count > 1 and all(map(is_local, uris)):
        indexes = index_in_subprocesses(uris, process_count)
    else:
        indexes = _map_files(index_shard, uris)
    for index in indexes:
        yield pa.record_batch(index, schema=pa.schema(dict.fromkeys(index, pa.string())))


def _list_shards(pattern: str) -> list[str]:
    """Expand `pattern`. In a directory, ignore the metadata files beside the shards."""
    uris = _list_files(pattern, is_shard=True)
    if uris[0].startswith(pattern.rstrip("/") + "/"):
        return [uri for uri in uris if uri.lower().endswith((".tar", ".tar.gz", ".tgz"))] or uris
    return uris


def _map_files(function: Callable[[str], T], uris: list[str]) -> Iterator[T]:
    """Yield `function(uri)` in order, with concurrent calls to hide a remote store's latency."""

    def call_function(uri: str) -> T:
        with translate_errors(uri):
            return function(uri)

    if all(map(is_local, uris)):
        yield from map(call_function, uris)
        return
    with ThreadPoolExecutor(REMOTE_THREAD_COUNT) as pool:
        futures: deque[Future[T]] = deque()
        for uri in uris:
            futures.append(pool.submit(call_function, uri))
            if len(futures) == REMOTE_THREAD_COUNT:
                yield futures.popleft().result()
        for future in futures:
            yield future.result()


def _list_manifest_files(pattern: str, lookup_version: VersionLookup) -> list[str]:
    """Expand `pattern`. In a directory, ignore other suffixes and names such as "_SUCCESS"."""
    uris = _list_files(pattern, lookup_version)
    directory = pattern.rstrip("/")
    if not uris[0].startswith(f"{directory}/"):
        return uris
    with translate_errors(pattern):
        if any(uri.startswith(f"{directory}/_delta_log/") for uri in uris):
            raise ValueError("this is a Delta table; use read_delta")
        uris = [uri for uri in uris if get_format(uri) and "/_" not in uri[len(directory) :]]
        formats = sorted({str(get_format(uri)) for uri in uris})
        if len(formats) != 1:
            raise ValueError(
                f"expected manifest files of one format, found {' and '.join(formats) or 'none'}; "
                "select manifests with a glob, or use read_files for a directory of inputs"
            )
    return uris


def _load_manifest_files(source: ManifestSource, spool: Spool) -> list[Part]:
    lookup_version = cache(get_version)
    listings = (_list_manifest_files(pattern, lookup_version) for pattern in source.uris)
    uris = list(dict.fromkeys(chain.from_iterable(listings)))
    parquet_uris = list(compress(uris, _map_files(_is_parquet, uris)))
    # HTTP manifests are always copied: validators can be weak or absent, and signatures expire.
    versioned_uris = [uri for uri in parquet_uris if not is_http(uri)]
    versions = dict(zip(versioned_uris, _map_files(lookup_version, versioned_uris), strict=True))
    is_large = sum(version.size_bytes for version in versions.values()) > MAX_COPY_BYTES
    text_uris = set(uris).difference(parquet_uris)

    def load_file(uri: str) -> Part:
        if is_large and uri in versions:
            return _build_manifest_part(uri, ExternalFile(uri, versions[uri]), source, None)
        if uri not in text_uris:
            return _build_manifest_part(uri, _copy_file(uri, spool), source, None)
        try:
            return _convert_text_file(uri, source, spool, has_quoting=True)
        except LiteralQuotesError:
            with suppress(ValueError):
                return _convert_text_file(uri, source, spool, has_quoting=False)
            raise

    return list(_map_files(load_file, uris))


def _load_delta_table(source: DeltaSource, spool: Spool) -> list[Part]:
    from headrace.sources.delta import list_data_files, pin_snapshot, scan_snapshot

    source = source if source.snapshot else pin_snapshot(source)
    columns = ManifestSource([], source.id_column, source.uri_column, source.version_column)
    files = list_data_files(source)

    def load_file(uri: str) -> Part | None:
        file = ExternalFile(uri, get_version(uri))
        is_complete = files is not None and files.is_complete(read_footer(file)[0])
        return _build_manifest_part(uri, file, columns, None) if is_complete else None

    parts: list[Part | None] = [None]
    if files is not None and files.size_bytes > MAX_COPY_BYTES:
        parts = list(_map_files(load_file, files.uris))
    if not all(parts):
        file = scan_snapshot(source, partial(spool_batches, spool))
        with translate_errors(source.uri):
            parts = [_build_manifest_part(source.uri, file, columns, None)]
    return [replace(part, base_uri=source.uri) for part in parts if part]


def _convert_text_file(
    uri: str, source: ManifestSource, spool: Spool, *, has_quoting: bool
) -> Part:
    row_numbers = BitMap()
    with open_object(uri) as stream:
        batches = parse_text(stream, uri, source, row_numbers, has_quoting=has_quoting)
        file = spool_batches(spool, batches)
    row_numbers.run_optimize()
    return _build_manifest_part(uri, file, source, row_numbers)


def _copy_file(uri: str, spool: Spool) -> SpooledFile:
    if is_local(uri) or is_http(uri):
        with open_object(uri) as stream:
            return SpooledFile(spool, lambda copy: shutil.copyfileobj(stream, copy, MIB))
    # A small object in a bucket is downloaded first, so that the spool is not locked meanwhile.
    content = retry_while_unavailable(lambda: open_store(uri).read(""))
    return SpooledFile(spool, lambda copy: copy.write(content))


def _is_parquet(uri: str) -> bool:
    """Return False for a text format, and raise ValueError for an unsupported one."""
    format_name = get_format(uri)
    if format_name in (None, "plain text"):
        with open_object(uri) as stream:
            if stream.read(len(_PARQUET_PREFIX)) == _PARQUET_PREFIX:
                return True
    if format_name is None:
        suffixes = ", ".join(filter(None, FORMATS_BY_SUFFIX))
        raise ValueError(f"unsupported manifest format; save the file as one of {suffixes}")
    return format_name == "Parquet"


def _build_manifest_part(
    uri: str, file: SpooledFile | ExternalFile, source: ManifestSource, row_numbers: BitMap | None
) -> Part:
    schema, row_groups = read_footer(file)
    keys = KeyColumns(source.id_column, source.uri_column)
    version_column = source.version_column
    if row_groups:
        if row_numbers is None:
            check_column_names(schema.names)
        keys = find_key_columns(schema.names, source)
        if JSON_COLUMN not in schema.names:
            version_column = find_version_column(schema.names, source)
        for name in filter(None, keys):
            _check_key_type(name, schema.field(name).type)
    return Part(
        name=remove_query(uri),
        file=file,
        row_groups=row_groups,
        keys=keys,
        version_column=version_column,
        base_uri=remove_query(uri).rpartition("/")[0] or "/",
        renames=build_renames(keys, source),
        row_numbers=row_numbers,
    )


def _check_key_type(name: str, column_type: pa.DataType) -> None:
    if pa.types.is_dictionary(column_type):
        column_type = column_type.value_type
    text_types = (pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary())
    if not (pa.types.is_integer(column_type) or column_type in (*text_types, pa.uuid(), pa.null())):
        raise ValueError(f"column {name!r} has type {column_type}; expected strings or integers")
