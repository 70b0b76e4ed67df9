"""A job uses the workers that can reach each other and the store."""

import pytest
from msgspec.structs import replace

from headrace.coordinator.scheduling.concurrency import SHARE_EXPIRY_S
from headrace.coordinator.scheduling.network_partitions import AVOIDANCE_S, MIN_BLOCKED_S
from headrace.protocol.messages.control import AssignPeers
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster

DECODER = ["fetch", "decode"]
LIMITED_STAGES = [replace(item, max_concurrency=1) if item.resources else item for item in STAGES]


def start_layout(**stage_names_by_worker):
    cluster = start_cluster(100, "")
    for worker_id, stage_names in stage_names_by_worker.items():
        cluster.connect_worker(worker_id, stage_names=stage_names)
    cluster.advance_time(1)
    return cluster


def report_partition(cluster, worker_id, peer_id, *, has_rows, duration_s=MIN_BLOCKED_S + 2):
    for _ in range(int(duration_s)):
        cluster.send_heartbeat(
            worker_id, unreachable_worker_ids=[peer_id], blocking_worker_ids=[peer_id] * has_rows
        )
        cluster.advance_time(1)


def list_excluded_ids(cluster):
    return [item.spec.worker_id for item in cluster.machine.get_status().workers if item.fault]


def get_assignment(cluster, worker_id):
    return [item for item in cluster.inboxes[worker_id] if isinstance(item, AssignPeers)][-1]


def get_share(cluster, worker_id):
    return sum(get_assignment(cluster, worker_id).call_limits.values())


@pytest.mark.parametrize(
    ("has_rows", "duration_s", "expected_ids"), [(True, 10, ["a"]), (True, 5, []), (False, 60, [])]
)
def test_worker_whose_rows_stay_blocked_is_excluded(has_rows, duration_s, expected_ids):
    cluster = start_layout(d=DECODER, a=["embed", "write"], b=["embed", "write"])
    report_partition(cluster, "a", "b", has_rows=has_rows, duration_s=duration_s)
    assert list_excluded_ids(cluster) == expected_ids


def test_only_worker_of_a_stage_is_not_excluded():
    cluster = start_layout(d=DECODER, m=["embed"], a=["write"], b=["write"])
    report_partition(cluster, "m", "a", has_rows=True)
    report_partition(cluster, "m", "b", has_rows=True)
    assert list_excluded_ids(cluster) == ["a"]


def test_only_writer_gives_up_the_inputs_that_it_cannot_send_to_the_model():
    stages = [*STAGES[:-1], replace(STAGES[1], name="score"), STAGES[-1]]
    cluster = start_cluster(100, "", stages=stages)
    for key, names in {"d": [*DECODER, "score"], "m": ["embed"], "w": [*DECODER, "write"]}.items():
        cluster.connect_worker(key, stage_names=names)
    assert cluster.request_lease("w", 5)
    for _ in range(10):
        reports = [StageReport(StageCounters()) for _ in stages]
        cluster.send_heartbeat("w", unreachable_worker_ids=["m"], stages=reports)
        cluster.advance_time(1)
    assert not (cluster.held["w"] or cluster.request_lease("w", 5) or list_excluded_ids(cluster))

    cluster.advance_time(AVOIDANCE_S)
    assert cluster.held["w"]


def test_only_decoder_leaves_a_stage_to_the_worker_that_reaches_the_writer():
    cluster = start_layout(d=[*DECODER, "embed"], m=["embed"], w=["write"])
    report_partition(cluster, "d", "w", has_rows=True)
    assert get_assignment(cluster, "d").call_limits == {2: 0}

    cluster.advance_time(AVOIDANCE_S + 1, step_s=1)
    assert get_assignment(cluster, "d").call_limits == {}


def test_disabled_stage_is_enabled_once_its_other_worker_is_lost():
    cluster = start_layout(d=[*DECODER, "embed"], m=["embed"], w=["write"])
    report_partition(cluster, "d", "w", has_rows=True)

    cluster.disconnect_worker("m")
    cluster.advance_time(2, step_s=1)

    assert get_assignment(cluster, "d").call_limits == {}


def test_disabled_stage_is_enabled_once_the_partition_moves_to_its_other_worker():
    cluster = start_layout(d=[*DECODER, "embed"], m=["embed"], w=["write"])
    report_partition(cluster, "d", "w", has_rows=True)

    report_partition(cluster, "m", "w", has_rows=True)

    assert [get_assignment(cluster, key).call_limits for key in "dm"] == [{}, {}]


