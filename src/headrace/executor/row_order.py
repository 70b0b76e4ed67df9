"""Detecting a map_batches stage that reorders its rows, from the columns that it passes through."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Mapping
from typing import Any

import numpy as np

from headrace.batch.columns import Columns
from headrace.errors import StageOutputError

# Larger values are compared by this many evenly spaced elements.
_MAX_COMPARED_ELEMENTS = 256
# A stage that draws random labels copies a column by chance in one call, but not in this many.
_CONFIRMATION_COUNT = 8

Keys = list[Hashable]
Samples = dict[str, np.ndarray]


class RowOrderError(StageOutputError):
    """A stage reorders rows in a way that cannot be undone. No input is at fault."""


class RowOrderChecker:
    """Compares each result with its batch, for as long as a column may be passed through.

    The source of a result column is the input column of that name. For a new name, it is any text
    column, or a numeric one with the same values.
    """

    def __init__(self, stage_name: str) -> None:
        self._stage_name = stage_name
        # Pairs of a result column and an input column whose values it was seen not to copy.
        self._unrelated_pairs: set[tuple[str, str]] = set()
        # Pairs for which calls with one row have shown that it does copy them.
        self._confirmed_pairs: set[tuple[str, str]] = set()

    def restore_order(
        self, result: Columns, samples: Samples, call_with_row: Callable[[int], Columns]
    ) -> Columns:
        """Return `result` in the order of the batch that `samples` were taken from.

        Args:
            call_with_row: Returns the stage's output for one row of the batch alone.

        Raises:
            RowOrderError: The rows are reordered, and "input_id" does not say how.
        """
        pairs = self._list_pairs(result, samples)
        if all(_is_copy(_sample_elements(result[name]), samples[source]) for name, source in pairs):
            return result
        keys = {
            (name, source): (
                _compute_keys(_round_like(samples[source], result[name])),
                _compute_keys(result[name]),
            )
            for name, source in pairs
        }
        for pair, (expected, actual) in keys.items():
            if expected == actual or pair in self._confirmed_pairs:
                continue
            has_batch_ids = pair == ("input_id", "input_id") and set(actual) <= set(expected)
            if Counter(expected) != Counter(actual) and not has_batch_ids:
                self._unrelated_pairs.add(pair)
                continue
            # A transformation such as `1 - label` can look like a reordering.
            indexes = [index for index, key in enumerate(expected) if key != actual[index]]
            result = Columns({name: column.copy() for name, column in result.items()})
            is_passed = all(
                pair[0] in (row := call_with_row(index))
                and _compute_keys(row[pair[0]]) == [expected[index]]
                for index in itertools.islice(itertools.cycle(indexes), _CONFIRMATION_COUNT)
            )
            (self._confirmed_pairs if is_passed else self._unrelated_pairs).add(pair)
        columns = {pair: keys[pair] for pair in pairs if pair not in self._unrelated_pairs}
        if all(expected == actual for expected, actual in columns.values()):
            return result
        return self._follow_input_ids(result, columns)

    def _follow_input_ids(
        self, result: Columns, columns: dict[tuple[str, str], tuple[Keys, Keys]]
    ) -> Columns:
        """`columns` has the keys of each passed column before and after the call."""
        id_pair = next((pair for pair in columns if pair[1] == "input_id"), None)
        if id_pair and Counter(columns[id_pair][0]) != Counter(columns[id_pair][1]):
            raise self._build_error(id_pair[0])
        order = _match_keys(*columns[id_pair]) if id_pair else list(range(result.row_count))
        for (name, _), (expected, actual) in columns.items():
            if expected != [actual[index] for index in order]:
                raise self._build_error(name)
        if id_pair and order != sorted(order):
            # The rows of one input may have moved too, unless another column tells them apart.
            identities = zip(*(expected for expected, _ in columns.values()), strict=True)
            if len(set(identities)) < len(order):
                raise self._build_error(id_pair[0])
        return Columns({name: column[order] for name, column in result.items()})

    def _list_pairs(self, result: Columns, samples: Samples) -> list[tuple[str, str]]:
        pairs = [(name, name) for name in result if name in samples]
        if new_names := [
            n for n, column in result.items() if n not in samples and _is_text(column)
        ]:
            sources = [name for name, sample in samples.items() if _is_text(sample)]
            pairs += itertools.product(new_names, sources)
        if numbers := [n for n in result if n not in samples and _is_number(result[n])]:
            by_values = {_sort_values(c): name for name, c in samples.items() if _is_number(c)}
            matches = ((name, by_values.get(_sort_values(result[name]))) for name in numbers)
            pairs += [(name, source) for name, source in matches if source is not None]
        return [pair for pair in pairs if pair not in self._unrelated_pairs]

    def _build_error(self, name: str) -> RowOrderError:
        return RowOrderError(
            f"stage {self._stage_name!r} returned column {name!r} in another order than it "
            "received it; map_batches expects the same rows in the same order, unless each input "
            "has one row and input_id is returned. Undo a sort with np.argsort(order)."
        )


def sample_columns(batch: Mapping[str, np.ndarray]) -> Samples:
    """Return a copy of `batch` with at most a few elements of each value."""
    return {name: _sample_elements(column).copy() for name, column in batch.items()}


def _is_copy(actual: np.ndarray, expected: np.ndarray) -> bool:
    """Return whether the arrays have the same bytes, which for objects are their addresses."""
    return actual.dtype == expected.dtype and actual.tobytes() == expected.tobytes()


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


def _compute_keys(column: np.ndarray) -> Keys:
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


def _match_keys(expected: Keys, actual: Keys) -> list[int]:
    """Return the index in `actual` of each key in `expected`. Equal keys keep their order."""
    indexes = defaultdict(list)
    for index in reversed(range(len(actual))):
        indexes[actual[index]].append(index)
    return [indexes[key].pop() for key in expected]
