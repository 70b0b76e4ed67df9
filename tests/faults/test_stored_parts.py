"""A long input whose workers or coordinator are lost. A retry computes only the missing parts."""

import numpy as np
import pytest

import headrace as hr
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.writing.part_names import list_parts
from tests.support.fault_cluster import FINAL_ROW_DELAY_S, ROW_DELAY_S, TIMEOUT_S
from tests.support.fault_stages import Embedder, read_clock
from tests.support.media_files import build_noise, encode_audio, encode_video
from tests.support.split_stages import count_up, prepare_for_embedder, split_range
from tests.support.table_jobs import read_columns, read_rows

pytestmark = pytest.mark.slow

# Over a minute of the model's time.
ROW_COUNT = 4000
VIDEO_ENCODINGS = {
    "video": ("mp4", ""),
    "large video with the default fetch": ("mp4", ""),
    "video without an index": ("mpegts", ""),
    "video whose parts fail their check": ("mp4", "intra-refresh=1"),
}


def build_source(kind, directory, earlier_items=()):
    (path := directory / "recording").touch()
    if kind == "split":
        items = [{"input_id": "long", "uri": str(path), "start": 0, "stop": ROW_COUNT}]
        return hr.from_items([*earlier_items, *items]).flat_map(count_up, split=split_range)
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
        if "default fetch" in kind:
            data += (size_bytes := 33 << 20).to_bytes(4, "big") + b"free" + bytes(size_bytes - 8)
        path.write_bytes(data)
    source = hr.from_items([{"input_id": "long", "uri": str(path)}])
    source = source.fetch() if "default fetch" in kind else source.fetch(mode="file")
    return source.decode_audio(window_s=0.1) if kind == "audio" else source.decode_video()


class LongJob:
    def __init__(self, cluster, kind="split", worker_count=1):
        self.cluster = cluster
        self.table_uri = f"{cluster.table_uri}-long"
        self.store = TableStore(self.table_uri)
        # Several workers are checked with this input, so that no check repeats a stored row.
        short_item = {
            "input_id": "short",
            "uri": "short",
            "start": ROW_COUNT,
            "stop": ROW_COUNT + 1,
        }
        earlier_items = [short_item] * (worker_count > 1)
        source = build_source(kind, cluster.directory).map(prepare_for_embedder)
        self.expected_checksums = [int(row["frame"][0]) for row in source.take(2 * ROW_COUNT)]
        if earlier_items:
            source = build_source(kind, cluster.directory, earlier_items).map(prepare_for_embedder)
        self.pipeline = source.map_batches(Embedder, name="embed", resources={"model": 1})
        cluster.add_workers(worker_count)
        cluster.start_nodes()
        cluster.wait_for_worker_count(worker_count)
        if earlier_items:
            pipeline = self.pipeline.write_delta(self.table_uri)
            cluster.client.submit(pipeline, limit=1).wait(TIMEOUT_S)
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
        rows = read_columns(self.table_uri, ["input_id", "row_index", "checksum"])
        rows = [row[1:] for row in rows if row[0] != "short"]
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
    rows_per_unit = 10 if kind in ("split", "video") or "default fetch" in kind else 1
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


def select_range(row):
    return {"start": 0, "stop": int(row["stop"])}


class WatchingLongJob(LongJob):
    """Its split rows do not show the version of their input."""

    def __init__(self, cluster):
        self.cluster, self.table_uri = cluster, f"{cluster.table_uri}-long"
        self.store = TableStore(self.table_uri)
        self.manifest_path = cluster.directory / "watched.csv"
        self.write_manifest(f"long,{ROW_COUNT},1")
        source = hr.read_manifest(self.manifest_path, id_column="id", version_column="version")
        rows = source.map(select_range).flat_map(count_up, split=split_range)
        pipeline = rows.map(prepare_for_embedder).map_batches(
            Embedder, name="embed", resources={"model": 1}
        )
        cluster.add_workers(1)
        cluster.start_nodes()
        self.job = cluster.client.submit(pipeline.write_delta(self.table_uri), watch_s=1)

    def write_manifest(self, *lines):
        self.manifest_path.write_text("\n".join(["id,stop,version", *lines]))


@pytest.mark.parametrize("version", [1, 2])
def test_new_run_uses_the_parts_of_an_input_that_has_the_same_version(cluster, version):
    job = WatchingLongJob(cluster)
    indexes = list_row_indexes(job.wait_for_parts())
    for node in cluster.nodes:
        node.kill_processes()
    job.write_manifest("empty,0,1", f"long,{ROW_COUNT},{version}")
    start_s = read_clock()
    cluster.workers[0].set_row_delay(FINAL_ROW_DELAY_S)

    cluster.start_nodes()
    cluster.wait_until(lambda: job.job.get_status().committed_count == 2 and not job.list_parts())

    rows = read_columns(job.table_uri, ["row_index", "checksum"])
    assert rows == [(index, 7 * index) for index in range(ROW_COUNT)]
    assert job.list_computed_rows(start_s) & indexes == (indexes if version == 2 else set())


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


def start_replay(job, stage=None):
    """Finish `job`, and submit another one that has one short input besides."""
    job.finish_job()
    job.cluster.workers[0].set_row_delay(ROW_DELAY_S)
    uri = str(job.cluster.directory / "recording")
    items = [
        {"input_id": input_id, "uri": uri, "start": start, "stop": stop}
        for input_id, start, stop in [("long", 0, ROW_COUNT), ("short", -1, 0)]
    ]
    rows = hr.from_items(items).flat_map(stage or count_up, split=split_range)
    rows = rows.map(prepare_for_embedder)
    rows = rows.map_batches(Embedder, name="embed", resources={"model": 1})
    on_change = "replay" if stage else "error"
    job.job = job.cluster.client.submit(rows.write_delta(job.table_uri, on_change=on_change))


@pytest.mark.parametrize("restarts_coordinator", [False, True])
def test_replay_after_a_killed_worker_skips_its_stored_parts(cluster, restarts_coordinator):
    start_replay(job := LongJob(cluster))
    # The check of a new worker computes the first rows again, until its writer has some of them.
    while not (stored_rows := list_row_indexes(job.wait_for_parts()) - set(range(600))):
        pass

    for node in cluster.nodes if restarts_coordinator else cluster.workers:
        node.kill_processes()
    start_s = read_clock()
    cluster.start_nodes()
    cluster.wait_until(lambda: max(job.list_computed_rows(start_s), default=0) > max(stored_rows))
    cluster.workers[0].set_row_delay(FINAL_ROW_DELAY_S)
    status = job.job.wait(TIMEOUT_S)

    assert (status.committed_count, len(read_rows(job.table_uri))) == (1, ROW_COUNT + 1)
    computed_rows = job.list_computed_rows(start_s)
    assert stored_rows and computed_rows.isdisjoint(stored_rows) and ROW_COUNT - 1 in computed_rows
    assert list_parts(job.store) == []


def test_replay_from_stored_parts_finds_a_missing_last_row(cluster):
    def omit_last_row(row):
        return (item for item in count_up(row) if item["index"] != ROW_COUNT - 1)

    start_replay(job := LongJob(cluster), omit_last_row)
    job.wait_for_parts()

    cluster.workers[0].kill_processes()
    cluster.workers[0].set_row_delay(FINAL_ROW_DELAY_S)
    cluster.start_nodes()

    with pytest.raises(hr.JobFailedError, match=f"has {ROW_COUNT - 1} rows, not {ROW_COUNT}"):
        job.job.wait(TIMEOUT_S)
    assert len(read_rows(job.table_uri)) == ROW_COUNT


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
