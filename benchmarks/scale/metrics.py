"""Compute the reported figures from verified rows and samples. Times are `time.time()`."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from headrace.storage.store import open_store

WARMUP_S = 20.0
# The steady state ends when this share of the rows is computed.
STEADY_ROW_SHARE = 0.95
TIMELINE_INTERVAL_S = 10


def summarize_throughput(rows: np.ndarray, start_s: float, end_s: float) -> dict:
    input_count = int(rows["position"].max()) + 1
    return {
        "wall_s": end_s - start_s,
        "verified_row_count": len(rows),
        "first_row_s": rows["end_s"].min() - start_s,
        "last_row_s": rows["end_s"].max() - start_s,
        "inputs_per_s": input_count / (end_s - start_s),
    }


def summarize_models(
    rows: np.ndarray, start_s: float, end_s: float, slot_count: int, frames_per_s: float
) -> dict:
    """Only committed rows count: model time spent on a lost attempt is counted as idle."""
    times_s, busy_s = rows["end_s"] - start_s, rows["busy_s"].astype(float)
    steady_end_s = np.quantile(times_s, STEADY_ROW_SHARE)
    steady_start_s = min(WARMUP_S, steady_end_s / 2)
    is_steady = (times_s >= steady_start_s) & (times_s < steady_end_s)
    slot_s = slot_count * (steady_end_s - steady_start_s)
    interval_busy_s = np.bincount((times_s // TIMELINE_INTERVAL_S).astype(int), busy_s)
    return {
        "efficiency": len(rows) / frames_per_s / slot_count / (end_s - start_s),
        "steady_busy_share": busy_s[is_steady].sum() / slot_s,
        "steady_rows_per_slot_s": is_steady.sum() / slot_s,
        "busy_share_timeline": list(interval_busy_s / slot_count / TIMELINE_INTERVAL_S),
    }


def compute_commit_latencies(rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return when each input's last stage call ended, and the delay until a reader saw it."""
    end_s, visible_s = np.zeros((2, rows["position"].max() + 1))
    np.maximum.at(end_s, rows["position"].copy(), rows["end_s"].copy())
    visible_s[rows["position"]] = rows["visible_s"]
    return end_s, visible_s - end_s


def summarize_commit_latency(rows: np.ndarray, start_s: float) -> dict:
    end_s, latencies_s = compute_commit_latencies(rows)
    intervals = ((end_s - start_s) // TIMELINE_INTERVAL_S).astype(int)
    groups = (latencies_s[intervals == index] for index in range(intervals.max() + 1))
    return {
        "commit_latency_s": compute_percentiles(latencies_s),
        "commit_p99_s_timeline": [
            np.quantile(item, 0.99) if len(item) else None for item in groups
        ],
    }


def summarize_coordinator(samples: list[tuple[float, float, int]], start_s: float) -> dict:
    times_s, cpu_s, resident_bytes = np.array([item for item in samples if item[0] >= start_s]).T
    boundaries_s = np.arange(start_s, times_s[-1], TIMELINE_INTERVAL_S)
    interval_cpu_s = np.diff(np.interp(boundaries_s, times_s, cpu_s))
    return {
        "coordinator_cores": (cpu_s[-1] - cpu_s[0]) / (times_s[-1] - times_s[0]),
        "coordinator_cores_timeline": list(interval_cpu_s / TIMELINE_INTERVAL_S),
        "coordinator_peak_bytes": int(resident_bytes.max()),
    }


def summarize_nodes(root_uri: str) -> dict:
    """Return the maximum of each figure that `node.py` has uploaded."""
    store = open_store(root_uri)
    paths = [info.path for info in store.list_objects("nodes/")]
    with ThreadPoolExecutor(16) as pool:
        reports = [json.loads(data) for data in pool.map(store.read, paths)]
    maxima = {key: max(report[key] for report in reports) for key in reports[0]}
    return {"node_report_count": len(reports), **maxima}


def compute_percentiles(values) -> dict:
    return dict(zip(("p50", "p99", "max"), np.quantile(values, (0.5, 0.99, 1)), strict=True))


def round_figures(figures: dict) -> dict:
    return json.loads(json.dumps(figures), parse_float=lambda number: round(float(number), 3))
