"""Parquet pages for arrays of numbers without nulls, such as embeddings and masks.

Arrow's encoder handles each element on its own, and holds 20 bytes per element of a whole row. The
levels of a dense array follow from its offsets, so its pages are little more than a copy. See
journal/parquet-writer.md.
"""

from dataclasses import dataclass, replace
from functools import lru_cache
from typing import IO

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from headrace.errors import TableError
from headrace.table.writing.parquet_metadata import ColumnChunk, encode_page_header, read_page
from headrace.units import MIB

# A page's buffers stay in the CPU cache.
_PAGE_VALUE_COUNT = 1 << 17
# The levels of shorter vectors are smaller as packed bits than as runs.
_MIN_RUN_LENGTH = 32

_COMPRESSION_BY_CODEC = {"UNCOMPRESSED": "none", "ZSTD": "zstd"}
_PHYSICAL_DTYPES = {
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
        is_dense = starts and array.type in _PHYSICAL_DTYPES and not array.null_count
        return cls(array, starts, level) if is_dense else None

    @property
    def value_count(self) -> int:
        return int(self.starts[0][-1] - self.starts[0][0])

    def write_pages(self, sink: pa.NativeFile) -> ColumnChunk:
        """Append the column's pages to `sink`. A page ends with a row, unless the row is larger."""
        chunk = ColumnChunk(sink.tell(), _select_compression(self.values.type), self.value_count)
        row_starts = self.starts[0]
        start = row_starts[0]
        while start < row_starts[-1]:
            stop = min(start + _PAGE_VALUE_COUNT, row_starts[-1])
            if (row_end := row_starts[row_starts.searchsorted(stop, "right") - 1]) > start:
                stop = row_end
            parts = [self._encode_levels(start, stop), _encode_values(self.values[start:stop])]
            _write_page(sink, chunk, int(stop - start), parts)
            start = stop
        return chunk

    def _encode_levels(self, start: np.int32, stop: np.int32) -> memoryview:
        levels = (
            self._encode_repetition_levels(start, stop),
            _encode_run(int(stop - start), self.definition_level),
        )
        return memoryview(b"".join(len(runs).to_bytes(4, "little") + runs for runs in levels))

    def _encode_repetition_levels(self, start: np.int32, stop: np.int32) -> bytes:
        """A number's level is the depth of the outermost list that it starts, if it starts one."""
        count, depth = int(stop - start), len(self.starts)
        firsts = [s[s.searchsorted(start) : s.searchsorted(stop)] - start for s in self.starts]
        if depth == 1 and 0 < len(firsts[0]) <= count // _MIN_RUN_LENGTH and firsts[0][0] == 0:
            return b"".join(map(_encode_vector_runs, np.diff(firsts[0], append=count).tolist()))
        group_count = (count + 7) // 8
        levels = np.full((8 * group_count, 1), depth, np.uint8)
        for level in reversed(range(depth)):
            levels[firsts[level]] = level
        bits = np.unpackbits(levels, axis=1, count=depth.bit_length(), bitorder="little")
        return _encode_varint(2 * group_count + 1) + np.packbits(bits, bitorder="little").tobytes()


@dataclass(frozen=True, slots=True)
class StoredColumn:
    """Dense pages in the file `source`. Arrow needs as much memory to decode as to encode them."""

    source: IO[bytes]
    metadata: pq.ColumnChunkMetaData
    # The stored type of the numbers and the one to write, if they differ.
    conversion: tuple[pa.DataType, pa.DataType] | None = None

    @staticmethod
    def can_copy(metadata: pq.ColumnChunkMetaData) -> bool:
        return metadata.compression in _COMPRESSION_BY_CODEC and not metadata.has_dictionary_page

    def convert_type(self, old: pa.DataType, new: pa.DataType) -> "StoredColumn | None":
        """Return the column with the type `new` instead of `old`, or None if Arrow must do that."""
        if old == new:
            return self
        while pa.types.is_list(old) and pa.types.is_list(new):
            old, new = old.value_type, new.value_type
        is_numeric = all(item in _PHYSICAL_DTYPES and item != pa.bool_() for item in (old, new))
        return replace(self, conversion=(old, new)) if is_numeric else None

    def write_pages(self, sink: pa.NativeFile) -> ColumnChunk:
        """Append the pages to `sink`. At most one of them is decoded at a time."""
        return (
            self._convert_pages(sink, *self.conversion)
            if self.conversion
            else self._copy_pages(sink)
        )

    def _convert_pages(
        self, sink: pa.NativeFile, old: pa.DataType, new: pa.DataType
    ) -> ColumnChunk:
        metadata = self.metadata
        chunk = ColumnChunk(sink.tell(), _select_compression(new), metadata.num_values)
        self.source.seek(metadata.data_page_offset)
        while self.source.tell() < metadata.data_page_offset + metadata.total_compressed_size:
            compression = _COMPRESSION_BY_CODEC[metadata.compression]
            value_count, levels, data = read_page(self.source, compression)
            values = pa.array(np.frombuffer(data, _PHYSICAL_DTYPES[old])).cast(new)
            _write_page(sink, chunk, value_count, [memoryview(levels), _encode_values(values)])
        return chunk

    def _copy_pages(self, sink: pa.NativeFile) -> ColumnChunk:
        metadata = self.metadata
        chunk = ColumnChunk(
            offset=sink.tell(),
            compression=_COMPRESSION_BY_CODEC[metadata.compression],
            value_count=metadata.num_values,
            size_bytes=metadata.total_compressed_size,
            uncompressed_bytes=metadata.total_uncompressed_size,
        )
        self.source.seek(metadata.data_page_offset)
        while remaining_bytes := chunk.offset + chunk.size_bytes - sink.tell():
            if not (data := self.source.read(min(remaining_bytes, MIB))):
                raise TableError(f"a data file ends within column {metadata.path_in_schema!r}")
            sink.write(data)
        return chunk


def _select_compression(value_type: pa.DataType) -> str:
    return "none" if pa.types.is_floating(value_type) else "zstd"


def _write_page(
    sink: pa.NativeFile, chunk: ColumnChunk, value_count: int, parts: list[memoryview]
) -> None:
    """Append a page, whose levels and values are `parts`, to `chunk`."""
    uncompressed_bytes = sum(map(len, parts))
    if chunk.compression != "none":
        parts = [pa.compress(b"".join(parts), chunk.compression)]
    header = encode_page_header(value_count, uncompressed_bytes, sum(map(len, parts)))
    sink.writelines([header, *parts])
    chunk.uncompressed_bytes += len(header) + uncompressed_bytes
    chunk.size_bytes = sink.tell() - chunk.offset


def _encode_values(array: pa.Array) -> memoryview:
    values = np.asarray(array.to_numpy(zero_copy_only=False), _PHYSICAL_DTYPES[array.type])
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
