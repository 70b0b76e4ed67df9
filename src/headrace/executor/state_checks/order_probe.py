"""Finding a map_batches stage that reorders its rows, by calling it with them in another order."""

from collections.abc import Callable, Hashable
from typing import NamedTuple

import numpy as np

from headrace.batch.columns import Columns, concatenate_columns
from headrace.executor.state_checks.row_order import (
    RowOrderChecker,
    RowOrderError,
    Samples,
    compute_keys,
    is_copy,
    sample_columns,
)

# The first two batches whose results differ between rows are probed, and then the 8th, 64th, ...
# So is one with twice the rows of any probed one, since a stage may sort only large batches.
_INITIAL_PROBE_COUNT, _PROBE_INTERVAL_FACTOR = 2, 8
# A probe of a part of a batch runs while the whole result is in memory.
_MAX_PARTIAL_ROW_COUNT = 8
# Rounding may account for this share of a distance that a reordering causes.
_MAX_NOISE_SHARE = 0.05
# A column with two random values looks reordered in at most a quarter of the rounds. One with more
# values needs fewer rounds: this number, divided by theirs.
_CONFIRMATION_VALUE_COUNT = 24


class BatchResult(NamedTuple):
    """The result of a call, in the order in which the stage has returned it."""

    columns: Columns
    # For each pandas column whose index has the numbers of the rows, the position of each row.
    index_orders: dict[str, np.ndarray]
    # The batch, as `sample_columns` returns it.
    samples: Samples
    # The size of its arrays, without the objects that they refer to.
    batch_bytes: int = 0


# Calls the stage with the rows of the current batch that have the given indexes. Each index
# is less than their number.
RepeatCall = Callable[[np.ndarray], BatchResult]


class OrderProbe:
    """A stage that keeps the order gives each row the same result when the batch is rotated.

    Of a batch above `max_copy_bytes`, only the first rows are rotated. `find_shared_columns`
    returns the columns of a result that the stage's next call could overwrite.
    """

    def __init__(
        self,
        stage_name: str,
        max_copy_bytes: float,
        find_shared_columns: Callable[[Columns], list[str]] = list,
    ) -> None:
        self._find_shared_columns = find_shared_columns
        self._stage_name = stage_name
        self._max_copy_bytes = max_copy_bytes
        self._checker = RowOrderChecker(stage_name)
        # By column. The index of `table.loc[labels]` can be a permutation by chance.
        self._follows_index: dict[str, bool] = {}
        self._batch_count = self._max_probed_row_count = 0
        self._next_probe_count = _PROBE_INTERVAL_FACTOR
        # If False, only the returned columns and the index of a pandas column are checked.
        self.is_enabled = True
        self._passed_count = 0

    @property
    def has_passed(self) -> bool:
        """Whether the first probes have found no reordering, in batches of at least three rows."""
        return self._passed_count >= _INITIAL_PROBE_COUNT and self._max_probed_row_count >= 3

    def align_result(self, result: BatchResult, repeat_call: RepeatCall) -> Columns:
        """Return `result` in the order of its batch, or raise `RowOrderError`."""
        if self._list_ambiguous_columns(result):
            result = result._replace(columns=_copy_columns(result.columns))
            self._call_with_rotation(result, repeat_call)
        columns = self.align_columns(result)
        row_count = self._count_probed_rows(result) if self.is_enabled else 0
        if row_count < 2 or not (names := self._select_probed_columns(result, row_count)):
            return columns
        # The next call may reuse the stage's buffers.
        is_partial = row_count < columns.row_count
        shared_names = self._find_shared_columns(columns) if is_partial else list(columns)
        shared = Columns({name: columns[name] for name in shared_names})
        if shared and shared.estimate_row_bytes() * shared.row_count > self._max_copy_bytes:
            return columns
        columns = Columns(columns | _copy_columns(shared))
        del shared

        def sample_call(indexes: np.ndarray) -> Samples:
            return sample_columns(self.align_columns(repeat_call(indexes)))

        try:
            result = repeat_call(np.arange(row_count)) if is_partial else result
            result = result._replace(columns=_copy_columns(result.columns))
            original = sample_columns(self.align_columns(result) if is_partial else columns)
            rotated = sample_columns(
                self.align_columns(self._call_with_rotation(result, repeat_call))
            )
            moved_names = [n for n in names if _is_reordered(n, original, rotated, sample_call)]
        except RowOrderError:
            raise
        except Exception:  # The batch itself has succeeded, so no input is at fault.
            return columns
        if moved_names:
            raise RowOrderError(
                f"stage {self._stage_name!r} returned column {moved_names[0]!r} in another order "
                "than its rows: the values did not follow the rows when the batch was rotated. "
                "map_batches expects the same rows in the same order, unless each input has one "
                "row and input_id is returned. Undo a sort with np.argsort(order)."
            )
        self._passed_count += 1
        return columns

    def _list_ambiguous_columns(self, result: BatchResult) -> set[str]:
        return {
            name
            for name, order in result.index_orders.items()
            if name not in self._follows_index
            and (order[1:] < order[:-1]).any()
            and len(set(compute_keys(result.columns[name]))) > 1
        }

    def _call_with_rotation(self, result: BatchResult, repeat_call: RepeatCall) -> BatchResult:
        """Also record whether the values of each ambiguous column follow its index."""
        rotation = np.roll(np.arange(result.columns.row_count), 1)
        rotated = repeat_call(rotation)
        rotated = rotated._replace(columns=_copy_columns(rotated.columns))
        for name in self._list_ambiguous_columns(result) | self._list_ambiguous_columns(rotated):
            first, second = result.columns[name], rotated.columns[name]
            position_distance = _measure_distance(first[rotation], second)
            first = first[result.index_orders.get(name, slice(None))]
            second = second[rotated.index_orders.get(name, slice(None))]
            is_positional = position_distance < _measure_distance(first[rotation], second) / 2
            # Random values show nothing, but the labels of a lookup repeat if its rows do.
            self._follows_index[name] = (
                not is_positional and name in repeat_call(np.zeros_like(rotation)).index_orders
            )
        return rotated

    def align_columns(self, result: BatchResult) -> Columns:
        columns = result.columns
        if names := list(filter(self._follows_index.get, result.index_orders)):
            orders = {name: result.index_orders[name] for name in names}
            if "input_id" in orders:  # A column without an index is in the order of the ids.
                orders = dict.fromkeys(columns, orders["input_id"]) | orders
            columns = Columns(columns | {name: columns[name][orders[name]] for name in orders})
            input_ids = columns.get("input_id"), result.samples.get("input_id")
            # Returned ids in another order describe the positions of all columns.
            if all(item is not None for item in input_ids) and not np.array_equal(*input_ids):  # type: ignore[arg-type]
                columns = result.columns
        return self._checker.align_result(columns, result.samples)

    def _count_probed_rows(self, result: BatchResult) -> int:
        """Return how many rows of this batch fit in a probe, or 0 if none is due."""
        columns, samples = result.columns, result.samples
        row_count, count = columns.row_count, self._batch_count + 1
        # The rotation of two rows is also their reversal.
        is_due = count <= _INITIAL_PROBE_COUNT or self._max_probed_row_count < 3 <= row_count
        is_due |= row_count >= 2 * self._max_probed_row_count
        if not (is_due or count >= self._next_probe_count):
            self._batch_count = count
            return 0
        row_bytes = columns.estimate_row_bytes() + Columns(samples).estimate_row_bytes()
        share = self._max_copy_bytes / max(1, result.batch_bytes + row_bytes * row_count)
        return row_count if share >= 1 else min(int(share * row_count), _MAX_PARTIAL_ROW_COUNT)

    def _select_probed_columns(self, result: BatchResult, row_count: int) -> list[str]:
        """Return the computed columns that differ between the first `row_count` rows."""
        columns, samples, count = result.columns, result.samples, self._batch_count + 1
        names = [
            name
            for name, sample in sample_columns(columns.slice_rows(0, row_count)).items()
            if not (name in samples and is_copy(sample, samples[name][:row_count]))
            and not is_copy(sample[1:], sample[:-1])
        ]
        if names:
            self._batch_count = count
            self._max_probed_row_count = max(self._max_probed_row_count, columns.row_count)
            self._next_probe_count *= (
                _PROBE_INTERVAL_FACTOR if count >= self._next_probe_count else 1
            )
        return names


