"""Seeded sequences of worker actions and faults. The harness checks every commit and index."""

import random

import pytest

from headrace.protocol.messages import control
from tests.support.coordinator_harness import RUN_ID, start_cluster

INPUT_COUNT = 600
CORRUPT_POSITIONS = set(range(7, INPUT_COUNT, 50))


def run_worker_step(cluster, worker_id, generator):
    held = cluster.held[worker_id]
    for revocation in cluster.take_messages(worker_id, control.RevokeInputs):
        cluster.return_inputs(worker_id, list(held)[2:][-revocation.count :])
    started = set(list(held)[: generator.randint(0, 8)])
    for position in sorted(started & CORRUPT_POSITIONS):
        cluster.report_failure(worker_id, position)
    if finished := started - CORRUPT_POSITIONS:
        cluster.report_bundle(worker_id, finished)
        for answer in cluster.take_messages(worker_id, control.ResolveBundle):
            if answer.conflicts and (remaining := finished - set(answer.conflicts)):
                cluster.report_bundle(worker_id, remaining)
    cluster.send_heartbeat(worker_id, unstarted_count=max(len(held) - 2, 0), is_idle=not held)
    if len(held) < 10:
        cluster.request_lease(worker_id, generator.randint(1, 60), max(len(held) - 2, 0))


def run_job(seed):
    generator = random.Random(seed)
    worker_ids = list("abcd")
    cluster = start_cluster(INPUT_COUNT, [*worker_ids, "stalled"])
    cluster.request_lease("stalled", 30)
    for step in range(5000):
        index = generator.randrange(len(worker_ids))
        worker_id = worker_ids[index]
        fault = generator.random() if step < 200 else 1
        if worker_id not in cluster.connection_ids:
            cluster.connect_worker(worker_id, RUN_ID)
        elif fault < 0.005:
            cluster.restart_coordinator()
            cluster.connect_worker("stalled", RUN_ID)
        elif fault < 0.15:
            cluster.disconnect_worker(worker_id)
            worker_ids[index] = generator.choice([worker_id, f"worker-{step}"])
        else:
            run_worker_step(cluster, worker_id, generator)
        cluster.advance_time(0.1)
        if cluster.records[0].final_status:
            break
    return cluster


@pytest.mark.parametrize("seed", [*range(30), 276, 1780, 2311])
def test_every_input_gets_its_one_correct_outcome(seed):
    cluster = run_job(seed)
    assert cluster.get_status().state == "succeeded"
    assert cluster.table.errors.keys() == CORRUPT_POSITIONS
    assert set(cluster.table.outputs) == set(range(INPUT_COUNT)) - CORRUPT_POSITIONS


def test_equal_events_give_equal_messages():
    assert run_job(1).inboxes == run_job(1).inboxes
