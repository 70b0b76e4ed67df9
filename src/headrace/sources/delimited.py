"""CSV and TSV as spreadsheets save them. Every value stays text."""

import csv
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import chain, islice
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyroaring import BitMap

from headrace.protocol.messages.source import ManifestSource
from headrace.sources.cell_shapes import ColumnShapes, find_cited_host, find_label
from headrace.sources.columns import check_column_names, find_key_columns, normalize_name
from headrace.units import MIB

# Tab is first so that it is chosen for a single column, whose values may hold the others.
DELIMITERS = "\t,;|"
HEADER_SEARCH_LINE_COUNT = 30
BATCH_ROW_COUNT = 4096
BATCH_CHARACTER_COUNT = 8 * MIB
MAX_LINE_LENGTH = 16 * MIB
# More lines with several values, directly above the header, may be a table of another file.
_MAX_ADJACENT_TITLE_COUNT = 2
# So may more lines of any width, anywhere above it. Comments and labeled values do not count.
_MAX_TITLE_COUNT = 5
# "#12" and "#cat" may be ids.
_COMMENT_PATTERN = re.compile(r'[\ufeff"\s]*#([#\s]|[^\W\d][\w .-]*(=|: ))')
# Each batch compiles it, which takes milliseconds with a class of all letters.
_NAME_PATTERN = r"^[^./0-9]+$"
_URI_PATTERN = re.compile(r"(\w+:/|\.{0,2})/\S+")

# The limit is global. Its default of 128 KiB is less than a transcript.
csv.field_size_limit(max(csv.field_size_limit(), MAX_LINE_LENGTH))

Cells = TypeVar("Cells", bound=Sequence[str])


class LiteralQuotesError(ValueError):
    """A tab-separated file cannot be read with quoting. Many programs write it without any."""


class AmbiguousHeaderError(ValueError):
    """Two lines could be the header, or the lines above it could be inputs."""


class Header(NamedTuple):
    line_index: int
    # More than 1 if a quoted name has a line break.
    line_count: int
    delimiter: str
    names: list[str]
    # Unlike `names`, this counts the empty cells at the end.
    cell_count: int


def remove_byte_order_mark(line: str) -> str:
    """Return the first `line` of a row without the mark that each of joined files may have."""
    return line.lstrip("\ufeff")


def find_header(lines: list[str], source: ManifestSource) -> Header:
    """Return the row of `lines` that names the id and URI columns, or raise ValueError."""
    rows = [
        row
        for line_index in range(len(lines))
        for delimiter in DELIMITERS
        if (row := _parse_candidate(lines, line_index, delimiter))
    ]
    header = _select_header(rows, source)
    rows_above = [row for row in rows if row.line_index < header.line_index and row.names]
    comment_indexes = {index for index, line in enumerate(lines) if _COMMENT_PATTERN.match(line)}
    if row := _find_data_row(rows_above, comment_indexes, header, source):
        raise AmbiguousHeaderError(
            f"row {header.line_index + 1} is a header, but row {row.line_index + 1} above it may "
            "belong to a table. Remove the rows above the header if they are titles, or start "
            "them with '# ', and pass files with different columns as separate manifests"
        )
    return header


def _find_data_row(
    rows_above: list[Header], comment_indexes: set[int], header: Header, source: ManifestSource
) -> Header | None:
    """Return one of the nonempty `rows_above` that cannot be skipped as a title."""
    key_names = _list_key_names(header, source)
    titles = [row for row in rows_above if row.line_index not in comment_indexes]
    rows_by_index = {row.line_index: row for row in titles if row.delimiter == header.delimiter}
    labels = {find_label(row.names) for row in rows_by_index.values()} - {None}
    if len(rows_by_index) - len(labels) > _MAX_TITLE_COUNT:
        return titles[0]
    if find_key_columns(header.names, source).uri:
        # The inputs of a table would share their host.
        hosts: set[str | None] = {None}
        for row in titles:
            if any(map(_URI_PATTERN.fullmatch, row.names)):
                if (host := find_cited_host(row.names)) in hosts:
                    return row
                hosts.add(host)
    for row in rows_above:
        has_key_name = not set(key_names).isdisjoint(map(normalize_name, row.names))
        if has_key_name and (row.delimiter == header.delimiter or len(row.names) > 1):
            for later_row in titles:
                if (
                    later_row.delimiter == row.delimiter
                    and later_row.line_index >= row.line_index + row.line_count
                    and len(later_row.names) <= len(row.names)
                ):
                    return later_row
    # An empty row separates a table from the titles above it, whatever their width.
    name_count, multi_value_count = _count_values(header), 0
    for index in sorted(set(range(header.line_index)) - comment_indexes, reverse=True):
        if not (row_above := rows_by_index.get(index)):
            break
        value_count = _count_values(row_above)
        multi_value_count += value_count >= min(name_count, 2)
        if value_count >= name_count > 1 or multi_value_count > _MAX_ADJACENT_TITLE_COUNT:
            return row_above
    return None


