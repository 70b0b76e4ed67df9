"""The CPUs and memory that this process may use, container limits included."""

import contextlib
import math
import os
from pathlib import Path

from headrace.units import MIB
from headrace.worker.runtime.options import MINIMUM_MEMORY_BYTES

# A worker that has a machine to itself leaves the remainder to the kernel and the page cache.
DEDICATED_MEMORY_SHARE = 0.8
# A local cluster also leaves room for its coordinator and the user's other programs.
LOCAL_MEMORY_SHARE = 0.5


def detect_cpu_count(root: Path = Path("/")) -> int:
    """Return the size of the CPU affinity mask, or the cgroup's CPU quota if that is lower."""
    counts = [len(os.sched_getaffinity(0))]
    for directory in _list_cgroup_directories(root, "cpu"):
        match _read_integers(directory, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"):
            case [quota, period]:
                counts.append(math.ceil(quota / period))
    return min(counts)


def detect_memory_bytes(root: Path = Path("/")) -> int:
    """Return the physical memory, or the cgroup's memory limit if that is lower."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for directory in _list_cgroup_directories(root, "memory"):
        limits += _read_integers(directory, "memory.max", "memory.high", "memory.limit_in_bytes")
    return min(limits)


def compute_memory_budget(share: float) -> int:
    """Return `share` of the usable memory in whole MiB, and at least what a worker needs."""
    return max(int(share * detect_memory_bytes()) // MIB * MIB, MINIMUM_MEMORY_BYTES)


def _list_cgroup_directories(root: Path, controller: str) -> list[Path]:
    """Return this process's cgroups (v1 or v2) for `controller`, and their ancestors."""
    directories: list[Path] = []
    with contextlib.suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, group_path = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                mount = root / "sys/fs/cgroup" / (controller if controllers else "")
                group = Path(group_path.lstrip("/"))
                directories += [mount / path for path in (group, *group.parents)]
    return directories


def _read_integers(directory: Path, *filenames: str) -> list[int]:
    """Return the numbers in those files that exist, without the "max" or -1 of an unset limit."""
    fields: list[str] = []
    for filename in filenames:
        with contextlib.suppress(OSError):
            fields += (directory / filename).read_text().split()
    return [int(field) for field in fields if field.isdigit()]
