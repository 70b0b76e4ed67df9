"""Reads one data file of the table with the schema of the export, in bounded memory."""

import os
import shutil
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa

from headrace.export.page_checksums import check_page_checksums
from headrace.export.records import CopyTask, ExportSchema
from headrace.export.vectors import fix_lengths, list_vector_columns, measure_lengths, merge_lengths
from headrace.table.reading import data_files

# The page, its decoded values, their conversion and the writer's buffers exist at once.
_COPIES_PER_ROW_GROUP = 5


class VectorLengthError(Exception):
    """A list does not have the fixed size of its column."""


def build_arrow_schema(schema: ExportSchema) -> pa.Schema:
    return fix_lengths(data_files.build_file_schema(schema.delta_schema), schema.vector_lengths)


class SourceFile:
    """An open data file.

    Attributes:
        decoder_count: The threads that decode the row groups of a local file, each a whole one.
        vector_lengths: The lengths of the lists that `iterate_rows` has read so far.
    """

    def __init__(
        self, path: str, file: data_files.DataFileReader, task: CopyTask, decoder_count: int = 1
    ) -> None:
        self.decoder_count = decoder_count
        self.schema = build_arrow_schema(task.schema)
        self.target_schema = task.target_schema
        self.row_count: int = file.metadata.num_rows
        self.vector_lengths: dict[str, int] = {}
        self._uri = f"{task.table_uri}/{path}"
        self.is_local = self._uri.startswith("/")
        self._is_target_local = task.target_uri.startswith("/")
        self._file = file
        self._export_schema = task.schema

    def estimate_memory(self) -> int:
        """Return about the most bytes that a conversion holds at once."""
        groups = map(self._file.metadata.row_group, range(self._file.num_row_groups))
        group_bytes = max([data_files.BATCH_BYTES, *map(data_files.estimate_decoded_bytes, groups)])
        return int(_COPIES_PER_ROW_GROUP * group_bytes * self.decoder_count)

    def omit_missing_columns(self) -> None:
        """Remove the columns from `schema` that the file does not store."""
        stored_fields = self._file.schema_arrow
        names = {field.name for field in stored_fields if not pa.types.is_null(field.type)}
        self.schema = pa.schema(field for field in self.schema if field.name in names)

    @property
    def needs_conversion(self) -> bool:
        """Whether the file lacks a column or field of `schema`, or stores it in another way."""
        is_legacy = any(column.physical_type == "INT96" for column in self._file.schema)
        return is_legacy or self._file.schema_arrow != self.schema

    def copy_bytes(self, local_path: Path) -> None:
        """Copy the file and verify the copy, because most readers ignore its checksums."""
        if self.is_local:
            shutil.copyfile(self._uri, local_path)  # The kernel copies it.
        else:
            self._file.source.seek(0)
            with local_path.open("wb") as sink:
                shutil.copyfileobj(self._file.source, sink, data_files.BATCH_BYTES)
        with local_path.open("rb") as copy, ThreadPoolExecutor(1) as pool:
            # The disk writes the copy meanwhile. That of a bucket is only temporary.
            sync = pool.submit(os.fsync, copy.fileno()) if self._is_target_local else None
            check_page_checksums(copy.fileno(), self._file.metadata)
            if sync:
                sync.result()

    def iterate_rows(self) -> Iterator[pa.Table]:
        """Yield the rows with `schema`, or raise `VectorLengthError`."""
        delta_schema = self._export_schema.delta_schema
        file_schema = data_files.build_file_schema(delta_schema)
        vector_names = list_vector_columns(file_schema)
        for batch in self._iterate_slices():
            rows = pa.Table.from_batches([batch])
            rows = data_files.conform_rows(rows, delta_schema, file_schema)
            lengths = measure_lengths(rows, vector_names)
            self.vector_lengths = merge_lengths([self.vector_lengths, lengths])
            for name, length in self._export_schema.vector_lengths.items():
                if lengths.get(name, length) != length:
                    raise VectorLengthError(name)
            # A cast releases the GIL even if it changes nothing.
            columns = ((rows[field.name], field.type) for field in self.schema)
            arrays = [item if item.type == type_ else item.cast(type_) for item, type_ in columns]
            yield pa.Table.from_arrays(arrays, schema=self.schema)

    def _iterate_slices(self) -> Iterator[pa.RecordBatch]:
        """A null takes no bytes in the file, but a whole vector in a list of a fixed size."""
        types = [field.type for field in self.schema if pa.types.is_fixed_size_list(field.type)]
        row_bytes = sum(item.list_size * item.value_type.byte_width for item in types)
        for batch in self._iterate_batches():
            max_bytes = max(data_files.BATCH_BYTES, batch.nbytes)
            row_count = max(1, max_bytes // row_bytes if row_bytes else len(batch))
            yield from (batch[i : i + row_count] for i in range(0, len(batch), row_count))

    def _iterate_batches(self) -> Iterator[pa.RecordBatch]:
        if not self.is_local:
            yield from data_files.iterate_rows(self._file)
        elif self.decoder_count == 1:
            yield from self._iterate_local_batches()
        else:
            with ThreadPoolExecutor(self.decoder_count) as pool:
                futures = deque[Future[list[pa.RecordBatch]]]()
                for index in range(self._file.num_row_groups):
                    futures.append(pool.submit(self._read_row_group, index))
                    if len(futures) > self.decoder_count:
                        yield from futures.popleft().result()
                while futures:
                    yield from futures.popleft().result()

    def _read_row_group(self, index: int) -> list[pa.RecordBatch]:
        return list(self._iterate_local_batches([index]))

    def _iterate_local_batches(
        self, row_groups: list[int] | None = None
    ) -> Iterator[pa.RecordBatch]:
        # Arrow reads its own file without the GIL, for which the threads would otherwise wait.
        with pa.OSFile(self._uri) as file:
            reader = data_files.DataFileReader(file, metadata=self._file.metadata)
            yield from data_files.iterate_rows(reader, row_groups)
