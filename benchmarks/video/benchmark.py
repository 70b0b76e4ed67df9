"""Decodes every frame to 224 x 224 RGB, computes its brightness and writes a table."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable

import headrace
from benchmarks.harness.cluster import Cluster
from benchmarks.harness.topology import Worker
from benchmarks.harness.trial import Result, Trial
from benchmarks.peers.job import PeerJob
from benchmarks.peers.launcher import run_driver
from benchmarks.video.brightness import FRAME_SIZE, compute_brightness
from benchmarks.video.dataset import generate_videos, read_brightness

WORKER = Worker(cpu_count=8, memory_mib=2048)

# The peers' scalers round differently from the plain PyAV loop. Headrace must equal it.
_PEER_TOLERANCE = 3.0


def run_video(trial: Trial) -> Iterator[Result]:
    video_directory = trial.directory / "videos"
    expected = generate_videos(trial.seed, video_directory)
    frame_count = sum(map(len, expected.values()))
    for engine in trial.engines:
        run_directory = trial.directory / engine
        run_directory.mkdir()
        if engine == "pyav":
            result = _measure_pyav(video_directory)
        elif engine == "headrace":
            result = _measure_headrace(video_directory, run_directory, expected)
        else:
            result = _measure_peer(engine, video_directory, run_directory, expected)
        result.metrics = {"frames_per_s": frame_count / result.metrics["wall_s"]} | result.metrics
        yield result


def _measure_pyav(video_directory: Path) -> Result:
    """Run the loop that defines the expected values in one process per core, and write nothing."""
    start_time = time.monotonic()
    with ProcessPoolExecutor(WORKER.cpu_count) as pool:
        list(pool.map(read_brightness, sorted(video_directory.iterdir())))
    return Result("h264/pyav", {"wall_s": time.monotonic() - start_time})


def _measure_headrace(
    video_directory: Path, run_directory: Path, expected: dict[str, np.ndarray]
) -> Result:
    def measure_batch(batch: dict) -> dict:
        brightness = compute_brightness(batch["frame"])
        return {"uri": batch["uri"], "frame_index": batch["frame_index"], "brightness": brightness}

    table_uri = run_directory / "output"
    frames = headrace.read_files(video_directory).fetch().decode_video(size=FRAME_SIZE)
    with Cluster([WORKER], run_directory) as cluster:
        wall_s = cluster.time_job(frames.map_batches(measure_batch).write_delta(table_uri), 300)
        violations = cluster.count_violations()
    violations |= _count_violations(DeltaTable(table_uri).to_pyarrow_table(), expected, 1e-9)
    figures = {"wall_s": wall_s, "peak_mib": cluster.summarize_memory()["peak_mib"]}
    return Result("h264", figures, violations)


def _measure_peer(
    engine: str, video_directory: Path, run_directory: Path, expected: dict[str, np.ndarray]
) -> Result:
    job = PeerJob("h264", video_directory, run_directory, WORKER.cpu_count, WORKER.memory_mib << 20)
    peak_bytes = run_driver(f"benchmarks.peers.{engine}_driver:decode_videos", job)
    violations = _count_violations(pq.read_table(job.output_directory), expected, _PEER_TOLERANCE)
    figures = {"wall_s": job.read_wall_time()[1], "peak_mib": peak_bytes / 2**20}
    return Result(f"h264/{engine}", figures, violations)


def _count_violations(
    table: pa.Table, expected: dict[str, np.ndarray], tolerance: float
) -> Counter[str]:
    rows_by_name = defaultdict(list)
    for row in table.sort_by("frame_index").to_pylist():
        rows_by_name[row["uri"].rpartition("/")[2]].append(row)
    violations = Counter(unknown_input=len(rows_by_name.keys() - expected.keys()))
    for name, brightness in expected.items():
        rows = rows_by_name[name]
        if [row["frame_index"] for row in rows] != list(range(len(brightness))):
            violations["wrong_frames"] += 1
        elif not np.allclose([row["brightness"] for row in rows], brightness, 0, tolerance):
            violations["wrong_value"] += 1
    return violations
