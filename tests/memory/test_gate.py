"""Which system calls wait at the gate, and the sizes that they request."""

import asyncio
import ctypes
import errno
import mmap
import signal
import subprocess
import sys
import threading

import numpy as np
import psutil
import pytest

from headrace.errors import ConfigurationError
from headrace.libc import call_libc
from headrace.memory.gate import check_gate_support
from headrace.units import GIB, KIB, MIB
from tests.support.gate_executor import get_address, map_private
from tests.support.gate_supervisor import provide_executor, provide_supervisor  # noqa: F401

READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
ALLOCATE_UNDER_SIGNALS = """
import mmap, signal
received = []
signal.signal(signal.SIGALRM, lambda *_: received.append(None))
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
while len(received) < 500:
    mmap.mmap(-1, 4096, mmap.MAP_PRIVATE).close()
signal.setitimer(signal.ITIMER_REAL, 0)
"""


def test_allocation_waits_until_it_is_granted(supervisor, executor):
    supervisor.limit_bytes = executor.measure_heap() + 32 * MIB
    supervisor.submit_call(executor, lambda: int(np.ones(64 * MIB, np.uint8).sum()))
    supervisor.wait_until(lambda: supervisor.waiting)

    assert supervisor.waiting[0][1].size_bytes == 64 * MIB + mmap.PAGESIZE
    assert executor.measure_heap() <= supervisor.limit_bytes

    supervisor.limit_bytes += 64 * MIB
    assert supervisor.run(supervisor.receive_result(executor)) == 64 * MIB


def test_request_of_killed_executor_can_still_be_granted(supervisor, executor):
    supervisor.limit_bytes = GIB
    supervisor.submit_call(executor, np.ones, 4 * GIB, np.uint8)
    supervisor.wait_until(lambda: supervisor.waiting)
    _, request = supervisor.waiting.pop()

    executor.kill()
    assert supervisor.run(executor.wait()) == -signal.SIGKILL
    executor.grant_request(request.request_id)

    assert executor.measure_heap() == 0


def test_gate_fd_is_not_readable_after_hang_up(supervisor, executor):
    executor.kill()
    supervisor.gate_event_count = 0
    supervisor.run(executor.wait())
    supervisor.run(asyncio.sleep(0.05))

    assert supervisor.gate_event_count <= 1
    assert executor.receive_request() is None


def test_signal_handler_of_user_code_does_not_fail_allocations(supervisor, executor):
    supervisor.call_function(executor, exec, ALLOCATE_UNDER_SIGNALS, {})

    assert mmap.PAGESIZE in supervisor.request_sizes


def test_signal_handler_of_subprocess_does_not_fail_allocations(supervisor, executor):
    command = [sys.executable, "-S", "-c", ALLOCATE_UNDER_SIGNALS]

    assert supervisor.call_function(executor, subprocess.call, command) == 0


def test_repeated_recursion_makes_no_requests(supervisor, executor):
    def recurse(depth):
        return recurse(depth - 1) + 1 if depth else 0

    supervisor.call_function(executor, lambda: sum(recurse(900) for _ in range(100)))

    assert 16 * KIB not in supervisor.request_sizes


def test_small_mappings_cannot_accumulate_past_the_limit(supervisor, executor):
    def recurse_without_end():
        return recurse_without_end()

    # `measure_heap` includes write-protected pages only after a poll.
    supervisor.server._monitor.poll_processes()
    process = psutil.Process(executor.pid)
    data_limit_bytes = process.memory_info().data + 8 * MIB
    supervisor.limit_bytes = executor.measure_heap() + 8 * MIB
    supervisor.call_function(executor, sys.setrecursionlimit, 10**7)
    supervisor.submit_call(executor, recurse_without_end)
    supervisor.wait_until(lambda: supervisor.waiting)

    assert supervisor.waiting[0][1].size_bytes <= 64 * KIB
    assert executor.measure_heap() <= supervisor.limit_bytes
    assert process.memory_info().data <= data_limit_bytes


def test_brk_requests_exactly_its_growth(supervisor, executor):
    def move_break():
        for increment in (3 * MIB, 100 * MIB, -50 * MIB, 5 * MIB, -58 * MIB):
            call_libc("sbrk", increment)

    supervisor.call_function(executor, move_break)

    assert supervisor.get_large_request_sizes() == [3 * MIB, 100 * MIB, 5 * MIB]


def test_refused_brk_does_not_hide_later_growth(supervisor, executor):
    def move_break():
        ctypes.CDLL(None).sbrk(ctypes.c_long(1 << 60))
        call_libc("sbrk", 7 * MIB)

    supervisor.call_function(executor, move_break)

    assert supervisor.get_large_request_sizes() == [pytest.approx(1 << 60), 7 * MIB]


def test_mremap_requests_only_its_growth(supervisor, executor):
    def resize_mapping():
        mapping = map_private(10 * MIB)
        mapping.resize(30 * MIB)
        mapping.resize(5 * MIB)

    supervisor.call_function(executor, resize_mapping)

    assert supervisor.get_large_request_sizes() == [10 * MIB, 20 * MIB]


def test_mprotect_requests_only_the_part_that_was_not_writable(supervisor, executor):
    def commit_reservation():
        mapping = map_private(GIB, protection=0)
        for size_bytes in (16 * MIB, 40 * MIB, 40 * MIB):
            call_libc("mprotect", get_address(mapping), size_bytes, READ_WRITE)

    supervisor.call_function(executor, commit_reservation)

    assert supervisor.get_large_request_sizes() == [16 * MIB, 24 * MIB]


def test_thread_requests_a_small_stack_and_inherits_the_gate(supervisor, executor):
    def allocate_in_thread():
        thread = threading.Thread(target=map_private, args=(50 * MIB,))
        thread.start()
        thread.join()

    supervisor.call_function(executor, allocate_in_thread)

    assert supervisor.get_large_request_sizes() == [pytest.approx(2 * MIB, rel=0.1), 50 * MIB]


def test_invalid_call_gets_the_error_of_the_kernel(supervisor, executor):
    def map_closed_descriptor():
        try:
            call_libc("mmap", 0, MIB, READ_WRITE, mmap.MAP_SHARED, 999, 0)
        except OSError as error:
            return error.errno

    assert supervisor.call_function(executor, map_closed_descriptor) == errno.EBADF


def test_refused_filter_names_the_poll_option(supervisor, executor):
    def check_nested_gate():  # The kernel allows one listener per process.
        try:
            check_gate_support()
        except ConfigurationError as error:
            return str(error)

    assert "--memory-enforcement poll" in supervisor.call_function(executor, check_nested_gate)
