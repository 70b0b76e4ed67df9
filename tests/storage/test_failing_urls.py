"""One URL that keeps failing is told from a host that is down or throttling."""

from contextlib import closing

import pytest

from headrace.errors import StorageError
from headrace.executor.failures.retries import CallRetries, RetryBudget
from headrace.storage import failures
from headrace.storage.backends import http, http_failures
from headrace.storage.backends.http_failures import HostHealth, RetryPolicy
from headrace.storage.backends.responses import build_response_error
from headrace.storage.fetch.deferred import DeferralLimits
from headrace.storage.fetch.fetcher import Fetcher
from headrace.storage.store import open_object
from headrace.units import KIB, MIB
from tests.support.fetching import fetch_all


def measure_retry_duration(status, probe_interval, *, headers=None, url_count=1, is_input=True):
    """Return the simulated seconds until the policy gives up, if every n-th probe succeeds."""
    host = HostHealth()
    host.record_success("other")
    host.refused_requests.update(range(url_count))
    policy = RetryPolicy(host, is_input=is_input)
    for elapsed_s in range(7200):
        try:
            error = build_response_error("http://127.0.0.1/a", status, headers or {}, "")
            policy.record_failure(error, elapsed_s)
        except StorageError:
            return elapsed_s
        if probe_interval and not elapsed_s % probe_interval:
            host.record_success("other")
    return None


@pytest.mark.parametrize("status", [500, 502, 503, 504])
def test_url_fails_within_30_s_only_while_its_host_serves_others(status):
    assert measure_retry_duration(status, probe_interval=1) == 30
    assert measure_retry_duration(status, probe_interval=0) == 900


@pytest.mark.parametrize(
    ("status", "probe_interval", "options"),
    [
        (429, 1, {}),
        (503, 1, {"headers": {"Retry-After": "1"}}),
        (503, 1, {"url_count": 2}),
        (503, 3, {}),
        (502, 1, {"is_input": False}),
    ],
    ids=["429", "retry-after", "several-urls", "rate-limit", "manifest"],
)
def test_refusal_that_may_be_throttling_never_fails_a_url(status, probe_interval, options):
    assert measure_retry_duration(status, probe_interval, **options) is None


@pytest.mark.parametrize("status", [502, 504])
def test_gateway_that_serves_only_its_cache_fails_no_url_before_an_outage_would(status):
    duration_s = measure_retry_duration(status, probe_interval=1, url_count=2)

    assert duration_s is None or duration_s >= http_failures.HOST_OUTAGE_TIMEOUT_S


@pytest.fixture
def short_limits(monkeypatch):
    monkeypatch.setattr(http_failures, "URL_FAILURE_TIMEOUT_S", 0.0)
    monkeypatch.setattr(failures, "_MAXIMUM_BACKOFF_S", 0.01)


@pytest.fixture
def reported_waits(monkeypatch):
    """Makes this process an executor."""
    waits, reports = failures.OutageWaits(), []
    waits.observe_stages(reports.append)
    for module in (failures, http):
        monkeypatch.setattr(module, "outage_waits", waits)
    return reports


@pytest.mark.parametrize("status", [502, 503, 504])
def test_fetch_probes_the_host_of_a_failing_url(start_http_server, short_limits, status):
    root = start_http_server(lambda r: r.send_body(b"data", status if r.path == "/bad" else 200))

    with closing(Fetcher(MIB)) as fetcher:
        assert fetch_all(fetcher, [f"{root}/good"]) == [b"data"]
        (error,) = fetch_all(fetcher, [f"{root}/bad"])

    assert type(error) is StorageError and f"HTTP {status}" in str(error)


@pytest.mark.timeout(60)
@pytest.mark.parametrize("status", [500, 502])
def test_read_of_a_failing_range_fails_once(
    start_http_server, short_limits, reported_waits, status
):
    def handle_request(request):
        start, _, last = request.headers["Range"].removeprefix("bytes=").partition("-")
        if start != "0":
            return request.send_body(b"", status)
        request.send_body(bytes(int(last) + 1), 206, {"Content-Range": f"bytes 0-{last}/{MIB}"})

    with open_object(f"{start_http_server(handle_request)}/a") as file:
        file.seek(512 * KIB)
        with pytest.raises(StorageError, match=f"HTTP {status}") as failure:
            file.read(1)

    assert CallRetries(RetryBudget(), has_other_rows=True).plan_retry(failure.value) is None


@pytest.mark.parametrize(("status", "expected_reports"), [(429, [True, False]), (500, [])])
def test_read_reports_its_wait_for_a_throttling_store(
    start_http_server, reported_waits, status, expected_reports
):
    statuses = iter([status, 200])
    root = start_http_server(lambda request: request.send_body(b"data", next(statuses)))

    with open_object(f"{root}/a") as file:
        assert file.read() == b"data"

    assert reported_waits == expected_reports


@pytest.mark.parametrize("sent_bytes", [0, 10])
def test_stalled_body_of_a_server_without_ranges_times_out_in_the_fetch(
    start_http_server, sent_bytes
):
    root = start_http_server(
        lambda request: request.send_body(bytes(sent_bytes), headers={"Content-Length": MIB})
    )

    with closing(Fetcher(MIB, DeferralLimits(min_file_bytes=0), timeout_s=0.5)) as fetcher:
        (error,) = fetch_all(fetcher, [f"{root}/a"])

    assert type(error) is TimeoutError
