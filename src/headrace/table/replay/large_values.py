"""Replaces each large value of a compared row by a summary of a fixed size."""

import hashlib
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from headrace.table.writing.stored_files import remove_ownership

# In numbers, list elements and bytes of text, so that a widened type does not change it.
MAX_VALUE_SIZE = 2**20
# Beyond this magnitude, squares overflow. Such values, like NaN, must be equal.
MAX_FINITE_MAGNITUDE = 1e100
_SKETCH_LENGTH = 2**16

# The name of a column, followed by the names of nested fields.
FieldPath = tuple[str, ...]


class FieldSummary(NamedTuple):
    # Of all but the finite numbers.
    digest: bytes
    # Empty unless the field has integers, which a later schema may widen to floats.
    integer_digest: bytes
    # Evenly spaced numbers.
    sample: np.ndarray
    # Sums of all numbers with random signs. They keep norms and distances, scaled to `sample`.
    sketch: np.ndarray


# By `row_index` and path.
Summaries = dict[tuple[int, FieldPath], FieldSummary]


def extract_large_values(rows: pa.Table) -> tuple[pa.Table, Summaries]:
    """Return `rows` with nulls in place of its large values, and the summaries of those."""
    summaries = Summaries()
    for index, field in enumerate(rows.schema):
        column = rows.column(index)
        if (
            not _can_be_large(field.type)
            or sum(map(_measure_size, column.chunks)) <= MAX_VALUE_SIZE
        ):
            continue
        values = [chunk.slice(i, 1) for chunk in column.chunks for i in range(len(chunk))]
        previous_count = len(summaries)
        for offset, value in enumerate(values):
            if _measure_size(value) > MAX_VALUE_SIZE:
                row_index, values[offset] = (
                    rows["row_index"][offset].as_py(),
                    pa.nulls(1, field.type),
                )
                for path, summary in _summarize_fields(value, (field.name,), hashlib.sha256()):
                    summaries[row_index, path] = summary
        if len(summaries) > previous_count:
            rows = rows.set_column(index, field.with_nullable(True), pa.concat_arrays(values))
    return rows, summaries


def _can_be_large(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_nested(data_type) or _is_text(data_type))


def _is_text(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_string(data_type) or pa.types.is_binary(data_type))


def _measure_size(array: pa.Array) -> int:
    if pa.types.is_struct(array.type):
        return sum(map(_measure_size, array.flatten()))
    if pa.types.is_list(array.type):
        return len(array) + _measure_size(array.flatten())
    text_bytes = pc.sum(pc.binary_length(array)).as_py() if _is_text(array.type) else 0
    return len(array) - int(array.null_count) + (text_bytes or 0)


def _summarize_fields(
    array: pa.Array, path: FieldPath, digest: "hashlib._Hash"
) -> Iterator[tuple[FieldPath, FieldSummary]]:
    """A field without values is omitted, because a later schema may have added it."""
    if array.null_count == len(array):
        return
    digest.update(str(len(array)).encode())
    if array.null_count:
        digest.update(np.packbits(np.asarray(array.is_valid())).data)
        array = array.drop_null()
    sample, sketch, integer_digest = np.zeros(0), np.zeros(0), hashlib.sha256()
    if pa.types.is_list(array.type):
        digest.update(array.value_lengths().to_numpy())
        if (elements := array.flatten()).null_count < len(elements):
            yield from _summarize_fields(elements, path, digest)
            return
    elif pa.types.is_struct(array.type):
        for name, child in zip(array.type.names, array.flatten(), strict=True):
            yield from _summarize_fields(child, (*path, name), hashlib.sha256())
    elif pa.types.is_floating(array.type):
        sample, sketch = _summarize_numbers(array.to_numpy(), digest)
    elif pa.types.is_integer(array.type):
        sample, sketch = _summarize_numbers(array.to_numpy(), digest)
        _hash_values(array, integer_digest)
    else:
        _hash_values(array, digest)
    integers = integer_digest.digest() if pa.types.is_integer(array.type) else b""
    yield path, FieldSummary(digest.digest(), integers, sample, sketch)


def _hash_values(array: pa.Array, digest: "hashlib._Hash") -> None:
    for start in range(0, len(array), _SKETCH_LENGTH):
        values = array.slice(start, _SKETCH_LENGTH)
        if pa.types.is_integer(array.type) or pa.types.is_boolean(array.type):
            digest.update(np.asarray(values).astype(np.int64).data)
            continue
        for value in values.to_pylist():
            text = remove_ownership(
                value.decode("latin-1") if isinstance(value, bytes) else str(value)
            )
            digest.update(f"{len(text)}:".encode())
            digest.update(text.encode())


def _summarize_numbers(
    numbers: np.ndarray, digest: "hashlib._Hash"
) -> tuple[np.ndarray, np.ndarray]:
    sketch, generator = np.zeros(_SKETCH_LENGTH), np.random.default_rng(0)
    for start in range(0, len(numbers), _SKETCH_LENGTH):
        values = numbers[start : start + _SKETCH_LENGTH].astype(np.float64)
        indexes = np.flatnonzero(~(np.abs(values) < MAX_FINITE_MAGNITUDE))
        digest.update((start + indexes).data)
        digest.update(np.where(np.isnan(values[indexes]), 0.0, values[indexes]).data)
        values[indexes] = 0.0
        sketch[: len(values)] += values * generator.choice((-1.0, 1.0), len(values))
    sample = numbers[:: math.ceil(len(numbers) / _SKETCH_LENGTH)].astype(np.float64)
    return sample, sketch[: len(numbers)] * math.sqrt(len(sample) / len(numbers))
