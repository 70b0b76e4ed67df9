"""Runs the coordinators, submits the job, records its status and verifies its tables."""

import contextlib
import itertools
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deltalake import DeltaTable

import headrace
from benchmarks.archive.job import MODEL_NAMES, SleepingModel
from benchmarks.archive.losses import MODES
from benchmarks.archive.model import compute_embeddings
from benchmarks.archive.recordings import SAMPLE_FPS
from benchmarks.time_breakdown.catalog import Catalog
from benchmarks.time_breakdown.input_server import build_uri
from benchmarks.time_breakdown.machine import MODEL_LOG_DIRECTORY
from benchmarks.time_breakdown.records import Records
from benchmarks.video.readers import FRAME_RATE, FRAME_SIZE
from headrace.storage.store import get_delta_location, open_store

# Between these shares of the limit, all workers have started and inputs remain.
STEADY_SHARES = 0.15, 0.8
_MODEL_UTILIZATION, _MEAN_DURATION_S, _DAMAGED_SHARE = 0.8, 450, 0.01
_STARTUP_TIMEOUT_S, _REPORT_TIMEOUT_S, _STATUS_INTERVAL_S = 75, 60, 2


@dataclass(frozen=True)
class Settings:
    run_uri: str
    addresses: str
    machine_count: int
    limit_s: float
    timeout_s: float
    embedding_length: int
    seed: int
    # When a third of the machines and the active coordinator go silent, if at all.
    loss_s: float | None
    # The time between the losses of single machines, if any.
    preemption_interval_s: float | None
    replacement_s: float


class ShortModel(SleepingModel):
    """Returns the first `length` elements of each embedding, so that one store can hold all."""

    def __init__(self, name: str, row_s: float, length: int) -> None:
        super().__init__(name, row_s, str(MODEL_LOG_DIRECTORY))
        self._column, self._length = name, length

    def __call__(self, batch: dict) -> dict:
        result = super().__call__(batch)
        return result | {self._column: result[self._column][:, : self._length].copy()}


def compute_bare_s(machine: dict[str, Any], video_s: dict[str, float]) -> float:
    """Return the core-seconds that the faster bare decoder of `machine` needs for `video_s`."""
    return min(sum(costs[key] * video_s[key] for key in video_s) for costs in machine["costs"])


def compute_limit_s(machines: list[dict[str, Any]], video_s: dict[str, float]) -> float:
    return 1 / sum(item["core_count"] / compute_bare_s(item, video_s) for item in machines)


def run_driver(catalog: Catalog, settings: Settings, directory: Path) -> None:
    records, coordinators = Records(settings.run_uri), []
    try:
        for index, address in enumerate(settings.addresses.split(",")):
            coordinators.append(_start_coordinator(settings, address, directory / f"{index}.log"))
            time.sleep(5)
        machines = records.collect("machines", settings.machine_count, _STARTUP_TIMEOUT_S)
        inputs, video_s = _draw_inputs(catalog, list(machines.values()), settings)
        worker_count = sum(machine["worker_count"] for machine in machines.values())
        client = headrace.Client(settings.addresses)
        with contextlib.suppress(TimeoutError):  # The report shows the idle cores of the others.
            client.wait_for_workers(worker_count, timeout_s=_STARTUP_TIMEOUT_S)
        limit_s = compute_limit_s(list(machines.values()), video_s)
        row_s = _MODEL_UTILIZATION * limit_s * worker_count / (SAMPLE_FPS * sum(video_s.values()))
        pipeline = _build_pipeline(inputs, row_s, settings)
        job = {"inputs": inputs, "video_s": video_s, "row_s": row_s, "start_time": time.time()}
        job |= {
            "losses": _plan_losses(sorted(machines), job["start_time"], settings),
            "replacement_s": settings.replacement_s,
            "embedding_length": settings.embedding_length,
        }
        records.write("plan", {key: value for key, value in job.items() if key != "inputs"})
        if settings.loss_s:
            timer = threading.Timer(settings.loss_s, coordinators[0].send_signal, [signal.SIGSTOP])
            timer.daemon = True
            timer.start()
        job |= _follow_job(client, pipeline, coordinators, settings.timeout_s)
        records.write("job", job)
    finally:
        records.write("end", {})
        records.collect("results", settings.machine_count, _REPORT_TIMEOUT_S)
        for process in coordinators:
            process.kill()


