"""Ordered, async and wide stages, each as a whole job on small and on large inputs.

Usage: python -m benchmarks.stage_kinds [CASE ...]

Every job ends in a count of its rows, which is checked, so writing the table costs nothing.
"""

import asyncio
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np
from deltalake import DeltaTable

import headrace as hr

_BUDGET_MIB = 512
_MODEL_SLOT_COUNT = 4
_MODEL_ROW_S = 0.002
_CALL_S = 0.2
_CONCURRENCY = 1000


def read_rows(input_count: int, rows_per_input: int, frame_bytes: int = 0) -> hr.Pipeline:
    def expand_row(row: dict) -> Iterator[dict]:
        columns = {"frame": np.zeros(frame_bytes, np.uint8)} if frame_bytes else {}
        return ({"index": index, **columns} for index in range(rows_per_input))

    return hr.from_items(range(input_count)).flat_map(expand_row)


def count_rows(rows: Iterator[dict]) -> Iterator[dict]:
    yield {
        "count": sum(
            np.size(row["index"]) if type(row["index"]) is np.ndarray else 1 for row in rows
        )
    }


def run_model(batch: dict) -> dict:
    time.sleep(_MODEL_ROW_S * batch["index"].size)
    return batch


def run_large_model(batch: dict) -> dict:
    time.sleep(2 * _MODEL_ROW_S * batch["index"].size)
    return {"index": batch["index"]}


async def call_service(row: dict, duration_s: float) -> dict:
    await asyncio.sleep(duration_s)
    return row


def widen_row(row: dict) -> dict:
    return row | {f"column{index}": float(index) for index in range(2000)}


def add_model(rows: hr.Pipeline) -> hr.Pipeline:
    return rows.map_batches(run_model, resources={"model": 1})


def add_service(rows: hr.Pipeline, duration_s: float = _CALL_S) -> hr.Pipeline:
    return rows.map(call_service, fn_args=(duration_s,), max_concurrency=_CONCURRENCY)


def add_batches(rows: hr.Pipeline) -> hr.Pipeline:
    return rows.map_batches(lambda batch: batch)


_MODEL_S, _SERVICE_S = _MODEL_ROW_S / _MODEL_SLOT_COUNT, _CALL_S / _CONCURRENCY
_FRAME_BYTES = 224 * 224 * 3
# By name: the arguments of `read_rows`, the stages, and the least possible seconds per row.
CASES: dict[str, tuple[tuple[int, ...], Callable[[hr.Pipeline], hr.Pipeline], float]] = {
    "group": ((100, 10_000), lambda rows: rows, 0),
    "group-short": ((50_000, 4), lambda rows: rows, 0),
    "window": ((100, 10_000), lambda rows: rows.window(16), 0),
    "window-frames": ((20, 2000, _FRAME_BYTES), lambda rows: rows.window(16), 0),
    "batches": ((100, 5000), add_batches, 0),
    "batches-short": ((20_000, 4), add_batches, 0),
    "batches-wide": ((10, 200), lambda rows: add_batches(rows.map(widen_row)), 0),
    "async-instant": ((100, 500), partial(add_service, duration_s=0), 0),
    "async": ((1000, 100), add_service, _SERVICE_S),
    "async-short": ((100_000, 1), add_service, _SERVICE_S),
    "window-model": ((300, 128, _FRAME_BYTES), lambda rows: add_model(rows.window(16)), _MODEL_S),
    "model-window": ((300, 128, _FRAME_BYTES), lambda rows: add_model(rows).window(16), _MODEL_S),
    "model-window-long": (
        (1, 40_000, _FRAME_BYTES),
        lambda rows: add_model(rows).window(16),
        _MODEL_S,
    ),
    "window-model-100x": (
        (1, 100 * _BUDGET_MIB, 1 << 20),
        lambda rows: rows.window(4).map_batches(run_large_model, resources={"model": 1}),
        2 * _MODEL_S,
    ),
}


def time_case(cluster: hr.LocalCluster, name: str) -> None:
    source_arguments, add_stages, ideal_row_s = CASES[name]
    row_count = source_arguments[0] * source_arguments[1]
    pipeline = add_stages(read_rows(*source_arguments)).flat_map_groups(count_rows)
    with tempfile.TemporaryDirectory() as table_uri:
        start_s = time.monotonic()
        status = cluster.client.submit(pipeline.write_delta(table_uri)).wait(120)
        wall_s = time.monotonic() - start_s
        counts = DeltaTable(table_uri).to_pyarrow_dataset().to_table()["count"].to_pylist()
    assert counts == [source_arguments[1]] * source_arguments[0], f"{name}: wrong row counts"
    efficiency = f"efficiency {ideal_row_s * row_count / wall_s:.3f}" if ideal_row_s else ""
    busy = " ".join(f"{stage.name}:{stage.busy_share:.2f}" for stage in status.stages)
    print(f"{name:18}{wall_s:6.2f} s {wall_s / row_count * 1e6:8.1f} us/row {efficiency} {busy}")


if __name__ == "__main__":
    resources = {"model": _MODEL_SLOT_COUNT // 2}
    with hr.LocalCluster(workers=2, memory=_BUDGET_MIB << 20, resources=resources) as local_cluster:
        for case_name in sys.argv[1:] or CASES:
            time_case(local_cluster, case_name)
