"""Executors that spend the time and memory of `benchmarks.clips`, and of the engine around it."""

from typing import TYPE_CHECKING

from headrace.protocol.messages.executor import RunTask, SupervisorMessage, TrimTask
from headrace.protocol.messages.segment import measure_segments
from headrace.units import MIB
from headrace.worker import events
from headrace.worker.commands import StartExecutor
from simulation.efficiency.cores import BACKGROUND_WEIGHT, EXECUTOR_WEIGHT, Thread
from simulation.executor import Coroutine, ExecutorHost
from simulation.scenario import Row
from simulation.stage_executors import FetchExecutor, StageExecutor

if TYPE_CHECKING:
    from simulation.efficiency.scenario import ClipScenario

# Unit costs of the engine: see journal/throughput.md.
_START_S = 0.03
_TASK_S = 0.0007
_INPUT_S = 40e-6
_ROW_S = 25e-6
_COPY_S_PER_BYTE = 0.12e-9
_FAULT_S_PER_BYTE = 0.3e-9
# The real runner's limits on the time of a task and on the age of a block.
_MAX_TASK_S = 0.3
_MAX_BLOCK_AGE_S = 0.25
# The allocator keeps this much freed memory.
_RETAINED_BYTES = 64 * MIB
# Shorter computations are merged, which saves simulation steps.
_MIN_STEP_S = 0.005


class CostedExecutor(StageExecutor):
    scenario: "ClipScenario"

    def __init__(self, host: ExecutorHost, command: StartExecutor) -> None:
        super().__init__(host, command)
        self._thread = Thread(BACKGROUND_WEIGHT if command.is_background else EXECUTOR_WEIGHT)
        self._is_computing = False
        self._working_bytes = 0

    def construct_stages(self) -> Coroutine[None]:
        yield from self.compute(_START_S)

    def compute(self, cpu_s: float) -> Coroutine[None]:
        def finish() -> None:
            self._is_computing = False
            self.wake_coroutine(delay_s=0.0)

        self._is_computing = True
        self.host.cores.add_work(self._thread, cpu_s, finish)
        while self._is_computing:
            yield None

    def resize_working_set(self, size_bytes: int) -> Coroutine[None]:
        if size_bytes > self._working_bytes:
            yield from self.allocate_heap(size_bytes - self._working_bytes)
            yield from self.compute(_FAULT_S_PER_BYTE * (size_bytes - self._working_bytes))
        else:
            size_bytes = max(size_bytes, min(self._working_bytes, _RETAINED_BYTES))
            self.free_heap(self._working_bytes - size_bytes)
        self._working_bytes = size_bytes

    def take_sample(self) -> events.ExecutorSample:
        self.host.cores.advance_threads()
        state = "running" if self._is_computing else "sleeping"
        status = self.status.read_status()
        return events.ExecutorSample(status, self.heap_bytes, state, cpu_s=self._thread.cpu_s)

    def kill(self) -> None:
        super().kill()
        self.host.cores.remove_thread(self._thread)


class ClipFetcher(CostedExecutor, FetchExecutor):
    def deliver_message(self, message: SupervisorMessage) -> None:
        if not isinstance(message, RunTask):
            super().deliver_message(message)
            return
        self.status.begin_step(0)
        latency_s = self.clock.draw_latency(self.scenario.store_latency_s)
        self.call_later(latency_s, lambda: StageExecutor.deliver_message(self, message))

    def run_task(self, task: RunTask) -> Coroutine[None]:
        self.status.begin_step(0)
        sizes = [self.scenario.clips[segment.position].size_bytes for segment in task.segments]
        yield from self.resize_working_set(max(sizes))
        yield from self.compute(_TASK_S + _INPUT_S * len(sizes) + 3 * _COPY_S_PER_BYTE * sum(sizes))
        for segment, size_bytes in zip(task.segments, sizes, strict=True):
            self.output.begin_input(segment)
            yield from self.output.append_row(Row(segment.position, 0, 1), size_bytes)
            self.output.cut_segment(is_last=True)


class ClipDecoder(CostedExecutor):
    _block_age_s = 0.002

    def run_task(self, task: RunTask) -> Coroutine[None]:
        start_s = emit_s = self.clock.now_s
        cpu_s, frame_bytes = _TASK_S, self.scenario.model_input_bytes
        for started_count, segment in enumerate(task.segments, start=1):
            clip, is_trimmed = self.scenario.clips[segment.position], False
            self.status.begin_step(0)
            self.status.set_input(segment.attempt_id)
            self.output.begin_input(segment)
            yield from self.resize_working_set(clip.size_bytes + 2 * clip.frame_bytes)
            cpu_s += _INPUT_S + _COPY_S_PER_BYTE * clip.size_bytes
            for row in self.scenario.apply_stage(Row(segment.position, 0, 1)):
                cpu_s += clip.frame_s + _ROW_S + _COPY_S_PER_BYTE * (clip.frame_bytes + frame_bytes)
                if cpu_s > _MIN_STEP_S:
                    self.status.begin_step(0)
                    yield from self.compute(cpu_s)
                    cpu_s = 0.0
                if segment.attempt_id in self.abandoned_ids:
                    break
                is_overdue = self.clock.now_s > start_s + _MAX_TASK_S
                if is_overdue and not is_trimmed and started_count < len(task.segments):
                    is_trimmed = True
                    self.send_message(TrimTask(task.task_id, started_count))
                yield from self.output.append_row(row, frame_bytes)
                if self.output.is_full or self.clock.now_s > emit_s + self._block_age_s:
                    self.output.flush_rows()
                    emit_s = self.clock.now_s
                    self._block_age_s = min(_MAX_BLOCK_AGE_S, 2 * self._block_age_s)
            else:
                self.output.cut_segment(is_last=True)
            if is_trimmed:
                break
        yield from self.compute(cpu_s)
        self.busy_s = self.clock.now_s - start_s
        yield from self.resize_working_set(0)


class Embedder(CostedExecutor):
    def construct_stages(self) -> Coroutine[None]:
        model, start_s = self.scenario.model, self.clock.now_s
        yield from self.allocate_heap(model.weights_mib * MIB)
        yield from self.compute(_START_S + _FAULT_S_PER_BYTE * model.weights_mib * MIB)
        yield max(0.0, start_s + model.load_s - self.clock.now_s)

    def run_task(self, task: RunTask) -> Coroutine[None]:
        model, (row_count, size_bytes) = self.scenario.model, measure_segments(task.segments)
        self.status.begin_step(0)
        self.status.set_input(task.segments[0].attempt_id, row_count)
        yield from self.resize_working_set(size_bytes)
        start_s, call_s = self.clock.now_s, (model.call_ms + model.row_ms * row_count) / 1000
        cpu_s = _TASK_S + _ROW_S * row_count + _COPY_S_PER_BYTE * size_bytes
        if model.mode == "cpu":
            yield from self.compute(cpu_s + call_s)
        else:
            yield from self.compute(cpu_s + self.scenario.checksum_s * row_count)
            yield max(0.0, start_s + call_s - self.clock.now_s)
        self.busy_s = self.clock.now_s - start_s
        for segment in task.segments:
            self.output.begin_input(segment)
            for row in self.host.arena.read_rows(segment):
                (output_row,) = self.scenario.apply_stage(row)
                yield from self.output.append_row(output_row, self.scenario.embedding_bytes)
            self.output.cut_segment(is_last=True)


EXECUTOR_CLASSES = {"fetch": ClipFetcher, "flat_map": ClipDecoder, "map_batches": Embedder}
