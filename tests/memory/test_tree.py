"""What an executor is charged for, and that the charges cover the resident memory."""

import asyncio
import ctypes
import mmap
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time

import numpy as np
import psutil
import pytest

from headrace.libc import call_libc, create_memfd
from headrace.units import MIB
from tests.support import gate_executor
from tests.support.gate_executor import (
    allocate_array,
    get_address,
    map_private,
    release_all,
    retain,
    start_daemon,
)
from tests.support.gate_supervisor import GateSupervisor, provide_executor, provide_supervisor  # noqa: F401

TOLERANCE_BYTES = 8 * MIB


def approximate_size(size_bytes):
    return pytest.approx(size_bytes, abs=TOLERANCE_BYTES)


def receive_results_within(supervisor, pss_limit_bytes):
    """Return a result from each executor, checking the PSS of the tree while they run."""
    tasks = [
        supervisor.loop.create_task(supervisor.receive_result(process))
        for process in supervisor.processes
    ]

    def check_progress():
        assert supervisor.read_tree_pss() <= pss_limit_bytes
        return all(task.done() for task in tasks)

    supervisor.wait_until(check_progress)
    return [task.result() for task in tasks]


def test_charge_follows_allocation_and_release(supervisor, executor):
    idle_bytes = executor.measure_heap()

    supervisor.call_function(executor, allocate_array, 64 * MIB)
    assert executor.measure_heap() == approximate_size(idle_bytes + 64 * MIB)

    supervisor.call_function(executor, release_all)
    assert executor.measure_heap() == approximate_size(idle_bytes)


def test_grant_is_charged_exactly_once_before_and_after_it_takes_effect(supervisor, executor):
    idle_bytes = executor.measure_heap()
    supervisor.limit_bytes = idle_bytes + 32 * MIB
    supervisor.submit_call(executor, lambda: retain(map_private(200 * MIB)))
    supervisor.wait_until(lambda: supervisor.waiting)
    # At idle priority on this thread's core, the executor resumes long after the grant.
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(executor.pid, {min(cores)})
    os.sched_setscheduler(executor.pid, os.SCHED_IDLE, os.sched_param(0))
    os.sched_setaffinity(0, {min(cores)})
    try:
        executor.grant_request(supervisor.waiting.pop()[1].request_id)
        charges = [executor.measure_heap() for _ in range(20)]
    finally:
        os.sched_setaffinity(0, cores)
    supervisor.run(supervisor.receive_result(executor))
    charges.append(executor.measure_heap())

    assert charges == [approximate_size(idle_bytes + 200 * MIB)] * 21


def test_freed_grant_expires_while_its_thread_keeps_running(supervisor, executor):
    def free_and_spin():
        map_private(200 * MIB).close()
        while True:
            pass

    supervisor.submit_call(executor, free_and_spin)
    supervisor.wait_until(lambda: 200 * MIB in supervisor.request_sizes)
    supervisor.wait_until(lambda: executor.measure_heap() < 100 * MIB)

    assert executor.sample_activity() == "running"


def test_arena_is_shared_and_neither_gated_nor_charged(supervisor, executor):
    idle_bytes = executor.measure_heap()

    supervisor.call_function(
        executor, lambda: np.frombuffer(gate_executor.arena, np.uint8)[: 64 * MIB].fill(7)
    )

    assert os.pread(supervisor.arena_fd, 1, 64 * MIB - 1) == b"\x07"
    assert supervisor.get_large_request_sizes() == []
    assert executor.measure_heap() == approximate_size(idle_bytes)
    assert idle_bytes < 32 * MIB


@pytest.mark.parametrize("is_anonymous", [True, False])
def test_shared_mapping_is_charged_once_until_unmapped(supervisor, executor, is_anonymous):
    def map_shared():
        with open(create_memfd("test"), "wb") as file:
            file.truncate(100 * MIB)
            retain(mmap.mmap(-1 if is_anonymous else file.fileno(), 100 * MIB))

    idle_bytes = executor.measure_heap()
    supervisor.call_function(executor, map_shared)

    assert supervisor.get_large_request_sizes() == [100 * MIB]
    for _ in range(20):
        assert executor.measure_heap() == approximate_size(idle_bytes + 100 * MIB)
        supervisor.run(asyncio.sleep(0.01))
    supervisor.call_function(executor, release_all)
    supervisor.wait_until(lambda: executor.measure_heap() == approximate_size(idle_bytes))


