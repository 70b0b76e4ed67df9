"""The check of a joining worker does not wait for the backlog of the workers that help with it."""

import pytest
from msgspec.structs import replace

from simulation.churn.scenario import ChurnScenario, ChurnWorkload
from simulation.clock import Clock
from simulation.cluster import Cluster
from simulation.scenario import InputProfile
from simulation.worker import WorkerHost


@pytest.mark.parametrize("seed", range(5))
def test_check_precedes_the_inputs_that_a_blocked_decoder_returns_to_its_queue(seed):
    """The model needs 160 s for the backlog, and one task of the decoder has dozens of inputs."""
    clock = Clock(seed)
    workload = ChurnWorkload(worker_count=2, row_s=0.1, load_s=0.1, decode_speedup=1000)
    scenario = ChurnScenario(workload, clock.random)
    scenario.inputs = [InputProfile(8, 100, 1e-4) for _ in range(200)]
    names = [stage.name for stage in scenario.stages]
    decoder, model = scenario.workers
    model = replace(model, stage_names=names[1:])
    scenario.workers = [replace(decoder, stage_names=names[:1]), model]
    world = Cluster(clock, scenario).world
    while not world.table.outputs:
        clock.run_next_timer()

    world.faulty_address = "faulty"
    worker = world.workers["faulty"] = WorkerHost(world, replace(model, address="faulty"))
    deadline_s = clock.now_s + 15

    for has_run in (False, True):  # It joins the run, and is then excluded.
        while (worker.run is not None) == has_run:
            assert clock.now_s < deadline_s
            clock.run_next_timer()
