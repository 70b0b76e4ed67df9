"""Open bugs of submissions, refusals, takeovers and partitions."""

import time
from contextlib import closing

import pytest

import headrace as hr
from headrace.errors import ManifestError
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
