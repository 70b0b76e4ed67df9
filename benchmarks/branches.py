"""Jobs of several tables, each against the linear job that bounds it.

Usage: python -m benchmarks.branches [decode] [slow_branch] [frames] [rows]

Each case alternates its sides three times on fresh tables, checks their rows and prints its rates.
"""

import os
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from deltalake import DeltaTable

import headrace as hr
from benchmarks.harness.memory import MemorySampler
from benchmarks.video.dataset import encode_video
from headrace.media import synthetic
from headrace.units import GIB, MIB

_CORE_COUNT = len(os.sched_getaffinity(0))
_VIDEO_FRAME_COUNTS = (60, 90, 120, 240, 600)
_SLOW_RATE = 100.0


def time_job(directory: Path, budget_bytes: int, *branches: hr.Pipeline) -> tuple[float, int]:
    """Return the rows per second of each table and the worker's peak memory, for equal tables."""
    uris = [directory / f"{time.time_ns()}-{index}" for index in range(len(branches))]
    pipelines = [rows.write_delta(uri) for rows, uri in zip(branches, uris, strict=True)]
    resources = {"first": 1, "second": 1}
    with (
        hr.LocalCluster(memory=budget_bytes, resources=resources) as cluster,
        MemorySampler() as sampler,
    ):
        sampler.root_pids["worker"], start_s = cluster.process_ids[1], time.monotonic()
        job = cluster.client.submit(hr.combine(*pipelines) if pipelines[1:] else pipelines[0])
        status = job.wait()
        elapsed_s, peak_bytes = time.monotonic() - start_s, sampler.get_peak_bytes("worker")
    assert not status.error_count, status.recent_errors
    assert peak_bytes <= budget_bytes, f"{peak_bytes} bytes exceed the budget"
    tables = [DeltaTable(uri).to_pyarrow_dataset().to_table() for uri in uris]
    first, *others = (
        table.sort_by([("input_id", "ascending"), ("row_index", "ascending")]) for table in tables
    )
    assert all(table.equals(first) for table in others), "the tables differ"
    return len(first) / elapsed_s, peak_bytes


def compare_jobs(directory: Path, budget_bytes: int, **sides: list[hr.Pipeline]) -> None:
    results: dict[str, list[tuple[float, int]]] = {name: [] for name in sides}
    for name, branches in 3 * list(sides.items()):
        results[name].append(time_job(directory, budget_bytes, *branches))
    base_rate = np.median([rate for rate, _ in next(iter(results.values()))])
    for name, runs in results.items():
        rates, peak_bytes = sorted(round(rate, 1) for rate, _ in runs), max(b for _, b in runs)
        ratio = rates[1] / base_rate
        print(f"  {name}: {rates} rows/s, {ratio:.3f}, peak {peak_bytes // MIB} MiB", flush=True)


def add_model(frames: hr.Pipeline, resource: str, rate: float) -> hr.Pipeline:
    """The model sleeps, as one on an accelerator does."""
    options = {"frames_per_s": rate, "mode": "sleep", "length": 64}
    return frames.map_batches(
        synthetic.Model, resources={resource: 1}, fn_constructor_kwargs=options
    )


def measure_decode(directory: Path) -> None:
    """Decoding 720p H.264 at 2 frames/s is the limit."""
    paths = [directory / f"{count}.mp4" for count in _VIDEO_FRAME_COUNTS]
    with ProcessPoolExecutor(_CORE_COUNT) as pool:
        generators = np.random.default_rng().spawn(len(paths))
        list(pool.map(encode_video, paths, _VIDEO_FRAME_COUNTS, generators))
    uris = np.random.default_rng().choice(list(map(str, paths)), 80 * _CORE_COUNT).tolist()
    clips = hr.from_items([{"input_id": str(index), "uri": uri} for index, uri in enumerate(uris)])
    frames = clips.fetch().decode_video(fps=2, size=(224, 224))
    first, second = add_model(frames, "first", 2000), add_model(frames, "second", 2000)
    compare_jobs(directory, 4 * GIB, one_model=[first], two_models=[first, second])


def build_synthetic_frames(clip_count: int) -> hr.Pipeline:
    """A few clips have 30 times the frames of others, and 700 kB are resized to 150 kB."""
    clips = hr.from_items([{"input_id": str(index)} for index in range(clip_count)])
    generator = synthetic.ClipGenerator(seed=time.time_ns())
    return clips.map(generator).flat_map(synthetic.decode).map(synthetic.resize)


def measure_slow_branch(directory: Path) -> None:
    """A model of 100 rows/s beside one of 10,000, in 640 MiB."""
    frames = build_synthetic_frames(50)
    slow, fast = (
        add_model(frames, "first", _SLOW_RATE),
        add_model(frames, "second", 100 * _SLOW_RATE),
    )
    compare_jobs(directory, 640 * MIB, alone=[slow], first=[slow, fast], second=[fast, slow])


def measure_frames(directory: Path) -> None:
    """Frames are so cheap to decode that moving them matters."""
    frames = build_synthetic_frames(120 * _CORE_COUNT)
    first, second = add_model(frames, "first", 20_000), add_model(frames, "second", 20_000)
    compare_jobs(directory, 4 * GIB, one_model=[first], two_models=[first, second])


def measure_rows(directory: Path) -> None:
    """Inputs of one tiny row, for which the supervisor is the limit."""
    rows = hr.from_items(range(300_000)).map(lambda row: {"value": row["item"]})
    first, second = (rows.map_batches(lambda batch: batch) for _ in range(2))
    compare_jobs(directory, 4 * GIB, one_table=[first], two_tables=[first, second])


CASES: dict[str, Callable[[Path], None]] = {
    "decode": measure_decode,
    "slow_branch": measure_slow_branch,
    "frames": measure_frames,
    "rows": measure_rows,
}


def main() -> None:
    for name in sys.argv[1:] or CASES:
        print(f"{name}: {CASES[name].__doc__}", flush=True)
        with tempfile.TemporaryDirectory() as directory:
            CASES[name](Path(directory))


if __name__ == "__main__":
    main()
