"""Parquet pages for arrays of numbers without nulls, such as embeddings and masks.

Arrow's encoder handles each element on its own, and holds 20 bytes per element of a whole row. The
levels of a dense array follow from its offsets, so its pages are little more than a copy. See
journal/parquet-writer.md.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from headrace.table.writing.half_precision import HalfDictionary
from headrace.table.writing.parquet_metadata import ColumnChunk, PageKind, encode_page_header

# A page's buffers stay in the CPU cache.
_PAGE_VALUE_COUNT = 1 << 17
# The levels of shorter vectors are smaller as packed bits than as runs.
_MIN_RUN_LENGTH = 32

PHYSICAL_DTYPES = {
    pa.bool_(): "?",
    pa.int8(): "<i4",
    pa.int16(): "<i4",
    pa.int32(): "<i4",
    pa.int64(): "<i8",
    pa.float32(): "<f4",
    pa.float64(): "<f8",
}


@dataclass(frozen=True, slots=True)
class DenseColumn:
    """Nested lists of numbers, of which none is null or empty.

    Attributes:
        starts: Per depth, outermost first, the index in `values` of each list's first number.
        definition_level: The level of every number.
    """

    values: pa.Array
    starts: list[NDArray[np.int32]]
    definition_level: int

    @classmethod
    def from_array(cls, field: pa.Field, array: pa.Array) -> "DenseColumn | None":
        """Return the column `field` with the values `array`, or None unless it is dense."""
        starts: list[NDArray[np.int32]] = []
        level = int(field.nullable)
        while pa.types.is_list(array.type) and not array.null_count:
            offsets = array.offsets.to_numpy()
            if not (offsets[1:] > offsets[:-1]).all():
                return None
            starts = [*(offsets[outer] for outer in starts), offsets]
            level += 1 + array.type.value_field.nullable
            array = array.values
        is_dense = starts and array.type in PHYSICAL_DTYPES and not array.null_count
        return cls(array, starts, level) if is_dense else None

    @property
    def value_count(self) -> int:
        return int(self.starts[0][-1] - self.starts[0][0])

    def write_pages(self, sink: pa.NativeFile) -> ColumnChunk:
        """Append the column's pages to `sink`. A page ends with a row, unless the row is larger."""
        chunk = ColumnChunk(sink.tell(), _select_compression(self.values.type), self.value_count)
        row_starts = self.starts[0]
        start, kind = row_starts[0], PageKind.VALUES
        if dictionary := HalfDictionary.from_array(self.values[start : row_starts[-1]]):
            chunk.compression, kind = "zstd", PageKind.INDEXES
            body = dictionary.values.view(np.uint8).data
            write_page(sink, chunk, len(dictionary.values), [body], PageKind.DICTIONARY)
            chunk.dictionary_bytes = chunk.size_bytes
        while start < row_starts[-1]:
            stop = min(start + _PAGE_VALUE_COUNT, row_starts[-1])
            if (row_end := row_starts[row_starts.searchsorted(stop, "right") - 1]) > start:
                stop = row_end
            values = self.values[start:stop]
            body = (
                _pack_indexes(dictionary.find_indexes(values))
                if dictionary
                else encode_values(values)
            )
            write_page(sink, chunk, len(values), [self._encode_levels(start, stop), body], kind)
            start = stop
        return chunk

    def _encode_levels(self, start: np.int32, stop: np.int32) -> memoryview:
        levels = (
            self._encode_repetition_levels(start, stop),
            _encode_run(int(stop - start), self.definition_level),
        )
        return join_levels(levels)

    def _encode_repetition_levels(self, start: np.int32, stop: np.int32) -> bytes:
        """A number's level is the depth of the outermost list that it starts, if it starts one."""
        count, depth = int(stop - start), len(self.starts)
        firsts = [s[s.searchsorted(start) : s.searchsorted(stop)] - start for s in self.starts]
        if depth == 1 and 0 < len(firsts[0]) <= count // _MIN_RUN_LENGTH and firsts[0][0] == 0:
            return b"".join(map(_encode_vector_runs, np.diff(firsts[0], append=count).tolist()))
        levels = np.full(count, depth, np.uint8)
        for level in reversed(range(depth)):
            levels[firsts[level]] = level
        return pack_levels(levels, depth)


def pack_levels(levels: NDArray[np.uint8], max_level: int) -> bytes:
    """Return `levels` as one bit-packed run."""
    groups = np.concatenate([levels, np.zeros(-len(levels) % 8, np.uint8)])
    bits = np.unpackbits(groups[:, None], axis=1, count=max_level.bit_length(), bitorder="little")
    return _encode_varint(len(groups) // 4 + 1) + np.packbits(bits, bitorder="little").tobytes()


def _pack_indexes(indexes: NDArray[np.uint16]) -> memoryview:
    """Return the bit width and one bit-packed run. Whole bytes let zstd compress the indexes."""
    padding = bytes(2 * (-len(indexes) % 8))
    header = bytes([16]) + _encode_varint((len(indexes) + 7) // 8 * 2 + 1)
    return memoryview(b"".join([header, indexes.data, padding]))


def join_levels(levels: Iterable[bytes]) -> memoryview:
    """Return the start of a version 1 page with the encoded repetition and definition `levels`."""
    return memoryview(b"".join(len(runs).to_bytes(4, "little") + runs for runs in levels))


def _select_compression(value_type: pa.DataType) -> str:
    return "none" if pa.types.is_floating(value_type) else "zstd"


def write_page(
    sink: pa.NativeFile,
    chunk: ColumnChunk,
    value_count: int,
    parts: list[memoryview],
    kind: PageKind = PageKind.VALUES,
) -> None:
    """Append a page, whose levels and values are `parts`, to `chunk`."""
    uncompressed_bytes = sum(map(len, parts))
    if chunk.compression != "none":
        parts = [pa.compress(b"".join(parts), chunk.compression)]
    header = encode_page_header(kind, value_count, uncompressed_bytes, parts)
    sink.writelines([header, *parts])
    chunk.uncompressed_bytes += len(header) + uncompressed_bytes
    chunk.size_bytes = sink.tell() - chunk.offset


def encode_values(array: pa.Array) -> memoryview:
    values = np.asarray(array.to_numpy(zero_copy_only=False), PHYSICAL_DTYPES[array.type])
    if values.dtype == bool:
        values = np.packbits(values, bitorder="little")
    return values.view(np.uint8).data


@lru_cache(maxsize=1024)
def _encode_vector_runs(length: int) -> bytes:
    return _encode_run(1, 0) + (_encode_run(length - 1, 1) if length > 1 else b"")


def _encode_run(length: int, level: int) -> bytes:
    return _encode_varint(2 * length) + bytes([level])


def _encode_varint(value: int) -> bytes:
    return (
        bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _encode_varint(value >> 7)
    )
