"""The stage behind `Pipeline.drop_similar_frames`. See journal/derived-outputs.md."""

import math
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from numbers import Real

import numpy as np

from headrace.batch.foreign import convert_array, is_tensor
from headrace.errors import ConfigurationError, StageOutputError
from headrace.media.rows import Row

# A block stays in the CPU's cache, and the 256 bytes of each of its columns sum within a uint16.
_BLOCK_WIDTH = 1024
_BLOCK_SIZE = 256 * _BLOCK_WIDTH
# FFmpeg reports a mean difference as a float32 with six decimals.
_MAX_GRAPH_ERROR = 2e-6
_SIMD_ALIGNMENT_BYTES = 16
_MAX_GRAPH_BLOCK_SIZE = 3 * _BLOCK_SIZE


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
        kept_frame, comparator = None, _FrameComparator(float(self.threshold))
        for row in rows:
            frame = self._get_frame(row)
            if kept_frame is None or comparator.exceeds_threshold(frame, kept_frame):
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


class _FrameComparator:
    def __init__(self, threshold: float) -> None:
        self._threshold = threshold
        self._graph: _DifferenceGraph | None = None

    def exceeds_threshold(self, first: np.ndarray, second: np.ndarray) -> bool:
        """Compare the mean absolute difference, as a share of the pixels' range."""
        if first.shape != second.shape or first.dtype != second.dtype:
            return True
        first, second = first.ravel(), second.ravel()
        if graph := self._select_graph(first, second):
            limit = self._threshold + _MAX_GRAPH_ERROR
            mean = _accumulate_mean(graph.sum_differences, graph.size, first, second, limit)
            if abs(mean - self._threshold) > _MAX_GRAPH_ERROR:
                return mean > self._threshold
        mean = _accumulate_mean(_sum_differences, _BLOCK_SIZE, first, second, self._threshold)
        return not mean <= self._threshold  # A NaN also keeps the frame.

    def _select_graph(self, first: np.ndarray, second: np.ndarray) -> "_DifferenceGraph | None":
        """FFmpeg is several times as fast as numpy, but too large to load only for this."""
        av = sys.modules.get("av")
        if (
            first.dtype != np.uint8
            or len(first) < _BLOCK_SIZE
            or not (av and "msad" in av.filter.filters_available)
            or (first.ctypes.data | second.ctypes.data) % _SIMD_ALIGNMENT_BYTES
        ):
            return None
        height = len(first) // _BLOCK_WIDTH // math.ceil(len(first) / _MAX_GRAPH_BLOCK_SIZE)
        if self._graph is None or self._graph.size != height * _BLOCK_WIDTH:
            self._graph = _DifferenceGraph(height)
        return self._graph


class _DifferenceGraph:
    """FFmpeg's filter `msad`, for gray images of `_BLOCK_WIDTH` by `height` pixels."""

    def __init__(self, height: int) -> None:
        import av.filter

        self.size = height * _BLOCK_WIDTH
        self._frame_count = 0
        self._graph = graph = av.filter.Graph()
        graph.threads = 1
        options = f"video_size={_BLOCK_WIDTH}x{height}:pix_fmt=gray:time_base=1"
        self._sources = [graph.add("buffer", options) for _ in range(2)]
        difference = graph.add("msad")
        for index, source in enumerate(self._sources):
            source.link_to(difference, 0, index)
        difference.link_to(graph.add("buffersink"))
        graph.configure()

    def sum_differences(self, first: np.ndarray, second: np.ndarray) -> float:
        import av

        if len(first) < self.size:
            return _sum_differences(first, second)
        self._frame_count += 1
        for source, pixels in zip(self._sources, (first, second), strict=True):
            frame = av.VideoFrame.from_numpy_buffer(pixels.reshape(-1, _BLOCK_WIDTH), "gray")
            frame.pts = self._frame_count
            source.push(frame)
        return 255 * self.size * float(self._graph.vpull().metadata["lavfi.msad.msad_avg"])


def _accumulate_mean(
    sum_block: Callable[[np.ndarray, np.ndarray], float],
    block_size: int,
    first: np.ndarray,
    second: np.ndarray,
    limit: float,
) -> float:
    """Return the mean difference from 0 to 1, or a lower bound on it that exceeds `limit`."""
    max_value = (1 << 8 * first.itemsize) - 1 if first.dtype.kind == "u" else 1
    total = mean = 0.0
    for start in range(0, len(first), block_size):
        total += sum_block(first[start : start + block_size], second[start : start + block_size])
        if (mean := total / len(first) / max_value) > limit:
            break
    return mean


def _sum_differences(first: np.ndarray, second: np.ndarray) -> float:
    """Widening the pixels before subtracting them would take ten times as long."""
    differences = np.maximum(first, second)
    differences -= np.minimum(first, second)
    if differences.dtype != np.uint8:
        return float(differences.sum(dtype=np.float64))
    split_index = len(differences) - len(differences) % _BLOCK_WIDTH
    sums = np.add.reduce(differences[:split_index].reshape(-1, _BLOCK_WIDTH), 0, np.uint16)
    return float(sums.sum() + differences[split_index:].sum())
