"""Comparing two outputs of the same inputs, column by column. See journal/replay.md."""

import math
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from statistics import median_low
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from headrace.protocol.messages.outcome import ROW_COUNT_PATH
from headrace.table.replay.large_values import (
    MAX_FINITE_MAGNITUDE,
    FieldPath,
    FieldSummary,
    Summaries,
)
from headrace.table.writing.stored_files import remove_ownership

# The norm of the difference between two float columns, relative to their norm, up to which they
# are equal. Other hardware, other batch sizes and half precision stay below it.
FLOAT_TOLERANCE = 0.03
# The same for the median input. A small probability has the absolute error of its logit as its
# relative error, which in bfloat16 exceeds `FLOAT_TOLERANCE`.
_MEDIAN_TOLERANCE = 0.2
# Doubles of this magnitude are times or coordinates, and no results in half precision.
_MIN_LARGE_OFFSET = 2.0**24
# A new value this close to the current Unix time, in any unit, is the time of its job.
_MAX_JOB_AGE_S = 86_400
# The error of single precision, which is accepted whatever the spread.
_MIN_TOLERANCE = 2e-7


class Output(NamedTuple):
    """The number of rows of one input, and some or all of those rows."""

    row_count: int
    rows: pa.Table
    # Of the large values, which are null in `rows`.
    summaries: Summaries = {}  # noqa: RUF012


class _Distance(NamedTuple):
    """How far apart two arrays without nesting are."""

    # The values that are no finite floats and differ, and the lists of different lengths.
    unequal_count: int
    squared_error: float = 0.0
    squared_norm: float = 0.0
    # The finite floats of the first array.
    values: np.ndarray = np.zeros(0)
    is_job_time: bool = False


def compare_outputs(old: Mapping[str, Output], new: Mapping[str, Output]) -> dict[FieldPath, str]:
    """Describe the largest difference of each field that differs, in the inputs that both have."""
    differences: dict[FieldPath, str] = {}
    # With the id of each input.
    distances: dict[FieldPath, list[tuple[_Distance, str]]] = defaultdict(list)
    for input_id in filter(old.__contains__, new):
        (old_count, old_rows, _), (new_count, new_rows, _) = old[input_id], new[input_id]
        if old_count != new_count:
            text = f"input {input_id!r} has {new_count} rows, not {old_count}"
            differences[ROW_COUNT_PATH] = text
        if old_count and new_count:
            for path, distance in _measure_distances(*_align_rows(old_rows, new_rows), ()):
                distances[path].append((distance, input_id))
            for path, distance in _measure_summaries(old[input_id], new[input_id]):
                distances[path].append((distance, input_id))
    for path, items in distances.items():
        if description := _describe_distances(items):
            differences[path] = f"column {'.'.join(path)!r} {description}"
    for name in [path[0] for path in differences if len(path) == 1 and path != ROW_COUNT_PATH]:
        pairs = [(old[key], new[key]) for key in new if key in old]
        if not any(_has_values(output, name) for output, _ in pairs):
            differences[name,] = f"the column {name!r} is new"
        elif not any(_has_values(output, name) for _, output in pairs):
            differences[name,] = f"the column {name!r} is missing"
    return differences


def _has_values(output: Output, name: str) -> bool:
    if any(path[0] == name for _, path in output.summaries):
        return True
    return name in output.rows.column_names and output.rows[name].null_count < len(output.rows)


def _describe_distances(items: list[tuple[_Distance, str]]) -> str | None:
    largest, input_id = max(items, key=lambda item: (*item[0][:3], item[1]))
    if largest.unequal_count:
        return f"of input {input_id!r} differs in {largest.unequal_count} of its values"
    if not largest.squared_error:
        return None
    errors = [
        (math.sqrt(distance.squared_error / distance.squared_norm), input_id)
        for distance, input_id in items
        if distance.squared_norm
    ]
    # One input near zero has no meaningful relative error, and one with huge values must not hide
    # the others. So both the whole sample and its median input count, but no single input.
    squared_error, squared_norm = np.sum([distance[1:3] for distance, _ in items], axis=0)
    median_error = median_low(error for error, _ in errors)
    sample_error = math.sqrt(squared_error / squared_norm)
    if sample_error > FLOAT_TOLERANCE or median_error > _MEDIAN_TOLERANCE:
        relative_error, input_id = max(errors)
        return f"of input {input_id!r} differs by {relative_error:.0%}"
    if all(distance.is_job_time for distance, _ in items if distance.squared_error):
        return None
    values = np.concatenate([distance.values for distance, _ in items])
    if sample_error > max(FLOAT_TOLERANCE * _measure_relative_scale(values), _MIN_TOLERANCE):
        error = math.sqrt(largest.squared_error / len(largest.values))
        return f"of input {input_id!r} differs by {error:.3g}"
    return None


