"""A standby takes over from a coordinator that is killed, paused, stopped or cut off."""

import socket
from contextlib import suppress

import pytest

import headrace as hr
from headrace.errors import CoordinatorUnreachableError
from headrace.protocol.transport.address import parse_address
from tests.support.fault_cluster import STORE
from tests.support.standby import add_standby


def start_job_with_standby(cluster, state_uri):
    """Return the active coordinator and the standby."""
    active, standby = add_standby(cluster, state_uri)
    cluster.start_job()
    assert "standing by" in standby.read_log()
    return active, standby


def wait_for_takeover(cluster, coordinator, takeover_count=1):
    cluster.wait_until(lambda: coordinator.read_log().count("took over the job") == takeover_count)
    cluster.wait_for_progress()


@pytest.mark.slow
def test_standby_takes_over_from_a_coordinator_that_stops(cluster):
    first, second = start_job_with_standby(cluster, cluster.directory / "state")

    first.process.terminate()
    assert first.wait_for_exit() == 0
    wait_for_takeover(cluster, second)

    assert cluster.finish_job().event_counts["coordinator_changed"] == 1


@pytest.mark.slow
def test_killed_coordinator_returns_as_the_standby(cluster):
    first, second = start_job_with_standby(cluster, cluster.directory / "state")

    first.kill_processes()
    wait_for_takeover(cluster, second)
    first.start_process()
    cluster.wait_until(lambda: "standing by" in first.read_log())
    second.process.terminate()
    assert second.wait_for_exit() == 0
    wait_for_takeover(cluster, first)

    status = cluster.finish_job()
    assert status.event_counts["coordinator_changed"] == 2
    assert "worker_lost" not in status.event_counts


@pytest.mark.slow
def test_paused_coordinator_becomes_the_standby(cluster):
    first, second = start_job_with_standby(cluster, cluster.directory / "state")

    first.pause_processes()
    wait_for_takeover(cluster, second)
    first.resume_processes()
    cluster.wait_until(lambda: "standing by" in first.read_log())
    cluster.wait_for_progress()
    second.kill_processes()
    wait_for_takeover(cluster, first)

    cluster.finish_job()


@pytest.mark.slow
@pytest.mark.parametrize("cut_from", ["workers", "store", "both"])
def test_standby_takes_over_from_a_coordinator_that_is_cut_off(
    minio, s3_uri, create_cluster, cut_from
):
    cluster = create_cluster(
        input_count=600, s3_uri=s3_uri, store_endpoint=minio.endpoint, is_proxied=True
    )
    first, second = start_job_with_standby(cluster, f"{s3_uri}/state")
    peers = {"workers": cluster.workers, "store": [STORE], "both": [*cluster.workers, STORE]}

    for peer in peers[cut_from]:
        cluster.block_traffic(first, peer)
        cluster.block_traffic(peer, first)
    wait_for_takeover(cluster, second)
    cluster.heal_partitions()
    cluster.wait_until(lambda: "standing by" in first.read_log())

    cluster.finish_job()


@pytest.mark.slow
def test_standby_that_reaches_no_worker_gives_the_lease_back(create_cluster):
    cluster = create_cluster(is_proxied=True)
    first, second = start_job_with_standby(cluster, cluster.directory / "state")
    for worker in cluster.workers:
        cluster.block_traffic(second, worker)
        cluster.block_traffic(worker, second)

    first.kill_processes()
    cluster.wait_until(lambda: "took over the job" in second.read_log())
    first.start_process()
    wait_for_takeover(cluster, first)

    cluster.finish_job()


@pytest.mark.slow
def test_takeover_does_not_undo_a_deletion(cluster):
    first, second = start_job_with_standby(cluster, cluster.directory / "state")
    cluster.reader.close()
    input_ids = list(cluster.reader.commit_times_s)
    second.pause_processes()
    first.kill_processes()
    assert hr.delete_inputs(cluster.table_uri, input_ids) == len(input_ids)

    second.resume_processes()

    with pytest.raises(hr.JobFailedError, match="inputs were deleted"):
        cluster.finish_job()
    assert hr.read_outputs(cluster.table_uri, input_ids).num_rows == 0


def test_coordinator_without_standby_exits_when_another_takes_over_its_state(cluster):
    first, second = cluster.coordinator, cluster.add_coordinator()
    second.command.append(f"--state={first.directory / 'state'}")
    first.start_process()
    cluster.client.get_cluster_status()

    second.start_process()

    assert first.wait_for_exit() == 1
    assert "another coordinator has taken over" in first.read_log()


@pytest.mark.slow
def test_standby_that_no_worker_reaches_leaves_a_vacant_lease_to_its_holder(cluster):
    state_path = cluster.directory / "state"
    first, second = cluster.coordinator, cluster.add_coordinator()
    for coordinator in (first, second):
        coordinator.command += [f"--state={state_path}", "--standby"]
    workers = cluster.add_workers(3)
    first.start_process()
    cluster.client.get_cluster_status()
    cluster.start_job()

    for worker in workers[1:]:
        worker.pause_processes()
    cluster.wait_until(lambda: list(state_path.glob("terms/*.vacant")))
    client = hr.Client(second.address, token=cluster.token, connect_timeout_s=2)
    for health_check in (b"", b"GET / HTTP/1.0\r\n\r\n") * 2:
        with suppress(OSError), socket.create_connection(parse_address(second.address)) as sock:
            sock.sendall(health_check)
        with pytest.raises(CoordinatorUnreachableError):
            client.get_cluster_status()

    assert "took over" not in second.read_log()
    cluster.finish_job()
