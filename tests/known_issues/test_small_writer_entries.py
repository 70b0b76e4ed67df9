"""A small remote writer that receives large rows while a slow input is partly written."""

import time
from contextlib import closing

import numpy as np
import pytest

import headrace as hr
from headrace.units import MIB
from tests.support.fault_cluster import FaultCluster
from tests.support.measured_cluster import read_errors

pytestmark = pytest.mark.slow


@pytest.mark.xfail(
    reason="a row that fits a new writer can get a memory entry for the heap of earlier rows",
    strict=False,  # It depends on the order in which the rows arrive.
)
def test_rows_that_fit_a_remote_writer_beside_a_slow_input_create_no_entry(tmp_path):
    slow_input = {"row_count": 100, "size_bytes": 100_000, "delay_s": 0.2}
    small_input = {"row_count": 3, "size_bytes": 10_000, "delay_s": 0.0}
    large_input = {"row_count": 1, "size_bytes": 60 * MIB, "delay_s": 0.0}
    inputs = [slow_input] + ([small_input] * 10 + [large_input]) * 8
    table_path = tmp_path / "large_rows"

    def decode(row):
        generator = np.random.default_rng(row["number"])
        for _ in range(row["row_count"]):
            time.sleep(row["delay_s"])
            yield {"data": generator.bytes(row["size_bytes"])}

    def embed(row):
        return row

    def assert_no_errors(status):
        assert status.error_count == 0

    rows = hr.from_items([{"number": number, **item} for number, item in enumerate(inputs)])
    pipeline = rows.flat_map(decode).map(embed, resources={"model": 1})
    with closing(FaultCluster(tmp_path)) as cluster:
        cluster.add_worker("write", memory="450MiB")
        cluster.add_worker("decode,embed", memory="2000MiB")
        cluster.start_nodes()
        cluster.wait_for_worker_count(2)

        cluster.client.submit(pipeline.write_delta(table_path)).wait(38, on_status=assert_no_errors)

    assert read_errors(table_path) == {}