@pytest.mark.parametrize("flags", [0, pytest.param(0o10000, id="SHM_RDONLY")])
def test_system_v_segment_is_requested_and_charged_until_detached(supervisor, executor, flags):
    def attach_segment():
        segment_id = call_libc("shmget", 0, 100 * MIB, 0o600)
        attach = ctypes.CDLL(None).shmat
        attach.restype = ctypes.c_void_p
        address = attach(segment_id, None, flags)
        call_libc("shmctl", segment_id, 0, 0)  # IPC_RMID frees it once it is detached.
        return address

    idle_bytes = executor.measure_heap()
    address = supervisor.call_function(executor, attach_segment)

    assert supervisor.get_large_request_sizes() == [100 * MIB]
    for _ in range(20):
        assert executor.measure_heap() == approximate_size(idle_bytes + 100 * MIB)
        supervisor.run(asyncio.sleep(0.01))
    supervisor.call_function(executor, call_libc, "shmdt", address)
    supervisor.wait_until(lambda: executor.measure_heap() == approximate_size(idle_bytes))


def test_unmapped_memfd_and_tmpfs_file_are_charged(supervisor, executor):
    def write_files():
        files = [open(create_memfd("test"), "wb"), tempfile.TemporaryFile(dir="/dev/shm")]  # noqa: SIM115
        for file in files:
            os.posix_fallocate(file.fileno(), 0, 20 * MIB)
        retain(files)

    expected_bytes = executor.measure_heap() + 40 * MIB
    supervisor.call_function(executor, write_files)

    supervisor.wait_until(lambda: executor.measure_heap() == approximate_size(expected_bytes))


def test_write_protected_pages_stay_charged(supervisor, executor):
    def protect_pages():
        mapping = map_private(64 * MIB)
        np.frombuffer(mapping, np.uint8).fill(1)
        call_libc("mprotect", get_address(mapping), len(mapping), mmap.PROT_READ)
        retain([mapping, map_private(64 * MIB)])

    expected_bytes = executor.measure_heap() + 128 * MIB
    supervisor.call_function(executor, protect_pages)

    supervisor.wait_until(lambda: executor.measure_heap() == approximate_size(expected_bytes))


def test_file_backed_weights_are_counted_once_as_overhead(supervisor, tmp_path):
    def load_weights(path):
        weights = np.memmap(path, mode="r")
        retain(weights)
        return int(weights[:: mmap.PAGESIZE].sum())

    path = tmp_path / "weights"
    np.ones(64 * MIB, np.uint8).tofile(path)
    executors = [supervisor.start_executor() for _ in range(3)]
    heap_bytes = supervisor.measure_heaps()
    expected_bytes = supervisor.server.measure_overhead() + 64 * MIB

    for process in executors:
        supervisor.call_function(process, load_weights, str(path))

    supervisor.wait_until(lambda: supervisor.server.measure_overhead() >= expected_bytes - 32 * MIB)
    assert supervisor.server.measure_overhead() <= expected_bytes + 32 * MIB
    assert supervisor.measure_heaps() == approximate_size(heap_bytes)


def test_fork_requests_a_copy_of_the_heap(supervisor, executor):
    def fork_child():
        return os.fork() or signal.pause()

    supervisor.call_function(executor, allocate_array, 64 * MIB)
    parent_bytes = executor.measure_heap()

    child_pid = supervisor.call_function(executor, fork_child)

    assert supervisor.get_large_request_sizes() == [approximate_size(parent_bytes)]
    assert executor.measure_heap() == approximate_size(2 * parent_bytes)
    os.kill(child_pid, signal.SIGKILL)
    supervisor.wait_until(lambda: executor.measure_heap() == approximate_size(parent_bytes))


def test_vfork_child_is_not_charged_for_the_heap_of_its_parent(supervisor, executor, tmp_path):
    def spawn_with_blocked_exec(fifo_path):
        os.posix_fallocate(create_memfd("marker"), 0, 20 * MIB)  # Reveals the next poll.
        actions = [(os.POSIX_SPAWN_OPEN, 0, fifo_path, os.O_RDONLY, 0)]
        os.posix_spawnp("true", ["true"], os.environ, file_actions=actions)

    os.mkfifo(tmp_path / "fifo")
    supervisor.call_function(executor, allocate_array, 64 * MIB)
    expected_bytes = executor.measure_heap() + 20 * MIB

    supervisor.submit_call(executor, spawn_with_blocked_exec, str(tmp_path / "fifo"))
    supervisor.wait_until(psutil.Process(executor.pid).children)
    supervisor.wait_until(lambda: executor.measure_heap() >= expected_bytes)

    assert executor.measure_heap() == approximate_size(expected_bytes)


