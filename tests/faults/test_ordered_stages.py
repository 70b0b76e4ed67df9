"""Ordered and async stages before and after a model whose slots are on several workers."""

import asyncio
import dataclasses
import os
import signal
import time

import pytest

from tests.support.fault_node import send_signal
from tests.support.fault_stages import FRAME_LENGTH, Embedder, read_clock

WINDOW_SIZE = 3
MAX_CONCURRENCY = 6


def split_window(window):
    """Yield the frames again, with a wrong value if the window is not where it belongs."""
    for offset, frame in enumerate(window["frame"]):
        error = frame[0] % 1000 % WINDOW_SIZE - offset
        yield {"input_index": window["input_index"][offset], "frame": frame + error}


class ServiceCaller:
    """It opens its log once, because each open waits for the supervisor."""

    def __init__(self, log_path):
        self._log_fd = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    async def __call__(self, row):
        start_s = read_clock()
        await asyncio.sleep(0.002)
        os.write(self._log_fd, f"{start_s} {read_clock()}\n".encode())
        return row


def number_rows(rows):
    """Yield the rows again, with a wrong value if the group lacks an earlier row."""
    for index, row in enumerate(rows):
        yield {"checksum": row["checksum"] + row["checksum"] // FRAME_LENGTH % 1000 - index}


def start_job(cluster):
    decoded = cluster.build_pipeline()
    decoded = dataclasses.replace(decoded, stages=decoded.stages[:2], table_uri=None)
    log_path = cluster.directory / "service.log"
    cluster.pipeline = (
        decoded.window(WINDOW_SIZE)
        .flat_map(split_window)
        .map_batches(Embedder, name="embed", resources={"model": 1})
        .map(
            ServiceCaller,
            name="call_service",
            fn_constructor_args=(log_path,),
            max_concurrency=MAX_CONCURRENCY,
        )
        .flat_map_groups(number_rows)
        .write_delta(cluster.table_uri)
    )
    cluster.start_nodes()
    cluster.wait_for_worker_count(len(cluster.workers))
    cluster.job = cluster.client.submit(cluster.pipeline)
    cluster.wait_for_progress()


def finish_job(cluster):
    cluster.finish_job()
    lines = (cluster.directory / "service.log").read_text().splitlines()
    events = sorted((float(t), 1 - 2 * i) for line in lines for i, t in enumerate(line.split()))
    call_count = 0
    for _, change in events:
        call_count += change
        assert call_count <= MAX_CONCURRENCY


def kill_random_executor(cluster):
    worker = cluster.random.choice(cluster.workers)
    executors = [p for child in worker.process.children() for p in child.children()]
    send_signal(cluster.random.sample(executors, min(1, len(executors))), signal.SIGKILL)


@pytest.mark.slow
def test_rows_stay_whole_and_ordered_when_a_worker_and_executors_are_killed(create_cluster):
    cluster = create_cluster(input_count=300)
    workers = cluster.add_workers(3)
    start_job(cluster)
    for _ in range(6):
        kill_random_executor(cluster)
        time.sleep(0.2)
    workers[0].kill_processes()
    cluster.wait_for_progress()
    finish_job(cluster)


@pytest.mark.slow
def test_rows_stay_whole_and_ordered_under_random_faults(create_cluster):
    cluster = create_cluster(input_count=3000)
    cluster.add_workers(2, stages="fetch,decode,window,split_window,number_rows,write")
    cluster.add_workers(3, stages="embed,call_service")
    start_job(cluster)
    for _ in range(8):
        for _ in range(5):
            kill_random_executor(cluster)
            time.sleep(cluster.random.uniform(0, 0.4))
        worker = cluster.random.choice(cluster.workers)
        if cluster.random.random() < 0.5:
            worker.kill_processes()
            worker.start_process()
        else:
            worker.pause_processes()
            time.sleep(cluster.random.uniform(0.5, 3))
            worker.resume_processes()
        cluster.wait_for_progress()
    finish_job(cluster)
