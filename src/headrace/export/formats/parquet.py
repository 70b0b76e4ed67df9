"""Parquet files that all have the same schema."""

from itertools import chain
from pathlib import Path

import pyarrow as pa

from headrace.export.formats.directory import DirectoryFormat
from headrace.export.source_file import SourceFile
from headrace.table.writing.data_file import open_parquet_writer
from headrace.table.writing.half_precision import find_half_precision_columns


class ParquetFormat(DirectoryFormat):
    suffix = ".parquet"
    can_add_columns = False

    def write_file(self, source: SourceFile, local_path: Path) -> None:
        write_parquet(source, local_path)


def write_parquet(source: SourceFile, local_path: Path) -> None:
    """Copy the bytes of `source`, with their checksums, unless it lacks a column of the schema."""
    if not source.needs_conversion:
        source.copy_bytes(local_path)
        return
    tables = source.iterate_rows()
    first_rows = next(tables, source.schema.empty_table())
    half_precision_paths = find_half_precision_columns(first_rows)
    with (
        pa.OSFile(str(local_path), "wb") as sink,
        open_parquet_writer(sink, source.schema, None, half_precision_paths) as writer,
    ):
        for rows in chain([first_rows], tables):
            writer.write_table(rows)
