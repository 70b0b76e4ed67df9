"""`max_concurrency` holds across a pause of a worker, and calls go on across a takeover."""

import asyncio
import os
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

import headrace as hr
from tests.support.standby import add_standby

MAX_CONCURRENCY = 60
CALL_S = 0.2


def start_limited_job(cluster):
    """Return a function that reads the start times of all calls so far."""
    log_path = cluster.directory / "start_times"
    log_path.touch()

    async def call_service(row):
        start_s = time.monotonic()
        with log_path.open("a") as log:
            log.write(f"{start_s}\n")
        while (remaining_s := start_s + CALL_S - time.monotonic()) > 0:
            await asyncio.sleep(remaining_s)
        with (log_path.parent / "intervals").open("a") as log:
            log.write(f"{start_s} {time.monotonic()}\n")
        return row

    def read_start_times():
        return np.sort([float(line) for line in log_path.read_text().split()])

    cluster.start_nodes()
    cluster.wait_for_worker_count(len(cluster.workers))
    source = hr.from_items(range(100_000))
    pipeline = source.map(call_service, max_concurrency=MAX_CONCURRENCY, timeout_s=2)
    cluster.job = cluster.client.submit(pipeline.write_delta(cluster.directory / "limited"))
    cluster.wait_until(lambda: len(read_start_times()) > 20 * MAX_CONCURRENCY)
    return read_start_times


@pytest.mark.slow
def test_worker_that_resumes_makes_no_call_with_a_share_that_it_has_lost(cluster):
    paused_worker, _ = cluster.add_workers(2)
    read_start_times = start_limited_job(cluster)

    paused_worker.pause_processes()
    time.sleep(30)
    resume_s = time.monotonic()
    paused_worker.resume_processes()
    time.sleep(5)

    times_s = read_start_times()
    call_counts = np.arange(1, len(times_s) + 1) - np.searchsorted(times_s, times_s - 0.9 * CALL_S)
    assert call_counts[times_s > resume_s - 2].max() <= MAX_CONCURRENCY
    # Start times alone show all calls only while their phases are aligned.
    lines = (cluster.directory / "intervals").read_text().splitlines()[:-1]
    starts_s, ends_s = np.loadtxt(lines).T
    is_recent = starts_s > resume_s - 5
    starts_s, ends_s = np.sort(starts_s[is_recent]), np.sort(ends_s[is_recent])
    running_counts = np.arange(1, len(starts_s) + 1) - np.searchsorted(ends_s, starts_s, "right")
    assert running_counts.max() == MAX_CONCURRENCY


@pytest.mark.slow
def test_calls_go_on_while_a_standby_takes_over(cluster):
    active, standby = add_standby(cluster, cluster.directory / "state")
    read_start_times = start_limited_job(cluster)

    active.kill_processes()
    time.sleep(20)

    assert "took over the job" in standby.read_log()
    assert np.diff([*read_start_times(), time.monotonic()]).max() < 3


@pytest.mark.slow
def test_partitioned_worker_ends_its_calls_before_their_share_is_reused(create_cluster):
    cluster = create_cluster(is_proxied=True)
    partitioned_worker, _ = cluster.add_workers(2)
    log_path = cluster.directory / "process_ids"
    log_path.touch()

    async def call_service(row):
        with log_path.open("a") as log:
            log.write(f"{os.getpid()}\n")
        await asyncio.Event().wait()

    def list_calls():
        """Return for each call so far whether its process still exists."""
        return [psutil.pid_exists(int(line)) for line in log_path.read_text().split()]

    cluster.start_nodes()
    cluster.wait_for_worker_count(2)
    pipeline = hr.from_items(range(500)).map(call_service, max_concurrency=10, timeout_s=600)
    cluster.client.submit(pipeline.write_delta(cluster.directory / "limited"))
    cluster.wait_until(lambda: len(list_calls()) == 10)

    cluster.block_traffic(partitioned_worker, cluster.coordinator)
    cluster.block_traffic(cluster.coordinator, partitioned_worker)
    cluster.wait_until(lambda: len(list_calls()) == 15)

    assert sum(list_calls()) == 10


@pytest.mark.slow
def test_draining_the_only_host_of_an_ordered_stage_is_no_partition(cluster):
    workers = cluster.add_workers(3)
    done_path = cluster.directory / "done"

    def count_rows(rows):
        Path("is_host").touch()
        time.sleep(0 if done_path.exists() else 0.05)
        yield {"row_count": sum(1 for _ in rows)}

    def list_hosts():
        return [worker for worker in workers if (worker.directory / "is_host").exists()]

    cluster.start_nodes()
    cluster.wait_for_worker_count(3)
    rows = hr.from_items(range(900)).flat_map(lambda row: [row] * 3).map_batches(lambda rows: rows)
    pipeline = rows.flat_map_groups(count_rows, max_concurrency=1)
    job = cluster.client.submit(pipeline.write_delta(cluster.directory / "limited"))
    [host] = cluster.wait_until(list_hosts)

    host.process.terminate()
    assert host.wait_for_exit() == 0
    done_path.touch()

    status = job.wait(90)
    assert (status.committed_count, status.event_counts["worker_drained"]) == (900, 1)
    assert "partition" not in status.event_counts
