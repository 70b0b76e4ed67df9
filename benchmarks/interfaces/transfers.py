"""The throughput of jobs that only move bytes: to the table, or from one worker to another."""

import contextlib
import time
from collections.abc import Iterator

import numpy as np
import psutil
from deltalake import DeltaTable

import headrace
from benchmarks.harness.cluster import Cluster
from benchmarks.harness.object_store import start_object_store
from benchmarks.harness.topology import Worker
from benchmarks.harness.trial import Result, Trial

_ROWS_PER_INPUT = 100
_VALUES_PER_ROW = 25_000
_FRAME_SHAPE = (224, 224, 3)
_MODEL_FRAMES_PER_S = 20_000


def time_output(trial: Trial) -> Iterator[Result]:
    """Write 2 GB of random values from one four-core worker. The S3 server has four more cores."""
    row_count = 20_000
    stores = {
        "output/local": contextlib.nullcontext(trial.directory),
        "output/s3": start_object_store(trial.directory),
    }
    for case, store in stores.items():
        with store as root_uri:
            pipeline = _build_rows(trial.seed, row_count).write_delta(f"{root_uri}/table")
            result = _time_transfer(case, trial, [Worker(4, 2048)], pipeline, row_count)
            batches = DeltaTable(pipeline.table_uri).to_pyarrow_dataset().to_batches(batch_size=500)
            arrays = (batch["values"].flatten().to_numpy() for batch in batches)
            sums = np.concatenate([_sum_rows(values) for values in arrays])
        result.violations |= _check_sums(sums, trial.seed, row_count)
        yield result


def time_exchange(trial: Trial) -> Iterator[Result]:
    """Send 5 GB from one four-core worker to another, which reduces each row to its sum."""

    def sum_batch(batch: dict) -> dict:
        return {"sum": batch["values"].sum(axis=1, dtype=np.int64)}

    row_count = 50_000
    workers = [Worker(4, 1024, {"producer": 2}), Worker(4, 1024, {"consumer": 2})]
    rows = _build_rows(trial.seed, row_count, resources={"producer": 1})
    reduced_rows = rows.map_batches(sum_batch, resources={"consumer": 1})
    for case, use_tls in {"exchange/plain": False, "exchange/tls": True}.items():
        pipeline = reduced_rows.write_delta(trial.directory / case / "table")
        result = _time_transfer(case, trial, workers, pipeline, row_count, use_tls)
        sums = DeltaTable(pipeline.table_uri).to_pyarrow_table()["sum"].to_numpy()
        result.violations |= _check_sums(sums, trial.seed, row_count)
        yield result


def time_feeding(trial: Trial, model_s: float = 30, decoder_count: int = 3) -> Iterator[Result]:
    """Remote decoders, which only copy frames, feed one model that sleeps for 50 µs per frame."""
    frame = np.random.default_rng(trial.seed).integers(0, 256, _FRAME_SHAPE, np.uint8)

    def decode_clip(row: dict) -> Iterator[dict]:
        for index in range(row["item"], row["item"] + _ROWS_PER_INPUT):
            decoded = frame.copy()
            decoded[-1, -1] = list(index.to_bytes(3))
            yield {"frame": decoded}

    def embed_frames(batch: dict) -> dict:
        time.sleep(len(batch["frame"]) / _MODEL_FRAMES_PER_S)
        return {"index": batch["frame"][:, -1, -1] @ np.array([1 << 16, 1 << 8, 1])}

    frame_count = int(model_s * _MODEL_FRAMES_PER_S)
    decoder_cores = 6 // decoder_count
    decoder = Worker(decoder_cores, 1024 * decoder_cores, {"decoder": decoder_cores})
    workers = [*[decoder] * decoder_count, Worker(6, 4096, {"model": 1})]
    embeddings = (
        headrace.from_items(range(0, frame_count, _ROWS_PER_INPUT))
        .flat_map(decode_clip, resources={"decoder": 1})
        .map_batches(embed_frames, resources={"model": 1})
    )
    for case, use_tls in {"feeding/plain": False, "feeding/tls": True}.items():
        (run_directory := trial.directory / case).mkdir(parents=True)
        pipeline = embeddings.write_delta(run_directory / "table")
        with Cluster(workers, run_directory, use_tls=use_tls) as cluster:
            wall_s = cluster.time_job(pipeline, timeout_s=20 * model_s)
            supervisors = [p for p in psutil.Process().children() if "worker" in p.cmdline()]
            cpu_s = sum(sum(process.cpu_times()[:2]) for process in supervisors)
            violations = cluster.count_violations()
        indexes = np.sort(DeltaTable(pipeline.table_uri).to_pyarrow_table()["index"])
        violations["wrong_value"] = int(not np.array_equal(indexes, np.arange(frame_count)))
        metrics = {
            "efficiency": model_s / wall_s,
            "supervisor_cpu_s_per_gb": cpu_s / (frame_count * frame.nbytes / 1e9),
        }
        yield Result(case, metrics, violations)


def _generate_values(seed: int) -> np.ndarray:
    return np.random.default_rng(seed).integers(-(2**30), 2**30, _VALUES_PER_ROW, np.int32)


def _build_rows(seed: int, row_count: int, **options) -> headrace.Pipeline:
    values = _generate_values(seed)

    def produce_rows(row: dict) -> Iterator[dict]:
        for index in range(row["item"], row["item"] + _ROWS_PER_INPUT):
            yield {"values": values + index}

    inputs = headrace.from_items(range(0, row_count, _ROWS_PER_INPUT))
    return inputs.flat_map(produce_rows, **options)


def _sum_rows(values: np.ndarray) -> np.ndarray:
    return values.reshape(-1, _VALUES_PER_ROW).sum(axis=1, dtype=np.int64)


def _check_sums(sums: np.ndarray, seed: int, row_count: int) -> dict[str, int]:
    expected_sums = _sum_rows(_generate_values(seed)) + np.arange(row_count) * _VALUES_PER_ROW
    return {"wrong_value": int(not np.array_equal(np.sort(sums), expected_sums))}


def _time_transfer(
    case: str,
    trial: Trial,
    workers: list[Worker],
    pipeline: headrace.Pipeline,
    row_count: int,
    use_tls: bool = False,
) -> Result:
    run_directory = trial.directory / case
    run_directory.mkdir(parents=True)
    with Cluster(workers, run_directory, use_tls=use_tls) as cluster:
        wall_s = cluster.time_job(pipeline, timeout_s=120)
        violations = cluster.count_violations()
    return Result(case, {"mb_per_s": row_count * _VALUES_PER_ROW * 4 / 1e6 / wall_s}, violations)
