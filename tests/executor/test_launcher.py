"""The life cycle of the fork server and its executors."""

import asyncio
import multiprocessing
import os
import random
import resource
import signal
import subprocess
import sys
import time
from unittest.mock import Mock

import numpy as np
import psutil
import pytest

from headrace.executor.process import launcher
from headrace.executor.process.launcher import LaunchError
from headrace.units import MIB
from tests.support.gate_executor import start_daemon
from tests.support.gate_supervisor import (  # noqa: F401
    REPOSITORY_ROOT,
    GateSupervisor,
    provide_executor,
    provide_supervisor,
)

SUPERVISOR_SCRIPT = """
import signal
from tests.support.gate_executor import start_daemon
from tests.support.gate_supervisor import GateSupervisor

supervisor = GateSupervisor()
supervisor.call_function(supervisor.start_executor(), start_daemon, 1)
print("ready", flush=True)
signal.pause()
"""


def has_exited(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_concurrent_starts_get_their_own_environment_and_random_state(supervisor):
    def describe_executor():
        return os.environ["SLOT"], random.random(), np.random.random()

    async def start_executors():
        starts = [supervisor.start_executor_async(SLOT=str(index)) for index in range(8)]
        return await asyncio.gather(*starts)

    executors = supervisor.run(start_executors())
    results = [supervisor.call_function(process, describe_executor) for process in executors]

    slots, python_numbers, numpy_numbers = zip(*results, strict=True)
    assert slots == tuple("01234567")
    assert len(set(python_numbers)) == len(set(numpy_numbers)) == 8


def test_user_environment_overrides_the_defaults(monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "2")
    monkeypatch.delenv("MALLOC_ARENA_MAX", raising=False)
    with GateSupervisor() as supervisor:
        executor = supervisor.start_executor()

        assert supervisor.call_function(executor, os.getenv, "OMP_NUM_THREADS") == "2"
        assert supervisor.call_function(executor, os.getenv, "MALLOC_ARENA_MAX") == "1"
        assert supervisor.call_function(executor, lambda: (np.eye(600) @ np.eye(600)).sum()) == 600


@pytest.mark.parametrize(
    ("function", "argument", "expected_code"),
    [(sys.exit, 3, 3), (int, "text", 1), (signal.raise_signal, signal.SIGSEGV, -signal.SIGSEGV)],
)
def test_wait_returns_the_exit_code(supervisor, executor, function, argument, expected_code):
    supervisor.submit_call(executor, function, argument)

    assert supervisor.run(executor.wait()) == expected_code


def test_executor_writes_no_core_dump(supervisor, executor):
    assert max(supervisor.call_function(executor, resource.getrlimit, resource.RLIMIT_CORE)) <= 1


def test_executor_holds_only_its_channel_and_the_arena(supervisor, executor):
    directory = f"/proc/{supervisor.start_executor().pid}/fd"

    targets = [os.readlink(f"{directory}/{fd}") for fd in os.listdir(directory) if int(fd) > 2]

    assert sorted(target.partition(":")[0] for target in targets) == ["/memfd", "socket"]


def test_shutdown_signals_are_left_to_the_supervisor(supervisor, executor):
    server_pid = supervisor.call_function(executor, os.getppid)

    for pid in (server_pid, executor.pid):
        os.kill(pid, signal.SIGINT)
        os.kill(pid, signal.SIGTERM)

    assert supervisor.call_function(supervisor.start_executor(), os.getppid) == server_pid
    assert supervisor.call_function(executor, os.getppid) == server_pid


def test_executor_can_terminate_its_children(supervisor, executor):
    def terminate_children():
        program = subprocess.Popen(["sleep", "100"])
        program.terminate()
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(100,))
        child.start()
        child.terminate()
        child.join()
        return program.wait(), child.exitcode

    assert supervisor.call_function(executor, terminate_children) == (-signal.SIGTERM,) * 2


def test_activity_distinguishes_sleeping_running_and_stopped(supervisor, executor):
    supervisor.wait_until(lambda: executor.sample_activity() == "sleeping")
    supervisor.submit_call(executor, sum, range(10**12))
    supervisor.wait_until(lambda: executor.sample_activity() == "running")
    os.kill(executor.pid, signal.SIGSTOP)
    supervisor.wait_until(lambda: executor.sample_activity() == "stopped")


