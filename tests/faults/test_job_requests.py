"""Submissions and cancellations during an outage of the store that they need."""

import time
from contextlib import closing
from email.utils import formatdate

import pytest

import headrace as hr
from headrace.errors import StorageError
from tests.support.fault_cluster import TIMEOUT_S, FaultCluster
from tests.support.http_server import LoopbackServer
from tests.support.table_jobs import read_error_ids

pytestmark = pytest.mark.slow


def test_cancellation_without_state_is_confirmed_only_once_the_table_has_it(tmp_path, monkeypatch):
    with closing(FaultCluster(tmp_path, input_count=1)) as cluster:
        coordinator = cluster.coordinator
        coordinator.command = [item for item in coordinator.command if "--state" not in item]
        cluster.submit_job()
        cluster.wait_until(lambda: cluster.job.get_status().state == "running")
        queued_job = cluster.client.submit(cluster.pipeline)
        (results_path := tmp_path / "output/table/_headrace/results").touch()
        assert queued_job.cancel().state == "cancelled"

        with monkeypatch.context() as patch, pytest.raises(StorageError, match="not saved"):
            patch.setattr("headrace.client.job._CANCELLATION_TIMEOUT_S", 1)
            cluster.client.get_job(cluster.job.job_id).cancel()
        results_path.unlink()
        status = cluster.client.get_job(cluster.job.job_id).cancel()
        assert (status.state, status.message) == ("cancelled", "")

        coordinator.kill_processes()
        coordinator.start_process()
        with pytest.raises(hr.JobFailedError, match="was cancelled"):
            cluster.job.wait(TIMEOUT_S)


def test_cancelled_job_counts_the_error_entries_whose_positions_have_moved(tmp_path):
    def check_row(row):
        if row["uri"].endswith("3.bin"):
            raise ValueError("invalid input")
        time.sleep(0.05)
        return {"value": 1}

    with closing(FaultCluster(tmp_path)) as cluster:
        for index in range(1, 5000):
            (tmp_path / f"inputs/{index:04}.bin").write_text("data")
        worker = cluster.add_worker()
        cluster.start_nodes()
        rows = hr.read_files(tmp_path / "inputs").map(check_row)
        job = cluster.client.submit(rows.write_delta(tmp_path / "table"))
        cluster.wait_until(lambda: job.get_status().error_count)
        cluster.coordinator.kill_processes()
        worker.kill_processes()
        (tmp_path / "inputs/0000.bin").write_text("data")
        cluster.coordinator.start_process()
        cluster.wait_until(lambda: job.get_status().state == "running")

        assert job.cancel().error_count == len(read_error_ids(tmp_path / "table")) > 0


@pytest.mark.parametrize(
    ("change", "error"),
    [("none", None), ("overwrite", "has been written since"), ("unknown", "no modification time")],
)
def test_manifest_that_was_unavailable_at_submission_runs_only_unchanged(tmp_path, change, error):
    status, headers = 503, {"Last-Modified": formatdate(time.time(), usegmt=True)}
    server = LoopbackServer(lambda request: request.send_body(b"id,uri\na,/a\n", status, headers))
    with closing(server), hr.LocalCluster(1, memory="512MiB", cpus=1) as cluster:
        rows = hr.read_manifest(f"{server.endpoint}/manifest.csv", id_column="id")
        job = cluster.client.submit(rows.write_delta(tmp_path / "table"))
        if change != "none":
            headers["Last-Modified"] = formatdate(usegmt=True) if change == "overwrite" else None
        status = 200

        if error:
            with pytest.raises(hr.JobFailedError, match=error):
                job.wait(TIMEOUT_S)
        else:
            assert job.wait(TIMEOUT_S).committed_count == 1
