"""Compares Headrace with hand-tuned peers on real media, in front of one sleeping model.

It needs root, `minio` and `ffmpeg`, and runs in a network namespace that has only loopback.
The engines alternate, and the time counts from the submission to a started engine.
"dataloader" needs torch, OpenCV, soundfile and soxr in this environment. The peers decode images
with OpenCV, which does not antialias, and audio with libsndfile, except "dataloader-exact".
"headrace-fast" has quality="fast" and, where it samples frames, prefer_keyframes=True.
"""

import os
import shutil
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import click
import pyarrow.compute as pc
import pyarrow.dataset
from deltalake import DeltaTable

import headrace
from benchmarks.comparison.inputs import generate_inputs
from benchmarks.comparison.stages import (
    SAMPLE_RATE,
    WINDOW_S,
    ComparisonJob,
    MediaWorkload,
    SleepingModel,
)
from benchmarks.harness.cluster import Cluster
from benchmarks.harness.cores import move_to_spare_cores, reserve_spare_cores
from benchmarks.harness.network import Link
from benchmarks.harness.object_store import route_store_through, start_object_store
from benchmarks.harness.report import format_report
from benchmarks.harness.topology import Worker
from benchmarks.harness.trial import REPOSITORY_ROOT, Result
from benchmarks.peers.launcher import enter_namespace, install_peers, is_in_namespace, run_driver
from benchmarks.video.readers import FRAME_SIZE
from headrace.storage.store import open_store

WORKLOADS = {
    "h264": MediaWorkload("video", "h264", 12, 1, 128),
    "h264-1fps": MediaWorkload("video", "h264", 32, 2, 32, fps=1),
    "h264-2fps": MediaWorkload("video", "h264", 24, 2, 32, fps=2),
    "hevc": MediaWorkload("video", "hevc", 8, 1, 128),
    "hevc-1fps": MediaWorkload("video", "hevc", 16, 2, 32, fps=1),
    "shards": MediaWorkload("image", "shards", 2, 1, 128, is_remote=False),
    "shards-s3": MediaWorkload("image", "shards", 2, 1, 128),
    "photos": MediaWorkload("image", "photos", 144, 6, 16),
    "audio": MediaWorkload("audio", "audio", 360, 24, 32),
}
ENGINES = ("headrace", "headrace-fast", "dataloader", "dataloader-exact", "spdl", "ray", "daft")
_MEMORY_MIB_PER_CORE = 2048
# The engines' scalers and selected frames differ, which moves the mean value by under this.
_MEAN_TOLERANCE = 1.5


class Embedder(SleepingModel):
    def __init__(self, column: str) -> None:
        super().__init__()
        self._column = column

    def __call__(self, batch: dict) -> dict:
        return {"embedding": self.embed_rows(batch[self._column])}


def build_pipeline(job: ComparisonJob, is_fast: bool) -> headrace.Pipeline:
    media, quality = job.media, "fast" if is_fast else "exact"
    if media.data_name == "shards":
        files = headrace.read_webdataset(job.uris).map(lambda sample: {"data": sample["jpg"]})
    else:
        items = [{"input_id": str(index), "uri": uri} for index, uri in enumerate(job.uris)]
        files = headrace.from_items(items).fetch()
    if media.kind == "video":
        options = {"quality": quality, "prefer_keyframes": is_fast and bool(media.fps)}
        rows, column = files.decode_video(fps=media.fps, size=FRAME_SIZE, **options), "frame"
    elif media.kind == "image":
        rows, column = files.decode_image(size=FRAME_SIZE, quality=quality), "image"
    else:
        rows, column = files.decode_audio(sample_rate=SAMPLE_RATE, window_s=WINDOW_S), "samples"
    embeddings = rows.map_batches(Embedder, fn_constructor_args=[column], resources={"model": 1})
    return embeddings.write_delta(job.output_directory)


