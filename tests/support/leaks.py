"""A plugin that fails a test which leaves a child process, a scheduling policy or an affinity."""

import contextlib
import os
import time
from pathlib import Path

import psutil
import pytest

_EXIT_TIMEOUT_S = 30
# These serve the whole interpreter.
_SERVICE_MODULES = ("multiprocessing.resource_tracker", "multiprocessing.forkserver")
# The children that fixtures of a wider scope than one test have started.
_shared_pids = set()


def list_child_pids():
    pids = set()
    for path in Path("/proc/self/task").glob("*/children"):
        with contextlib.suppress(OSError):  # The thread has ended.
            pids.update(map(int, path.read_text().split()))
    return pids


def list_leaked_commands(earlier_pids):
    commands = []
    for pid in list_child_pids() - earlier_pids - _shared_pids:
        with contextlib.suppress(psutil.Error):
            command = " ".join(psutil.Process(pid).cmdline())  # A zombie has none.
            if command and not any(name in command for name in _SERVICE_MODULES):
                commands.append(command)
    return commands


def read_scheduling():
    return os.sched_getscheduler(0), os.getpriority(os.PRIO_PROCESS, 0), os.sched_getaffinity(0)


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef):
    if fixturedef.scope == "function":
        return (yield)
    earlier_pids = list_child_pids()
    try:
        return (yield)
    finally:
        _shared_pids.update(list_child_pids() - earlier_pids)


@pytest.fixture(autouse=True)
def check_leaks():
    earlier_pids, expected_scheduling = list_child_pids(), read_scheduling()
    yield
    assert read_scheduling() == expected_scheduling, "the policy, priority or affinity has changed"
    deadline_s = time.monotonic() + _EXIT_TIMEOUT_S
    while commands := list_leaked_commands(earlier_pids):
        assert time.monotonic() < deadline_s, f"the test has left child processes: {commands}"
        time.sleep(0.05)
