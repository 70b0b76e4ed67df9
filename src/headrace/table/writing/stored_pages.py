"""Copy the Parquet pages of huge rows, which Arrow needs as much memory to decode as to encode."""

import io
from dataclasses import dataclass
from typing import IO, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from headrace.errors import TableError
from headrace.table.writing.dense_pages import (
    PHYSICAL_DTYPES,
    encode_values,
    join_levels,
    pack_levels,
    write_page,
)
from headrace.table.writing.parquet_metadata import ColumnChunk, convert_page, read_page_levels
from headrace.table.writing.retyping import convert_array
from headrace.units import MIB

_COMPRESSION_BY_CODEC = {"UNCOMPRESSED": "none", "SNAPPY": "snappy", "ZSTD": "zstd"}
_ENCODINGS = {"PLAIN", "RLE", "RLE_DICTIONARY"}

_NUMERIC_TYPES = PHYSICAL_DTYPES.keys() - {pa.bool_()}
_DECIMAL_BYTES = 16


def can_convert_pages(old_type: pa.DataType, new_type: pa.DataType) -> bool:
    return old_type == new_type or all(
        item in _NUMERIC_TYPES or pa.types.is_decimal128(item) for item in (old_type, new_type)
    )


def _count_decimal_bytes(decimal_type: pa.DataType) -> int:
    """Return the size of a stored value, which is a big-endian integer with a sign bit."""
    return int(10**decimal_type.precision).bit_length() // 8 + 1


def _decode_numbers(data: memoryview, value_type: pa.DataType) -> pa.Array:
    if not pa.types.is_decimal(value_type):
        return pa.array(np.frombuffer(data, PHYSICAL_DTYPES[value_type]))
    stored = np.frombuffer(data, np.int8).reshape(-1, _count_decimal_bytes(value_type))
    values = np.repeat(stored[:, :1] >> 7, _DECIMAL_BYTES, axis=1)
    values[:, : stored.shape[1]] = stored[:, ::-1]
    return pa.Array.from_buffers(value_type, len(values), [None, pa.py_buffer(values.ravel())])


def _encode_numbers(array: pa.Array) -> memoryview:
    if not pa.types.is_decimal(array.type):
        return encode_values(array)
    values = np.frombuffer(array.buffers()[1], np.uint8, _DECIMAL_BYTES * len(array))
    stored = values.reshape(-1, _DECIMAL_BYTES)[:, _count_decimal_bytes(array.type) - 1 :: -1]
    return stored.ravel().data


@dataclass(frozen=True, slots=True)
class StoredColumn:
    """A column chunk of the file `source`, whose values are to be written as `new_type`."""

    source: IO[bytes]
    metadata: pq.ColumnChunkMetaData
    is_repeated: bool
    old_type: pa.DataType
    new_type: pa.DataType

    @staticmethod
    def can_copy(metadata: pq.ColumnChunkMetaData) -> bool:
        has_known_encodings = _ENCODINGS.issuperset(metadata.encodings)
        return has_known_encodings and metadata.compression in _COMPRESSION_BY_CODEC

    def write_pages(self, sink: pa.NativeFile) -> ColumnChunk:
        """Append the pages to `sink`. At most one of them is decoded at a time."""
        metadata = self.metadata
        compression = _COMPRESSION_BY_CODEC[metadata.compression]
        chunk = ColumnChunk(sink.tell(), compression, metadata.num_values)
        start = metadata.dictionary_page_offset or metadata.data_page_offset
        self.source.seek(start)
        write = self._copy_pages if self.old_type == self.new_type else self._convert_pages
        write(sink, chunk, start + metadata.total_compressed_size)
        chunk.size_bytes = sink.tell() - chunk.offset
        return chunk

    def _convert_pages(self, sink: pa.NativeFile, chunk: ColumnChunk, end_offset: int) -> None:
        while (offset := self.source.tell()) < end_offset:
            if offset == self.metadata.data_page_offset:
                chunk.dictionary_bytes = sink.tell() - chunk.offset
            chunk.uncompressed_bytes += convert_page(
                self.source, sink, chunk.compression, 1 + self.is_repeated, self._convert_values
            )

    def _convert_values(self, data: memoryview) -> memoryview:
        if not data:
            return data
        return _encode_numbers(convert_array(_decode_numbers(data, self.old_type), self.new_type))

    def _copy_pages(self, sink: pa.NativeFile, chunk: ColumnChunk, end_offset: int) -> None:
        metadata = self.metadata
        chunk.uncompressed_bytes = metadata.total_uncompressed_size
        chunk.dictionary_bytes = metadata.data_page_offset - self.source.tell()
        while remaining_bytes := end_offset - self.source.tell():
            if not (data := self.source.read(min(remaining_bytes, MIB))):
                raise TableError(f"a data file ends within column {metadata.path_in_schema!r}")
            sink.write(data)


class MaxLevels(NamedTuple):
    repetition: int
    definition: int


@dataclass(frozen=True, slots=True)
class AddedColumn:
    """A column of a field that a struct of the file `source` lacks. It has levels and no values.

    They follow from the levels of the column chunk `sibling`, which is within the same struct.
    """

    source: IO[bytes]
    sibling: pq.ColumnChunkMetaData
    sibling_levels: MaxLevels
    struct_levels: MaxLevels
    levels: MaxLevels

    def write_pages(self, sink: pa.NativeFile) -> ColumnChunk:
        """Append the pages to `sink`. The levels of one page are decoded at a time."""
        chunk, remaining_count = ColumnChunk(sink.tell(), "none", 0), self.sibling.num_values
        compression = _COMPRESSION_BY_CODEC[self.sibling.compression]
        self.source.seek(self.sibling.data_page_offset)
        while remaining_count > 0:
            count, *runs = read_page_levels(
                self.source, compression, self.sibling_levels.repetition > 0
            )
            remaining_count -= count
            repetitions, definitions = map(
                _decode_levels, runs, self.sibling_levels, (count, count)
            )
            # The other levels continue a list within the struct.
            indexes = np.flatnonzero(repetitions <= self.struct_levels.repetition)
            if len(indexes):
                definitions = np.minimum(definitions[indexes], self.struct_levels.definition)
                pairs = zip((repetitions[indexes], definitions), self.levels, strict=True)
                body = join_levels(pack_levels(levels, limit) for levels, limit in pairs if limit)
                write_page(sink, chunk, len(indexes), [body])
                chunk.value_count += len(indexes)
        return chunk


def _decode_levels(runs: bytes, max_level: int, count: int) -> NDArray[np.uint8]:
    """Return `count` levels from Parquet's hybrid of repeated and bit-packed `runs`."""
    levels, bit_count = np.zeros(count, np.uint8), max_level.bit_length()
    stream, start = io.BytesIO(runs), 0
    while bit_count and start < count:
        length, is_packed = divmod(_read_varint(stream), 2)
        if is_packed:
            data = np.frombuffer(stream.read(length * bit_count), np.uint8)
            bits = np.unpackbits(data, bitorder="little").reshape(-1, bit_count)[: count - start]
            length = len(bits)
            levels[start : start + length] = np.packbits(bits, axis=1, bitorder="little")[:, 0]
        else:
            levels[start : start + length] = _read_byte(stream)
        start += length
    return levels


def _read_varint(stream: IO[bytes]) -> int:
    value = _read_byte(stream)
    return value if value < 128 else value - 128 + (_read_varint(stream) << 7)


def _read_byte(stream: IO[bytes]) -> int:
    if not (data := stream.read(1)):
        raise pa.ArrowInvalid("a page has fewer levels than values")
    return data[0]
