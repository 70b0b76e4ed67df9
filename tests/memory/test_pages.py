"""Library pages that only the import touched do not stay in the budget."""

import os
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from headrace.memory import pages, procfs
from headrace.memory.pages import release_library_pages
from headrace.memory.procfs import read_memory_status


def test_libraries_work_after_their_pages_are_released(tmp_path):
    table = pa.table({"value": range(1000)})
    resident_bytes = read_memory_status(os.getpid()).file_bytes

    release_library_pages()

    assert read_memory_status(os.getpid()).file_bytes < resident_bytes / 2
    pq.write_table(table, tmp_path / "table.parquet")
    assert pq.read_table(tmp_path / "table.parquet") == table


def test_file_pages_are_estimated_without_pagemap(monkeypatch):
    def measure_file_pages():
        scan = pages.scan_pages(os.getpid(), read_memory_status(os.getpid()), set())
        return pages.count_file_bytes([scan, scan]) + scan.protected_bytes

    expected_bytes = measure_file_pages()
    monkeypatch.setattr(pages, "HAS_PAGEMAP", False)

    assert measure_file_pages() == pytest.approx(expected_bytes, rel=0.2)


def test_descendants_are_found_without_child_lists(monkeypatch):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
        monkeypatch.setattr(procfs, "_HAS_CHILD_LISTS", False)

        assert child.pid in procfs.list_process_tree(os.getpid())
