"""The supervisor's record of one executor process."""

from dataclasses import dataclass, field

from headrace.batch.sequence import is_last_path
from headrace.memory.ledger import Ledger
from headrace.protocol.messages.executor import ExecutorFault, OpenCalls, RunTask
from headrace.protocol.messages.segment import Segment, measure_segments
from headrace.protocol.status_cell import BACKOFF, BLOCKED, ExecutorStatus
from headrace.worker.events import ExecutorSample

_INITIAL_SAMPLE = ExecutorSample(ExecutorStatus(), 0, "running")
# A computation also sleeps, at the gate and for page faults.
_COMPUTING_SHARE = 0.9


@dataclass(slots=True, eq=False)
class ExecutorState:
    """Any module may read the fields, but only the methods change them."""

    executor_id: int
    # The index of its first stage, which identifies its pool.
    stage_index: int
    slot_index: int
    is_launched: bool = False
    is_ready: bool = False
    # It gets no more tasks, and is stopped once it has none.
    is_retiring: bool = False
    # It has been killed. What it holds stays charged until it has exited.
    is_stopping: bool = False
    fault: ExecutorFault | None = None

    # Oldest first.
    tasks: dict[int, RunTask] = field(default_factory=dict)
    task_rows: int = 0
    task_bytes: int = 0
    # Attempts of which the running task has emitted rows. They cannot be run again from the middle.
    emitted_ids: set[int] = field(default_factory=set)
    # Before an ordered stage: the latest segment of an attempt whose last segment is yet to come.
    open_segment: Segment | None = None
    # The attempt of its latest output, if more of that attempt is to come.
    emitting_id: int | None = None
    # The writer's large uncommitted rows. It needs memory for them after their task has ended.
    large_segments: list[Segment] = field(default_factory=list)
    # The rewrite tasks that the writer runs beside its own tasks.
    rewrite_ids: list[str] = field(default_factory=list)
    block_offset: int | None = None
    # The size in a `RequestBlock` that the output window has not admitted yet.
    requested_block_bytes: int | None = None
    # How many of its requests are waiting for memory.
    waiting_count: int = 0

    # For an async stage: the latest `SetConcurrency`, and the limits that it has not confirmed.
    call_limit: int = 0
    unconfirmed_limits: list[int] = field(default_factory=list)
    # For fetch and async stages: the latest report on each task, which gives its `task_rows`.
    open_calls: dict[int, OpenCalls] = field(default_factory=dict)

    # Its own heap measurements without rows: after construction, the first task and the latest.
    ready_heap_bytes: int = 0
    warm_heap_bytes: int = 0
    idle_heap_bytes: int = 0
    # The largest of those after a task, and how many tasks have raised it.
    max_idle_heap_bytes: int = 0
    heap_increase_count: int = 0
    # The latest measurement from outside.
    sample: ExecutorSample = _INITIAL_SAMPLE
    is_overcommitted: bool = False

    status: ExecutorStatus = field(default_factory=ExecutorStatus)
    # How long the step in `status` has run, excluding waits for memory or credit, and pauses.
    step_s: float = 0.0
    # How long the step in `status` has waited for output credit.
    blocked_s: float = 0.0
    # How long a signal has kept the process stopped.
    paused_s: float = 0.0
    # The part of `step_s` for which it was not sleeping.
    step_running_s: float = 0.0
    # The part of `step_s` for which a read waited for its store. `timeout_s` does not count it.
    step_outage_s: float = 0.0

    # It is loaded, or loading, to take over a slot.
    is_spare: bool = False
    # Its step seems to hang. The attempt, if that is known, and the pool's `batch_count` then.
    is_stalled: bool = False
    stalled_ids: tuple[int, ...] = ()
    stall_batch_count: int = 0
    # Attempts in its tasks that other executors run. It may still read their rows.
    reassigned_ids: set[int] = field(default_factory=set)
    has_low_priority: bool = False

    @property
    def oldest_position(self) -> int:
        """The age of its work. Inputs start in manifest order, so this survives retries."""
        if self.open_segment:
            return self.open_segment.position
        return min((task.segments[0].position for task in self.tasks.values()), default=1 << 63)

    @property
    def is_idle(self) -> bool:
        """Whether stopping it would lose no work."""
        return not self.tasks and self.open_segment is None

    @property
    def is_running(self) -> bool:
        """Whether it needs a core. After its first output, it needs the next block to go on."""
        is_blocked = self.requested_block_bytes is not None and (
            bool(self.emitted_ids) or self.status.activity == BLOCKED
        )
        is_loading = not self.is_ready and self.sample.process_state == "running"
        has_work = (bool(self.tasks) and not self.is_stalled) or is_loading
        return has_work and not (is_blocked or self.waiting_count)

    @property
    def is_computing(self) -> bool:
        """Whether its step has used the CPU throughout."""
        return self.step_running_s > _COMPUTING_SHARE * self.step_s

    @property
    def has_suspect(self) -> bool:
        return any(task.segments[0].is_suspect for task in self.tasks.values())

    @property
    def is_working(self) -> bool:
        """Whether it can get on without credit or memory, and may thereby free some."""
        has_work = bool(self.tasks or self.rewrite_ids) or not self.is_ready
        return has_work and not self.waiting_count and self.status.activity != BLOCKED

    @property
    def has_run_task(self) -> bool:
        return self.warm_heap_bytes > 0

    @property
    def retained_bytes(self) -> int:
        """What finished tasks have left in its heap, and a fresh process would not hold."""
        return self.idle_heap_bytes - self.ready_heap_bytes

    @property
    def leaked_bytes(self) -> int:
        """The part of `retained_bytes` that lazy initialization does not explain."""
        return self.idle_heap_bytes - self.warm_heap_bytes

    def record_launch(self) -> None:
        self.is_launched = True

    def record_ready(self, heap_bytes: int) -> None:
        self.ready_heap_bytes = self.idle_heap_bytes = heap_bytes
        self.is_ready, self.step_s = True, 0.0

    def record_sample(self, sample: ExecutorSample, elapsed_s: float) -> None:
        is_stopped = sample.process_state == "stopped"
        is_in_stage = sample.status.activity < BACKOFF
        is_blocked = sample.status.activity == BLOCKED and sample.status.step == self.status.step
        self.blocked_s = self.blocked_s + elapsed_s if is_blocked else 0.0
        if sample.status.step != self.status.step:
            self.step_s = self.step_running_s = self.step_outage_s = 0.0
        elif is_in_stage and not (is_stopped or self.waiting_count or sample.awaits_agreement):
            step_s, is_running = elapsed_s, sample.process_state == "running"
            if is_running and self.has_low_priority:  # Its waits for a core are not its fault.
                step_s = min(step_s, sample.cpu_s - self.sample.cpu_s)
            self.step_s += step_s
            self.step_running_s += step_s * is_running
            self.step_outage_s += step_s * sample.status.awaits_store
        self.sample, self.status = sample, sample.status
        self.paused_s = self.paused_s + elapsed_s if is_stopped and not self.waiting_count else 0.0

    def begin_stall(self, attempt_id: int | None, batch_count: int) -> None:
        self.is_stalled, self.stall_batch_count = True, batch_count
        self.stalled_ids = () if attempt_id is None else (attempt_id,)

    def end_stall(self) -> None:
        self.is_stalled, self.stalled_ids = False, ()

    def reassign_attempts(self, attempt_ids: set[int]) -> list[Segment]:
        """Return the segments of `attempt_ids`. Their output no longer counts."""
        segments = [item for item in self.list_segments() if item.attempt_id in attempt_ids]
        self.reassigned_ids |= attempt_ids
        return segments

    def record_low_priority(self) -> None:
        self.has_low_priority = self.is_retiring = True

    def set_spare(self, is_spare: bool) -> None:
        self.is_spare = is_spare

    def retire(self) -> None:
        self.is_retiring = True

    def record_stop(self, exit_status: ExecutorStatus | None = None) -> None:
        self.is_stopping, self.status = True, exit_status or self.status

    def record_fault(self, fault: ExecutorFault) -> None:
        self.fault = fault

    def add_waiting_requests(self, count: int) -> None:
        self.waiting_count += count

    def set_block_request(self, min_bytes: int | None) -> None:
        self.requested_block_bytes = min_bytes

    def record_block(self, offset: int) -> None:
        """The grant ends the wait for output that the latest sample may show."""
        self.block_offset, self.status = offset, self.status._replace(activity=0)

    def take_block(self) -> int | None:
        offset, self.block_offset = self.block_offset, None
        return offset

    def record_output(self, segments: list[Segment]) -> None:
        self.emitted_ids.update([segment.attempt_id for segment in segments])
        if segments:
            last = segments[-1]
            self.emitting_id = None if is_last_path(last.path) else last.attempt_id

    def set_open_segment(self, segment: Segment | None) -> None:
        self.open_segment = segment

    def set_call_limit(self, call_count: int) -> None:
        self.unconfirmed_limits.append(self.call_limit)
        self.call_limit = call_count

    def confirm_call_limit(self) -> None:
        del self.unconfirmed_limits[:1]

    def record_task_end(self, heap_bytes: int, large_segments: list[Segment]) -> None:
        self.emitted_ids.clear()
        if not self.tasks:
            self.reassigned_ids.clear()
        self.large_segments = large_segments
        self.status, self.step_s = ExecutorStatus(), 0.0
        if self.open_segment is None:  # Otherwise the heap includes the state of an input.
            self.idle_heap_bytes = heap_bytes
        self.warm_heap_bytes = self.warm_heap_bytes or self.idle_heap_bytes
        self.heap_increase_count += self.idle_heap_bytes > self.max_idle_heap_bytes
        self.max_idle_heap_bytes = max(self.max_idle_heap_bytes, self.idle_heap_bytes)

    def add_task(self, task: RunTask) -> None:
        self.tasks[task.task_id] = task
        self._count_segments(task.segments, 1)

    def remove_task(self, task_id: int) -> RunTask:
        task = self.tasks.pop(task_id)
        self._forget_open_calls(task)
        self._count_segments(task.segments, -1)
        return task

    def record_open_calls(self, report: OpenCalls) -> list[Segment]:
        """Remove and return the segments of the task that are finished."""
        task = self.tasks[report.task_id]
        self._forget_open_calls(task)
        finished = [item for item in task.segments if item.attempt_id not in report.attempt_ids]
        task.segments = [item for item in task.segments if item.attempt_id in report.attempt_ids]
        self._count_segments(finished, -1)
        self.open_calls[task.task_id] = report
        self.task_rows += report.row_count - measure_segments(task.segments)[0]
        return finished

    def list_stalled_calls(self) -> set[int]:
        """Return the attempts with a stalled call, in an event loop that still turns."""
        return {key for report in self.open_calls.values() for key in report.stalled_ids}

    def trim_task(self, task_id: int, segment_count: int) -> list[Segment]:
        """Remove and return all but the first `segment_count` segments of a task."""
        task = self.tasks[task_id]
        task.segments, removed = task.segments[:segment_count], task.segments[segment_count:]
        self._count_segments(removed, -1)
        return removed

    def record_overcommit(self, heap_bytes: int) -> None:
        """Note that its charge falls to `heap_bytes`. Earlier measurements included its stacks."""
        self.is_overcommitted, self.sample = True, self.sample._replace(sparse_bytes=0)
        self.ready_heap_bytes = min(self.ready_heap_bytes, heap_bytes)
        self.warm_heap_bytes = min(self.warm_heap_bytes, heap_bytes)
        self.idle_heap_bytes = min(self.idle_heap_bytes, heap_bytes)

    def measure_held_bytes(self, ledger: Ledger) -> int:
        """Return its heap plus the files that its tasks have mapped."""
        return ledger.get_heap(self.executor_id) + self.sample.mapped_bytes

    def list_segments(self) -> list[Segment]:
        """Return the segments that it is responsible for."""
        segments = [segment for task in self.tasks.values() for segment in task.segments]
        if self.reassigned_ids:
            segments = [item for item in segments if item.attempt_id not in self.reassigned_ids]
        return [*segments, self.open_segment] if self.open_segment else segments

    def get_in_flight_attempts(self) -> dict[int, int]:
        """Return the position of each attempt that it has begun or been sent, by attempt id."""
        return {segment.attempt_id: segment.position for segment in self.list_segments()}

    def list_started_attempts(self) -> list[int]:
        """Return the ids of its attempts in flight, up to the one that `status` names, if any."""
        attempt_ids = list(self.get_in_flight_attempts())
        if self.status.attempt_id in attempt_ids:
            del attempt_ids[attempt_ids.index(self.status.attempt_id) + 1 :]
        return attempt_ids

    def _forget_open_calls(self, task: RunTask) -> None:
        if report := self.open_calls.pop(task.task_id, None):
            self.task_rows -= report.row_count - measure_segments(task.segments)[0]

    def _count_segments(self, segments: list[Segment], sign: int) -> None:
        row_count, size_bytes = measure_segments(segments)
        self.task_rows += sign * row_count
        self.task_bytes += sign * size_bytes
