"""The status reports a partition only if no other cause explains a failed link."""

import pytest
from pyroaring import BitMap

from headrace.coordinator.observer import DELAYED_DIAL_TIMEOUT_S
from headrace.protocol.messages import control
from tests.support.coordinator_harness import RUN_ID, start_cluster

FAILURE_FIELDS = ["unreachable_worker_ids", "silent_worker_ids"]


def send_heartbeats(cluster, duration_s, worker_ids="ab", **fields_of_a):
    for _ in range(round(2 * duration_s)):
        cluster.advance_time(0.5, step_s=0.5)
        for worker_id in worker_ids:
            cluster.send_heartbeat(worker_id, **(fields_of_a if worker_id == "a" else {}))


def count_partitions(cluster):
    return cluster.get_status().event_counts.get("partition", 0)


@pytest.fixture
def cluster():
    cluster = start_cluster(100, "ab")
    send_heartbeats(cluster, 2)
    return cluster


def test_inputs_that_leave_a_live_worker_are_repeats_but_no_partition(cluster):
    """A worker returns them when it gets another writer, or its peer restarts the run."""
    cluster.send_message("a", control.ReturnInputs(RUN_ID, BitMap([50, 51]), "b"))

    send_heartbeats(cluster, 5)

    assert (count_partitions(cluster), cluster.get_status().repeated_count) == (0, 2)


@pytest.mark.parametrize("field", FAILURE_FIELDS)
@pytest.mark.parametrize("running_id", ["a", "b"])
@pytest.mark.parametrize("resumes_before_report", [False, True])
def test_failed_link_of_a_stalled_worker_is_no_partition(
    cluster, field, running_id, resumes_before_report
):
    send_heartbeats(cluster, 5, running_id)
    send_heartbeats(cluster, 0.5 * resumes_before_report)

    cluster.send_heartbeat("a", **{field: ["b"]})
    send_heartbeats(cluster, 20)

    assert count_partitions(cluster) == 0


def test_link_that_was_silent_until_its_lost_worker_returned_is_no_partition(cluster):
    cluster.disconnect_worker("b")
    cluster.connect_worker("b", RUN_ID)
    cluster.send_heartbeat("b")

    cluster.send_heartbeat("a", silent_worker_ids=["b"])
    send_heartbeats(cluster, 20)

    assert count_partitions(cluster) == 0


def test_last_heartbeats_of_a_dead_worker_that_are_read_late_are_no_partition(cluster):
    cluster.send_heartbeat("a", unreachable_worker_ids=["b"])
    cluster.advance_time(1.5, step_s=1.5)

    cluster.send_heartbeat("b")
    cluster.send_heartbeat("b")
    cluster.disconnect_worker("b")

    assert count_partitions(cluster) == 0


@pytest.mark.parametrize("field", FAILURE_FIELDS)
def test_partition_that_outlasts_a_stall_is_one_incident_despite_further_stalls(cluster, field):
    send_heartbeats(cluster, 5, "a")
    send_heartbeats(cluster, DELAYED_DIAL_TIMEOUT_S + 4, **{field: ["b"]})

    for _ in range(5):
        assert cluster.get_status().ongoing_incidents == ["partition"]
        send_heartbeats(cluster, 4, "a", **{field: ["b"]})
        send_heartbeats(cluster, 2, **{field: ["b"]})

    assert count_partitions(cluster) == 1


@pytest.mark.xfail(reason="exclusions count any failed dial", strict=True, raises=AssertionError)
def test_two_stalls_that_each_fail_a_dial_exclude_no_worker(cluster):
    for _ in range(2):
        send_heartbeats(cluster, 5, "a")
        cluster.send_heartbeat("a", unreachable_worker_ids=["b"], blocking_worker_ids=["b"])
        send_heartbeats(cluster, 20)

    assert "worker_excluded" not in cluster.get_status().event_counts
