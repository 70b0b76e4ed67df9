"""Models of the executors that produce rows, and of what defective inputs do to them."""

import signal
from abc import abstractmethod
from collections import deque

from msgspec.structs import replace

from headrace.batch.sequence import extend_path, is_last_path
from headrace.executor.failures.retries import CallRetries
from headrace.protocol.messages.executor import (
    AttemptsFailed,
    DiscardAttempts,
    GrantBlock,
    PartsRejected,
    RunTask,
    SupervisorMessage,
    TrimTask,
)
from headrace.protocol.messages.parts import RejectedParts
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import BACKOFF, NO_ATTEMPT
from headrace.units import MIB
from headrace.worker.commands import StartExecutor
from simulation.arena import get_input_position
from simulation.executor import Coroutine, Executor, ExecutorHost
from simulation.output import SegmentWriter
from simulation.parts import count_parts, queue_parts
from simulation.scenario import OVERSIZED_BYTES, Row
from simulation.stage_faults import StageCalls

_MODEL_BYTES = 40 * MIB
_HANG_S = 1e9


class StageExecutor(Executor):
    task: RunTask

    def __init__(self, host: ExecutorHost, command: StartExecutor) -> None:
        super().__init__(host, command)
        self.output = SegmentWriter(self)
        self.abandoned_ids: set[int] = set()
        self._calls = StageCalls(
            self.clock, host.worker.world.stage_outages, len(self.scenario.stages)
        )
        self.busy_s = 0.0

    @abstractmethod
    def run_task(self, task: RunTask) -> Coroutine[None]:
        """Process the task's segments, or hand them back."""

    def get_construction_bytes(self) -> int:
        return _MODEL_BYTES if self.stages[0].resources else 0

    def deliver_message(self, message: SupervisorMessage) -> None:
        if isinstance(message, GrantBlock):
            assert self.output.next_block is None, f"credits: {self.name} got a second block"
            self.output.next_block = message
        elif isinstance(message, DiscardAttempts):
            self.abandoned_ids.update(message.attempt_ids)
        super().deliver_message(message)

    def handle_message(self, message: SupervisorMessage) -> Coroutine[None]:
        if isinstance(message, RunTask):
            self.task, self.busy_s = message, 0.0
            self._calls.retry_budget.begin_task(message)
            yield from self.run_task(message)
            self.output.emit_block()
            self.abandoned_ids.clear()
            self.finish_task(message, self.busy_s)
            self.output.request_block(0)

    def call_stage(self, rows: list[Row]) -> Coroutine[int | None]:
        """Return the heap that the call holds until its output is written, or None if it raised.

        Unless the scenario `repeats_calls`, the coordinator's rounds alone tell failures apart.
        """
        stage, retries = self.scenario.stages[rows[0].stage_index], None
        attempt_id = self.status.read_status().attempt_id
        while isinstance(result := (yield from self._run_call(rows)), Exception):
            retries = retries or CallRetries(
                self._calls.retry_budget,
                has_other_rows=stage.is_retried,
                row_count=len(rows),
                attempt_id=attempt_id,
            )
            may_repeat = self.scenario.repeats_calls and not stage.is_ordered
            if not may_repeat or (delay_s := retries.plan_retry(result)) is None:
                self._calls.record_failure(result, attempt_id, rows[-1].row_index)
                return None
            self.status.begin_step(BACKOFF + rows[0].stage_index - self.stage_index)
            yield delay_s
        if retries:
            retries.record_success()
        return result

    def _run_call(self, rows: list[Row]) -> Coroutine[int | Exception]:
        stage_index = rows[0].stage_index
        self.status.begin_step(stage_index - self.stage_index)
        profiles = [self.scenario.inputs[row.position] for row in rows]
        defects = [self.scenario.trigger_defect(row) for row in rows]
        size_bytes = sum([item.heap_bytes for item in profiles if item.stage_index == stage_index])
        yield from self.allocate_heap(OVERSIZED_BYTES if "oversized" in defects else size_bytes)
        duration_s = max([profile.row_s for profile in profiles])
        self.busy_s += duration_s
        yield duration_s
        if "kills_worker" in defects:
            self.host.worker.kill()
        elif "crash" in defects:
            self.exit_process(-signal.SIGSEGV)
        if "hang" in defects or not self.is_alive:
            yield _HANG_S
        if error := self._calls.draw_error(stage_index, defects):
            self.free_heap(size_bytes)
            return error
        return size_bytes

    def apply_stage(self, row: Row) -> list[Row]:
        if self.host.worker.address == self.host.worker.world.faulty_address:
            row = row._replace(is_wrong=True)
        return self.scenario.apply_stage(row)

    def fail_attempt(self, attempt_id: int) -> None:
        stage = self.status.read_status().select_stage(self.stages)
        failure = replace(self._calls.get_last_failure(), stage=stage.name)
        self.abandoned_ids.add(attempt_id)
        self.send_message(AttemptsFailed({attempt_id: failure}))


