"""Copy the Parquet pages of huge rows, which Arrow needs as much memory to decode as to encode."""

from dataclasses import dataclass
from typing import IO

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from headrace.errors import TableError
from headrace.table.writing.dense_pages import PHYSICAL_DTYPES, encode_values
from headrace.table.writing.parquet_metadata import ColumnChunk, convert_page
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
