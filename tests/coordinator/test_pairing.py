"""Peers and remote writers."""

from collections import Counter

import pytest
from msgspec.structs import replace

from headrace.coordinator.commands import FinishRun
from headrace.coordinator.scheduling.pairing import MAX_PART_PEER_COUNT, MAX_PEER_COUNT
from headrace.protocol.messages.control import AnnounceDrain, AssignPeers
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster


def get_assignment(cluster, worker_id):
    return [item for item in cluster.inboxes[worker_id] if isinstance(item, AssignPeers)][-1]


def list_pairs(cluster, producer_ids, consumer_ids):
    return {
        (producer_id, peer.worker_id)
        for producer_id in producer_ids
        for peer in get_assignment(cluster, producer_id).peers
        if peer.worker_id in consumer_ids
    }


def connect_workers(cluster, prefix, count, **options):
    worker_ids = [f"{prefix}-{index}" for index in range(count)]
    for worker_id in worker_ids:
        cluster.connect_worker(worker_id, **options)
    cluster.advance_time(1)
    return worker_ids


def test_four_workers_form_a_full_mesh_and_write_locally():
    cluster = start_cluster(100, "abcd")
    assert len(list_pairs(cluster, "abcd", "abcd")) == 12
    assert [get_assignment(cluster, key).writer.worker_id for key in "abcd"] == list("abcd")


@pytest.mark.parametrize(("producer_count", "consumer_count"), [(200, 7), (100, 100), (5, 40)])
def test_every_consumer_is_fed_evenly_and_a_new_one_moves_few_pairs(producer_count, consumer_count):
    cluster = start_cluster(100, "")
    producer_ids = connect_workers(cluster, "cpu", producer_count, resources={})
    consumer_ids = connect_workers(cluster, "model", consumer_count, stage_names=["embed"])
    previous_pairs = list_pairs(cluster, producer_ids, consumer_ids)
    consumer_ids += connect_workers(cluster, "new", 1, stage_names=["embed"])
    pairs = list_pairs(cluster, producer_ids, consumer_ids)
    loads = Counter(consumer_id for _, consumer_id in pairs)
    assert loads.keys() == set(consumer_ids)
    assert max(loads.values()) - min(loads.values()) <= 4
    assert len(previous_pairs - pairs) <= 2 * loads["new-0"] + 3


def test_surplus_is_paired_with_deficit_for_a_while_within_the_peer_limit():
    cluster = start_cluster(100, "")
    source_id, *other_ids = connect_workers(cluster, "worker", 20)
    for worker_id in (source_id, *other_ids):
        is_source = worker_id == source_id
        report = StageReport(
            StageCounters(), surplus_rate=1000.0 * is_source, deficit_rate=float(not is_source)
        )
        cluster.send_heartbeat(worker_id, stages=[report] * len(STAGES))
    cluster.advance_time(0.5)
    assignment = get_assignment(cluster, source_id)
    assert len(assignment.peers) == MAX_PEER_COUNT
    cluster.advance_time(10)
    assert get_assignment(cluster, source_id) is assignment
    cluster.send_heartbeat(source_id)
    cluster.advance_time(10)
    assert len(get_assignment(cluster, source_id).peers) == 3


@pytest.mark.parametrize(("part_count", "expected_count"), [(40, 20), (1000, MAX_PART_PEER_COUNT)])
def test_parts_of_a_long_input_reach_as_many_idle_workers_as_they_occupy(
    part_count, expected_count
):
    stages = [replace(stage, is_splittable=stage.name == "decode") for stage in STAGES]
    cluster = start_cluster(100, "", stages=stages)
    source_id, *other_ids = connect_workers(cluster, "worker", 80)
    for worker_id in (source_id, *other_ids):
        rates = {"surplus_rate": part_count} if worker_id == source_id else {"deficit_rate": 2}
        reports = [StageReport(StageCounters()) for _ in stages]
        reports[1] = StageReport(StageCounters(), **rates)
        cluster.send_heartbeat(worker_id, stages=reports)

    cluster.advance_time(0.5)

    assert len(get_assignment(cluster, source_id).peers) == expected_count


@pytest.mark.parametrize(("loss_count", "expected_count"), [(0, 39), (2, 11), (20, 4)])
def test_parts_reach_fewer_workers_if_a_loss_would_discard_most_of_them(loss_count, expected_count):
    stages = [replace(stage, is_splittable=stage.name == "decode") for stage in STAGES]
    cluster = start_cluster(100, "", stages=stages)
    source_id, *other_ids = connect_workers(cluster, "worker", 40)
    cluster.advance_time(32, step_s=1)  # With two losses, the mean lifetime is 11 minutes.
    for worker_id in connect_workers(cluster, "lost", loss_count):
        cluster.request_lease(worker_id, 1)
        cluster.disconnect_worker(worker_id)
    for worker_id in (source_id, *other_ids):
        rates = {"surplus_rate": 1000} if worker_id == source_id else {"deficit_rate": 2}
        reports = [StageReport(StageCounters()) for _ in stages]
        reports[1] = StageReport(StageCounters(), **rates)
        cluster.send_heartbeat(worker_id, stages=reports)

    cluster.advance_time(0.5)

    assert len(get_assignment(cluster, source_id).peers) == expected_count


