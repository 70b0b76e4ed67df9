"""Faults of an input, of a worker and of the job. Only the first kind makes error entries."""

import re
import subprocess
import sys

import pytest

from headrace.errors import JobFailedError
from tests.support.commands import HEADRACE_COMMAND
from tests.support.fault_cluster import FINAL_ROW_DELAY_S, ROW_DELAY_S, TIMEOUT_S

WRONG_SECRET_KEY = "wrong-secret-key"


def expect_job_failure(cluster, expected_text):
    with pytest.raises(JobFailedError, match=expected_text) as failure:
        cluster.job.wait(TIMEOUT_S, on_log=lambda record: None)
    return str(failure.value)


def resume_job(cluster):
    cluster.job = cluster.client.submit(cluster.pipeline)
    return cluster.finish_job()


def wait_for_exclusion(cluster, worker):
    return wait_for_exclusions(cluster, [worker])[0]


def wait_for_exclusions(cluster, workers):
    """Return the fault of each worker. An exclusion expires, so all are polled together."""
    faults = {}

    def record_faults():
        for worker in workers:
            faults[worker] = faults.get(worker) or cluster.get_worker_status(worker).fault
        return all(faults.values())

    cluster.wait_until(record_faults)
    return list(faults.values())


def unmount_directory(worker, name):
    """Leave an empty mount point where the worker had the shared directory `name`."""
    (worker.directory / name).unlink()
    (worker.directory / name).mkdir(exist_ok=True)


def test_model_that_does_not_load_stops_the_job_or_excludes_its_worker(cluster):
    repaired_worker, broken_worker = cluster.add_workers(2)
    for worker in cluster.workers:
        (worker.directory / "weights").unlink()
    cluster.submit_job()
    expect_job_failure(cluster, "'embed' raised FileNotFoundError.*weights")

    repaired_worker.write_file("weights", "")
    cluster.job = cluster.client.submit(cluster.pipeline)
    assert "weights" in wait_for_exclusion(cluster, broken_worker)
    cluster.finish_job()


@pytest.mark.slow
def test_bad_credentials_stop_the_job_resumably(s3_cluster):
    s3_cluster.add_worker()
    valid_environments = {node: dict(node.environment) for node in s3_cluster.nodes}
    for node in s3_cluster.nodes:
        node.environment["AWS_SECRET_ACCESS_KEY"] = WRONG_SECRET_KEY
    for node, environment in valid_environments.items():
        s3_cluster.submit_job()
        message = expect_job_failure(s3_cluster, "SignatureDoesNotMatch")
        assert WRONG_SECRET_KEY not in message + node.read_log() + str(s3_cluster.job.get_logs())
        node.kill_processes()
        node.environment = environment
    s3_cluster.start_nodes()
    resume_job(s3_cluster)


@pytest.mark.slow
@pytest.mark.parametrize("fetch_mode", ["bytes", "file"])
def test_workers_with_bad_credentials_are_excluded(s3_cluster, fetch_mode):
    _, *broken_workers = s3_cluster.add_workers(3)
    for worker in broken_workers:
        worker.environment["AWS_SECRET_ACCESS_KEY"] = WRONG_SECRET_KEY
    s3_cluster.start_job(fetch_mode=fetch_mode)
    for fault in wait_for_exclusions(s3_cluster, broken_workers):
        assert "SignatureDoesNotMatch" in fault
    s3_cluster.finish_job()


def test_every_input_failing_stops_the_job_resumably(cluster):
    cluster.add_worker().set_row_delay(FINAL_ROW_DELAY_S)
    cluster.start_nodes()
    cluster.pipeline = cluster.build_pipeline()
    objects = list((cluster.directory / "inputs").iterdir())
    for path in objects:
        path.write_text("not a number")
    cluster.job = cluster.client.submit(cluster.pipeline)
    expect_job_failure(cluster, "'decode' has not succeeded for any input: ValueError")
    for path in objects:
        path.write_text(path.name)
    resume_job(cluster)


@pytest.mark.slow
def test_few_valid_inputs_are_canaries_for_all_others(cluster):
    cluster.row_counts[:] = [5] * 3 + [None] * (len(cluster.row_counts) - 3)
    cluster.add_worker().set_row_delay(FINAL_ROW_DELAY_S)
    cluster.submit_job()
    assert cluster.finish_job().committed_count == 3


@pytest.mark.slow
@pytest.mark.parametrize("stage", [pytest.param("decode", marks=pytest.mark.slow), "embed"])
def test_stage_that_starts_to_fail_for_every_input_holds_the_job_until_it_recovers(cluster, stage):
    workers = cluster.add_workers(2)
    for worker in workers:
        worker.set_row_delay(ROW_DELAY_S / 2)
    cluster.start_job()
    cluster.wait_until(lambda: cluster.job.get_status().committed_count)
    for worker in workers:
        worker.write_file(f"{stage}_expired", "")
    pattern = f"stage '{stage}' fails for every input.*credential has expired"
    cluster.wait_until(lambda: re.search(pattern, cluster.job.get_status().message))
    for worker in workers:
        (worker.directory / f"{stage}_expired").unlink()
    assert cluster.finish_job().error_count == 0


@pytest.mark.slow
def test_consecutive_invalid_inputs_do_not_stop_the_job(cluster):
    cluster.row_counts[300:900] = [None] * 600
    cluster.add_workers(2)
    cluster.start_job()
    assert cluster.finish_job().error_count == 600


