"""The conversion of index entries to rows of numbers, which can be sorted and searched.

An input is identified by a 128-bit hash of its id: `key`, by which rows are sorted, and `check`.
A data file is identified by a 64-bit hash of its path.
"""

from collections.abc import Iterable, Iterator, Set
from itertools import compress
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from headrace.digests import SECOND_INCREMENT, Digests, hash_strings
from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.table.commit.records import IndexEntry, Outcome

INPUT_SCHEMA = pa.schema(
    pa.field(name, arrow_type, nullable=False)
    for name, arrow_type in {
        "key": pa.uint64(),
        "check": pa.uint64(),
        "version": pa.uint64(),
        # An `Outcome`, or 0 in a row that only names a file.
        "outcome": pa.int8(),
        "revision": pa.int32(),
        # Whether the commit has removed the input from the files that earlier rows name.
        "replaces_files": pa.bool_(),
        "file_key": pa.uint64(),
        # The rows of the input in that file.
        "row_count": pa.uint32(),
    }.items()
)
# A row says that a file was added or removed. `successor_key` is the copy of a removed file, or 0.
FILE_SCHEMA = pa.schema({"key": pa.uint64(), "is_added": pa.bool_(), "successor_key": pa.uint64()})

_BATCH_ROW_COUNT = 1 << 16


class IndexRows(NamedTuple):
    """Rows with INPUT_SCHEMA and FILE_SCHEMA. Those with equal keys are in commit order."""

    inputs: pa.Table = INPUT_SCHEMA.empty_table()
    files: pa.Table = FILE_SCHEMA.empty_table()


def hash_ids(input_ids: pa.Array) -> tuple[Digests, Digests]:
    """Return the `key` and the `check` of each id."""
    return hash_strings(input_ids), hash_strings(input_ids, SECOND_INCREMENT)


def hash_paths(paths: list[str]) -> Digests:
    """Return the key of each file, and 0 for an empty path."""
    keys = hash_strings(pa.array(paths, pa.large_string()))
    keys[~np.fromiter(map(bool, paths), bool, len(paths))] = 0
    return keys


def convert_entries(
    entries: Iterable[IndexEntry], selected_ids: Set[str] | None = None
) -> Iterator[IndexRows]:
    """Yield the rows of `entries`, in batches that amortize the cost of each numpy call.

    With `selected_ids`, the rows of other inputs may be omitted.
    """
    batch = _Batch()
    for entry in entries:
        batch.add_entry(entry, selected_ids)
        if batch.row_count >= _BATCH_ROW_COUNT:
            yield batch.build_rows()
            batch = _Batch()
    yield batch.build_rows()


class _Span(NamedTuple):
    """Consecutive input rows with common values."""

    row_count: int
    outcome: int = 0
    revision: int = 0
    replaces_files: bool = False
    path: str = ""


class _Batch:
    def __init__(self) -> None:
        self._input_ids: list[str] = []
        self._packed_versions = bytearray()
        self._spans = [_Span(0)]
        self._row_counts: list[int] = []
        self._paths: list[str] = []
        # None for a file that was added.
        self._successor_paths: list[str | None] = []

    @property
    def row_count(self) -> int:
        return len(self._input_ids) + len(self._paths)

    def add_entry(self, entry: IndexEntry, selected_ids: Set[str] | None) -> None:
        first_path, *other_paths = entry.row_counts or [""]
        self._paths += [*entry.removed_paths, *entry.row_counts]
        self._successor_paths += [first_path if entry.is_copy else ""] * len(entry.removed_paths)
        self._successor_paths += [None] * len(entry.row_counts)
        if entry.is_copy:
            return
        input_ids = unpack_input_ids(entry.packed_input_ids)
        if selected_ids is not None and selected_ids.isdisjoint(input_ids):
            return
        row_counts = entry.row_counts.get(first_path) or [0] * len(input_ids)
        replaces_files = entry.outcome == Outcome.OUTPUT and bool(first_path)
        span = _Span(len(input_ids), entry.outcome or 0, entry.revision, replaces_files, first_path)
        self._add_span(span, input_ids, row_counts, entry.packed_versions)
        for path in other_paths:
            file_ids = list(compress(input_ids, entry.row_counts[path]))
            row_counts = list(filter(None, entry.row_counts[path]))
            self._add_span(_Span(len(file_ids), path=path), file_ids, row_counts, b"")

    def build_rows(self) -> IndexRows:
        lengths, *values, paths = zip(*self._spans, strict=True)
        input_columns = [
            *hash_ids(pa.array(self._input_ids, pa.large_string())),
            np.frombuffer(self._packed_versions, "<u8"),
            *(np.repeat(column, lengths) for column in values),
            hash_paths(list(paths)).repeat(lengths),
            np.array(self._row_counts, np.uint32),
        ]
        file_columns = [
            hash_paths(self._paths),
            [path is None for path in self._successor_paths],
            hash_paths([path or "" for path in self._successor_paths]),
        ]
        return IndexRows(
            pa.table(input_columns, schema=INPUT_SCHEMA), pa.table(file_columns, schema=FILE_SCHEMA)
        )

    def _add_span(
        self, span: _Span, input_ids: list[str], row_counts: list[int], packed_versions: bytes
    ) -> None:
        self._spans.append(span)
        self._input_ids += input_ids
        self._row_counts += row_counts
        self._packed_versions += packed_versions or bytes(8 * len(input_ids))
