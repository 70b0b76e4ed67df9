"""Checking that a map_batches stage keeps the order of its rows, by the columns that it returns."""

import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np

from headrace.batch.columns import Columns
from headrace.errors import StageContractError

# Larger values are compared by this many evenly spaced elements.
_MAX_COMPARED_ELEMENTS = 256
# A computation such as `1 - label` can exchange a few distinct values by chance, but not this many.
_MIN_MOVED_VALUES = 6

Keys = list[Hashable]
Samples = dict[str, np.ndarray]


class RowOrderError(StageContractError):
    """A stage returned its rows in another order. No input is at fault."""


class RowOrderChecker:
    """Compares each result column with the input column of that name, until their values differ."""

    def __init__(self, stage_name: str) -> None:
        self._stage_name = stage_name
        # The result columns that have had a value that the input column did not have.
        self._computed_names: set[str] = set()
        # For each other column, the values that any call has returned in another row.
        self._moved_keys: dict[str, set[Hashable]] = defaultdict(set)

    def align_result(self, result: Columns, samples: Samples) -> Columns:
        """Return `result` in the order of the batch that `samples` were taken from.

        Raises:
            RowOrderError: The rows are reordered, and "input_id" does not identify each of them.
        """
        if "input_id" in result and "input_id" in samples:
            result = self._join_on_input_id(result, samples["input_id"])
        for name in result:
            is_compared = name in samples and name not in self._computed_names
            if is_compared and not is_copy(_sample_elements(result[name]), samples[name]):
                self._check_column(name, result[name], samples[name])
        return result

    def _join_on_input_id(self, result: Columns, input_ids: np.ndarray) -> Columns:
        if is_copy(result["input_id"], input_ids):
            return result
        expected, actual = compute_keys(input_ids), compute_keys(result["input_id"])
        if expected == actual or not set(actual) <= set(expected):
            return result
        indexes = {input_id: index for index, input_id in enumerate(actual)}
        if len(indexes) < len(expected):
            raise self._build_error("input_id")
        order = [indexes[input_id] for input_id in expected]
        return Columns({name: column[order] for name, column in result.items()})

    def _check_column(self, name: str, column: np.ndarray, sample: np.ndarray) -> None:
        expected, actual = compute_keys(_round_like(sample, column)), compute_keys(column)
        if expected == actual:
            return
        if Counter(expected) != Counter(actual):
            self._computed_names.add(name)
            return
        moved_keys = self._moved_keys[name]
        moved_keys.update(old for old, new in zip(expected, actual, strict=True) if old != new)
        is_negation = len(set(zip(expected, actual, strict=True))) == len(set(expected)) == 2
        # A sort moves most rows of a column that has few distinct values.
        moved_count = sum(old != new for old, new in zip(expected, actual, strict=True))
        is_shuffled = not is_negation and moved_count >= max(_MIN_MOVED_VALUES, len(actual) / 2)
        if name == "input_id" or is_shuffled or len(moved_keys) >= _MIN_MOVED_VALUES:
            raise self._build_error(name)

    def _build_error(self, name: str) -> RowOrderError:
        return RowOrderError(
            f"stage {self._stage_name!r} returned column {name!r} in another order than it "
            "received it; map_batches expects the same rows in the same order, unless each input "
            "has one row and input_id is returned. Undo a sort with np.argsort(order). If the "
            "column is computed, give it another name."
        )


def sample_columns(batch: Mapping[str, np.ndarray]) -> Samples:
    """Return a copy of `batch` with at most a few elements of each value."""
    return {name: _sample_elements(column).copy() for name, column in batch.items()}


def is_copy(actual: np.ndarray, expected: np.ndarray) -> bool:
    """Return whether the arrays have the same bytes, which for objects are their addresses."""
    return actual.dtype == expected.dtype and actual.tobytes() == expected.tobytes()


def _round_like(sample: np.ndarray, column: np.ndarray) -> np.ndarray:
    """Return `sample` as a stage that casts it to the float type of `column` would."""
    if sample.dtype.kind in "iuf" and column.dtype.kind == "f":
        with np.errstate(over="ignore"):
            return sample.astype(column.dtype)
    return sample


def _sample_elements(column: np.ndarray) -> np.ndarray:
    """Return `column` with few elements per row. Sampling the result again changes nothing."""
    element_count = math.prod(column.shape[1:])
    if element_count <= _MAX_COMPARED_ELEMENTS:
        return column
    indexes = (
        np.arange(_MAX_COMPARED_ELEMENTS) * (element_count - 1) // (_MAX_COMPARED_ELEMENTS - 1)
    )
    selection: Any = (slice(None), *np.unravel_index(indexes, column.shape[1:]))
    return np.asarray(column[selection])


def compute_keys(column: np.ndarray) -> Keys:
    """Return a key per row that a cast to another numeric type does not change."""
    if column.ndim > 1 and column.dtype.kind in "biuf":
        return [row.tobytes() for row in _sample_elements(column).astype(np.float64)]
    keys: Keys = _sample_elements(column).tolist()
    if column.ndim == 1 and column.dtype.kind in "biuU":
        return keys
    return [key if type(key) in (str, bytes) else _compute_object_key(key) for key in keys]


def _compute_object_key(value: object) -> Hashable:
    if isinstance(value, int | float):
        return value if value == value else None
    # The default `repr` has an address, so such a column counts as unrelated.
    return repr(value)
