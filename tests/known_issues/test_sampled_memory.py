"""Memory that is only sampled, and so has no bound while the supervisor does not run."""

import mmap
import os
import signal
import time
from functools import partial

import numpy as np
import psutil
import pytest

import headrace as hr
from headrace.libc import create_memfd
from headrace.units import MIB
from tests.client.test_local_cluster import wait_until

BUDGET_MIB = 512
USED_MIB = 600


@pytest.mark.slow
@pytest.mark.xfail(reason="this memory grows without a gated call", strict=False)  # It takes time.
@pytest.mark.parametrize("kind", ["memfd", "stack"])
def test_memory_is_bounded_while_the_supervisor_is_stopped(tmp_path, kind):
    def write_blocks(fd, block):
        for _ in range(USED_MIB * MIB // len(block)):
            os.write(fd, block)

    def use_memory(row):
        if kind == "memfd":
            fill_memory = partial(write_blocks, create_memfd("test"), bytes(MIB))
        else:
            stack = mmap.mmap(-1, USED_MIB * MIB, mmap.MAP_PRIVATE | mmap.MAP_STACK)
            fill_memory = partial(np.frombuffer(stack, np.uint8).fill, 1)
        os.kill(supervisor_pid, signal.SIGSTOP)
        fill_memory()
        os.mkdir(marker_path)

    marker_path = str(tmp_path / "filled")
    with hr.LocalCluster(1, memory=BUDGET_MIB * MIB, cpus=2) as cluster:
        supervisor = psutil.Process(supervisor_pid := cluster.process_ids[1])
        cluster.client.submit(hr.from_items([0]).map(use_memory).write_delta(tmp_path / "table"))
        try:
            wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
            time.sleep(3)
            assert not os.path.exists(marker_path)
        finally:
            supervisor.kill()
