"""Inputs that hang or keep failing, and get their entries late."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from headrace.storage.fetch.deferred import DeferralLimits
from headrace.storage.fetch.fetcher import Fetcher
from headrace.units import KIB, MIB
from tests.simulation.test_stalled_calls import DECODER, TIMEOUT_S, Job
from tests.storage.test_failing_urls import measure_retry_duration
from tests.support.coordinator_harness import STAGES, start_cluster
from tests.support.expected_failures import build_xfail_param
from tests.support.fetching import fetch_all
from tests.support.http_server import LoopbackServer


@pytest.mark.parametrize(
    "timeout_s", [20, build_xfail_param(3, reason="two timeouts must start 15 s apart")]
)
def test_hanging_input_gets_its_entry_within_five_timeouts(timeout_s):
    stages = [replace(stage, timeout_s=timeout_s) for stage in STAGES]
    cluster = start_cluster(2, "a", stages=stages)
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)

    for _ in range(5):
        is_running = bool(cluster.held["a"])
        cluster.advance_time(timeout_s, step_s=1)
        if is_running:
            cluster.fail_held_inputs(
                "a", kind="timeout", error_type="TimeoutError", may_be_outage=True
            )
    cluster.advance_time(1)

    assert list(cluster.table.errors) == [1]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each timeout needs an executor")
def test_more_hangs_than_fit_in_the_budget_end_within_a_timeout_and_a_minute():
    job = Job((("hang", DECODER),) * 36)

    last_output_s = job.commit_valid_inputs()

    assert job.finish() < last_output_s + TIMEOUT_S + 60


# Not strict, since a request can time out before it has been sent.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="an outage may just have ended")
def test_silent_url_takes_one_timeout_in_each_attempt():
    paths = []

    with (
        closing(LoopbackServer(lambda request: paths.append(request.path))) as server,
        closing(Fetcher(MIB, timeout_s=1)) as fetcher,
    ):
        (error,) = fetch_all(fetcher, [f"{server.endpoint}/a"])

    assert (type(error), paths) == (TimeoutError, ["/a"])


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the fetch awaits only 64 KiB")
def test_body_that_stalls_after_its_checked_bytes_times_out_in_the_fetch():
    def handle_request(request):
        request.send_body(bytes(128 * KIB), headers={"Content-Length": MIB})

    with (
        closing(LoopbackServer(handle_request)) as server,
        closing(Fetcher(MIB, DeferralLimits(min_file_bytes=0), timeout_s=2)) as fetcher,
    ):
        (result,) = fetch_all(fetcher, [f"{server.endpoint}/a"])

    assert type(result) is TimeoutError


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an origin may be down")
def test_two_urls_with_a_gateway_error_fail_within_two_minutes():
    assert measure_retry_duration(502, probe_interval=1, url_count=2) in range(120)
