"""`worker --idle-timeout`, and jobs that wait for their first worker."""

import time

import pytest

import headrace as hr
from tests.support.node_processes import TIMEOUT_S, wait_until


class SlowModel:
    def __init__(self):
        time.sleep(8)

    def __call__(self, row):
        time.sleep(8)
        return {"value": row["item"]}


def test_worker_exits_while_no_coordinator_answers(nodes):
    worker = nodes.start_worker("--idle-timeout=1")

    assert worker.wait(TIMEOUT_S) == 0
    assert "without work" in nodes.read_log(worker)


def test_worker_stays_for_a_constructor_and_a_call_that_exceed_the_timeout(nodes, tmp_path):
    nodes.start_coordinator()
    pipeline = hr.from_items([1]).map(SlowModel, resources={"model": 1})
    job = nodes.client.submit(pipeline.write_delta(tmp_path / "table"))
    wait_until(lambda: "--resource model" in job.get_status().message)

    worker = nodes.start_worker("--idle-timeout=6", "--resource=model=1")

    assert worker.wait(TIMEOUT_S) == 0
    assert job.wait(timeout_s=TIMEOUT_S).committed_count == 1
    assert nodes.client.get_cluster_status().desired_workers == {"cpu": 0, "model": 0}


def test_worker_of_a_job_that_lacks_a_resource_is_idle(nodes, tmp_path):
    nodes.start_coordinator()
    pipeline = hr.from_items([1]).map(SlowModel, resources={"model": 1})
    job = nodes.client.submit(pipeline.write_delta(tmp_path / "table"))

    assert nodes.start_worker("--idle-timeout=4").wait(TIMEOUT_S) == 0
    assert job.get_status().displayed_state == "waiting"


def test_local_run_that_lacks_a_resource_is_refused(tmp_path):
    pipeline = hr.from_items([1]).map(SlowModel, resources={"model": 2})

    with pytest.raises(hr.ConfigurationError, match="the stages need 2"):
        pipeline.write_delta(tmp_path / "table").run(resources={"model": 1})
