"""Accounts for every core-second of a run: by process, in the kernel, idle or stolen."""

import contextlib
import itertools
import os
import threading
from collections import Counter
from pathlib import Path
from typing import Self

from benchmarks.harness.cores import move_to_spare_cores
from benchmarks.harness.memory import SAMPLE_INTERVAL_S, list_process_tree

_EXECUTOR_PREFIX = "hr:"


class CpuAccount:
    """While entered, follows the trees of `root_pids` and the cores that this process may use."""

    def __init__(self, root_pids: dict[str, int]) -> None:
        self._root_pids = root_pids
        self._cores = os.sched_getaffinity(0)
        # The role and the user and system ticks of each process, at the start and when last seen.
        self._initial_ticks: dict[int, tuple[str, int, int]] = {}
        self._ticks: dict[int, tuple[str, int, int]] = {}
        self._core_samples: list[Counter[str]] = []
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped, daemon=True)

    def __enter__(self) -> Self:
        self._take_sample()
        self._initial_ticks = dict(self._ticks)
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._thread.join()
        self._take_sample()

    def summarize_shares(self) -> dict[str, float]:
        """Return percentages of the cores' time, which add up to 100.

        A role has its user time. "other" is mostly the measuring process. The idle time of the
        first and the last tenth of the run is listed separately.
        """
        ticks: Counter[str] = Counter()
        for pid, (role, user_ticks, system_ticks) in self._ticks.items():
            _, initial_user_ticks, initial_system_ticks = self._initial_ticks.get(pid, ("", 0, 0))
            ticks[role] += user_ticks - initial_user_ticks
            ticks["kernel"] += system_ticks - initial_system_ticks
        samples, edge = self._core_samples, len(self._core_samples) // 10
        for name, start, stop in (
            ("idle_start", 0, edge),
            ("idle", edge, -1 - edge),
            ("idle_end", -1 - edge, -1),
        ):
            ticks[name] = samples[stop]["idle"] - samples[start]["idle"]
        totals = samples[-1] - samples[0]
        ticks["stolen"] = totals["stolen"]
        ticks["other"] = totals["all"] - ticks.total()
        return {name: round(100 * count / totals["all"], 1) for name, count in ticks.items()}

    def list_idle_shares(self) -> list[float]:
        """Return the idle percentage of the cores in each tenth of the run."""
        samples = self._core_samples
        edges = [samples[(len(samples) - 1) * index // 10] for index in range(11)]
        differences = (end - start for start, end in itertools.pairwise(edges))
        return [round(100 * ticks["idle"] / max(1, ticks["all"]), 1) for ticks in differences]

    def _sample_until_stopped(self) -> None:
        move_to_spare_cores()
        while not self._stopped.wait(SAMPLE_INTERVAL_S):
            self._take_sample()

    def _take_sample(self) -> None:
        sample: Counter[str] = Counter()
        for line in Path("/proc/stat").read_text().splitlines()[1:]:
            if line.startswith("cpu") and int(line.split()[0][3:]) in self._cores:
                ticks = list(map(int, line.split()[1:9]))
                sample.update(all=sum(ticks), idle=ticks[3] + ticks[4], stolen=ticks[7])
        self._core_samples.append(sample)
        for node_name, root_pid in list(self._root_pids.items()):
            for process in list_process_tree(root_pid):
                with contextlib.suppress(OSError):
                    self._sample_process(process.pid, node_name)

    def _sample_process(self, pid: int, node_name: str) -> None:
        name, _, fields = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
        role = "coordinator" if node_name == "coordinator" else "supervisor"
        if name.startswith(_EXECUTOR_PREFIX):
            role = name.removeprefix(_EXECUTOR_PREFIX)
        self._ticks[pid] = role, *map(int, fields.split()[11:13])