def test_limited_stage_is_announced_as_disabled_once_its_share_is_revoked():
    def report_calls(call_bound):
        reports = [StageReport(StageCounters(), call_bound=call_bound) for _ in STAGES]
        cluster.send_heartbeat("d", stages=reports)
        cluster.advance_time(1)

    cluster = start_cluster(100, "", stages=LIMITED_STAGES)
    for key, names in {"d": [*DECODER, "embed"], "m": ["embed"], "w": ["write"]}.items():
        cluster.connect_worker(key, stage_names=names)
    cluster.advance_time(1)
    report_partition(cluster, "d", "w", has_rows=True)
    assert (get_share(cluster, "d"), get_assignment(cluster, "d").disabled_indexes) == (1, set())

    report_calls(1)
    assert (get_share(cluster, "d"), get_assignment(cluster, "d").disabled_indexes) == (0, {2})
    assert get_share(cluster, "m") == 0

    report_calls(0)
    assert get_share(cluster, "m") == 1


def test_share_leaves_a_worker_that_cannot_reach_the_store():
    cluster = start_cluster(100, "ab", stages=LIMITED_STAGES)
    cluster.advance_time(1)
    assert get_share(cluster, "a") == 1
    for call_bound in (1, 0):
        reports = [StageReport(StageCounters(), call_bound=call_bound) for _ in STAGES]
        cluster.send_heartbeat("a", is_writer_stalled=True, stages=reports)
        cluster.advance_time(1)
    assert (get_share(cluster, "a"), get_share(cluster, "b")) == (0, 1)


def test_stalled_writer_is_avoided_after_its_rows_were_discarded():
    cluster = start_layout(a=["write"], b=["write"])
    for is_writer_stalled in (True, False):
        cluster.send_heartbeat("a", is_writer_stalled=is_writer_stalled)
    cluster.connect_worker("d", stage_names=[*DECODER, "embed"])
    cluster.advance_time(1)
    assert get_assignment(cluster, "d").writer.worker_id == "b"


def test_stalled_writer_gets_no_inputs_until_its_next_upload():
    cluster = start_cluster(100, "ab")
    positions = cluster.request_lease("a", 5)
    cluster.send_heartbeat("a", is_writer_stalled=True)
    assert not cluster.request_lease("a", 5)

    cluster.report_bundle("a", positions)
    cluster.send_heartbeat("a")
    assert cluster.held["a"]


def test_last_worker_gets_inputs_as_soon_as_it_reports_no_stall():
    cluster = start_cluster(100, "ab")
    cluster.send_heartbeat("a", is_writer_stalled=True)
    cluster.disconnect_worker("b")
    cluster.send_heartbeat("a")
    assert cluster.request_lease("a", 5)


def test_new_coordinator_waits_until_an_unreported_share_has_expired():
    cluster = start_cluster(100, "ab", stages=LIMITED_STAGES)
    cluster.restart_coordinator()
    cluster.connect_worker("b", RUN_ID)
    cluster.advance_time(SHARE_EXPIRY_S - 1)
    assert get_share(cluster, "b") == 0
    cluster.advance_time(2)
    assert get_share(cluster, "b") == 1


def report_stalls(cluster, worker_ids):
    """Each worker reports a stall, and then none, because its rows were discarded."""
    for is_writer_stalled in (True, False):
        for worker_id in worker_ids:
            cluster.send_heartbeat(worker_id, is_writer_stalled=is_writer_stalled)
    cluster.advance_time(1)


@pytest.mark.parametrize(("stalled_ids", "writer_ids"), [("a", "ab"), ("ab", "ww"), ("wab", "ab")])
def test_decoders_get_another_writer_if_all_their_own_are_stalled(stalled_ids, writer_ids):
    cluster = start_layout(a=None, b=None, w=["write"])
    report_stalls(cluster, stalled_ids)
    assert cluster.request_lease("b", 5)

    cluster.advance_time(2 * AVOIDANCE_S, step_s=1)

    assert [get_assignment(cluster, key).writer.worker_id for key in "ab"] == list(writer_ids)


def test_decoder_writes_again_if_its_other_writer_stalls():
    cluster = start_layout(d=None, w=["write"])
    report_stalls(cluster, "d")
    report_stalls(cluster, "w")
    assert get_assignment(cluster, "d").writer.worker_id == "d"


def test_old_partition_redirects_no_inputs_to_a_new_writer():
    cluster = start_layout(d=[*DECODER, "write"], m=["embed"], w=["write"])
    report_partition(cluster, "m", "d", has_rows=True)
    assert get_assignment(cluster, "d").writer.worker_id == "w"
    cluster.disconnect_worker("w")
    cluster.advance_time(AVOIDANCE_S, step_s=1)

    cluster.connect_worker("new", stage_names=["write"])
    cluster.advance_time(1)

    assert get_assignment(cluster, "d").writer.worker_id == "d"
