"""Deciding what is too large when no more memory can be freed: an input, or the stages."""

from collections import Counter

from headrace.protocol.peer import AttemptResult
from headrace.units import MIB, format_size
from headrace.worker.context import RunContext
from headrace.worker.execution.dataflow import Attempt, Dataflow
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.supervision import Supervision
from headrace.worker.memory.grants import MemoryRequest, measure_work

# Stages that leave an input less than this do not fit the worker, and no input fails.
_MIN_INPUT_BYTES = 32 * MIB
# Inputs below this share of the budget fail only on a worker with steady progress.
_LARGE_INPUT_SHARE = 1 / 8
# How often an input may be the last obstacle to a later stage before it counts as oversized.
_MAX_CONFLICT_COUNT = 3
# Progress is counted in finished inputs, less the stages evicted for small ones. A worker that must
# load its model again for fewer than four inputs is thrashing, and leaves the job after four loads.
# Earlier progress pays for at most sixteen more.
_INPUTS_PER_MODEL_LOAD = 4
_INPUTS_PER_STAGE_START = 0.5
_MIN_PROGRESS = -4 * _INPUTS_PER_MODEL_LOAD
_MAX_PROGRESS = 16 * _INPUTS_PER_MODEL_LOAD
_SPARSE_ALLOCATION_ADVICE = (
    "An allocation counts in full, unless the worker runs with --memory-enforcement poll, which "
    "counts only the pages that are touched"
)


