"""Workers and coordinators that are lost while the workers index remote shards."""

import pytest

import headrace as hr
from headrace.storage.store import open_store
from headrace.units import KIB
from tests.support.fault_stages import Embedder, decode
from tests.support.shards import build_shard
from tests.support.standby import add_standby

pytestmark = pytest.mark.slow

SHARD_COUNT = 6


def start_shard_job(cluster, s3_uri):
    """The shards have several ranges each, and together exceed the windows of two workers."""
    for shard_index in range(SHARD_COUNT):
        members = {}
        for index in range(shard_index, len(cluster.row_counts), SHARD_COUNT):
            members[f"{index}.data"] = str(cluster.row_counts[index]).encode()
            members[f"{index}.padding"] = bytes(cluster.random.randrange(600 * KIB))
        open_store(s3_uri).put(f"inputs/{shard_index}.tar", build_shard(members))
    cluster.start_nodes()
    cluster.wait_for_worker_count(len(cluster.workers))
    rows = hr.read_webdataset(f"{s3_uri}/inputs/*.tar").flat_map(decode)
    pipeline = rows.map_batches(Embedder, name="embed", resources={"model": 1})
    cluster.job = cluster.client.submit(pipeline.write_delta(cluster.table_uri))
    cluster.wait_until(lambda: cluster.read_calls("embed"))
    assert cluster.job.get_status().input_count < len(cluster.row_counts)


def test_workers_and_their_writers_are_lost_during_their_scans(s3_cluster, s3_uri):
    s3_cluster.corrupt_inputs(50)
    killed, paused, _ = s3_cluster.add_workers(3)
    start_shard_job(s3_cluster, s3_uri)
    killed.kill_processes()
    for process in paused.find_executors("write"):
        process.kill()
    s3_cluster.wait_for_progress()
    paused.pause_processes()
    killed.start_process()
    s3_cluster.wait_for_progress([killed])
    paused.resume_processes()

    s3_cluster.finish_job()


def test_takeovers_rebuild_the_progress_by_id(s3_cluster, s3_uri):
    s3_cluster.corrupt_inputs(50)
    first, second = add_standby(s3_cluster, s3_cluster.directory / "state")
    start_shard_job(s3_cluster, s3_uri)
    first.kill_processes()
    s3_cluster.wait_until(lambda: "took over the job" in second.read_log())
    first.start_process()
    s3_cluster.wait_for_progress()
    second.kill_processes()
    s3_cluster.wait_until(lambda: "took over the job" in first.read_log())

    status = s3_cluster.finish_job()
    assert (status.skipped_count, status.input_count) == (0, len(s3_cluster.row_counts))