def _is_reordered(
    name: str, original: Samples, rotated: Samples, sample_call: Callable[[np.ndarray], Samples]
) -> bool:
    """Return whether a rotation gives the same values to other rows, repeatably."""
    column = original[name]
    rotation = np.roll(np.arange(len(column)), 1)
    expected, actual = _build_features(column[rotation], rotated[name])
    distances = np.linalg.norm(expected - actual, axis=1)
    if not distances.any():
        return False
    index = int(distances.argmax())
    round_count = max(2, _CONFIRMATION_VALUE_COUNT // len(set(compute_keys(column))))
    for _ in range(round_count):
        expected, actual = _build_features(column[rotation], rotated[name])
        residual = np.linalg.norm(np.sort(expected, axis=0) - np.sort(actual, axis=0))
        if residual > _MAX_NOISE_SHARE * distances[index]:
            return False
        # Copies of one row show a value that depends on the position, such as a rank.
        copies = sample_call(np.full(len(column), rotation[index]))[name]
        if _measure_distance(copies[rotation], copies) > _MAX_NOISE_SHARE * distances[index]:
            return False
        rotated = sample_call(rotation)
    return True


def _copy_columns(columns: Columns) -> Columns:
    return Columns(concatenate_columns([columns]))


def _measure_distance(first: np.ndarray, second: np.ndarray) -> float:
    first, second = _build_features(first, second)
    return float(np.linalg.norm(first - second))


def _build_features(first: np.ndarray, second: np.ndarray) -> list[np.ndarray]:
    """Return a vector for each row of both columns. Equal rows have equal vectors."""
    columns = list(sample_columns({"first": first, "second": second}).values())
    if first.shape == second.shape and all(column.dtype.kind == "f" for column in columns):
        vectors = [column.reshape(len(column), -1).astype(np.float64) for column in columns]
        return [np.nan_to_num(vector).clip(-1e100, 1e100) for vector in vectors]
    # Other values must be equal, so each distinct one gets a vector of random signs.
    codes: dict[Hashable, int] = {}
    indexes = [[codes.setdefault(key, len(codes)) for key in compute_keys(c)] for c in columns]
    signs = np.random.default_rng(0).choice([-1.0, 1.0], (len(codes), 64))
    return [signs[item] for item in indexes]
