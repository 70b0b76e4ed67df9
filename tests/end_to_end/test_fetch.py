"""Whole jobs on objects that are very large or never arrive."""

import os
import time
from contextlib import closing

import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.units import MIB
from tests.support.http_server import LoopbackServer


def read_column(table_path, name):
    return DeltaTable(table_path).to_pyarrow_dataset().to_table()[name].to_pylist()


def test_object_above_half_of_the_budget_arrives_as_bytes(tmp_path):
    (tmp_path / "object").touch()
    os.truncate(tmp_path / "object", 400 * MIB)
    objects = hr.read_files(tmp_path / "object").fetch()
    pipeline = objects.map(lambda row: {"zero_count": bytes.count(row["data"], 0)})

    pipeline.write_delta(tmp_path / "table").run(memory="768MiB", cpus=2)

    assert read_column(tmp_path / "table", "zero_count") == [400 * MIB]


@pytest.mark.slow
@pytest.mark.timeout(60)
@pytest.mark.parametrize("mode", ["bytes", "file"])
@pytest.mark.parametrize("status", [200, 403, 503])
def test_url_that_never_completes_gets_the_only_error_entry(tmp_path, status, mode):
    def handle_request(request):
        if request.path != "/7":
            return request.send_body(b"data")
        request.send_body(b"", status, {"Content-Length": 10**6 * (status == 200)})
        while status == 200:
            request.wfile.write(b"x")
            time.sleep(0.1)

    def measure_data(row):
        return {"size_bytes": len(row["data"].read() if mode == "file" else row["data"])}

    with closing(LoopbackServer(handle_request)) as server:
        items = [{"id": index, "uri": f"{server.endpoint}/{index}"} for index in range(20)]
        objects = hr.from_items(items, id_column="id").fetch(mode, timeout_s=2)
        pipeline = objects.map(measure_data, timeout_s=2).write_delta(tmp_path / "table")
        pipeline.run(memory="768MiB", cpus=2)

    assert read_column(tmp_path / "table", "size_bytes") == [4] * 19
    assert read_column(tmp_path / "table" / "_errors", "input_id") == ["7"]


def test_take_gives_a_file_in_file_mode(tmp_path):
    (tmp_path / "clip").write_bytes(b"0123456789")
    files = hr.read_files(str(tmp_path / "clip")).fetch(mode="file")

    (row,) = files.map(lambda row: {"size_bytes": row["data"].seek(0, 2)}).take(1)

    assert row["size_bytes"] == 10
