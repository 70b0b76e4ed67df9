"""Clusters whose worker is checked against its memory budget after every test."""

import contextlib

import pytest

from headrace.units import MIB
from tests.support.measured_cluster import MeasuredCluster

JOB_TIMEOUT_S = 90


@pytest.fixture(scope="module")
def shared_cluster():
    with MeasuredCluster(512 * MIB, slot_count=2) as cluster:
        yield cluster


@pytest.fixture
def start_cluster():
    with contextlib.ExitStack() as stack:
        yield lambda *args, **options: stack.enter_context(MeasuredCluster(*args, **options))


@pytest.fixture
def table_path(tmp_path):
    return tmp_path / "table"


@pytest.fixture
def run_job(request, table_path):
    """A function that runs a pipeline, by default on a worker with 512 MiB and two model slots."""

    def run_job(
        pipeline, cluster=None, table_uri=table_path, timeout_s=JOB_TIMEOUT_S, **wait_options
    ):
        cluster = cluster or request.getfixturevalue("shared_cluster")
        cluster.sampler.peak_bytes = 0
        job = cluster.client.submit(pipeline.write_delta(table_uri))
        try:
            return job.wait(timeout_s, **wait_options)
        finally:
            job.cancel()
            cluster.check_health()
            cluster.sampler.wait_for_sample()
            assert cluster.sampler.peak_bytes > 0
            assert cluster.sampler.peak_bytes <= cluster.budget_bytes or not cluster.is_gated

    return run_job
