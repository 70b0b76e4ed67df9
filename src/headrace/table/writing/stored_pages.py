"""Copy the Parquet pages of huge rows, which Arrow needs as much memory to decode as to encode."""

from dataclasses import dataclass
from typing import IO

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from headrace.errors import TableError
from headrace.table.writing.dense_pages import PHYSICAL_DTYPES, encode_values
from headrace.table.writing.parquet_metadata import ColumnChunk, convert_page
from headrace.units import MIB

_COMPRESSION_BY_CODEC = {"UNCOMPRESSED": "none", "SNAPPY": "snappy", "ZSTD": "zstd"}
_ENCODINGS = {"PLAIN", "RLE", "RLE_DICTIONARY"}

TypePair = tuple[pa.DataType, pa.DataType]


def pair_leaf_types(old: pa.Field, new: pa.Field) -> list[TypePair] | None:
    """Return both types of each Parquet column, or None if its pages cannot be converted."""
    if old.nullable != new.nullable:
        return None
    if pa.types.is_list(old.type) and pa.types.is_list(new.type):
        return pair_leaf_types(old.type.value_field, new.type.value_field)
    if pa.types.is_struct(old.type) and pa.types.is_struct(new.type):
        children = list(map(pair_leaf_types, old.type, new.type))
        if old.type.names != new.type.names or None in children:
            return None
        return [pair for pairs in children for pair in pairs or ()]
    is_numeric = {old.type, new.type} <= PHYSICAL_DTYPES.keys() - {pa.bool_()}
    return [(old.type, new.type)] if is_numeric or old.type == new.type else None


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
        values = pa.array(np.frombuffer(data, PHYSICAL_DTYPES[self.old_type]))
        return encode_values(values.cast(self.new_type))

    def _copy_pages(self, sink: pa.NativeFile, chunk: ColumnChunk, end_offset: int) -> None:
        metadata = self.metadata
        chunk.uncompressed_bytes = metadata.total_uncompressed_size
        chunk.dictionary_bytes = metadata.data_page_offset - self.source.tell()
        while remaining_bytes := end_offset - self.source.tell():
            if not (data := self.source.read(min(remaining_bytes, MIB))):
                raise TableError(f"a data file ends within column {metadata.path_in_schema!r}")
            sink.write(data)
