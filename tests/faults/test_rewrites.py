"""Workers rewrite the table's files, also while they and the coordinator fail."""

import secrets
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, closing
from functools import cache
from random import Random

import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.maintenance.verification import verify_table
from tests.support.commands import HEADRACE_COMMAND, build_environment
from tests.support.fault_cluster import TIMEOUT_S
from tests.support.fault_node import Node

INPUT_COUNT = 600
ROW_COUNT = 32


def embed(row):
    time.sleep(0.002)
    return [{"version": row["version"], "vector": np.ones(1024, np.float32)}] * ROW_COUNT


@cache
def read_versions(path):
    rows = pq.read_table(path, columns=["input_id", "version"]).to_pydict()
    return Counter(zip(map(int, rows["input_id"]), rows["version"], strict=True))


def wait_for_held_count(job, expected_count):
    deadline_s = time.monotonic() + TIMEOUT_S
    while job.get_status().held_count < expected_count:
        assert time.monotonic() < deadline_s
        time.sleep(0.05)


class TableCluster:
    """A coordinator, two workers and a table of 80 MB in which each input has version 0."""

    def __init__(self, directory, cleanup):
        self.table, token = directory / "table", secrets.token_hex(16)
        self.environment = build_environment(HEADRACE_TOKEN=token)
        self.coordinator, *self.workers = nodes = [
            cleanup.enter_context(closing(Node(directory / name, self.environment)))
            for name in ("coordinator", "worker0", "worker1")
        ]
        address, self.hold_path = self.coordinator.address, directory / "hold"
        self.coordinator.command = [*HEADRACE_COMMAND, "coordinator", "--state=state"]
        for worker in self.workers:
            options = [f"--coordinator={address}", "--memory=512MiB", "--cpus=1"]
            worker.command = [*HEADRACE_COMMAND, "worker", *options]
            worker.set_hold_path(self.hold_path)
        for node in nodes:
            node.start_process()
        self.client = hr.Client(address, token=token, connect_timeout_s=TIMEOUT_S)
        self.client.wait_for_workers(2, TIMEOUT_S)
        self.versions = dict.fromkeys(range(INPUT_COUNT), 0)
        self.submit_job().wait(TIMEOUT_S)

    def submit_job(self):
        items = [{"id": key, "version": version} for key, version in self.versions.items()]
        Random().shuffle(items)
        source = hr.from_items(items, id_column="id")
        return self.client.submit(source.flat_map(embed).write_delta(self.table))

    def change_inputs(self):
        self.versions |= dict.fromkeys(range(0, INPUT_COUNT, 5), 1)
        return self.submit_job()

    def run_command(self, name, *arguments):
        command = [*HEADRACE_COMMAND, name, self.table, f"--address={self.coordinator.address}"]
        return subprocess.check_output([*command, *arguments], env=self.environment, text=True)

    def read_table(self, version=None):
        """Return the version of each input, and assert that it has one whole output."""
        row_counts = sum(map(read_versions, DeltaTable(self.table, version).file_uris()), Counter())
        versions = dict(row_counts.keys())
        assert (len(versions), set(row_counts.values())) == (len(row_counts), {ROW_COUNT})
        return versions

    def measure_written_bytes(self):
        return sum(path.stat().st_size for path in self.table.glob("_data/*/*.parquet"))

    def assert_current(self, first_version=None):
        for version in (
            range(first_version, DeltaTable(self.table).version()) if first_version else ()
        ):
            assert self.read_table(version).keys() == self.versions.keys()
        assert self.read_table() == self.versions
        assert verify_table(self.table).violations == {}


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as cleanup:
        yield TableCluster(tmp_path, cleanup)


def test_workers_compact_replace_delete_and_widen(cluster):
    table_bytes = cluster.measure_written_bytes()
    assert "Merged" in cluster.run_command("compact", "--target-size=40MiB")
    written_bytes = cluster.measure_written_bytes()

    status = cluster.change_inputs().wait(TIMEOUT_S)

    assert cluster.measure_written_bytes() - written_bytes < 1.3 * table_bytes
    assert (status.row_count, status.pending_rewrite_count) == (120 * ROW_COUNT, 0)
    assert status.finished_rewrite_count > 0
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_command("delete", "1", "2", "https://host/absent?id=3")
    assert "outcomes of 2 inputs" in failure.value.output
    assert "'https://host/absent?id=3'" in failure.value.output
    del cluster.versions[1], cluster.versions[2]
    cluster.versions[INPUT_COUNT] = 0.5
    cluster.submit_job().wait(TIMEOUT_S)
    cluster.assert_current()
    assert cluster.coordinator.process.io_counters().write_chars < table_bytes / 10


