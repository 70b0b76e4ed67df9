"""A long input whose workers or coordinator are lost. A retry computes only the missing parts."""

import numpy as np
import pytest

import headrace as hr
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.writing.part_names import list_parts
from tests.support.fault_cluster import FINAL_ROW_DELAY_S, TIMEOUT_S
from tests.support.fault_stages import Embedder, read_clock
from tests.support.media_files import build_noise, encode_audio, encode_video
from tests.support.split_stages import count_up, prepare_for_embedder, split_range
from tests.support.table_jobs import read_columns, read_rows

pytestmark = pytest.mark.slow

# Over a minute of the model's time.
ROW_COUNT = 4000
VIDEO_ENCODINGS = {
    "video": ("mp4", ""),
    "video without an index": ("mpegts", ""),
    "video whose parts fail their check": ("mp4", "intra-refresh=1"),
}


def build_source(kind, directory):
    (path := directory / "recording").touch()
    if kind == "split":
        items = [{"input_id": "long", "uri": str(path), "start": 0, "stop": ROW_COUNT}]
        return hr.from_items(items).flat_map(count_up, split=split_range)
    if kind == "audio":
        noise = np.random.default_rng(0).uniform(-0.5, 0.5, (1, ROW_COUNT * 2205))
        path.write_bytes(encode_audio(noise.astype(np.float32), 22050, "adts", "aac"))
    else:
        container_format, parameters = VIDEO_ENCODINGS[kind]
        options = {"x264-params": f"keyint=10:scenecut=0:bframes=0:{parameters}"}
        data = encode_video(
            build_noise(ROW_COUNT, 32, 64),
            container_format=container_format,
            codec_attributes={"options": options | {"preset": "ultrafast"}},
        )
        path.write_bytes(data)
    source = hr.from_items([{"input_id": "long", "uri": str(path)}]).fetch(mode="file")
    return source.decode_audio(window_s=0.1) if kind == "audio" else source.decode_video()


class LongJob:
    def __init__(self, cluster, kind="split", worker_count=1):
        self.cluster = cluster
        self.table_uri = f"{cluster.table_uri}-long"
        self.store = TableStore(self.table_uri)
        source = build_source(kind, cluster.directory).map(prepare_for_embedder)
        self.expected_checksums = [int(row["frame"][0]) for row in source.take(2 * ROW_COUNT)]
        self.pipeline = source.map_batches(Embedder, name="embed", resources={"model": 1})
        cluster.add_workers(worker_count)
        cluster.start_nodes()
        cluster.wait_for_worker_count(worker_count)
        self.job = cluster.client.submit(self.pipeline.write_delta(self.table_uri))

    def list_parts(self):
        return [item for item in list_parts(self.store) if item.is_complete]

    def wait_for_parts(self):
        """Return new parts once a later one exists, so that the coordinator knows of them."""
        old_count = len(self.list_parts())
        parts = self.cluster.wait_until(lambda: len(p := self.list_parts()) > old_count and p)
        newest_s = max(self.store.stat(item.path).modified_s for item in parts)
        self.cluster.wait_until(
            lambda: any(
                self.store.stat(i.path).modified_s > newest_s + 2 for i in self.list_parts()
            )
        )
        return parts

    def finish_job(self):
        """Start the nodes that are down, and return the rows that the model gets from now on."""
        start_s = read_clock()
        for worker in self.cluster.workers:
            worker.set_row_delay(FINAL_ROW_DELAY_S)
        self.cluster.start_nodes()
        status = self.job.wait(TIMEOUT_S)
        assert (status.committed_count, status.error_count) == (1, 0)
        rows = read_columns(self.table_uri, ["row_index", "checksum"])
        assert rows == list(enumerate(self.expected_checksums))
        assert list_parts(self.store) == []
        return self.list_computed_rows(start_s)

    def list_computed_rows(self, start_s):
        calls = self.cluster.read_calls("embed")
        return {index for call in calls if call.start_s > start_s for index in call.input_indexes}


