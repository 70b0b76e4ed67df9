"""Stages that load libraries. `run_job` compares the worker's peak with its budget."""

import mmap
import time

import numpy as np
import pytest

import headrace
from headrace.units import GIB, MIB
from tests.support.gate_executor import map_library, map_private
from tests.support.measured_cluster import read_errors


@pytest.fixture
def library_path(tmp_path):
    """A sparse file of twice the largest budget in this module."""
    path = tmp_path / "library.so"
    with path.open("wb") as file:
        file.truncate(2 * GIB)
    yield path
    path.unlink()


def touch_pages(library, end_offset):
    library[: end_offset : mmap.PAGESIZE]


@pytest.mark.parametrize("start_s", [0, pytest.param(0.8, marks=pytest.mark.slow)])
def test_library_waits_until_other_inputs_have_freed_memory(
    run_job, start_cluster, tmp_path, library_path, start_s
):
    progress_path = tmp_path / "progress"

    def fill_memory(row):
        if row["input_id"] == "large":
            arrays = []
            while True:
                arrays.append(np.ones(4 * MIB, np.uint8))
                progress_path.touch()
        yield {"value": 1}

    class Decoder:
        def __init__(self):
            time.sleep(start_s)

        __call__ = staticmethod(fill_memory)

    class Model:
        def __init__(self):
            while not progress_path.exists() or time.time() < progress_path.stat().st_mtime + 1:
                time.sleep(0.02)
            self.library = map_library(library_path)
            touch_pages(self.library, 120 * MIB)
            time.sleep(0.2)  # The sampler must see the pages.

        def __call__(self, batch):
            return {"value": batch["value"]}

    rows = headrace.from_items([{"input_id": "large"}, {"input_id": "small"}])
    rows = rows.flat_map(Decoder)
    status = run_job(rows.map_batches(Model, resources={"model": 1}), start_cluster(GIB))

    assert (status.committed_count, status.error_count) == (1, 1)


def test_allocation_is_compared_with_library_pages_that_no_poll_has_seen(
    run_job, table_path, library_path
):
    def load_and_allocate(_):
        time.sleep(1.5)  # The writer has started, and the monitor is idle.
        library = map_library(library_path)
        time.sleep(1.5)
        touch_pages(library, 200 * MIB)
        array = np.ones(280 * MIB, np.uint8)
        time.sleep(0.2)
        return {"value": len(array)}

    run_job(headrace.from_items([0]).map(load_and_allocate))

    assert read_errors(table_path)["0"].error_type == "MemoryBudgetExceeded"


def test_import_that_does_not_fit_stops_at_its_next_allocation(run_job, table_path, library_path):
    def allocate_and_load(_):
        array = np.ones(280 * MIB, np.uint8)
        library = map_library(library_path)
        for end_offset in range(0, 300 * MIB, 8 * MIB):
            touch_pages(library, end_offset)
            map_private(mmap.PAGESIZE)
        time.sleep(0.2)
        return {"value": len(array)}

    run_job(headrace.from_items([0]).map(allocate_and_load))

    assert read_errors(table_path)["0"].error_type == "MemoryBudgetExceeded"


def test_mostly_untouched_library_loads_on_a_nearly_full_worker(run_job, library_path):
    def allocate_and_load(_):
        array = np.ones(290 * MIB, np.uint8)
        touch_pages(map_library(library_path), 2 * MIB)
        return {"value": len(array)}

    status = run_job(headrace.from_items(range(3)).map(allocate_and_load))

    assert status.committed_count == 3
