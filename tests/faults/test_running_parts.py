"""The finished GOPs of a part that still runs are stored, and a retry decodes only the others."""

import pytest

import headrace as hr
from headrace.media.video import VideoDecoder
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.part_names import list_parts
from tests.support.fault_cluster import FINAL_ROW_DELAY_S, TIMEOUT_S
from tests.support.fault_stages import Embedder, read_clock
from tests.support.media_files import build_noise, encode_video
from tests.support.service_value import ServiceValue
from tests.support.split_stages import GatedDecoder, prepare_for_embedder
from tests.support.table_jobs import read_columns

pytestmark = pytest.mark.slow

# The first part has 120 frames or more, so no part ends below a `frame_limit` of 100.
FRAME_COUNT, GOP_FRAME_COUNT = 1280, 10


def configure_decoder(worker, frame_limit, frame_delay_s):
    ServiceValue(worker.directory / "frame_delay").write_text(str(frame_delay_s))
    ServiceValue(worker.directory / "frame_limit").write_text(str(frame_limit))


def shift_frame_index(row):
    return row | {"frame_index": row["frame_index"] + row["first_index"]}


class TwoTableJob:
    """The first table has a model's output, and the second one the even frames."""

    def __init__(self, cluster, worker_count, frame_limit, frame_delay_s, frame_count=FRAME_COUNT):
        self.cluster = cluster
        self.table_uris = [f"{cluster.table_uri}-{index}" for index in range(2)]
        parameters = f"keyint={GOP_FRAME_COUNT}:min-keyint={GOP_FRAME_COUNT}:scenecut=0"
        attributes = {"options": {"x264-params": parameters, "preset": "veryfast"}}
        path = cluster.directory / "recording"
        path.write_bytes(
            encode_video(build_noise(frame_count, 32, 64), codec_attributes=attributes)
        )
        items = [{"input_id": "long", "uri": str(path), "first_index": 0}]
        if worker_count > 1:  # They are checked with this input, which repeats no stored frame.
            short_path = cluster.directory / "clip"
            short_path.write_bytes(
                encode_video(build_noise(1, 32, 64), codec_attributes=attributes)
            )
            items.insert(
                0, {"input_id": "short", "uri": str(short_path), "first_index": FRAME_COUNT}
            )
        files = hr.from_items(items).fetch(mode="file")
        with path.open("rb") as file:
            frames = VideoDecoder()({"data": file})
            self.checksums = [int(prepare_for_embedder(row)["frame"][0]) for row in frames]
        rows = files.flat_map(GatedDecoder()).map(shift_frame_index).map(prepare_for_embedder)
        embeddings = rows.map_batches(Embedder, name="embed", resources={"model": 1})
        even_rows = rows.filter(lambda row: row["input_index"] % 2 == 0)
        even_rows = even_rows.map(lambda row: {"checksum": int(row["frame"][0])})
        for worker in cluster.add_workers(worker_count):
            worker.command.append("--drain-timeout=600")
            worker.set_row_delay(FINAL_ROW_DELAY_S)
            configure_decoder(worker, frame_limit, frame_delay_s)
        cluster.start_nodes()
        cluster.wait_for_worker_count(worker_count)
        first_uri, second_uri = self.table_uris
        pipeline = hr.combine(embeddings.write_delta(first_uri), even_rows.write_delta(second_uri))
        if worker_count > 1:
            cluster.client.submit(pipeline, limit=1).wait(TIMEOUT_S)
        self.job = cluster.client.submit(pipeline)

    def count_stored_frames(self):
        """Return the number of frames that both tables have stored."""
        counts = []
        for uri in self.table_uris:
            parts = [item.part for item in list_parts(TableStore(uri)) if item.is_complete]
            counts.append(GOP_FRAME_COUNT * sum([part.stop - part.start for part in parts]))
        return min(counts)

    def restart_and_finish(self):
        """Kill all nodes, and return the frames that the model gets afterwards."""
        for node in self.cluster.nodes:
            node.kill_processes()
        start_s = read_clock()
        for worker in self.cluster.workers:
            configure_decoder(worker, FRAME_COUNT, 0)
        self.cluster.start_nodes()
        self.job.wait(TIMEOUT_S)
        for uri, checksums in zip(
            self.table_uris, [self.checksums, self.checksums[::2]], strict=True
        ):
            rows = read_columns(uri, ["input_id", "row_index", "checksum"])
            assert [row[1:] for row in rows if row[0] == "long"] == list(enumerate(checksums))
            assert list_parts(TableStore(uri)) == []
        calls = [call for call in self.cluster.read_calls("embed") if call.start_s > start_s]
        return {index for call in calls for index in call.input_indexes}


@pytest.mark.parametrize(
    ("worker_count", "frame_count"),
    [(1, FRAME_COUNT), (2, FRAME_COUNT), pytest.param(1, 130, id="an input of one part")],
)
def test_retry_skips_the_units_that_a_slow_part_has_finished(cluster, worker_count, frame_count):
    job = TwoTableJob(cluster, worker_count, 99, frame_delay_s=0.2, frame_count=frame_count)

    stored_count = cluster.wait_until(job.count_stored_frames)

    computed_frames = job.restart_and_finish()
    assert min(computed_frames) >= stored_count
    assert computed_frames >= set(range(90, frame_count))


def test_stored_units_of_parts_that_idle_workers_share_have_the_rows_of_one_pass(cluster):
    job = TwoTableJob(cluster, 2, frame_limit=FRAME_COUNT - 1, frame_delay_s=0.04)

    cluster.wait_until(lambda: job.count_stored_frames() >= FRAME_COUNT - 130)

    assert FRAME_COUNT - 1 in job.restart_and_finish()


def test_drain_stores_each_unit_of_a_running_part(cluster):
    job = TwoTableJob(cluster, 1, frame_limit=9, frame_delay_s=0.1)
    [worker] = cluster.workers
    cluster.wait_until(lambda: cluster.read_calls("embed"))

    worker.process.terminate()
    cluster.wait_until(lambda: cluster.get_worker_status(worker).is_draining)
    configure_decoder(worker, frame_limit=49, frame_delay_s=0.1)
    cluster.wait_until(lambda: job.count_stored_frames() == 40)

    assert job.restart_and_finish() == set(range(40, FRAME_COUNT))
