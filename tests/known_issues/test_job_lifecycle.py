"""Open bugs of submissions, refusals, takeovers and partitions."""

import socket
import time
from contextlib import closing, suppress

import pytest

import headrace as hr
from headrace.errors import ManifestError
from headrace.protocol.address import parse_address
from headrace.protocol.source import ManifestSource
from headrace.sources.manifest_files import pin_manifest
from headrace.sources.pinning import check_unmodified
from tests.support.fault_cluster import TIMEOUT_S, FaultCluster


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


@pytest.mark.slow
@pytest.mark.xfail(reason="a standby takes any connection for a worker's", strict=False)
def test_standby_that_only_a_health_check_reaches_takes_no_lease(tmp_path):
    with closing(FaultCluster(tmp_path)) as cluster:
        first, second = cluster.coordinator, cluster.add_coordinator()
        for coordinator in (first, second):
            coordinator.command += [f"--state={tmp_path}/state", "--standby"]
        workers = cluster.add_workers(3)
        first.start_process()
        cluster.client.get_cluster_status()
        cluster.start_job()
        for worker in workers[1:]:
            worker.pause_processes()
        cluster.wait_until(lambda: list(tmp_path.glob("state/terms/*.vacant")))

        for _ in range(5):
            with suppress(OSError):
                socket.create_connection(parse_address(second.address)).close()
            time.sleep(1)

        assert "took over" not in second.read_log()
