"""Coordinators and workers move to another release, one at a time, while a job runs."""

import os
import shutil
import signal
import time
from pathlib import Path

import polars
import pytest

import headrace as hr
from headrace.protocol.release import get_release
from headrace.protocol.version import get_protocol_version
from headrace.table.maintenance.verification import verify_table
from tests.support.commands import HEADRACE_COMMAND, run_headrace
from tests.support.node_processes import TIMEOUT_S, wait_until

pytestmark = pytest.mark.slow

INPUT_COUNT = 3000
NEXT_VERSION = "99.0.0"


def replace_text(path, old, new):
    text = path.read_text()
    assert old in text
    path.write_text(text.replace(old, new))


def write_library(directory, version):
    (directory / f"model_library-{version}.dist-info").mkdir(parents=True)
    (directory / "model_library.py").write_text("")


def build_releases(directory, *, has_other_protocol):
    """Return the variables that select this release and the next, each with its own library."""
    write_library(directory / "old", "1")
    write_library(directory / "new", "2")
    package = shutil.copytree(Path(hr.__file__).parent, directory / "new/headrace")
    replace_text(package / "protocol/release.py", hr.__version__, NEXT_VERSION)
    if has_other_protocol:
        field = "    worker_id: str\n    address: str\n"
        replace_text(package / "protocol/messages/job.py", field, f'{field}    zone: str = ""\n')
        tag = "class Register(Struct, tag="
        replace_text(package / "protocol/messages/control.py", f"{tag}True", f'{tag}"Join"')
    return [{"PYTHONPATH": str(directory / name)} for name in ("old", "new")]


def record_release(row, marker_path):
    __import__("model_library")
    time.sleep(0 if marker_path.is_dir() else 0.2)
    return {"value": row["item"], "version": hr.__version__, "time_s": time.time()}


class UpgradedCluster:
    """A coordinator, a standby and two workers of the old release, with a running job."""

    def __init__(self, nodes, *, has_other_protocol):
        self.nodes = nodes
        self.old, self.new = build_releases(nodes.directory, has_other_protocol=has_other_protocol)
        self._addresses = [nodes.address, nodes.reserve_address()]
        nodes.environment["HEADRACE_ADDRESS"] = address = ",".join(self._addresses)
        self.client = hr.Client(address, token=nodes.token, connect_timeout_s=TIMEOUT_S)
        self.processes = {}
        self.start_process("active", self.old)
        self.client.get_cluster_status()
        for name in ("standby", "worker-1", "worker-2"):
            self.start_process(name, self.old)
        self.table_path, self._marker_path = nodes.directory / "table", nodes.directory / "is_fast"
        items = hr.from_items(list(range(INPUT_COUNT)))
        self.pipeline = items.map(record_release, fn_args=[self._marker_path]).write_delta(
            self.table_path, volatile_columns=["version", "time_s"]
        )
        self.job = self.client.submit(self.pipeline)
        wait_until(lambda: self.job.get_status().committed_count)

    def start_process(self, name, release):
        """Stop the process with that name, if there is one, and start one of `release`."""
        if previous := self.processes.get(name):
            assert previous.poll() is None, self.nodes.read_log(previous)
            previous.terminate()
            assert previous.wait(TIMEOUT_S) in (0, -signal.SIGTERM)  # It may still be starting.
        if name.startswith("worker"):
            self.processes[name] = self.nodes.start_worker("--drain-timeout=5", **release)
            count = sum(key.startswith("worker") for key in self.processes)
            wait_until(lambda: len(self.list_workers()) == count)
        else:
            options = (
                "--state=state",
                "--standby",
                f"--listen={self._addresses[name != 'active']}",
            )
            command = (*HEADRACE_COMMAND, "coordinator", *options)
            self.processes[name] = self.nodes.start_process(*command, **release)

    def list_workers(self):
        return self.client.get_cluster_status().workers

    def finish_job(self):
        """Return the rows of the table."""
        self._marker_path.mkdir()
        status = self.job.wait(timeout_s=TIMEOUT_S)
        assert (status.committed_count, status.error_count) == (INPUT_COUNT, 0)
        assert all(process.poll() is None for process in self.processes.values())
        assert not verify_table(str(self.table_path), None, self.nodes.directory).violations
        rows = polars.read_delta(str(self.table_path))
        assert sorted(rows["value"]) == list(range(INPUT_COUNT))
        return rows


