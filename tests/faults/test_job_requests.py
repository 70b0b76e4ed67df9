"""Submissions and cancellations during an outage of the store that they need."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import pytest

import headrace as hr
from headrace.errors import StorageError
from tests.support.fault_cluster import TIMEOUT_S, FaultCluster
from tests.support.http_server import LoopbackServer
from tests.support.table_jobs import read_columns, read_error_ids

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


@pytest.mark.parametrize("change", ["overwrite", "delete"])
def test_submission_outlasts_an_outage_and_pins_the_manifest(tmp_path, change):
    status, body = 503, b"id,uri\na,/a\n"
    server = LoopbackServer(lambda request: request.send_body(body, status))
    with (
        closing(server),
        hr.LocalCluster(1, memory="512MiB", cpus=1) as cluster,
        ThreadPoolExecutor(1) as pool,
    ):
        rows = hr.read_manifest(f"{server.endpoint}/manifest.csv", id_column="id")
        submission = pool.submit(cluster.client.submit, rows.write_delta(tmp_path / "table"))
        assert not wait([submission], timeout=12).done
        status = 200
        job = submission.result(TIMEOUT_S)
        status, body = (200, b"id,uri\nb,/b\n") if change == "overwrite" else (404, b"")

        job.wait(TIMEOUT_S)
    assert read_columns(tmp_path / "table", ["input_id"]) == [("a",)]


@pytest.mark.parametrize("store", ["manifest", "table"])
def test_submission_raises_after_an_outage_of_its_timeout(tmp_path, monkeypatch, capsys, store):
    server = LoopbackServer(lambda request: request.send_body(b"", 503))
    monkeypatch.setenv("AWS_ENDPOINT_URL", server.endpoint)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")
    pipeline = hr.from_items([{"input_id": "a"}]).write_delta("s3://bucket/table")
    if store == "manifest":
        pipeline = hr.read_manifest(f"{server.endpoint}/m.csv").write_delta(tmp_path / "table")
    with closing(server), hr.LocalCluster(1, memory="512MiB", cpus=1) as cluster:
        client = hr.Client(cluster.address, token=cluster.token, reconnect_timeout_s=8)

        with pytest.raises(StorageError, match=r"was not accepted.*503"):
            client.submit(pipeline)

        [job] = client.get_cluster_status().jobs
        with pytest.raises(hr.JobFailedError, match="503"):
            client.get_job(job.job_id).wait(TIMEOUT_S)
    assert "submitting: " in capsys.readouterr().err
