"""Estimates of what a Parquet row group decodes to. Its footer has only the encoded sizes."""

from collections.abc import Container, Iterable
from typing import IO

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from headrace.units import MIB

# A decoded value with its levels, however few bits its encoding has.
DECODED_VALUE_BYTES = 8
# Arrow hashes the values that follow a full dictionary, so few of them are read.
_MAX_PROBED_ROW_COUNT = 1024


def estimate_chunk_bytes(chunk: pq.ColumnChunkMetaData) -> int:
    """Return about the size of a decoded column chunk, with its dictionary's strings once."""
    return int(max(chunk.total_uncompressed_size, DECODED_VALUE_BYTES * chunk.num_values))


def count_batch_rows(
    source: IO[bytes],
    metadata: pq.FileMetaData,
    group_index: int,
    leaf_indexes: Iterable[int],
    batch_bytes: int,
    short_columns: Container[str | None] = (),
) -> int:
    """Return how many rows of a row group have about `batch_bytes` in the columns `leaf_indexes`.

    Each value of a column with a dictionary counts as its longest entry. Finding that reads
    the dictionary, which is skipped for the paths in `short_columns`.
    """
    group = metadata.row_group(group_index)

    def count_rows(decoded_bytes: int) -> int:
        return max(1, int(group.num_rows) * batch_bytes // max(decoded_bytes, batch_bytes))

    chunks = {index: group.column(index) for index in leaf_indexes}
    size_bytes = sum(map(estimate_chunk_bytes, chunks.values()))
    encoded_indexes = []
    for index, chunk in chunks.items():
        if not chunk.has_dictionary_page or chunk.path_in_schema in short_columns:
            continue
        if chunk.physical_type == "FIXED_LEN_BYTE_ARRAY":
            size_bytes += chunk.num_values * metadata.schema.column(index).length
        elif chunk.physical_type == "BYTE_ARRAY":
            encoded_indexes.append(index)
    if encoded_indexes:
        options = {"read_dictionary": encoded_indexes, "pre_buffer": False, "buffer_size": MIB}
        reader = pq.ParquetFile(source, metadata=metadata, **options).reader
        row_count = min(count_rows(size_bytes), _MAX_PROBED_ROW_COUNT)
        for index in encoded_indexes:
            batches = reader.iter_batches(row_count, [group_index], [index], use_threads=False)
            # The first batch that has a value has the whole dictionary.
            lengths = (_measure_longest_entry(batch.to_struct_array()) for batch in batches)
            size_bytes += chunks[index].num_values * next(filter(None, lengths), 0)
    return count_rows(size_bytes)


def _measure_longest_entry(array: pa.Array) -> int:
    """Return the bytes of the longest string in the dictionaries within `array`."""
    if isinstance(array.type, pa.BaseExtensionType):
        return _measure_longest_entry(array.storage)
    if pa.types.is_dictionary(array.type):
        return pc.max(pc.binary_length(array.dictionary)).as_py() or 0
    if pa.types.is_struct(array.type):
        return max(map(_measure_longest_entry, array.flatten()), default=0)
    return _measure_longest_entry(array.values) if pa.types.is_nested(array.type) else 0
