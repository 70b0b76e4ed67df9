"""The stage behind `Pipeline.drop_similar_frames`. See journal/derived-outputs.md."""

from collections.abc import Iterator
from dataclasses import dataclass
from numbers import Real

import numpy as np

from headrace.batch.foreign import convert_array, is_tensor
from headrace.errors import ConfigurationError, StageOutputError
from headrace.media.rows import Row

# A block stays in the CPU's cache, and the 256 bytes of each of its columns sum within a uint16.
_BLOCK_WIDTH = 1024
_BLOCK_SIZE = 256 * _BLOCK_WIDTH


@dataclass(frozen=True)
class SimilarFrameFilter:
    """Yields the first row, and each whose frame differs enough from the last one yielded."""

    threshold: float
    column: str = "frame"

    def __post_init__(self) -> None:
        threshold: object = self.threshold
        if not (isinstance(threshold, Real) and 0 <= float(threshold) <= 1):
            raise ConfigurationError(
                f"threshold must be from 0 to 1, a share of a pixel's range, not {threshold!r}"
            )
        if not isinstance(self.column, str):
            raise ConfigurationError(f"column must be the name of a column, not {self.column!r}")

    def __call__(self, rows: Iterator[Row]) -> Iterator[Row]:
        kept_frame = None
        for row in rows:
            frame = self._get_frame(row)
            if kept_frame is None or exceeds_difference(frame, kept_frame, float(self.threshold)):
                kept_frame = frame
                yield row

    def _get_frame(self, row: Row) -> np.ndarray:
        if self.column not in row:
            raise StageOutputError(
                f"drop_similar_frames needs the column {self.column!r}, but the row has only "
                f"{list(row)}"
            )
        frame = convert_array(value) if is_tensor(value := row[self.column]) else value
        if not isinstance(frame, np.ndarray) or frame.dtype.kind not in "uf":
            actual_type = getattr(frame, "dtype", type(frame).__name__)
            raise StageOutputError(
                "drop_similar_frames needs an array of unsigned integers, or of floats from 0 to "
                f"1, in the column {self.column!r}, not {actual_type}"
            )
        return frame


def exceeds_difference(first: np.ndarray, second: np.ndarray, threshold: float) -> bool:
    """Return whether the mean absolute difference exceeds `threshold` times the pixels' range."""
    if first.shape != second.shape or first.dtype != second.dtype:
        return True
    max_value = (1 << 8 * first.itemsize) - 1 if first.dtype.kind == "u" else 1
    first, second, total = first.reshape(-1), second.reshape(-1), 0.0
    for start in range(0, len(first), _BLOCK_SIZE):
        block = slice(start, start + _BLOCK_SIZE)
        total += _sum_differences(first[block], second[block])
        if not total / len(first) / max_value <= threshold:  # A NaN also keeps the frame.
            return True
    return False


def _sum_differences(first: np.ndarray, second: np.ndarray) -> float:
    """Widening the pixels before subtracting them would take ten times as long."""
    differences = np.maximum(first, second)
    differences -= np.minimum(first, second)
    if differences.dtype != np.uint8:
        return float(differences.sum(dtype=np.float64))
    split_index = len(differences) - len(differences) % _BLOCK_WIDTH
    sums = np.add.reduce(differences[:split_index].reshape(-1, _BLOCK_WIDTH), 0, np.uint16)
    return float(sums.sum() + differences[split_index:].sum())
