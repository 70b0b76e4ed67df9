"""The plan: how a worker divides its cores and memory among its stages.

The ledger alone keeps the budget, so a wrong plan costs only time. See journal/planner.md.
"""

import math
import operator
from collections.abc import Sequence
from dataclasses import dataclass

from headrace.units import MIB
from headrace.worker.planning.batches import MAX_BATCH_ROWS, round_batch_size
from headrace.worker.planning.profile import StageBounds, StageProfile
from headrace.worker.planning.stage_model import MAX_DEVICE_BATCH_BYTES, StageModel

# Profiles are this uncertain. A smaller gain changes no plan, and growth leaves this much memory.
_NOISE_SHARE = 0.02
# The share of the time for which each thread of a ResNet with two or three threads computes.
_THREAD_UTILIZATION = 0.8
# A batch that takes less memory than this keeps its size, however short memory is.
_MIN_HALVED_BYTES = 2 * MIB
# A large batch shrinks only while its stage stays this much faster than the slowest one.
_MIN_CAPACITY_FACTOR = 1.25
# The executors that feed an ordered stage leave this share of the memory to the queues. If some
# do not fit, queued inputs feed more slots than the others would: a queue shrinks as it is read.
_MIN_QUEUE_SHARE = 1 / 8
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
    # The share by which the profiles may be wrong. A smaller gain stops no loaded model.
    uncertainty: float = _NOISE_SHARE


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
    # What `batch_rows` would be if memory were free.
    best_batch_rows: int = 0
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
    """The executors that give the most throughput with `batches`, if at least `min_counts` run."""

    def __init__(
        self,
        models: list[StageModel],
        min_counts: list[int],
        batches: list[int],
        limits: WorkerLimits,
    ) -> None:
        self._models, self.counts, self.batches = models, list(min_counts), batches
        used_bytes = sum(map(StageModel.compute_memory, models, min_counts, batches))
        self.free_bytes = limits.memory_bytes - used_bytes
        target = _compute_max_throughput(models, batches, limits)
        loads = map(StageModel.compute_load, models, batches)
        needed_counts = [math.ceil(0.999 * target * load) for load in loads]
        # The stage that limits the throughput because its next executor does not fit.
        self.starved_index = self.add_executors(needed_counts, _NOISE_SHARE * limits.memory_bytes)
        self.throughput = min(target, *map(self._compute_capacity, range(len(models))))

    def add_executors(self, max_counts: list[int], reserve_bytes: float) -> int | None:
        """Add executors to the slowest stage. Return its index if that would use the reserve."""
        while indexes := [i for i, count in enumerate(self.counts) if count < max_counts[i]]:
            model = self._models[index := min(indexes, key=self._compute_capacity)]
            size_bytes = model.compute_executor_size(self.batches[index])
            is_new = self.counts[index] >= model.bounds.executor_count
            if (
                size_bytes + reserve_bytes + is_new * model.bounds.start_reserve_bytes
                > self.free_bytes
            ):
                return index
            self.counts[index] += 1
            self.free_bytes -= size_bytes
        return None

    def add_surplus(self, max_counts: list[int], reserve_bytes: float) -> None:
        while (index := self.add_executors(max_counts, max(0.0, reserve_bytes))) is not None:
            max_counts[index] = 0

    def add_all_or_none(self, counts: list[int], reserve_bytes: float) -> None:
        previous = list(self.counts), self.free_bytes
        if self.add_executors(counts, reserve_bytes) is not None:
            self.counts, self.free_bytes = previous

    def _compute_capacity(self, index: int) -> float:
        return self._models[index].compute_capacity(self.counts[index], self.batches[index])


