"""One run of the archive job in one engine, and the verification of its tables."""

import functools
import json
import threading
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

import headrace
from benchmarks.archive.job import open_table
from benchmarks.archive.model import compute_embeddings, embed_frames
from benchmarks.archive.peers.stages import ArchivePeerJob, open_filesystem
from benchmarks.archive.preemption import PreemptibleCluster
from benchmarks.archive.recordings import SAMPLE_FPS, SEGMENT_S, Recording, SegmentLibrary
from benchmarks.harness.topology import Worker
from benchmarks.peers.launcher import run_driver
from benchmarks.video.readers import FRAME_RATE, FRAME_SIZE
from headrace.media.video import VideoDecoder

PEER_ENTRY_POINTS = {
    "ray": "benchmarks.archive.peers.ray_driver:embed_recordings",
    "daft": "benchmarks.archive.peers.daft_driver:embed_recordings",
    "daft-ray": "benchmarks.archive.peers.daft_driver:embed_recordings_on_ray",
}
_FAST_OPTIONS = {"quality": "fast", "prefer_keyframes": True}


@dataclass(frozen=True)
class EngineRun:
    wall_s: float
    # The time that each replacement needed to join.
    boots_s: list[float]
    peak_mib: float
    # Each has the columns "number", "frame_index" and "embedding".
    tables: list[pa.Table]
    violations: dict[str, int]


class Embedder:
    def __init__(self, row_s: float) -> None:
        self._row_s = row_s

    def __call__(self, batch: dict) -> dict:
        columns = {name: batch[name] for name in ("number", "frame_index")}
        return columns | {"embedding": embed_frames(batch["frame"], self._row_s)}


def run_headrace(job: ArchivePeerJob, is_fast: bool) -> EngineRun:
    items = [{"input_id": str(item["number"])} | item for item in job.items]
    options = _FAST_OPTIONS if is_fast else {}
    frames = headrace.from_items(items).fetch().decode_video(SAMPLE_FPS, FRAME_SIZE, **options)
    branches = (
        frames.map_batches(
            Embedder, name=name, resources={name: 1}, fn_constructor_args=[job.model_row_s]
        ).write_delta(f"{job.table_uri}/{name}")
        for name in job.model_names
    )
    machine_count, stopped = len(job.machine_cores), threading.Event()
    memory_mib, slots = job.memory_bytes // machine_count >> 20, dict.fromkeys(job.model_names, 1)
    workers = [Worker(len(cores), memory_mib, slots) for cores in job.machine_cores]
    with PreemptibleCluster(workers, job.run_directory) as cluster, ThreadPoolExecutor(1) as pool:
        future = pool.submit(cluster.preempt_workers, job.losses, stopped)
        try:
            wall_s = cluster.time_job(headrace.combine(*branches), timeout_s=3600)
        finally:
            stopped.set()
        boots_s = [end - start for start, end in cluster.boot_intervals]
        future.result()
        violations = cluster.count_violations()
    tables = (open_table(f"{job.table_uri}/{name}") for name in job.model_names)
    rows = [table.to_pyarrow_dataset().to_table() for table in tables]
    return EngineRun(wall_s, boots_s, cluster.summarize_memory()["peak_mib"], rows, violations)


def run_peer(name: str, job: ArchivePeerJob) -> EngineRun:
    peak_bytes = run_driver(PEER_ENTRY_POINTS[name], job)
    boots_s = json.loads(job.boots_path.read_text()) if job.boots_path.exists() else []
    paths = (f"{job.table_uri.removeprefix('s3://')}/model={name}" for name in job.model_names)
    rows = [pq.read_table(path, filesystem=open_filesystem(), partitioning=None) for path in paths]
    return EngineRun(job.read_wall_time()[1], boots_s, peak_bytes / 2**20, rows, {})


def count_wrong_inputs(
    table: pa.Table, inputs: list[Recording], library: SegmentLibrary, is_fast: bool
) -> Counter[str]:
    violations: Counter[str] = Counter()
    for number, recording in enumerate(inputs):
        rows = table.filter(pc.field("number") == number).sort_by("frame_index")
        expected = _list_expected_checksums(recording, library, is_fast)
        frame_indices = rows["frame_index"].to_pylist()
        if frame_indices == list(expected):
            values = pc.list_flatten(rows["embedding"]).to_numpy()
            expected_values = compute_embeddings(list(expected.values())).ravel()
            violations["wrong_value"] += not np.array_equal(values, expected_values)
        else:
            violations["duplicates" if {*frame_indices} == {*expected} else "wrong_frames"] += 1
    return violations


def _list_expected_checksums(
    recording: Recording, library: SegmentLibrary, is_fast: bool
) -> dict[int, int]:
    """Return the CRC-32 of each selected frame by its index."""
    if not is_fast:
        step = FRAME_RATE // SAMPLE_FPS
        return {step * i: value for i, value in enumerate(library.read_checksums(recording))}
    return {
        index * SEGMENT_S * FRAME_RATE + frame_index: checksum
        for index, segment in enumerate(recording.list_segments())
        for frame_index, checksum in _decode_fast(library.get_path(recording.encoding, segment))
    }


@functools.cache
def _decode_fast(path: Path) -> list[tuple[int, int]]:
    rows = VideoDecoder(SAMPLE_FPS, FRAME_SIZE, **_FAST_OPTIONS)({"data": path.read_bytes()})
    return [(row["frame_index"], zlib.crc32(row["frame"].tobytes())) for row in rows]
