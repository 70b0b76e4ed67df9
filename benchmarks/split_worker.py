"""One worker on all cores, with and without `--split`.

Usage: python -m benchmarks.split_worker [--splits 1,4,8] [--repeats 3] [--scale 1] [CASE ...]

`inputs`, `images` and `output` have nearly free stages, so the engine is the limit. `uneven` is
limited by the CPUs, and shows what pinned supervisors cost. A rate covers the time from the
submission to the last commit. Each case alternates the splits on fresh tables and checks the rows.
"""

import argparse
import os
import secrets
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable

import headrace as hr
from benchmarks.harness.network import find_free_address
from headrace.client.process import NodeProcess, stop_processes

_SLOT_COUNT = 8


class Case(NamedTuple):
    input_count: int
    rows_per_input: int
    row_bytes: int
    float_count: int
    # Of an input, from a log-normal distribution.
    median_cpu_s: float = 0.0


_CASES = {
    "inputs": Case(2_000_000, 1, 1, 4),
    "images": Case(600_000, 1, 224 * 224 * 3, 768),
    "output": Case(4_000, 240, 16, 1024),
    "uneven": Case(2_000, 8, 224 * 224 * 3, 768, median_cpu_s=0.1),
}


class Decoder:
    def __init__(self, case: Case) -> None:
        self._case = case
        self._frame = np.ones(case.row_bytes, np.uint8)

    def __call__(self, row: dict[str, Any]) -> Iterator[dict[str, Any]]:
        if self._case.median_cpu_s:
            end_s = time.thread_time() + row["cpu_s"]
            while time.thread_time() < end_s:
                sum(range(1000))
        for _ in range(self._case.rows_per_input):
            yield {"frame": self._frame}


class Model:
    """Sleeps 1 ms per call and 20 microseconds per row, so that a slot takes 50,000 rows/s."""

    def __init__(self, float_count: int) -> None:
        self._noise = np.random.default_rng(0).standard_normal((8192, float_count), np.float32)

    def __call__(self, batch: dict[str, Any]) -> dict[str, Any]:
        row_count = len(batch["frame"])
        time.sleep(0.001 + 20e-6 * row_count)
        return {"embedding": self._noise.take(np.arange(row_count), axis=0, mode="wrap")}


def measure_rate(case: Case, manifest_path: Path, split_count: int) -> float:
    """Return the rows per second of one job on a new cluster."""
    address, token = find_free_address(), secrets.token_hex(32)
    environment = {**os.environ, "HEADRACE_TOKEN": token, "HEADRACE_ADDRESS": address}
    with ExitStack() as cleanup:
        uri = cleanup.enter_context(tempfile.TemporaryDirectory()) + "/table"
        commands = [
            ["coordinator", f"--listen={address}"],
            ["worker", f"--split={split_count}", f"--resource=model={_SLOT_COUNT}"],
        ]
        processes = [NodeProcess(command, environment, show_logs=False) for command in commands]
        cleanup.callback(stop_processes, processes)
        client = hr.Client(address, token=token, connect_timeout_s=60)
        client.wait_for_workers(split_count, timeout_s=60)
        pipeline = (
            hr.read_manifest(str(manifest_path), id_column="id")
            .flat_map(Decoder, fn_constructor_kwargs={"case": case})
            .map_batches(
                Model,
                resources={"model": 1},
                fn_constructor_kwargs={"float_count": case.float_count},
            )
        )
        start_s = time.monotonic()
        client.submit(pipeline.write_delta(uri)).wait()
        elapsed_s = time.monotonic() - start_s
        ids = DeltaTable(uri).to_pyarrow_dataset().to_table(columns=["input_id"])["input_id"]
    row_counts = ids.value_counts().field("counts").to_numpy()
    assert row_counts.tolist() == [case.rows_per_input] * case.input_count
    return len(ids) / elapsed_s


def compare_splits(name: str, case: Case, split_counts: list[int], repeat_count: int) -> None:
    columns = {"id": pa.array(np.arange(case.input_count)).cast(pa.string())}
    if case.median_cpu_s:
        factors = np.random.default_rng().lognormal(size=case.input_count)
        columns["cpu_s"] = pa.array(case.median_cpu_s * factors)
    rates: dict[int, list[int]] = {split_count: [] for split_count in split_counts}
    with tempfile.NamedTemporaryFile(suffix=".parquet") as manifest:
        pq.write_table(pa.table(columns), manifest.name)
        for split_count in repeat_count * split_counts:
            rates[split_count].append(round(measure_rate(case, Path(manifest.name), split_count)))
    for split_count, runs in rates.items():
        megabytes_per_s = np.median(runs) * case.float_count * 4 / 1e6
        print(f"{name} split {split_count}: {runs} rows/s, {megabytes_per_s:.0f} MB/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(_CASES))
    parser.add_argument("--splits", default="1,4,8")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1.0)
    arguments = parser.parse_args()
    split_counts = list(map(int, arguments.splits.split(",")))
    for name in arguments.cases or _CASES:
        case = _CASES[name]._replace(input_count=int(_CASES[name].input_count * arguments.scale))
        compare_splits(name, case, split_counts, arguments.repeats)


if __name__ == "__main__":
    main()
