"""Calls under `max_concurrency` end before another coordinator can reuse their share."""

import subprocess
import sys

import pytest

from headrace.protocol.messages.control import SHARE_GRACE_S
from headrace.worker.call_shares import CallShares

WATCHDOG_PROGRAM = """
import sys, time
from headrace.executor.process.share_watchdog import start_share_watchdog
from headrace.protocol.status_cell import IDLE, STATUS_CELL_BYTES, StatusCell

status = StatusCell(memoryview(bytearray(STATUS_CELL_BYTES)), 0)
status.set_supervisor_time(time.monotonic() + float(sys.argv[1]))
status.begin_step(0 if sys.argv[2] == "calling" else IDLE)
start_share_watchdog(status)
time.sleep(float(sys.argv[3]))
"""


def test_shares_expire_while_the_coordinators_lease_is_overdue():
    shares = CallShares()
    for time_s in range(1, 30):
        shares.record_overdue_lease(time_s, 100 + time_s)
        assert shares.are_valid(100 + time_s) == (time_s < SHARE_GRACE_S)

    shares.record_overdue_lease(0, 130)

    assert shares.are_valid(130)


@pytest.mark.parametrize(
    ("arguments", "exit_code"),
    [(("-12", "calling", "100"), -9), (("-12", "idle", "0.2"), 0), (("1000", "calling", "0.2"), 0)],
)
def test_calling_executor_exits_while_its_supervisor_is_paused(arguments, exit_code):
    command = [sys.executable, "-c", WATCHDOG_PROGRAM, *arguments]
    assert subprocess.run(command, check=False).returncode == exit_code