def test_unreachable_pair_is_avoided_for_a_while_unless_there_is_no_alternative():
    cluster = start_cluster(100, "ab")
    cluster.connect_worker("cpu", resources={})
    cluster.send_heartbeat("cpu", unreachable_worker_ids=["a"])
    assert list_pairs(cluster, ["cpu"], "ab") == {("cpu", "b")}
    cluster.advance_time(31, step_s=1)
    assert len(list_pairs(cluster, ["cpu"], "ab")) == 2
    cluster.send_heartbeat("cpu", unreachable_worker_ids=["a"])
    cluster.disconnect_worker("b")
    assert list_pairs(cluster, ["cpu"], "ab") == {("cpu", "a")}


@pytest.mark.parametrize(
    "apply_fault",
    [
        lambda cluster: cluster.disconnect_worker("first"),
        lambda cluster: cluster.send_message("first", AnnounceDrain(RUN_ID)),
        lambda cluster: cluster.send_heartbeat("first", is_writer_stalled=True),
        lambda cluster: cluster.send_heartbeat("cpu", unreachable_worker_ids=["first"]),
        lambda cluster: cluster.send_heartbeat("model", unreachable_worker_ids=["first"]),
    ],
    ids=["lost", "draining", "stalled", "unreachable", "unreachable_downstream"],
)
def test_remote_writer_changes_only_after_a_fault(apply_fault):
    cluster = start_cluster(100, "")
    cluster.connect_worker("cpu", stage_names=["fetch", "decode"])
    cluster.connect_worker("model", stage_names=["embed"])
    assert get_assignment(cluster, "cpu").writer is None
    for worker_id in ("first", "alternative"):
        cluster.connect_worker(worker_id, stage_names=["write"])
    assert get_assignment(cluster, "cpu").writer.worker_id == "first"
    apply_fault(cluster)
    assert get_assignment(cluster, "cpu").writer.worker_id == "alternative"


def test_mass_registration_sends_a_constant_number_of_assignments_per_worker():
    cluster = start_cluster(100, "")
    worker_ids = connect_workers(cluster, "worker", 1000)
    assert 1000 <= sum(len(cluster.take_messages(key, AssignPeers)) for key in worker_ids) < 1200


def test_peers_are_assigned_until_the_final_commit():
    cluster = start_cluster(1, "a")
    cluster.paused_types.add(FinishRun)
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.connect_worker("b")
    peers = cluster.take_messages("a", AssignPeers)[-1].peers
    assert [peer.worker_id for peer in peers] == ["b"]


def test_producers_that_take_turns_do_not_exceed_the_limit_of_a_consumer():
    cluster = start_cluster(100, "")
    consumer_id, *producer_ids = connect_workers(cluster, "worker", 30)
    deficit = StageReport(StageCounters(), deficit_rate=1000.0)
    surplus = StageReport(StageCounters(), surplus_rate=1.0)
    cluster.send_heartbeat(consumer_id, stages=[deficit] * len(STAGES))
    for producer_id in producer_ids:
        cluster.send_heartbeat(producer_id, stages=[surplus] * len(STAGES))
        cluster.advance_time(0.3)
        cluster.send_heartbeat(producer_id)
        assert len(list_pairs(cluster, producer_ids, [consumer_id])) <= MAX_PEER_COUNT


@pytest.mark.parametrize(
    ("worker_count", "expected_intervals_s"), [(64, (0.5, 1)), (300, (1, 5)), (1000, (2, 16))]
)
def test_large_cluster_lengthens_heartbeat_and_bundle_intervals(worker_count, expected_intervals_s):
    cluster = start_cluster(100, "")
    first_id, *_ = connect_workers(cluster, "worker", worker_count)
    assignment = get_assignment(cluster, first_id)
    assert (assignment.heartbeat_interval_s, assignment.min_bundle_age_s) == expected_intervals_s


@pytest.mark.parametrize(
    ("worker_count", "crash_count", "expected_indexes"),
    [(4, 1, set()), (4, 2, {2}), (100, 4, set()), (100, 5, {2})],
)
def test_all_workers_learn_of_a_stage_that_crashes_often(
    worker_count, crash_count, expected_indexes
):
    cluster = start_cluster(100, "")
    worker_ids = connect_workers(cluster, "worker", worker_count)

    for worker_id in worker_ids[:crash_count]:
        cluster.send_heartbeat(worker_id, crash_counts={2: 1})
    cluster.advance_time(1)

    assert get_assignment(cluster, worker_ids[-1]).crashing_indexes == expected_indexes
