"""Coordinators and clients that are killed, paused or duplicated, and skewed clocks."""

import pickle
import shutil
import subprocess
import threading
import time
from contextlib import closing

import pytest

from headrace.errors import JobFailedError
from tests.support.commands import HEADRACE_COMMAND
from tests.support.fault_cluster import TIMEOUT_S
from tests.support.fault_proxy import FaultProxy
from tests.support.fault_stages import read_clock

DAY_S = 86_400


class StoreBreakpoint:
    """Kills or pauses the coordinator at a step: just before or after one of its store requests."""

    def __init__(self, cluster, proxy):
        self._cluster = cluster
        self._proxy = proxy
        cluster.coordinator.environment["AWS_ENDPOINT_URL"] = proxy.endpoint

    def arm(self, path_text, step_index, action):
        """Count steps from the next PUT whose path has `path_text`. Return an event for the hit."""
        steps, lock, is_hit = [], threading.Lock(), threading.Event()

        def count_step(method, path, phase):
            with lock:
                if is_hit.is_set() or not (steps or (method == "PUT" and path_text in path)):
                    return False
                steps.append((phase, method, path))
                if len(steps) > step_index:
                    print("breakpoint", *steps[-1])
                    action()
                    is_hit.set()
                return is_hit.is_set()

        self._proxy.on_forward = count_step
        return is_hit

    def arm_kill(self, path_text, step_index):
        return self.arm(path_text, step_index, self._cluster.coordinator.kill_processes)


@pytest.fixture
def store_breakpoint(s3_cluster, minio):
    with closing(FaultProxy(minio.endpoint)) as proxy:
        yield StoreBreakpoint(s3_cluster, proxy)


# A commit writes a record or a file of error entries, writes a log entry and lists the log.
COMMIT_STEP_COUNT = 6


@pytest.mark.slow
def test_models_work_through_an_outage_and_no_committed_input_is_recomputed(cluster):
    cluster.add_workers(2)
    cluster.start_job()
    cluster.coordinator.kill_processes()
    kill_time_s = read_clock()
    cluster.wait_until(lambda: cluster.read_calls("embed")[-1].start_s > kill_time_s + 1)
    cluster.coordinator.start_process()
    cluster.wait_for_progress()
    cluster.finish_job()
    assert not {
        index
        for index in cluster.find_recomputed_inputs()
        if cluster.reader.commit_times_s[index] < kill_time_s + 1
    }


@pytest.mark.slow
def test_coordinator_is_killed_at_each_step_of_a_commit(s3_cluster, store_breakpoint):
    s3_cluster.add_worker()
    s3_cluster.start_job()
    for step_index in range(COMMIT_STEP_COUNT):
        s3_cluster.wait_until(store_breakpoint.arm_kill(".record", step_index).is_set)
        s3_cluster.coordinator.start_process()
        s3_cluster.wait_until(lambda: s3_cluster.job.get_status().state == "running")
    s3_cluster.finish_job()


@pytest.mark.slow
def test_coordinator_is_killed_at_each_step_of_a_commit_with_errors(s3_cluster, store_breakpoint):
    # A step may need a new error entry, so the job must outlast all restarts.
    s3_cluster.row_counts *= 4
    s3_cluster.corrupt_inputs(3)
    s3_cluster.add_worker()
    s3_cluster.start_job()
    for step_index in range(COMMIT_STEP_COUNT):
        s3_cluster.wait_until(store_breakpoint.arm_kill("_errors/_data/", step_index).is_set)
        s3_cluster.coordinator.start_process()
    s3_cluster.finish_job()


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_coordinator_is_killed_at_each_step_of_its_recovery(s3_cluster, store_breakpoint):
    s3_cluster.add_worker()
    s3_cluster.start_job()
    s3_cluster.coordinator.kill_processes()
    # The probe of put-if-absent is the first write. 30 steps reach past the first commit.
    for step_index in range(30):
        is_hit = store_breakpoint.arm_kill(".probe", step_index)
        s3_cluster.coordinator.start_process()
        s3_cluster.wait_until(is_hit.is_set)
    s3_cluster.coordinator.start_process()
    s3_cluster.finish_job()


