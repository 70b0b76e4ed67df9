"""CSV and TSV as spreadsheets save them. Every value stays text."""

import csv
from collections.abc import Iterator
from itertools import chain, islice
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyroaring import BitMap

from headrace.protocol.source import ManifestSource
from headrace.sources.columns import check_column_names, find_key_columns

# Tab is first so that it is chosen for a single column, whose values may hold the others.
DELIMITERS = "\t,;|"
HEADER_SEARCH_LINE_COUNT = 30
BATCH_ROW_COUNT = 4096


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
    lines: Iterator[str], source: ManifestSource, row_numbers: BitMap
) -> Iterator[pa.RecordBatch]:
    """Yield the rows that are not empty, and add their spreadsheet numbers to `row_numbers`."""
    head = list(islice(lines, HEADER_SEARCH_LINE_COUNT))
    header = find_header(head, source)
    check_column_names(header.names)
    # Without `strict`, an unclosed quote silently swallows the rows after it.
    reader = csv.reader(
        chain(head[header.line_index + 1 :], lines),
        delimiter=header.delimiter,
        skipinitialspace=True,
        strict=True,
    )
    first_row_number = header.line_index + 2
    while rows := _read_rows(reader, len(header.names), first_row_number):
        cells = pc.utf8_trim_whitespace(pa.array(list(chain.from_iterable(rows)), pa.string()))
        cell_indices = np.arange(len(cells)).reshape(len(rows), -1)
        has_content = pc.binary_length(cells).to_numpy()[cell_indices].any(axis=1)
        row_numbers.update((first_row_number + np.flatnonzero(has_content)).tolist())
        first_row_number += len(rows)
        columns = zip(header.names, cell_indices[has_content].T, strict=True)
        yield pa.record_batch({name: cells.take(indices) for name, indices in columns if name})


def _read_rows(
    reader: Iterator[list[str]], column_count: int, first_row_number: int
) -> list[list[str]]:
    """Return the next batch of rows, each with exactly `column_count` cells."""
    rows: list[list[str]] = []
    try:
        for cells in islice(reader, BATCH_ROW_COUNT):
            rows.append(cells if len(cells) == column_count else _resize_row(cells, column_count))
    except csv.Error as error:
        raise ValueError(
            f"row {first_row_number + len(rows)}: {error}; check its quotes and separators"
        ) from None
    return rows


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
