"""Clusters for the fault tests. Every test ends with a check of its nodes and their logs."""

from contextlib import ExitStack, closing, contextmanager

import pytest

from tests.support.fault_cluster import FaultCluster
from tests.support.fault_proxy import FaultProxy
from tests.support.minio_server import SECRET_KEY


@contextmanager
def open_checked_cluster(directory, **options):
    with closing(FaultCluster(directory, **options)) as cluster:
        yield cluster
        logs = "".join(f"--- {node.name}\n{node.read_log()}" for node in cluster.nodes)
        print(f"seed={cluster.seed}\n{logs}")
        cluster.check_health()
        for text in (cluster.token, SECRET_KEY, "X-Amz-Signature", "Traceback"):
            assert text not in logs


@pytest.fixture
def create_cluster(tmp_path):
    with ExitStack() as cleanup:
        yield lambda **options: cleanup.enter_context(open_checked_cluster(tmp_path, **options))


@pytest.fixture
def cluster(create_cluster):
    return create_cluster()


@pytest.fixture
def store_proxy(minio):
    """The `FaultProxy` between the nodes of `s3_cluster` and MinIO. The reader bypasses it."""
    with closing(FaultProxy(minio.endpoint)) as proxy:
        yield proxy


@pytest.fixture
def s3_cluster(s3_uri, store_proxy, create_cluster):
    return create_cluster(input_count=600, s3_uri=s3_uri, store_endpoint=store_proxy.endpoint)
