"""Stage output records: their size, their division into row groups, and their columns."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import chain, groupby, repeat
from sys import getsizeof
from typing import Any, Protocol, TypeVar

import numpy as np
import pyarrow as pa

from headrace.batch.columns import Columns, Record, count_rows
from headrace.batch.foreign import convert_array, is_tensor
from headrace.table.schema.column_types import ColumnTypeError, sort_field_names
from headrace.table.schema.table_schema import ENGINE_COLUMNS, Schema
from headrace.table.writing.conversion import build_arrow_type, parse_sequences
from headrace.units import GIB, format_size

# Readers limit the nesting of a schema, and a Parquet page has a 32-bit size.
MAX_NESTING_DEPTH = 16
MAX_VALUE_BYTES = GIB

_OBJECT_BYTES = 40
_CONTAINER_BYTES = 200
_FIXED_SIZE_CLASSES = frozenset({int, float, bool, type(None)})


class _HasSize(Protocol):
    size_bytes: int


_Sized = TypeVar("_Sized", bound=_HasSize)


@dataclass(slots=True)
class Chunk:
    """Consecutive rows. `size_bytes` estimates the larger of their heap and their file size."""

    records: list[Record]
    row_count: int
    size_bytes: int


def _measure_records(records: list[Record], input_id: str) -> Chunk:
    row_count = size_bytes = 0
    for record in records:
        record_row_count = count_rows(record)
        if not record_row_count:
            return _measure_records(list(filter(count_rows, records)), input_id)
        row_count += record_row_count
        size_bytes += _CONTAINER_BYTES
        for name, value in record.items():
            if type(value) in _FIXED_SIZE_CLASSES:
                size_bytes += _OBJECT_BYTES
                continue
            value_bytes = _measure_value(value, name, 0)
            if value_bytes > MAX_VALUE_BYTES and record_row_count == 1:
                raise ColumnTypeError(
                    name,
                    f"has a value of {format_size(value_bytes)}, which exceeds the limit of "
                    f"{format_size(MAX_VALUE_BYTES)}; yield it as several rows",
                )
            size_bytes += value_bytes
    return Chunk(records, row_count, size_bytes + row_count * (len(input_id) + _OBJECT_BYTES))


def _measure_value(value: Any, column: str, depth: int) -> int:
    children: Any
    if type(value) in _FIXED_SIZE_CLASSES:
        return _OBJECT_BYTES
    if type(value) is not np.ndarray and is_tensor(value):
        value = convert_array(value)
    if isinstance(value, np.ndarray):
        if not value.dtype.hasobject and depth + value.ndim <= MAX_NESTING_DEPTH:
            # The narrowest Parquet number has four bytes.
            return _CONTAINER_BYTES + (value.nbytes if value.itemsize > 4 else 4 * value.size)
        children = value.ravel().tolist()
        depth += max(value.ndim - 1, 0)
    elif isinstance(value, (list, tuple)):
        children = value
    elif isinstance(value, dict):
        children = value.values()
    else:
        return value.nbytes if isinstance(value, memoryview) else getsizeof(value)
    if depth >= MAX_NESTING_DEPTH:
        raise ColumnTypeError(column, f"is nested more than {MAX_NESTING_DEPTH} levels deep")
    if _FIXED_SIZE_CLASSES.issuperset(map(type, children)):
        return _CONTAINER_BYTES + _OBJECT_BYTES * len(children)
    return _CONTAINER_BYTES + sum([_measure_value(child, column, depth + 1) for child in children])


def split_records(records: list[Record], input_id: str, limit_bytes: int) -> list[Chunk]:
    """Bisect `records` into chunks that are one row or within `limit_bytes`. None is empty.

    Raises:
        ColumnTypeError: A value exceeds MAX_VALUE_BYTES or MAX_NESTING_DEPTH.
    """
    chunk = _measure_records(records, input_id)
    if chunk.size_bytes <= limit_bytes or chunk.row_count <= 1:
        return [chunk] if chunk.row_count else []
    chunks = []
    records = chunk.records
    middle = (len(records) if len(records) > 1 else chunk.row_count) // 2
    for half in (slice(middle), slice(middle, None)):
        if len(records) > 1:
            part = records[half]
        else:
            part = [Columns({name: array[half] for name, array in records[0].items()})]
        chunks += split_records(part, input_id, limit_bytes)
    return chunks


def split_rows(chunk: Chunk) -> list[Chunk]:
    """Return one chunk for each row of `chunk`, whose only record is `Columns`."""
    columns, row_bytes = Columns(*chunk.records), chunk.size_bytes // chunk.row_count
    return [Chunk([columns.slice_rows(i, i + 1)], 1, row_bytes) for i in range(chunk.row_count)]


def join_chunks(chunks: Iterable[Chunk]) -> Chunk:
    """Concatenate `chunks`."""
    records: list[Record] = []
    row_count = size_bytes = 0
    for chunk in chunks:
        records += chunk.records
        row_count += chunk.row_count
        size_bytes += chunk.size_bytes
    return Chunk(records, row_count, size_bytes)


def coalesce_chunks(chunks: Iterable[Chunk], limit_bytes: int) -> Iterator[Chunk]:
    """Join consecutive `chunks` while the result stays within `limit_bytes`."""
    return map(join_chunks, group_chunks(chunks, limit_bytes))


def group_chunks(chunks: Iterable[_Sized], limit_bytes: int) -> Iterator[list[_Sized]]:
    """Yield runs of consecutive `chunks` that are one chunk or within `limit_bytes`."""
    group: list[_Sized] = []
    size_bytes = 0
    for chunk in chunks:
        if group and size_bytes + chunk.size_bytes > limit_bytes:
            yield group
            group, size_bytes = [], 0
        group.append(chunk)
        size_bytes += chunk.size_bytes
    if group:
        yield group


class ParsedChunk:
    """The validated columns of a chunk that has rows. Construction raises ColumnTypeError."""

    def __init__(self, chunk: Chunk) -> None:
        self._row_count = chunk.row_count
        records = chunk.records
        names = sort_field_names(set(ENGINE_COLUMNS).union(*records), "")
        names = [name for name in names if name not in ENGINE_COLUMNS]
        runs = [_gather_columns(list(run), names) for _, run in groupby(records, type)]
        self._columns = {
            name: parse_sequences(list(chain.from_iterable(parts)), name)
            for name, *parts in zip(names, *runs, strict=True)
        }
        self.schema = Schema({name: column.type for name, column in self._columns.items()})

    def build_arrays(self, schema: Schema) -> dict[str, pa.Array]:
        """Return the stored columns of `schema`, which is an extension of `self.schema`."""
        return {
            name: self._columns[name].build_array(column_type)
            if name in self._columns
            else pa.nulls(self._row_count, build_arrow_type(column_type))
            for name, column_type in schema.list_stored_columns().items()
        }


def _gather_columns(records: list[Any], names: list[str]) -> Iterable[Iterable[Any]]:
    """Return, for each of `names`, the sequences that form its column. `records` have one class.

    Each record is read in one pass, which keeps one with thousands of columns in the CPU cache.
    """
    if not isinstance(records[0], Columns):
        return zip(zip(*[list(map(row.get, names)) for row in records], strict=True))
    rows = [list(map(record.get, names, repeat([None] * record.row_count))) for record in records]
    return zip(*rows, strict=True)
