"""Checking that a map_batches stage keeps the order of its rows, by the columns that it returns."""

import itertools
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
# The name of a result column, and that of the input column of which it may be a copy.
_Pair = tuple[str, str]


class RowOrderError(StageContractError):
    """A stage returned its rows in another order. No input is at fault."""


class RowOrderChecker:
    """Compares each result column with the input column of that name, until their values differ.

    A text column with a new name is compared with every text column of the input, and a numeric
    one with the column that has the same values.
    """

    def __init__(self, stage_name: str) -> None:
        self._stage_name = stage_name
        # The pairs whose result column has had a value that the input column did not have.
        self._unrelated_pairs: set[_Pair] = set()
        # For each other pair, the values that any call has returned in another row.
        self._moved_keys: dict[_Pair, set[Hashable]] = defaultdict(set)
        # The numeric columns with a new name whose values have matched no input column.
        self._computed_names: set[str] = set()

    def align_result(self, result: Columns, samples: Samples) -> Columns:
        """Return `result` in the order of the batch that `samples` were taken from.

        Raises:
            RowOrderError: The rows are reordered, and "input_id" does not identify each of them.
        """
        if "input_id" in result and "input_id" in samples:
            result = self._join_on_input_id(result, samples["input_id"])
        for name, source in self._list_pairs(result, samples):
            if not is_copy(_sample_elements(result[name]), samples[source]):
                self._check_column((name, source), result[name], samples[source])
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

    def _check_column(self, pair: _Pair, column: np.ndarray, sample: np.ndarray) -> None:
        expected, actual = compute_keys(_round_like(sample, column)), compute_keys(column)
        if expected == actual:
            return
        if Counter(expected) != Counter(actual):
            self._unrelated_pairs.add(pair)
            return
        moved_keys = self._moved_keys[pair]
        moved_keys.update(old for old, new in zip(expected, actual, strict=True) if old != new)
        is_negation = len(set(zip(expected, actual, strict=True))) == len(set(expected)) == 2
        # A sort moves most rows of a column that has few distinct values.
        moved_count = sum(old != new for old, new in zip(expected, actual, strict=True))
        is_shuffled = not is_negation and moved_count >= max(_MIN_MOVED_VALUES, len(actual) / 2)
        if pair[1] == "input_id" or is_shuffled or len(moved_keys) >= _MIN_MOVED_VALUES:
            raise self._build_error(pair[0])

    def _list_pairs(self, result: Columns, samples: Samples) -> list[_Pair]:
        pairs = [(name, name) for name in result if name in samples]
        if new_names := [name for name in result if name not in samples and _is_text(result[name])]:
            sources = [name for name, sample in samples.items() if _is_text(sample)]
            pairs += itertools.product(new_names, sources)
        pairs += self._match_renamed_numbers(result, samples)
        pairs = [pair for pair in pairs if pair not in self._unrelated_pairs]
        # Two input columns, such as a width and a height, can be permutations of each other.
        renamed_names = {
            name
            for name in {name for name, _ in pairs} - samples.keys()
            if any(_is_equal(result[name], sample) for sample in samples.values())
        }
        return [pair for pair in pairs if pair[0] not in renamed_names]

    def _match_renamed_numbers(self, result: Columns, samples: Samples) -> list[_Pair]:
        new_names = result.keys() - samples.keys() - self._computed_names
        if not (names := [name for name in new_names if _is_number(result[name])]):
            return []
        sources = {_sort_values(c): name for name, c in samples.items() if _is_number(c)}
        matches = {name: sources.get(_sort_values(result[name])) for name in names}
        self._computed_names.update(name for name in names if matches[name] is None)
        # A rank starts at 0 or 1, and is a permutation of an index without being its copy.
        return [
            (name, source)
            for name, source in matches.items()
            if source and result[name].min() not in (0, 1)
        ]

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


def _is_equal(column: np.ndarray, sample: np.ndarray) -> bool:
    is_comparable = _is_text(sample) or _is_number(sample)
    return is_comparable and compute_keys(column) == compute_keys(_round_like(sample, column))


def _is_text(column: np.ndarray) -> bool:
    return column.ndim == 1 and isinstance(column[0], str)


def _is_number(column: np.ndarray) -> bool:
    return column.ndim == 1 and column.dtype.kind in "iuf"


def _sort_values(column: np.ndarray) -> bytes:
    return np.sort(column).astype(np.float64).tobytes()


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
