"""Gives a fault cluster two coordinators that share their state."""

import headrace as hr
from tests.support.fault_cluster import TIMEOUT_S


def add_standby(cluster, state_uri):
    """Add a standby and two workers, start the active coordinator, and return both coordinators."""
    active, standby = cluster.coordinator, cluster.add_coordinator()
    addresses = f"{standby.address},{active.address}"
    for coordinator in (active, standby):
        coordinator.command += [f"--state={state_uri}", "--standby"]
    for worker in cluster.add_workers(2):
        worker.command.append(f"--coordinator={addresses}")
    cluster.client = hr.Client(
        addresses,
        token=cluster.token,
        connect_timeout_s=TIMEOUT_S,
        health_check=cluster.check_health,
    )
    active.start_process()
    cluster.client.get_cluster_status()
    return active, standby
