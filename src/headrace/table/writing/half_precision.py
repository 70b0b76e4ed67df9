"""Columns of float16 and bfloat16 values, which Delta can store only as 4-byte floats.

They have at most 65,536 distinct values, so a Parquet dictionary halves their size, in an encoding
that every reader has. It is chosen by the values, so a copy of a file gets it too, and it is
lossless for any values. See journal/half-precision.md.
"""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

MAX_DICTIONARY_LENGTH = 1 << 16
# The mantissa of a float32 has this many bits more than that of a float16.
_UNUSED_BIT_COUNT = 13
_SLICE_VALUE_COUNT = 1 << 16
_SAMPLE_VALUE_COUNT = 4096


def find_half_precision_columns(rows: pa.Table) -> set[str]:
    """Return the paths of the Parquet columns within lists whose values have half precision."""
    arrays_by_path: dict[str, list[pa.Array]] = defaultdict(list)
    for name, column in zip(rows.column_names, rows.columns, strict=True):
        for array in column.chunks:
            for path, values in _iterate_float_arrays(name, array, is_repeated=False):
                arrays_by_path[path].append(values)
    return {path for path, arrays in arrays_by_path.items() if _has_half_precision(arrays)}


class HalfDictionary:
    """The distinct values of a float32 array. Unlike Arrow's hash table, it needs only 1.5 MiB."""

    def __init__(self, keys: NDArray[np.uint32]) -> None:
        self.values = (keys << _UNUSED_BIT_COUNT).view("<f4")
        self._indexes = np.empty(1 << 32 - _UNUSED_BIT_COUNT, "<u2")
        self._indexes[keys] = np.arange(len(keys))

    @classmethod
    def from_array(cls, values: pa.Array) -> "HalfDictionary | None":
        """Return None unless `values`, which has no nulls, has half precision."""
        if values.type != pa.float32() or not _has_half_precision([values]):
            return None
        is_present, words = np.zeros(1 << 32 - _UNUSED_BIT_COUNT, bool), _view_words(values)
        for start in range(0, len(words), _SLICE_VALUE_COUNT):
            is_present[words[start : start + _SLICE_VALUE_COUNT] >> _UNUSED_BIT_COUNT] = True
        keys = np.flatnonzero(is_present).astype("<u4")
        return cls(keys) if len(keys) <= MAX_DICTIONARY_LENGTH else None

    def find_indexes(self, values: pa.Array) -> NDArray[np.uint16]:
        return self._indexes.take(_view_words(values) >> _UNUSED_BIT_COUNT)


def _iterate_float_arrays(
    path: str, array: pa.Array, *, is_repeated: bool
) -> Iterator[tuple[str, pa.Array]]:
    if pa.types.is_list(array.type) and len(array):
        values = array.values[array.offsets[0].as_py() : array.offsets[-1].as_py()]
        yield from _iterate_float_arrays(f"{path}.list.element", values, is_repeated=True)
    elif pa.types.is_struct(array.type):
        for index, field in enumerate(array.type):
            field_path = f"{path}.{field.name}"
            yield from _iterate_float_arrays(
                field_path, array.field(index), is_repeated=is_repeated
            )
    elif is_repeated and array.type == pa.float32() and len(array):
        yield path, array


def _view_words(values: pa.Array) -> NDArray[np.uint32]:
    return np.frombuffer(values.buffers()[1], "<u4", len(values), 4 * values.offset)


def _has_half_precision(arrays: list[pa.Array]) -> bool:
    """Whole numbers, as in a float32 mask, fit too. They keep the faster plain encoding."""
    words = list(map(_view_words, arrays))
    # The stride is odd, so that a sample covers all positions of a vector.
    samples = [item[:: len(item) // _SAMPLE_VALUE_COUNT | 1] for item in words]
    return (
        all(map(_lacks_low_bits, samples))
        and any(map(_has_fraction, samples))
        and all(map(_lacks_low_bits, words))
    )


def _has_fraction(words: NDArray[np.uint32]) -> bool:
    with np.errstate(invalid="ignore"):  # A signaling NaN would warn.
        return bool((np.abs(np.modf(words.view("<f4"))[0]) > 0).any())


def _lacks_low_bits(words: NDArray[np.uint32]) -> bool:
    return int(np.bitwise_or.reduce(words)) % (1 << _UNUSED_BIT_COUNT) == 0
