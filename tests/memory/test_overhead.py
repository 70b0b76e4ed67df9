"""The overhead counts only memory that is in use, and counts it once."""

import os

import pytest

from headrace.libc import create_memfd
from headrace.memory import monitor as monitor_module
from headrace.memory.ledger import compute_headroom
from headrace.memory.monitor import MemoryMonitor
from headrace.memory.pages import PageScan
from headrace.units import GIB, MIB
from tests.support.gate_supervisor import BUDGET_BYTES, provide_executor, provide_supervisor  # noqa: F401


@pytest.mark.parametrize(
    ("size_bytes", "expected_bytes"),
    [(32, 0), (2 * MIB, compute_headroom(BUDGET_BYTES))],
    ids=["semaphore", "large file"],
)
def test_open_tmpfs_file_is_sampled_and_needs_headroom_once_it_is_large(
    supervisor, executor, size_bytes, expected_bytes
):
    def write_file():
        os.write(create_memfd("file"), bytes(size_bytes))

    overhead_bytes = supervisor.server.measure_overhead()

    supervisor.call_function(executor, write_file)

    executor.measure_heap()
    assert executor.needs_sampling
    assert supervisor.server.get_headroom() == expected_bytes
    assert supervisor.server.measure_overhead() < overhead_bytes + 32 * MIB


def test_exiting_process_does_not_count_its_libraries_again(monkeypatch):
    def fail_scan(pid, *_):
        raise ProcessLookupError(f"process {pid} has exited")

    arena_fd = create_memfd("arena")
    monitor = MemoryMonitor(arena_fd, GIB)
    monitor.close()
    os.close(arena_fd)
    monitor.poll_processes()
    expected_bytes = monitor.overhead_bytes
    assert monitor.get_polled_file_bytes(os.getpid()) > 4 * MIB
    monkeypatch.setattr(PageScan, "is_stale", lambda *_: True)
    monkeypatch.setattr(monitor_module, "scan_pages", fail_scan)

    monitor.poll_processes()

    assert monitor.overhead_bytes == pytest.approx(expected_bytes, abs=2 * MIB)
