"""Running one job while its workers are replaced, for its goodput and its outcomes."""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from simulation.churn.scenario import ChurnScenario, ChurnWorkload, draw_churn_workload
from simulation.clock import Clock
from simulation.cluster import Cluster
from simulation.runner import describe_stall
from simulation.worker import WorkerHost

_BOOT_S = 1.0
# The connections of a silent worker are reset after this long.
_SILENCE_S = 20.0
# After the churn, the job may take this long beyond running all inputs on one worker.
_PROGRESS_MARGIN_S = 300.0
_STEADY_WORK_SHARE = 0.8


class ChurnResult(NamedTuple):
    """Shares are of the workers' time, from after the first load until 80% of the rows are done."""

    # The model time of the committed rows, and that of the others.
    goodput: float
    repeated_share: float
    elapsed_s: float
    removal_count: int


class Churn:
    """Replaces a random worker at intervals of 0.5 to 1.5 times the mean interval."""

    def __init__(self, cluster: Cluster, workload: ChurnWorkload) -> None:
        self._cluster, self._workload = cluster, workload
        # By address: when its machine started and stopped being paid for.
        self.lifetimes_s = {address: [0.0, math.inf] for address in cluster.world.workers}
        self._removed_addresses: set[str] = set()
        if workload.churn_share:
            self._schedule_removal()

    def measure_paid_time(self, start_s: float, end_s: float) -> float:
        lifetimes_s = self.lifetimes_s.values()
        return sum(max(0.0, min(last, end_s) - max(first, start_s)) for first, last in lifetimes_s)

    def _schedule_removal(self) -> None:
        clock, workload = self._cluster.clock, self._workload
        delay_s = (
            clock.random.uniform(0.5, 1.5) * 60 / (workload.churn_share * workload.worker_count)
        )
        if clock.now_s + delay_s < workload.churn_end_s:
            self._cluster.call_later(delay_s, self._remove_worker)

    def _remove_worker(self) -> None:
        cluster, mode = self._cluster, self._workload.removal_mode
        self._schedule_removal()
        address = cluster.clock.random.choice(list(cluster.world.workers))
        if address in self._removed_addresses:
            return
        self._removed_addresses.add(address)
        cluster.restart_times_s[address] = math.inf
        worker = cluster.world.workers[address]
        assert isinstance(worker, WorkerHost)
        if mode == "drain":
            worker.run_callback(partial(worker.request_drain, self._workload.notice_s))
        elif mode == "kill":
            worker.kill()
        else:
            for process in (worker, *(worker.run.executors.values() if worker.run else ())):
                process.pause()
            cluster.call_later(_SILENCE_S, worker.kill)
        self._replace_when_stopped(worker)

    def _replace_when_stopped(self, worker: WorkerHost) -> None:
        cluster = self._cluster
        if worker.is_alive and not worker.is_paused:
            cluster.call_later(0.1, partial(self._replace_when_stopped, worker))
            return
        address = f"node{len(self.lifetimes_s)}"
        self.lifetimes_s[worker.address][1] = cluster.clock.now_s
        self.lifetimes_s[address] = [cluster.clock.now_s, math.inf]

        def start_worker() -> None:
            del cluster.world.workers[worker.address]
            spec = replace(worker.spec, address=address)
            cluster.world.workers[address] = WorkerHost(cluster.world, spec)

        cluster.call_later(_BOOT_S, start_worker)


def run_churn(
    seed: int,
    workload: ChurnWorkload | None = None,
    write_trace: Callable[[str], None] | None = None,
    *,
    checks_invariants: bool = True,
) -> ChurnResult:
    """Simulate one job, and raise AssertionError if an outcome is wrong or the job stalls.

    Args:
        workload: Replaces the workload that `seed` would draw.
    """
    clock = Clock(seed, write_trace)
    workload = workload or draw_churn_workload(clock.random)
    clock.record_step("workload", [workload], [])
    scenario = ChurnScenario(workload, clock.random)
    scenario.checks_invariants = checks_invariants
    cluster = Cluster(clock, scenario)
    churn = Churn(cluster, workload)
    work_s = workload.row_s * sum(item.row_count for item in scenario.inputs)
    deadline_s = workload.churn_end_s + workload.notice_s + work_s + _PROGRESS_MARGIN_S
    deadline_s += 3 * workload.timeout_s * any(name == "hang" for name, _ in workload.defects)
    while not cluster.has_succeeded:
        clock.run_next_timer()
        assert clock.now_s < deadline_s, describe_stall(cluster)
    outputs = cluster.world.tables[0].outputs
    times_s = sorted(time_s for key, time_s in scenario.row_times_s.items() if key[0] in outputs)
    end_s = times_s[int(_STEADY_WORK_SHARE * len(times_s))]
    start_s = min(workload.load_s + 10, end_s / 2)
    useful_share, busy_share = (
        workload.row_s
        * sum(start_s < time_s <= end_s for time_s in values)
        / churn.measure_paid_time(start_s, end_s)
        for values in (times_s, scenario.call_times_s)
    )
    removal_count = len(churn.lifetimes_s) - workload.worker_count
    return ChurnResult(useful_share, busy_share - useful_share, clock.now_s, removal_count)
