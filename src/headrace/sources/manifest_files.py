"""Loading of manifest files: Parquet in place or copied, and text converted."""

import re
import shutil
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from itertools import compress
from typing import BinaryIO

import pyarrow as pa
from pyroaring import BitMap

from headrace.errors import StorageError
from headrace.protocol.messages.source import (
    ManifestSource,
    PinnedFile,
)
from headrace.sources.appended_files import copy_complete_lines, open_changing_file
from headrace.sources.columns import (
    JSON_COLUMN,
    KeyColumns,
    build_renames,
    check_column_names,
    find_key_columns,
    find_version_column,
)
from headrace.sources.delimited import LiteralQuotesError
from headrace.sources.failures import translate_errors
from headrace.sources.fragments import (
    ExternalFile,
    Fragment,
    SpooledFile,
    read_footer,
    spool_batches,
)
from headrace.sources.hive import Partition, parse_partitions
from headrace.sources.listing import VersionLookup, list_files, map_files
from headrace.sources.pinning import check_pinned_file, open_pinned_file, pin_files
from headrace.sources.spool import Spool
from headrace.sources.text import FORMATS_BY_SUFFIX, get_format, parse_text
from headrace.sources.versions import (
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

# The magic number and the first Thrift field header, which no text file starts with.
_PARQUET_PREFIX = b"PAR1\x15"
# What Spark and Hadoop write beside their output. "_temporary" holds uncommitted rows.
_JOB_METADATA_PATTERN = re.compile(
    r"/(_temporary/|_SUCCESS$|_(common_)?metadata$|_(started|committed)_[^/]*$)"
)


def pin_manifest(source: ManifestSource, *, may_copy: bool = True) -> list[PinnedFile]:
    """Return the `pinned_files` with which `source` keeps the rows that it has now."""
    return pin_files(_match_patterns(source, cache(get_version)), may_copy=may_copy)


def load_manifest_files(
    source: ManifestSource, spool: Spool, incomplete_uris: list[str] | None = None
) -> list[Fragment]:
    """Return one fragment per file, in the order of `source.uris`.

    With `incomplete_uris`, a local text file may grow meanwhile. If it cannot be read with an
    unterminated last line, that line is omitted, and the file is added to that list.
    """
    lookup_version = cache(get_version)
    pinned = {file.uri: file for file in source.pinned_files}
    patterns_by_uri = {uri: file.pattern for uri, file in pinned.items()}
    patterns_by_uri = patterns_by_uri or _match_patterns(source, lookup_version)
    copied_uris = {uri for uri, file in pinned.items() if file.content is not None}

    def open_file(uri: str) -> BinaryIO:
        return open_pinned_file(pinned[uri]) if uri in pinned else open_object(uri)

    def check_parquet(uri: str) -> bool:
        may_grow = incomplete_uris is not None and is_local(uri)
        return _is_parquet(open_changing_file if may_grow else open_file, uri)

    def convert_text(uri: str) -> tuple[SpooledFile, BitMap]:
        try:
            return _convert_text_file(open_file, uri, source, spool)
        except (StorageError, ValueError):
            if incomplete_uris is None or not is_local(uri):
                raise
        copy, is_incomplete = copy_complete_lines(uri, spool)
        incomplete_uris.extend([uri] * is_incomplete)
        return _convert_text_file(lambda _: copy.open(), uri, source, spool)

    uris, partitions = list(patterns_by_uri), parse_partitions(patterns_by_uri)
    parquet_uris = list(compress(uris, map_files(check_parquet, uris)))
    # HTTP manifests are always copied: validators can be weak or absent, and signatures expire.
    versioned_uris = [uri for uri in parquet_uris if not (is_http(uri) or uri in copied_uris)]
    versions = dict(zip(versioned_uris, map_files(lookup_version, versioned_uris), strict=True))
    is_large = sum(version.size_bytes for version in versions.values()) > MAX_COPY_BYTES
    text_uris = set(uris).difference(parquet_uris)

    def load_file(uri: str) -> Fragment:
        file: SpooledFile | ExternalFile
        row_numbers = None
        if uri in pinned:
            check_pinned_file(pinned[uri])
        if is_large and uri in versions:
            file = ExternalFile(uri, versions[uri])
        elif uri in text_uris:
            file, row_numbers = convert_text(uri)
        elif uri in copied_uris:
            file = SpooledFile(spool, lambda copy: shutil.copyfileobj(open_file(uri), copy))
        else:
            file = _copy_file(uri, spool)
        if uri in pinned:
            check_pinned_file(pinned[uri])
        return build_manifest_fragment(uri, file, source, row_numbers, partitions[uri])

    return list(map_files(load_file, uris))


def build_manifest_fragment(
    uri: str,
    file: SpooledFile | ExternalFile,
    source: ManifestSource,
    row_numbers: BitMap | None = None,
    partition: Partition | None = None,
) -> Fragment:
    """Check the columns of `file`. `row_numbers` is None unless it was converted from text."""
    schema, row_groups = read_footer(file)
    # Some writers also store a partition column in the file, where it has its exact type.
    partition = {
        name: value for name, value in (partition or {}).items() if name not in schema.names
    }
    schema = pa.schema([*schema, *pa.RecordBatch.from_pylist([partition]).schema])
    keys = KeyColumns(source.id_column, source.uri_column)
    version_column = source.version_column
    if row_groups:
        check_column_names(schema.names if row_numbers is None else list(partition))
        keys = find_key_columns(schema.names, source)
        if JSON_COLUMN not in schema.names:
            version_column = find_version_column(schema.names, source)
        for name in filter(None, keys):
            _check_key_type(name, schema.field(name).type)
    return Fragment(
        name=remove_query(uri),
        file=file,
        row_groups=row_groups,
        keys=keys,
        version_column=version_column,
        base_uri=remove_query(uri).rpartition("/")[0] or "/",
        renames=build_renames(keys, source),
        row_numbers=row_numbers,
        partition=partition,
    )


def _match_patterns(source: ManifestSource, lookup_version: VersionLookup) -> dict[str, str]:
    """Return the files of `source`, each with the pattern that matches it."""
    return {
        uri: pattern
        for pattern in source.uris
        for uri in _list_manifest_files(pattern, lookup_version)
    }


def _list_manifest_files(pattern: str, lookup_version: VersionLookup) -> list[str]:
    """Expand `pattern`. In a directory, ignore other suffixes and names such as "_SUCCESS"."""
    uris = list_files(pattern, lookup_version)
    directory = pattern.rstrip("/")
    if not uris[0].startswith(f"{directory}/"):
        if not _JOB_METADATA_PATTERN.search(pattern):
            return [uri for uri in uris if not _JOB_METADATA_PATTERN.search(uri)] or uris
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


def _convert_text_file(
    open_file: Callable[[str], BinaryIO], uri: str, source: ManifestSource, spool: Spool
) -> tuple[SpooledFile, BitMap]:
    """Return the rows of `uri` as a Parquet file, and the number that each has in the text."""

    def convert_rows(has_quoting: bool) -> tuple[SpooledFile, BitMap]:
        row_numbers = BitMap()
        with open_file(uri) as stream:
            batches = parse_text(stream, uri, source, row_numbers, has_quoting=has_quoting)
            file = spool_batches(spool, batches)
        row_numbers.run_optimize()
        return file, row_numbers

    try:
        return convert_rows(has_quoting=True)
    except LiteralQuotesError:
        with suppress(ValueError):
            return convert_rows(has_quoting=False)
        raise


def _copy_file(uri: str, spool: Spool) -> SpooledFile:
    if is_local(uri) or is_http(uri):
        with open_object(uri) as stream:
            return SpooledFile(spool, lambda copy: shutil.copyfileobj(stream, copy, MIB))
    # A small object in a bucket is downloaded first, so that the spool is not locked meanwhile.
    content = retry_while_unavailable(lambda: open_store(uri).read(""))
    return SpooledFile(spool, lambda copy: copy.write(content))


def _is_parquet(open_file: Callable[[str], BinaryIO], uri: str) -> bool:
    """Return False for a text format, and raise ValueError for an unsupported one."""
    format_name = get_format(uri)
    if format_name in (None, "plain text"):
        with open_file(uri) as stream:
            if stream.read(len(_PARQUET_PREFIX)) == _PARQUET_PREFIX:
                return True
    if format_name is None:
        suffixes = ", ".join(filter(None, FORMATS_BY_SUFFIX))
        raise ValueError(f"unsupported manifest format; save the file as one of {suffixes}")
    return format_name == "Parquet"


def _check_key_type(name: str, column_type: pa.DataType) -> None:
    if pa.types.is_dictionary(column_type):
        column_type = column_type.value_type
    text_types = (pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary())
    if not (pa.types.is_integer(column_type) or column_type in (*text_types, pa.uuid(), pa.null())):
        raise ValueError(f"column {name!r} has type {column_type}; expected strings or integers")
