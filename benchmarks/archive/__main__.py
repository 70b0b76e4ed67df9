"""Measures the goodput of embedding long H.264 recordings from S3, with and without preemption.

One decode feeds two models and two tables.
It needs `minio` and `ffmpeg` on PATH. The workers get the first cores of this process, and MinIO,
the proxy and the samplers get the others. The last line of the output is one JSON object.

    efficiency            CPU time of bare decoders and models / paid time, without faults
    goodput               the same with faults; the boot of a replacement is not paid
    decoder_share         the user time of the decoders / paid time
    model_load            the share of the time for which each model sleeps; above 0.9 it limits
    idle_by_tenth         the percentage of the cores that is idle in each tenth of the job
    decoder_states        the decoders' time: busy, starved of inputs, or blocked by the models
    lost_s_per_input      the core-seconds beyond that CPU time
    lost_s_per_loss       the machine-seconds beyond the run without faults
    repeated_s_per_loss   the part of those that went into rows which were computed again
    max_repeated_s        the most core-seconds that one input repeated, over all losses
    projected_goodput     efficiency * 0.995 * (1 - (96 + lost_s_per_loss) / 6320)
"""

import contextlib
import json
import os
import secrets
import shutil
import signal
import sys
import tempfile
from functools import partial
from pathlib import Path

import click
import numpy as np

from benchmarks.archive.bare import (
    BareCosts,
    BareDecoders,
    decode_with_headrace,
    decode_with_pyav,
)
from benchmarks.archive.job import (
    MEMORY_MIB_PER_CORE,
    MODEL_NAMES,
    ArchiveJob,
    Measurement,
    run_job,
)
from benchmarks.archive.losses import MODES, Preemption
from benchmarks.archive.recordings import (
    CONTAINERS,
    SAMPLE_FPS,
    Recording,
    SegmentLibrary,
    draw_durations,
    upload_recordings,
)
from benchmarks.harness.cores import move_to_spare_cores, reserve_spare_cores
from benchmarks.harness.object_store import start_object_store
from benchmarks.harness.topology import Worker
from benchmarks.harness.trial import REPOSITORY_ROOT

_MODEL_UTILIZATION = 0.8
# The share of damaged and fatal inputs that is not lost, and the seconds that a machine is paid
# for, and that its replacement needs to boot and to load the models.
_DIRTY_INPUT_FACTOR, _MACHINE_LIFETIME_S, _REPLACEMENT_S = 0.995, 6320, 96


def compute_work(inputs: list[Recording], costs: BareCosts, row_cpu_s: float = 0) -> np.ndarray:
    """Return the core-seconds that a bare decoder and the models need for each valid input."""
    costs_s = [item.duration_s * (costs[item.encoding] + SAMPLE_FPS * row_cpu_s) for item in inputs]
    return np.where([item.is_damaged for item in inputs], 0, costs_s)


def count_rows(inputs: list[Recording]) -> int:
    return SAMPLE_FPS * sum(item.duration_s for item in inputs if not item.is_damaged)


def summarize_run(job: ArchiveJob, run: Measurement, work_s: np.ndarray) -> dict[str, object]:
    return {
        "goodput": work_s.sum() / run.paid_core_s,
        "decoder_share": run.cpu_shares.get("decode_video", 0) / 100,
        "wall_s": run.wall_s,
        "bare_core_s": work_s.sum(),
        "model_load": job.model_row_s * count_rows(job.inputs) / len(job.workers) / run.wall_s,
        "lost_s_per_input": (run.paid_core_s - work_s.sum()) / len(job.inputs),
        "byte_ratio": run.response_bytes / sum(recording.size_bytes for recording in job.inputs),
        "mean_request_mb": run.response_bytes / run.request_count / 1e6,
        "peak_mib": run.peak_mib,
        "cpu_shares": run.cpu_shares,
        "idle_by_tenth": run.idle_by_tenth,
        "decoder_states": run.decoder_states,
    }


def summarize_losses(
    job: ArchiveJob, run: Measurement, work_s: np.ndarray, efficiency: float
) -> dict[str, object]:
    row_counts = np.array([recording.duration_s * SAMPLE_FPS for recording in job.inputs])
    repeated_s = np.maximum(run.computed_row_counts / row_counts - 1, 0) * work_s
    lost_core_count = max(1, run.loss_count) * job.workers[0].cpu_count
    lost_s = (run.paid_core_s - work_s.sum() / efficiency) / lost_core_count
    return {
        "loss_count": run.loss_count,
        "lost_s_per_loss": lost_s,
        "repeated_s_per_loss": repeated_s.sum() / lost_core_count,
        "max_repeated_s": repeated_s.max(),
        "projected_goodput": project_goodput(efficiency, lost_s),
    }


def project_goodput(efficiency: float, lost_s_per_loss: float) -> float:
    lost_share = (_REPLACEMENT_S + lost_s_per_loss) / _MACHINE_LIFETIME_S
    return efficiency * _DIRTY_INPUT_FACTOR * (1 - lost_share)


