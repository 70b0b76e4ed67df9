"""One trial of a workload: a fresh dataset, processed by each engine in turn."""

from collections.abc import Iterator
from pathlib import Path

import pyarrow.dataset

from benchmarks.clips import metrics
from benchmarks.clips.dataset import Dataset, generate_dataset
from benchmarks.clips.job import measure_headrace
from benchmarks.clips.spec import Workload
from benchmarks.clips.verification import count_violations
from benchmarks.harness.trial import Result, Trial
from benchmarks.peers.job import PeerJob
from benchmarks.peers.launcher import run_driver


def run_workload(workload: Workload, trial: Trial) -> Iterator[Result]:
    dataset = generate_dataset(workload, trial.seed, trial.directory / "clips")
    for engine in trial.engines:
        run_directory = trial.directory / engine
        run_directory.mkdir()
        if engine == "headrace":
            yield measure_headrace(trial.name, dataset, run_directory)
        else:
            yield _measure_peer(engine, trial.name, dataset, run_directory)


def _measure_peer(engine: str, name: str, dataset: Dataset, run_directory: Path) -> Result:
    """Run `engine` on one node that has the cores and the memory of all workers."""
    workload = dataset.workload
    memory_bytes = workload.memory_mib << 20
    job = PeerJob(
        name, dataset.manifest_path, run_directory, workload.cpu_count, memory_bytes, workload
    )
    peak_bytes = run_driver(f"benchmarks.peers.{engine}_driver:embed_clips", job)
    trace = metrics.read_slowest_trace(workload, run_directory)
    figures = metrics.summarize_run(dataset, trace, *job.read_wall_time())
    figures |= {"peak_mib": peak_bytes / 2**20, "peak_over_budget": peak_bytes / memory_bytes}
    batches = pyarrow.dataset.dataset(job.output_directory).to_batches()
    return Result(f"{name}/{engine}", figures, count_violations(dataset, batches))