def run_engine(engine: str, job: ComparisonJob) -> Result:
    name, _, variant = engine.partition("-")
    job.run_directory.mkdir()
    if name == "headrace":
        worker = Worker(job.cpu_count, job.memory_bytes >> 20, {"model": 1})
        with Cluster([worker], job.run_directory) as cluster:
            wall_s = cluster.time_job(build_pipeline(job, variant == "fast"), timeout_s=900)
            violations = cluster.count_violations() | {"errors": cluster.status.error_count}
        peak_mib = cluster.summarize_memory()["peak_mib"]
        cpu_shares = cluster.cpu_account.summarize_shares()
        dataset = DeltaTable(job.output_directory).to_pyarrow_dataset()
    else:
        entry_point, job = (
            f"benchmarks.comparison.peers:run_{name}",
            replace(job, is_exact=bool(variant)),
        )
        peak_mib = run_driver(entry_point, job, uses_own_python=name == "dataloader") / 2**20
        wall_s, violations, cpu_shares = job.read_wall_time()[1], {}, {}
        dataset = pyarrow.dataset.dataset(job.output_directory)
    embeddings = dataset.to_table(columns=["embedding"])["embedding"]
    metrics = {
        "rows_per_s": len(embeddings) / wall_s,
        "wall_s": wall_s,
        "peak_mib": peak_mib,
        "row_count": len(embeddings),
        "mean_value": pc.mean(pc.list_flatten(embeddings)).as_py(),
    }
    shutil.rmtree(job.run_directory)
    violations = {kind: count for kind, count in violations.items() if count}
    return Result(f"{job.name}/{engine}", metrics, violations, cpu_shares=cpu_shares)


def compare_engines(engines: list[str], job: ComparisonJob, repeat_count: int) -> list[Result]:
    """Each run must have the row count and about the mean value of the first."""
    results = []
    for engine in engines * repeat_count:
        results.append(result := run_engine(engine, job))
        metrics, expected = result.metrics, results[0].metrics
        if metrics["row_count"] != expected["row_count"]:
            result.violations["wrong_row_count"] = 1
        if abs(metrics["mean_value"] - expected["mean_value"]) > _MEAN_TOLERANCE:
            result.violations["wrong_value"] = 1
        print(result, file=sys.stderr)
    return results


@click.command(help=__doc__)
@click.argument("names", type=click.Choice(list(WORKLOADS)), nargs=-1, required=True)
@click.option("--engine", "engines", type=click.Choice(ENGINES), multiple=True, default=ENGINES)
@click.option("--cores", "cpu_count", default=8, show_default=True, help="The rest run the store.")
@click.option("--latency-ms", default=20.0, show_default=True)
@click.option("--scale", default=1.0, show_default=True, help="Multiplies the input count.")
@click.option("--repeats", "repeat_count", default=3, show_default=True)
@click.option("--data", type=Path, required=True, help="A directory that keeps the inputs.")
@click.option("--sources", type=Path, help="A directory of natural *.mp4, *.jpg and *.png files.")
def main(names, engines, cpu_count, latency_ms, scale, repeat_count, data, sources) -> None:
    source_paths = sorted(sources.resolve().iterdir()) if sources else []
    data_names = {WORKLOADS[name].data_name for name in names}
    paths = {name: generate_inputs(name, data.resolve(), source_paths) for name in data_names}
    if not is_in_namespace():
        if {"spdl", "ray", "daft"} & {*engines}:
            install_peers()
        enter_namespace()
    cores = sorted(os.sched_getaffinity(0))
    if cpu_count > len(cores):
        raise click.UsageError(f"--cores is {cpu_count}, but only {len(cores)} are allowed")
    engine_cores, results = reserve_spare_cores(cores, cpu_count, len(cores) - cpu_count), []
    os.environ["PYTHONPATH"] = str(REPOSITORY_ROOT)
    move_to_spare_cores()
    with (
        tempfile.TemporaryDirectory(prefix="bench-") as directory,
        start_object_store(Path(directory)) as bucket_uri,
        route_store_through(Link(latency_ms)),
    ):
        os.sched_setaffinity(0, engine_cores)
        for name in names:
            media = WORKLOADS[name]
            files, input_count = (
                paths[media.data_name],
                round(media.inputs_per_core * cpu_count * scale),
            )
            if media.data_name == "shards" and input_count > len(files):
                raise click.UsageError(f"{name} needs {input_count} shards, but {len(files)} exist")
            uris = [str(path) for path in files[:input_count]]
            if media.is_remote:
                uris = [upload_file(Path(uri), bucket_uri) for uri in uris]
            job = ComparisonJob(
                *(name, files[0].parent, Path(directory, "run"), cpu_count),
                _MEMORY_MIB_PER_CORE * cpu_count << 20,
                media=media,
                uris=[uris[index % len(uris)] for index in range(input_count)],
            )
            results += compare_engines(list(engines), job, repeat_count)
    print(format_report(results))
    sys.exit(any(result.violations for result in results))


def upload_file(path: Path, bucket_uri: str) -> str:
    key = f"{path.parent.name}/{path.name}"
    open_store(bucket_uri).put(key, path.read_bytes())
    return f"{bucket_uri}/{key}"


if __name__ == "__main__":
    main()
