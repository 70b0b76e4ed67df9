"""A small worker that receives the large rows of another."""

import time

import pytest

import headrace as hr
from headrace.units import MIB
from tests.support.measured_cluster import read_errors

pytestmark = pytest.mark.slow
# tests/worker/test_writer_memory.py has the deterministic forms of these tests.
depends_on_machine = pytest.mark.xfail(
    reason="one input needs 95% of the writer's budget, and load can exceed the timeout",
    strict=False,
)


def run_job(cluster, small_stages, large_stages):
    def decode(row):
        for _ in range(3):
            yield {"data": b"x" * (40 * MIB if row["number"] % 10 == 5 else 10)}

    def embed(row):
        time.sleep(0.01)
        return row

    cluster.add_worker(small_stages, memory="450MiB")
    cluster.add_worker(large_stages, memory="3GiB")
    cluster.start_nodes()
    cluster.wait_for_worker_count(2)
    table_path = cluster.directory / "large_rows"
    rows = hr.from_items([{"number": number} for number in range(60)]).flat_map(decode)
    pipeline = rows.map(embed, resources={"model": 1})
    cluster.client.submit(pipeline.write_delta(table_path)).wait(40)
    return read_errors(table_path)


@depends_on_machine
def test_rows_that_fit_a_remote_writer_create_no_entry(cluster):
    assert run_job(cluster, "write", "decode,embed") == {}


@depends_on_machine
def test_rows_that_return_to_a_full_worker_do_not_stall_the_job(cluster):
    assert run_job(cluster, "decode,write", "embed") == {}
