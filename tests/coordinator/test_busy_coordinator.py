"""A coordinator that is late keeps its lease and its workers. One that is stuck does not."""

import asyncio
import math
import threading
import time
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from pyroaring import BitMap

from headrace.coordinator import events
from headrace.coordinator.connectivity import Connectivity, ConnectivityMonitor
from headrace.coordinator.machine import Coordinator
from headrace.coordinator.runtime import call_queue, state_driver
from headrace.coordinator.runtime.fenced_state import SupersededError
from headrace.coordinator.runtime.server import CoordinatorServer
from headrace.protocol.messages import control
from headrace.protocol.messages.requests import GetCluster
from tests.support.coordinator_harness import RUN_ID, build_worker_spec, start_cluster


@pytest.fixture(autouse=True)
def shorten_renewal_interval(monkeypatch):
    monkeypatch.setattr(state_driver, "RENEWAL_INTERVAL_S", 0.01)


def run_with_renewals(renew_lease, run_scenario):
    """Call `run_scenario` with the task that renews the lease, once that has started."""
    state = SimpleNamespace(term=None, connectivity=Connectivity(), renew_lease=renew_lease)

    async def run_driver(driver):
        renewal = asyncio.create_task(driver.renew_lease(Coordinator(0.0)))
        await asyncio.sleep(0)
        await run_scenario(renewal)

    with closing(state_driver.StateDriver(SimpleNamespace(state=state))) as driver:
        asyncio.run(run_driver(driver))


def test_lease_is_renewed_while_the_event_loop_is_busy(monkeypatch):
    monkeypatch.setattr(state_driver, "STUCK_LOOP_TIMEOUT_S", math.inf, raising=False)
    renewals = threading.Semaphore(0)

    async def block_loop(_):
        assert all(renewals.acquire(timeout=30) for _ in range(3))

    run_with_renewals(lambda is_vacant: renewals.release(), block_loop)


def test_lease_is_not_renewed_while_the_event_loop_is_stuck(monkeypatch):
    monkeypatch.setattr(state_driver, "STUCK_LOOP_TIMEOUT_S", 0.1)
    renewals = []

    async def block_loop(_):
        time.sleep(0.1)
        renewals.clear()
        time.sleep(0.5)
        assert len(renewals) <= 1  # It may have been in flight.

    run_with_renewals(lambda is_vacant: renewals.append(is_vacant), block_loop)


def test_renewal_that_finds_a_successor_ends_the_term():
    def renew_lease(is_vacant):
        raise SupersededError("another coordinator has taken over")

    with pytest.raises(SupersededError):
        run_with_renewals(renew_lease, lambda renewal: renewal)


def test_lease_is_kept_for_as_long_as_the_predecessors_workers_arrive():
    monitor = ConnectivityMonitor(Connectivity(3000), 0)

    assert not any(monitor.check_isolation(30 * time_s, 0, time_s) for time_s in range(40))
    assert monitor.check_isolation(30 * 39, 0, 60)


def test_status_request_precedes_a_backlog_of_worker_messages(monkeypatch):
    monkeypatch.setattr(call_queue, "TIME_SLICE_S", 0.0)

    async def request_status():
        server, client = CoordinatorServer(None, [], "name", has_standby=False), Mock()
        for index in range(100):
            registration = control.Register(build_worker_spec(str(index)), None, BitMap())
            server.handle_message(Mock(), registration)
        await asyncio.sleep(0)
        server.handle_message(client, GetCluster())
        while not client.send.called:
            await asyncio.sleep(0)
        await server.close()
        return client.send.call_args.args[0]

    assert len(asyncio.run(request_status()).workers) == 1


def disconnect_workers_after_pause():
    cluster = start_cluster(100, "abcd")
    cluster.advance_time(60, step_s=1)
    for worker_id in "abcd":
        cluster.request_lease(worker_id, 3)
    cluster.time_s += 8
    cluster.send_event(events.Resumed, 8)

    for worker_id in "abcd":
        cluster.disconnect_worker(worker_id)
    return cluster


def test_workers_that_time_out_on_a_paused_coordinator_are_not_silent():
    assert disconnect_workers_after_pause().machine.count_workers() == (0, 0)


def test_workers_that_time_out_on_a_paused_coordinator_keep_their_inputs():
    cluster = disconnect_workers_after_pause()

    for worker_id in "dcba":
        cluster.connect_worker(worker_id, RUN_ID)
        cluster.request_lease(worker_id, 3)
        cluster.advance_time(0.2)
    cluster.advance_time(2)

    assert not any(cluster.take_messages(key, control.CancelInputs) for key in "abcd")
    assert [len(cluster.held[key]) for key in "abcd"] == [6] * 4
