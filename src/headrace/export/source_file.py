"""Reads one data file of the table with the schema of the export, in bounded memory."""

import shutil
from collections.abc import Iterator
from functools import cached_property
from typing import IO

import pyarrow as pa

from headrace.export.records import ExportSchema
from headrace.export.vectors import fix_lengths, list_vector_columns, measure_lengths, merge_lengths
from headrace.table.reading import data_files


class VectorLengthError(Exception):
    """A list does not have the fixed size of its column."""


def build_arrow_schema(schema: ExportSchema) -> pa.Schema:
    return fix_lengths(data_files.build_file_schema(schema.delta_schema), schema.vector_lengths)


class SourceFile:
    """An open data file.

    Attributes:
        vector_lengths: The lengths of the lists that `iterate_rows` has read so far.
    """

    def __init__(self, file: data_files.DataFileReader, schema: ExportSchema) -> None:
        self.row_count: int = file.metadata.num_rows
        self.vector_lengths: dict[str, int] = {}
        self._file = file
        self._export_schema = schema

    @cached_property
    def schema(self) -> pa.Schema:
        return build_arrow_schema(self._export_schema)

    @property
    def needs_conversion(self) -> bool:
        """Whether the file lacks a column or field of `schema`, or stores it in another way."""
        is_legacy = any(column.physical_type == "INT96" for column in self._file.schema)
        return is_legacy or self._file.schema_arrow != self.schema

    def copy_bytes(self, sink: IO[bytes]) -> None:
        self._file.source.seek(0)
        shutil.copyfileobj(self._file.source, sink, data_files.BATCH_BYTES)

    def iterate_rows(self) -> Iterator[pa.Table]:
        """Yield the rows with `schema`, or raise `VectorLengthError`."""
        delta_schema = self._export_schema.delta_schema
        file_schema = data_files.build_file_schema(delta_schema)
        vector_names = list_vector_columns(file_schema)
        for batch in data_files.iterate_rows(self._file):
            rows = pa.Table.from_batches([batch])
            rows = data_files.conform_rows(rows, delta_schema, file_schema)
            lengths = measure_lengths(rows, vector_names)
            self.vector_lengths = merge_lengths([self.vector_lengths, lengths])
            for name, length in self._export_schema.vector_lengths.items():
                if lengths.get(name, length) != length:
                    raise VectorLengthError(name)
            yield rows.cast(self.schema) if self._export_schema.vector_lengths else rows
