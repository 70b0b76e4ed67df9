"""The CPUs, memory and GPUs that this process may use, container limits included."""

import contextlib
import itertools
import logging
import math
import os
import re
from pathlib import Path

from headrace.errors import ConfigurationError
from headrace.units import MIB
from headrace.worker.runtime.options import MINIMUM_MEMORY_BYTES

logger = logging.getLogger(__name__)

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


def list_cpus_by_locality(root: Path = Path("/")) -> list[int]:
    """Return the CPU affinity mask, ordered by NUMA node and then by physical core."""

    def read_location(cpu_id: int) -> tuple[list[int], int, int]:
        directory = root / f"sys/devices/system/cpu/cpu{cpu_id}"
        node_ids = [int(path.name.removeprefix("node")) for path in directory.glob("node[0-9]*")]
        first_sibling_id = cpu_id
        with contextlib.suppress(OSError, ValueError):
            siblings = (directory / "topology/thread_siblings_list").read_text()
            first_sibling_id = int(re.split("[,-]", siblings)[0])
        return node_ids, first_sibling_id, cpu_id

    return sorted(os.sched_getaffinity(0), key=read_location)


def detect_memory_bytes(root: Path = Path("/")) -> int:
    """Return the physical memory, or the cgroup's memory limit if that is lower."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for directory in _list_cgroup_directories(root, "memory"):
        limits += _read_integers(directory, "memory.max", "memory.high", "memory.limit_in_bytes")
    return min(limits)


def detect_gpus(root: Path = Path("/")) -> list[str]:
    """Return the name in CUDA_VISIBLE_DEVICES of each NVIDIA GPU that this process may use."""
    if (names := os.environ.get("CUDA_VISIBLE_DEVICES")) is not None:
        # CUDA ignores an invalid entry, such as -1, and all that follow it.
        entries = (name.strip() for name in names.split(","))
        return list(itertools.takewhile(lambda name: name and name[0] != "-", entries))
    # A container has the device files of its own GPUs only, which CUDA numbers from 0.
    return [str(index) for index, _ in enumerate(root.glob("dev/nvidia[0-9]*"))]


def select_gpus(count: int) -> list[str]:
    """Return the first `count` GPUs. Without any GPU, warn and return none.

    Raises:
        ConfigurationError: There are GPUs, but fewer than `count`.
    """
    names = detect_gpus()
    if count and not names:
        logger.warning("resource gpu=%d is offered, but no NVIDIA GPU is visible", count)
    elif count > len(names):
        raise ConfigurationError(
            f"resource gpu={count} is offered on this machine in total, but only {len(names)} "
            f"GPUs are visible (devices {','.join(names)}). Offer fewer. To run several models on "
            'one device, give their stages resources={"gpu": 0.5}.'
        )
    return names[:count]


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
