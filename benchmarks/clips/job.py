"""Runs a dataset on a Headrace cluster with default settings, and checks the outcome."""

import contextlib
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import headrace
from benchmarks.clips import metrics
from benchmarks.clips.dataset import Dataset
from benchmarks.clips.spec import ModelSpec, Workload
from benchmarks.clips.stages import CpuMeter, Model, decode_frames, resize_frame
from benchmarks.clips.verification import check_snapshots, check_table
from benchmarks.harness.cluster import Cluster
from benchmarks.harness.object_store import route_store_through, start_object_store
from benchmarks.harness.trial import Result
from headrace.storage.store import open_store


def build_pipeline(
    workload: Workload, manifest_uri: str, table_uri: str, run_directory: Path
) -> headrace.Pipeline:
    decode_meter, resize_meter = (
        CpuMeter(name, run_directory) if workload.measures_cpu else None
        for name in ("decode", "resize")
    )

    def decode(row: dict) -> Iterator[dict]:
        start_time = decode_meter and time.thread_time()
        for frame_index, frame in enumerate(decode_frames(row["data"], workload)):
            if decode_meter:
                decode_meter.record_rows(1, start_time)
            yield {"frame_index": frame_index, "frame": frame}
            start_time = decode_meter and time.thread_time()

    def resize(row: dict) -> dict:
        start_time = resize_meter and time.thread_time()
        frame = resize_frame(row["frame"], workload.model_input_size)
        if resize_meter:
            resize_meter.record_rows(1, start_time)
        return row | {"frame": frame}

    class Embedder:
        def __init__(self, spec: ModelSpec) -> None:
            self._model = Model(spec, workload.embedding_length, run_directory)
            self._is_last = spec == workload.models[-1]

        def __call__(self, batch: dict) -> dict:
            embeddings = self._model.embed_frames(batch["frame"])
            if "embedding" in batch:
                # All models compute the same values, so the mean is correct only if each one is.
                embeddings = (embeddings + batch["embedding"]) / 2
            columns = {"frame_index": batch["frame_index"], "embedding": embeddings}
            return columns if self._is_last else columns | {"frame": batch["frame"]}

    pipeline = (
        headrace.read_manifest(manifest_uri, id_column="id", uri_column="uri")
        .fetch()
        .flat_map(decode, timeout_s=workload.decode_timeout_s)
        .map(resize)
    )
    for spec in workload.models:
        resources = {spec.resource: 1} if spec.has_slots else None
        pipeline = pipeline.map_batches(Embedder, fn_constructor_args=[spec], resources=resources)
    return pipeline.write_delta(table_uri)


def measure_headrace(case: str, dataset: Dataset, run_directory: Path) -> Result:
    manifest_uri, table_uri = str(dataset.manifest_path), str(run_directory / "output")
    with contextlib.ExitStack() as cleanup:
        store_route = contextlib.nullcontext()
        if link := dataset.workload.store_link:
            bucket_uri = cleanup.enter_context(start_object_store(run_directory))
            manifest_uri, table_uri = _upload_dataset(dataset, bucket_uri), f"{bucket_uri}/output"
            store_route = route_store_through(link)
        with store_route:
            result = _run_job(case, dataset, manifest_uri, table_uri, run_directory)
        result.violations |= check_table(dataset, table_uri)
    return result


def _upload_dataset(dataset: Dataset, bucket_uri: str) -> str:
    """Copy the clips to `bucket_uri`, and return the URI of their manifest."""
    store = open_store(bucket_uri)
    paths = {clip.relative_path for clip in dataset.clips.values()}
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda path: store.put(path, (dataset.directory / path).read_bytes()), paths))
    store.put("manifest.parquet", dataset.encode_manifest(bucket_uri))
    return f"{bucket_uri}/manifest.parquet"


def _run_job(
    case: str, dataset: Dataset, manifest_uri: str, table_uri: str, run_directory: Path
) -> Result:
    workload = dataset.workload
    pipeline = build_pipeline(workload, manifest_uri, table_uri, run_directory)
    lower_bound_s = metrics.compute_lower_bound(dataset)
    cluster = Cluster(workload.workers, run_directory, workload.node_link, workload.use_tls)
    stopped = threading.Event()
    with cluster, ThreadPoolExecutor() as pool:
        if workload.fault_steps:
            faults = pool.submit(
                cluster.inject_faults, workload.fault_steps, lower_bound_s, stopped
            )
            snapshots = pool.submit(check_snapshots, dataset, table_uri, stopped)
        start_time = time.monotonic()
        try:
            wall_s = cluster.time_job(pipeline, timeout_s=5 * lower_bound_s + 30)
        finally:
            stopped.set()
        violations = {}
        if workload.fault_steps:
            violations["fault_steps_skipped"] = len(workload.fault_steps) - faults.result()
            violations |= snapshots.result()
        violations |= cluster.count_violations()

    violations["over_model_slots"] = sum(
        metrics.ModelTrace(workload, model, run_directory).exceeds_slot_count()
        for model in workload.models
        if model.has_slots
    )
    trace = metrics.read_slowest_trace(workload, run_directory)
    cpu_s = metrics.read_cpu_time(dataset, run_directory) if workload.measures_cpu else 0.0
    figures = metrics.summarize_run(dataset, trace, start_time, wall_s, cpu_s)
    if not all(clip.is_valid for clip in dataset.clips.values()):
        output_s = min(max(cluster.output_times_s.values()), wall_s)
        figures["output_efficiency"] = figures["efficiency"] * wall_s / output_s
        figures["tail_s"] = wall_s - output_s
    timeline = cluster.sampler.build_timeline(start_time, wall_s)
    timeline["model"] = trace.build_timeline(start_time, wall_s)
    return Result(
        case,
        figures | cluster.summarize_memory(),
        violations,
        timeline,
        cluster.cpu_account.summarize_shares(),
    )
