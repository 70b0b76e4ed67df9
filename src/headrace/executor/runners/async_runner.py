"""The executor of an async map or flat_map stage.

The main thread runs the event loop. A second thread talks to the supervisor and writes the output,
because a wait for credit would otherwise suspend every call in flight.
"""

import asyncio
import contextvars
import gc
import itertools
import math
import os
import resource
import threading
import time
from bisect import bisect
from collections import defaultdict, deque
from collections.abc import AsyncIterable, AsyncIterator, Callable, Coroutine, Generator
from dataclasses import dataclass
from functools import partial
from typing import Any, NoReturn

import uvloop

from headrace.batch.columns import Row
from headrace.batch.sequence import extend_path
from headrace.executor.failures.retries import CallRetries, HeldRows
from headrace.executor.process.context import ExecutorContext
from headrace.executor.process.current_input import Job, current_input
from headrace.executor.process.forks import exit_if_forked
from headrace.executor.runners.output import SegmentWriter
from headrace.executor.runners.row_slices import create_child
from headrace.executor.runners.thread_pool import CallThreadPool
from headrace.executor.stages import (
    StageFunction,
    construct_stage,
    convert_tensors,
    validate_row,
    validate_rows,
)
from headrace.executor.state_checks.isolation import copy_reusable_values, isolate_row
from headrace.protocol.messages.control import SHARE_GRACE_S
from headrace.protocol.messages.executor import (
    MIN_STALL_S,
    STALL_FACTOR,
    ConcurrencyReached,
    DiscardAttempts,
    OpenCalls,
    QueryOpenCalls,
    RunTask,
    SetConcurrency,
    SupervisorMessage,
)
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import IDLE, UNKNOWN_ROW
from headrace.storage.failures import outage_waits

_DEFAULT_CONCURRENCY = 256
_TICK_S = 0.02
# With the default of 700, the objects of each call in flight are scanned again and again.
_GC_THRESHOLD = 50_000
# About the calls in flight, so that the crashes that one row causes fall into one or two ranges.
_ROWS_PER_RANGE = 256
# An entry also needs repeated crashes in one such subrange. Smaller ones take many more attempts.
_ROWS_PER_SUBRANGE = 16
# Far more than the attempts that run at once, so only finished ones are forgotten.
_MAX_TRACKED_ATTEMPT_COUNT = 4096
# Few objects in a cycle can hold large rows, so collection also runs by time.
_GC_INTERVAL_S = 2.0
# A call that has timed out may clean up for this long before it is cancelled again.
_CLEANUP_TIMEOUT_S = 5.0
# A call that ignores its cancellation for this long is left to the supervisor's timeout.
_CANCELLATION_GRACE_S = 1.0
# After a pause of the worker, no call starts for this long, in which the supervisor ends them all.
_RESUME_DELAY_S = 2.0


async def iterate_output(
    stage: StageSpec, function: StageFunction, row: Row
) -> AsyncIterator[tuple[Row, bool]]:
    """Yield each output row of an async stage, and whether it is known to be the last."""
    result = function(row)
    del row
    if not isinstance(result, AsyncIterable):
        result = await result
    if stage.kind == "map":
        yield validate_row(result, stage), True
    elif isinstance(result, AsyncIterable):
        async for output_row in result:
            yield validate_row(output_row, stage), False
    else:
        last_index = -1
        if isinstance(result, list | tuple):
            result, last_index = [dict(validate_row(r, stage)) for r in result], len(result) - 1
            copy_reusable_values(result)  # Other calls run while the first rows are written.
        for index, output_row in enumerate(validate_rows(result, stage)):
            yield validate_row(output_row, stage), index == last_index


@dataclass(slots=True, eq=False)
class _OpenTask:
    task: RunTask
    # Its calls that have not ended, plus one until all have been started.
    pending_count: int = 1
    call_count: int = 0
    busy_s: float = 0.0
    # The latest one that was sent.
    report: OpenCalls | None = None


