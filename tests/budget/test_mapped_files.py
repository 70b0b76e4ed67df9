"""Stages that map files. `run_job` compares the worker's peak with its budget of 512 MiB."""

import mmap
import time

import numpy as np
import pytest

import headrace
from headrace.errors import JobFailedError
from headrace.memory.mappings import compute_reservation_limit
from headrace.units import KIB, MIB
from tests.support.clip_stages import Model, build_clips, count_model_loads, decode_frames
from tests.support.measured_cluster import read_errors, verify_frames


@pytest.fixture
def create_files(tmp_path):
    """A function that returns an input with a sparse file for each size."""

    def create_files(*sizes):
        for index, size_bytes in enumerate(sizes):
            with open(tmp_path / f"{index}.data", "wb") as file:
                file.truncate(size_bytes)
        return [{"input_id": str(i), "path": f"{tmp_path}/{i}.data"} for i in range(len(sizes))]

    yield create_files
    for path in tmp_path.glob("*.data"):
        path.unlink()


def touch_file(path):
    data = np.memmap(path, mode="r")
    data[:: mmap.PAGESIZE].max()
    time.sleep(0.05)  # The sampler must see the pages.
    return data


class MappedModel(Model):
    def __init__(self, trace_directory, paths):
        super().__init__(trace_directory, row_s=0.005)
        self._weights = [touch_file(path) for path in paths]


def build_model_pipeline(clips, trace_directory, files):
    arguments = (str(trace_directory), [file["path"] for file in files])
    frames = headrace.from_items(clips).flat_map(decode_frames)
    return frames.map_batches(MappedModel, resources={"model": 1}, fn_constructor_args=arguments)


@pytest.mark.parametrize("is_mapped_first", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_mapping_that_does_not_fit_beside_the_heap_fails_its_input(
    run_job, create_files, table_path, is_mapped_first
):
    def read_file(row):
        arrays = [np.memmap(row["path"], mode="r")] if is_mapped_first else []
        arrays += [np.ones(250 * MIB, np.uint8), touch_file(row["path"])]
        return {"value": 1}

    status = run_job(headrace.from_items(create_files(300 * MIB, MIB)).map(read_file))

    errors = read_errors(table_path)
    assert errors.keys() == {"0"}
    assert errors["0"].error_type == "MemoryBudgetExceeded"
    assert "a memory-mapped file counts in full" in errors["0"].message
    assert status.committed_count == 1


def test_stage_that_leaks_mappings_is_replaced_without_blame(run_job, create_files):
    leaked = []

    def leak_mapping(row):
        leaked.append(np.memmap(row["path"], mode="r"))
        assert sum(map(len, leaked)) < 512 * MIB
        return {"value": 1}

    status = run_job(headrace.from_items(create_files(*[120 * MIB] * 5)).map(leak_mapping))

    assert status.committed_count == 5


def test_freed_shared_memory_fails_no_input(run_job):
    def map_shared_memory(_):
        mmap.mmap(-1, 280 * MIB).close()
        return {"value": 1}

    status = run_job(headrace.from_items(range(6)).map(map_shared_memory))

    assert status.committed_count == 6


def test_mapped_weights_are_shared_by_all_slots(run_job, create_files, tmp_path, table_path):
    clips = build_clips(10, 10, KIB)

    run_job(build_model_pipeline(clips, tmp_path, create_files(200 * MIB)))

    verify_frames(table_path, clips)
    assert count_model_loads(tmp_path) == 2


def test_mapped_weights_that_do_not_fit_fail_the_job(run_job, create_files, tmp_path):
    files = create_files(100 * MIB, 300 * MIB)

    with pytest.raises(JobFailedError, match="stage 'MappedModel' needs at least 4"):
        run_job(build_model_pipeline(build_clips(1, 1, KIB), tmp_path, files))


@pytest.mark.parametrize("delay_s", [0, 1.5], ids=["starting_writer", "loaded_writer"])
def test_files_on_both_sides_of_the_reservation_limit_can_be_mapped(run_job, create_files, delay_s):
    limit_bytes = compute_reservation_limit(512 * MIB)
    files = create_files(limit_bytes, limit_bytes + 1, 512 * MIB, 100 * 512 * MIB)

    def read_last_byte(row):
        time.sleep(delay_s)
        return {"value": int(np.memmap(row["path"], mode="r")[-1])}

    status = run_job(headrace.from_items(files).map(read_last_byte))

    assert status.committed_count == len(files)


@pytest.mark.slow
def test_mapped_file_larger_than_the_budget_streams_through(run_job, create_files):
    def read_frames(row):
        for frame in np.memmap(row["path"], mode="r").reshape(-1, MIB):
            time.sleep(0.001)
            yield {"value": int(frame[:: mmap.PAGESIZE].max())}

    status = run_job(headrace.from_items(create_files(600 * MIB)).flat_map(read_frames))

    assert status.row_count == 600


def test_mapping_counts_once_in_the_reported_peak(run_job, create_files):
    def read_file(row):
        data = np.memmap(row["path"], mode="r")
        print("This log record reaches the supervisor before its next measurement.", flush=True)
        time.sleep(0.4)
        return {"value": int(data[0])}

    status = run_job(headrace.from_items(create_files(*[280 * MIB] * 4)).map(read_file))

    assert 0.5 < status.peak_memory_share <= 1
