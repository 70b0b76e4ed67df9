"""Embeds sampled frames of real H.264, or photos, in Headrace and in a tuned process pool.

The model "resnet18" needs torch. The time includes loading the model.
"""

import multiprocessing
import os
import secrets
import shutil
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable

import headrace
from benchmarks.harness.cluster import Cluster
from benchmarks.harness.cores import reserve_spare_cores
from benchmarks.harness.report import format_report
from benchmarks.harness.topology import Worker
from benchmarks.harness.trial import Result
from benchmarks.video.inputs import generate_sources, join_videos, link_inputs
from benchmarks.video.models import MODELS
from benchmarks.video.readers import FRAME_SIZE, Sampling
from benchmarks.video.references import ReferenceJob, run_pool


@dataclass(frozen=True)
class Job:
    source_kind: str
    inputs_per_core: float
    sampling: Sampling = Sampling()  # noqa: RUF009


JOBS = {
    "every-frame": Job("clips", 2),
    "6fps": Job("clips", 6, Sampling(fps=6)),
    "1fps": Job("clips", 16, Sampling(fps=1)),
    "0.2fps": Job("clips", 24, Sampling(fps=0.2)),
    "8-frames": Job("clips", 24, Sampling(frame_count=8)),
    "recording": Job("parts", 180 / 16, Sampling(fps=1)),
    "photos": Job("photos", 256),
}
# The greatest difference from the pool's embeddings, relative to their magnitude. The size of a
# batch changes the rounding. Headrace scales a JPEG file with other rounding.
_ROUNDING_TOLERANCE, _SCALER_TOLERANCE = 1e-4, 0.05


class Embedder:
    def __init__(self, model: str, column: str) -> None:
        self._model, self._column = MODELS[model](), column

    def __call__(self, batch: dict) -> dict:
        embeddings = self._model(batch[self._column])
        indices = batch.get("frame_index", np.zeros(len(embeddings), int))
        return {"uri": batch["uri"], "frame_index": indices, "embedding": embeddings}


def run_headrace(job: ReferenceJob, slot_count: int) -> tuple[float, pa.Table, Counter[str]]:
    files = headrace.read_files(job.input_path).fetch()
    if job.reader == "pillow":
        images, column = files.decode_image(size=FRAME_SIZE), "image"
    else:
        options = {name: value for name, value in vars(job.sampling).items() if value}
        images, column = files.decode_video(size=FRAME_SIZE, **options), "frame"
    slots = {"model": slot_count} if slot_count else {}
    pipeline = images.map_batches(
        Embedder, fn_constructor_args=(job.model, column), resources=dict.fromkeys(slots, 1)
    ).write_delta(job.output_directory)
    worker = Worker(job.cpu_count, job.memory_bytes >> 20, slots)
    with Cluster([worker], job.run_directory) as cluster:
        wall_s = cluster.time_job(pipeline, timeout_s=900)
        print(cluster.cpu_account.summarize_shares(), file=sys.stderr)
        violations = Counter(cluster.count_violations())
    return wall_s, DeltaTable(job.output_directory).to_pyarrow_dataset().to_table(), violations


def run_engine(engine: str, job: ReferenceJob, slot_count: int) -> tuple[float, pa.Table, Counter]:
    """Return the wall time, the output and the violations of the memory budget."""
    job.run_directory.mkdir()
    if engine == "headrace-joined":
        input_path = job.run_directory / "inputs"
        input_path.mkdir()
        join_videos(sorted(job.input_path.iterdir()), input_path / "recording.mp4")
        return run_headrace(replace(job, input_path=input_path), slot_count)
    if engine == "headrace":
        return run_headrace(job, slot_count)
    process = multiprocessing.get_context("spawn").Process(target=run_pool, args=[job])
    process.start()
    process.join()
    return job.read_wall_time()[1], pq.read_table(job.output_directory), Counter()


def count_wrong_rows(table: pa.Table, expected: pa.Table, tolerance: float) -> int:
    if len(table) != len(expected):
        return abs(len(table) - len(expected))
    order = [("uri", "ascending"), ("frame_index", "ascending")]
    actual, reference = (
        np.stack(rows.sort_by(order)["embedding"].to_numpy(zero_copy_only=False))
        for rows in (table, expected)
    )
    differences = np.abs(actual - reference).max(axis=1)
    return int((differences > tolerance * np.abs(reference).max()).sum())


@click.command()
@click.argument("job_names", type=click.Choice(list(JOBS)), nargs=-1, required=True)
@click.option("--model", type=click.Choice(list(MODELS)), default="resnet18", show_default=True)
@click.option("--cores", type=int, help="Use the first of the allowed cores.  [default: all]")
@click.option("--memory-mib", type=int, help="The worker's budget.  [default: 1024 per core]")
@click.option("--slots", default=0, help="Give the model a resource with this many slots.")
@click.option("--scale", default=1.0, show_default=True, help="Multiplies the input count.")
@click.option("--repeats", default=3, show_default=True)
@click.option("--seed", type=int, help="The first repeat's seed.  [default: random]")
@click.option("--data", type=Path, help="Keep the encoded files here, on the file system of /tmp.")
def main(job_names, model, cores, memory_mib, slots, scale, repeats, seed, data) -> None:
    """Run JOB_NAMES in each engine in turn. `speedup` is the pool's time over the engine's.

    If --cores leaves two cores, the memory sampler runs on them. The pool has no sampler.
    """
    allowed_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, reserve_spare_cores(allowed_cores, cores or len(allowed_cores))[:cores])
    cpu_count = len(os.sched_getaffinity(0))
    memory_bytes = (memory_mib or 1024 * cpu_count) << 20
    first_seed = secrets.randbelow(10**6) if seed is None else seed
    results = []
    with tempfile.TemporaryDirectory(prefix="bench-") as root_directory:
        for trial_seed in range(first_seed, first_seed + repeats):
            for name in job_names:
                job, directory = JOBS[name], Path(root_directory, "job")
                directory.mkdir()
                sources = generate_sources(job.source_kind, trial_seed, data or directory.parent)
                input_count = round(job.inputs_per_core * cpu_count * scale)
                link_inputs(sources, input_count, trial_seed, directory / "inputs")
                reader = "pillow" if name == "photos" else "pyav"
                reference_job = ReferenceJob(
                    *(name, directory / "inputs", directory, cpu_count, memory_bytes, None),
                    *(reader, model, job.sampling),
                )
                engines = ["headrace", *["headrace-joined"] * (name == "recording")]
                results += compare_engines(engines, reference_job, slots)
                shutil.rmtree(directory)
    print(format_report(results))
    sys.exit(any(result.violations for result in results))


def compare_engines(engines: list[str], job: ReferenceJob, slot_count: int) -> list[Result]:
    """Run the pool, whose output is the reference, and then `engines`."""
    results = []
    for engine in ["pool", *engines]:
        engine_job = replace(job, run_directory=job.run_directory / engine)
        wall_s, table, violations = run_engine(engine, engine_job, slot_count)
        if engine == "pool":
            pool_s, expected = wall_s, table
        tolerance = _SCALER_TOLERANCE if job.reader == "pillow" else _ROUNDING_TOLERANCE
        violations["wrong_rows"] = count_wrong_rows(table, expected, tolerance)
        metrics = {"speedup": pool_s / wall_s, "wall_s": wall_s}
        results.append(Result(f"{job.name}/{engine}", metrics, dict(+violations)))
        print(results[-1], file=sys.stderr)
    return results


if __name__ == "__main__":
    main()
