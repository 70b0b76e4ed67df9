"""A second job beside a running one, on real processes."""

import pytest
from deltalake import DeltaTable

import headrace as hr
from tests.support.fault_cluster import TIMEOUT_S


def build_short_pipeline(directory, input_count, **stage_options):
    def double_value(row):
        return {"value": 2 * row["index"]}

    items = [{"input_id": str(index), "index": index} for index in range(input_count)]
    return hr.from_items(items).map(double_value, **stage_options).write_delta(directory)


def assert_short_result(job, directory, input_count):
    job.wait(TIMEOUT_S)
    values = DeltaTable(directory).to_pyarrow_dataset().to_table()["value"].to_pylist()
    assert sorted(values) == list(range(0, 2 * input_count, 2))


@pytest.mark.slow
@pytest.mark.parametrize(("is_table_new", "move_count"), [(False, 1), (True, 2)])
def test_short_job_finishes_beside_a_long_one_and_behind_one_that_lacks_a_resource(
    cluster, is_table_new, move_count
):
    directory = cluster.directory / "short"
    if not is_table_new:
        build_short_pipeline(directory, 1).run(memory="512MiB", cpus=1)
    cluster.add_workers(2)
    cluster.start_job()
    blocked = build_short_pipeline(cluster.directory / "blocked", 5, resources={"tpu": 1})
    blocked_job = cluster.client.submit(blocked, priority=9)

    assert_short_result(cluster.client.submit(build_short_pipeline(directory, 50)), directory, 50)

    assert "--resource tpu=1" in blocked_job.get_status().message
    cluster.wait_until(lambda: cluster.job.get_status().worker_count == 2)
    status = cluster.finish_job()
    assert status.event_counts["worker_moved"] == move_count
    assert "worker_lost" not in status.event_counts


@pytest.mark.slow
@pytest.mark.parametrize("killed_role", ["coordinator", "worker"])
def test_node_is_killed_while_workers_move_to_a_job_with_a_higher_priority(cluster, killed_role):
    workers = cluster.add_workers(3)
    cluster.start_job()
    node = cluster.coordinator if killed_role == "coordinator" else workers[0]
    for index in range(3):
        directory = cluster.directory / f"short{index}"
        job = cluster.client.submit(build_short_pipeline(directory, 2000), priority=1)
        cluster.wait_until(lambda job=job: job.get_status().state != "starting")
        node.kill_processes()
        node.start_process()
        assert_short_result(job, directory, 2000)
        cluster.wait_for_progress()

    cluster.finish_job()
