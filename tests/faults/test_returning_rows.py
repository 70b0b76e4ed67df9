"""Large rows that leave a full worker for a slow peer, and return to it.

`tests/simulation/test_returning_rows.py` limits the duration of these jobs.
"""

import time

import numpy as np
import pytest

import headrace as hr
from headrace.units import MIB

pytestmark = pytest.mark.slow

JOB_TIMEOUT_S = 200


def run_job(cluster, pipeline):
    cluster.start_nodes()
    cluster.wait_for_worker_count(2)
    job = cluster.client.submit(pipeline.write_delta(cluster.directory / "returning_rows"))
    return job.wait(JOB_TIMEOUT_S)


def test_long_input_whose_rows_return_to_a_full_worker_finishes(cluster):
    def decode(row):
        for _ in range(20):
            yield {"data": b"x" * (72 * MIB if row["number"] == 5 else 10)}

    def embed(row):
        time.sleep(1.5 if len(row["data"]) > MIB else 0.01)
        return row

    def measure(row):
        return {"size_bytes": len(row["data"])}

    cluster.add_worker("decode,measure,write", memory="450MiB")
    cluster.add_worker("embed", memory="3GiB")
    rows = hr.from_items([{"number": number} for number in range(15)]).flat_map(decode)

    status = run_job(cluster, rows.map(embed, resources={"model": 1}).map(measure))

    assert (status.row_count, status.error_count) == (300, 0)


def test_rows_that_return_to_a_worker_with_a_large_model_create_no_entry(cluster):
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

    cluster.add_worker("decode,Model,write", memory="700MiB")
    cluster.add_worker("embed", memory="1500MiB")
    rows = hr.from_items(range(3)).flat_map(decode).map(embed, resources={"model": 1})

    status = run_job(cluster, rows.map(Model, resources={"model": 1}))

    assert (status.row_count, status.error_count) == (24, 0)
