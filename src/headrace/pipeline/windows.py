"""The stage behind `Pipeline.window`."""

import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby
from typing import Any

import numpy as np

from headrace.batch.columns import Row, stack_values
from headrace.batch.foreign import convert_array, is_tensor
from headrace.errors import StageOutputError


@dataclass(frozen=True)
class WindowBuilder:
    """Yields `rows[start : start + size]`, stacked, for every `start` in steps of `stride`."""

    size: int
    # None means `size`.
    stride: int | None = None
    drop_remainder: bool = False
    # Each run of consecutive rows with one value in this column is treated like an input.
    by: str | None = None

    def __call__(self, rows: Iterator[Row]) -> Iterator[Row]:
        for _, run in groupby(enumerate(rows), key=lambda pair: self._build_key(*pair)):
            yield from self._build_windows(run)

    def _build_key(self, index: int, row: Row) -> object:
        if self.by is None:
            return None
        if self.by not in row:
            raise StageOutputError(
                f"window(by={self.by!r}) needs that column, but row {index} has only {list(row)}"
            )
        return _convert_to_key(row[self.by])

    def _build_windows(self, indexed_rows: Iterator[tuple[int, Row]]) -> Iterator[Row]:
        stride = self.stride or self.size
        window: deque[Row] = deque()
        start = -1
        for index, row in indexed_rows:
            start = index if start < 0 else start
            if index >= start:
                window.append(row)
            if len(window) == self.size:
                yield _take_window(window, start, stride)
                start += stride
        while window and not self.drop_remainder:
            yield _take_window(window, start, stride)
            start += stride


def _convert_to_key(value: Any) -> object:
    """Return an object that `==` compares to one boolean. NaN is a null, as in a data frame."""
    if isinstance(value, np.ndarray | np.generic) or is_tensor(value):
        value = value.tolist()
    if isinstance(value, list | tuple):
        return list(map(_convert_to_key, value))
    return None if isinstance(value, float) and math.isnan(value) else value


def _take_window(window: deque[Row], start: int, stride: int) -> Row:
    """Stack `window`, whose first row has index `start`, and remove `stride` rows from it."""
    for index, row in enumerate(window, start):
        if row.keys() != window[0].keys():
            raise StageOutputError(
                f"window cannot stack rows with different columns: row {start} has "
                f"{list(window[0])}, and row {index} has {list(row)}"
            )
    stacked = {
        name: value if name == "input_id" else _stack_column(name, [r[name] for r in window], start)
        for name, value in window[0].items()
    }
    for _ in range(min(stride, len(window))):
        window.popleft()
    return stacked


def _stack_column(name: str, values: list[Any], start: int) -> np.ndarray:
    if type(values[0]) is not np.ndarray and not is_tensor(values[0]):
        return stack_values(values)
    arrays = list(map(convert_array, values))
    for index, array in enumerate(arrays, start):
        if array.shape != arrays[0].shape:
            raise StageOutputError(
                f"window cannot stack column {name!r}: row {start} has shape {arrays[0].shape}, "
                f"and row {index} has shape {array.shape}. Give all rows one shape, with size= of "
                "the decoder for example, or use flat_map_groups."
            )
    return np.stack(arrays)
