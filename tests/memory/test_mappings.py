"""File mappings are reserved at the gate, once per worker, for as long as they exist."""

import asyncio
import ctypes
import gc
import mmap
import os
import signal
import tempfile
from multiprocessing.shared_memory import SharedMemory

import numpy as np
import psutil
import pytest

from headrace.libc import release_free_memory
from headrace.units import KIB, MIB
from tests.support import gate_executor
from tests.support.gate_executor import map_file, release_all, retain
from tests.support.gate_supervisor import BUDGET_BYTES, GateSupervisor

FILE_BYTES = 64 * MIB


@pytest.fixture(scope="module")
def shared_supervisor():
    with GateSupervisor() as supervisor:
        yield supervisor


@pytest.fixture
def supervisor(shared_supervisor):
    yield shared_supervisor
    for process in list(shared_supervisor.processes):
        shared_supervisor.close_executor(process)
        shared_supervisor.run(process.wait())
    assert measure_reservations(shared_supervisor) == 0


@pytest.fixture
def executor(supervisor):
    return supervisor.start_executor()


@pytest.fixture
def path(tmp_path):
    with open(tmp_path / "data", "wb") as file:
        file.truncate(FILE_BYTES)
    return file.name


def measure_baseline(supervisor):
    """Return the overhead without the garbage and the executors of earlier tests."""
    gc.collect()
    release_free_memory()
    supervisor.server._monitor.poll_processes()
    return supervisor.server.measure_overhead()


def measure_reservations(supervisor):
    supervisor.measure_heaps()
    return supervisor.server.file_reservations.size_bytes


def measure_settled_overhead(supervisor):
    supervisor.run(asyncio.sleep(1.5))  # Longer than the monitor's idle interval.
    return supervisor.server.measure_overhead()


@pytest.mark.parametrize("access", [mmap.ACCESS_READ, mmap.ACCESS_WRITE])
def test_mapping_is_reserved_until_its_last_process_unmaps_it(supervisor, path, access):
    first, second = supervisor.start_executor(), supervisor.start_executor()

    supervisor.call_function(first, map_file, path, access)
    assert supervisor.get_large_request_sizes() == [FILE_BYTES]
    supervisor.call_function(second, map_file, path, access)
    assert supervisor.get_large_request_sizes() == []
    assert measure_reservations(supervisor) == FILE_BYTES

    supervisor.call_function(first, release_all)
    assert measure_reservations(supervisor) == FILE_BYTES
    supervisor.call_function(second, release_all)
    supervisor.wait_until(lambda: measure_reservations(supervisor) == 0)


def test_small_mappings_add_up(supervisor, executor, path):
    for offset in range(0, 4 * MIB, 64 * KIB):
        supervisor.call_function(executor, map_file, path, mmap.ACCESS_READ, 64 * KIB, offset)

    assert measure_reservations(supervisor) == 4 * MIB


def test_deleted_file_stays_reserved(supervisor, executor, path):
    supervisor.call_function(executor, map_file, path)
    supervisor.call_function(executor, lambda: len(np.memmap(path, mode="r", shape=8 * MIB)))
    os.unlink(path)

    supervisor.wait_until(lambda: measure_reservations(supervisor) <= FILE_BYTES)

    assert measure_reservations(supervisor) == FILE_BYTES


def test_forked_child_keeps_the_reservation(supervisor, executor, path):
    supervisor.call_function(executor, map_file, path)
    child_pid = supervisor.call_function(executor, lambda: os.fork() or signal.pause())

    supervisor.call_function(executor, release_all)

    assert measure_reservations(supervisor) == FILE_BYTES
    os.kill(child_pid, signal.SIGKILL)
    supervisor.wait_until(lambda: measure_reservations(supervisor) == 0)


@pytest.mark.parametrize("directory", [None, "/dev/shm"])
def test_resized_mapping_is_charged_at_its_new_size(supervisor, executor, tmp_path, directory):
    def grow_mapping():
        with tempfile.TemporaryFile(dir=directory or tmp_path) as file:
            file.truncate(MIB)
            retain(mapping := mmap.mmap(file.fileno(), MIB))
        mapping.resize(FILE_BYTES)

    expected_bytes = pytest.approx(executor.measure_heap() + FILE_BYTES, abs=8 * MIB)
    supervisor.call_function(executor, grow_mapping)

    assert supervisor.get_large_request_sizes() == [FILE_BYTES - MIB]
    supervisor.wait_until(lambda: psutil.Process(executor.pid).status() == "sleeping")
    for _ in range(10):
        assert executor.measure_heap() + measure_reservations(supervisor) == expected_bytes
        supervisor.run(asyncio.sleep(0.01))