@click.command(help=__doc__.replace("\n\n    ", "\n\n\b\n    "))
@click.option("--workers", "worker_count", default=2, show_default=True)
@click.option("--cpus", "cpu_count", default=2, show_default=True, help="Cores per worker.")
@click.option("--minutes-per-core", default=25.0, show_default=True, help="Minutes of video.")
@click.option("--mean-minutes", default=7.5, show_default=True, help="Of a recording.")
@click.option("--hours", "hour_count", default=0, help="Further recordings of an hour each.")
@click.option("--damaged", "damaged_count", default=0, help="Further recordings with damage.")
@click.option("--container", type=click.Choice(list(CONTAINERS)), default="mp4", show_default=True)
@click.option("--latency-ms", default=50.0, show_default=True)
@click.option("--preempt", type=click.Choice(list(MODES)), help="Add a run that loses machines.")
@click.option("--interval-s", default=60.0, show_default=True, help="Mean time between losses.")
@click.option("--efficiency", type=float, help="Use this value and omit the run without faults.")
@click.option("--stored-gb", default=2.0, show_default=True, help="Beyond it, objects repeat.")
@click.option("--footage", type=Path, multiple=True, help="A video to encode. Repeatable.")
@click.option("--cache", type=Path, help="A directory that keeps the encoded segments.")
@click.option("--seed", default=secrets.randbelow(10**6), help="[default: random]")
@click.option("--keep", is_flag=True, help="Keep the logs of a successful run too.")
def main(
    worker_count: int,
    cpu_count: int,
    minutes_per_core: float,
    mean_minutes: float,
    hour_count: int,
    damaged_count: int,
    container: str,
    latency_ms: float,
    preempt: str | None,
    interval_s: float,
    efficiency: float | None,
    stored_gb: float,
    footage: tuple[Path, ...],
    cache: Path | None,
    seed: int,
    keep: bool,
) -> None:
    cores, core_count = sorted(os.sched_getaffinity(0)), worker_count * cpu_count
    if core_count > len(cores):
        raise click.UsageError(f"the workers need {core_count} cores, but {len(cores)} exist")
    if damaged_count and container != "mp4":
        raise click.UsageError("--damaged needs --container mp4")
    if efficiency and not preempt:
        raise click.UsageError("--efficiency needs --preempt")
    directory, rng = Path(tempfile.mkdtemp(prefix="bench-")), np.random.default_rng(seed)
    print(f"seed {seed}; logs are in {directory}", file=sys.stderr)
    search_path = filter(None, [os.environ.get("PYTHONPATH"), str(REPOSITORY_ROOT)])
    os.environ["PYTHONPATH"] = os.pathsep.join(search_path)
    library = SegmentLibrary(
        (cache or directory).resolve(), [path.resolve() for path in footage], container
    )
    durations_s = [3600] * hour_count
    durations_s += draw_durations(60 * minutes_per_core * core_count, 60 * mean_minutes, rng)
    worker = Worker(cpu_count, MEMORY_MIB_PER_CORE * cpu_count, dict.fromkeys(MODEL_NAMES, 1))
    worker_cores = reserve_spare_cores(cores, core_count, len(cores) - core_count)
    move_to_spare_cores()
    report: dict[str, object] = {"seed": seed}
    violations = {}
    with start_object_store(directory) as bucket_uri, contextlib.ExitStack() as stack:
        inputs = upload_recordings(
            library, durations_s, damaged_count, stored_gb * 1e9, bucket_uri, directory, rng
        )
        os.sched_setaffinity(0, worker_cores)
        bare = stack.enter_context(contextlib.closing(BareDecoders(library)))
        decoders = (decode_with_pyav, decode_with_headrace)
        all_costs = {item: bare.take_costs(item) for item in decoders}
        decode, costs = min(all_costs.items(), key=lambda item: compute_work(inputs, item[1]).sum())
        report["initial_bare_core_s"] = {
            item.__name__: compute_work(inputs, all_costs[item]).sum() for item in decoders
        }
        row_count = count_rows(inputs)
        row_s = _MODEL_UTILIZATION * compute_work(inputs, costs).sum() / row_count / cpu_count
        workers, run_slice = [worker] * worker_count, partial(bare.run_slice, decode)
        job = ArchiveJob(inputs, library, bucket_uri, workers, latency_ms, row_s, run_slice)
        report |= {"input_count": len(inputs), "row_count": row_count}
        preemptions = {} if efficiency else {"fault_free": None}
        preemptions |= {"preempted": Preemption(preempt, interval_s)} if preempt else {}
        for name, preemption in preemptions.items():
            run = run_job(job, directory / name, preemption, rng)
            work_s = compute_work(inputs, bare.take_costs(decode), run.model_cpu_s_per_row)
            figures = summarize_run(job, run, work_s)
            if preemption:
                figures |= summarize_losses(job, run, work_s, efficiency)
            else:
                efficiency = report["efficiency"] = figures.pop("goodput")
            report[name] = figures
            violations |= {kind: count for kind, count in run.violations.items() if count}
    shutil.rmtree(directory / "data" if keep or violations else directory)
    report["violations"] = violations
    print(json.dumps(json.loads(json.dumps(report), parse_float=lambda x: round(float(x), 3))))
    sys.exit(bool(violations))


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    main()
