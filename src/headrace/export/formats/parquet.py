"""Parquet files that all have the same schema."""

from pathlib import Path

import pyarrow as pa

from headrace.export.formats.directory import DirectoryFormat
from headrace.export.source_file import SourceFile
from headrace.table.writing.data_file import open_parquet_writer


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
    with (
        pa.OSFile(str(local_path), "wb") as sink,
        open_parquet_writer(sink, source.schema) as writer,
    ):
        for rows in source.iterate_rows():
            writer.write_table(rows)
