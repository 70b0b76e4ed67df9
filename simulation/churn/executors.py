"""Executors whose time grows with their rows, so that one input can outlast a worker."""

from typing import TYPE_CHECKING

from headrace.protocol.messages.executor import RunTask, TrimTask
from headrace.worker import events
from simulation.executor import Coroutine
from simulation.scenario import Row
from simulation.stage_executors import BatchExecutor, RowExecutor, StageExecutor

if TYPE_CHECKING:
    from simulation.churn.scenario import ChurnScenario

# The real runner's limits on the time of a task and on the age of a block.
_MAX_TASK_S = 0.3
_MAX_BLOCK_AGE_S = 0.25


class _WaitingExecutor(StageExecutor):
    """Its calls wait for a device or a service, unless `is_computing`."""

    scenario: "ChurnScenario"
    is_computing = False

    def take_sample(self) -> events.ExecutorSample:
        sample = super().take_sample()
        if self.is_computing or self.is_paused:
            return sample
        return sample._replace(process_state="sleeping", cpu_s=0.01 * sample.cpu_s)


class StreamingDecoder(_WaitingExecutor, RowExecutor):
    """Yields the rows of an input one at a time, and emits them while it runs."""

    _emit_s = _task_start_s = 0.0
    _untrimmed_task: RunTask | None = None

    def run_task(self, task: RunTask) -> Coroutine[None]:
        self.is_computing = self.scenario.workload.is_decoder_computing
        if self._ordered_indexes or self.stage_index != self.scenario.decoder_index:
            yield from super().run_task(task)
            return
        self._untrimmed_task, self._task_start_s = task, self.clock.now_s
        for self._started_count, segment in enumerate(task.segments, start=1):
            self.status.set_input(segment.attempt_id)
            if segment.attempt_id not in self.abandoned_ids:
                yield from self._process_segment(segment)
            if self._untrimmed_task is None:
                break
        self.busy_s = self.clock.now_s - self._task_start_s

    def _push_rows(self, attempt_id: int, rows: list[Row]) -> Coroutine[None]:
        if not rows or rows[0].stage_index != self.scenario.decoder_index + 1:
            yield from super()._push_rows(attempt_id, rows)
            return
        workload = self.scenario.workload
        for row in rows:
            if attempt_id in self.abandoned_ids:
                return
            if self.output.is_full or self.clock.now_s > self._emit_s + _MAX_BLOCK_AGE_S:
                self.output.flush_rows()
                self._emit_s = self.clock.now_s
            self.status.begin_step(0)
            yield workload.row_s / workload.decode_speedup
            self._trim_overdue_task()
            yield from super()._push_rows(attempt_id, [row])

    def _trim_overdue_task(self) -> None:
        task = self._untrimmed_task
        is_overdue = self.clock.now_s > self._task_start_s + _MAX_TASK_S
        if task and is_overdue and self._started_count < len(task.segments):
            self.send_message(TrimTask(task.task_id, self._started_count))
            self._untrimmed_task = None


class TimedModel(_WaitingExecutor, BatchExecutor):
    def construct_stages(self) -> Coroutine[None]:
        yield from super().construct_stages()
        yield self.scenario.workload.load_s

    def call_stage(self, rows: list[Row]) -> Coroutine[int | None]:
        self.status.begin_step(0)
        duration_s = self.scenario.workload.row_s * len(rows)
        self.busy_s += duration_s
        yield duration_s
        committed = self.host.worker.world.tables[0].outputs
        self.scenario.call_times_s += [self.clock.now_s] * len(rows)
        for row in rows:
            if row.position not in committed:
                self.scenario.row_times_s[row.position, row.row_index] = self.clock.now_s
        return (yield from super().call_stage(rows))