@pytest.mark.slow
@pytest.mark.parametrize(
    "fault", ["worker", "writer", "pause", "coordinator", "compaction", "vacuum"]
)
def test_every_version_has_one_output_per_input_after_a_fault_during_a_rewrite(cluster, fault):
    first_version, [worker, other_worker] = DeltaTable(cluster.table).version(), cluster.workers
    cluster.hold_path.touch()  # Otherwise the job can end before the workers are paused.
    job, deadline_s = cluster.change_inputs(), time.monotonic() + TIMEOUT_S
    # The name of a copy starts with the epoch of its source.
    while not any(cluster.table.glob("_data/00000002/1-*.partial")):
        assert time.monotonic() < deadline_s
    for node in cluster.workers:
        node.pause_processes()
    cluster.hold_path.unlink()
    assert job.get_status().pending_rewrite_count > 0

    if fault == "worker":
        worker.kill_processes()
    elif fault == "writer":
        for node in cluster.workers:
            node.find_executors("write")[0].kill()
    elif fault == "coordinator":
        cluster.coordinator.kill_processes()
        cluster.coordinator.start_process()
    elif fault != "pause":
        assert compact_table(cluster.table).added_file_count == 1
    if fault == "vacuum":
        vacuum_table(cluster.table, retention_hours=0)
        first_version = DeltaTable(cluster.table).version()
    other_worker.resume_processes()
    if fault == "pause":
        job.wait(TIMEOUT_S)
    if worker.process:
        worker.resume_processes()

    assert job.wait(TIMEOUT_S).error_count == 0
    cluster.assert_current(first_version)


@pytest.mark.slow
def test_held_replacements_survive_a_coordinator_restart(cluster):
    table, pause_path = cluster.table.with_name("other"), cluster.table.with_name("pause")

    def embed_slowly(row):
        end_s = time.process_time() + 0.02 * row["version"]
        while time.process_time() < end_s or pause_path.exists():
            pass
        return [{"version": row["version"], "vector": np.ones(1024, np.float32)}] * ROW_COUNT

    def submit_version(version):
        items = [{"id": key, "version": version} for key in range(INPUT_COUNT)]
        rows = hr.from_items(items, id_column="id").flat_map(embed_slowly)
        return cluster.client.submit(rows.write_delta(table))

    submit_version(0).wait(TIMEOUT_S)
    compact_table(table)
    job = submit_version(1)
    wait_for_held_count(job, 20)
    pause_path.touch()
    held_count = job.get_status().held_count

    for _ in range(2):
        cluster.coordinator.kill_processes()
        cluster.coordinator.start_process()
        wait_for_held_count(job, held_count)

    pause_path.unlink()
    assert job.wait(TIMEOUT_S).committed_count == INPUT_COUNT
    cluster.table, cluster.versions = table, dict.fromkeys(range(INPUT_COUNT), 1)
    cluster.assert_current()


@pytest.mark.slow
def test_writer_is_restarted_for_its_memory_while_replay_delays_its_commit(cluster):
    class Model:
        def __init__(self):
            self.weights = np.ones(310 << 20, np.uint8)

        def __call__(self, row):
            # Arrow encodes a struct's values, and the writer's heap retains that memory.
            return {"version": row["version"], "image": {"mask": np.ones(1920 * 1080, np.uint8)}}

    cluster.workers[1].kill_processes()
    for versions, expected_count in (([0] * 10, 10), ([1, 0, 0, 0, 0] * 2, 2)):
        items = [{"id": key, "version": version} for key, version in enumerate(versions)]
        rows = hr.from_items(items, id_column="id").map(Model)
        job = cluster.client.submit(rows.write_delta(cluster.table.with_name("masks")))

        assert job.wait(TIMEOUT_S).row_count == expected_count


@pytest.mark.slow
@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_drain_of_the_last_worker_commits_the_held_replacements(cluster, is_simultaneous):
    def submit_job(version):
        def copy_row(row):
            time.sleep(0.5 * row["version"])
            return {"version": row["version"], "padding": secrets.token_bytes(30_000)}

        items = [{"id": key, "version": version} for key in range(INPUT_COUNT)]
        return cluster.client.submit(
            hr.from_items(items, id_column="id").map(copy_row).write_delta(table)
        )

    table = cluster.table.with_name("padded")
    submit_job(0).wait(TIMEOUT_S)
    compact_table(table)
    wait_for_held_count(job := submit_job(1), 30)

    for worker in cluster.workers:
        worker.process.terminate()
        if not is_simultaneous:
            worker.process.wait(TIMEOUT_S)
    assert [worker.wait_for_exit() for worker in cluster.workers] == [0, 0]

    status = job.get_status()
    assert status.held_count == 0 and 30 <= status.committed_count < INPUT_COUNT
    assert verify_table(table).violations == {}