def test_private_copy_of_a_mapped_file_replaces_its_reservation(supervisor, executor, path):
    """This is how safetensors loads weights for torch."""
    expected_bytes = pytest.approx(executor.measure_heap() + FILE_BYTES, abs=8 * MIB)

    supervisor.call_function(executor, map_file, path)
    supervisor.call_function(executor, map_file, path, mmap.ACCESS_COPY)

    assert executor.measure_heap() == expected_bytes
    assert measure_reservations(supervisor) == 0


def test_shared_memory_is_requested_whether_writable_or_not(supervisor, executor):
    def map_shared_memory():
        segment = SharedMemory(create=True, size=FILE_BYTES)
        map_file(f"/dev/shm/{segment.name}")
        segment.unlink()

    supervisor.call_function(executor, map_shared_memory)

    assert supervisor.request_sizes.count(FILE_BYTES) == 2


def test_libraries_are_not_reserved(supervisor, executor):
    supervisor.call_function(executor, lambda: __import__("pyarrow").__version__)

    assert measure_reservations(supervisor) < MIB


def test_pages_of_a_mapping_above_the_limit_are_dropped_without_data_loss(
    supervisor, executor, path
):
    def write_values():
        retain(private_values := np.memmap(path, np.int32, "c"))
        private_values[0] = -1
        retain(values := np.memmap(path, np.int32, "r+"))
        values[: FILE_BYTES // 4] = np.arange(FILE_BYTES // 4, dtype=np.int32)

    os.truncate(path, 2 * BUDGET_BYTES)
    process = psutil.Process(executor.pid)
    limit_bytes = process.memory_info().shared + FILE_BYTES // 2

    supervisor.call_function(executor, write_values)

    assert measure_reservations(supervisor) == 0
    supervisor.wait_until(lambda: process.memory_info().shared < limit_bytes)
    assert np.array_equal(np.fromfile(path, np.int32, FILE_BYTES // 4), np.arange(FILE_BYTES // 4))
    assert supervisor.call_function(executor, lambda: int(gate_executor.retained[0][0])) == -1


def test_native_mapping_above_the_limit_is_polled(supervisor, executor, path):
    def touch_native_mapping():
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
        fd = os.open(path, os.O_RDONLY)
        pointer = libc.mmap(None, BUDGET_BYTES, mmap.PROT_READ, mmap.MAP_SHARED, fd, 0)
        return max(pointer[: FILE_BYTES : mmap.PAGESIZE])

    os.truncate(path, BUDGET_BYTES)
    expected_bytes = measure_baseline(supervisor) + FILE_BYTES // 4

    supervisor.call_function(executor, touch_native_mapping)

    supervisor.wait_until(lambda: supervisor.server.measure_overhead() > expected_bytes)


def test_parts_of_a_mapping_above_the_limit_are_polled(supervisor, executor, path):
    def touch_split_mapping():
        with open(path, "rb") as file:
            retain(mapping := mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ))
        # The kernel splits the mapping into two, each of which is below the limit.
        mapping.madvise(mmap.MADV_RANDOM, BUDGET_BYTES // 2)
        return max(mapping[: FILE_BYTES : mmap.PAGESIZE])

    os.truncate(path, BUDGET_BYTES)
    expected_bytes = pytest.approx(measure_settled_overhead(supervisor) + FILE_BYTES, abs=16 * MIB)

    supervisor.call_function(executor, touch_split_mapping)

    assert measure_settled_overhead(supervisor) == expected_bytes


def test_forked_child_drops_the_pages_of_an_inherited_mapping(supervisor, executor, path):
    def read_in_child():
        values = np.memmap(path, mode="r")
        read_fd, write_fd = os.pipe()
        if not (child_pid := os.fork()):
            os.write(write_fd, values[:FILE_BYTES].max().tobytes())
            signal.pause()
        os.read(read_fd, 1)
        return child_pid

    os.truncate(path, 2 * BUDGET_BYTES)

    child = psutil.Process(supervisor.call_function(executor, read_in_child))

    supervisor.wait_until(lambda: child.memory_info().shared < FILE_BYTES // 2)