@pytest.mark.slow
@pytest.mark.parametrize("step_index", range(COMMIT_STEP_COUNT))
def test_coordinator_paused_in_a_commit_is_fenced(s3_cluster, store_breakpoint, step_index):
    s3_cluster.add_worker()
    s3_cluster.start_job()
    coordinator, fenced_job = s3_cluster.coordinator, s3_cluster.job
    is_hit = store_breakpoint.arm(".record", step_index, coordinator.pause_processes)
    s3_cluster.wait_until(is_hit.is_set)
    submit_to_second_coordinator(s3_cluster)
    coordinator.resume_processes()
    with pytest.raises(JobFailedError, match="a newer job has taken over"):
        fenced_job.wait(TIMEOUT_S)
    s3_cluster.finish_job()


def submit_to_second_coordinator(cluster):
    coordinator = cluster.add_coordinator()
    worker = cluster.add_worker(coordinator=coordinator)
    cluster.start_nodes()
    cluster.job = cluster.connect_client(coordinator).submit(cluster.pipeline)
    cluster.wait_for_progress([worker])


@pytest.mark.slow
def test_second_live_coordinator_fences_the_first(cluster):
    cluster.add_worker()
    cluster.start_job()
    fenced_job = cluster.job
    submit_to_second_coordinator(cluster)
    with pytest.raises(JobFailedError, match="a newer job has taken over"):
        fenced_job.wait(TIMEOUT_S)
    cluster.finish_job()


@pytest.mark.slow
@pytest.mark.parametrize("pause_s", [3, 20])
def test_paused_coordinator_resumes(cluster, pause_s):
    cluster.add_workers(2)
    cluster.start_job()
    cluster.coordinator.pause_processes()
    time.sleep(pause_s)
    cluster.coordinator.resume_processes()
    cluster.wait_for_progress()
    cluster.finish_job()


def test_coordinator_restarts_with_an_empty_and_then_with_an_old_state(cluster, tmp_path):
    cluster.add_worker()
    cluster.start_job()
    state_directory = cluster.coordinator.directory / "state"
    cluster.coordinator.kill_processes()
    state_directory.rename(tmp_path / "old-state")
    cluster.coordinator.start_process()
    cluster.finish_job()

    # The old state lists the job as unfinished.
    cluster.coordinator.kill_processes()
    shutil.rmtree(state_directory)
    (tmp_path / "old-state").rename(state_directory)
    restart_time_s = read_clock()
    cluster.coordinator.start_process()
    cluster.verify_job()
    assert all(call.start_s < restart_time_s for call in cluster.read_calls("decode"))


@pytest.mark.slow
def test_every_node_is_killed_and_restarts_with_an_empty_scratch_directory(cluster):
    workers = cluster.add_workers(2)
    cluster.start_job()
    for node in cluster.nodes:
        node.kill_processes()
    for worker in workers:
        shutil.rmtree(worker.directory / "scratch")
    cluster.start_nodes()
    cluster.finish_job()


@pytest.mark.slow
def test_job_outlives_its_client(cluster, tmp_path):
    cluster.add_worker()
    cluster.start_nodes()
    (tmp_path / "pipeline.pickle").write_bytes(pickle.dumps(cluster.build_pipeline()))
    (tmp_path / "job.py").write_text(
        "import pathlib, pickle\n"
        "pipeline = pickle.loads(pathlib.Path('pipeline.pickle').read_bytes())\n"
    )
    command = [*HEADRACE_COMMAND, "run", "job.py", f"--address={cluster.coordinator.address}"]
    with subprocess.Popen(command, cwd=tmp_path, env=cluster.coordinator.environment) as client:
        try:
            cluster.wait_for_progress()
        finally:
            client.kill()
    cluster.wait_for_progress()
    [status] = cluster.client.get_cluster_status().jobs
    cluster.job = cluster.client.get_job(status.job_id)
    cluster.finish_job()


@pytest.mark.slow
def test_skewed_and_stepping_clocks_change_no_result(cluster):
    cluster.add_worker("fetch,decode")
    cluster.add_worker("embed,write")
    monotonic_offsets_s = {node: index * DAY_S for index, node in enumerate(cluster.nodes)}

    def step_wall_clocks():
        for node, offset_s in monotonic_offsets_s.items():
            node.set_clock_offsets(cluster.random.uniform(-400, 400) * DAY_S, offset_s)

    step_wall_clocks()
    cluster.start_job()
    step_wall_clocks()
    cluster.wait_for_progress()
    cluster.coordinator.kill_processes()
    step_wall_clocks()
    cluster.coordinator.start_process()
    cluster.finish_job()
