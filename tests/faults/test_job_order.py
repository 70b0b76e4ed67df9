"""The order of a table's jobs, across clusters and restarts without `--state`."""

import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

import headrace as hr
from headrace.table.delta.table_store import TableStore
from tests.support.fault_cluster import TIMEOUT_S, FaultCluster
from tests.support.table_jobs import read_columns
from tests.support.tickets import find_unfinished_job

pytestmark = pytest.mark.slow


def start_cluster_without_state(directory):
    cluster = FaultCluster(directory)
    cluster.coordinator.command.remove("--state=state")
    return cluster


def submit_item(cluster, input_id, table_name="t", **options):
    rows = hr.from_items([{"input_id": input_id}]).map(lambda row: row, **options)
    return cluster.client.submit(rows.write_delta(cluster.directory / table_name))


def test_job_of_a_client_which_returns_late_does_not_undo_a_new_job(tmp_path):
    with closing(start_cluster_without_state(tmp_path)) as cluster:
        cluster.start_nodes()
        old_job = submit_item(cluster, "a")
        cluster.coordinator.kill_processes()
        cluster.coordinator.start_process()
        cluster.add_worker().start_process()
        submit_item(cluster, "b").wait(TIMEOUT_S)

        with pytest.raises(hr.JobFailedError, match="a newer job has taken over"):
            old_job.wait(TIMEOUT_S)
    assert read_columns(tmp_path / "t", ["input_id"]) == [("b",)]
    assert find_unfinished_job(TableStore(str(tmp_path / "t"))) is None


def test_jobs_of_a_local_cluster_end_with_it(tmp_path):
    store, rows = TableStore(str(tmp_path)), hr.from_items([{"input_id": "a"}])
    with hr.LocalCluster(1, memory="512MiB", cpus=1) as cluster:
        pipeline = rows.map(lambda _: time.sleep(TIMEOUT_S)).write_delta(tmp_path)
        jobs = [cluster.client.submit(pipeline) for _ in range(2)]
        while jobs[0].get_status().state != "running":
            time.sleep(0.05)
        assert find_unfinished_job(store) == jobs[0].job_id

    assert find_unfinished_job(store) is None


def test_late_wait_for_a_succeeded_job_returns_while_another_job_runs(tmp_path):
    with closing(start_cluster_without_state(tmp_path)) as cluster:
        worker = cluster.add_worker()
        cluster.start_nodes()
        old_job = submit_item(cluster, "a", resources={"model": 1})
        cluster.client.get_job(old_job.job_id).wait(TIMEOUT_S)
        worker.kill_processes()
        cluster.coordinator.kill_processes()
        cluster.coordinator.start_process()
        other_job = submit_item(cluster, "b", "other")
        cluster.wait_until(lambda: other_job.get_status().state == "running")

        assert old_job.wait(8).committed_count == 1


@pytest.mark.parametrize("is_fenced_before_refusal", [False, True])
def test_refusal_by_replay_stops_no_job_of_another_cluster(tmp_path, is_fenced_before_refusal):
    def build_pipeline(input_count):
        rows = hr.from_items([{"input_id": str(index)} for index in range(input_count)])
        # Only replay can see that the workers of the two clusters differ.
        rows = rows.map(lambda _: {"value": "new" if "other" in Path.cwd().parts else "old"})
        return rows.write_delta(tmp_path / "t")

    def start_cluster(name):
        (tmp_path / name).mkdir()
        cluster = cleanup.enter_context(closing(FaultCluster(tmp_path / name)))
        cluster.start_nodes()
        return cluster, cluster.add_worker()

    def start_job(cluster):
        job = cluster.client.submit(build_pipeline(8))
        cluster.wait_until(lambda: job.get_status().state == "running")
        return job

    with ExitStack() as cleanup:
        other_cluster, other_worker = start_cluster("other")
        cluster, worker = start_cluster("own")
        build_pipeline(4).run(memory="512MiB", cpus=1)
        job, later_job = start_job(cluster), start_job(other_cluster)
        if is_fenced_before_refusal:
            worker.start_process()
            cluster.wait_until(lambda: "a later job" in job.get_status().message)
        other_worker.start_process()
        with pytest.raises(hr.JobFailedError, match="differs"):
            later_job.wait(TIMEOUT_S)
        if not is_fenced_before_refusal:
            worker.start_process()

        assert job.wait(TIMEOUT_S).committed_count == 4
    assert read_columns(tmp_path / "t", ["value"]) == [("old",)] * 8
    assert find_unfinished_job(TableStore(str(tmp_path / "t"))) is None
