"""`read_results`, `store_files`, `drop_similar_frames` and `schema=`, each against a baseline.

Usage: python -m benchmarks.derived_outputs [CASE ...]

Each case alternates its sides three times, checks their results and prints the seconds. The S3
cases need `minio` on PATH, and those with a model need torch.
"""

import contextlib
import hashlib
import pickle
import sys
import tempfile
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import av
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from pyroaring import BitMap

import headrace as hr
from benchmarks.harness.network import Link
from benchmarks.harness.object_store import route_store_through, start_object_store
from benchmarks.video.dataset import encode_video
from benchmarks.video.models import ResNet18
from headrace.batch.columns import count_rows
from headrace.executor.stages import construct_stage
from headrace.media.similarity import SimilarFrameFilter
from headrace.media.video import VideoDecoder
from headrace.sources.manifest import open_manifest
from headrace.storage.store import open_store

_DIMENSION = 384
_THRESHOLD = 0.005
_CLIP_FRAME_COUNT, _SHOT_FRAME_COUNT = 120, 30


def compare_sides(label: str, expected_count: int | None, **sides: Callable[[], int]) -> None:
    times_s: dict[str, list[float]] = {name: [] for name in sides}
    for name, run_side in 3 * list(sides.items()):
        start_s = time.monotonic()
        count = run_side()
        times_s[name].append(round(time.monotonic() - start_s, 3))
        assert expected_count in (None, count), f"{name}: {count} rows, not {expected_count}"
    print(label, {name: sorted(values) for name, values in times_s.items()}, flush=True)


def run_job(client: hr.Client, rows: hr.Pipeline, schema: pa.Schema | None = None) -> int:
    with tempfile.TemporaryDirectory() as table_uri:
        status = client.submit(rows.write_delta(table_uri, schema=schema)).wait()
    assert not status.error_count, status.recent_errors
    return status.row_count


def time_reading(input_count: int, row_count: int, client: hr.Client, directory: Path) -> None:
    def embed_rows(batch: dict) -> dict:
        shape = (len(batch["item"]), _DIMENSION)
        return {"embedding": np.random.default_rng().random(shape, np.float32)}

    def scan_files() -> int:
        files = map(pq.ParquetFile, DeltaTable(directory).file_uris())
        return sum(
            len(file.read_row_group(index, ["input_id", "embedding"], use_threads=False))
            for file in files
            for index in range(file.num_row_groups)
        )

    def run_stage() -> int:
        return sum(count_rows(record) for row in references for record in reader(row))

    def list_inputs() -> int:
        with contextlib.closing(open_manifest(spec.source, directory)) as manifest:
            records = manifest.read_inputs(BitMap(range(manifest.input_count)))
        references[:] = [pickle.loads(record.row) for record in records]
        return sum(row["row_count"] for row in references)

    rows = hr.from_items(range(input_count)).flat_map(lambda row: [row] * row_count)
    client.submit(rows.map_batches(embed_rows).write_delta(directory)).wait()
    results = hr.read_results(directory, ["embedding"])
    spec, references = results.write_delta("unused").build_job_spec(), []
    reader = construct_stage(spec.stages[0])
    labels = results.map_batches(lambda batch: {"label": batch["embedding"].argmax(axis=1)})
    compare_sides(
        f"{input_count} inputs of {row_count} rows",
        input_count * row_count,
        scan_on_one_core=scan_files,
        listing=list_inputs,
        stage_on_one_core=run_stage,
        classifier_job=partial(run_job, client, labels),
    )


