"""Decoding of a Parquet row group in blocks whose size does not depend on its encoding."""

from collections.abc import Container, Iterator
from typing import BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq

from headrace.table.reading.batch_sizes import count_batch_rows, estimate_chunk_bytes
from headrace.units import KIB, MIB

BLOCK_BYTES = 8 * MIB
# A few adjacent rows may have all bytes of a column chunk, so a larger one has no useful bound.
MAX_BOUNDED_CHUNK_BYTES = 128 * MIB
# The rows that Arrow decodes per call where their size has no bound.
UNBOUNDED_STEP_ROW_COUNT = 256
# Larger rows are decoded singly, because measuring their dictionary would take four copies of it.
_LARGE_ROW_BYTES = 64 * KIB


class BlockDecoder:
    """Decodes in steps whose worst case fits memory, and joins them by their actual size.

    Args:
        column_names: The decoded columns, or None for all.
        short_columns: As for `count_batch_rows`.
    """

    def __init__(
        self,
        file: BinaryIO,
        reader: pq.ParquetFile,
        column_names: list[str] | None,
        short_columns: Container[str | None],
    ) -> None:
        self._file = file
        self._reader = reader
        self._column_names = column_names
        self._short_columns = short_columns
        schema = reader.schema_arrow
        names = set(schema.names if column_names is None else column_names)
        self._leaf_indexes = [
            index for index, path in enumerate(reader.reader.column_paths) if path[0] in names
        ]
        types = " ".join(str(item.type) for item in schema if item.name in names)
        # Such an array has each string once, so its size is not that of its rows.
        self._has_shared_values = "dictionary<" in types
        # Arrow does not return the dictionary of such a column.
        self._has_extension_type = "extension<" in types

    def iterate_blocks(self, group_index: int, max_row_count: int) -> Iterator[pa.RecordBatch]:
        """Yield the rows of a row group in batches of about `BLOCK_BYTES` or fewer."""
        step_row_count = min(self._count_step_rows(group_index), max_row_count)
        steps = self._reader.iter_batches(
            step_row_count, [group_index], self._column_names, use_threads=False
        )
        if self._has_shared_values:
            yield from steps
            return
        batches, row_count, size_bytes = [], 0, 0
        for batch in steps:
            batches.append(batch)
            row_count += len(batch)
            size_bytes += batch.get_total_buffer_size()
            if 2 * size_bytes >= BLOCK_BYTES or row_count + step_row_count > max_row_count:
                yield _take_joined_batch(batches)
                row_count = size_bytes = 0
        if batches:
            yield _take_joined_batch(batches)

    def _count_step_rows(self, group_index: int) -> int:
        metadata, indexes = self._reader.metadata, self._leaf_indexes
        group = metadata.row_group(group_index)
        chunks = list(map(group.column, indexes))
        if (
            sum(chunk.total_uncompressed_size for chunk in chunks)
            >= _LARGE_ROW_BYTES * group.num_rows
        ):
            return 1
        row_count = count_batch_rows(
            self._file, metadata, group_index, indexes, BLOCK_BYTES, self._short_columns
        )
        if any(map(self._is_unbounded, chunks)):
            return min(row_count, UNBOUNDED_STEP_ROW_COUNT)
        return row_count

    def _is_unbounded(self, chunk: pq.ColumnChunkMetaData) -> bool:
        """Return whether some rows of `chunk` may be far larger than `count_batch_rows` assumes."""
        is_string = chunk.physical_type == "BYTE_ARRAY"
        return bool(
            "DELTA_BYTE_ARRAY" in chunk.encodings
            or (is_string and chunk.has_dictionary_page and self._has_extension_type)
            or estimate_chunk_bytes(chunk) > MAX_BOUNDED_CHUNK_BYTES
        )


def _take_joined_batch(batches: list[pa.RecordBatch]) -> pa.RecordBatch:
    """Return the rows of `batches`, and clear that list."""
    batch = pa.concat_batches(batches) if len(batches) > 1 else batches[0]
    batches.clear()
    return batch