@dataclass(slots=True, eq=False)
class _Call:
    open_task: _OpenTask
    # The identity of the row, whose output becomes its children.
    segment: Segment
    future: "asyncio.Task[None] | None" = None
    start_s: float = 0.0
    # On the clock of `AsyncRunner`. None while the call waits for its output to be written.
    deadline_s: float | None = None
    # Whether it counts against the concurrency limit.
    is_in_flight: bool = True
    # Whether its current try has been cancelled for exceeding `timeout_s`.
    is_timed_out: bool = False
    row_key: int = 0
    # The row's index in its input or, if that is unknown, among the attempt's rows in this process.
    row_index: int = 0
    # Whether any of its tries has raised.
    has_failed: bool = False


class _TrackedCoroutine(Coroutine[Any, Any, None]):
    """Calls `set_running` around each step of `coroutine`, so that a crash can be attributed."""

    def __init__(
        self, coroutine: Coroutine[Any, Any, None], set_running: Callable[[bool], None]
    ) -> None:
        self._coroutine = coroutine
        self._set_running = set_running

    def send(self, value: Any) -> Any:
        return self._run_step(self._coroutine.send, value)

    def throw(self, *error: Any) -> Any:
        return self._run_step(self._coroutine.throw, *error)

    def close(self) -> None:
        self._coroutine.close()

    def __await__(self) -> Generator[Any, None, None]:
        return self._coroutine.__await__()

    def _run_step(self, resume: Callable[..., Any], *arguments: Any) -> Any:
        self._set_running(True)
        try:
            return resume(*arguments)
        finally:
            self._set_running(False)


