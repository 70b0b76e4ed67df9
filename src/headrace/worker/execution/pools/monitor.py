"""The measurements of one pool: its profile for the plan, and its counters for the status."""

import math
from collections import defaultdict
from dataclasses import dataclass

from headrace.protocol.messages.executor import MIN_STALL_S, STALL_FACTOR, RunTask, TaskDone
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.reports import StageCounters
from headrace.protocol.messages.segment import Segment, measure_segments
from headrace.protocol.status_cell import BACKOFF, BLOCKED
from headrace.worker.context import RunContext
from headrace.worker.events import TICK_INTERVAL_S, ExecutorSample
from headrace.worker.execution.attempts.queue import WINDOW_S
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.planning.averages import RateMeter
from headrace.worker.planning.profile import StageMeter, StageProfile

# It replaces `MIN_STALL_S` for suspects, and in a stage that is known to hang.
_MIN_EXPECTED_STALL_S = 1.0
# Per task, so that one slow input does not hide all later hangs.
_LONGEST_STEP_DECAY = 0.8
# A first call may wait for imports this long, which says nothing about the stage.
_WARMUP_S = 0.5
# A request takes the supervisor about 1 ms. From this many per second on, they queue at the gate.
_BUSY_GATE_RATE = 100.0
# By then the profile's averages span several tasks.
_MAX_MEASURING_S = 3.0
# How long `has_late_output` stays true. Such tasks take seconds, so this covers several of them.
_LATE_OUTPUT_MEMORY_S = 60.0
# Enough inputs to include the one in a hundred that holds much of the work.
_EXPANSION_INPUT_COUNT = 512
# A task of mixed shapes holds up to this many batches, so that those of each shape are full.
_MAX_BATCHES_PER_TASK = 8


@dataclass(slots=True)
class _ExecutorTotals:
    # How long it has worked on its construction, and in its stages, and its CPU time.
    start_s: float = 1e-3
    task_s: float = 0.0
    cpu_s: float = 0.0
    # The most heap that the running task has needed.
    task_heap_bytes: int = 0
    # The longest step of its first task.
    first_step_s: float = 0.0
    is_warm: bool = False
    # The sleep that samples have found, and that the meter does not have yet.
    unrecorded_sleep_s: float = 0.0


