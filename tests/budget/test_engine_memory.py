"""The supervisor, the fetch stage and the writer stay inside the budget too."""

import threading
from contextlib import closing

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import headrace
from headrace.units import KIB, MIB
from headrace.worker.runtime.options import MINIMUM_MEMORY_BYTES
from tests.support.http_server import LoopbackServer
from tests.support.measured_cluster import read_errors


@pytest.mark.slow
@pytest.mark.parametrize("outage_s", [6, pytest.param(120, marks=pytest.mark.slow)])
def test_store_that_accepts_nothing(run_job, start_cluster, s3_uri, fault_proxy, outage_s):
    """The output exceeds the budget, which `run_job` compares with the worker's peak."""
    recovery = threading.Timer(outage_s, setattr, (fault_proxy, "is_down", False))

    def start_outage(status):
        if status.state == "running" and recovery.ident is None:
            fault_proxy.is_down = True
            recovery.start()

    pipeline = headrace.from_items(range(1600)).map(lambda _: {"data": np.random.bytes(256 * KIB)})
    cluster = start_cluster(384 * MIB)
    status = run_job(pipeline, cluster, f"{s3_uri}/table", outage_s + 90, on_status=start_outage)

    assert status.elapsed_s >= outage_s
    assert status.committed_count == status.row_count == 1600
    assert fault_proxy.fault_counts["dropped"] > 0


@pytest.mark.slow
def test_http_bodies_that_never_end(run_job, table_path):
    def handle_request(request):
        if request.path.startswith("/valid"):
            request.send_body(bytes(100))
            return
        length = 100 if request.path == "/announced" else None
        request.send_body(b"", headers={"Content-Length": length, "Connection": "close"})
        while True:
            request.wfile.write(bytes(MIB))

    def check_size(row):
        assert len(row["data"]) == 100
        return {"size_bytes": 100}

    names = ["announced", "unannounced", *(f"valid{index}" for index in range(10))]
    with closing(LoopbackServer(handle_request)) as server:
        items = [{"input_id": name, "uri": f"{server.endpoint}/{name}"} for name in names]
        status = run_job(headrace.from_items(items).fetch().map(check_size))

    errors = read_errors(table_path)
    assert errors.keys() - {"announced"} == {"unannounced"}
    assert {error.stage for error in errors.values()} == {"fetch"}
    assert status.committed_count == len(names) - len(errors)


@pytest.mark.parametrize("count", [10**5, pytest.param(10**6, marks=pytest.mark.slow)])
def test_many_tiny_inputs(run_job, start_cluster, tmp_path, count):
    manifest_path = tmp_path / "manifest.parquet"
    pq.write_table(pa.table({"uri": pa.array(np.arange(count)).cast("string")}), manifest_path)
    pipeline = headrace.read_manifest(manifest_path).map(lambda _: {"value": 1})

    status = run_job(pipeline, start_cluster(MINIMUM_MEMORY_BYTES))

    assert status.committed_count == status.row_count == count
