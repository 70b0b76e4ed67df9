"""Turns the records of a run into its limit, its phases, its time shares and its last machines."""

import itertools
from collections import Counter
from typing import Any

import numpy as np

from benchmarks.archive.job import MODEL_NAMES
from benchmarks.archive.recordings import SAMPLE_FPS
from benchmarks.time_breakdown.catalog import Catalog
from benchmarks.time_breakdown.driver import STEADY_SHARES, compute_bare_s, compute_limit_s

_DECODER = "decode_video"
_ROLES = (_DECODER, *MODEL_NAMES, "supervisor", "benchmark", "stolen")
# A role that uses fewer core-seconds between two samples counts as idle.
_MIN_ACTIVE_S = 0.1
_PERCENTILES, _INTERVAL_COUNT, _LAST_MACHINE_COUNT = (50, 90, 100), 20, 8


class Timeline:
    """One machine's cumulative counters, by the time since the job's submission."""

    def __init__(self, result: dict[str, Any], job: dict[str, Any]) -> None:
        self._samples, start_time = result["samples"], job["start_time"]
        end_times = [event["time_s"] for event in job["events"] if event["kind"] == "job_ended"]
        first_time = min((request[0] for request in result["requests"]), default=np.inf)
        self._range_s = first_time - start_time, min([*end_times, job["end_time"]]) - start_time
        self._times_s = np.array([sample["time"] - start_time for sample in self._samples])

    def measure(self, name: str, start_s: float, end_s: float) -> float:
        start, end = np.interp([start_s, end_s], self._times_s, self._get_values(name))
        return end - start

    def find_active_range(self, name: str, min_increase: float) -> tuple[float, float]:
        """Return the ends of the first and the last interval in which `name` was active."""
        times_s = self._times_s[1:][np.diff(self._get_values(name)) >= min_increase]
        # Executors also use the CPU while they load, and while they exit after the job.
        times_s = times_s[(times_s > self._range_s[0]) & (times_s < self._range_s[1])]
        return (times_s[0], times_s[-1]) if len(times_s) else (np.inf, np.inf)

    def _get_values(self, name: str) -> list[float]:
        return [sample.get(name, 0) for sample in self._samples]


def build_report(
    catalog: Catalog, job: dict[str, Any], machines: dict[str, Any], results: dict[str, Any]
) -> dict[str, Any]:
    wall_s, status = job["end_time"] - job["start_time"], job["timeline"][-1]
    final_machines = [machines[name] | {"costs": item["costs"]} for name, item in results.items()]
    fleets = [list(machines.values()), final_machines]
    bare_limits_s = [compute_limit_s(fleet, job["video_s"]) for fleet in fleets]
    timelines = {name: Timeline(item, job) for name, item in results.items()}
    row_count = SAMPLE_FPS * sum(job["video_s"].values())
    computed_count = sum(len(item["row_columns"][0]) for item in results.values())
    core_count = sum(item["core_count"] for item in machines.values())
    model_s = sum(item["model_cpu_s"] for item in results.values()) * row_count / computed_count
    limit_s = np.mean(bare_limits_s) + model_s / core_count
    bare_s = {name: compute_bare_s(item, job["video_s"]) for name, item in machines.items()}
    decoding = {
        name: item.find_active_range(_DECODER, _MIN_ACTIVE_S) for name, item in timelines.items()
    }
    full_s = [
        item.find_active_range(_DECODER, 0.75 * machines[name]["core_count"])[0]
        for name, item in timelines.items()
    ]
    requests = np.array([request for item in results.values() for request in item["requests"]])
    recordings = [catalog.items[index].recording for index, _ in job["inputs"]]
    cutoff_s = np.percentile([end_s for _, end_s in decoding.values()], 90, method="nearest")
    steady_s = [round(share * limit_s) for share in STEADY_SHARES]
    steady_video_s = _measure_computed_video(catalog, job, results, *steady_s)
    steady_work_s = np.mean([compute_limit_s(fleet, steady_video_s) for fleet in fleets])
    absences_s = np.reshape(
        [t for item in results.values() for t in item["absence_times"]], (-1, 2)
    )
    absences_s -= job["start_time"]
    paid_s = np.ptp(steady_s) - np.diff(absences_s.clip(*steady_s)).sum() / len(results)
    edges_s = np.linspace(0, wall_s, _INTERVAL_COUNT + 1)
    return {
        "state": status["state"],
        "machine_count": [len(machines), len(results)],
        "core_count": core_count,
        "input_count": len(recordings),
        "video_hours": sum(job["video_s"].values()) / 3600,
        "longest_input_hours": max(item.duration_s for item in recordings) / 3600,
        "wall_s": wall_s,
        "limit_s": limit_s,
        "bare_limit_before_and_after_s": bare_limits_s,
        "efficiency": limit_s / wall_s,
        "steady_state": {
            "range_s": steady_s,
            "goodput": steady_work_s * limit_s / np.mean(bare_limits_s) / paid_s,
            "paid_machine_s": paid_s * len(results),
            "loss_count": int((absences_s[:, 0] == absences_s[:, 0].clip(*steady_s)).sum()),
            "percent": {
                role: 100
                * _sum_counter(timelines, role, *steady_s)
                / _sum_counter(timelines, "all", *steady_s)
                for role in (*_ROLES, "idle")
            },
        },
        "slowest_and_fastest_machine": [
            np.median(list(bare_s.values())) / select(bare_s.values()) for select in (max, min)
        ],
        "phase_ends_s": {
            "first_decode": _summarize([start_s for start_s, _ in decoding.values()]),
            "cores_busy": _summarize(full_s),
            "last_decode": _summarize([end_s for _, end_s in decoding.values()]),
            "last_model_call": _summarize(
                [item.find_active_range(MODEL_NAMES[0], 0.02)[1] for item in timelines.values()]
            ),
        },
        "percent_until_90": _compute_shares(timelines, decoding, cutoff_s),
        "decoder_percent_of_bare": 100
        / np.mean(bare_limits_s)
        * sum(item.measure(_DECODER, 0, wall_s) for item in timelines.values())
        / core_count,
        "idle_percent_by_interval": [
            100 * _sum_counter(timelines, "idle", *edges) / _sum_counter(timelines, "all", *edges)
            for edges in itertools.pairwise(edges_s)
        ],
        "stage_states": {
            stage["name"]: [stage[f"{state}_share"] for state in ("busy", "starved", "blocked")]
            for stage in status["stages"]
        },
        "request_ms_p50_p99": (1000 * np.percentile(requests[:, 1], [50, 99])).tolist(),
        "mean_request_mb": requests[:, 3].mean() / 1e6,
        "byte_ratio": requests[:, 3].sum() / sum(item.size_bytes for item in recordings),
        "row_ratio": computed_count / row_count,
        "sent_mb_per_s": _sum_counter(timelines, "sent_bytes", 0, wall_s) / wall_s / 1e6,
        "coordinator_cores": (status["coordinator_cpu_s"] - job["timeline"][0]["coordinator_cpu_s"])
        / wall_s,
        "coordinator_mb": max(item["coordinator_bytes"] for item in job["timeline"]) / 1e6,
        "peak_memory_share": max(item["peak_share"] for item in results.values()),
        "event_counts": status["event_counts"],
        "last_machines": [
            {
                "last_decode_s": decoding[name][1],
                "speed": np.median(list(bare_s.values())) / bare_s[name],
                "last_input_s": recordings[max(results[name]["requests"])[2]].duration_s,
            }
            for name in sorted(decoding, key=lambda name: -decoding[name][1])[:_LAST_MACHINE_COUNT]
            if results[name]["requests"]
        ],
    }