def _count_values(row: Header) -> int:
    return sum(map(bool, row.names))


def _list_key_names(header: Header, source: ManifestSource) -> list[str]:
    return [normalize_name(name) for name in find_key_columns(header.names, source) if name]


def _select_header(rows: list[Header], source: ManifestSource) -> Header:
    """Return the one of `rows` that names the key columns and is most likely the header.

    A title has fewer names than the header. So does a header with unnamed columns, compared with
    a row that has a key's name as a value.
    """
    key_indexes, messages = {}, []
    candidates = []
    for row in sorted(rows, key=lambda row: -_count_values(row)):
        try:
            keys = find_key_columns(row.names, source)
        except ValueError as error:
            messages.append(str(error))  # Its traceback would form a cycle with this frame.
        else:
            candidates.append(row)
            key_indexes[row.line_index, row.delimiter] = [row.names.index(k) for k in keys if k]
    if not candidates:
        raise ValueError(messages[0] if messages else "expected a header row")
    widest = candidates[0]
    delimiter, width = widest.delimiter, len(widest.names)
    rows_by_key = {(row.line_index, row.delimiter): row for row in rows}
    full_indexes = [
        row.line_index for row in rows if row.delimiter == delimiter and len(row.names) >= width
    ]
    later_rows = [
        row
        for row in rows
        if row.delimiter == delimiter and row.line_index > widest.line_index and row.names
    ]
    for row in sorted(row for row in candidates if row.line_index < widest.line_index):
        if row.delimiter == delimiter and row.cell_count >= width:
            if any(row.line_index <= index < widest.line_index for index in full_indexes):
                return row
            if key_indexes[row.line_index, delimiter] != key_indexes[widest.line_index, delimiter]:
                raise AmbiguousHeaderError(
                    f"row {row.line_index + 1} or row {widest.line_index + 1} could be the header; "
                    "remove the rows above the header, and give every column a name"
                )
        elif row.delimiter != delimiter:
            # `widest` may be a row of this header, with another delimiter within a value.
            data_row = rows_by_key.get((widest.line_index, row.delimiter))
            has_rows = any(later_row.cell_count == widest.cell_count for later_row in later_rows)
            is_data = data_row is not None and data_row.cell_count == row.cell_count
            if is_data and (len(row.names) > 1 or not has_rows):
                return row
    return widest


def _parse_candidate(lines: list[str], line_index: int, delimiter: str) -> Header | None:
    """Parse the row at `line_index`. If its quotes are invalid, it ends with that line."""
    with suppress(csv.Error):
        rows = _RowReader(iter(lines[line_index:]), delimiter, csv.QUOTE_MINIMAL, is_padded=True)
        cells = next(iter(rows))
        if not (delimiter == "\t" and _has_swallowed_row(cells, 2)):
            return Header(line_index, rows.line_count, delimiter, _trim_cells(cells), len(cells))
    with suppress(csv.Error):
        line = remove_byte_order_mark(lines[line_index])
        cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
        return Header(line_index, 1, delimiter, _trim_cells(cells), len(cells))
    return None


class _PaddingRemover:
    """Removes a byte-order mark before a row and, with `is_padded`, spaces after closing quotes.

    The caller clears `is_within_row` after each row.
    """

    def __init__(self, delimiter: str, *, is_padded: bool) -> None:
        self.is_within_row = False
        self._is_padded = is_padded
        self._field_pattern = re.compile(
            rf' *+("(?:[^"]++|"")*+"?)(?: ++(?=[{delimiter}\r\n]|\Z))?|([^{delimiter}]++)'
        )

    def remove_padding(self, line: str) -> str:
        # Only a quoted value continues on another line.
        is_quoted, self.is_within_row = self.is_within_row, True
        if not is_quoted and "\ufeff" in line:
            line = remove_byte_order_mark(line)
        if not self._is_padded or '" ' not in line:
            return line
        # The letter keeps the added quote from pairing with one at the start of the line.
        prefix = '"x' if is_quoted else ""
        return self._field_pattern.sub(r"\1\2", prefix + line)[len(prefix) :]


