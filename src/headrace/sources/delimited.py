"""CSV and TSV as spreadsheets save them. Every value stays text."""

import csv
from collections.abc import Iterator, Sequence
from itertools import chain, islice
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyroaring import BitMap

from headrace.protocol.source import ManifestSource
from headrace.sources.columns import check_column_names, find_key_columns
from headrace.units import MIB

# Tab is first so that it is chosen for a single column, whose values may hold the others.
DELIMITERS = "\t,;|"
HEADER_SEARCH_LINE_COUNT = 30
BATCH_ROW_COUNT = 4096
BATCH_CHARACTER_COUNT = 8 * MIB
MAX_LINE_LENGTH = 16 * MIB

# The limit is global. Its default of 128 KiB is less than a transcript.
csv.field_size_limit(max(csv.field_size_limit(), MAX_LINE_LENGTH))

Cells = TypeVar("Cells", bound=Sequence[str])


class LiteralQuotesError(ValueError):
    """A tab-separated file cannot be read with quoting. Many programs write it without any."""


class Header(NamedTuple):
    line_index: int
    delimiter: str
    names: list[str]


def find_header(lines: list[str], source: ManifestSource) -> Header:
    """Return the widest of `lines` that has the id and URI columns, or raise ValueError."""
    candidates = []
    for line_index, line in enumerate(lines):
        for delimiter in DELIMITERS:
            try:
                cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            except csv.Error:
                continue
            candidates.append(Header(line_index, delimiter, _trim_cells(cells)))
    errors = []
    for candidate in sorted(candidates, key=lambda header: -sum(map(bool, header.names))):
        try:
            find_key_columns(candidate.names, source)
            return candidate
        except ValueError as error:
            errors.append(error)
    raise errors[0] if errors else ValueError("expected a header row")


def parse_delimited(
    lines: Iterator[str], source: ManifestSource, row_numbers: BitMap, *, has_quoting: bool
) -> Iterator[pa.RecordBatch]:
    """Yield the rows that are not empty, and add their spreadsheet numbers to `row_numbers`.

    Raises:
        LiteralQuotesError: The caller should start again without `has_quoting`.
    """
    head = list(islice(lines, HEADER_SEARCH_LINE_COUNT))
    header = find_header(head, source)
    check_column_names(header.names)
    # Without `strict`, an unclosed quote silently swallows the rows after it.
    reader = csv.reader(
        chain(head[header.line_index + 1 :], lines),
        delimiter=header.delimiter,
        quoting=csv.QUOTE_MINIMAL if has_quoting else csv.QUOTE_NONE,
        skipinitialspace=True,
        strict=True,
    )
    is_quoting_optional = header.delimiter == "\t" and '"' not in head[header.line_index]
    first_row_number = header.line_index + 2
    for rows in group_rows(_read_rows(reader, header, has_quoting and is_quoting_optional)):
        cells = pc.utf8_trim_whitespace(pa.array(list(chain.from_iterable(rows)), pa.string()))
        cell_indices = np.arange(len(cells)).reshape(len(rows), -1)
        has_content = pc.binary_length(cells).to_numpy()[cell_indices].any(axis=1)
        row_numbers.update((first_row_number + np.flatnonzero(has_content)).tolist())
        first_row_number += len(rows)
        columns = zip(header.names, cell_indices[has_content].T, strict=True)
        yield pa.record_batch({name: cells.take(indices) for name, indices in columns if name})


def group_rows(rows: Iterator[Cells]) -> Iterator[list[Cells]]:
    """Yield `rows` in lists that are bounded in length and in characters."""
    group = []
    character_count = 0
    for cells in rows:
        group.append(cells)
        character_count += len("".join(cells))
        if len(group) == BATCH_ROW_COUNT or character_count >= BATCH_CHARACTER_COUNT:
            yield group
            group, character_count = [], 0
    if group:
        yield group


def _read_rows(
    reader: Iterator[list[str]], header: Header, is_quoting_optional: bool
) -> Iterator[list[str]]:
    """Yield rows that have as many cells as `header`."""
    column_count = len(header.names)
    row_number = header.line_index + 2
    try:
        for cells in reader:
            if is_quoting_optional and _has_swallowed_row(cells, column_count):
                raise csv.Error("a quoted value holds what looks like another row")
            yield cells if len(cells) == column_count else _resize_row(cells, column_count)
            row_number += 1
    except csv.Error as error:
        error_type = LiteralQuotesError if is_quoting_optional else ValueError
        raise error_type(f"row {row_number}: {error}; check its quotes and separators") from None


def _has_swallowed_row(cells: list[str], column_count: int) -> bool:
    text = "".join(cells)
    return ("\n" in text or "\r" in text) and text.count("\t") >= column_count - 1


def _resize_row(cells: list[str], column_count: int) -> list[str]:
    value_count = len(_trim_cells(cells))
    if value_count == 0:
        return [""] * column_count
    if value_count <= column_count < len(cells):
        return cells[:column_count]
    raise csv.Error(f"expected {column_count} fields as in the header, found {len(cells)}")


def _trim_cells(cells: list[str]) -> list[str]:
    """Remove the whitespace around each cell, and the empty cells at the end."""
    cells = [cell.strip() for cell in cells]
    while cells and not cells[-1]:
        cells.pop()
    return cells
