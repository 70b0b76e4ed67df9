"""The throughput and the memory of one stage, as functions of its executors and its batch size."""

import math

from headrace.units import MIB
from headrace.worker.planning.profile import StageBounds, StageProfile

# The CPU time of the messages and wakeups of one task, in the supervisor and the executor.
TASK_S = 0.002
# The share of `TASK_S` that an executor cannot overlap with waiting for its device.
_EXPOSED_TASK_SHARE = 0.25
# A vision transformer on a GPU loses 6% in calls of 15 ms. CUDA spins while it waits, so only its
# slots tell such a model from one on the CPU.
_MIN_DEVICE_CALL_S = 0.06
# A larger batch would fill the window of its queue, and transfers would pause between calls.
MAX_DEVICE_BATCH_BYTES = 72 * MIB
# A start-up that takes longer than imports do loads a model.
SLOW_START_S = 0.4
# Batches stop growing once the cost per call is this share of their time.
_NEGLIGIBLE_SHARE = 0.005
# Batch sizes are rounded down, by this factor on average.
_ROUNDING_MARGIN = 1.2
# Copying this much takes as long as `TASK_S`, so a larger task would only take more memory.
_TASK_BYTES = 12 * MIB
_COPY_S_PER_BYTE = TASK_S / _TASK_BYTES
# Beyond this, malloc unmaps the activations of a CPU model, and each call faults them in again.
_WARM_HEAP_BYTES = 128 * MIB
# A batch grows beyond that only while its cost per call is a larger share of its time than this.
_PAGE_FAULT_SHARE = 0.05
# A stage that only waits would otherwise get executors without limit.
_MAX_EXECUTORS_PER_CORE = 8
# Page faults and the gate look like waits. Up to this share of the time, they are ignored.
_WAIT_NOISE_SHARE = 0.1


def compute_call_duration(call_s: float, horizon_s: float) -> float:
    """Return the length `T` that minimizes `call_s * horizon_s / T` plus `T / 2` at the end."""
    return min(math.sqrt(2 * call_s * horizon_s), call_s / _NEGLIGIBLE_SHARE)