class AsyncRunner:
    def __init__(self, context: ExecutorContext) -> None:
        self._context = context
        (self._stage,) = context.config.stages
        self._job = Job(
            context.config.job_id, context.config.tables[0].uri, self._stage.client_file_system
        )
        self._output = SegmentWriter(context, is_stage_thread=False)
        self._limit = self._stage.max_concurrency or _DEFAULT_CONCURRENCY
        self._unconfirmed_limits: deque[int] = deque()
        self._calls: set[_Call] = set()
        # The successful calls of recent retries, by attempt id, oldest first.
        self._success_counts: dict[int, int] = {}
        # The started calls of the same attempts, and those of them that are in flight.
        self._start_counts: dict[int, int] = {}
        self._tracked_calls: set[_Call] = set()
        self._in_flight_count = 0
        # The calls that have stalled, and no longer count against the limit.
        self._detached_calls: set[_Call] = set()
        # The longest step that has finished, and the latest deadline of such a step.
        self._longest_step_s: float | None = None
        self._finished_deadline_s = -math.inf
        self._has_room = asyncio.Event()
        self._tasks: asyncio.Queue[_OpenTask] = asyncio.Queue()
        # The attempts in open tasks on which no more work should be spent.
        self._abandoned_ids: set[int] = set()
        self._open_tasks: set[_OpenTask] = set()
        # Advances only while the loop turns, so that a pause of the process times out no call.
        # Neither does a read that waits for its store.
        self._clock_s = 0.0
        # No call starts after this time. `_monitor_calls` advances it while the process runs.
        self._share_expiry_s = math.inf
        # What the second thread has to do, in order.
        self._actions: deque[Callable[[], object]] = deque()
        self._wakeup_fd = os.eventfd(0, os.EFD_CLOEXEC)
        self._written_futures: list[asyncio.Future[None]] = []
        self._is_idle = True
        self._fault: BaseException | None = None
        # Each call may hold a connection.
        _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
        self._loop = uvloop.new_event_loop()
        self._thread_pool = CallThreadPool(self._stage.timeout_s)
        self._loop.set_default_executor(self._thread_pool)
        context.network.observe_loop(self._loop)
        asyncio.set_event_loop(self._loop)
        context.status.begin_step(0)
        self._function, self._variables = self._loop.run_until_complete(self._construct_stage())
        gc.freeze()
        gc.set_threshold(_GC_THRESHOLD)

    def serve_forever(self) -> NoReturn:
        threading.Thread(target=self._serve_supervisor, name="async-writer", daemon=True).start()
        # Calls inherit the constructor's context, in which numpy and decimal keep their settings.
        coroutines = (self._start_calls(), self._monitor_calls(), _collect_garbage())
        self._loop.run_until_complete(self._variables.run(asyncio.gather, *coroutines))
        raise AssertionError("the event loop has ended")

    async def _construct_stage(self) -> tuple[StageFunction, contextvars.Context]:
        """A constructor needs a running loop to create a client session."""
        return construct_stage(self._stage), contextvars.copy_context()

    def _handle_message(self, message: SupervisorMessage) -> None:
        match message:
            case RunTask():
                self._context.begin_task(message)
                self._open_tasks.add(open_task := _OpenTask(message))
                self._tasks.put_nowait(open_task)
            case DiscardAttempts(attempt_ids):
                self._abandon_attempts(set(attempt_ids))
            case SetConcurrency(call_count):
                self._limit = call_count
                self._unconfirmed_limits.append(call_count)
                self._release_room()
            case QueryOpenCalls(max_task_id):
                self._report_open_calls(max_task_id)

    def _report_open_calls(self, max_task_id: int) -> None:
        """Detach the stalled calls that later ones have overtaken. In an outage there are none."""
        min_step_s = math.inf if self._longest_step_s is None else self._longest_step_s
        min_step_s = max(MIN_STALL_S, STALL_FACTOR * min_step_s)
        max_deadline_s = self._clock_s - min_step_s + self._stage.timeout_s
        calls_by_task: defaultdict[_OpenTask, list[_Call]] = defaultdict(list)
        stalled = set()
        for call in self._calls:
            calls_by_task[call.open_task].append(call)
            if call.deadline_s is not None and call.deadline_s < max_deadline_s:
                stalled.add(call)
                if call.deadline_s < self._finished_deadline_s and not self._stage.max_concurrency:
                    self._detached_calls.add(call)
                    self._free_call_slot(call)
        for open_task, calls in calls_by_task.items():
            if open_task.task.task_id <= max_task_id and open_task.pending_count == len(calls):
                report = OpenCalls(
                    open_task.task.task_id,
                    {call.segment.attempt_id for call in calls},
                    sum(call not in self._detached_calls for call in calls),
                    {call.segment.attempt_id for call in calls if call in stalled},
                )
                if report != open_task.report:
                    open_task.report = report
                    self._post(self._output.emit_block)
                    self._post(partial(self._context.send_message, report))

    async def _start_calls(self) -> None:
        while True:
            open_task = await self._tasks.get()
            for segment in open_task.task.segments:
                try:
                    await self._start_segment(open_task, segment)
                except Exception as error:
                    self._fail_attempt(segment.attempt_id, error)
            self._release_task(open_task)

    async def _start_segment(self, open_task: _OpenTask, segment: Segment) -> None:
        rows = self._context.read_rows(segment)
        barriers = (open_task.task.row_barriers or {}).get(segment.attempt_id, ())
        for index in range(segment.row_count):
            start_count = self._start_counts.get(segment.attempt_id, 0)
            if (row_index := segment.get_row_index(index)) is None:
                row_index = start_count
            # As many calls again may wait for their output to be written.
            while segment.attempt_id not in self._abandoned_ids and (
                self._in_flight_count >= self._limit
                or len(self._calls) - len(self._detached_calls) >= 2 * self._limit
                or (barriers and self._crosses_barrier(segment.attempt_id, row_index, barriers))
            ):
                self._has_room.clear()
                await self._has_room.wait()
            if segment.attempt_id in self._abandoned_ids:
                return
            call = _Call(open_task, create_child(segment, index, segment.row_count, 1))
            call.segment.first_row_index = segment.get_row_index(index)
            held = [next(rows)]
            output = self._iterate_with_retries(call, held, partial(self._read_row, segment, index))
            coroutine, context = self._run_call(call, output), self._context
            if call.segment.path and open_task.task.is_retry:
                call.row_key = context.row_tracker.begin_row(segment.attempt_id, held[0].values())
                coroutine = _TrackedCoroutine(coroutine, partial(self._write_row_key, call))
                self._success_counts.setdefault(segment.attempt_id, 0)
                self._start_counts[segment.attempt_id] = start_count + 1
                if len(self._success_counts) > _MAX_TRACKED_ATTEMPT_COUNT:
                    oldest_id = next(iter(self._success_counts))
                    del self._success_counts[oldest_id], self._start_counts[oldest_id]
                call.row_index = row_index
                self._tracked_calls.add(call)
                self._write_running_rows(call)
            else:
                call.row_key = UNKNOWN_ROW if call.segment.path else 0
                context.status.set_row_key(call.row_key)
                context.status.set_exact_row_key(0)
                context.status.set_row_index(None)
            current_input.set((self._job, segment.input_id))
            call.future = self._loop.create_task(coroutine)
            call.future.add_done_callback(partial(self._end_call, call))
            self._calls.add(call)
            self._in_flight_count += 1
            open_task.pending_count += 1

    def _crosses_barrier(self, attempt_id: int, row_index: int, barriers: tuple[int, ...]) -> bool:
        """Return whether a barrier separates `row_index` from a running call of the attempt."""
        group = bisect(barriers, row_index)
        return any(
            call.segment.attempt_id == attempt_id and bisect(barriers, call.row_index) != group
            for call in self._tracked_calls
        )

    def _write_running_rows(self, call: _Call) -> None:
        """Set the `running_rows` of a crash, after `call` has started or left flight."""
        indexes = [other.row_index for other in self._tracked_calls]
        self._context.status.set_running_rows(min(indexes, default=0), max(indexes, default=-1) + 1)
        self._write_row_key(call, is_running=False)

    def _write_row_key(self, call: _Call, is_running: bool) -> None:
        """Set the `row_key` of a crash: that of `call` in its step or alone, and else a range.

        Between steps, any call's thread may crash. Before the first success, any row may be first.
        """
        if is_alone := len(self._tracked_calls) == 1:
            (call,), is_running = self._tracked_calls, True
        status, count = self._context.status, self._success_counts.get(call.segment.attempt_id, 0)
        status.set_row_key(call.row_key if is_running and count else count // _ROWS_PER_RANGE)
        status.set_exact_row_key(0 if is_running else count // _ROWS_PER_SUBRANGE)
        status.set_row_index(call.row_index if is_alone or (is_running and count) else None)

    def _find_first_failed_call(self, call: _Call) -> _Call:
        """Return the call of the attempt's first failing row, whichever has given up first."""
        attempt_id = call.segment.attempt_id
        failing = [c for c in self._calls if c.has_failed and c.segment.attempt_id == attempt_id]
        return min([call, *failing], key=lambda item: item.segment.path)

    def _read_row(self, segment: Segment, index: int) -> Row:
        return next(itertools.islice(self._context.read_rows(segment), index, None))

    async def _iterate_with_retries(
        self, call: _Call, rows: list[Row], read_row: Callable[[], Row]
    ) -> AsyncIterator[tuple[Row, bool]]:
        """Yield the output for the one row in `rows`. A call keeps its slot while it backs off."""
        retries = None
        while True:
            while time.monotonic() > self._share_expiry_s:
                self._begin_step(call)
                await asyncio.sleep(_TICK_S)
            output = iterate_output(self._stage, self._function, rows.pop())
            held_rows = None
            try:
                item = await anext(output, None)
                if self._context.retry_budget.is_retry and call.segment.path:
                    held_rows = HeldRows(self._context.retry_budget)
                    while item and not item[1] and held_rows.hold_row(item[0]):
                        self._begin_step(call)
                        item = await anext(output, None)
                break
            except (Exception, asyncio.CancelledError) as error:
                exit_if_forked(error)
                if call.segment.attempt_id in self._abandoned_ids:
                    raise
                cause = self._build_timeout_error() if call.is_timed_out else error
                self._context.history.record_failure(0, cause, call.segment.attempt_id)
                call.has_failed = True
                retries = retries or CallRetries(
                    self._context.retry_budget,
                    has_other_rows=bool(call.segment.path),
                    attempt_id=call.segment.attempt_id,
                )
                if (delay_s := retries.plan_retry(cause, is_timed_out=call.is_timed_out)) is None:
                    raise
            while call.future and call.future.cancelling():
                call.future.uncancel()
            self._begin_step(call, delay_s)
            await asyncio.sleep(delay_s)
            rows.append(read_row())  # The previous try may have modified its copy.
        if call.segment.attempt_id in self._success_counts:
            self._success_counts[call.segment.attempt_id] += 1
        if retries:
            retries.record_success()
        while held_rows:
            yield held_rows.popleft(), False
        while item is not None:
            yield item
            item = await anext(output, None)

    async def _run_call(self, call: _Call, output: AsyncIterator[tuple[Row, bool]]) -> None:
        index, is_last = 0, False
        call.start_s = start_s = time.monotonic()
        self._begin_step(call)
        try:
            async for row, is_last in output:
                call.open_task.busy_s += time.monotonic() - start_s
                self._finish_step(call)
                if is_last:
                    self._leave_flight(call)
                # Another call may reuse a buffer of the row while it waits.
                row, segment = isolate_row(dict(row)), call.segment
                self._context.reused_files.record_output(row, segment.input_id, segment.attempt_id)
                written = self._loop.create_future()
                self._post(partial(self._write_row, call, index, row, is_last, written))
                await written
                index, start_s = index + 1, time.monotonic()
                self._begin_step(call)
        except BaseException as error:  # A stage that calls sys.exit fails only its input.
            exit_if_forked(error)
            if call.segment.attempt_id in self._abandoned_ids:
                return
            cause = self._build_timeout_error() if call.is_timed_out else error
            failed = self._find_first_failed_call(call) if call.row_key else call
            self._fail_attempt(
                call.segment.attempt_id,
                cause,
                row_key=index or failed.row_key,
                kind="timeout" if call.is_timed_out else "error",
                is_repeated=not index,
                row_index=None if index else failed.segment.first_row_index,
            )
            return
        if not is_last:
            call.open_task.busy_s += time.monotonic() - start_s
            self._finish_step(call)
            self._post(partial(self._write_row, call, index, None, True, None))
        call.open_task.call_count += 1

    def _begin_step(self, call: _Call, delay_s: float = 0.0) -> None:
        """Start the timeout of `call`, and the supervisor's in case the call blocks the loop."""
        call.deadline_s = self._clock_s + delay_s + self._stage.timeout_s
        call.is_timed_out = False
        if self._is_idle:
            self._is_idle = False
            self._context.status.begin_step(0)

    def _finish_step(self, call: _Call) -> None:
        exit_if_forked()
        self._context.status.record_return()
        deadline_s, call.deadline_s = call.deadline_s or 0.0, None
        step_s = self._clock_s - deadline_s + self._stage.timeout_s
        self._longest_step_s = max(self._longest_step_s or 0.0, step_s)
        self._finished_deadline_s = max(self._finished_deadline_s, deadline_s)

    def _end_call(self, call: _Call, _: object) -> None:
        self._calls.remove(call)
        self._detached_calls.discard(call)
        self._leave_flight(call)
        self._release_task(call.open_task)

    def _leave_flight(self, call: _Call) -> None:
        if call in self._tracked_calls:
            self._tracked_calls.remove(call)
            self._write_running_rows(call)
        self._free_call_slot(call)

    def _free_call_slot(self, call: _Call) -> None:
        self._in_flight_count -= call.is_in_flight
        call.is_in_flight = False
        self._release_room()

    def _release_room(self) -> None:
        self._has_room.set()
        limits = self._unconfirmed_limits
        while limits and self._in_flight_count <= max(limits[0], self._limit):
            self._post(partial(self._context.send_message, ConcurrencyReached(limits.popleft())))

    def _release_task(self, open_task: _OpenTask) -> None:
        open_task.pending_count -= 1
        if not open_task.pending_count:
            self._open_tasks.remove(open_task)
            if self._abandoned_ids:
                segments = (s for other in self._open_tasks for s in other.task.segments)
                self._abandoned_ids.intersection_update(s.attempt_id for s in segments)
            self._post(partial(self._report_task, open_task))

    def _build_timeout_error(self) -> TimeoutError:
        name, timeout_s = self._stage.name, self._stage.timeout_s
        return TimeoutError(f"stage {name!r} did not return within timeout_s={timeout_s:g}")

    def _fail_attempt(self, attempt_id: int, error: BaseException, **details: Any) -> None:
        """`details` are the optional arguments of `ExecutorContext.fail_attempt`."""
        if attempt_id not in self._abandoned_ids:
            self._post(partial(self._context.fail_attempt, attempt_id, error, **details))
            self._abandon_attempts({attempt_id})

    def _abandon_attempts(self, attempt_ids: set[int]) -> None:
        attempt_ids = attempt_ids - self._abandoned_ids
        self._abandoned_ids |= attempt_ids
        self._has_room.set()
        for call in self._calls:
            if call.segment.attempt_id in attempt_ids and call.future and not call.is_timed_out:
                call.future.cancel()

    async def _monitor_calls(self) -> None:
        """Enforce `timeout_s`, and show the supervisor that the loop turns."""
        while self._fault is None:
            # The check and the renewal share `start_s`, so a pause between them is detected.
            start_s = time.monotonic()
            if start_s > self._share_expiry_s:
                await asyncio.sleep(_RESUME_DELAY_S)
            if self._stage.max_concurrency:
                self._share_expiry_s = start_s + SHARE_GRACE_S
            await asyncio.sleep(_TICK_S)
            if not outage_waits.is_waiting:
                self._clock_s += min(time.monotonic() - start_s, 5 * _TICK_S)
            self._thread_pool.replace_stalled_threads()
            if self._longest_step_s:
                self._longest_step_s *= 0.5 ** (_TICK_S / self._stage.timeout_s)
            deadlines = {c: c.deadline_s for c in self._calls if c.deadline_s is not None}
            for call in [c for c, deadline_s in deadlines.items() if deadline_s < self._clock_s]:
                # A second cancellation would interrupt the call's cleanup, so it is a last resort.
                is_overdue = self._clock_s > deadlines[call] + _CLEANUP_TIMEOUT_S
                if call.future and (is_overdue or not call.is_timed_out):
                    call.is_timed_out = True
                    call.future.cancel()
            if (
                self._clock_s
                < min(deadlines.values(), default=self._clock_s)
                + _CLEANUP_TIMEOUT_S
                + _CANCELLATION_GRACE_S
            ):
                # Calls that all wait for output credit are no progress for the reclaimer.
                self._is_idle = not deadlines and bool(self._calls or not self._open_tasks)
                self._context.status.begin_step(IDLE if self._is_idle else 0)
        raise self._fault

    def _post(self, action: Callable[[], object]) -> None:
        self._actions.append(action)
        if len(self._actions) == 1:
            os.eventfd_write(self._wakeup_fd, 1)

    # The methods below run on the second thread.

    def _serve_supervisor(self) -> None:
        try:
            while True:
                message = self._context.receive_message(self._wakeup_fd)
                if message is None:
                    os.eventfd_read(self._wakeup_fd)
                    self._run_actions()
                else:
                    self._loop.call_soon_threadsafe(self._handle_message, message)
        except BaseException as error:
            self._fault = error

    def _run_actions(self) -> None:
        for _ in range(len(self._actions)):
            self._actions.popleft()()
        if self._actions:
            os.eventfd_write(self._wakeup_fd, 1)
        futures, self._written_futures = self._written_futures, []
        self._loop.call_soon_threadsafe(_resolve_futures, futures)
        self._output.emit_block()
        self._output.prefetch_block()

    def _write_row(
        self,
        call: _Call,
        index: int,
        row: Row | None,
        is_last: bool,
        written: "asyncio.Future[None] | None",
    ) -> None:
        parent = call.segment
        path = extend_path(parent.path, index, is_last)
        segment = parent.build_child(path, 1)
        segment.first_row_index = parent.first_row_index if path == parent.path else None
        self._output.begin_input(segment)
        try:
            if row is not None:
                self._output.append_record(
                    convert_tensors(row) if self._stage.feeds_writer else row
                )
            self._output.end_input()
        except Exception as error:
            self._context.fail_attempt(parent.attempt_id, error)
        else:
            if is_last:
                self._context.history.record_success(0, call.start_s)
        if written is not None:
            self._written_futures.append(written)

    def _report_task(self, open_task: _OpenTask) -> None:
        call_count = open_task.call_count
        self._output.emit_block()
        self._context.finish_task(open_task.task, open_task.busy_s, call_count or 1, 0, call_count)
        self._context.retain_abandoned()


async def _collect_garbage() -> None:
    while True:
        await asyncio.sleep(_GC_INTERVAL_S)
        gc.collect()


def _resolve_futures(futures: "list[asyncio.Future[Any]]") -> None:
    for future in futures:
        if not future.done():
            future.set_result(None)
