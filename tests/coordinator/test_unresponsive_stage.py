"""A stage whose calls hang makes its job wait. A stage that is only slow does not."""

from types import SimpleNamespace

import pytest

from headrace.coordinator.statistics import RunStatistics
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.reports import StageCounters, StageReport


def build_heartbeat(counters):
    return SimpleNamespace(
        stages=[StageReport(counters)],
        gains=None,
        supervisor_busy_share=0,
        writer_computing_share=0,
    )


@pytest.mark.parametrize(
    ("call_s", "hang_start_s", "expected"), [(0.1, 45, "call"), (0.1, 55, None), (40, 60, None)]
)
def test_only_short_calls_that_stop_returning_are_reported(call_s, hang_start_s, expected):
    statistics = RunStatistics([StageSpec(name="call", kind="map")], 0.0, 0.0)

    for time_s in range(1, 61):
        counters = StageCounters(busy_s=time_s, batch_count=int(min(time_s, hang_start_s) / call_s))
        statistics.heartbeats["a"] = build_heartbeat(counters)
        statistics.take_sample(time_s, 0)

    assert statistics.find_unresponsive_stage() == expected


def test_slow_calls_are_reported_after_ten_times_their_duration():
    statistics = RunStatistics([StageSpec(name="call", kind="map")], 0.0, 0.0)
    report_times_s = []

    for time_s in range(1, 61):
        counters = StageCounters(busy_s=6 * time_s, batch_count=4 * min(time_s, 9))
        statistics.heartbeats["a"] = build_heartbeat(counters)
        statistics.take_sample(time_s, 0)
        if statistics.find_unresponsive_stage():
            report_times_s.append(time_s)

    assert report_times_s == list(range(9 + 15, 61))


@pytest.mark.parametrize(("step_s", "expected"), [(5, "call"), (0.5, None)])
def test_calls_that_time_out_and_are_repeated_are_no_progress(step_s, expected):
    statistics = RunStatistics([StageSpec(name="call", kind="map")], 0.0, 0.0)

    for time_s in range(1, 61):
        counters = StageCounters(
            busy_s=time_s, batch_count=10 * min(time_s, 45), step_count=int(time_s / step_s)
        )
        statistics.heartbeats["a"] = build_heartbeat(counters)
        statistics.take_sample(time_s, 0)

    assert statistics.find_unresponsive_stage() == expected


@pytest.mark.parametrize(("outage_start_s", "expected"), [(45, "call"), (55, None)])
def test_stage_that_only_backs_off_is_reported(outage_start_s, expected):
    statistics = RunStatistics([StageSpec(name="call", kind="map")], 0.0, 0.0)

    for time_s in range(1, 61):
        counters = StageCounters(
            output_rows=min(time_s, outage_start_s), batch_count=time_s, backoff_s=time_s
        )
        statistics.heartbeats["a"] = build_heartbeat(counters)
        statistics.take_sample(time_s, 0)

    assert statistics.find_unresponsive_stage() == expected


def test_calls_that_time_out_and_fail_their_inputs_are_no_progress():
    statistics = RunStatistics([StageSpec(name="call", kind="map")], 0.0, 0.0)

    for time_s in range(1, 61):
        call_count = 10 * min(time_s, 45) + time_s // 5
        counters = StageCounters(busy_s=time_s, batch_count=call_count, step_count=call_count)
        statistics.heartbeats["a"] = build_heartbeat(counters)
        statistics.take_sample(time_s, 0)

    assert statistics.find_unresponsive_stage() == "call"
