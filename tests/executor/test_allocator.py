import gc
import os
import platform
import subprocess
import sys

import pytest

from headrace.executor.process.allocator import postpone_full_collections
from headrace.executor.process.launcher import DEFAULT_ENVIRONMENT
from headrace.units import GIB, MIB

MEASURE_RETAINED_BYTES = """
import os, sys
from headrace.executor.process.allocator import retain_large_blocks
from headrace.memory.procfs import read_memory_status

retain_large_blocks(int(sys.argv[1]) * len(os.sched_getaffinity(0)))
initial_bytes = read_memory_status(os.getpid()).anonymous_bytes
bytearray(48 << 20)
print(read_memory_status(os.getpid()).anonymous_bytes - initial_bytes)
"""

DECODE_LARGE_FRAMES = """
import os, resource
import numpy as np
from headrace.executor.process.allocator import FrameRetention
from headrace.memory.procfs import read_memory_status

retention = FrameRetention(budget_bytes=512 << 20)
initial_bytes = read_memory_status(os.getpid()).anonymous_bytes
fault_counts = []
for _ in range(8):
    frame = np.ones(40 << 20, np.uint8)
    retention.record_array(frame.nbytes)
    frame.copy()
    fault_counts.append(resource.getrusage(resource.RUSAGE_SELF).ru_minflt)
del frame
retention.release_blocks()
print(fault_counts[-1] - fault_counts[3])
print(read_memory_status(os.getpid()).anonymous_bytes - initial_bytes)
"""


@pytest.mark.skipif(platform.libc_ver() < ("glibc", "2.35"), reason="malloc keeps at most 32 MiB")
def test_large_frames_reuse_their_blocks_until_the_input_ends():
    command = [sys.executable, "-c", DECODE_LARGE_FRAMES]

    output = subprocess.check_output(command, env=os.environ | DEFAULT_ENVIRONMENT)

    late_fault_count, retained_bytes = map(int, output.split())
    assert late_fault_count < 50
    assert retained_bytes < 4 * MIB


@pytest.mark.skipif(platform.libc_ver() < ("glibc", "2.35"), reason="malloc keeps at most 32 MiB")
@pytest.mark.parametrize(
    ("bytes_per_core", "variables", "is_retained"),
    [(4 * GIB, {}, True), (GIB, {}, False), (4 * GIB, {"MALLOC_TRIM_THRESHOLD_": "1"}, False)],
)
def test_freed_block_is_retained_by_default_in_a_large_budget(
    bytes_per_core, variables, is_retained
):
    command = [sys.executable, "-c", MEASURE_RETAINED_BYTES, str(bytes_per_core)]

    output = subprocess.check_output(command, env=os.environ | DEFAULT_ENVIRONMENT | variables)

    assert (int(output) > 40 * MIB) == is_retained


def test_full_collections_resume_after_construction():
    thresholds = gc.get_threshold()

    with postpone_full_collections():
        assert gc.get_threshold()[:2] == thresholds[:2]

    assert gc.get_threshold() == thresholds


MEASURE_GAPS = """
import os
from headrace.executor.process.allocator import return_large_blocks

def read_charged_bytes():
    return int(open("/proc/self/statm").read().split()[5]) * os.sysconf("SC_PAGE_SIZE")

return_large_blocks(512 << 20)
initial_bytes = read_charged_bytes()
blocks = [bytearray(size) for _ in range(4) for size in (16 << 20, 1 << 20)]
del blocks[::2]
print(read_charged_bytes() - initial_bytes)
"""


def test_freed_blocks_leave_no_gaps_while_memory_is_short():
    command = [sys.executable, "-c", MEASURE_GAPS]

    assert int(subprocess.check_output(command, env=os.environ | DEFAULT_ENVIRONMENT)) < 16 * MIB
