"""A stage's own SIGALRM under the allocation gate."""

import mmap
import os
import signal
import subprocess

import pytest

import headrace as hr
from tests.support.measured_cluster import open_dataset

pytestmark = pytest.mark.slow


def run_stage(function, items, directory):
    pipeline = hr.from_items(items).map(function).write_delta(directory / "table")
    with hr.LocalCluster(1, memory="512MiB", cpus=1) as cluster:
        cluster.client.submit(pipeline).wait(120)
    return open_dataset(directory / "table").to_table()["result"].to_pylist()


def test_alarm_interrupts_a_blocking_call(tmp_path):
    def block_until_alarm(row):
        def raise_timeout(*_):
            raise TimeoutError

        with subprocess.Popen(["sleep", "600"], stdout=subprocess.PIPE) as process:
            signal.signal(signal.SIGALRM, raise_timeout)
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.3)
                process.wait() if row["item"] == "wait" else os.read(process.stdout.fileno(), 1)
            except TimeoutError:
                return {"result": "interrupted"}
            finally:
                process.kill()

    assert run_stage(block_until_alarm, ["read", "wait"], tmp_path) == ["interrupted"] * 2


def test_frequent_alarms_fail_no_allocation(tmp_path):
    def count_failed_allocations(row):
        alarms, failure_count = [], 0
        signal.signal(signal.SIGALRM, lambda *_: alarms.append(None))
        signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
        while len(alarms) < 2000:
            try:
                mmap.mmap(-1, 4096, mmap.MAP_PRIVATE).close()
            except OSError:
                failure_count += 1
        signal.setitimer(signal.ITIMER_REAL, 0)
        return {"result": failure_count}

    assert run_stage(count_failed_allocations, [0], tmp_path) == [0]
