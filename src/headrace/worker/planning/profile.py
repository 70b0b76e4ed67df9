"""What a stage costs, and the measurements from which that is estimated."""

import math
from dataclasses import dataclass

from headrace.units import MIB
from headrace.worker.planning.averages import WeightedMean
from headrace.worker.planning.batches import MAX_BATCH_ROWS, CallCost

# The least that a new executor is charged until its first measurement.
START_HEAP_BYTES = 24 * MIB
# Costs are averaged over several tasks of every executor, and still follow a change of inputs.
_TIME_CONSTANT_S = 3.0
# A peak is a rare event, so it is remembered for longer.
_PEAK_HALF_LIFE_S = 30.0


@dataclass(frozen=True, slots=True)
class StageProfile:
    """The costs of a stage, or of fused stages, per input row."""

    # Input rows per second. The plan keeps the ratios between stages, which reflect expansion,
    # filtering and the exchange with peers. None until the stage has run for long enough.
    row_rate: float | None
    cpu_s_per_row: float = 0.0
    # For a device, a store or a service.
    wait_s_per_row: float = 0.0
    # The cores that one executor uses while it computes.
    parallelism: float = 1.0
    # A task takes `call_s + task_s_per_row * rows`, which includes waits for a core or credit.
    call_s: float = 0.0
    task_s_per_row: float = 0.0
    start_s: float = 0.0
    input_bytes_per_row: float = 0.0
    output_bytes_per_row: float = 0.0
    # The mean and the recent peak of one executor, without the part that grows with the batch.
    heap_bytes: float = START_HEAP_BYTES
    peak_heap_bytes: float = START_HEAP_BYTES
    heap_bytes_per_row: float = 0.0


@dataclass(frozen=True, slots=True)
class StageBounds:
    """What the pipeline and the worker's present state allow a stage."""

    is_batched: bool = False
    # Executors that exist, and would have to start again if they were stopped.
    executor_count: int = 0
    max_executors: float = math.inf
    # Whether `max_executors` is the number of slots of a resource, which the user chose.
    has_slots: bool = False
    # What must be free, beyond its heap, while a further executor starts.
    start_reserve_bytes: int = 0
    max_batch_rows: int = MAX_BATCH_ROWS
    # Whether the user has chosen `max_batch_rows`, which batches should then reach.
    has_batch_size: bool = False
    max_call_s: float = math.inf
    # Above 0 if one executor has many calls in flight: the most for all executors together.
    max_calls: float = 0
    # The tasks that are left to run, where that is known.
    task_count: float = math.inf
    # How many of the fused stages could run apart from the rest, and the rest's share of the time.
    split_count: int = 0
    split_share: float = 0.0
    # The executors that ordered stages need, however few its rate would need.
    feeding_count: int = 0