class PoolMonitor:
    def __init__(
        self, context: RunContext, stages: list[StageSpec], executors: list[ExecutorState]
    ) -> None:
        self._context = context
        self._stages = stages
        self._executors = executors
        self._is_batched = stages[0].kind == "map_batches"
        self._is_concurrent = stages[0].kind == "fetch" or stages[0].is_async
        self._totals: dict[ExecutorState, _ExecutorTotals] = defaultdict(_ExecutorTotals)
        self.meter = StageMeter()
        self.profile = StageProfile(row_rate=None)
        self.counters = StageCounters()
        self.busy_s_by_stage = [0.0] * len(stages)
        self.backoff_s_by_stage = [0.0] * len(stages)
        self.return_counts = [0] * len(stages)
        self.busy_executors = RateMeter(0.5)
        self.batches_per_task = 1
        self._first_task_s = math.inf
        self._input_count = self._output_count = 0.0
        # The longest step of the last few tasks, and that of the last few timeouts.
        self._longest_step_s = self._peak_step_s = 0.0
        # The minimum `first_step_s` of all executors, which is therefore the cost of a warmup.
        self._warmup_step_s: float | None = None
        self._late_output_expiry_s = -math.inf

    @property
    def is_measured(self) -> bool:
        """Whether it has run for so long that a wrong profile costs less than a restart."""
        start_s = min(self.meter.start_s, _MAX_MEASURING_S)
        return self._context.now_s > self._first_task_s + start_s

    @property
    def is_new(self) -> bool:
        """Whether its profile may differ much from one tick to the next."""
        return self._first_task_s < self._context.now_s < self._first_task_s + _MAX_MEASURING_S

    @property
    def expansion(self) -> float:
        """The mean output rows per input row, over enough inputs to include rare large ones."""
        return self._output_count / max(1, self._input_count)

    @property
    def has_late_output(self) -> bool:
        """Whether tasks compute for longer than a queue lasts before they emit a row."""
        return self._context.now_s < self._late_output_expiry_s

    def find_split(self) -> tuple[int, float]:
        """Return the stages up to the first flat_map, and the later ones' share of the time."""
        kinds = [stage.kind for stage in self._stages]
        count = kinds.index("flat_map") + 1 if "flat_map" in kinds else len(kinds)
        return count, sum(self.busy_s_by_stage[count:]) / max(sum(self.busy_s_by_stage), 0.3)

    def is_stalled(self, executor: ExecutorState, *, expects_hangs: bool = False) -> bool:
        """Return whether the step of `executor` is far longer than those of recent tasks."""
        step_s = executor.step_s
        warmup_s = 0.0 if self._totals[executor].is_warm else self._warmup_step_s or 0.0
        if not (
            step_s > max(_MIN_EXPECTED_STALL_S, STALL_FACTOR * max(self._longest_step_s, warmup_s))
            and executor.is_ready
            and executor.status.activity < len(self._stages)
        ):
            return False
        is_long = step_s > MIN_STALL_S or (expects_hangs and self.is_overdue(executor))
        return executor.has_suspect or (self.counters.batch_count > 0 and is_long)

    def is_overdue(self, executor: ExecutorState) -> bool:
        """Return whether no rare slow step explains the stall either. Costly actions need this."""
        return executor.step_s > STALL_FACTOR * self._peak_step_s

    def record_dispatch(self, row_count: int, size_bytes: int) -> None:
        self._first_task_s = min(self._first_task_s, self._context.now_s)
        self.meter.row_count += row_count
        if row_count:
            row_bytes = size_bytes / row_count
            self.meter.input_row_bytes = (
                0.7 * (self.meter.input_row_bytes or row_bytes) + 0.3 * row_bytes
            )

    def record_output(self, segments: list[Segment]) -> None:
        row_count, size_bytes = measure_segments(segments)
        if row_count:
            # The estimate falls gradually, because rows of large and small inputs are interleaved.
            self.meter.output_row_bytes = max(
                size_bytes / row_count, self.meter.output_row_bytes / 2
            )
            self._output_count += row_count
            self.return_counts[-1] += 1  # An executor may exit before its next sample.
            self.counters.output_rows += row_count
            self.counters.output_bytes += size_bytes

    def record_input(self, segments: list[Segment]) -> int:
        """Count the rows of `segments` as processed, and return their number."""
        row_count, size_bytes = measure_segments(segments)
        self.counters.input_rows += row_count
        self.counters.input_bytes += size_bytes
        self._input_count += row_count
        if self._input_count > _EXPANSION_INPUT_COUNT + 16 * row_count:
            self._input_count, self._output_count = self._input_count / 2, self._output_count / 2
        return row_count

    def record_task(self, executor: ExecutorState, task: RunTask, done: TaskDone) -> int:
        """Return the rows of the task's calls, or 0 if it says nothing about their cost."""
        row_count = self.record_input(task.segments)
        self.counters.batch_count += done.call_count
        self._longest_step_s *= _LONGEST_STEP_DECAY
        totals = self._totals[executor]
        if done.call_count and not totals.is_warm:
            totals.is_warm = True
            step_s, warmup_s = max(totals.first_step_s, executor.step_s), self._warmup_step_s
            self._warmup_step_s = step_s if warmup_s is None else min(warmup_s, step_s)
        heap_bytes, totals.task_heap_bytes = max(totals.task_heap_bytes, done.heap_bytes), 0
        call_rows = math.ceil((done.row_count or row_count) / max(1, done.call_count))
        if self._is_batched:
            self.meter.record_batch_heap(call_rows, heap_bytes)
        self.meter.finished_heap.add(heap_bytes - self.meter.batch_heap_bytes, done.busy_s)
        called_rows = row_count if done.row_count is None else done.row_count
        if self._is_concurrent or not (called_rows and done.busy_s):
            return 0
        if not self._is_batched:
            self.meter.call_cost.record_rows(called_rows, done.busy_s)
            return called_rows
        if not executor.has_run_task:
            return 0  # The first call of a model includes its warmup.
        busy_s = done.busy_s
        if done.cpu_s and self.meter.is_computing:
            busy_s = min(busy_s, done.cpu_s)  # The rest was a wait for a core.
        self.meter.call_cost.record_call(call_rows, busy_s / done.call_count)
        if called_rows == row_count:
            # Calls beyond those that its rows need show how many shapes a task has.
            extra_count = done.call_count - math.ceil(row_count / task.batch_rows)
            self.batches_per_task = min(_MAX_BATCHES_PER_TASK, 1 + max(0, extra_count))
        return min(task.batch_rows, called_rows) if called_rows == row_count else call_rows

    def record_heap(self, executor: ExecutorState, size_bytes: int) -> None:
        totals = self._totals[executor]
        totals.task_heap_bytes = max(totals.task_heap_bytes, size_bytes)
        self.meter.peak_heap_bytes = max(self.meter.peak_heap_bytes, size_bytes)

    def finish_step(self, executor: ExecutorState) -> None:
        if executor.is_ready and executor.status.activity < len(self._stages):
            self._longest_step_s = max(self._longest_step_s, executor.step_s)
            self._peak_step_s = max(self._peak_step_s, executor.step_s)
            if not (totals := self._totals[executor]).is_warm:
                totals.first_step_s = max(totals.first_step_s, executor.step_s)

    def remove_executor(self, executor: ExecutorState) -> None:
        self._totals.pop(executor, None)

    def record_sample(
        self, executor: ExecutorState, sample: ExecutorSample, elapsed_s: float, *, has_rows: bool
    ) -> None:
        """Attribute `elapsed_s` of an executor's time to what `sample` found it doing."""
        meter, activity, totals = self.meter, sample.status.activity, self._totals[executor]
        cpu_s, totals.cpu_s = max(0.0, sample.cpu_s - totals.cpu_s), sample.cpu_s
        for offset in sample.returned_offsets:
            self.return_counts[offset] += 1
        if not executor.is_ready:
            totals.start_s += 0.0 if executor.waiting_count else elapsed_s
            meter.start_s = max(meter.start_s, totals.start_s)
            return
        if executor.is_spare:
            return
        if executor.is_stalled:  # The plan must not provide for it.
            self.counters.executor_s += elapsed_s
            self.busy_s_by_stage[min(activity, len(self._stages) - 1)] += elapsed_s
            self.busy_executors.add(elapsed_s)
            return
        if totals.start_s:  # The CPU time up to this sample includes the constructor's.
            meter.start_s, totals.start_s, cpu_s = totals.start_s, 0.0, 0.0
            totals.task_heap_bytes = sample.heap_bytes
        meter.cpu_s += cpu_s
        if not executor.is_idle or self._stages[0].kind in ("fetch", "write"):
            meter.running_heap.add(totals.task_heap_bytes - meter.batch_heap_bytes, elapsed_s)
        if executor.is_idle:
            totals.task_heap_bytes = 0
        self.counters.executor_s += elapsed_s
        if 0 <= activity - BACKOFF < len(self._stages):
            self.backoff_s_by_stage[activity - BACKOFF] += elapsed_s
        if activity < len(self._stages) and not executor.waiting_count:
            self.busy_s_by_stage[activity] += elapsed_s
            self.busy_executors.add(elapsed_s)
            meter.busy_s += elapsed_s
            is_warming_up = not executor.has_run_task and totals.task_s < _WARMUP_S
            totals.task_s += elapsed_s
            if self._is_concurrent:
                meter.sleep_s += elapsed_s * executor.task_rows
            elif sample.process_state == "sleeping":
                # More executors would only lengthen a wait for the supervisor.
                is_gate_busy = self._context.allocations.rate > _BUSY_GATE_RATE
                if not (is_warming_up or (is_gate_busy and not self._stages[0].resources)):
                    totals.unrecorded_sleep_s += elapsed_s
            elif executor.step_s > WINDOW_S and not (executor.emitted_ids or self._is_batched):
                self._late_output_expiry_s = self._context.now_s + _LATE_OUTPUT_MEMORY_S
        elif activity == BLOCKED or executor.waiting_count or has_rows:
            self.counters.blocked_s += elapsed_s
        else:
            self.counters.starved_s += elapsed_s
        # Spread over several long ticks, one sample does not change the plan's executors.
        sleep_s = totals.unrecorded_sleep_s * TICK_INTERVAL_S / max(TICK_INTERVAL_S, elapsed_s)
        totals.unrecorded_sleep_s -= sleep_s
        meter.sleep_s += sleep_s

    def handle_tick(self, elapsed_s: float) -> None:
        self.meter.decay(elapsed_s)
        self._peak_step_s *= 0.5 ** (elapsed_s / max(stage.timeout_s for stage in self._stages))
        self.busy_executors.decay(elapsed_s)

    def update_profile(self, *, is_used: bool) -> StageProfile:
        """A stage that is not used costs nothing."""
        meter = self.meter
        if base_sizes := [e.ready_heap_bytes for e in self._executors if e.is_ready]:
            meter.record_base_heap(min(base_sizes))
        elif not self.counters.executor_s:
            meter.record_base_heap(int(meter.peak_heap_bytes))
        self.profile = meter.build_profile(
            is_measured=self.is_measured or self._stages[0].kind in ("fetch", "write"),
            is_concurrent=self._is_concurrent,
        )
        return self.profile if is_used else StageProfile(0.0, heap_bytes=0, peak_heap_bytes=0)