def compute_plan(
    profiles: Sequence[StageProfile],
    bounds: Sequence[StageBounds],
    limits: WorkerLimits,
    current: Plan,
) -> Plan:
    """Return, per stage: executors, threads, rows per batch, calls in flight and queue bytes."""
    models = [StageModel(*pair, limits.core_count) for pair in zip(profiles, bounds, strict=True)]
    batches = [
        _select_batch_size(model, limits, previous.best_batch_rows)
        for model, previous in zip(models, current.stages, strict=True)
    ]
    allocation = _divide_memory(models, _shrink_batches(models, batches, limits), limits)
    cpu_loads = list(map(StageModel.compute_cpu_load, models, allocation.batches))
    capacities = [
        model.compute_capacity(count, rows) * model.compute_thread_speedup()
        for model, count, rows in zip(models, allocation.counts, allocation.batches, strict=True)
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
                fitting_count=count
                + max(0, allocation.free_bytes) // model.compute_executor_size(rows),
                thread_count=_compute_threads(cores, count, previous.thread_count),
                call_count=_compute_calls(speedup * model.call_load, previous.call_count),
                batch_rows=rows,
                best_batch_rows=batches[index],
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


def _select_batch_size(model: StageModel, limits: WorkerLimits, previous_rows: int) -> int:
    """Return the best size. `previous_rows` holds while it is nearly right."""
    rows = model.compute_best_batch(limits.horizon_s, limits.overlap_bytes)
    max_rows = model.bounds.max_batch_rows
    if rows < max_rows and 0.9 * previous_rows < rows < 1.75 * previous_rows:
        return min(previous_rows, max_rows)
    return round_batch_size(rows, max_rows)


def _shrink_batches(
    models: list[StageModel], batches: list[int], limits: WorkerLimits
) -> list[int]:
    """Reduce each batch above `MAX_DEVICE_BATCH_BYTES` as far as that costs no throughput.

    See journal/batch-memory.md.
    """
    for index, model in enumerate(models):
        preferred_rows = MAX_DEVICE_BATCH_BYTES / max(1.0, model.profile.input_bytes_per_row)
        if batches[index] <= preferred_rows or model.bounds.has_batch_size:
            continue
        throughput = _compute_max_throughput(models, batches, limits)
        while batches[index] > max(1, preferred_rows):
            rows = round_batch_size(batches[index] - 1, batches[index])
            smaller = [*batches[:index], rows, *batches[index + 1 :]]
            capacity = model.compute_capacity(model.max_executors, rows)
            loss_share = 1 - _compute_max_throughput(models, smaller, limits) / throughput
            if capacity < _MIN_CAPACITY_FACTOR * throughput or loss_share > _NOISE_SHARE:
                break
            batches = smaller
    return batches


def _compute_max_throughput(
    models: list[StageModel], batches: list[int], limits: WorkerLimits
) -> float:
    """Return the throughput with `batches` and unlimited memory."""
    max_counts = [model.max_executors for model in models]
    cpu_capacity = limits.core_count / sum(map(StageModel.compute_cpu_load, models, batches))
    return min(cpu_capacity, *map(StageModel.compute_capacity, models, max_counts, batches))


def _divide_memory(
    models: list[StageModel], batches: list[int], limits: WorkerLimits
) -> _Allocation:
    """Keep the executors that are costly to start, unless stopping some surely repays that."""
    loaded_counts = [
        max(1, min(model.bounds.executor_count * model.is_costly_to_start, model.max_executors))
        for model in models
    ]
    allocation = _maximize_throughput(models, loaded_counts, batches, limits)
    if allocation.free_bytes < 0 or allocation.starved_index is not None:
        alternative = _maximize_throughput(models, [1] * len(models), batches, limits)
        stages = zip(models, loaded_counts, alternative.counts, strict=True)
        start_s = max([m.profile.start_s for m, old, new in stages if old > new], default=0.0)
        gain = alternative.throughput / allocation.throughput - 1
        if allocation.free_bytes < 0 or gain > limits.uncertainty + start_s / limits.horizon_s:
            allocation = alternative
    # What remains keeps loaded executors and feeds ordered ones. Half of the rest is for bursts.
    allocation.add_surplus(loaded_counts, reserve_bytes=0)
    peak_bytes = sum(model.profile.peak_heap_bytes - model.profile.heap_bytes for model in models)
    feeding_counts = [int(min(m.bounds.feeding_count, m.bounds.max_executors)) for m in models]
    allocation.add_all_or_none(feeding_counts, peak_bytes + _MIN_QUEUE_SHARE * limits.memory_bytes)
    allocation.add_surplus(
        [m.max_executors for m in models], (allocation.free_bytes + peak_bytes) / 2
    )
    return allocation


def _maximize_throughput(
    models: list[StageModel], min_counts: list[int], batches: list[int], limits: WorkerLimits
) -> _Allocation:
    """While memory is the limit, try halving the batches that take the most of it."""
    best = allocation = _Allocation(models, min_counts, batches, limits)
    while allocation.free_bytes < 0 or allocation.starved_index is not None:
        sizes = list(map(StageModel.compute_batch_memory, models, batches))
        if max(sizes) <= _MIN_HALVED_BYTES:
            break
        index, batches = sizes.index(max(sizes)), list(batches)
        batches[index] = round_batch_size(batches[index] / 2, batches[index])
        allocation = _Allocation(models, min_counts, batches, limits)
        # Small tasks also raise the cost per row, so each halving must gain more than noise.
        halving_count = math.log2(max(map(operator.truediv, best.batches, batches)))
        min_throughput = best.throughput * (1 + _NOISE_SHARE) ** halving_count
        if best.free_bytes < 0 or allocation.throughput > min_throughput:
            best = allocation
    return best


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