class _RowReader:
    """A strict `csv.reader`. With `is_padded`, spaces may follow a closing quote."""

    def __init__(
        self, lines: Iterator[str], delimiter: str, quoting: Any, *, is_padded: bool
    ) -> None:
        # With a method of this class, `_reader` would form a cycle that retains its buffers.
        self._remover = _PaddingRemover(delimiter, is_padded=is_padded)
        # Without `strict`, an unclosed quote silently swallows the rows after it.
        self._reader = csv.reader(
            map(self._remover.remove_padding, lines),
            delimiter=delimiter,
            quoting=quoting,
            skipinitialspace=True,
            strict=True,
        )

    @property
    def line_count(self) -> int:
        return self._reader.line_num

    def __iter__(self) -> Iterator[list[str]]:
        for cells in self._reader:
            self._remover.is_within_row = False
            yield cells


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
    is_quoting_optional = header.delimiter == "\t" and '"' not in head[header.line_index]
    reader = _RowReader(
        chain(head[header.line_index + header.line_count :], lines),
        header.delimiter,
        csv.QUOTE_MINIMAL if has_quoting else csv.QUOTE_NONE,
        is_padded=not is_quoting_optional,
    )
    first_row_number, key_names = header.line_index + 2, _list_key_names(header, source)
    name_patterns = (r"[\s_-]+".join(map(re.escape, name.split("_"))) for name in key_names)
    key_pattern = f"^(?:{'|'.join(name_patterns)})$"
    shapes, uri_name = None, find_key_columns(header.names, source).uri
    for rows in group_rows(_read_rows(reader, header, has_quoting and is_quoting_optional)):
        shapes = shapes or ColumnShapes(header.names, rows)
        cells = pc.utf8_trim_whitespace(pa.array(list(chain.from_iterable(rows)), pa.string()))
        cell_indices = np.arange(len(cells)).reshape(len(rows), -1)
        has_content = pc.binary_length(cells).to_numpy()[cell_indices].any(axis=1)
        # Files that were joined with `cat` repeat the header.
        has_key_name = pc.match_substring_regex(cells, key_pattern, ignore_case=True)
        for index in np.unique(pc.indices_nonzero(has_key_name).to_numpy() // len(header.names)):
            if _is_repeated_header(
                rows[index], first_row_number + int(index), header, key_names, shapes
            ):
                has_content[index] = False
        if uri_name:
            uri_index = header.names.index(uri_name)
            is_word = pc.match_substring_regex(
                cells.take(cell_indices[:, uri_index]), _NAME_PATTERN
            )
            for index in np.flatnonzero(np.asarray(is_word) & has_content).tolist():
                _check_renamed_header(
                    rows[index], first_row_number + index, header, uri_index, shapes
                )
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
    reader: Iterable[list[str]], header: Header, is_quoting_optional: bool
) -> Iterator[list[str]]:
    """Yield rows that have as many cells as `header`."""
    column_count, row_number, ambiguous_number = len(header.names), header.line_index + 2, 0
    try:
        for cells in reader:
            if is_quoting_optional and _has_swallowed_row(cells, column_count):
                ambiguous_number = ambiguous_number or row_number
            if len(cells) != column_count:
                cells = _resize_row(cells, column_count)
            yield cells
            row_number += 1
    except csv.Error as error:
        error_type = LiteralQuotesError if is_quoting_optional else ValueError
        raise error_type(f"row {row_number}: {error}; check its quotes and separators") from None
    if ambiguous_number:  # Only an error rules out that the quotes enclose values.
        raise ValueError(
            f"row {ambiguous_number}: a quoted value holds what looks like another row. If quotes "
            "enclose values, put the header's names in quotes too; otherwise save the file as CSV"
        )


def _is_repeated_header(
    cells: list[str], row_number: int, header: Header, key_names: list[str], shapes: ColumnShapes
) -> bool:
    """Raise ValueError for what may be a header with other columns.

    A single name is a value if it is in another column, as the language code "id" is, or if the
    row has no other word and differs from the header in the name's spelling or in its empty
    cells, unless the other values of the columns show otherwise.
    """
    expected_names, names = (list(map(normalize_name, row)) for row in (header.names, cells))
    all_names = set(filter(None, expected_names))
    common_names = all_names.intersection(names)
    if names == expected_names:
        return len(common_names) > 1
    if len(common_names) > 1:
        is_header = (
            any(names[expected_names.index(name)] in all_names for name in key_names)
            or 2 * len(common_names) > len(all_names)
            or common_names == set(key_names)
        )
    else:
        key_indexes = [expected_names.index(name) for name in key_names]
        if sum(any(map(str.isalpha, name)) for name in names) > 1:
            has_key_name = any(names[index] == expected_names[index] for index in key_indexes)
        else:  # Columns can be named by years, and pandas numbers those without a name.
            has_key_name = list(map(bool, names)) == list(map(bool, expected_names)) and any(
                cells[index].strip() == header.names[index] for index in key_indexes
            )
        is_header = has_key_name and not shapes.is_row(cells, key_indexes)
    if is_header or shapes.is_header(cells, row_number - header.line_index - 2):
        raise _build_header_error(row_number, header)
    return False


def _check_renamed_header(
    cells: list[str], row_number: int, header: Header, uri_index: int, shapes: ColumnShapes
) -> None:
    """Raise ValueError for distinct words, one of them in a column of paths or URLs."""
    row_index = row_number - header.line_index - 2
    if shapes.is_wordless(uri_index, row_index) and shapes.is_header(cells, row_index):
        names = list(filter(None, map(normalize_name, cells)))
        if len(set(names)) == len(names):  # A row may repeat a word such as "NA".
            raise _build_header_error(row_number, header)


def _build_header_error(row_number: int, header: Header) -> ValueError:
    return ValueError(
        f"row {row_number} is a header with other columns or another order than row "
        f"{header.line_index + 1}; pass files with different columns as separate manifests. "
        "If the row is an input, save the file as Parquet or JSON Lines"
    )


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
