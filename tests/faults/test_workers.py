"""Executors and workers that are killed, paused, slow, joining or leaving."""

import signal
import time

import psutil
import pytest

from tests.support.fault_cluster import FINAL_ROW_DELAY_S, ROW_DELAY_S
from tests.support.fault_node import send_signal
from tests.support.fault_stages import read_clock

STAGES = ["fetch", "decode", "embed", "write"]


def signal_executors(cluster, worker, stage, signal_number):
    executors = cluster.wait_until(lambda: worker.find_executors(stage))
    send_signal(executors, signal_number)
    return executors


def is_running(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.slow
def test_killed_executors_and_fork_server_are_replaced(cluster):
    worker = cluster.add_worker()
    cluster.start_job()
    for stage in STAGES:
        signal_executors(cluster, worker, stage, signal.SIGKILL)
        cluster.wait_for_progress()
    send_signal(worker.process.children(), signal.SIGKILL)
    cluster.wait_for_progress()
    cluster.finish_job()


@pytest.mark.slow
def test_repeatedly_killed_executors_blame_no_input(cluster):
    workers = cluster.add_workers(2)
    cluster.start_job()
    for _ in range(60):
        worker, stage = cluster.random.choice(workers), cluster.random.choice(STAGES)
        send_signal(worker.find_executors(stage), signal.SIGKILL)
        time.sleep(cluster.random.uniform(0, 0.6))
    cluster.finish_job()


@pytest.mark.slow
@pytest.mark.parametrize(("stage", "worker_count"), [*((s, 2) for s in STAGES), ("embed", 1)])
def test_job_finishes_while_an_executor_is_paused(cluster, stage, worker_count):
    worker, *_ = cluster.add_workers(worker_count)
    cluster.submit_job()
    cluster.wait_for_progress([worker])
    executors = signal_executors(cluster, worker, stage, signal.SIGSTOP)
    cluster.finish_job()
    cluster.wait_until(lambda: not any(map(is_running, executors)))


@pytest.mark.slow
def test_executors_resume_after_a_pause_longer_than_the_stage_timeout(cluster):
    worker = cluster.add_worker()
    cluster.start_job()
    for stage in STAGES:
        signal_executors(cluster, worker, stage, signal.SIGSTOP)
    time.sleep(45)
    worker.resume_processes()
    cluster.finish_job()


@pytest.mark.slow
def test_killed_supervisor_leaves_no_process_and_rejoins_after_a_restart(cluster):
    worker, _ = cluster.add_workers(2)
    cluster.start_job()
    processes = worker.list_processes()
    worker.process.kill()
    worker.wait_for_exit()
    cluster.wait_until(lambda: not any(map(is_running, processes)))
    worker.start_process()
    cluster.wait_for_progress([worker])
    cluster.finish_job()


@pytest.mark.slow
def test_30_percent_of_workers_are_killed_at_once(create_cluster):
    cluster = create_cluster(input_count=5000)
    cluster.add_workers(10)
    cluster.start_job()
    for _ in range(3):
        victims = cluster.random.sample(cluster.workers, 3)
        send_signal([p for worker in victims for p in worker.list_processes()], signal.SIGKILL)
        for worker in victims:
            worker.wait_for_exit()
        cluster.wait_for_progress()
        cluster.start_nodes()
        cluster.wait_for_progress(victims)
    cluster.finish_job()


@pytest.mark.slow
def test_all_but_one_worker_per_stage_are_killed(cluster):
    groups = [cluster.add_workers(2, stages) for stages in ("fetch,decode", "embed", "write")]
    cluster.start_job()
    for group in groups:
        cluster.random.choice(group).kill_processes()
    cluster.wait_for_progress()
    cluster.finish_job()


@pytest.mark.slow
def test_job_waits_for_a_stage_that_has_no_worker(cluster):
    workers = {stages: cluster.add_worker(stages) for stages in ("fetch,decode", "embed", "write")}
    cluster.start_job()
    for stages, worker in workers.items():
        worker.kill_processes()
        cluster.wait_for_worker_count(2)
        assert repr(stages.split(",")[0]) in cluster.job.get_status().message
        worker.start_process()
        cluster.wait_for_worker_count(3)
        cluster.wait_for_progress()
    cluster.finish_job()


@pytest.mark.slow
def test_job_waits_a_minute_for_its_only_model_worker(cluster):
    cluster.add_worker("fetch,decode,write")
    worker = cluster.add_worker("embed")
    cluster.start_job()
    worker.kill_processes()
    time.sleep(60)
    worker.start_process()
    cluster.finish_job()


@pytest.mark.slow
def test_silent_producer_and_consumer_do_not_stall_their_peers(cluster):
    producers = cluster.add_workers(2, "fetch,decode")
    consumers = cluster.add_workers(2, "embed,write")
    cluster.start_job()
    producers[0].pause_processes()
    consumers[0].pause_processes()
    cluster.wait_for_worker_count(2)
    cluster.wait_for_progress()
    cluster.finish_job()


@pytest.mark.slow
def test_paused_writer_resumes_after_its_replacement_committed(cluster):
    worker, _ = cluster.add_workers(2)
    cluster.submit_job()
    cluster.wait_for_progress([worker])
    worker.pause_processes()
    started = {index for call in worker.read_calls("embed") for index in call.input_indexes}
    cluster.wait_for_worker_count(1)
    cluster.wait_until(lambda: started <= cluster.reader.commit_times_s.keys())
    worker.resume_processes()
    cluster.wait_for_progress([worker])
    cluster.finish_job()


@pytest.mark.slow
def test_paused_writer_resumes_after_the_job_ended(cluster):
    worker, _ = cluster.add_workers(2)
    cluster.submit_job()
    cluster.wait_for_progress([worker])
    writers = cluster.wait_until(lambda: worker.find_executors("write"))
    worker.pause_processes()
    cluster.finish_job()
    worker.resume_processes()
    cluster.wait_until(lambda: not any(map(is_running, writers)))
    cluster.wait_for_worker_count(2)
    cluster.verify_job()


@pytest.mark.slow
def test_worker_ten_times_slower_gets_less_work(cluster):
    slow_worker, fast_worker = cluster.add_workers(2)
    slow_worker.set_row_delay(10 * ROW_DELAY_S)
    cluster.start_job()
    slow_worker.set_row_delay(20 * FINAL_ROW_DELAY_S)
    fast_worker.set_row_delay(2 * FINAL_ROW_DELAY_S)
    status = cluster.verify_job()
    slow_row_count = sum(len(call.input_indexes) for call in slow_worker.read_calls("embed"))
    assert 0 < slow_row_count < status.row_count / 2


@pytest.mark.slow
def test_worker_joins_and_sigterm_commits_the_finished_work_of_another(cluster):
    leaving_worker = cluster.add_worker()
    cluster.start_job()
    joining_worker = cluster.add_worker()
    joining_worker.start_process()
    cluster.wait_for_progress([joining_worker])

    embedded = {i for call in leaving_worker.read_calls("embed") for i in call.input_indexes}
    signal_time_s = read_clock()
    leaving_worker.process.terminate()
    assert leaving_worker.wait_for_exit() == 0
    assert not list((leaving_worker.directory / "scratch").iterdir())
    cluster.finish_job()

    later_calls = [call for call in cluster.read_calls("decode") if call.start_s > signal_time_s]
    assert not embedded & {call.input_indexes[0] for call in later_calls}


@pytest.mark.slow
@pytest.mark.parametrize("group_index", range(3))
def test_sigterm_drains_a_worker_that_runs_some_stages(cluster, group_index):
    groups = [cluster.add_workers(2, stages) for stages in ("fetch,decode", "embed", "write")]
    cluster.start_job()
    worker = groups[group_index][0]
    worker.process.terminate()
    assert worker.wait_for_exit() == 0
    cluster.wait_for_progress()
    cluster.finish_job()


@pytest.mark.slow
def test_sigterm_ends_a_worker_whose_coordinator_is_down(cluster):
    worker, _ = cluster.add_workers(2)
    cluster.start_job()
    cluster.coordinator.kill_processes()
    worker.process.terminate()
    assert worker.wait_for_exit() == 0
    cluster.coordinator.start_process()
    cluster.finish_job()
