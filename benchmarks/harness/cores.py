"""Keeps measurement and network emulation off the cores of the engine under test."""

import os

_SPARE_CORE_COUNT = 2
_SPARE_CORES_VARIABLE = "BENCHMARK_SPARE_CORES"


def reserve_spare_cores(
    cores: list[int], required_count: int, spare_count: int = _SPARE_CORE_COUNT
) -> list[int]:
    """Reserve the last of `cores` if `required_count` would remain, and return the remainder."""
    if not 0 < spare_count <= len(cores) - required_count:
        return cores
    os.environ[_SPARE_CORES_VARIABLE] = " ".join(map(str, cores[-spare_count:]))
    return cores[:-spare_count]


def move_to_spare_cores() -> None:
    """Pin the calling thread to the reserved cores, if there are any."""
    if spare_cores := os.environ.get(_SPARE_CORES_VARIABLE):
        os.sched_setaffinity(0, map(int, spare_cores.split()))
