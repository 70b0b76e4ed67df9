"""Library pages that only the import touched do not stay in the budget."""

import os

import pyarrow as pa
import pyarrow.parquet as pq

from headrace.memory.pages import release_library_pages
from headrace.memory.procfs import read_memory_status


def test_libraries_work_after_their_pages_are_released(tmp_path):
    table = pa.table({"value": range(1000)})
    resident_bytes = read_memory_status(os.getpid()).file_bytes

    release_library_pages()

    assert read_memory_status(os.getpid()).file_bytes < resident_bytes / 2
    pq.write_table(table, tmp_path / "table.parquet")
    assert pq.read_table(tmp_path / "table.parquet") == table