class RowExecutor(StageExecutor):
    """Asserts that an ordered stage gets each attempt's rows completely, in order and alone."""

    _MAX_TASK_S = 0.1

    def __init__(self, host: ExecutorHost, command: StartExecutor) -> None:
        super().__init__(host, command)
        self._open_id = NO_ATTEMPT
        # A replay that has all its rows outlasts a failure, so its later segments still arrive.
        # `RowRunner` skips them, because they start no input.
        self._failed_ids: set[int] = set()
        # By the index of each ordered stage: the rows that it has yet to get of the open attempt.
        self._expected_rows: dict[int, deque[Row]] = {}
        self._ordered_indexes = [
            index for index, stage in enumerate(self.stages, self.stage_index) if stage.is_ordered
        ]

    def deliver_message(self, message: SupervisorMessage) -> None:
        if isinstance(message, DiscardAttempts) and self._open_id in message.attempt_ids:
            self._open_id = NO_ATTEMPT
        super().deliver_message(message)

    def fail_attempt(self, attempt_id: int) -> None:
        self._open_id = NO_ATTEMPT
        if self._ordered_indexes:
            self._failed_ids.add(attempt_id)
        super().fail_attempt(attempt_id)

    def run_task(self, task: RunTask) -> Coroutine[None]:
        for started_count, segment in enumerate(task.segments, start=1):
            may_trim = not self._ordered_indexes or is_last_path(segment.path)
            if is_overdue := may_trim and self.busy_s > self._MAX_TASK_S:
                self.send_message(TrimTask(task.task_id, started_count))
            self.status.set_input(segment.attempt_id)
            is_failed = segment.attempt_id in self._failed_ids
            if not (is_failed or segment.attempt_id in self.abandoned_ids):
                yield from self._process_segment(segment)
            if is_overdue:
                return

    def _process_segment(self, segment: Segment) -> Coroutine[None]:
        if self._ordered_indexes and segment.attempt_id != self._open_id:
            assert self._open_id == NO_ATTEMPT, f"order: {segment} interrupts {self._open_id}"
            self._open_id = segment.attempt_id
            for index in self._ordered_indexes:
                rows = self.scenario.compute_rows(get_input_position(segment), index)
                self._expected_rows[index] = deque(rows)
        self.output.begin_input(segment)
        yield from self._push_rows(segment.attempt_id, self.read_rows(segment))
        if segment.attempt_id not in self.abandoned_ids:
            self.output.cut_segment(is_last=True)
            if is_last_path(segment.path):
                assert not any(self._expected_rows.values()), f"order: {segment} ends early"
                self._open_id = NO_ATTEMPT

    def _push_rows(self, attempt_id: int, rows: list[Row]) -> Coroutine[None]:
        for row in rows:
            if attempt_id in self.abandoned_ids:
                return
            if (expected_rows := self._expected_rows.get(row.stage_index)) is not None:
                assert row[:3] == expected_rows.popleft()[:3], f"order: {row} is not the next row"
            if row.stage_index == self.stage_index + len(self.stages):
                yield from self.output.append_row(row)
            elif (held_bytes := (yield from self.call_stage([row]))) is None:
                self.fail_attempt(attempt_id)
            else:
                yield from self._push_output(attempt_id, row)
                self.free_heap(held_bytes)

    def _push_output(self, attempt_id: int, row: Row) -> Coroutine[None]:
        is_ordered = (
            self.output.source_mask & self.scenario.stages[row.stage_index].ordered_table_mask
        )
        if not is_ordered and count_parts(self, self.task, attempt_id, row):
            yield from queue_parts(self, self.output, self.task, attempt_id, row)
            return
        yield from self._push_rows(attempt_id, self.apply_stage(row))
        mismatch_index = self.scenario.inputs[row.position].mismatch_index
        if row.part_index is not None and row.part_index == mismatch_index:
            self.abandoned_ids.add(attempt_id)
            self.send_message(PartsRejected(attempt_id, RejectedParts()))


# A row, its segment and its index in that segment.
_LocatedRow = tuple[Row, Segment, int]


def _read_task_rows(executor: Executor, task: RunTask) -> list[_LocatedRow]:
    return [
        (row, segment, index)
        for segment in task.segments
        for index, row in enumerate(executor.read_rows(segment))
    ]


class BatchExecutor(StageExecutor):
    def run_task(self, task: RunTask) -> Coroutine[None]:
        rows = _read_task_rows(self, task)
        for start in range(0, len(rows), task.batch_rows):
            yield from self._process_batch(rows[start : start + task.batch_rows])

    def _process_batch(self, batch: list[_LocatedRow]) -> Coroutine[None]:
        if not (batch := [item for item in batch if item[1].attempt_id not in self.abandoned_ids]):
            return
        attempt_id = batch[0][1].attempt_id
        is_alone = all(segment.attempt_id == attempt_id for _, segment, _ in batch)
        self.status.set_input(attempt_id if is_alone else NO_ATTEMPT, len(batch))
        held_bytes = yield from self.call_stage([row for row, _, _ in batch])
        if held_bytes is not None:
            self.free_heap(held_bytes)
            yield from self._write_output(batch)
        elif is_alone:
            self.fail_attempt(attempt_id)
        else:
            for item in batch:
                yield from self._process_batch([item])

    def _write_output(self, batch: list[_LocatedRow]) -> Coroutine[None]:
        for row, segment, index in batch:
            if segment.attempt_id in self.abandoned_ids:
                continue
            if index == 0:
                self.output.begin_input(segment)
            yield from self.output.append_row(*self.apply_stage(row))
            if index == segment.row_count - 1:
                self.output.cut_segment(is_last=True)


class FetchExecutor(StageExecutor):
    """Tasks wait for the store concurrently, and the rows of each arrive in any order."""

    def deliver_message(self, message: SupervisorMessage) -> None:
        deliver, worker = super().deliver_message, self.host.worker
        if isinstance(message, RunTask):
            worker.world.store.call_when_reachable(self, worker.address, lambda: deliver(message))
        else:
            deliver(message)

    def run_task(self, task: RunTask) -> Coroutine[None]:
        self.status.begin_step(0)
        rows = _read_task_rows(self, task)
        self.clock.random.shuffle(rows)
        for row, segment, index in rows:
            if segment.attempt_id not in self.abandoned_ids:
                path = extend_path(segment.path, index, index == segment.row_count - 1)
                self.output.begin_input(replace(segment, path=path))
                yield from self.output.append_row(*self.scenario.apply_stage(row))
                self.output.cut_segment(is_last=True)
