"""P1, P2 and P4 for each table of a combined job, on real processes."""

import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

import headrace as hr
from headrace.errors import JobFailedError
from headrace.table.commit.deletion import delete_inputs
from tests.support.fault_cluster import FINAL_ROW_DELAY_S, TIMEOUT_S
from tests.support.fault_stages import Embedder, decode
from tests.support.snapshot_reader import SnapshotReader
from tests.support.standby import add_standby

pytestmark = pytest.mark.slow


def rejects_input(input_index):
    return input_index % 50 == 7


def sum_frame(row):
    if rejects_input(row["input_index"]):
        raise ValueError("only this branch rejects the input")
    return {"checksum": row["frame"].sum()}


class CombinedJob:
    """The cluster's own table has a slow model. The table "sums" shares its decoder."""

    def __init__(self, cluster, cleanup):
        self.cluster = cluster
        cluster.corrupt_inputs(90)
        self.sums_uri = cluster.table_uri.replace("output/table", "output/sums")
        self.row_counts = [
            None if count and rejects_input(index) else count
            for index, count in enumerate(cluster.row_counts)
        ]
        self.reader = cleanup.enter_context(closing(SnapshotReader(self.sums_uri, self.row_counts)))

    def start(self, fetch_mode="bytes"):
        cluster = self.cluster
        cluster.start_nodes()
        frames = cluster.build_source(fetch_mode=fetch_mode).flat_map(decode, timeout_s=20)
        embeddings = frames.map_batches(Embedder, name="embed", resources={"model": 1})
        self.pipeline = hr.combine(
            embeddings.write_delta(cluster.table_uri),
            frames.map(sum_frame).write_delta(self.sums_uri),
        )
        cluster.wait_for_worker_count(len(cluster.workers))
        cluster.job = cluster.client.submit(self.pipeline)
        self.wait_for_progress()

    def wait_for_progress(self):
        self.cluster.wait_for_progress()
        self.reader.raise_violation()

    def finish(self):
        for worker in self.cluster.workers:
            worker.set_row_delay(FINAL_ROW_DELAY_S)
        status = self.cluster.job.wait(TIMEOUT_S, on_log=lambda _: None)
        self.cluster.reader.check_complete()
        self.reader.check_complete()
        for table in status.tables.values():
            outcome_count = table.committed_count + table.error_count + table.skipped_count
            assert (outcome_count, table.remaining_count) == (len(self.row_counts), 0), status
        return status


@pytest.fixture
def create_job():
    with ExitStack() as cleanup:
        yield lambda cluster: CombinedJob(cluster, cleanup)


@pytest.mark.parametrize("fetch_mode", ["bytes", "tar"])
def test_workers_and_the_coordinator_are_killed(cluster, create_job, fetch_mode):
    workers = cluster.add_workers(2)
    job = create_job(cluster)
    job.start(fetch_mode)

    for node in (workers[0], cluster.coordinator, workers[1]):
        node.kill_processes()
        node.start_process()
        job.wait_for_progress()

    job.finish()


def test_each_branch_runs_on_workers_of_its_own(cluster, create_job):
    cluster.add_worker("fetch,decode,write")
    workers = [cluster.add_worker(stages) for stages in ("embed", "sum_frame")]
    job = create_job(cluster)
    job.start()

    for worker in workers:
        worker.kill_processes()
        worker.start_process()
        job.wait_for_progress()

    job.finish()


def test_worker_of_one_branch_is_cut_off_for_good(create_cluster, create_job):
    cluster = create_cluster(input_count=600, is_proxied=True)
    main_worker = cluster.add_worker("fetch,decode,embed,write")
    isolated_worker, _ = cluster.add_workers(2, "sum_frame")
    job = create_job(cluster)
    job.start()

    cluster.block_traffic(main_worker, isolated_worker)
    cluster.block_traffic(isolated_worker, main_worker)

    job.finish()


def test_standby_takes_over_all_tables_from_a_paused_coordinator(cluster, create_job):
    active, standby = add_standby(cluster, cluster.directory / "state")
    job = create_job(cluster)
    job.start()

    active.pause_processes()
    cluster.wait_until(lambda: "took over the job" in standby.read_log())
    job.wait_for_progress()
    active.resume_processes()
    job.wait_for_progress()

    status = job.finish()
    assert not any(table.skipped_count for table in status.tables.values())


def test_cancelled_job_counts_each_table_and_is_resumed(cluster, create_job):
    cluster.add_workers(2)
    job = create_job(cluster)
    job.start()

    cancelled = cluster.job.cancel()
    cluster.job = cluster.client.submit(job.pipeline)

    for uri, table in job.finish().tables.items():
        earlier = cancelled.tables[uri]
        assert table.skipped_count == earlier.committed_count + earlier.error_count
        assert (Path(uri) / "_headrace" / "results" / cancelled.job_id).exists()


def test_deletion_from_one_table_stops_the_job(cluster, create_job):
    cluster.add_workers(2)
    job = create_job(cluster)
    job.start()

    delete_inputs(job.sums_uri, ["unknown"])

    with pytest.raises(JobFailedError, match=r"a newer job has taken over .*/sums"):
        cluster.job.wait(TIMEOUT_S, on_log=lambda _: None)
    cluster.job = cluster.client.submit(job.pipeline)
    job.finish()


@pytest.mark.timeout(300)
@pytest.mark.parametrize("refused_path", ["/sums/", "/sums/_delta_log/"])
def test_store_refuses_one_table_for_a_while(s3_cluster, store_proxy, create_job, refused_path):
    s3_cluster.add_workers(2)
    job = create_job(s3_cluster)
    job.start()

    store_proxy.on_forward = lambda method, path, phase: refused_path in path
    job.wait_for_progress()
    time.sleep(45)
    store_proxy.on_forward = lambda method, path, phase: False

    status = job.finish()
    assert "worker_excluded" not in status.event_counts
    assert status.peak_memory_share <= 1