@pytest.mark.slow
def test_max_error_rate_stops_the_job_and_a_higher_one_resumes_it(cluster):
    cluster.corrupt_inputs(10)
    cluster.add_worker().set_row_delay(FINAL_ROW_DELAY_S)
    cluster.submit_job(max_error_rate=0.02)
    expect_job_failure(cluster, "exceeds max_error_rate=0.02")
    cluster.submit_job(max_error_rate=0.2)
    cluster.finish_job()
    assert {entry["error_type"] for entry in cluster.reader.error_entries} == {"ValueError"}


@pytest.mark.slow
def test_workers_without_the_input_or_output_mount_are_excluded(cluster):
    _, *broken_workers = cluster.add_workers(4)
    for worker, name in zip(broken_workers, ["inputs", "inputs", "output"], strict=True):
        unmount_directory(worker, name)
    cluster.start_job()
    wait_for_exclusions(cluster, broken_workers)
    cluster.finish_job()


@pytest.mark.slow
def test_exclusion_does_not_wait_for_a_slow_model(cluster):
    _, *broken_workers = cluster.add_workers(3)
    for worker in cluster.workers:
        worker.set_row_delay(10 * ROW_DELAY_S)
    for worker in broken_workers:
        unmount_directory(worker, "inputs")
    cluster.start_job()
    wait_for_exclusions(cluster, broken_workers)
    cluster.finish_job()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "fetch_mode"),
    [("inputs", "bytes"), ("inputs", "file"), ("inputs", "tar"), ("output", "bytes")],
)
def test_workers_that_lose_a_mount_during_the_job_are_excluded(cluster, name, fetch_mode):
    _, *broken_workers = cluster.add_workers(3)
    cluster.submit_job(fetch_mode=fetch_mode)
    for worker in cluster.workers:
        cluster.wait_for_progress([worker])
    for worker in broken_workers:
        unmount_directory(worker, name)
    wait_for_exclusions(cluster, broken_workers)
    cluster.finish_job()


@pytest.mark.slow
def test_worker_whose_scratch_disk_fills_is_excluded(s3_cluster):
    worker, _ = s3_cluster.add_workers(2)
    (worker.directory / "scratch").mkdir()
    script = 'mount -t tmpfs -o size=32m tmpfs scratch && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
    if subprocess.run([*prefix, "true"], cwd=worker.directory, timeout=TIMEOUT_S).returncode:
        pytest.skip("a small file system needs a user namespace and a mount namespace")
    worker.command = [*prefix, *worker.command, "--scratch-limit=1GiB"]
    s3_cluster.submit_job()
    s3_cluster.wait_for_progress([worker])
    filler_path = f"/proc/{worker.process.pid}/cwd/scratch/filler"

    def fill_disk_and_get_fault():
        with pytest.raises(OSError, match="No space left"), open(filler_path, "ab") as file:
            file.write(bytes(33 << 20))
        return s3_cluster.get_worker_status(worker).fault

    assert "No space left" in s3_cluster.wait_until(fill_disk_and_get_fault)
    s3_cluster.finish_job()


@pytest.mark.slow
def test_full_store_holds_the_job_until_it_has_space(s3_cluster, store_proxy):
    worker = s3_cluster.add_worker()
    s3_cluster.start_job()
    store_proxy.is_full = True
    assert "XMinioStorageFull" in wait_for_exclusion(s3_cluster, worker)
    status = s3_cluster.job.get_status()
    assert status.is_waiting and "XMinioStorageFull" in status.message
    store_proxy.is_full = False
    assert s3_cluster.finish_job().error_count == 0


@pytest.mark.slow
def test_store_that_stays_full_stops_the_job_resumably(s3_cluster, store_proxy):
    script = (
        "from headrace.coordinator.scheduling import unserved_stages; "
        "unserved_stages.OUTAGE_TIMEOUT_S = 10; from headrace.cli import main; main()"
    )
    s3_cluster.coordinator.command[: len(HEADRACE_COMMAND)] = [sys.executable, "-c", script]
    s3_cluster.add_worker()
    s3_cluster.start_job()
    store_proxy.is_full = True
    assert "retries have failed for" in expect_job_failure(s3_cluster, "XMinioStorageFull")
    store_proxy.is_full = False
    assert resume_job(s3_cluster).skipped_count > 0


@pytest.mark.slow
def test_job_that_is_cancelled_while_the_store_is_full_can_be_resumed(s3_cluster, store_proxy):
    worker = s3_cluster.add_worker()
    s3_cluster.start_job()
    store_proxy.is_full = True
    wait_for_exclusion(s3_cluster, worker)
    s3_cluster.job.cancel()
    store_proxy.is_full = False
    assert resume_job(s3_cluster).skipped_count > 0


def test_store_without_put_if_absent_is_refused(s3_cluster, store_proxy):
    store_proxy.ignores_conditions = True
    s3_cluster.submit_job()
    expect_job_failure(s3_cluster, "no atomic put-if-absent")
    paths = [path for method, path in store_proxy.requests if method == "PUT"]
    names = [path.rpartition("_headrace/")[2] for path in paths if not path.endswith(".probe")]
    assert names == ["tickets/0000000001", f"results/{s3_cluster.job.job_id}.end"]
