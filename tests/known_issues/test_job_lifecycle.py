"""An open bug of drains."""

import os
import signal
import time
from contextlib import closing

import pytest

import headrace as hr
from headrace.table.maintenance.compaction import compact_table
from tests.support.fault_cluster import TIMEOUT_S, FaultCluster
from tests.support.fault_node import send_signal


@pytest.mark.slow
@pytest.mark.xfail(reason="only processes remember held replacements", strict=False)
def test_replacements_survive_a_slow_rewrite_a_drain_and_a_restart(tmp_path):
    def submit_job(version):
        def copy_row(row):
            time.sleep(0.5 * row["version"])
            return {"padding": os.urandom(100_000)}

        rows = hr.from_items([{"input_id": str(key), "version": version} for key in range(300)])
        return cluster.client.submit(rows.map(copy_row).write_delta(tmp_path / "t"))

    with closing(FaultCluster(tmp_path)) as cluster:
        worker = cluster.add_worker()
        cluster.start_nodes()
        submit_job(0).wait(TIMEOUT_S)
        compact_table(tmp_path / "t")
        job = submit_job(1)
        held_count = cluster.wait_until(lambda: job.get_status().held_count)
        send_signal(worker.find_executors("write"), signal.SIGSTOP)
        worker.process.terminate()
        deadline_s, writers = time.monotonic() + TIMEOUT_S, set()
        # The supervisor replaces a writer that has been stopped for 10 s.
        while worker.process.poll() is None and time.monotonic() < deadline_s:
            writers.update(worker.find_executors("write"))
            send_signal(writers, signal.SIGSTOP)
            time.sleep(0.01)
        send_signal(writers, signal.SIGKILL)
        worker.wait_for_exit()

        cluster.coordinator.kill_processes()
        cluster.coordinator.start_process()
        cluster.add_worker("write").start_process()

        cluster.wait_until(lambda: job.get_status().committed_count >= held_count, timeout_s=8)
