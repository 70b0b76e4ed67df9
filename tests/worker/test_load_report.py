"""The loads of the supervisor and of the writer that a heartbeat reports."""

import pytest

from headrace.protocol.messages.control import Heartbeat
from headrace.protocol.status_cell import ExecutorStatus
from headrace.units import MIB
from headrace.worker.events import ExecutorSample, Tick
from tests.support.coordinator_harness import STAGES
from tests.support.worker_driver import WorkerDriver


@pytest.mark.parametrize("tick_interval_s", [0.1, 0.5], ids=["punctual", "late"])
@pytest.mark.parametrize(("writer_state", "computing_share"), [("running", 1), ("sleeping", 0)])
def test_heartbeat_reports_the_recent_loads(tick_interval_s, writer_state, computing_share):
    driver = WorkerDriver(STAGES, ["write"])
    sample = ExecutorSample(ExecutorStatus(activity=0), MIB, writer_state)

    for _ in range(100):
        driver.now_s += tick_interval_s
        samples = {driver.executor_ids["write"]: sample}
        driver.send_event(Tick(0, samples, supervisor_cpu_s=0.8 * tick_interval_s))

    heartbeat = driver.list_messages(Heartbeat)[-1]
    assert heartbeat.supervisor_busy_share == pytest.approx(0.8, abs=0.01)
    assert heartbeat.writer_computing_share == pytest.approx(computing_share, abs=0.01)
