"""A store that is slow, throttles, is down or loses replies, and maintenance during a job."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from deltalake import DeltaTable

from headrace.table.maintenance.vacuum import vacuum_table


@pytest.mark.slow
def test_store_is_slow_throttles_and_goes_down(s3_cluster, store_proxy):
    s3_cluster.add_worker()
    s3_cluster.start_job()
    store_proxy.latency_s = 0.3
    s3_cluster.wait_for_progress()
    store_proxy.latency_s, store_proxy.is_throttling = 0, True
    s3_cluster.wait_until(lambda: store_proxy.fault_counts["throttled"] >= 20)
    store_proxy.is_throttling, store_proxy.is_down = False, True
    s3_cluster.wait_until(lambda: store_proxy.fault_counts["dropped"] >= 20)
    store_proxy.is_down = False
    s3_cluster.finish_job()


@pytest.mark.slow
@pytest.mark.timeout(400)
@pytest.mark.parametrize(
    ("fault", "fetch_mode"), [("is_down", "bytes"), ("is_throttling", "bytes"), ("is_down", "file")]
)
def test_store_outage_of_two_minutes_blames_no_input(s3_cluster, store_proxy, fault, fetch_mode):
    s3_cluster.add_workers(2)
    s3_cluster.start_job(fetch_mode=fetch_mode)
    setattr(store_proxy, fault, True)
    time.sleep(120)
    setattr(store_proxy, fault, False)
    s3_cluster.finish_job()


@pytest.mark.slow
def test_job_submitted_during_an_outage_starts_after_it(s3_cluster, store_proxy):
    s3_cluster.add_worker()
    store_proxy.is_down = True
    with ThreadPoolExecutor(1) as pool:
        submission = pool.submit(s3_cluster.submit_job)
        s3_cluster.wait_until(lambda: store_proxy.fault_counts["dropped"])
        time.sleep(40)
        assert not submission.done()
        store_proxy.is_down = False
        submission.result()
    s3_cluster.finish_job()


def test_lost_replies_to_successful_writes_duplicate_nothing(s3_cluster, store_proxy):
    s3_cluster.corrupt_inputs(20)
    s3_cluster.add_worker()
    written_paths = []

    def lose_first_reply(method, path, phase):
        if (method, phase) == ("PUT", "after") and path not in written_paths:
            written_paths.append(path)
            return True
        return False

    store_proxy.on_forward = lose_first_reply
    s3_cluster.start_job()
    s3_cluster.finish_job()
    for directory in ("table/_delta_log/", "table/_data/", "_headrace/", "_errors/_delta_log/"):
        assert any(directory in path for path in written_paths)


@pytest.mark.slow
def test_optimize_vacuum_and_log_cleanup_run_during_the_job(cluster):
    cluster.add_workers(2)
    cluster.start_job()
    DeltaTable(cluster.table_uri).alter.set_table_properties(
        {"delta.logRetentionDuration": "interval 0 seconds"}
    )

    def run_maintenance():
        table = DeltaTable(cluster.table_uri)
        assert table.optimize.compact()["numFilesRemoved"] > 1
        with cluster.reader.lock:
            table.vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
            vacuum_table(cluster.table_uri, retention_hours=0)
            table.create_checkpoint()
            table.cleanup_metadata()

    for _ in range(2):
        cluster.wait_for_progress()
        run_maintenance()
    assert not (cluster.directory / "output/table/_delta_log" / f"{0:020d}.json").exists()
    cluster.coordinator.kill_processes()
    cluster.coordinator.start_process()
    cluster.finish_job()
