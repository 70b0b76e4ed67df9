import socket
import threading
import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest
from prometheus_client.parser import text_string_to_metric_families

from headrace.dashboard.history import SAMPLE_COUNT, MemoryHistory
from headrace.dashboard.server import (
    MAXIMUM_CONNECTION_COUNT,
    derive_dashboard_key,
    start_dashboard,
)
from headrace.errors import ConfigurationError
from headrace.protocol.messages.status import OpenCircuit
from headrace.units import GIB
from tests.support.cluster_status import build_job, build_worker


def send_request(dashboard, path, key=None, method="GET"):
    with closing(HTTPConnection(urlsplit(dashboard.url).netloc)) as connection:
        connection.request(method, path, headers={"Authorization": f"Bearer {key}"} if key else {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_url_carries_the_derived_key_in_its_fragment(dashboard, token):
    assert urlsplit(dashboard.url).fragment == f"key={derive_dashboard_key(token)}"
    assert token not in dashboard.url


@pytest.mark.parametrize("path", ["/api/status", "/metrics"])
def test_only_the_dashboard_key_gives_access(dashboard, token, path):
    for key in (None, "é", token, derive_dashboard_key(f"other-{token}")):
        code, body = send_request(dashboard, path, key)
        assert code == 401
        assert "weekly" not in body
    for job_path in ("/api/history?job=weekly", "/api/errors?job=weekly"):
        assert send_request(dashboard, job_path, token)[0] == 401

    assert "weekly" in send_request(dashboard, path, derive_dashboard_key(token))[1]


def test_other_paths_and_methods_are_refused(dashboard, token):
    key = derive_dashboard_key(token)

    assert send_request(dashboard, "/../server.py", key)[0] == 404
    assert send_request(dashboard, "/api/status", key, "POST")[0] == 501


def test_metrics_round_trip_through_the_prometheus_parser(dashboard, status, token):
    worker_id = 'quote" backslash\\ newline\n'
    status.workers.append(build_worker(worker_id, GIB, fault="disk full"))
    status.jobs.append(build_job(job_id="next", state="queued", eta_s=None))
    status.jobs[0].event_counts["worker_lost"] = 3
    status.jobs[0].ongoing_incidents.append("store_outage")

    _, body = send_request(dashboard, "/metrics", derive_dashboard_key(token))

    values = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(body)
        for sample in family.samples
    }
    expected = {
        ("headrace_workers",): 301,
        ("headrace_coordinator_active",): 1,
        ("headrace_job_events_total", "weekly", "worker_lost"): 3,
        ("headrace_job_events_total", "next", "worker_lost"): 0,
        ("headrace_job_incidents", "weekly", "store_outage"): 1,
        ("headrace_faulty_workers",): 1,
        ("headrace_jobs", "queued"): 1,
        ("headrace_job_committed_inputs_total", "weekly"): 10_000_000,
        ("headrace_stage_busy_seconds_total", "weekly", "embed"): 90,
        ("headrace_worker_memory_used_bytes", worker_id): GIB,
    }
    assert expected.items() <= values.items()
    assert ("headrace_job_eta_seconds", "next") not in values


def test_metrics_show_a_waiting_job_and_its_held_inputs(dashboard, status, token):
    circuit = OpenCircuit(stage="embed", held_input_count=54, duration_s=30, error="refused")
    status.jobs[0] = build_job(is_waiting=True, open_circuits=[circuit])

    _, body = send_request(dashboard, "/metrics", derive_dashboard_key(token))

    assert 'headrace_job_waiting{job_id="weekly"} 1.0' in body
    assert 'headrace_stage_held_inputs{job_id="weekly",stage="embed"} 54.0' in body


@pytest.mark.parametrize("state", ["failed", "cancelled"])
def test_ended_job_leaves_no_backlog_in_the_metrics(dashboard, status, token, state):
    status.jobs[0] = build_job(state=state, remaining_count=5, unscanned_count=2)
    status.desired_workers.update(cpu=0, gpu=3)

    _, body = send_request(dashboard, "/metrics", derive_dashboard_key(token))

    assert 'headrace_job_remaining_inputs{job_id="weekly"} 0.0' in body
    assert 'headrace_job_unscanned_shards{job_id="weekly"} 0.0' in body
    assert 'headrace_stage_queued_bytes{job_id="weekly",stage="embed"} 0.0' in body
    assert 'headrace_desired_workers{resource="gpu"} 3.0' in body


def test_health_check_needs_no_key_and_waits_for_the_coordinator(dashboard, source):
    calls = []
    source.get_history = calls.append

    assert send_request(dashboard, "/healthz", None) == (200, "ok\n")
    assert len(calls) == 1


def test_connection_above_the_limit_replaces_the_oldest_one_without_a_request(
    dashboard, token, monkeypatch
):
    monkeypatch.setattr("headrace.dashboard.server._SOCKET_TIMEOUT_S", 3600)
    monkeypatch.setattr("headrace.dashboard.server._RequestHandler.timeout", 3600)
    address = ("127.0.0.1", urlsplit(dashboard.url).port)
    with ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(address, timeout=60))
            for _ in range(MAXIMUM_CONNECTION_COUNT)
        ]

        assert send_request(dashboard, "/metrics", derive_dashboard_key(token))[0] == 200
        assert connections[0].recv(1) == b""


def test_connection_above_the_limit_is_closed_while_all_others_are_served(
    dashboard, source, monkeypatch
):
    arrivals, is_released = threading.Semaphore(0), threading.Event()

    def block_request(job_id):
        arrivals.release()
        is_released.wait()

    monkeypatch.setattr(source, "get_history", block_request)
    address = ("127.0.0.1", urlsplit(dashboard.url).port)
    with ExitStack() as stack:
        stack.callback(is_released.set)
        for _ in range(MAXIMUM_CONNECTION_COUNT):
            connection = stack.enter_context(socket.create_connection(address))
            connection.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
            assert arrivals.acquire(timeout=60)

        assert stack.enter_context(socket.create_connection(address, timeout=8)).recv(1) == b""


def test_request_that_is_sent_byte_by_byte_is_aborted_at_its_deadline(dashboard, monkeypatch):
    monkeypatch.setattr("headrace.dashboard.server._SOCKET_TIMEOUT_S", 0.2)
    address = ("127.0.0.1", urlsplit(dashboard.url).port)

    with socket.create_connection(address) as connection, pytest.raises(ConnectionError):
        for _ in range(3000):
            connection.sendall(b"G")
            time.sleep(0.02)


def test_port_in_use_is_a_configuration_error(dashboard, source, token):
    address = urlsplit(dashboard.url).netloc

    with pytest.raises(ConfigurationError, match=f"{address}: Address already in use"):
        start_dashboard(address, source, token)


def test_history_is_bounded_and_keeps_a_departed_worker_until_its_last_sample_expires():
    history = MemoryHistory()
    history.record_sample([build_worker("connected"), build_worker("departed")])
    for _ in range(SAMPLE_COUNT - 1):
        history.record_sample([build_worker("connected")])
    assert history.percentages["departed"] == [25] + [None] * (SAMPLE_COUNT - 1)

    history.record_sample([build_worker("connected", 8 * GIB)])

    assert history.percentages == {"connected": [25] * (SAMPLE_COUNT - 1) + [50]}
