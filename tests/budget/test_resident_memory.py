"""Heap allocations count in full, stacks and forks count by use, and the budget holds."""

import contextlib
import mmap
import multiprocessing
import operator
import os
import signal
import tempfile
import threading

import numpy as np
import psutil
import pytest

import headrace
from headrace.libc import create_memfd
from headrace.units import GIB, MIB
from tests.support.measured_cluster import open_dataset, read_errors


def touch_array(size_bytes):
    np.zeros(8 * GIB, np.uint8)[:size_bytes] = 1


def touch_shared_mapping(size_bytes):
    np.frombuffer(mmap.mmap(-1, 8 * GIB), np.uint8)[:size_bytes] = 1


def read_in_one_system_call(size_bytes):
    with tempfile.TemporaryFile() as file:
        file.truncate(size_bytes)
        os.readv(file.fileno(), [np.zeros(8 * GIB, np.uint8)])


def touch_in_threads(size_bytes):
    """The stacks of the threads exceed the budget."""
    barrier = threading.Barrier(40)

    def hold_array():
        array = np.ones(size_bytes // barrier.parties, np.uint8)
        barrier.wait()
        return array

    threading.stack_size(32 * MIB)
    threads = [threading.Thread(target=hold_array) for _ in range(barrier.parties)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def write_file(fd, size_bytes):
    with open(fd, "wb") as file:
        for _ in range(size_bytes // (4 * MIB)):
            file.write(bytes(4 * MIB))


def write_memfd(size_bytes):
    write_file(create_memfd("test"), size_bytes)


def write_tmpfs_file(size_bytes):
    write_file(os.open("/dev/shm", os.O_TMPFILE | os.O_WRONLY), size_bytes)


def assert_only_large_input_fails(run_job, table_path, use_memory, cluster=None):
    sizes = {"a": 120 * MIB, "b": GIB, "c": 120 * MIB}
    items = [{"input_id": input_id, "size_bytes": size} for input_id, size in sizes.items()]
    pipeline = headrace.from_items(items).map(lambda row: {"v": not use_memory(row["size_bytes"])})

    run_job(pipeline, cluster)

    error_types = {key: error.error_type for key, error in read_errors(table_path).items()}
    assert error_types == {"b": "MemoryBudgetExceeded"}


@pytest.mark.parametrize(
    "use_memory",
    [touch_in_threads, write_memfd, pytest.param(write_tmpfs_file, marks=pytest.mark.slow)],
)
def test_only_the_input_that_touches_too_much_is_oversized(run_job, table_path, use_memory):
    assert_only_large_input_fails(run_job, table_path, use_memory)


@pytest.mark.slow
@pytest.mark.parametrize("use_memory", [touch_array, touch_shared_mapping, read_in_one_system_call])
def test_sparse_allocation_counts_by_use_without_the_gate(
    start_cluster, run_job, table_path, use_memory
):
    cluster = start_cluster(512 * MIB, memory_enforcement="poll")

    assert_only_large_input_fails(run_job, table_path, use_memory, cluster)


@pytest.mark.parametrize("use_memory", [touch_array, touch_shared_mapping, read_in_one_system_call])
def test_allocation_above_the_budget_is_refused(run_job, table_path, use_memory):
    def process_row(row):
        if row["size_bytes"] == 120 * MIB:
            return {"v": bool(np.ones(row["size_bytes"], np.uint8).all())}
        return {"v": not use_memory(row["size_bytes"])}

    sizes = {"a": 120 * MIB, "b": MIB, "c": GIB, "d": 120 * MIB}
    items = [{"input_id": input_id, "size_bytes": size} for input_id, size in sizes.items()]

    run_job(headrace.from_items(items).map(process_row))

    errors = read_errors(table_path)
    assert errors.keys() == {"b", "c"}
    for error in errors.values():
        assert error.error_type == "MemoryBudgetExceeded"
        assert "--memory-enforcement poll" in error.message
    assert open_dataset(table_path).to_table()["v"].to_pylist() == [True, True]


def call_beside_large_stacks(function):
    threading.stack_size(32 * MIB)
    for _ in range(40):
        threading.Thread(target=threading.Event().wait, daemon=True).start()
    function()


def call_after_large_stacks_were_unmapped(function):
    stopped = threading.Event()
    threading.stack_size(32 * MIB)
    for thread in (threads := [threading.Thread(target=stopped.wait) for _ in range(40)]):
        thread.start()
    threading.stack_size(MIB // 4)
    for _ in threads:
        threading.Thread(target=threading.Event().wait, daemon=True).start()
    stopped.set()
    for thread in threads:
        thread.join()
    function()


def call_in_forked_process(function):
    weights = np.ones(60 * MIB, np.uint8)
    context = multiprocessing.get_context("fork")
    for _ in range(8):
        context.Process(target=signal.pause).start()
    (child := context.Process(target=function)).start()
    child.join()
    return weights


@pytest.mark.parametrize(
    "call_function",
    [
        operator.call,
        call_beside_large_stacks,
        call_after_large_stacks_were_unmapped,
        call_in_forked_process,
    ],
)
def test_heap_is_bounded_while_the_supervisor_is_stopped(
    shared_cluster, tmp_path, table_path, call_function
):
    supervisor_pid = shared_cluster.process_ids[1]

    def fill_growing_arrays():
        for size_mib in (16, 64, 512):
            arrays = [np.empty(16 * MIB, np.uint8) for _ in range(size_mib // 16)]
            os.kill(supervisor_pid, signal.SIGSTOP)
            for array in arrays:
                array.fill(1)
            os.kill(supervisor_pid, signal.SIGCONT)
            (tmp_path / f"filled-{size_mib}").touch()

    def process_row(row):
        if row["input_id"] == "1":
            call_function(fill_growing_arrays)
        return row

    pipeline = headrace.from_items(range(2)).map(process_row).write_delta(table_path)
    shared_cluster.client.submit(pipeline).wait()

    assert {path.name for path in tmp_path.glob("filled-*")} == {"filled-16", "filled-64"}
    assert list(read_errors(table_path)) == ["1"]


def read_proportional_size(root_pid):
    """Return the PSS of a process tree. `MemorySampler` counts a forked page in each process."""
    root, size_bytes = psutil.Process(root_pid), 0
    for process in [root, *root.children(recursive=True)]:
        with contextlib.suppress(psutil.Error):
            size_bytes += process.memory_full_info().pss
    return size_bytes


@pytest.mark.slow
def test_forked_processes_are_charged_for_the_pages_that_they_copy(start_cluster, table_path):
    class ForkingModel:
        def __init__(self):
            self.weights = np.ones(150 * MIB, np.uint8)

        def __call__(self, row):
            context = multiprocessing.get_context("fork")
            barrier = context.Barrier(6)

            def modify_weights():
                self.weights[: row["copied_bytes"]] = 2
                barrier.wait()

            children = [context.Process(target=modify_weights) for _ in range(barrier.parties)]
            for child in children:
                child.start()
            for child in children:
                child.join()
            return {"exit_code": max(abs(child.exitcode) for child in children)}

    items = [{"copied_bytes": size} for size in (4 * MIB, 150 * MIB, 5 * MIB)]
    pipeline = headrace.from_items(items).map(ForkingModel, resources={"model": 1})
    cluster = start_cluster(512 * MIB)
    job = cluster.client.submit(pipeline.write_delta(table_path))

    peak_bytes = 0
    while job.get_status().state not in ("succeeded", "failed"):
        peak_bytes = max(peak_bytes, read_proportional_size(cluster.process_ids[1]))

    assert 150 * MIB < peak_bytes <= cluster.budget_bytes
    assert list(read_errors(table_path)) == [str(150 * MIB)]
    assert open_dataset(table_path).to_table()["exit_code"].to_pylist() == [0, 0]


@pytest.mark.slow
def test_closure_is_in_memory_once_per_executor(run_job, table_path):
    weights = np.arange(180 * MIB // 8)

    run_job(headrace.from_items([{"index": 5}]).map(lambda row: {"v": int(weights[row["index"]])}))

    assert open_dataset(table_path).to_table()["v"].to_pylist() == [5]


def test_group_that_is_kept_whole_and_does_not_fit_fails_only_its_input(run_job, table_path):
    def generate_rows(row):
        for _ in range(1000 if row["input_id"] == "2" else 20):
            yield {"frame": np.ones(MIB, np.uint8)}

    frames = headrace.from_items(range(5)).flat_map(generate_rows).map_batches(lambda batch: batch)

    run_job(frames.flat_map_groups(lambda rows: [{"count": len(list(rows))}]))

    assert list(read_errors(table_path)) == ["2"]
    assert open_dataset(table_path).to_table()["count"].to_pylist() == [20] * 4
