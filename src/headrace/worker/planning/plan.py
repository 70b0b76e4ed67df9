"""The plan: the division of a worker's cores and memory that maximizes predicted throughput.

The ledger alone keeps the budget, so a wrong plan costs only time. See journal/planner.md.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from headrace.worker.planning.batches import MAX_BATCH_ROWS
from headrace.worker.planning.profile import StageBounds, StageProfile
from headrace.worker.planning.stage_model import StageModel

# Profiles are this uncertain. A smaller gain changes no plan, and growth leaves this much memory.
_NOISE_SHARE = 0.02
# The share of the time for which each thread of a ResNet with two or three threads computes.
_THREAD_UTILIZATION = 0.8
# Calls in flight before a latency is known.
INITIAL_CALL_COUNT = 4


@dataclass(frozen=True, slots=True)
class WorkerLimits:
    core_count: int
    # What heaps and the arena share.
    memory_bytes: int
    # How much longer the job is expected to run.
    horizon_s: float
    # The largest batch that an executor stacks during its previous call.
    overlap_bytes: float = math.inf
    # Whether the profiles are settled enough to stop an executor that is costly to start.
    is_steady: bool = True


@dataclass(frozen=True, slots=True)
class StagePlan:
    # The executors that the predicted throughput needs. The others run only on idle cores.
    running_count: int = 1
    executor_count: int = 1
    # The executors that may stay although they do not run.
    fitting_count: float = math.inf
    # Of all its executors together.
    thread_count: int = 1
    call_count: int = INITIAL_CALL_COUNT
    batch_rows: int = MAX_BATCH_ROWS
    queue_bytes: float = math.inf
    # How many of its fused stages an executor runs, if not all.
    stage_count: int = 0
    cores_per_executor: float = 1.0
    # Rows per second beyond the measured rate that its executors could take.
    spare_rate: float = 0.0
    # Whether it limits the throughput, and memory is what limits it.
    is_memory_limited: bool = False


@dataclass(frozen=True, slots=True)
class Plan:
    stages: tuple[StagePlan, ...]
    # The predicted throughput, as a multiple of the measured one.
    speedup: float = 1.0
    # The index in `stages` of the one that limits throughput, or that uses the most CPU time.
    limiting_index: int = 0
    idle_cores: float = 0.0
    is_cpu_bound: bool = False
    # The heaps that this throughput needs, which queues must leave free.
    heap_bytes: float = 0.0


class _Allocation:
    """Executors and batch sizes, which grow greedily at the stage with the lowest capacity."""

    def __init__(self, models: list[StageModel], counts: list[int], limits: WorkerLimits) -> None:
        self._models, self._limits = models, limits
        self._max_counts = [model.compute_max_executors(limits.core_count) for model in models]
        self._best_batches = [
            model.compute_best_batch(limits.horizon_s, limits.overlap_bytes) for model in models
        ]
        self.counts = [max(1, min(pair)) for pair in zip(counts, self._max_counts, strict=True)]
        self.batches = [1] * len(models)
        self.free_bytes = limits.memory_bytes - self._sum_memory(self.counts, self.batches)
        self.fits = self.free_bytes >= 0
        self.starved_index: int | None = None
        self.is_constrained = True

    def list_capacities(self) -> list[float]:
        stages = zip(self._models, self.counts, self.batches, strict=True)
        return [model.compute_capacity(count, rows) for model, count, rows in stages]

    def list_cpu_loads(self) -> list[float]:
        stages = zip(self._models, self.batches, strict=True)
        return [model.compute_cpu_load(rows) for model, rows in stages]

    def compute_throughput(self) -> float:
        return min(*self.list_capacities(), self._limits.core_count / sum(self.list_cpu_loads()))

    def grow_if_all_fits(self) -> bool:
        peak_bytes = sum(m.profile.peak_heap_bytes - m.profile.heap_bytes for m in self._models)
        live_counts = [model.bounds.executor_count for model in self._models]
        counts = list(map(max, self._max_counts, live_counts))
        used_bytes = self._sum_memory(counts, self._best_batches)
        if used_bytes + peak_bytes > (1 - _NOISE_SHARE) * self._limits.memory_bytes:
            return False
        self.counts, self.batches, self.is_constrained = self._max_counts, self._best_batches, False
        self.free_bytes = self._limits.memory_bytes - used_bytes
        return True

    def grow_bottleneck(self) -> None:
        """Raise the throughput until the cores, the slots or the memory limit it."""
        reserve_bytes = _NOISE_SHARE * self._limits.memory_bytes
        while True:
            capacities = self.list_capacities()
            index = capacities.index(min(capacities))
            if capacities[index] > self.compute_throughput():
                if self._save_cpu_time(reserve_bytes):
                    continue
                return
            if not self._grow_stage(index, reserve_bytes):
                is_starved = self.counts[index] < self._max_counts[index]
                self.starved_index = index if is_starved else None
                return

    def grow_headroom(self, kept_counts: list[int]) -> None:
        """Keep what fits of `kept_counts`, and spend half of what the peaks leave on bursts."""
        for index, (model, rows) in enumerate(zip(self._models, self.batches, strict=True)):
            size_bytes = model.compute_memory(2, rows) - model.compute_memory(1, rows)
            kept_count = min(kept_counts[index], self._max_counts[index])
            while self.counts[index] < kept_count and size_bytes <= self.free_bytes:
                self.counts[index] += 1
                self.free_bytes -= size_bytes
        peak_bytes = sum(m.profile.peak_heap_bytes - m.profile.heap_bytes for m in self._models)
        reserve_bytes = (self.free_bytes + peak_bytes) / 2
        indexes = list(range(len(self._models)))
        while indexes:
            index = min(indexes, key=self.list_capacities().__getitem__)
            if not self._grow_stage(index, reserve_bytes):
                indexes.remove(index)

    def _save_cpu_time(self, reserve_bytes: float) -> bool:
        """Double the batch that saves the most CPU time, unless that is negligible."""
        stages = zip(self._models, self.batches, self._best_batches, strict=True)
        savings = [
            model.compute_cpu_load(rows) - model.compute_cpu_load(min(2 * rows, best))
            for model, rows, best in stages
        ]
        min_saving = _NOISE_SHARE / 4 * sum(self.list_cpu_loads())
        return any(
            self._grow_stage(index, reserve_bytes, adds_executors=False)
            for index in sorted(range(len(savings)), key=savings.__getitem__, reverse=True)
            if savings[index] > min_saving
        )

    def _grow_stage(self, index: int, reserve_bytes: float, *, adds_executors: bool = True) -> bool:
        """Add an executor or double the batch, whichever gains more per byte and fits."""
        model, count, rows = self._models[index], self.counts[index], self.batches[index]
        capacity, size_bytes = count / model.compute_load(rows), model.compute_memory(count, rows)
        options = []
        for option in (
            (count + (adds_executors and count < self._max_counts[index]), rows),
            (count, min(2 * rows, self._best_batches[index])),
        ):
            added_bytes = model.compute_memory(*option) - size_bytes
            is_start = option[0] > max(count, model.bounds.executor_count)
            needed_bytes = added_bytes + is_start * model.bounds.start_reserve_bytes
            if option != (count, rows) and needed_bytes <= max(0, self.free_bytes - reserve_bytes):
                gain = option[0] / model.compute_load(option[1]) - capacity
                options.append((gain / max(1, added_bytes), added_bytes, option))
        if options:
            _, added_bytes, (self.counts[index], self.batches[index]) = max(options)
            self.free_bytes -= added_bytes
        return bool(options)

    def _sum_memory(self, counts: list[int], batches: list[int]) -> float:
        stages = zip(self._models, counts, batches, strict=True)
        return sum(model.compute_memory(count, rows) for model, count, rows in stages)


def compute_plan(
    profiles: Sequence[StageProfile],
    bounds: Sequence[StageBounds],
    limits: WorkerLimits,
    current: Plan,
) -> Plan:
    """Return, per stage: executors, threads, rows per batch, calls in flight and queue bytes."""
    # A stage is presumed to be the bottleneck until it is measured, as slow starters usually are.
    default_load = 10.0 * limits.core_count
    models = [StageModel(*pair, default_load) for pair in zip(profiles, bounds, strict=True)]
    allocation = _allocate_memory(models, limits)
    cpu_loads = allocation.list_cpu_loads()
    capacities = [
        capacity * model.compute_thread_speedup()
        for capacity, model in zip(allocation.list_capacities(), models, strict=True)
    ]
    cpu_capacity = limits.core_count / sum(cpu_loads)
    speedup, is_cpu_bound = min(*capacities, cpu_capacity), cpu_capacity < min(capacities)
    stages, heap_bytes = [], 0.0
    for index, (model, previous) in enumerate(zip(models, current.stages, strict=True)):
        profile, count, rows = model.profile, allocation.counts[index], allocation.batches[index]
        load = speedup * model.compute_load(rows) / model.compute_thread_speedup()
        running_count = min(count, math.ceil(0.999 * load))
        heap_bytes += model.compute_heap(running_count, rows)
        cores = cpu_capacity * cpu_loads[index]
        is_serial = model.bounds.task_count < min(count, limits.core_count / model.cpu_share)
        stages.append(
            StagePlan(
                running_count=running_count,
                executor_count=count,
                fitting_count=count if allocation.is_constrained else math.inf,
                thread_count=_compute_threads(cores, count, previous.thread_count),
                call_count=_compute_calls(speedup * model.call_load, previous.call_count),
                batch_rows=rows,
                # Each queue gets a share of the free memory, and output blocks get one too.
                queue_bytes=rows * profile.input_bytes_per_row
                + max(0.0, allocation.free_bytes) / len(models),
                stage_count=model.bounds.split_count
                * (is_serial and model.bounds.split_share > 0.5),
                cores_per_executor=model.cpu_share * profile.parallelism,
                spare_rate=(profile.row_rate or 0.0) * max(0.0, capacities[index] - 1),
                is_memory_limited=index == allocation.starved_index,
            )
        )
    limiting_index = (
        cpu_loads.index(max(cpu_loads)) if is_cpu_bound else capacities.index(min(capacities))
    )
    idle_cores = limits.core_count - speedup * sum(cpu_loads)
    return Plan(tuple(stages), speedup, limiting_index, idle_cores, is_cpu_bound, heap_bytes)


def _allocate_memory(models: list[StageModel], limits: WorkerLimits) -> _Allocation:
    """Keep the executors that are costly to start, unless stopping some surely repays that."""
    counts = [model.bounds.executor_count if model.is_costly_to_start else 1 for model in models]
    allocation = _Allocation(models, counts, limits)
    if allocation.grow_if_all_fits():
        return allocation
    allocation.grow_bottleneck()
    is_starved = limits.is_steady and allocation.starved_index is not None
    if max(counts) > 1 and (is_starved or not allocation.fits):
        alternative_models = (
            [model.assume_peak_heap() for model in models] if allocation.fits else models
        )
        alternative = _Allocation(alternative_models, [1] * len(models), limits)
        alternative.grow_bottleneck()
        stages = zip(models, counts, alternative.counts, strict=True)
        start_s = max([m.profile.start_s for m, old, new in stages if old > new], default=0.0)
        gain = alternative.compute_throughput() / allocation.compute_throughput() - 1
        if gain > _NOISE_SHARE + start_s / limits.horizon_s or not allocation.fits:
            allocation = alternative
    allocation.grow_headroom(counts)
    return allocation


def _compute_threads(core_count: float, executor_count: int, thread_count: int) -> int:
    """Return the threads for a stage's cores. `thread_count` holds while it is nearly right."""
    if core_count > executor_count > 1:
        # Threads sleep in the serial parts of a call, which lets other executors use their cores.
        even_count = executor_count * math.ceil(core_count / executor_count - _NOISE_SHARE)
        core_count = min(even_count, core_count / _THREAD_UTILIZATION)
    return thread_count if abs(core_count - thread_count) < 0.6 else max(1, round(core_count))


def _compute_calls(mean_count: float, call_count: int) -> int:
    """Return twice the mean calls in flight, for their variance. Latency may rise with them."""
    return max(1, min(math.ceil(2 * mean_count), 2 * call_count))