def list_row_indexes(parts, rows_per_unit=10):
    ranges = (
        range(item.part.start * rows_per_unit, item.part.stop * rows_per_unit) for item in parts
    )
    return {index for indexes in ranges for index in indexes}


@pytest.mark.parametrize("kind", ["split", "audio", *VIDEO_ENCODINGS])
def test_retry_after_a_killed_worker_skips_the_stored_parts(cluster, kind):
    rows_per_unit = 10 if kind in ("split", "video") else 1
    job = LongJob(cluster, kind)
    parts = job.wait_for_parts()
    assert read_rows(job.table_uri) == []

    cluster.workers[0].kill_processes()

    assert job.finish_job().isdisjoint(list_row_indexes(parts, rows_per_unit))


def test_parts_of_several_attempts_on_s3_survive_the_loss_of_each_worker(s3_cluster):
    job = LongJob(s3_cluster, worker_count=2)
    stored_rows = {}
    for worker in s3_cluster.workers:
        indexes = list_row_indexes(job.wait_for_parts())
        stored_rows[read_clock()] = indexes
        worker.kill_processes()
        worker.start_process()

    job.finish_job()

    for time_s, indexes in stored_rows.items():
        assert job.list_computed_rows(time_s).isdisjoint(indexes)


@pytest.mark.parametrize("weights", ["", "other"])
def test_restarted_cluster_uses_parts_only_with_the_same_weights(cluster, weights):
    job = LongJob(cluster)
    parts = job.wait_for_parts()

    for node in cluster.nodes:
        node.kill_processes()
    cluster.workers[0].write_file("weights", weights)
    indexes = list_row_indexes(parts)

    assert job.finish_job() & indexes == (indexes if weights else set())


def test_parts_of_a_local_file_that_was_overwritten_are_not_used(cluster):
    job = LongJob(cluster)
    parts = job.wait_for_parts()

    cluster.workers[0].kill_processes()
    (cluster.directory / "recording").write_text("another version")

    assert job.finish_job() >= list_row_indexes(parts)


def test_missing_and_damaged_parts_are_computed_again(cluster):
    job = LongJob(cluster)
    job.wait_for_parts()
    missing, damaged, *intact = job.wait_for_parts()

    cluster.workers[0].kill_processes()
    job.store.delete([missing.path])
    data = bytearray(job.store.read(damaged.path))
    data[len(data) // 3] ^= 1
    job.store.put(damaged.path, bytes(data))
    computed_rows = job.finish_job()

    assert computed_rows >= list_row_indexes([missing, damaged])
    assert intact and computed_rows.isdisjoint(list_row_indexes(intact))


def test_deletion_stops_a_job_that_only_stores_parts(cluster):
    job = LongJob(cluster)
    job.wait_for_parts()

    hr.delete_inputs(job.table_uri, ["long"])

    with pytest.raises(hr.JobFailedError):
        job.job.wait(TIMEOUT_S)
    assert len(job.list_computed_rows(0)) < ROW_COUNT
    cluster.workers[0].kill_processes()
    vacuum_table(job.table_uri)
    assert list_parts(job.store) == []


@pytest.mark.parametrize("operation", ["vacuum", "delete"])
def test_parts_of_a_cancelled_job_are_removed(cluster, operation):
    job = LongJob(cluster)
    parts = job.wait_for_parts()
    vacuum_table(job.table_uri, retention_hours=0)
    assert set(parts) <= set(job.list_parts())

    job.job.cancel()
    cluster.wait_until(lambda: job.job.get_status().has_ended)
    cluster.workers[0].kill_processes()
    if operation == "vacuum":
        vacuum_table(job.table_uri)
    else:
        assert hr.delete_inputs(job.table_uri, ["other"]) == 0
        assert set(parts) <= set(job.list_parts())
        assert hr.delete_inputs(job.table_uri, ["long"]) == 0

    assert list_parts(job.store) == []
