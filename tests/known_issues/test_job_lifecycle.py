"""Open bugs of submissions, refusals and drains."""

import os
import signal
import time
from contextlib import closing

import pytest

import headrace as hr
from headrace.errors import FencedError, ManifestError
from headrace.protocol.source import ManifestSource
from headrace.sources.manifest_files import pin_manifest
from headrace.sources.pinning import check_unmodified
from headrace.table.compaction import compact_table
from tests.support.coordinator_harness import RUN_ID
from tests.support.fault_cluster import TIMEOUT_S, FaultCluster
from tests.support.fault_node import send_signal
from tests.support.refused_manifest import run_job_after_refused_manifest
from tests.support.worker_exchange import (
    commit_input,
    list_worker_ids,
    partition_workers,
    start_two_jobs,
)


@pytest.mark.xfail(
    reason="a deleted file has no modification time", strict=True, raises=pytest.fail.Exception
)
def test_late_read_of_a_manifest_detects_a_deleted_file(tmp_path):
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text(f"uri\n/{name}\n")
    submit_time_s = time.time()
    (tmp_path / "a.csv").unlink()

    with pytest.raises(ManifestError):
        check_unmodified(pin_manifest(ManifestSource([f"{tmp_path}/*.csv"])), submit_time_s)


@pytest.mark.slow
@pytest.mark.xfail(reason="replay follows the fence", strict=True, raises=hr.JobFailedError)
def test_refusal_by_replay_fences_no_other_job(tmp_path):
    def build_pipeline(input_count):
        rows = hr.from_items([{"input_id": str(index)} for index in range(input_count)])
        return rows.map(lambda _: {"value": weights_path.read_text()}).write_delta(tmp_path / "t")

    (weights_path := tmp_path / "weights").write_text("old")
    with (
        closing(FaultCluster(tmp_path)) as cluster,
        hr.LocalCluster(1, memory="512MiB", cpus=1) as other_cluster,
    ):
        other_cluster.client.submit(build_pipeline(4)).wait(TIMEOUT_S)
        cluster.start_nodes()
        job = cluster.client.submit(build_pipeline(8))
        cluster.wait_until(lambda: job.get_status().state == "running")
        weights_path.write_text("new")
        with pytest.raises(hr.JobFailedError, match="differs"):
            other_cluster.client.submit(build_pipeline(8)).wait(TIMEOUT_S)

        weights_path.write_text("old")
        cluster.add_worker().start_process()
        job.wait(TIMEOUT_S)


@pytest.mark.xfail(
    reason="a new table is created before the audit", strict=True, raises=FencedError
)
def test_refusal_of_a_large_manifest_fails_no_job_queued_for_a_new_table(tmp_path, monkeypatch):
    run_job_after_refused_manifest(tmp_path, monkeypatch)


@pytest.mark.slow
@pytest.mark.xfail(reason="only processes remember held replacements", strict=False)
def test_replacements_survive_a_slow_rewrite_a_drain_and_a_restart(tmp_path):
    def submit_job(version):
        def copy_row(row):
            time.sleep(0.5 * row["version"])
            return {"padding": os.urandom(100_000)}

        rows = hr.from_items([{"input_id": str(key), "version": version} for key in range(300)])
        return cluster.client.submit(rows.map(copy_row).write_delta(tmp_path / "t"))

    with closing(FaultCluster(tmp_path)) as cluster:
        worker = cluster.add_worker()
        cluster.start_nodes()
        submit_job(0).wait(TIMEOUT_S)
        compact_table(tmp_path / "t")
        job = submit_job(1)
        held_count = cluster.wait_until(lambda: job.get_status().held_count)
        send_signal(worker.find_executors("write"), signal.SIGSTOP)
        worker.process.terminate()
        deadline_s, writers = time.monotonic() + TIMEOUT_S, set()
        # The supervisor replaces a writer that has been stopped for 10 s.
        while worker.process.poll() is None and time.monotonic() < deadline_s:
            writers.update(worker.find_executors("write"))
            send_signal(writers, signal.SIGSTOP)
            time.sleep(0.01)
        send_signal(writers, signal.SIGKILL)
        worker.wait_for_exit()

        cluster.coordinator.kill_processes()
        cluster.coordinator.start_process()
        cluster.add_worker("write").start_process()

        cluster.wait_until(lambda: job.get_status().committed_count >= held_count, timeout_s=8)


@pytest.mark.xfail(
    reason="an exchanged worker may still be isolated", strict=True, raises=pytest.fail.Exception
)
def test_later_job_exchanges_the_same_worker_twice():
    cluster = start_two_jobs()
    initial_ids = list_worker_ids(cluster, RUN_ID)
    for position in range(2):
        assert partition_workers(cluster)
        commit_input(cluster, position)
    assert list_worker_ids(cluster, RUN_ID) == initial_ids

    if not partition_workers(cluster):
        pytest.fail("the job has no route")