def time_storing(
    file_count: int, size_bytes: int, link: Link | None, client: hr.Client, directory: Path
) -> None:
    """Without `link`, the files go to a local directory."""

    def build_content(index: int) -> bytes:
        return index.to_bytes(8) * (size_bytes // 8)

    def upload_files() -> int:
        store = open_store(f"{root_uri}/{time.time_ns()}")

        def upload_file(index: int) -> None:
            store.put(hashlib.sha256(data := build_content(index)).hexdigest(), data)

        with ThreadPoolExecutor(64) as pool:
            return len(list(pool.map(upload_file, range(file_count))))

    def generate_files(row: dict) -> Iterator[dict]:
        return ({"file": build_content(row["item"] + offset)} for offset in range(10))

    rows = hr.from_items(range(0, file_count, 10)).flat_map(generate_files)
    with contextlib.ExitStack() as cleanup:
        root_uri = str(directory)
        if link:
            root_uri = cleanup.enter_context(start_object_store(directory))
            cleanup.enter_context(route_store_through(link))
            client = cleanup.enter_context(hr.LocalCluster(memory="4GiB")).client
        compare_sides(
            f"{file_count} files of {size_bytes} bytes to {link or 'a directory'}",
            file_count,
            thread_pool=upload_files,
            job=lambda: run_job(client, rows.store_files("file", f"{root_uri}/{time.time_ns()}")),
        )


def hold_frames(source_path: Path, path: Path, rng: np.random.Generator) -> None:
    """Encode a video of static shots with sensor noise, from some frames of a moving one."""
    with av.open(source_path) as source, av.open(path, "w") as container:
        stream = container.add_stream("libx264", rate=30, options={"preset": "veryfast"})
        stream.cctx.height, stream.cctx.width, stream.cctx.bit_rate = 720, 1280, 3_000_000
        for frame in list(source.decode(video=0))[::_SHOT_FRAME_COUNT]:
            for planes in [frame.to_ndarray()] * _SHOT_FRAME_COUNT:
                noisy_planes = planes + rng.integers(0, 4, planes.shape, np.uint8)
                container.mux(stream.encode(av.VideoFrame.from_ndarray(noisy_planes, "yuv420p")))
        container.mux(stream.encode())


def measure_filter_cost(path: Path, size: tuple[int, int] | None) -> str:
    decode_s = 0.0

    def decode_frames() -> Iterator[dict]:
        nonlocal decode_s
        step_start_s, recent_rows = time.thread_time(), deque(maxlen=4)
        for row in VideoDecoder(size=size)({"data": path.read_bytes()}):
            recent_rows.append(row)  # Freeing a frame is a cost of decoding, not of the filter.
            decode_s += time.thread_time() - step_start_s
            yield row
            step_start_s = time.thread_time()
        decode_s += time.thread_time() - step_start_s

    start_s = time.thread_time()
    kept_count = sum(1 for _ in SimilarFrameFilter(_THRESHOLD)(decode_frames()))
    return f"keeps {kept_count} for {(time.thread_time() - start_s) / decode_s - 1:.1%} of decoding"


class Embedder(ResNet18):
    def __call__(self, batch: dict) -> dict:
        return {"embedding": super().__call__(batch["frame"])}


def time_dropping(clip_count: int, client: hr.Client, directory: Path) -> None:
    rng = np.random.default_rng()
    encode_video(moving_path := directory / "moving.mp4", _CLIP_FRAME_COUNT, rng)
    hold_frames(moving_path, static_path := directory / "static.mp4", rng)
    for path in (static_path, moving_path):
        for size in ((224, 224), None):
            print(path.stem, size, [measure_filter_cost(path, size) for _ in range(3)])
        clips = hr.from_items({"input_id": i, "uri": str(path)} for i in range(clip_count))
        frames = clips.fetch().decode_video(size=(224, 224))
        compare_sides(
            f"{clip_count} {path.stem} clips",
            None,
            all_frames=partial(run_job, client, frames.map_batches(Embedder)),
            filtered=partial(
                run_job, client, frames.drop_similar_frames(_THRESHOLD).map_batches(Embedder)
            ),
        )


def time_declaration(client: hr.Client, directory: Path) -> None:
    def generate_rows(row: dict) -> Iterator[dict]:
        return ({"index": index, "score": index / 7, "label": "cat"} for index in range(1000))

    schema = pa.schema({"index": pa.int32(), "score": pa.float32(), "label": pa.string()})
    write_rows = partial(run_job, client, hr.from_items(range(1000)).flat_map(generate_rows))
    compare_sides("scalars", 10**6, inferred=write_rows, declared=partial(write_rows, schema))


_S3_LINK = Link(round_trip_ms=20)
CASES: dict[str, Callable[[hr.Client, Path], None]] = {
    "read-small": partial(time_reading, 200, 120),
    "read-clips": partial(time_reading, 20_000, 120),
    "read-images": partial(time_reading, 300_000, 1),
    "read-long": partial(time_reading, 1, 500_000),
    "store-small": partial(time_storing, 200, 20_000, None),
    "store-thumbnails": partial(time_storing, 5_000, 20_000, None),
    "store-clips": partial(time_storing, 400, 4_000_000, None),
    "store-thumbnails-s3": partial(time_storing, 5_000, 20_000, _S3_LINK),
    "store-clips-s3": partial(time_storing, 400, 4_000_000, _S3_LINK),
    "drop-small": partial(time_dropping, 2),
    "drop-clips": partial(time_dropping, 20),
    "schema": time_declaration,
}

if __name__ == "__main__":
    with hr.LocalCluster(memory="8GiB") as local_cluster:
        for case_name in sys.argv[1:] or CASES:
            with tempfile.TemporaryDirectory() as case_directory:
                CASES[case_name](local_cluster.client, Path(case_directory))
