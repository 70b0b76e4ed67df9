"""Times whole commands that run a pretrained model, in Headrace and in a tuned process pool.

It needs torch, transformers and timm, and downloads the models on first use.
"""

import os
import secrets
import subprocess
import sys
import tempfile
import time
import wave
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from PIL import Image

from benchmarks.harness.report import format_report
from benchmarks.harness.trial import Result
from benchmarks.pretrained.job import JOBS, Job
from benchmarks.pretrained.models import SAMPLE_RATE

_IMAGE_SIZE = (640, 480)
_DURATION_RANGE_S = (2, 90)
# The engines scale a JPEG differently, and the size of a batch changes the rounding.
_MIN_COSINE_SIMILARITY = 0.9


def generate_inputs(job: Job, input_count: int, seed: int, directory: Path) -> None:
    directory.mkdir()
    rng = np.random.default_rng(seed)
    durations_s = rng.permutation(np.geomspace(*_DURATION_RANGE_S, input_count))
    for index, duration_s in enumerate(durations_s):
        if job.image_size:
            image = Image.fromarray(rng.integers(0, 256, (6, 8, 3), np.uint8))
            image.resize(_IMAGE_SIZE, Image.NEAREST).save(directory / f"{index:06d}.jpg")
            continue
        with wave.open(str(directory / f"{index:06d}.wav"), "wb") as recording:
            recording.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
            sample_count = int(duration_s * SAMPLE_RATE)
            recording.writeframes(rng.integers(-3000, 3000, sample_count, np.int16))


def time_command(engine: str, job_name: str, directory: Path) -> float:
    arguments = [engine, job_name, directory / "inputs", directory / engine]
    start_s = time.monotonic()
    subprocess.run([sys.executable, "-m", "benchmarks.pretrained.job", *arguments], check=True)
    return time.monotonic() - start_s


def count_wrong_rows(table: pa.Table, expected: pa.Table) -> int:
    if len(table) != len(expected):
        return abs(len(table) - len(expected))
    actual, reference = (
        np.array(rows.sort_by("input_id")["result"].to_pylist(), float)
        for rows in (table, expected)
    )
    norms = np.linalg.norm(actual, axis=1) * np.linalg.norm(reference, axis=1)
    return int(((actual * reference).sum(axis=1) < _MIN_COSINE_SIMILARITY * norms).sum())


def compare_engines(job_name: str, scale: float, seed: int, directory: Path) -> Result:
    job = JOBS[job_name]
    input_count = round(job.inputs_per_core * len(os.sched_getaffinity(0)) * scale)
    generate_inputs(job, input_count, seed, directory / "inputs")
    pool_s, wall_s = (time_command(engine, job_name, directory) for engine in ("pool", "headrace"))
    table = DeltaTable(directory / "headrace").to_pyarrow_dataset().to_table()
    wrong_count = count_wrong_rows(table, pq.read_table(directory / "pool"))
    metrics = {"speedup": pool_s / wall_s, "wall_s": wall_s}
    return Result(job_name, metrics, {"wrong_rows": wrong_count} if wrong_count else {})


@click.command()
@click.argument("job_names", type=click.Choice(list(JOBS)), nargs=-1)
@click.option("--cores", type=int, help="Use the first of the allowed cores.  [default: all]")
@click.option("--scale", default=1.0, show_default=True, help="Multiplies the input count.")
@click.option("--repeats", default=3, show_default=True)
@click.option("--seed", type=int, help="The first repeat's seed.  [default: random]")
def main(job_names, cores, scale, repeats, seed) -> None:
    """Run JOB_NAMES, or all jobs. `speedup` is the pool's time over Headrace's."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:cores])
    os.environ.update(HF_HUB_DISABLE_PROGRESS_BARS="1", TRANSFORMERS_VERBOSITY="error")
    first_seed = secrets.randbelow(10**6) if seed is None else seed
    results = []
    for trial_seed in range(first_seed, first_seed + repeats):
        for name in job_names or JOBS:
            with tempfile.TemporaryDirectory(prefix="bench-") as directory:
                results.append(compare_engines(name, scale, trial_seed, Path(directory)))
            print(results[-1], file=sys.stderr)
    print(format_report(results))
    sys.exit(any(result.violations for result in results))


if __name__ == "__main__":
    main()
