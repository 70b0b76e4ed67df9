"""The lower bound on a job's wall time, and the figures derived from the models' traces."""

import math
from pathlib import Path

import numpy as np

from benchmarks.clips.dataset import Dataset
from benchmarks.clips.spec import ModelSpec, Workload

_WARMUP_SHARE = 0.1


def read_cpu_time(dataset: Dataset, run_directory: Path) -> float:
    """Return the CPU seconds that the stages take for all frames, without repeated work."""
    totals: dict[str, np.ndarray] = {}
    for path in run_directory.glob("*.cpu"):
        if path.stat().st_size:
            stage_name = path.stem.rpartition("-")[0]
            totals[stage_name] = totals.get(stage_name, 0) + np.fromfile(path)
    return dataset.frame_count * sum(cpu_s / row_count for cpu_s, row_count in totals.values())


def compute_lower_bound(dataset: Dataset, measured_cpu_s: float = 0.0) -> float:
    """Return the seconds that the most loaded resource needs for the valid clips."""
    workload, frame_count = dataset.workload, dataset.frame_count
    clips = [clip for clip in dataset.clips.values() if clip.is_valid]
    cpu_s = sum(clip.decode_s for clip in clips)
    bounds = [max(clip.decode_s for clip in clips)]
    for model in workload.models:
        model_s = frame_count * model.row_ms / 1000
        bounds.append(model.load_s + model_s / workload.count_model_executors(model))
        cpu_s += model_s if model.mode == "cpu" else 0
    if link := workload.store_link:
        bounds.append(sum(clip.size_bytes for clip in clips) / link.download_bytes_per_s)
        bounds.append(frame_count * workload.embedding_length * 4 / link.upload_bytes_per_s)
    return max(*bounds, max(cpu_s, measured_cpu_s) / workload.cpu_count)


class ModelTrace:
    """All calls of one model stage, in monotonic time."""

    def __init__(self, workload: Workload, model: ModelSpec, run_directory: Path) -> None:
        paths = run_directory.glob(f"{model.resource}-*.trace")
        calls = [np.loadtxt(path, ndmin=2) for path in paths if path.stat().st_size]
        self.starts, self.ends, self.row_counts = np.concatenate(calls).T
        self._model = model
        self._slot_count = workload.count_slots(model.resource) or workload.cpu_count

    def compute_busy_share(self, start_time: float, end_time: float) -> float:
        """Return the share of all slots' time in the interval that was spent inside the model."""
        durations = self.ends.clip(start_time, end_time) - self.starts.clip(start_time, end_time)
        return durations.sum() / self._slot_count / (end_time - start_time)

    def compute_idle_s(self, start_time: float, end_time: float) -> float:
        """Return the seconds of the interval that the mean slot spent outside the model."""
        return (end_time - start_time) * (1 - self.compute_busy_share(start_time, end_time))

    def compute_excess_s(self) -> float:
        """Return the seconds by which the mean slot's calls exceeded the cost of their rows."""
        cost_s = self.row_counts.sum() * self._model.row_ms / 1000
        return ((self.ends - self.starts).sum() - cost_s) / self._slot_count

    def build_timeline(self, start_time: float, duration_s: float) -> list[int]:
        """Return the busy percentage for each second after `start_time`."""
        starts = start_time + np.arange(math.ceil(duration_s))
        return [round(100 * self.compute_busy_share(start, start + 1)) for start in starts]

    def exceeds_slot_count(self) -> bool:
        """Return whether more calls ran at once than the stage has slots."""
        ended_counts = np.searchsorted(np.sort(self.ends), np.sort(self.starts), side="right")
        return bool((np.arange(1, len(self.starts) + 1) - ended_counts).max() > self._slot_count)


def read_slowest_trace(workload: Workload, run_directory: Path) -> ModelTrace:
    """Return the trace of the model stage with the lowest throughput."""
    model = max(
        workload.models, key=lambda spec: spec.row_ms / workload.count_model_executors(spec)
    )
    return ModelTrace(workload, model, run_directory)


def summarize_run(
    dataset: Dataset, trace: ModelTrace, start_time: float, wall_s: float, cpu_s: float = 0.0
) -> dict[str, float]:
    """Return the figures of a job that was submitted at `start_time` and took `wall_s`.

    embed_busy runs from the end of warmup to the last call. It also counts per-call cost,
    recomputation and waiting for a core, so read it together with efficiency. Where the model is
    the limit, lost_s is the sum of the other times and the time of the recomputed rows.
    """
    lower_bound_s = compute_lower_bound(dataset, cpu_s)
    first_call_time, last_call_time = trace.starts.min(), trace.ends.max()
    warm_time = first_call_time + _WARMUP_SHARE * (last_call_time - first_call_time)
    ending_time = last_call_time - (warm_time - first_call_time)
    return {
        "efficiency": lower_bound_s / wall_s,
        "embed_busy": trace.compute_busy_share(warm_time, last_call_time),
        "wall_s": wall_s,
        "lost_s": wall_s - lower_bound_s,
        "startup_s": first_call_time - start_time,
        "early_idle_s": trace.compute_idle_s(first_call_time, warm_time),
        "middle_idle_s": trace.compute_idle_s(warm_time, ending_time),
        "late_idle_s": trace.compute_idle_s(ending_time, last_call_time),
        "call_excess_s": trace.compute_excess_s(),
        "finish_s": start_time + wall_s - last_call_time,
        "batch_rows": trace.row_counts.mean(),
        "recomputed": trace.row_counts.sum() / dataset.frame_count - 1,
    }