class OversizeReporter:
    def __init__(self, context: RunContext, flow: Dataflow, supervision: Supervision) -> None:
        self._context = context
        self._ledger = context.ledger
        self._flow = flow
        self._supervision = supervision
        self._conflicts_by_position: Counter[int] = Counter()
        self._large_input_bytes = _LARGE_INPUT_SHARE * context.ledger.budget_bytes
        self._done_count = 0
        self._lost_count = 0.0
        flow.settle_listeners.append(self._count_done_attempts)

    def record_eviction(self, evicted: ExecutorState, request: MemoryRequest) -> None:
        """Count that a stage or the oldest input is stopped, and end that if it keeps recurring."""
        # A large input either finishes or reaches `_MAX_CONFLICT_COUNT`.
        if is_small := self._measure_input_bytes(request) < self._large_input_bytes:
            pool = self._supervision.get_pool(evicted)
            is_model = pool.is_model and pool.runs_user_code
            self._lost_count += max(0, self._measure_progress() - _MAX_PROGRESS)
            self._lost_count += _INPUTS_PER_MODEL_LOAD if is_model else _INPUTS_PER_STAGE_START
            if self._measure_progress() <= _MIN_PROGRESS:
                self._report_fault(request)
        if not evicted.is_idle:
            self._record_running_conflict(evicted, request, is_small=is_small)

    def report_refusal(self, request: MemoryRequest) -> None:
        """Fail the input that has made `request`, or else report a worker fault."""
        executor, size_bytes = request.executor, request.size_bytes
        held_bytes = executor.measure_held_bytes(self._ledger)
        problem = (
            f"requested {format_size(size_bytes)} ({size_bytes} bytes) while "
            f"holding {format_size(held_bytes)}, which does not fit in the worker's budget of "
            f"{format_size(self._ledger.budget_bytes)}"
        )
        # A large object is read by the stage after fetch.
        stages = request.pool.stages[0], self._context.stages[max(0, executor.stage_index - 1)]
        if request.kind == "file" or executor.mapped_bytes >= MIB:
            problem += "; a memory-mapped file counts in full, so map or read only a range of it"
        elif any(stage.kind == "fetch" for stage in stages):
            problem += '; if that is the object, fetch(mode="file") reads it without loading it'
        if request.kind == "heap":
            problem += f". {_SPARSE_ALLOCATION_ADVICE}"
        buffered = [s for s in executor.large_segments if s.attempt_id in self._flow.attempts]
        if buffered:
            buffered += [segment for task in executor.tasks.values() for segment in task.segments]
            segment = max(buffered, key=lambda segment: segment.size_bytes)
            failure = request.pool.build_row_failure(segment.size_bytes)
            self._flow.settle_attempts([segment.attempt_id], failure)
        else:
            need_bytes = self._measure_task_bytes(executor) + request.size_bytes
            self._fail_input(executor, need_bytes, problem, request)

    def record_queued_conflict(self, request: MemoryRequest) -> None:
        """Fail an input whose queued row fits only without the stage that it waits for."""
        segment = next(iter(request.pool.queue))
        if not self._count_conflict(segment.position):
            return
        if self._may_fail_input(need_bytes=0):
            failure = request.pool.build_row_failure(segment.size_bytes)
            self._flow.settle_attempts([segment.attempt_id], failure)
        else:
            self._report_fault(request)

    def _record_running_conflict(
        self, holder: ExecutorState, request: MemoryRequest, *, is_small: bool
    ) -> None:
        """Fail an input that fits only without the stages that its rows must pass through."""
        waiter = request.executor
        pool = self._supervision.get_pool(holder)
        # A later stage frees its memory without the waiter, unless it awaits the rest of an input.
        is_later = holder.stage_index >= waiter.stage_index and not pool.is_reordered
        if is_later or pool.stages[0].kind == "fetch":
            return
        if len(suspects := holder.get_in_flight_attempts()) > 1:
            # The preemption restarts all inputs of the task, which would then conflict again.
            position = suspects.get(holder.status.attempt_id)
            self._flow.isolated_positions.update(
                suspects.values() if position is None else [position]
            )
            return
        held_bytes = self._measure_task_bytes(holder)
        need_bytes = request.measure_need(self._ledger) if waiter.is_ready else 0
        is_same_input = not waiter.get_in_flight_attempts().keys().isdisjoint(suspects)
        # An input that fits can be preempted many times for the sake of other large ones.
        is_cause = is_same_input or need_bytes <= min(held_bytes, self._large_input_bytes)
        if is_cause and self._count_conflict(holder.oldest_position):
            if is_small and not self._may_fail_input(held_bytes + need_bytes):
                return  # Stages may alternate until the progress falls to `_MIN_PROGRESS`.
            problem = (
                f"holds {format_size(held_bytes)}, which leaves too little of the worker's budget "
                f"of {format_size(self._ledger.budget_bytes)} for stage "
                f"{request.pool.stages[0].name!r}"
            )
            self._fail_input(holder, held_bytes + need_bytes, problem, request)

    def _measure_task_bytes(self, executor: ExecutorState) -> int:
        pool = self._supervision.get_pool(executor)
        return measure_work(pool, executor, self._ledger) + executor.mapped_bytes

    def _measure_input_bytes(self, request: MemoryRequest) -> int:
        """Return the memory of all rows and running tasks once `request` is granted."""
        task_bytes = sum(
            self._measure_task_bytes(executor)
            for executor in self._supervision.executors.values()
            if not executor.is_idle
        )
        requested_bytes = request.size_bytes if request.executor.is_ready else 0
        return self._ledger.arena.used_bytes + task_bytes + requested_bytes

    def _measure_progress(self) -> float:
        # Whole attempts count before their commit, which can be many seconds away.
        whole_count = sum(attempt.is_whole for attempt in self._flow.attempts.values())
        return self._done_count + whole_count - self._lost_count

    def _count_done_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        for attempt in attempts if result == "done" else ():
            self._done_count += 1
            del self._conflicts_by_position[attempt.position]

    def _may_fail_input(self, need_bytes: int) -> bool:
        if self._measure_progress() > 0:
            return need_bytes + self._ledger.arena.used_bytes >= _MIN_INPUT_BYTES
        return need_bytes + self.measure_largest_segments() >= self._large_input_bytes

    def measure_largest_segments(self) -> int:
        """Return the bytes of one segment per stage. Queues hold more only while there is room."""
        segments_by_stage = [list(queue) for queue in self._flow.get_all_queues()]
        for executor in self._supervision.executors.values():
            for task in executor.tasks.values():
                segments_by_stage[executor.stage_index] += task.segments
        return sum(
            max(s.size_bytes for s in segments) for segments in segments_by_stage if segments
        )

    def _count_conflict(self, position: int) -> bool:
        self._conflicts_by_position[position] += 1
        return self._conflicts_by_position[position] >= _MAX_CONFLICT_COUNT

    def _fail_input(
        self, executor: ExecutorState, need_bytes: int, problem: str, request: MemoryRequest
    ) -> None:
        if not (
            self._may_fail_input(need_bytes)
            and self._supervision.fail_input(executor, "oversized", "MemoryBudgetExceeded", problem)
        ):
            self._report_fault(request)

    def _report_fault(self, request: MemoryRequest) -> None:
        ledger, get_stage_name = self._ledger, self._supervision.get_stage_name
        sizes = Counter({get_stage_name(request.executor): request.size_bytes})
        for executor in self._supervision.executors.values():
            sizes[get_stage_name(executor)] += executor.measure_held_bytes(ledger)
        stage_name, size_bytes = sizes.most_common(1)[0]
        self._context.report_fault(
            f"stage {stage_name!r} needs at least {format_size(size_bytes)}, which does not fit "
            f"beside the other stages in the worker's budget of "
            f"{format_size(ledger.budget_bytes)}, of which libraries, mapped files and the engine "
            f"take {format_size(ledger.budget_bytes - ledger.capacity_bytes)}. Raise the worker's "
            f"memory. {_SPARSE_ALLOCATION_ADVICE}."
        )