def test_exit_kills_only_the_descendants_of_that_executor(supervisor, executor):
    daemon_pid = supervisor.call_function(executor, start_daemon, MIB)
    other_daemon_pid = supervisor.call_function(supervisor.start_executor(), start_daemon, MIB)

    supervisor.submit_call(executor, os._exit, 0)

    assert supervisor.run(executor.wait()) == 0
    assert not psutil.pid_exists(daemon_pid)
    assert not has_exited(other_daemon_pid)


def test_close_kills_the_executor_before_its_allocation_can_fail(supervisor, executor):
    supervisor.limit_bytes = 64 * MIB
    supervisor.submit_call(executor, bytearray, 100 * MIB)
    supervisor.wait_until(lambda: supervisor.waiting)

    supervisor.close_executor(executor)

    assert supervisor.run(executor.wait()) == -signal.SIGKILL


def test_closed_executors_leak_no_descriptors(supervisor, executor):
    descriptor_count = psutil.Process().num_fds()

    for _ in range(5):
        process = supervisor.run(supervisor.start_executor_async())
        supervisor.close_executor(process)
        supervisor.run(process.wait())

    supervisor.wait_until(lambda: psutil.Process().num_fds() <= descriptor_count)


def test_dead_fork_server_is_restarted(supervisor, executor):
    daemon_pid = supervisor.call_function(executor, start_daemon, MIB)
    server_pid = supervisor.call_function(executor, os.getppid)

    os.kill(server_pid, signal.SIGKILL)
    replacement = supervisor.start_executor()

    assert supervisor.call_function(replacement, os.getppid) != server_pid
    assert supervisor.run(executor.wait()) == -signal.SIGKILL
    supervisor.wait_until(lambda: has_exited(daemon_pid))


def test_paused_fork_server_reports_exits_and_starts_executors(supervisor, executor):
    server = psutil.Process(executor.pid).parent()

    server.suspend()
    executor.kill()

    assert supervisor.run(executor.wait()) == -signal.SIGKILL
    server.suspend()
    assert supervisor.call_function(supervisor.start_executor(), os.getppid) == server.pid


def test_executors_of_a_dead_fork_server_share_one_search_for_orphans(supervisor, monkeypatch):
    find_processes = Mock(wraps=launcher.find_processes_with_variable)
    monkeypatch.setattr(launcher, "find_processes_with_variable", find_processes)

    for server_count in (1, 2):
        executors = [supervisor.start_executor() for _ in range(3)]
        daemon_pids = [supervisor.call_function(item, start_daemon, MIB) for item in executors]

        os.kill(supervisor.call_function(executors[0], os.getppid), signal.SIGKILL)

        assert [supervisor.run(item.wait()) for item in executors] == [-signal.SIGKILL] * 3
        supervisor.wait_until(lambda pids=daemon_pids: all(map(has_exited, pids)))
        assert find_processes.call_count == server_count


def test_closed_fork_server_kills_executors_and_refuses_starts(supervisor, executor):
    supervisor.server.close()

    assert supervisor.run(executor.wait()) == -signal.SIGKILL
    with pytest.raises(LaunchError, match="closed"):
        supervisor.start_executor()


def test_import_failure_names_the_entry_point():
    with (
        GateSupervisor(entry_point="missing_module:run") as supervisor,
        pytest.raises(LaunchError, match="code 1 while importing missing_module:run"),
    ):
        supervisor.run(supervisor.server.wait_until_ready())


def test_sigkill_of_the_supervisor_kills_every_descendant():
    command = [sys.executable, "-c", SUPERVISOR_SCRIPT]
    with subprocess.Popen(command, cwd=REPOSITORY_ROOT, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"ready\n"
        _, *descendants = psutil.Process(process.pid).children(recursive=True)

        process.kill()
        process.communicate(timeout=60)  # The pipe closes when the fork server exits.

    assert [has_exited(descendant.pid) for descendant in descendants] == [True, True]


@pytest.mark.parametrize(("error_name", "has_traceback"), [("ENOSYS", False), ("EIO", True)])
def test_call_that_fails_for_a_closed_gate_prints_no_traceback(error_name, has_traceback):
    script = f"""
import errno
from headrace.executor.process.fork_server import _run_and_exit

def open_file():
    raise OSError(errno.{error_name}, "cannot open")

_run_and_exit(open_file)
"""

    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)

    assert (result.returncode, "Traceback" in result.stderr) == (1, has_traceback)
    assert "cannot open" in result.stderr
