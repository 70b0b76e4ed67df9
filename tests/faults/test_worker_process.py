"""A worker whose working directory is deleted, or whose fork server does not respond."""

import os
from contextlib import suppress
from pathlib import Path

import pytest

import headrace as hr
from headrace.libc import call_libc
from tests.support.fault_cluster import TIMEOUT_S

pytestmark = pytest.mark.slow

PTRACE_ATTACH = 16


@pytest.mark.parametrize("enforcement", ["gate", "poll"])
def test_worker_runs_a_job_after_its_working_directory_is_deleted(cluster, enforcement):
    marker_path = cluster.directory / "has_failed"

    def expand_item(row):
        return [row] * 3

    def repeat_row(row):
        with suppress(FileNotFoundError):
            Path("optional.json").read_text()
        if row["item"] == 2 and not marker_path.is_dir():
            marker_path.mkdir()
            raise ValueError("this call is repeated in a child process")
        yield row

    worker = cluster.add_worker()
    (release_directory := cluster.directory / "release").mkdir()
    worker.environment["HF_HOME"] = "relative_cache"
    worker.command = ["env", "-C", str(release_directory), *worker.command]
    worker.command += [f"--scratch={worker.directory}", f"--memory-enforcement={enforcement}"]
    cluster.start_nodes()
    cluster.wait_for_worker_count(1)
    release_directory.rmdir()
    rows = hr.from_items(range(5)).flat_map(expand_item).flat_map(repeat_row)

    status = cluster.client.submit(rows.write_delta(cluster.directory / "rows")).wait(TIMEOUT_S)

    assert (status.row_count, status.error_count) == (15, 0)
    assert "second process" not in worker.read_log()


def test_worker_exits_while_a_debugger_has_stopped_its_fork_server(cluster):
    worker = cluster.add_worker()
    worker.command.append("--drain-timeout=2")
    cluster.start_job()
    [server] = worker.process.children()
    try:
        call_libc("ptrace", PTRACE_ATTACH, server.pid, 0, 0)
    except PermissionError:
        pytest.skip("ptrace is not permitted")
    try:
        worker.process.terminate()

        assert worker.wait_for_exit() == 0
    finally:
        server.kill()
        while os.WIFSTOPPED(os.waitpid(server.pid, 0)[1]):
            pass
