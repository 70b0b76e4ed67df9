"""A worker that holds a large model, and to which large rows return from a slow peer."""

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
    reason="beside a large model, returning rows stall the job or give a valid input an entry",
    strict=False,  # It depends on when the returning rows arrive.
)
def test_rows_that_return_to_a_worker_with_a_large_model_create_no_entry(tmp_path):
    def decode(row):
        for _ in range(8):
            yield {"data": b"x" * (30 * MIB)}

    def embed(row):
        time.sleep(0.5)
        return row

    class Model:
        def __init__(self):
            self.weights = np.ones(330 * MIB, np.uint8)

        def __call__(self, row):
            activations = np.ones(3 * len(row["data"]), np.uint8)
            return {"size_bytes": activations.nbytes}

    table_path = tmp_path / "returning_rows"
    rows = hr.from_items(range(3)).flat_map(decode).map(embed, resources={"model": 1})
    pipeline = rows.map(Model, resources={"model": 1})
    with closing(FaultCluster(tmp_path)) as cluster:
        cluster.add_worker("decode,Model,write", memory="700MiB")
        cluster.add_worker("embed", memory="1500MiB")
        cluster.start_nodes()
        cluster.wait_for_worker_count(2)

        cluster.client.submit(pipeline.write_delta(table_path)).wait(35)

    assert read_errors(table_path) == {}
