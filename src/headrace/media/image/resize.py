"""Pillow's bilinear filter as matrix products, which have SIMD. See journal/jpeg-decoding.md.

Every weight is a binary fraction and every sum fits the 24 bits of float32. So nothing is rounded
implicitly, and the result depends on neither the BLAS library nor the CPU.
"""

import functools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.media.rows import Size
from headrace.units import MIB

# The left, top, right and bottom edges of a region, in pixels.
Box = tuple[float, float, float, float]

# Up to this reduction, the weights and the half levels between the passes add less than half a
# level of error, so no sample differs from Pillow's by more than one.
MAX_REDUCTION = 20
_VERTICAL_WEIGHT_BITS, _HORIZONTAL_WEIGHT_BITS = 16, 15
# The output rows of one product. Most weights of a larger one would be zeros.
_TILE_ROW_COUNT = 8
# The size of the float32 rows between the passes.
_STRIP_BYTES = 2 * MIB
# The weights of a side up to this length take under 28 KiB.
_MAX_SMALL_LENGTH = 640


class _Tiles(NamedTuple):
    """For each tile: its first source row, and a weight by output row and source row."""

    starts: list[int]
    weights: NDArray[np.float32]


def can_resize(size: Size, box: Box) -> bool:
    left, top, right, bottom = box
    return max((bottom - top) / size[0], (right - left) / size[1]) <= MAX_REDUCTION


def resize_pixels(pixels: NDArray[np.uint8], size: Size, box: Box) -> NDArray[np.uint8]:
    """Return the region `box` of `pixels`, whose last axis has the channels, at `size`."""
    (height, width, channel_count), (left, top, right, bottom) = pixels.shape, box
    vertical = _get_tiles(height, size[0], top, bottom, _VERTICAL_WEIGHT_BITS, 2.0)
    horizontal = _get_tiles(width, size[1], left, right, _HORIZONTAL_WEIGHT_BITS, 0.5)
    source_rows = pixels.reshape(height, -1)
    output = np.empty((size[0], size[1] * channel_count), np.uint8)
    tile_count = max(1, _STRIP_BYTES // (4 * _TILE_ROW_COUNT * max(width, size[1]) * channel_count))
    for index in range(0, len(vertical.starts), tile_count):
        selection = slice(index, index + tile_count)
        tiles = _Tiles(vertical.starts[selection], vertical.weights[selection])
        half_levels = _scale_and_transpose(source_rows, tiles)
        columns = _scale_rows(half_levels.reshape(width, -1), horizontal)[: size[1]]
        columns += 0.5
        strip = output[index * _TILE_ROW_COUNT : (index + tile_count) * _TILE_ROW_COUNT]
        strip[:] = columns.astype(np.uint8).reshape(output.shape[1], -1).T[: len(strip)]
    return output.reshape(*size, channel_count)


def _scale_and_transpose(rows: NDArray[np.uint8], tiles: _Tiles) -> NDArray[np.float32]:
    source_count = tiles.weights.shape[2]
    window = np.empty((source_count, rows.shape[1]), np.float32)
    result = np.empty((rows.shape[1], len(tiles.starts), _TILE_ROW_COUNT), np.float32)
    columns, all_weights = window.T, tiles.weights.transpose(0, 2, 1)
    for start, weights, tile in zip(tiles.starts, all_weights, result.swapaxes(0, 1), strict=True):
        window[:] = rows[start : start + source_count]
        np.matmul(columns, weights, out=tile)
    return np.rint(result, out=result)


def _scale_rows(rows: NDArray[np.float32], tiles: _Tiles) -> NDArray[np.float32]:
    source_count = tiles.weights.shape[2]
    result = np.empty((len(tiles.starts), _TILE_ROW_COUNT, rows.shape[1]), np.float32)
    for start, weights, tile in zip(tiles.starts, tiles.weights, result, strict=True):
        np.dot(weights, rows[start : start + source_count], out=tile)
    return result.reshape(-1, rows.shape[1])


def _get_tiles(source_count: int, output_count: int, *arguments: Any) -> _Tiles:
    is_small = max(source_count, output_count) <= _MAX_SMALL_LENGTH
    build_tiles = _build_small_tiles if is_small else _build_large_tiles
    return build_tiles(source_count, output_count, *arguments)


def _build_tiles(
    source_count: int, output_count: int, start: float, stop: float, bit_count: int, total: float
) -> _Tiles:
    """Return weights of `bit_count` bits, of which those of each output row add up to `total`."""
    # Pillow holds its box as float32.
    start, extent = float(np.float32(start)), float(np.float32(stop) - np.float32(start))
    step = extent / output_count
    radius = max(step, 1.0)
    # The last tile repeats the last row.
    indexes = np.arange(output_count + -output_count % _TILE_ROW_COUNT).clip(max=output_count - 1)
    centers = start + (indexes.reshape(-1, _TILE_ROW_COUNT) + 0.5) * step
    window_count = min(source_count, int((_TILE_ROW_COUNT - 1) * step + 2 * radius) + 2)
    starts = (centers[:, 0] - radius + 0.5).astype(np.intp).clip(0, source_count - window_count)
    distances = np.abs((centers - starts[:, None] - 0.5)[:, :, None] - np.arange(window_count))
    sums = np.maximum(radius - distances, 0).cumsum(axis=2)
    # Rounding the cumulative sums keeps the total, and with it the level of a flat area.
    sums = np.rint(sums * (2**bit_count / sums[:, :, -1:])).astype(np.float32)
    weights = sums.copy()
    weights[:, :, 1:] -= sums[:, :, :-1]
    weights *= total / 2**bit_count
    return _Tiles(starts.tolist(), weights)


# Small images come in hundreds of sizes, and their weights cost a quarter of their scaling.
_build_small_tiles = functools.lru_cache(maxsize=1024)(_build_tiles)
_build_large_tiles = functools.lru_cache(maxsize=32)(_build_tiles)
