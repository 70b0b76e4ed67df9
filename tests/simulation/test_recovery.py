"""Scripted faults around one long input, with separate decode and model workers."""

import pytest
from msgspec.structs import replace

from headrace.batch.framing import frame_values
from headrace.protocol.messages.job import WorkerSpec
from headrace.units import MIB
from simulation.arena import build_input_record
from simulation.clock import Clock
from simulation.cluster import Cluster
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages


class ScriptedCluster:
    def __init__(self, worker_count, row_count, short_input_count=0):
        self.lines = []
        placement = {"decode": ["flat_map0", "write"], "model": ["model1"]}
        workers = [
            WorkerSpec(
                worker_id="",
                address=f"{role}{index}",
                memory_bytes=768 * MIB,
                cpu_count=1,
                resources={"gpu": 1},
                stage_names=stage_names,
            )
            for role, stage_names in placement.items()
            for index in range(worker_count)
        ]
        inputs = [InputProfile(row_count=row_count, row_bytes=8 * MIB, row_s=0.5)]
        inputs += [InputProfile() for _ in range(short_input_count)]
        stages = [replace(stage, timeout_s=600) for stage in build_stages(["flat_map", "model"])]
        scenario = Scenario(stages, workers, inputs)
        self.clock = Clock(0, self.lines.append)
        self.cluster = Cluster(self.clock, scenario)

    def list_workers(self, role):
        return [host for key, host in self.cluster.world.workers.items() if key.startswith(role)]

    def advance_time(self, duration_s):
        end_s = self.clock.now_s + duration_s
        while self.clock.now_s < end_s and not self.cluster.has_succeeded:
            self.clock.run_next_timer()

    def finish_job(self):
        """Return how often the long input was started."""
        assert not self.cluster.has_succeeded
        self.advance_time(300)
        world = self.cluster.world
        assert list(world.table.outputs) == list(range(len(world.scenario.inputs)))
        data = repr(frame_values(build_input_record(0).row))[2:-1]
        return sum("-> WriteArena" in line and data in line for line in self.lines)


def test_one_way_partitions_and_simultaneous_deaths_create_no_error_entry():
    script = ScriptedCluster(worker_count=4, row_count=150)
    routes = [
        (model.address, decoder.address)
        for model in script.list_workers("model")
        for decoder in script.list_workers("decode")
    ]
    for _ in range(3):
        script.advance_time(2)
        script.cluster.world.network.partitions.update(routes)
        script.advance_time(22)
        script.cluster.world.network.partitions.subtract(routes)
    for _ in range(2):
        script.advance_time(2)
        for worker in script.list_workers("decode"):
            worker.kill()

    script.finish_job()

    assert not any("input_suspected" in line for line in script.lines)


@pytest.mark.parametrize("route", [("model0", "decode0"), ("decode0", "model0")])
@pytest.mark.parametrize(("duration_s", "expected_start_count"), [(15, 1), (25, 2)])
def test_only_a_long_partition_restarts_an_input(route, duration_s, expected_start_count):
    script = ScriptedCluster(worker_count=1, row_count=150)
    script.advance_time(2)
    script.cluster.world.network.partitions.update([route])
    script.advance_time(duration_s)
    script.cluster.world.network.partitions.subtract([route])

    assert script.finish_job() == expected_start_count


def test_silent_link_closes_as_soon_as_the_coordinator_has_lost_the_peer():
    script = ScriptedCluster(worker_count=1, row_count=150)
    script.advance_time(2)
    routes = [("model0", "decode0"), ("model0", "coordinator")]
    script.cluster.world.network.partitions.update(routes)

    script.advance_time(8)

    assert any("decode0" in line and "LinkClosed" in line for line in script.lines)


def test_draining_model_worker_does_not_end_the_attempt_of_its_peer():
    script = ScriptedCluster(worker_count=2, row_count=150, short_input_count=1)
    while not script.cluster.world.table.outputs:  # Until then, no worker has matched another.
        script.advance_time(0.1)
    for _ in range(2):
        script.advance_time(2)
        worker = next(host for host in script.list_workers("model") if host.has_attempts)
        worker.run_callback(worker.request_drain)

    assert script.finish_job() == 1


def test_random_refusals_of_the_only_canary_create_no_error_entry():
    run_seed(10043172)  # It asserts that no valid input is rejected.


@pytest.mark.slow
def test_random_refusals_reject_no_input_if_all_canaries_are_empty():
    run_seed(32004865)  # It asserts that no valid input is rejected.
