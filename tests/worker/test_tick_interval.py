"""When a worker samples its executors less often."""

import pytest

from headrace.protocol.messages.job import StageSpec
from headrace.protocol.status_cell import ExecutorStatus
from headrace.units import KIB, MIB
from headrace.worker import events
from headrace.worker.planning.averages import RateMeter
from tests.support.worker_driver import WorkerDriver


def start_worker(timeout_s=600):
    """Return a worker of 2 cores with one call that does not return."""
    stages = [
        StageSpec(name="fetch", kind="fetch"),
        StageSpec(name="decode", kind="flat_map", timeout_s=timeout_s),
        StageSpec(name="write", kind="write"),
    ]
    driver = WorkerDriver(stages, ["decode", "write"])
    driver.transfer_rows(driver.offer_rows(1, KIB), attempt_id=1, position=1)
    return driver


def run_ticks(driver, duration_s, busy_core_count, is_progressing=True):
    """Send ticks at the intervals that the worker asks for."""
    end_s, executor_id = driver.now_s + duration_s, driver.executor_ids["decode"]
    while driver.now_s < end_s and not driver.killed_names:
        driver.now_s += driver.state.tick_interval_s
        step = round(1000 * driver.now_s) if is_progressing else -1
        status = ExecutorStatus(activity=0, attempt_id=1, step=step)
        sample = events.ExecutorSample(status, MIB, "running", cpu_s=busy_core_count * driver.now_s)
        driver.send_event(events.Tick(0, {executor_id: sample}))


@pytest.mark.parametrize(
    ("busy_core_count", "timeout_s", "expected_interval_s"),
    [(2, 600, 0.5), (1, 600, 0.1), (2, 4, 0.2), (2, 1, 0.1)],
)
def test_interval_grows_only_on_busy_cores(busy_core_count, timeout_s, expected_interval_s):
    driver = start_worker(timeout_s)

    run_ticks(driver, 10, busy_core_count)

    assert driver.state.tick_interval_s == pytest.approx(expected_interval_s)


@pytest.mark.parametrize("cause", ["memory", "drain"])
def test_event_that_needs_ticks_restores_the_interval_at_once(cause):
    run_ticks(driver := start_worker(), 10, busy_core_count=2)

    if cause == "memory":
        driver.request_heap("decode", 64 * MIB, shortfall_bytes=MIB)
    else:
        driver.send_event(events.DrainRequested(30))

    assert driver.state.tick_interval_s == events.TICK_INTERVAL_S


def test_long_intervals_count_fully_against_the_timeout():
    run_ticks(driver := start_worker(timeout_s=20), 10, busy_core_count=2)

    run_ticks(driver, 60, busy_core_count=2, is_progressing=False)

    assert driver.killed_names == ["decode"]
    assert 30 < driver.now_s < 32


def test_rate_decays_equally_in_long_and_short_intervals():
    once, repeatedly = RateMeter(0.5), RateMeter(0.5)
    once.rate = repeatedly.rate = 10

    once.decay(0.5)
    for _ in range(5):
        repeatedly.decay(0.1)

    assert once.rate == pytest.approx(repeatedly.rate)