class StageModel:
    """Throughput is relative: 1.0 is the measured `row_rate`, at which the stage has its loads."""

    def __init__(self, profile: StageProfile, bounds: StageBounds, core_count: int) -> None:
        self.profile, self.bounds = profile, bounds
        cpu_s, wait_s = profile.cpu_s_per_row, profile.wait_s_per_row
        rate = profile.row_rate or 0.0
        # Calls in flight, by Little's law. Their waits occupy no executor.
        self.call_load = rate * wait_s if bounds.max_calls else 0.0
        # The first calls also wait for memory and for library pages.
        is_uncertain = profile.row_rate is None and not bounds.has_slots
        if bounds.max_calls or is_uncertain or wait_s <= _WAIT_NOISE_SHARE * cpu_s:
            wait_s = 0.0
        self.cpu_share = max(1e-3, cpu_s / (cpu_s + wait_s)) if wait_s else 1.0
        # A stage is presumed to be the bottleneck until it is measured.
        self._row_load = 10.0 * core_count if profile.row_rate is None else rate * (cpu_s + wait_s)
        # Tasks per second if each had one row.
        self._task_rate = rate if profile.task_s_per_row else 0.0
        self.max_executors = self._compute_max_executors(core_count)

    @property
    def is_costly_to_start(self) -> bool:
        return self.bounds.has_slots or self.profile.start_s > SLOW_START_S

    def compute_load(self, batch_rows: int) -> float:
        """Return the executors of one thread that are busy at the measured rate."""
        task_s = self.profile.call_s + TASK_S * max(self.cpu_share, _EXPOSED_TASK_SHARE)
        return max(1e-6, self._row_load + self._task_rate / batch_rows * task_s)

    def compute_cpu_load(self, batch_rows: int) -> float:
        """Return the cores that it uses at the measured rate."""
        task_s = self.profile.call_s * self.cpu_share + TASK_S
        return max(1e-6, self._row_load * self.cpu_share + self._task_rate / batch_rows * task_s)

    def compute_capacity(self, executor_count: int, batch_rows: int) -> float:
        """Return the throughput of `executor_count` executors with one thread each."""
        capacity = executor_count / self.compute_load(batch_rows)
        return min(capacity, self.bounds.max_calls / self.call_load) if self.call_load else capacity

    def compute_thread_speedup(self) -> float:
        return 1 / (1 - self.cpu_share + self.cpu_share / self.profile.parallelism)

    def compute_heap(self, executor_count: int, batch_rows: int) -> float:
        """Return the heaps. Their mean will do for executors that are cheap to evict at a peak."""
        profile = self.profile
        heap_bytes = (
            profile.peak_heap_bytes if profile.start_s > SLOW_START_S else profile.heap_bytes
        )
        return executor_count * (heap_bytes + batch_rows * profile.heap_bytes_per_row)

    def compute_memory(self, executor_count: int, batch_rows: int) -> float:
        """Return the heaps plus each executor's task and output, and one queued task."""
        row_bytes = (executor_count + 1) * self.profile.input_bytes_per_row
        output_bytes = executor_count * self.profile.output_bytes_per_row
        return self.compute_heap(executor_count, batch_rows) + batch_rows * row_bytes + output_bytes

    def compute_executor_size(self, batch_rows: int) -> float:
        """Return the memory that one more executor takes."""
        return max(1.0, self.compute_memory(2, batch_rows) - self.compute_memory(1, batch_rows))

    def compute_batch_memory(self, batch_rows: int) -> float:
        """Return what an executor would save with batches of one row."""
        return self.compute_executor_size(batch_rows) - self.compute_executor_size(1)

    def _compute_max_executors(self, core_count: int) -> int:
        """Return the executors that can use all cores while the other stages have no rows."""
        if self.bounds.has_slots and not self.profile.task_s_per_row:
            return int(self.bounds.max_executors)
        limit = math.inf if self.bounds.has_slots else core_count * _MAX_EXECUTORS_PER_CORE
        useful_count = math.ceil(core_count / self.cpu_share)
        return int(max(1, min(useful_count, limit, self.bounds.max_executors)))

    def compute_best_batch(self, horizon_s: float, overlap_bytes: float) -> int:
        """Return the batch size that loses the least time, for those fields of `WorkerLimits`."""
        profile, bounds = self.profile, self.bounds
        row_s, call_s = max(profile.task_s_per_row, 1e-9), profile.call_s
        row_bytes = max(1.0, profile.input_bytes_per_row)
        if bounds.is_batched:
            row_bytes = max(row_bytes, profile.output_bytes_per_row)
        rows = min(compute_call_duration(TASK_S, horizon_s) / row_s, _TASK_BYTES / row_bytes)
        if bounds.is_batched and bounds.has_slots:
            max_bytes = min(overlap_bytes, MAX_DEVICE_BATCH_BYTES)
            rows = max(rows, min(_MIN_DEVICE_CALL_S / row_s, max_bytes / row_bytes))
        if call_s > TASK_S:
            rows = max(rows, _ROUNDING_MARGIN * compute_call_duration(call_s, horizon_s) / row_s)
            overlap_rows = overlap_bytes // row_bytes
            if 0 < overlap_rows < rows:
                saved_s = call_s * (rows / overlap_rows - 1)
                rows = rows if saved_s > rows * row_bytes * _COPY_S_PER_BYTE else overlap_rows
        if self.cpu_share == 1.0 and profile.heap_bytes_per_row:
            warm_rows = _WARM_HEAP_BYTES / profile.heap_bytes_per_row
            rows = min(rows, max(warm_rows, call_s / _PAGE_FAULT_SHARE / row_s))
        rows = math.inf if bounds.has_batch_size else rows
        return max(1, int(min(rows, (bounds.max_call_s - call_s) / row_s, bounds.max_batch_rows)))
