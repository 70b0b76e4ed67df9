"""Evidence on whether a line of a CSV file is a header, a title or a row, from its characters."""

import re
from collections.abc import Sequence
from functools import cached_property
from pathlib import PurePosixPath
from typing import NamedTuple

_WORDS = r"[^\W\d_]+(?:[ _][^\W\d_]+)*"
_WORDS_PATTERN = re.compile(_WORDS)
_LABEL_PATTERN = re.compile(rf"({_WORDS}):(?: |$)")
_PAGE_URL_PATTERN = re.compile(r"https?://([^/\s]+)(/[^\s?]*)?")
_DOCUMENT_SUFFIXES = ("", ".html", ".htm", ".csv", ".tsv")


class _Shape(NamedTuple):
    is_words: bool
    has_digit: bool
    is_capitalized: bool
    has_lowercase: bool


class ColumnShapes:
    """The kinds of text in each column of `rows`, the first of a table whose header is `names`."""

    def __init__(self, names: Sequence[str], rows: Sequence[Sequence[str]]) -> None:
        self._names = names
        self._rows = rows

    def is_row(self, cells: Sequence[str], key_indexes: Sequence[int]) -> bool:
        """Return whether each of `cells` resembles values of its column, and one not its name.

        Some keys of any kind look like a name, so most must resemble that of `cells`. Unless a
        number shows that it is no header, they must also have its length, as codes do.

        Args:
            key_indexes: A row with the same value as `cells` in such a column is not compared.
        """
        rows = [
            row
            for row in self._rows
            if all(row[index].strip() != cells[index].strip() for index in key_indexes)
        ]
        shapes = {index: _get_shape(cell) for index, cell in enumerate(cells) if cell.strip()}
        has_number = any(not any(map(str.isalpha, cells[index])) for index in shapes)

        def has_similar_keys(row: Sequence[str]) -> bool:
            return all(
                _get_shape(row[index]) == _get_shape(cells[index])
                and (has_number or len(row[index].strip()) == len(cells[index].strip()))
                for index in key_indexes
            )

        return (
            2 * sum(map(has_similar_keys, rows)) > len(rows)
            and not all(_resembles_name(cells[index], self._names[index]) for index in shapes)
            and all(any(_get_shape(row[i]) == shape for row in rows) for i, shape in shapes.items())
        )

    def is_header(self, cells: Sequence[str], row_index: int) -> bool:
        """Return whether `cells` are all words, in two columns where no earlier row has one."""
        indexes = [index for index, cell in enumerate(cells) if cell.strip()]
        if not all(_WORDS_PATTERN.fullmatch(cells[index].strip()) for index in indexes):
            return False
        return sum(self.is_wordless(index, row_index) for index in indexes) > 1

    def is_wordless(self, column_index: int, row_index: int) -> bool:
        """Return whether the column has values before `row_index`, but none of only words."""
        return min(row_index, len(self._rows)) in self._wordless_ranges[column_index]

    @cached_property
    def _wordless_ranges(self) -> list[range]:
        """For each column, the indexes of the rows that follow values, but none of only words."""
        ranges = []
        for column in zip(*self._rows, strict=True):
            values = [(index, text) for index, cell in enumerate(column) if (text := cell.strip())]
            word_indexes = (index for index, text in values if _WORDS_PATTERN.fullmatch(text))
            start = values[0][0] if values else len(column)
            ranges.append(range(start + 1, next(word_indexes, len(column)) + 1))
        return ranges


def find_label(cells: Sequence[str]) -> str | None:
    """Return "Account" for a title such as "Account: 12"."""
    match = _LABEL_PATTERN.match(cells[0])
    return match[1] if match else None


def find_cited_host(cells: Sequence[str]) -> str | None:
    """Return the host in a title such as "Source,https://example.com/about", which is no input."""
    label, *values = filter(None, cells)
    match = _PAGE_URL_PATTERN.fullmatch(values[0]) if len(values) == 1 else None
    if not (match and label[0].isupper() and _WORDS_PATTERN.fullmatch(label.removesuffix(":"))):
        return None
    return match[1] if PurePosixPath(match[2] or "").suffix in _DOCUMENT_SUFFIXES else None


def _resembles_name(cell: str, name: str) -> bool:
    """Names without a letter, such as years or indexes, also have about one length."""
    has_letter = any(map(str.isalpha, name))
    return _get_shape(cell) == _get_shape(name) and (has_letter or len(cell.strip()) == len(name))


def _get_shape(cell: str) -> _Shape:
    text = cell.strip()
    is_words = bool(_WORDS_PATTERN.fullmatch(text))
    return _Shape(is_words, any(map(str.isdigit, text)), text[:1].isupper(), text != text.upper())
