"""Open bugs of submissions, refusals and drains."""

import os
import signal
import time
from contextlib import closing
from email.utils import formatdate

import pytest

import headrace as hr
from headrace.coordinator.machine import Coordinator
from headrace.errors import FencedError, ManifestError
from headrace.protocol.messages.job import JobPosition
from headrace.protocol.messages.requests import SubmitJob
from headrace.protocol.messages.source import ManifestSource
from headrace.sources.manifest_files import pin_manifest
from headrace.sources.pinning import check_unmodified
from headrace.table.maintenance.compaction import compact_table
from tests.support.coordinator_harness import RUN_ID, CoordinatorHarness, build_job_spec
from tests.support.fault_cluster import TIMEOUT_S, FaultCluster
from tests.support.fault_node import send_signal
from tests.support.http_server import LoopbackServer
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


@pytest.mark.xfail(reason="the store's clock is unknown", strict=True, raises=pytest.fail.Exception)
def test_late_read_of_a_manifest_detects_an_overwrite_on_a_slow_clock():
    submit_time_s, lag_s = time.time() - 30, 60
    headers = dict.fromkeys(["Date", "Last-Modified"], formatdate(time.time() - lag_s, usegmt=True))
    server = LoopbackServer(lambda request: request.send_body(b"uri\n/a\n", 200, headers))

    with closing(server), pytest.raises(ManifestError):
        check_unmodified(pin_manifest(ManifestSource([f"{server.endpoint}/m.csv"])), submit_time_s)


def start_cluster_without_state(directory):
    cluster = FaultCluster(directory)
    cluster.coordinator.command.remove("--state=state")
    return cluster


def submit_item(cluster, input_id, table_name="t", **options):
    rows = hr.from_items([{"input_id": input_id}]).map(lambda row: row, **options)
    return cluster.client.submit(rows.write_delta(cluster.directory / table_name))


@pytest.mark.slow
@pytest.mark.xfail(reason="no record of the job remains", strict=True, raises=hr.JobFailedError)
def test_new_job_does_not_fail_that_of_a_client_which_returns_late(tmp_path):
    with closing(start_cluster_without_state(tmp_path)) as cluster:
        cluster.start_nodes()
        old_job = submit_item(cluster, "a")
        cluster.coordinator.kill_processes()
        cluster.coordinator.start_process()
        new_job = submit_item(cluster, "b")
        cluster.wait_until(lambda: new_job.get_status().state == "running")
        cluster.add_worker().start_process()

        assert old_job.wait(TIMEOUT_S).committed_count == 1


@pytest.mark.xfail(reason="the order is not saved", strict=True, raises=pytest.fail.Exception)
def test_resubmitted_job_stays_first_after_another_restart():
    cluster = CoordinatorHarness(10)
    cluster.machine = Coordinator(0.0, unix_offset_s=100, expects_resubmissions=True)
    cluster.submit_job("new")
    position = JobPosition(submit_time_s=50, epoch=0, predecessor_ids=["unknown"])
    cluster.send_message("client", SubmitJob("old", build_job_spec(), position))
    assert cluster.get_status("old").state == "queued"

    cluster.restart_coordinator()
    cluster.advance_time(5)

    if cluster.get_status("new").state != "queued":
        pytest.fail("the new job has opened the table first")


@pytest.mark.slow
@pytest.mark.xfail(
    reason="a job's result is read only when it opens", strict=True, raises=TimeoutError
)
def test_late_wait_for_a_succeeded_job_returns_while_another_job_runs(tmp_path):
    with closing(start_cluster_without_state(tmp_path)) as cluster:
        worker = cluster.add_worker()
        cluster.start_nodes()
        old_job = submit_item(cluster, "a", resources={"model": 1})
        cluster.client.get_job(old_job.job_id).wait(TIMEOUT_S)
        worker.kill_processes()
        cluster.coordinator.kill_processes()
        cluster.coordinator.start_process()
        other_job = submit_item(cluster, "b", "other")
        cluster.wait_until(lambda: other_job.get_status().state == "running")

        assert old_job.wait(8).committed_count == 1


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