def _measure_relative_scale(values: np.ndarray) -> float:
    """Return the spread of doubles with a large offset relative to their norm, or else 1.

    3% of a Unix time is over a year. But a model's scores can also be close to each other, and
    then differ by more than their spread on other hardware.
    """
    with np.errstate(over="ignore"):
        offset = abs(values.mean())
        if offset < _MIN_LARGE_OFFSET or (values == values.astype(np.float32)).all():
            return 1.0
    return float(values.std() / np.hypot(offset, values.std()))


def _align_rows(old: pa.Table, new: pa.Table) -> tuple[pa.Array, pa.Array]:
    """Return the rows that both tables have, in the same order, as arrays of structs."""
    _, old_indexes, new_indexes = np.intersect1d(
        old["row_index"], new["row_index"], return_indices=True
    )
    return (
        old.take(old_indexes).to_struct_array().combine_chunks(),
        new.take(new_indexes).to_struct_array().combine_chunks(),
    )


def _measure_distances(
    old: pa.Array, new: pa.Array, path: tuple[str, ...]
) -> Iterator[tuple[tuple[str, ...], _Distance]]:
    """Yield the distances of two arrays of equal length. One may have a widened type."""
    yield path, _Distance(pc.not_equal(old.is_valid(), new.is_valid()).true_count)
    if old.null_count or new.null_count:
        is_valid = pc.and_(old.is_valid(), new.is_valid())
        old, new = old.filter(is_valid), new.filter(is_valid)
    types = old.type, new.type
    if not len(old):
        return
    if all(map(pa.types.is_struct, types)):
        old_fields, new_fields = (
            dict(zip(array.type.names, array.flatten(), strict=True)) for array in (old, new)
        )
        nulls = pa.nulls(len(old))
        for name in old_fields | new_fields:
            fields = old_fields.get(name, nulls), new_fields.get(name, nulls)
            yield from _measure_distances(*fields, (*path, name))
    elif all(map(pa.types.is_list, types)):
        if unequal_count := pc.not_equal(old.value_lengths(), new.value_lengths()).true_count:
            yield path, _Distance(unequal_count)
        else:
            yield from _measure_distances(old.flatten(), new.flatten(), path)
    elif any(map(pa.types.is_floating, types)) and all(map(_is_number, types)):
        yield path, _measure_float_distance(old, new)
    elif not old.equals(new):
        pairs = zip(old.to_pylist(), new.to_pylist(), strict=True)
        yield path, _Distance(sum(not _are_equal(*pair) for pair in pairs))


def _measure_summaries(old: Output, new: Output) -> Iterator[tuple[FieldPath, _Distance]]:
    for key in sorted(old.summaries.keys() | new.summaries.keys()):
        if all(key[0] in output.rows["row_index"].to_numpy() for output in (old, new)):
            yield key[1], _measure_summary_distance(old.summaries.get(key), new.summaries.get(key))


def _measure_summary_distance(old: FieldSummary | None, new: FieldSummary | None) -> _Distance:
    if old is None or new is None or (old.digest, len(old.sample)) != (new.digest, len(new.sample)):
        return _Distance(1)
    if (old.integer_digest and new.integer_digest) or not len(old.sample):
        return _Distance(int(old.integer_digest != new.integer_digest))
    sketched = _measure_float_distance(pa.array(old.sketch), pa.array(new.sketch))
    return _measure_float_distance(pa.array(old.sample), pa.array(new.sample))._replace(
        squared_error=sketched.squared_error, squared_norm=sketched.squared_norm
    )


def _are_equal(old: object, new: object) -> bool:
    if isinstance(old, bytes) and isinstance(new, bytes):
        old, new = old.decode("latin-1"), new.decode("latin-1")
    if isinstance(old, str) and isinstance(new, str):
        return remove_ownership(old) == remove_ownership(new)
    return old == new


def _is_number(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_floating(data_type) or pa.types.is_integer(data_type))


def _measure_float_distance(old: pa.Array, new: pa.Array) -> _Distance:
    values = np.array([old.to_numpy(), new.to_numpy()], np.float64)
    is_finite = (np.abs(values) < MAX_FINITE_MAGNITUDE).all(axis=0)
    finite, others = values[:, is_finite], values[:, ~is_finite]
    is_unequal = (others[0] != others[1]) & ~np.isnan(others).all(axis=0)
    return _Distance(
        unequal_count=int(is_unequal.sum()),
        squared_error=float(np.square(finite[0] - finite[1]).sum()),
        squared_norm=float(np.square(finite).sum(axis=1).max()),
        values=finite[0],
        is_job_time=any(
            (abs(finite[1] / unit - time.time()) < _MAX_JOB_AGE_S).all()
            for unit in (1, 1e3, 1e6, 1e9)
        ),
    )
