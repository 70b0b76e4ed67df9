"""Workers whose files, libraries or release differ compute no row."""

import shutil
import time
from pathlib import Path

import pytest

import headrace as hr


def install_library(worker, version):
    """Give the worker a distribution that the job's model imports."""
    (
        directory := worker.directory / f"site-{version}" / f"model_library-{version}.dist-info"
    ).mkdir(parents=True)
    (directory.parent / "model_library.py").write_text("")
    worker.extend_python_path(directory.parent)


def set_weights(worker, version):
    worker.write_file("weights", version)


def set_release(worker, version):
    if version != "1":
        source = shutil.copytree(Path(hr.__file__).parent, worker.directory / "site" / "headrace")
        (source / "added_module.py").write_text("")
        worker.environment["PYTHONPATH"] = f"{source.parent}:{worker.environment['PYTHONPATH']}"


def get_fault(cluster, worker):
    return (status := cluster.get_worker_status(worker)) and status.fault


@pytest.mark.slow
@pytest.mark.parametrize(
    ("configure", "expected"),
    [(set_weights, "weights"), (install_library, "model_library 2"), (set_release, "release")],
)
def test_worker_that_differs_computes_no_row_also_after_a_restart(cluster, configure, expected):
    workers = cluster.add_workers(3)
    for worker, version in zip(workers, "211", strict=True):
        configure(worker, version)
    cluster.start_job()
    assert expected in cluster.wait_until(lambda: get_fault(cluster, workers[0]))

    cluster.coordinator.kill_processes()
    workers[1].kill_processes()
    cluster.coordinator.start_process()
    cluster.wait_for_progress()

    assert expected in cluster.wait_until(lambda: get_fault(cluster, workers[0]))
    cluster.finish_job()
    assert not workers[0].read_calls("embed")


@pytest.mark.slow
@pytest.mark.parametrize("configure", [set_weights, install_library])
def test_job_stops_without_a_majority(cluster, configure):
    workers = cluster.add_workers(2)
    for worker, version in zip(workers, "12", strict=True):
        configure(worker, version)
    cluster.submit_job()

    with pytest.raises(hr.JobFailedError, match="no group has a majority") as error:
        cluster.job.wait(60)

    assert all(cluster.get_worker_status(w).spec.worker_id in str(error.value) for w in workers)
    assert not cluster.read_calls("embed")


@pytest.mark.slow
def test_library_that_all_workers_have_upgraded_needs_no_remedy(cluster):
    workers = cluster.add_workers(2)
    for worker in workers:
        install_library(worker, "1")
    cluster.start_job()
    cluster.job.cancel()
    for worker in workers:
        worker.kill_processes()
        shutil.rmtree(worker.directory / "site-1")
        install_library(worker, "2")
    cluster.start_nodes()

    cluster.job = cluster.client.submit(cluster.pipeline)

    assert "worker_excluded" not in cluster.finish_job().event_counts


@pytest.mark.slow
@pytest.mark.parametrize("configure", [set_weights, install_library])
def test_only_idle_worker_does_not_decide_the_first_job_of_a_table(cluster, configure):
    def wait_for_ever(row):
        time.sleep(600)

    for worker in cluster.add_workers(2):
        configure(worker, "1")
    cluster.start_nodes()
    cluster.wait_for_worker_count(2)
    # A job keeps one worker more than it has inputs, and first those with a share of its calls.
    rows = hr.from_items([{}]).map(wait_for_ever, max_concurrency=2)
    other_job = cluster.client.submit(rows.write_delta(f"{cluster.table_uri}-other"), priority=1)
    cluster.wait_until(
        lambda: any(w.leased_count for w in cluster.client.get_cluster_status().workers)
    )
    configure(stale_worker := cluster.add_worker(), "2")

    cluster.submit_job()

    cluster.wait_until(lambda: get_fault(cluster, stale_worker) or stale_worker.read_calls("embed"))
    other_job.cancel()

    cluster.finish_job()
    assert not stale_worker.read_calls("embed")