@pytest.mark.parametrize("has_other_protocol", [False, True])
@pytest.mark.parametrize(
    "order",
    [
        "worker-1 worker-2 standby active",
        "standby active worker-1 worker-2",
        "worker-1 active standby worker-2",
    ],
)
def test_job_survives_the_replacement_of_all_processes(nodes, order, has_other_protocol):
    cluster = UpgradedCluster(nodes, has_other_protocol=has_other_protocol)

    for name in order.split():
        cluster.start_process(name, cluster.new)
    rows = cluster.finish_job()

    assert rows.sort("time_s")["version"].rle().struct["value"].to_list() == [
        hr.__version__,
        NEXT_VERSION,
    ]


def test_coordinator_drains_its_workers_if_one_of_another_release_waits(nodes):
    cluster = UpgradedCluster(nodes, has_other_protocol=True)
    previous = cluster.processes["active"]

    for name in ("worker-1", "standby", "active"):
        cluster.start_process(name, cluster.new)

    assert "draining the workers" in nodes.read_log(previous)
    cluster.finish_job()


def test_workers_of_another_protocol_leave_the_run_and_wait_for_their_release(nodes):
    cluster = UpgradedCluster(nodes, has_other_protocol=True)
    cluster.start_process("standby", cluster.new)
    cluster.processes.pop("active").terminate()

    wait_until(lambda: sum(bool(worker.fault) for worker in cluster.list_workers()) == 2)
    cluster.start_process("active", cluster.old)
    wait_until(lambda: "another Headrace release" in cluster.job.get_status().message)
    output = run_headrace(nodes.directory, "status", **nodes.environment).stdout
    assert f"Coordinator: Headrace {NEXT_VERSION}+" in output
    assert f"2 with Headrace {get_release()}, protocol {get_protocol_version()}" in output
    with pytest.raises(hr.AuthenticationError, match="a job cannot be submitted"):
        cluster.client.submit(cluster.pipeline)

    cluster.processes.pop("standby").terminate()
    wait_until(lambda: "not taking over" in nodes.read_log(cluster.processes["active"]))
    (standby := cluster.processes.pop("active")).kill()
    standby.wait()
    cluster.processes["rollback"] = nodes.start_coordinator("--state=state")
    assert set(cluster.finish_job()["version"]) == {hr.__version__}


def test_worker_exits_if_another_release_replaces_its_files(nodes):
    _, release = build_releases(nodes.directory, has_other_protocol=False)
    package = nodes.directory / "new/headrace"
    coordinator, worker = (
        nodes.start_coordinator("--state=state", **release),
        nodes.start_worker(**release),
    )
    nodes.client.wait_for_workers(1)

    def run_after_upgrade(row):
        if not (package / "added_module.py").exists():
            (package / "added_module.py").touch()
            (package / "__init__.py").touch()
            os._exit(1)  # Its replacement finds the new files.
        return row

    pipeline = hr.from_items([1]).map(run_after_upgrade).write_delta(nodes.directory / "table")
    job = nodes.client.submit(pipeline)

    assert worker.wait(TIMEOUT_S) == 0
    assert "another Headrace release is installed" in nodes.read_log(worker)
    coordinator.terminate()
    coordinator.wait()
    nodes.start_coordinator("--state=state", **release)
    nodes.start_worker(**release)
    assert job.wait(timeout_s=TIMEOUT_S).committed_count == 1
