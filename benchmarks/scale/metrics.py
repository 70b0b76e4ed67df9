"""Compute the reported figures from verified output and samples. Times are `time.time()`."""

import json

import numpy as np

from benchmarks.scale.verification import Run, VerifiedOutput

WARMUP_S = 20
# The steady state ends when this share of the rows is computed.
STEADY_ROW_SHARE = 0.95
TIMELINE_INTERVAL_S = 10
# The busy share of survivors is measured from the first kill until this long after the last one.
LOSS_WINDOW_S = 60


def summarize_throughput(run: Run, output: VerifiedOutput) -> dict:
    wall_s = run.end_s - run.start_s
    return {
        "wall_s": wall_s,
        "verified_row_count": int(output.row_counts.sum()),
        "first_row_s": output.first_row_s,
        "first_commit_s": output.visible_s.min() - run.start_s,
        "last_row_s": output.end_s.max() - run.start_s,
        "inputs_per_s": len(output.end_s) / wall_s,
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


def summarize_each_model(run: Run, output: VerifiedOutput, kill_times_s: list[float]) -> dict:
    """A survivor is a model that has computed before the first kill and after the last one."""
    calls = output.calls
    model_ids, groups = np.unique(calls["model_id"], return_inverse=True)
    periods_s = np.stack([calls["end_s"] - calls["busy_s"], calls["end_s"]])
    first_s, last_s = np.full(len(model_ids), np.inf), np.zeros(len(model_ids))
    np.minimum.at(first_s, groups, periods_s[0])
    np.maximum.at(last_s, groups, periods_s[1])
    start_s, stop_s = min(kill_times_s, default=np.inf), max(kill_times_s, default=np.inf)
    figures = {
        "model_count": len(model_ids),
        "first_call_s": compute_percentiles(first_s[first_s < start_s] - run.start_s),
        "last_call_s": compute_percentiles(
            last_s[last_s > max(kill_times_s, default=0)] - run.start_s
        ),
    }
    if survivor_count := int((is_survivor := (first_s < start_s) & (last_s > stop_s)).sum()):
        periods_s = periods_s[:, is_survivor[groups]]

        def compute_busy_share(start_s: float, stop_s: float) -> float:
            busy_s = np.diff(periods_s.clip(start_s, stop_s), axis=0).sum()
            return busy_s / (stop_s - start_s) / survivor_count

        edges_s = np.arange(run.start_s, run.end_s, TIMELINE_INTERVAL_S)
        figures |= {
            "survivor_count": survivor_count,
            "survivor_busy_share": compute_busy_share(start_s, stop_s + LOSS_WINDOW_S),
            "survivor_busy_share_timeline": list(map(compute_busy_share, edges_s, edges_s[1:])),
        }
    return figures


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
    return {f"p{rank}": np.percentile(values, rank) for rank in (50, 90, 99)} | {"max": max(values)}


def round_figures(figures: dict) -> dict:
    return json.loads(json.dumps(figures), parse_float=lambda number: round(float(number), 3))
