"""The workers of a first job are compared while their first long inputs run."""

import pytest
from msgspec.structs import replace

from simulation.churn.scenario import ChurnScenario, ChurnWorkload
from simulation.clock import Clock
from simulation.cluster import Cluster
from simulation.scenario import InputProfile
from tests.support.expected_failures import build_xfail_param

ROW_S = 0.5


def start_cluster(seed, has_faulty_worker=True, **options):
    """Return three workers and inputs of 100 s."""
    clock = Clock(seed)
    workload = ChurnWorkload(worker_count=3, row_s=ROW_S, load_s=1, **options)
    scenario = ChurnScenario(workload, clock.random)
    scenario.inputs = [InputProfile(200, row_s=1e-4) for _ in range(3)]
    if has_faulty_worker:
        scenario.workers[0] = replace(scenario.workers[0], address="faulty")
        scenario.faulty_address = "faulty"
    return Cluster(clock, scenario)


def run_until(cluster, condition, timeout_s):
    deadline_s = cluster.clock.now_s + timeout_s
    while not condition():
        assert cluster.clock.now_s < deadline_s
        cluster.clock.run_next_timer()


@pytest.mark.parametrize("sibling_count", [0, 1])
@pytest.mark.parametrize("seed", range(3))
def test_no_stored_part_ever_has_rows_of_a_differing_worker(seed, sibling_count):
    """Any later coordinator could use such a part."""
    cluster = start_cluster(seed, part_s=2, sibling_count=sibling_count)

    def have_all_tables_parts():
        parts = [table.parts.values() for table in cluster.world.tables]
        assert not any(row.is_wrong for items in parts for rows in items for row in rows)
        return all(len(items) >= 20 for items in parts)

    run_until(cluster, have_all_tables_parts, 90)


@pytest.mark.parametrize(
    "has_ordered_stage",
    [False, build_xfail_param(True, reason="a replay would wait for the ordered stage")],
)
@pytest.mark.parametrize("seed", range(3))
def test_differing_worker_is_excluded_long_before_an_input_ends(seed, has_ordered_stage):
    cluster = start_cluster(seed, has_ordered_stage=has_ordered_stage)
    worker = cluster.world.workers["faulty"]
    run_until(cluster, lambda: worker.run is not None, 10)

    run_until(cluster, lambda: worker.run is None, 70)


@pytest.mark.parametrize("seed", range(3))
def test_workers_that_all_drain_commit_their_started_inputs(seed):
    cluster = start_cluster(seed, has_faulty_worker=False)
    workers = list(cluster.world.workers.values())
    cluster.restart_times_s = dict.fromkeys(cluster.world.workers, 1000)
    run_until(cluster, lambda: cluster.clock.now_s > 4, 5)
    attempts = [a for worker in workers for a in worker.run.state._flow.attempts.values()]
    positions = {attempt.position for attempt in attempts if attempt.is_started}

    for worker in workers:
        worker.request_drain(400)
    run_until(cluster, lambda: not any(worker.is_alive for worker in workers), 400)

    assert positions and set(cluster.world.table.outputs) == positions
