"""Running one seed to its end."""

from collections.abc import Callable
from typing import NamedTuple

from simulation.clock import Clock
from simulation.cluster import Cluster
from simulation.faults import FAULTS, STAGE_FAULTS, interrupt_table
from simulation.scenario import Scenario, generate_scenario
from simulation.trees import generate_tree_scenario

# The job must succeed within this much virtual time after the last fault has ended.
PROGRESS_TIMEOUT_S = 300.0
# The longest exceeds the keepalive timeout, the drain grace period and the writer stall limit.
_FAULT_DURATIONS_S = {0.05: 30, 0.5: 35, 2.0: 20, 8.0: 14, 40.0: 1}
# Faults are spaced by steps, not by time, so that most occur while work is in flight.
_MEAN_FAULT_GAP_STEPS = 45


class SeedResult(NamedTuple):
    step_count: int
    fault_count: int
    virtual_s: float


def run_seed(
    seed: int,
    write_trace: Callable[[str], None] | None = None,
    scenario: Scenario | None = None,
    *,
    repeats_calls: bool = False,
    has_branches: bool = False,
) -> SeedResult:
    """Simulate one job, and raise AssertionError at the first step that violates an invariant.

    Args:
        write_trace: Called with a line for every fault, event and command.
        scenario: Replaces the scenario that `seed` would generate.
        repeats_calls: Executors repeat failed calls in place, and stages fail more often.
        has_branches: Draw a job of several tables.
    """
    clock = Clock(seed, write_trace)
    random = clock.random
    scenario = scenario or (generate_tree_scenario if has_branches else generate_scenario)(random)
    faults = FAULTS + STAGE_FAULTS * repeats_calls + [interrupt_table] * 4 * has_branches
    if repeats_calls:
        scenario.enable_retries()
    clock.record_step(
        "scenario", [*scenario.stages, *scenario.workers, *enumerate(scenario.inputs)], []
    )
    cluster = Cluster(clock, scenario)
    fault_count, faults_end_s = 0, 0.0
    next_fault_step = random.uniform(0, 3 * _MEAN_FAULT_GAP_STEPS)
    while not cluster.has_succeeded:
        clock.run_next_timer()
        if fault_count < scenario.fault_count and clock.step_count >= next_fault_step:
            fault = random.choice(faults)
            [duration_s] = random.choices(
                list(_FAULT_DURATIONS_S), list(_FAULT_DURATIONS_S.values())
            )
            clock.record_step("fault", [f"{fault.__name__}({duration_s=})"], [])
            fault(cluster, duration_s)
            fault_count += 1
            faults_end_s = max(faults_end_s, clock.now_s + duration_s)
            next_fault_step += random.expovariate(1 / _MEAN_FAULT_GAP_STEPS)
        assert clock.now_s < faults_end_s + PROGRESS_TIMEOUT_S, describe_stall(cluster)
    return SeedResult(clock.step_count, fault_count, clock.now_s)


def describe_stall(cluster: Cluster) -> str:
    world = cluster.world
    finished = set.intersection(*({*table.outputs, *table.errors} for table in world.tables))
    unfinished = {
        position: profile.defect
        for position, profile in enumerate(world.scenario.inputs)
        if position not in finished and not profile.is_duplicate
    }
    names = [worker.name for worker in world.workers.values() if worker.has_attempts]
    return f"progress: unfinished inputs and their defects: {unfinished}; attempts are on {names}"
