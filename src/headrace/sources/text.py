"""Text manifests: format selection, JSON Lines and URI lists."""

import gzip
import io
import json
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain, islice, starmap
from pathlib import PurePosixPath
from typing import Any, BinaryIO

import msgspec
import pyarrow as pa
from pyroaring import BitMap

from headrace.protocol.messages.source import ManifestSource
from headrace.sources.columns import (
    JSON_COLUMN,
    find_column,
    find_key_columns,
    find_version_column,
    format_id,
)
from headrace.sources.delimited import (
    HEADER_SEARCH_LINE_COUNT,
    MAX_LINE_LENGTH,
    AmbiguousHeaderError,
    find_header,
    group_rows,
    parse_delimited,
    remove_byte_order_mark,
)
from headrace.sources.versions import is_http, remove_query

_decode_standard_json = msgspec.json.Decoder(dict[str, Any]).decode

_GZIP_PREFIX = b"\x1f\x8b"

FORMATS_BY_SUFFIX = {
    **dict.fromkeys([".parquet", ".pq"], "Parquet"),
    **dict.fromkeys([".csv", ".tsv", ".tab"], "CSV"),
    **dict.fromkeys([".jsonl", ".ndjson", ".json"], "JSON Lines"),
    **dict.fromkeys([".txt", ".lst", ".list", ".urls", ""], "plain text"),
}


def get_format(uri: str) -> str | None:
    """Return the name of the format that the suffix of `uri` denotes."""
    path = remove_query(uri).lower().removesuffix(".gz")
    return FORMATS_BY_SUFFIX.get(PurePosixPath(path).suffix)


def parse_text(
    file: BinaryIO, uri: str, source: ManifestSource, row_numbers: BitMap, *, has_quoting: bool
) -> Iterator[pa.RecordBatch]:
    """Yield the rows of `file`, and add the number of each to `row_numbers`."""
    lines = _iterate_lines(file, uri)
    head = list(islice(lines, HEADER_SEARCH_LINE_COUNT))
    if not head:
        raise ValueError("the file is empty")
    format_name = get_format(uri)
    if format_name == "plain text":
        format_name = _detect_format(head, source)
    if format_name == "CSV":
        return parse_delimited(chain(head, lines), source, row_numbers, has_quoting=has_quoting)
    parse_lines = _parse_json_lines if format_name == "JSON Lines" else _parse_uri_list
    return parse_lines(chain(head, lines), source, row_numbers)


def decode_json_object(text: str) -> dict[str, Any]:
    """Decode JSON, with the NaN and Infinity that Python's `json` module writes."""
    try:
        return _decode_standard_json(text)
    except msgspec.DecodeError as error:
        with suppress(ValueError):
            if isinstance(row := json.loads(text), dict):
                return row
        raise ValueError(f"expected one JSON object per line: {error}") from None


def _build_batches(rows: Iterator[tuple[str, ...]], names: list[str]) -> Iterator[pa.RecordBatch]:
    """Yield `rows` as batches of string columns."""
    for group in group_rows(rows):
        arrays = (pa.array(column, pa.string()) for column in zip(*group, strict=True))
        yield pa.record_batch(dict(zip(names, arrays, strict=True)))


def _iterate_lines(file: BinaryIO, uri: str) -> Iterator[str]:
    # An HTTP server may declare the compression as Content-Encoding, which is already decoded.
    is_compressed = remove_query(uri).lower().endswith(".gz") and (
        not is_http(uri) or file.read(len(_GZIP_PREFIX)) == _GZIP_PREFIX
    )
    file.seek(0)
    stream: Any = gzip.GzipFile(fileobj=file, mode="rb") if is_compressed else file
    with io.TextIOWrapper(stream, encoding="utf-8-sig", newline="") as text:
        try:
            while line := text.readline(MAX_LINE_LENGTH):
                if len(line) == MAX_LINE_LENGTH:
                    raise ValueError(f"a line reaches the limit of {MAX_LINE_LENGTH} characters")
                yield line
        except UnicodeDecodeError:
            raise ValueError('the text is not UTF-8; save it as UTF-8 ("CSV UTF-8")') from None


def _detect_format(head: list[str], source: ManifestSource) -> str:
    if "".join(map(remove_byte_order_mark, head)).lstrip().startswith('{"'):
        return "JSON Lines"
    try:
        find_header(head, source)
    except AmbiguousHeaderError:
        raise
    except ValueError:
        # Spreadsheets save tab-separated values as ".txt".
        return "CSV" if any("\t" in line.strip() for line in head) else "URI list"
    return "CSV"


def _number_lines(lines: Iterator[str], row_numbers: BitMap) -> Iterator[tuple[int, str]]:
    for row_number, line in enumerate(map(remove_byte_order_mark, lines), start=1):
        if line := line.strip():
            row_numbers.add(row_number)
            yield row_number, line


def _parse_uri_list(
    lines: Iterator[str], source: ManifestSource, row_numbers: BitMap
) -> Iterator[pa.RecordBatch]:
    if source.id_column not in (None, source.uri_column):
        raise ValueError(f"a list of URIs has no column for id_column={source.id_column!r}")
    find_version_column([source.uri_column], source)
    rows = (
        (line[1:-1] if line[0] == line[-1] == '"' else line,)
        for _, line in _number_lines(lines, row_numbers)
    )
    return _build_batches(rows, [source.uri_column])


def _parse_json_lines(
    lines: Iterator[str], source: ManifestSource, row_numbers: BitMap
) -> Iterator[pa.RecordBatch]:
    """Extract the id and the URI. The row stays JSON, so other keys may differ between rows."""
    numbered_lines = _number_lines(lines, row_numbers)
    has_uri: bool | None = None

    def parse_line(row_number: int, line: str) -> tuple[str, ...]:
        nonlocal has_uri
        try:
            row = decode_json_object(line)
            if not has_uri:
                uri_name = find_key_columns(row, source).uri
                if uri_name and has_uri is not None:
                    raise ValueError(f"it has the key {uri_name!r}, which the first row lacks")
                has_uri = uri_name is not None
            uri = row[find_column(row, "uri_column", source.uri_column)] if has_uri else None
            if not isinstance(uri, str | None):
                raise ValueError(f"a URI must be a string, not {type(uri).__name__}")
            input_id = uri
            if source.id_column is not None:
                input_id = row[find_column(row, "id_column", source.id_column)]
            find_version_column(row, source)
            return format_id(input_id), uri or "", line
        except (ValueError, RecursionError) as error:
            raise ValueError(f"row {row_number}: {error}") from None

    names = [source.id_column or source.uri_column, source.uri_column, JSON_COLUMN]
    for batch in _build_batches(starmap(parse_line, numbered_lines), names):
        yield batch if has_uri else batch.drop_columns(source.uri_column)