class StageMeter:
    """Exponentially weighted sums, from which `build_profile` derives the costs."""

    def __init__(self) -> None:
        self.row_count = self.cpu_s = self.busy_s = self.sleep_s = 0.0
        self._elapsed_s = 0.0
        self.call_cost = CallCost()
        self.start_s = 0.0
        self.input_row_bytes = self.output_row_bytes = 0.0
        self.peak_heap_bytes = self._base_heap_bytes = float(START_HEAP_BYTES)
        # The most heap that running and finished tasks have needed, weighted by their duration.
        self.running_heap, self.finished_heap = WeightedMean(), WeightedMean()
        # The rows and the heap of the first call, the latest call and the largest call.
        self._first_call: tuple[int, int] | None = None
        self._call_rows = self._largest_rows = 0
        self._heap_bytes_per_row = 0.0

    @property
    def row_rate(self) -> float:
        return self.row_count / self._elapsed_s if self._elapsed_s else 0.0

    @property
    def cpu_rate(self) -> float:
        return self.cpu_s / max(self._elapsed_s, 0.5)

    @property
    def batch_heap_bytes(self) -> float:
        """The part of an executor's heap that the latest batch size explains."""
        return self._heap_bytes_per_row * self._call_rows

    @property
    def is_computing(self) -> bool:
        """Whether enough samples show that the stage hardly ever waits."""
        return self.sleep_s < (self.busy_s - 0.5) / 5

    @property
    def computing_share(self) -> float:
        """The share of its busy time in which a blocking stage did not sleep."""
        return 1 - self.sleep_s / self.busy_s if self.busy_s else 0.0

    def record_base_heap(self, size_bytes: int) -> None:
        """Record the heap of an executor without rows. It falls if that is overcommitted."""
        saved_bytes = max(0.0, self._base_heap_bytes - size_bytes)
        self.peak_heap_bytes = max(size_bytes, self.peak_heap_bytes - saved_bytes)
        self.running_heap.mean -= saved_bytes
        self.finished_heap.mean -= saved_bytes
        self._base_heap_bytes = size_bytes

    def record_batch_heap(self, row_count: int, size_bytes: int) -> None:
        first_rows, first_bytes = self._first_call = self._first_call or (row_count, size_bytes)
        self._call_rows = row_count
        if row_count > max(self._largest_rows, first_rows):
            self._largest_rows = row_count
            # The allocator grows the heap in steps, which a few rows must not be charged for.
            growth_bytes = max(0, size_bytes - first_bytes - 4 * MIB)
            self._heap_bytes_per_row = growth_bytes / (row_count - first_rows)

    def forget_peak(self) -> None:
        """Discard a peak whose cause is gone: an oversized input or batch, or a leak."""
        self.peak_heap_bytes = max(self._base_heap_bytes, self.finished_heap.mean)
        self.running_heap = WeightedMean()

    def decay(self, elapsed_s: float) -> None:
        factor = math.exp(-elapsed_s / _TIME_CONSTANT_S)
        self._elapsed_s = (self._elapsed_s + elapsed_s) * factor
        self.row_count *= factor
        self.cpu_s *= factor
        self.busy_s *= factor
        self.sleep_s *= factor
        self.running_heap.weight *= factor
        self.finished_heap.weight *= factor
        excess_bytes = self.peak_heap_bytes - self._base_heap_bytes
        self.peak_heap_bytes -= excess_bytes * (1 - 0.5 ** (elapsed_s / _PEAK_HALF_LIFE_S))

    def build_profile(self, *, is_measured: bool, is_concurrent: bool) -> StageProfile:
        # The costs of a long task are known before its row is counted again.
        row_count = max(self.row_count, 1e-6)
        # A thread that sleeps while others of its process compute is not waiting.
        wait_s = self.sleep_s if is_concurrent else min(self.sleep_s, self.busy_s - self.cpu_s)
        wait_s = max(0.0, wait_s)
        cost = self.call_cost
        # The measured time includes the cost per call at the present batch size.
        row_share = 1.0
        if cost.call_s:
            row_share -= cost.call_s / (cost.call_s + cost.row_s * max(1, self._call_rows))
        mean_bytes = max(self._base_heap_bytes, self.running_heap.mean, self.finished_heap.mean)
        largest_bytes = self._heap_bytes_per_row * self._largest_rows
        return StageProfile(
            row_rate=row_count / max(self._elapsed_s, 1e-6) if is_measured else None,
            cpu_s_per_row=row_share * self.cpu_s / row_count,
            wait_s_per_row=row_share * wait_s / row_count,
            parallelism=max(1.0, self.cpu_s / max(self.busy_s - wait_s, 1.0)),
            call_s=cost.call_s,
            task_s_per_row=cost.row_s,
            start_s=self.start_s,
            input_bytes_per_row=self.input_row_bytes,
            output_bytes_per_row=self.output_row_bytes,
            heap_bytes=mean_bytes,
            peak_heap_bytes=max(mean_bytes, self.peak_heap_bytes - largest_bytes),
            heap_bytes_per_row=self._heap_bytes_per_row,
        )
