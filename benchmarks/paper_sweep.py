"""The memory sweep of the streaming batch paper (arXiv:2501.12407).

160 inputs each take 5 s of CPU time and then produce 500 rows of 1 MB. A transform takes 0.5 s of
CPU time per 100 rows. Inference holds one of 4 slots, and no core, for 0.5 s per 100 rows.
"""

import time
from collections.abc import Iterator

import numpy as np
from deltalake import DeltaTable

import headrace
from benchmarks.harness.cluster import Cluster
from benchmarks.harness.spin import spin_until
from benchmarks.harness.topology import Worker
from benchmarks.harness.trial import Result, Trial

BUDGETS_GB = (1, 3, 6, 8, 16)
CPU_COUNT = 8

_OPTIMUM_S = 153
_INPUT_COUNT = 160
_ROWS_PER_INPUT = 500
_VALUES_PER_ROW = 10**6 // 8
_LOAD_S = 5
_ROW_S = 0.005


def run_sweep_point(budget_gb: int, trial: Trial) -> Iterator[Result]:
    first_value = trial.seed
    expected_values = first_value + 1 + np.arange(_INPUT_COUNT * _ROWS_PER_INPUT)

    def load_rows(row: dict) -> Iterator[dict]:
        spin_until(time.thread_time() + _LOAD_S)
        for row_index in range(_ROWS_PER_INPUT):
            value = first_value + int(row["input_id"]) * _ROWS_PER_INPUT + row_index
            yield {"values": np.full(_VALUES_PER_ROW, value)}

    def transform_batch(batch: dict) -> dict:
        deadline = time.thread_time() + _ROW_S * len(batch["values"])
        values = batch["values"] + 1
        spin_until(deadline)
        return {"values": values}

    def infer_batch(batch: dict) -> dict:
        deadline = time.monotonic() + _ROW_S * len(batch["values"])
        means = batch["values"].sum(axis=1) / _VALUES_PER_ROW
        time.sleep(max(0.0, deadline - time.monotonic()))
        return {"mean": means}

    table_uri = trial.directory / "output"
    pipeline = (
        headrace.from_items({"input_id": f"{index:03d}"} for index in range(_INPUT_COUNT))
        .flat_map(load_rows)
        .map_batches(transform_batch, batch_size=100)
        .map_batches(infer_batch, batch_size=100, resources={"model": 1})
        .write_delta(table_uri)
    )
    worker = Worker(CPU_COUNT, budget_gb * 10**9 >> 20, {"model": 4})
    with Cluster([worker], trial.directory) as cluster:
        wall_s = cluster.time_job(pipeline, timeout_s=4 * _OPTIMUM_S)
        violations = cluster.count_violations()
    table = DeltaTable(table_uri).to_pyarrow_table()
    means = table.sort_by([("input_id", "ascending"), ("row_index", "ascending")])["mean"]
    violations["wrong_value"] = int(not np.array_equal(means, expected_values))
    figures = {"wall_s": wall_s, "efficiency": _OPTIMUM_S / wall_s} | cluster.summarize_memory()
    yield Result(trial.name, figures, violations)
