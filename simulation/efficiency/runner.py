"""Running one workload without faults, for its efficiency."""

from collections.abc import Callable

from benchmarks.clips.spec import Workload
from simulation.clock import Clock
from simulation.cluster import Cluster
from simulation.efficiency.scenario import ClipScenario


class _QuietClock(Clock):
    """Latencies have no long tail, which exists only to reorder events."""

    def draw_latency(self, typical_s: float) -> float:
        return self.random.uniform(0.5, 1.5) * typical_s


def measure_efficiency(
    workload: Workload, seed: int, write_trace: Callable[[str], None] | None = None
) -> float:
    """Return the lower bound over the simulated time of the job, which must be correct."""
    clock, scenario = _QuietClock(seed, write_trace), ClipScenario(workload, seed)
    cluster, lower_bound_s = Cluster(clock, scenario), scenario.compute_lower_bound()
    table, end_s = cluster.world.table, 0.0
    while not cluster.has_succeeded:
        clock.run_next_timer()
        end_s = clock.now_s if len(table.outputs) < len(scenario.inputs) else end_s
        assert clock.now_s < 20 * lower_bound_s + 60, "progress: the job does not finish"
    return lower_bound_s / end_s
