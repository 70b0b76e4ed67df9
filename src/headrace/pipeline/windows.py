"""The stage behind `Pipeline.window`."""

from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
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

    def __call__(self, rows: Iterator[Row]) -> Iterator[Row]:
        stride = self.stride or self.size
        window: deque[Row] = deque()
        start = 0
        for index, row in enumerate(rows):
            if index >= start:
                window.append(row)
            if len(window) == self.size:
                yield _take_window(window, start, stride)
                start += stride
        while window and not self.drop_remainder:
            yield _take_window(window, start, stride)
            start += stride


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
