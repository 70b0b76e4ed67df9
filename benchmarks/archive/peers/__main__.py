"""Compares Headrace with Ray Data and Daft on the archive job, in turn on the same cores.

It needs root, `minio` and `ffmpeg`, and runs in a network namespace that has only loopback.
ENGINES are headrace, headrace-fast, ray, daft and daft-ray. "headrace-fast" has quality="fast" and
prefer_keyframes=True. A peer's name may be followed by a colon and fields of `Tuning` as JSON.
Each run prints a JSON line, whose "speed" is the seconds of video per paid core-second.
The boot of a replacement is not paid. Daft's native runner has no machines to lose.
"""

import json
import os
import secrets
import subprocess
import sys
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path

import click
import numpy as np

from benchmarks.archive.job import MEMORY_MIB_PER_CORE, MODEL_NAMES
from benchmarks.archive.losses import Preemption
from benchmarks.archive.peers import engines
from benchmarks.archive.peers.stages import ArchivePeerJob, Tuning
from benchmarks.archive.recordings import (
    SAMPLE_FPS,
    Recording,
    SegmentLibrary,
    draw_durations,
    upload_recordings,
)
from benchmarks.harness.cores import move_to_spare_cores, reserve_spare_cores
from benchmarks.harness.network import Link, TrafficCounter
from benchmarks.harness.object_store import route_store_through, start_object_store
from benchmarks.harness.trial import REPOSITORY_ROOT
from benchmarks.peers.launcher import enter_namespace, install_peers, is_in_namespace

_LINK = Link(round_trip_ms=50)


def measure_engine(
    name: str,
    job: ArchivePeerJob,
    inputs: list[Recording],
    library: SegmentLibrary,
    counter: TrafficCounter,
) -> dict[str, object]:
    job.run_directory.mkdir()
    start_bytes, is_fast = counter.response_bytes, name == "headrace-fast"
    try:
        if is_fast or name == "headrace":
            run = engines.run_headrace(job, is_fast)
        else:
            run = engines.run_peer(name, job)
    except (subprocess.CalledProcessError, TimeoutError, MemoryError) as error:
        return {"violations": {type(error).__name__: 1}}
    counts = (engines.count_wrong_inputs(table, inputs, library, is_fast) for table in run.tables)
    paid_core_s = run.wall_s * job.cpu_count - sum(run.boots_s) * len(job.machine_cores[0])
    input_bytes = sum(recording.size_bytes for recording in inputs)
    return {
        "speed": round(sum(recording.duration_s for recording in inputs) / paid_core_s, 3),
        "wall_s": round(run.wall_s, 1),
        "loss_count": len(run.boots_s),
        "byte_ratio": round((counter.response_bytes - start_bytes) / input_bytes, 2),
        "peak_mib": round(run.peak_mib),
        "violations": sum(counts, Counter(run.violations)),
    }


@click.command(help=__doc__)
@click.argument("engine_specs", metavar="ENGINES...", nargs=-1, required=True)
@click.option("--workers", "worker_count", default=1, show_default=True)
@click.option("--cpus", "cpu_count", default=8, show_default=True, help="Cores per worker.")
@click.option("--minutes-per-core", default=15.0, show_default=True, help="Minutes of video.")
@click.option("--mean-minutes", default=7.5, show_default=True, help="Of a recording.")
@click.option("--row-ms", default=20.0, show_default=True, help="A model's time, times --cpus.")
@click.option("--interval-s", type=float, help="Mean time between losses. Half have a notice.")
@click.option("--stored-gb", default=2.0, show_default=True, help="Beyond it, objects repeat.")
@click.option("--footage", type=Path, multiple=True, help="A video to encode. Repeatable.")
@click.option("--cache", type=Path, required=True, help="A directory that keeps the segments.")
@click.option("--seed", default=secrets.randbelow(10**6), help="[default: random]")
def main(
    engine_specs: tuple[str, ...],
    worker_count: int,
    cpu_count: int,
    minutes_per_core: float,
    mean_minutes: float,
    row_ms: float,
    interval_s: float | None,
    stored_gb: float,
    footage: tuple[Path, ...],
    cache: Path,
    seed: int,
) -> None:
    cores, core_count = sorted(os.sched_getaffinity(0)), worker_count * cpu_count
    if core_count > len(cores):
        raise click.UsageError(f"the workers need {core_count} cores, but {len(cores)} exist")
    if not is_in_namespace():
        install_peers()
        enter_namespace()
    os.environ["PYTHONPATH"] = str(REPOSITORY_ROOT)
    library = SegmentLibrary(cache.resolve(), [path.resolve() for path in footage])
    cores = reserve_spare_cores(cores, core_count, len(cores) - core_count)
    rng, has_violations = np.random.default_rng(seed), False
    durations_s = draw_durations(60 * minutes_per_core * core_count, 60 * mean_minutes, rng)
    move_to_spare_cores()
    with tempfile.TemporaryDirectory(prefix="b") as path, start_object_store(Path(path)) as uri:
        inputs = upload_recordings(library, durations_s, 0, stored_gb * 1e9, uri, Path(path), rng)
        job = ArchivePeerJob(
            *("archive", Path(path), Path(path), core_count),
            MEMORY_MIB_PER_CORE * core_count << 20,
            items=[
                {"number": number}
                | {name: getattr(recording, name) for name in ("uri", "duration_s", "size_bytes")}
                for number, recording in enumerate(inputs)
            ],
            table_uri=uri,
            sample_fps=SAMPLE_FPS,
            model_names=MODEL_NAMES,
            model_row_s=row_ms / 1000 / cpu_count,
            machine_cores=np.reshape(cores, (worker_count, cpu_count)).tolist(),
            losses=Preemption("mixed", interval_s).draw_losses(worker_count, rng)
            if interval_s
            else [],
        )
        counter = TrafficCounter(f"/{uri.removeprefix('s3://')}/inputs/")
        with route_store_through(_LINK, counter):
            os.sched_setaffinity(0, cores)
            for index, spec in enumerate(engine_specs):
                name, _, overrides = spec.partition(":")
                engine_job = replace(
                    job,
                    run_directory=Path(path, str(index)),
                    table_uri=f"{uri}/tables{index}",
                    tuning=Tuning(**json.loads(overrides or "{}")),
                )
                figures = measure_engine(name, engine_job, inputs, library, counter)
                print(json.dumps({"engine": spec, "seed": seed} | figures), flush=True)
                has_violations |= bool(figures["violations"])
    sys.exit(has_violations)


if __name__ == "__main__":
    main()