def _measure_computed_video(
    catalog: Catalog, job: dict[str, Any], results: dict[str, Any], start_s: int, end_s: int
) -> dict[str, float]:
    """Return the seconds of valid video that reached the first model in a range, by encoding.

    Each of the n computations of one row counts as 1/n of it.
    """
    times_s, numbers, frame_indexes = np.hstack(
        [np.array(item["row_columns"], int) for item in results.values()]
    )
    _, codes, counts = np.unique(
        numbers << 32 | frame_indexes, return_inverse=True, return_counts=True
    )
    weights = ((start_s <= times_s) & (times_s < end_s)) / counts[codes] / SAMPLE_FPS
    video_s: Counter[str] = Counter()
    for (index, is_damaged), input_s in zip(
        job["inputs"], np.bincount(numbers, weights, len(job["inputs"])), strict=True
    ):
        video_s[catalog.items[index].recording.encoding.name] += input_s * (not is_damaged)
    return video_s


def _summarize(times_s: list[float]) -> list[float]:
    return np.percentile(times_s, _PERCENTILES, method="nearest").tolist()


def _sum_counter(timelines: dict[str, Timeline], name: str, start_s: float, end_s: float) -> float:
    return sum(timeline.measure(name, start_s, end_s) for timeline in timelines.values())


def _compute_shares(
    timelines: dict[str, Timeline], decoding: dict[str, tuple[float, float]], end_s: float
) -> dict[str, float]:
    """The remainder is the kernel's time outside these processes, and any network tunnel's."""
    times_s = Counter({role: _sum_counter(timelines, role, 0, end_s) for role in (*_ROLES, "disk")})
    for name, timeline in timelines.items():
        first_s, last_s = np.minimum(decoding[name], end_s)
        times_s["idle_before_decoding"] += timeline.measure("idle", 0, first_s)
        times_s["idle_while_decoding"] += timeline.measure("idle", first_s, last_s)
        times_s["idle_after_decoding"] += timeline.measure("idle", last_s, end_s)
    times_s["idle_while_decoding"] -= times_s["disk"]
    total_s = _sum_counter(timelines, "all", 0, end_s)
    times_s["network_and_other"] = total_s - times_s.total()
    return {name: 100 * time_s / total_s for name, time_s in times_s.items()}
