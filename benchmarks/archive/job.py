"""One run of the archive job on a fresh cluster, and the verification of its tables."""

import os
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
from deltalake import DeltaTable
from numpy.typing import ArrayLike

import headrace
from benchmarks.archive.losses import Preemption
from benchmarks.archive.model import compute_embeddings, embed_frames
from benchmarks.archive.preemption import PreemptibleCluster
from benchmarks.archive.recordings import SAMPLE_FPS, Recording, SegmentLibrary
from benchmarks.harness.network import Link, TrafficCounter
from benchmarks.harness.object_store import route_store_through
from benchmarks.harness.topology import Worker
from benchmarks.video.readers import FRAME_RATE, FRAME_SIZE
from headrace.storage.store import get_delta_location

MODEL_NAMES = ("first", "second")
MEMORY_MIB_PER_CORE = 2048
_TIMEOUT_S = 7200


@dataclass(frozen=True)
class ArchiveJob:
    inputs: list[Recording]
    library: SegmentLibrary
    bucket_uri: str
    workers: list[Worker]
    latency_ms: float
    model_row_s: float
    run_bare_slice: Callable[[], None]


@dataclass(frozen=True)
class Measurement:
    """What one run cost.

    Attributes:
        wall_s: Like all other figures, it omits the slices of the bare decoders.
        paid_core_s: The time of all cores, without the boot of replacements.
        computed_row_counts: How many rows of each input the first model was called with.
    """

    wall_s: float
    paid_core_s: float
    loss_count: int
    computed_row_counts: np.ndarray
    model_cpu_s_per_row: float
    request_count: int
    response_bytes: int
    peak_mib: float
    cpu_shares: dict[str, float]
    idle_by_tenth: list[float]
    decoder_states: dict[str, float]
    violations: dict[str, int]


class SleepingModel:
    """Returns embeddings, and logs its own CPU time.

    The first model also logs the time, the input's number and the frame index of each row.
    """

    def __init__(self, name: str, row_s: float, log_directory: str) -> None:
        self._name, self._row_s, self._log_directory = name, row_s, log_directory
        # The supervisor inspects each open, which would add to its CPU time for each call.
        self._log_fds: dict[str, int] = {}

    def __call__(self, batch: dict) -> dict:
        start_cpu_s = time.thread_time()
        embeddings = embed_frames(batch["frame"], self._row_s)
        if self._name == MODEL_NAMES[0]:
            times = np.full(len(embeddings), time.time())
            columns = times, batch["number"], batch["frame_index"]
            self._append_values("rows", np.column_stack(columns))
        self._append_values("cpu", [time.thread_time() - start_cpu_s])
        return {"frame_index": batch["frame_index"], self._name: embeddings}

    def _append_values(self, suffix: str, values: ArrayLike) -> None:
        if suffix not in self._log_fds:
            path = f"{self._log_directory}/{os.getpid()}.{suffix}"
            self._log_fds[suffix] = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        os.write(self._log_fds[suffix], np.asarray(values, np.float64).tobytes())


def read_model_logs(directory: Path) -> tuple[np.ndarray, float]:
    """Return the three values that were logged for each row, and the CPU time of all calls."""
    rows = np.concatenate([[], *map(np.fromfile, directory.glob("*.rows"))]).reshape(-1, 3)
    return rows, sum(float(np.fromfile(path).sum()) for path in directory.glob("*.cpu"))


