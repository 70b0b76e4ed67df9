"""Replay across workers, while nodes are killed before the job's first commit."""

import pytest

from tests.support.fault_cluster import TIMEOUT_S


@pytest.mark.slow
@pytest.mark.parametrize(
    "killed_role", ["worker", pytest.param("coordinator", marks=pytest.mark.slow)]
)
def test_second_job_passes_its_replay_and_commits_no_input_twice(cluster, killed_role):
    cluster.add_worker("fetch,decode")
    model_workers = cluster.add_workers(2, "embed,write")
    cluster.start_nodes()
    cluster.pipeline = cluster.build_pipeline()
    cluster.wait_for_worker_count(3)
    cluster.client.submit(cluster.pipeline, limit=20).wait(TIMEOUT_S)

    cluster.job = cluster.client.submit(cluster.pipeline)
    cluster.wait_until(lambda: "comparing a sample" in cluster.job.get_status().message)
    (model_workers[0] if killed_role == "worker" else cluster.coordinator).kill_processes()
    cluster.start_nodes()
    status = cluster.finish_job()

    assert (status.skipped_count, status.message) == (20, "")
