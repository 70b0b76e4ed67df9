"""Compute the reported figures from verified output and samples. Times are `time.time()`."""

import json

import numpy as np

from benchmarks.scale.verification import Run, VerifiedOutput

WARMUP_S = 20
# The steady state ends when this share of the rows is computed.
STEADY_ROW_SHARE = 0.95
TIMELINE_INTERVAL_S = 10


def summarize_throughput(run: Run, output: VerifiedOutput) -> dict:
    wall_s = run.end_s - run.start_s
    return {
        "wall_s": wall_s,
        "verified_row_count": int(output.row_counts.sum()),
        "first_row_s": output.first_row_s,
        "first_commit_s": output.visible_s.min() - run.start_s,
        "last_row_s": output.end_s.max() - run.start_s,
        "inputs_per_s": run.input_count / wall_s,
        "written_mb_per_s": output.size_bytes / wall_s / 1e6,
    }


def summarize_models(
    run: Run, output: VerifiedOutput, slot_count: int, outages: list[tuple[float, float, int]]
) -> dict:
    """Only committed rows count: model time spent on a lost attempt is counted as idle.

    `outages` has the start, the end and the slots of each period in which a worker was down.
    """
    edges_s = np.minimum(run.start_s + np.arange(len(output.busy_s) + 1), run.end_s)
    slot_s = slot_count * np.diff(edges_s)
    for start_s, end_s, count in outages:
        slot_s -= count * np.diff(np.clip(edges_s, start_s, end_s))
    row_count = output.row_counts.sum()
    steady_end = np.searchsorted(np.cumsum(output.row_counts), STEADY_ROW_SHARE * row_count)
    steady = slice(min(WARMUP_S, steady_end // 2), max(steady_end, 1))
    starts = np.arange(0, len(slot_s), TIMELINE_INTERVAL_S)
    timeline = np.add.reduceat(output.busy_s, starts) / np.add.reduceat(slot_s, starts)
    return {
        "efficiency": row_count / run.workload.frames_per_s / slot_s.sum(),
        "available_share": slot_s.sum() / slot_count / (run.end_s - run.start_s),
        "steady_busy_share": output.busy_s[steady].sum() / slot_s[steady].sum(),
        "busy_share_of_first_seconds": list((output.busy_s / slot_s)[:TIMELINE_INTERVAL_S]),
        "busy_share_timeline": list(timeline),
    }


def summarize_commits(run: Run, output: VerifiedOutput) -> dict:
    """The latency is from the end of an input's last stage call until a reader sees the commit."""
    times_s = np.unique(output.visible_s)
    gaps_s = np.diff(times_s, append=times_s[-1])
    return {
        "commit_latency_s": compute_percentiles(output.visible_s - output.end_s),
        "longest_commit_gap_s": gaps_s.max(),
        "longest_commit_gap_at_s": times_s[gaps_s.argmax()] - run.start_s,
    }


def summarize_coordinators(run: Run, series: list[list[tuple[float, float, int]]]) -> dict:
    """Each series has one process's times, cumulative CPU seconds and resident bytes."""
    edges_s = np.append(np.arange(run.start_s, run.end_s, TIMELINE_INTERVAL_S), run.end_s)
    columns = [np.array(samples).T for samples in series]
    cpu_s = sum(np.diff(np.interp(edges_s, times_s, totals_s)) for times_s, totals_s, _ in columns)
    return {
        "coordinator_cores": cpu_s.sum() / (run.end_s - run.start_s),
        "coordinator_cores_timeline": list(cpu_s / np.diff(edges_s)),
        "coordinator_peak_bytes": max(sizes.max() for _, _, sizes in columns),
    }


def compute_percentiles(values) -> dict:
    return dict(zip(("p50", "p99", "max"), np.quantile(values, (0.5, 0.99, 1)), strict=True))


def round_figures(figures: dict) -> dict:
    return json.loads(json.dumps(figures), parse_float=lambda number: round(float(number), 3))