def run_job(
    job: ArchiveJob, directory: Path, preemption: Preemption | None, rng: np.random.Generator
) -> Measurement:
    directory.mkdir()
    table_uri = f"{job.bucket_uri}/{directory.name}"
    counter = TrafficCounter(f"/{job.bucket_uri.removeprefix('s3://')}/inputs/")
    stopped = threading.Event()
    with (
        route_store_through(Link(job.latency_ms), counter),
        PreemptibleCluster(job.workers, directory) as cluster,
    ):
        with ThreadPoolExecutor(2) as pool:
            futures = [pool.submit(cluster.pause_periodically, job.run_bare_slice, stopped)]
            if preemption:
                losses = preemption.draw_losses(len(job.workers), rng)
                futures.append(pool.submit(cluster.preempt_workers, losses, stopped))
            try:
                total_s = cluster.time_job(_build_pipeline(job, table_uri, directory), _TIMEOUT_S)
            finally:
                stopped.set()
            end_time = time.monotonic()
        for future in futures:
            future.result()
        violations = cluster.count_violations()
    wall_s = cluster.measure_unpaused_time(end_time - total_s, end_time)
    boots_s = [
        cluster.measure_unpaused_time(start, min(end, end_time))
        for start, end in cluster.boot_intervals
        if start < end_time
    ]
    # The account cannot tell the slices from other load and from idle time.
    cpu_shares = {
        role: share * total_s / wall_s
        for role, share in cluster.cpu_account.summarize_shares().items()
        if not role.startswith(("idle", "other", "stolen"))
    }
    decoder = next(stage for stage in cluster.status.stages if stage.name == "decode_video")
    rows, model_cpu_s = read_model_logs(directory)
    numbers = rows[:, 1].astype(int)
    return Measurement(
        wall_s,
        (wall_s * len(job.workers) - sum(boots_s)) * job.workers[0].cpu_count,
        len(boots_s),
        np.bincount(numbers, minlength=len(job.inputs)),
        model_cpu_s / len(numbers),
        counter.request_count,
        counter.response_bytes,
        cluster.summarize_memory()["peak_mib"],
        cpu_shares | {"idle_or_other": 100 - sum(cpu_shares.values())},
        cluster.cpu_account.list_idle_shares(),
        {name: getattr(decoder, f"{name}_share") for name in ("busy", "starved", "blocked")},
        violations | _count_violations(job, table_uri),
    )


def _build_pipeline(
    job: ArchiveJob, table_uri: str, log_directory: Path
) -> headrace.CombinedPipeline:
    items = [
        {"input_id": str(number), "number": number, "uri": recording.uri}
        for number, recording in enumerate(job.inputs)
    ]
    frames = headrace.from_items(items).fetch().decode_video(fps=SAMPLE_FPS, size=FRAME_SIZE)
    branches = (
        frames.map_batches(
            SleepingModel,
            name=name,
            resources={name: 1},
            fn_constructor_args=[name, job.model_row_s, str(log_directory)],
        ).write_delta(f"{table_uri}/{name}")
        for name in MODEL_NAMES
    )
    return headrace.combine(*branches)


def open_table(uri: str) -> DeltaTable | None:
    location, options = get_delta_location(uri)
    exists = DeltaTable.is_deltatable(location, options)
    return DeltaTable(location, storage_options=options) if exists else None


def _count_violations(job: ArchiveJob, table_uri: str) -> Counter[str]:
    counts = (_count_table_violations(job, f"{table_uri}/{name}", name) for name in MODEL_NAMES)
    return sum(counts, Counter())


def _count_table_violations(job: ArchiveJob, table_uri: str, column: str) -> Counter[str]:
    table = open_table(table_uri).to_pyarrow_table()
    errors = open_table(f"{table_uri}/_errors")
    entries = (
        errors.to_pyarrow_table(columns=["input_id", "error_type"]).to_pylist() if errors else []
    )
    violations: Counter[str] = Counter()
    for number, recording in enumerate(job.inputs):
        rows = table.filter(pc.field("input_id") == str(number)).sort_by("row_index")
        error_types = [entry["error_type"] for entry in entries if entry["input_id"] == str(number)]
        if recording.is_damaged:
            violations["undetected_damage"] += len(rows) > 0 or error_types != ["MediaError"]
            continue
        frame_indices = range(0, recording.duration_s * FRAME_RATE, FRAME_RATE // SAMPLE_FPS)
        if error_types:
            violations["valid_input_in_error_table"] += 1
        elif rows["frame_index"].to_pylist() != list(frame_indices):
            violations["wrong_frames"] += 1
        else:
            expected = compute_embeddings(job.library.read_checksums(recording)).ravel()
            values = pc.list_flatten(rows[column]).to_numpy()
            violations["wrong_value"] += not np.array_equal(values, expected)
    return violations