def count_violations(catalog: Catalog, run_uri: str, job: dict[str, Any]) -> Counter[str]:
    """Compare every row and error entry of both tables with a plain PyAV loop's frames."""
    violations: Counter[str] = Counter()
    indexes, is_damaged = np.array(job["inputs"]).T
    checksums = [catalog.library.read_checksums(item.recording) for item in catalog.items]
    distinct, codes = np.unique(np.concatenate(checksums), return_inverse=True)
    expected = compute_embeddings(distinct.tolist())[:, : job["embedding_length"]]
    lengths = np.array([len(values) for values in checksums])
    offsets, row_counts = (
        (np.cumsum(lengths) - lengths)[indexes],
        lengths[indexes] * ~(is_damaged > 0),
    )
    first_rows = np.cumsum(row_counts) - row_counts
    for name in MODEL_NAMES:
        occurrence_counts = np.zeros(row_counts.sum(), int)
        for batch in _read_files(f"{run_uri}/{name}"):
            numbers = pc.cast(batch["input_id"], "int64").to_numpy()
            rows = batch["row_index"].to_numpy()
            if (rows >= row_counts[numbers]).any():
                violations["unexpected_rows"] += 1
                continue
            np.add.at(occurrence_counts, first_rows[numbers] + rows, 1)
            frame_indexes = rows * (FRAME_RATE // SAMPLE_FPS)
            violations["wrong_frames"] += int(
                (batch["frame_index"].to_numpy() != frame_indexes).sum()
            )
            values = pc.list_flatten(batch[name]).to_numpy().reshape(-1, expected.shape[1])
            is_wrong = (values != expected[codes[offsets[numbers] + rows]]).any(axis=1)
            violations["wrong_values"] += int(is_wrong.sum())
        violations["missing_rows"] += int((occurrence_counts == 0).sum())
        violations["duplicate_rows"] += int((occurrence_counts > 1).sum())
        entries = Counter((str(number), "MediaError") for number in np.flatnonzero(is_damaged))
        errors = _open_table(f"{run_uri}/{name}/_errors").to_pyarrow_table().to_pylist()
        entries.subtract((entry["input_id"], entry["error_type"]) for entry in errors)
        violations["wrong_entries"] += sum(map(abs, entries.values()))
    return violations


def _plan_losses(names: list[str], start_time: float, settings: Settings) -> dict[str, Any]:
    """Return when and how each machine is lost. Single losses end with `STEADY_SHARES`."""
    losses = {}
    if interval_s := settings.preemption_interval_s:
        times_s = np.arange(interval_s, STEADY_SHARES[1] * settings.limit_s, interval_s)
        for name, time_s, mode in zip(names, times_s, itertools.cycle(MODES["mixed"])):
            losses[name] = {"time": start_time + time_s, "mode": mode}
    if settings.loss_s:
        loss = {"time": start_time + settings.loss_s, "mode": "silent"}
        losses |= dict.fromkeys(names[::3], loss)
    return losses


def _read_files(uri: str) -> Iterator[pa.Table]:
    """Yield the table's data files. A dataset scan reads thousands of small ones too slowly."""
    store = open_store(uri)
    paths = pa.table(_open_table(uri).get_add_actions())["path"].to_pylist()
    with ThreadPoolExecutor(64) as pool:
        for start in range(0, len(paths), 512):
            for data in pool.map(store.read, paths[start : start + 512]):
                yield pq.read_table(pa.BufferReader(data))


def _open_table(uri: str) -> DeltaTable:
    location, options = get_delta_location(uri)
    return DeltaTable(location, storage_options=options)


def _start_coordinator(settings: Settings, address: str, log_path: Path) -> psutil.Popen:
    command = [sys.executable, "-m", "headrace", "coordinator", "--standby", f"--listen={address}"]
    with log_path.open("wb") as log:
        return psutil.Popen(
            [*command, f"--state={settings.run_uri}/state"], stdout=log, stderr=subprocess.STDOUT
        )


def _draw_inputs(
    catalog: Catalog, machines: list[dict[str, Any]], settings: Settings
) -> tuple[list[tuple[int, int]], dict[str, float]]:
    """Return each input's catalog index and damage flag, and the valid seconds per encoding."""
    rng, keys = np.random.default_rng(settings.seed), list(machines[0]["costs"][0])
    video_s_per_s = 1 / compute_limit_s(machines, dict.fromkeys(keys, 1 / len(keys)))
    indexes = catalog.draw_indexes(settings.limit_s * video_s_per_s, _MEAN_DURATION_S, rng)
    is_damaged = rng.permutation(len(indexes)) < len(indexes) * _DAMAGED_SHARE
    video_s: Counter[str] = Counter()
    for index in indexes[~is_damaged]:
        recording = catalog.items[index].recording
        video_s[recording.encoding.name] += recording.duration_s
    return list(zip(indexes.tolist(), is_damaged.astype(int).tolist(), strict=True)), video_s


def _build_pipeline(
    inputs: list[tuple[int, int]], row_s: float, settings: Settings
) -> headrace.CombinedPipeline:
    items = [
        {"input_id": str(number), "number": number, "uri": build_uri(number, *item)}
        for number, item in enumerate(inputs)
    ]
    frames = headrace.from_items(items).fetch().decode_video(fps=SAMPLE_FPS, size=FRAME_SIZE)
    branches = (
        frames.map_batches(
            ShortModel,
            name=name,
            resources={name: 1},
            fn_constructor_args=[name, row_s, settings.embedding_length],
        ).write_delta(f"{settings.run_uri}/{name}")
        for name in MODEL_NAMES
    )
    return headrace.combine(*branches)


def _follow_job(
    client: headrace.Client,
    pipeline: headrace.CombinedPipeline,
    coordinators: list[psutil.Popen],
    timeout_s: float,
) -> dict[str, Any]:
    timeline: list[dict[str, Any]] = []
    deadline, job = time.time() + timeout_s, client.submit(pipeline)

    def record_status(status: headrace.JobStatus) -> None:
        is_due = not timeline or time.time() >= timeline[-1]["time"] + _STATUS_INTERVAL_S
        if not is_due and not status.has_ended:
            return
        cpu_s = sum(sum(process.cpu_times()[:2]) for process in coordinators)
        rss_bytes = max(process.memory_info().rss for process in coordinators)
        timeline.append(
            msgspec.to_builtins(
                msgspec.structs.replace(status, table_statuses={}, recent_errors=[])
            )
            | {"time": time.time(), "coordinator_cpu_s": cpu_s, "coordinator_bytes": rss_bytes}
        )

    try:
        job.wait(deadline - time.time(), on_status=record_status)
    except (TimeoutError, headrace.HeadraceError) as error:
        print(f"the job has not succeeded: {error!r}", file=sys.stderr)
    end_time, events = time.time(), msgspec.to_builtins(job.get_history().events)
    return {"end_time": end_time, "timeline": timeline, "events": events}
