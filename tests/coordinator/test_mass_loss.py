"""A third of a large cluster is lost at once, or its coordinator is."""

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.machine import RECOVERY_DELAY_S
from headrace.protocol.messages import control
from tests.support.coordinator_harness import RUN_ID, CoordinatorHarness


def test_lost_inputs_are_spread_over_the_workers_that_have_not_missed_a_heartbeat():
    cluster, worker_ids = CoordinatorHarness(10_000), [f"worker{i}" for i in range(150)]
    cluster.submit_job()
    for worker_id in worker_ids:
        cluster.connect_worker(worker_id)
        cluster.request_lease(worker_id, 3)
    cluster.advance_time(0.2)
    for worker_id in worker_ids:
        cluster.report_bundle(worker_id, cluster.held[worker_id][:1])
        cluster.send_heartbeat(worker_id)
    cluster.advance_time(4, step_s=4)  # A busy coordinator's ticks are late.
    dead_ids, live_ids = worker_ids[::3], worker_ids[1::3] + worker_ids[2::3]
    for worker_id in live_ids:
        cluster.send_heartbeat(worker_id)

    for worker_id in dead_ids[:40]:
        cluster.disconnect_worker(worker_id)
    cluster.advance_time(0.1)

    messages = {key: cluster.take_messages(key, control.ExpediteInputs) for key in worker_ids}
    recovered = {key: item.positions for key, items in messages.items() for item in items}
    assert recovered.keys().isdisjoint(dead_ids)
    assert len(recovered) == len(BitMap.union(*recovered.values())) == 80


def test_worker_keeps_its_inputs_if_the_cluster_takes_12_s_to_reconnect():
    cluster, worker_ids = CoordinatorHarness(10_000), [f"worker{i}" for i in range(600)]
    cluster.submit_job()
    cluster.restart_coordinator()
    for index, worker_id in enumerate(worker_ids):
        cluster.held[worker_id] = BitMap([index])
        cluster.connect_worker(worker_id, RUN_ID)
        cluster.request_lease(worker_id, 1)
        if index % 5 == 0:
            cluster.advance_time(0.1)

    assert not any(cluster.take_messages(key, control.CancelInputs) for key in worker_ids)


def test_worker_keeps_its_inputs_if_reconnections_pause_after_the_first_few():
    cluster, worker_ids = CoordinatorHarness(10_000), [f"worker{i}" for i in range(300)]
    cluster.submit_job()
    for worker_id in worker_ids:
        cluster.connect_worker(worker_id)
        cluster.request_lease(worker_id, 1)
    cluster.advance_time(0.1)
    history = cluster.machine.get_history(RUN_ID)
    cluster.records = {key: replace(item, history=history) for key, item in cluster.records.items()}
    cluster.restart_coordinator()
    cluster.advance_time(RECOVERY_DELAY_S)

    for worker_id in worker_ids[:3]:
        cluster.connect_worker(worker_id, RUN_ID)
        cluster.request_lease(worker_id, 10)
        cluster.advance_time(0.4)

    assert [len(cluster.held[key]) for key in worker_ids[:3]] == [1, 1, 1]
