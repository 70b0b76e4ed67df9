"""`worker --split` behaves as one worker."""

import contextlib
import os
import shutil
import signal
import socket
import time
from pathlib import Path

import polars
import psutil
import pytest

import headrace as hr
from benchmarks.harness.network import reserve_port
from headrace.client.split import PARENT_MEMORY_BYTES
from headrace.protocol.transport.address import parse_address
from headrace.units import GIB
from tests.support.memory_sampler import read_resident_bytes
from tests.support.node_processes import TIMEOUT_S, wait_until

SPLIT_OPTIONS = ("--split=2", "--cpus=2", "--memory=2GiB")


def start_split_worker(nodes, *options, **variables):
    """Return the parent and its supervisors, once both have joined a new coordinator."""
    nodes.start_coordinator()
    nodes.client.get_cluster_status()
    worker = nodes.start_worker(*SPLIT_OPTIONS, *options, **variables)
    nodes.client.wait_for_workers(2, timeout_s=TIMEOUT_S)
    return worker, psutil.Process(worker.pid).children()


def hold_input(row, directory):
    if not row["item"]:
        return {"value": 0}
    (directory / "started").mkdir(exist_ok=True)
    while not (directory / "released").is_dir():
        time.sleep(0.05)
    return {"value": row["item"]}


def submit_items(nodes, items):
    directory = nodes.directory
    pipeline = hr.from_items(items).map(lambda row: hold_input(row, directory))
    return nodes.client.submit(pipeline.write_delta(directory / "table"))


def submit_held_input(nodes, committed_items=()):
    job = submit_items(nodes, [*committed_items, 1])
    wait_until((nodes.directory / "started").is_dir)
    return job


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def find_port_pair():
    """Return a free port whose successor is free too."""
    while True:
        with contextlib.suppress(OSError, OverflowError):
            return reserve_port(reserve_port(0) + 1) - 1


def report_device(row):
    time.sleep(0.01)
    return {"value": row["item"], "device": os.environ["CUDA_VISIBLE_DEVICES"]}


def test_supervisors_share_a_job_within_the_workers_limits(nodes, tmp_path):
    port = find_port_pair()
    worker, supervisors = start_split_worker(
        nodes, "--resource=gpu=2", f"--listen=127.0.0.1:{port}", CUDA_VISIBLE_DEVICES="3,5"
    )
    pipeline = hr.from_items(range(1000)).map(report_device, resources={"gpu": 1})
    pipeline = pipeline.write_delta(tmp_path / "table", volatile_columns=["device"])

    nodes.client.submit(pipeline).wait(timeout_s=TIMEOUT_S)

    rows = polars.read_delta(str(tmp_path / "table"))
    assert sorted(rows["value"]) == list(range(1000))
    assert set(rows["device"]) == {"3", "5"}
    specs = [status.spec for status in nodes.client.get_cluster_status().workers]
    assert sorted(parse_address(spec.address)[1] for spec in specs) == [port, port + 1]
    assert sum(spec.memory_bytes for spec in specs) + PARENT_MEMORY_BYTES == 2 * GIB
    assert sum(read_resident_bytes(worker.pid)) < PARENT_MEMORY_BYTES
    first_ids, second_ids = (set(supervisor.cpu_affinity()) for supervisor in supervisors)
    assert first_ids | second_ids == os.sched_getaffinity(0)
    assert first_ids.isdisjoint(second_ids) or len(os.sched_getaffinity(0)) == 1


@pytest.mark.parametrize("has_rows", [True, False])
def test_sigterm_commits_the_started_input(nodes, tmp_path, has_rows):
    worker, _ = start_split_worker(nodes, f"--drain-timeout={TIMEOUT_S}")
    if has_rows:
        submit_items(nodes, [0]).wait(timeout_s=TIMEOUT_S)
    job = submit_held_input(nodes, [0] * has_rows)
    wait_until(lambda: "comparing" not in job.get_status().message)  # The replay has ended.

    worker.terminate()
    wait_until(lambda: any(s.is_draining for s in nodes.client.get_cluster_status().workers))
    (tmp_path / "released").mkdir()

    assert worker.wait(TIMEOUT_S) == 0
    assert job.get_status().committed_count == 1  # A worker exits after its commits.
    assert job.wait(timeout_s=TIMEOUT_S).committed_count == 1


@pytest.mark.parametrize(
    ("target", "signal_number", "expected_code"),
    [
        ("parent", signal.SIGINT, 0),
        ("parent", signal.SIGTERM, 0),
        ("parent", signal.SIGKILL, -signal.SIGKILL),
        ("supervisor", signal.SIGKILL, 128 + signal.SIGKILL),
        ("supervisor", signal.SIGTERM, 0),
        ("all", signal.SIGTERM, 0),
        ("all", signal.SIGINT, 0),
    ],
)
def test_signal_leaves_no_process_and_no_file(nodes, target, signal_number, expected_code):
    worker, supervisors = start_split_worker(nodes, "--drain-timeout=2")
    submit_held_input(nodes)
    descendants = psutil.Process(worker.pid).children(recursive=True)
    targets = {"parent": [worker], "supervisor": supervisors[:1], "all": [worker, *supervisors]}

    for process in targets[target]:
        process.send_signal(signal_number)

    assert worker.wait(TIMEOUT_S) == expected_code
    wait_until(lambda: not any(map(is_running, descendants)))
    assert "Traceback" not in nodes.read_log(worker)
    if expected_code != -signal.SIGKILL:
        assert list((nodes.directory / "scratch").iterdir()) == []


def test_frozen_supervisor_is_killed_after_the_drain_timeout(nodes):
    worker, supervisors = start_split_worker(nodes, "--drain-timeout=1")

    supervisors[0].suspend()
    worker.terminate()

    assert worker.wait(TIMEOUT_S) == 0
    assert not any(map(is_running, supervisors))


def test_idle_supervisor_stays_while_another_has_work(nodes, tmp_path):
    worker, supervisors = start_split_worker(nodes, "--idle-timeout=10")
    job = submit_held_input(nodes)

    time.sleep(12)
    assert all(map(is_running, supervisors))
    (tmp_path / "released").mkdir()

    assert worker.wait(TIMEOUT_S) == 0
    assert job.wait(timeout_s=TIMEOUT_S).committed_count == 1
    assert "without work" in nodes.read_log(worker)


def test_worker_fails_if_one_port_is_taken(nodes):
    nodes.start_coordinator()
    port = find_port_pair()
    with socket.create_server(("127.0.0.1", port + 1)):
        worker = nodes.start_worker(*SPLIT_OPTIONS, f"--listen=127.0.0.1:{port}")

        assert worker.wait(TIMEOUT_S) == 1
    assert f"cannot listen on 127.0.0.1:{port + 1}" in nodes.read_log(worker)


def test_worker_exits_when_another_release_is_installed(nodes, tmp_path):
    package = shutil.copytree(Path(hr.__file__).parent, tmp_path / "site/headrace")
    worker, _ = start_split_worker(nodes, PYTHONPATH=str(package.parent))

    with (package / "__init__.py").open("a") as file:
        file.write("# The next release.\n")

    assert worker.wait(TIMEOUT_S) == 0
    assert "another Headrace release is installed" in nodes.read_log(worker)


def test_split_that_does_not_divide_a_resource_is_refused(nodes):
    worker = nodes.start_worker(*SPLIT_OPTIONS, "--resource=model=3")

    assert worker.wait(TIMEOUT_S) == 1
    assert nodes.read_log(worker).startswith("Error: --split 2 does not divide --resource model=3")