def test_subprocesses_share_the_limit(supervisor, executor):
    def run_subprocesses():
        code = "import time; data = b'x' * (50 << 20); time.sleep(0.1)"
        children = [subprocess.Popen([sys.executable, "-S", "-c", code]) for _ in range(4)]
        return [child.wait() for child in children]

    supervisor.limit_bytes = executor.measure_heap() + 110 * MIB
    pss_limit_bytes = supervisor.measure_total() + 110 * MIB + TOLERANCE_BYTES
    supervisor.submit_call(executor, run_subprocesses)

    assert receive_results_within(supervisor, pss_limit_bytes) == [[0] * 4]


def test_daemonized_descendant_is_charged(supervisor, executor):
    expected_bytes = 2 * executor.measure_heap() + 64 * MIB

    supervisor.call_function(executor, start_daemon, 64 * MIB)

    assert executor.measure_heap() == approximate_size(expected_bytes)


def test_blas_buffer_is_requested_on_first_use(supervisor, executor):
    def multiply_matrices():
        matrix = np.ones((300, 300))
        return float((matrix @ matrix).sum())

    assert executor.measure_heap() < 32 * MIB
    assert supervisor.call_function(executor, multiply_matrices) == 300**3
    assert executor.measure_heap() >= psutil.Process(executor.pid).memory_info().data


def test_arrow_is_charged_about_what_it_uses(supervisor, executor):
    def write_parquet():
        import pyarrow as pa
        import pyarrow.parquet as pq

        column = pa.Array.from_buffers(pa.int64(), MIB, [None, pa.py_buffer(np.arange(MIB))])
        pq.write_table(pa.Table.from_arrays([column], ["value"]), pa.BufferOutputStream())

    supervisor.limit_bytes = 160 * MIB
    supervisor.call_function(executor, write_parquet)

    assert max(supervisor.request_sizes) <= 32 * MIB
    supervisor.wait_until(lambda: supervisor.read_tree_pss() <= supervisor.measure_total())


def test_concurrent_threads_stay_within_the_limit(supervisor):
    def allocate_randomly(seed):
        # While it waits at the gate, a direct mmap holds neither the GIL nor malloc's lock.
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
        protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        for size_mib in np.random.default_rng(seed).integers(8, 48, 3).tolist():
            pointer = libc.mmap(None, size_mib * MIB, protection, flags, -1, 0)
            ctypes.memset(pointer, 1, size_mib * MIB)
            time.sleep(0.01)
            libc.munmap(pointer, size_mib * MIB)

    def run_threads(seeds):
        threads = [threading.Thread(target=allocate_randomly, args=(seed,)) for seed in seeds]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    executors = [supervisor.start_executor() for _ in range(3)]
    supervisor.limit_bytes = supervisor.measure_heaps() + 100 * MIB
    supervisor.unconditional_bytes = 3 * MIB  # These requests are made with the GIL held.
    pss_limit_bytes = supervisor.measure_total() + 100 * MIB
    for index, process in enumerate(executors):
        supervisor.submit_call(process, run_threads, range(3 * index, 3 * index + 3))

    assert receive_results_within(supervisor, pss_limit_bytes) == [None] * 3


def test_poll_mode_measures_resident_bytes_of_the_whole_tree():
    with GateSupervisor(is_gated=False) as supervisor:
        executor = supervisor.start_executor()
        expected_bytes = executor.measure_heap() + 104 * MIB  # The fork shares its pages.

        supervisor.call_function(executor, start_daemon, 40 * MIB)
        supervisor.call_function(executor, allocate_array, 64 * MIB)
        supervisor.call_function(executor, lambda: retain(map_private(500 * MIB)))

        supervisor.wait_until(lambda: executor.measure_heap() == approximate_size(expected_bytes))


def test_low_priority_applies_to_all_threads_and_any_of_them_counts_as_running(
    supervisor, executor
):
    def start_spinning_thread():
        def spin():
            while True:
                pass

        (thread := threading.Thread(target=spin, daemon=True)).start()
        return thread.native_id

    thread_id = supervisor.call_function(executor, start_spinning_thread)
    supervisor.wait_until(lambda: executor.sample_activity() == "sleeping")

    executor.lower_priority()

    assert [os.getpriority(os.PRIO_PROCESS, key) for key in (executor.pid, thread_id)] == [19, 19]
    supervisor.wait_until(lambda: executor.sample_activity() == "running")
