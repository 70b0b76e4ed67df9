"""Deciding what is too large when no more memory can be freed: an input, or the stages."""

from collections import Counter
from itertools import islice
from typing import NamedTuple

from headrace.protocol.messages.control import CANARY_ROLES
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.outcome import OutputFiles
from headrace.protocol.messages.peer import AttemptResult
from headrace.protocol.messages.segment import Segment
from headrace.units import MIB, format_size
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.grants import MemoryRequest, measure_work
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.pool import Pool
from headrace.worker.execution.pools.supervision import Supervision
from headrace.worker.execution.pools.write_pool import WritePool

# Stages that leave less than this do not fit the worker, and no small input fails.
_MIN_INPUT_BYTES = 32 * MIB
# Inputs below this share of the budget fail only on a worker with steady progress.
_LARGE_INPUT_SHARE = 1 / 8
# Progress is counted in finished inputs, less the stages evicted for small ones. A worker that must
# load its model again for fewer than four inputs is thrashing, and leaves the job after four loads.
# Earlier progress pays for at most sixteen more.
_INPUTS_PER_MODEL_LOAD = 4
_INPUTS_PER_STAGE_START = 0.5
# Load alone makes a start take a second or two, which must not decide whether a job fails.
_MIN_MODEL_LOAD_S = 5.0
_MIN_PROGRESS = -4 * _INPUTS_PER_MODEL_LOAD
_MAX_PROGRESS = 16 * _INPUTS_PER_MODEL_LOAD
# A worker without progress postpones this many inputs, each of which costs an executor.
MAX_POSTPONED_COUNT = 16
_SPARSE_ALLOCATION_ADVICE = (
    "An allocation counts in full, unless the worker runs with --memory-enforcement poll, which "
    "counts only the pages that are touched"
)


class Suspect(NamedTuple):
    """The work of one executor."""

    executor: ExecutorState
    # The rows that it works on, or is starting for.
    segment: Segment | None
    # The heap and the mapped files that this work has taken or requested.
    need_bytes: int

    @property
    def attempt_id(self) -> int | None:
        return self.segment.attempt_id if self.segment else None

    @property
    def position(self) -> int | None:
        return self.segment.position if self.segment else None


class OversizeReporter:
    def __init__(self, context: RunContext, flow: Dataflow, supervision: Supervision) -> None:
        self._context = context
        self._ledger = context.ledger
        self._flow = flow
        self._supervision = supervision
        self._executors = supervision.executors.values()
        self.large_input_bytes = _LARGE_INPUT_SHARE * context.ledger.budget_bytes
        self._done_count = 0
        self._lost_count = 0.0
        self._postponed_positions: set[int] = set()
        self._has_replayed = False
        flow.settle_listeners.append(self._count_done_attempts)

    def describe_work(self, executor: ExecutorState, request: MemoryRequest) -> Suspect:
        pool, is_waiter = self._supervision.get_pool(executor), executor is request.executor
        segments = [*executor.large_segments, *executor.list_segments()] or islice(pool.queue, 1)
        # The writer also remembers rows that it has spilled to disk or uploaded.
        active_ids = set(executor.get_in_flight_attempts())
        if isinstance(pool, WritePool):
            active_ids.update(item.attempt_id for item in pool.list_buffered_segments(executor))
        segment = max(
            [segment for segment in segments if segment.attempt_id in self._flow.attempts],
            key=lambda item: (
                item.attempt_id == executor.status.attempt_id,
                item.attempt_id in active_ids,
                item.size_bytes,
            ),
            default=None,
        )
        work_bytes = measure_work(pool, executor, self._ledger) + executor.sample.mapped_bytes
        need_bytes = work_bytes + request.size_bytes * is_waiter if executor.is_ready else 0
        return Suspect(executor, segment, need_bytes)

    def find_suspect(self, request: MemoryRequest) -> Suspect:
        """Return the work that needs the most memory."""
        return max(
            self._list_work(request),
            key=lambda work: work.need_bytes + work.segment.size_bytes if work.segment else 0,
        )

    def measure_largest_rows(self) -> int:
        """Return the bytes of one row per stage. Queues hold more only while there is room."""
        segments_by_stage = [list(queue) for queue in self._flow.queues]
        for executor in self._executors:
            segments_by_stage[executor.stage_index] += executor.list_segments()
        return sum(
            max([s.size_bytes // max(1, s.row_count) for s in segments], default=0)
            for segments in segments_by_stage
        )

    def record_eviction(self, pool: Pool, request: MemoryRequest) -> None:
        """Count that `pool` loses its last executor, and end that if it keeps recurring."""
        need_bytes = sum(work.need_bytes for work in self._list_work(request))
        if need_bytes + self._ledger.arena.used_bytes < self.large_input_bytes:
            is_slow = pool.monitor.meter.start_s > _MIN_MODEL_LOAD_S
            is_model = pool.runs_user_code and (is_slow or pool.layout.slot_count is not None)
            self._lost_count += max(0, self._measure_progress() - _MAX_PROGRESS)
            self._lost_count += _INPUTS_PER_MODEL_LOAD if is_model else _INPUTS_PER_STAGE_START
            if self._measure_progress() <= _MIN_PROGRESS:
                self._report_fault(request)

    def refuse_request(self, request: MemoryRequest, suspect: Suspect) -> None:
        """Stop the suspect's executor. Fail its input, unless that shared a batch."""
        executor, pool = suspect.executor, self._supervision.get_pool(suspect.executor)
        if pool.is_batched and executor.status.row_count > 1:
            pool.reduce_working_set(executor, suspect.need_bytes)
        elif not executor.rewrite_ids and (suspect.segment or executor.is_idle):
            is_failed = self._may_fail_input(request, suspect) and self._fail_input(
                request, suspect
            )
            if not (is_failed or self._postpone_input(request, suspect)):
                self._report_fault(request)
        self._supervision.stop_executor(executor)

    def _list_work(self, request: MemoryRequest) -> list[Suspect]:
        others = [e for e in self._executors if not (e.is_idle or e is request.executor)]
        return [self.describe_work(executor, request) for executor in (request.executor, *others)]

    def _may_fail_input(self, request: MemoryRequest, suspect: Suspect) -> bool:
        work = [item for item in self._list_work(request) if item.attempt_id == suspect.attempt_id]
        need_bytes = sum(item.need_bytes for item in work)
        # The other inputs may all have run on other workers, and on this one only as its check.
        is_confirmed = self._has_replayed and suspect.position in self._postponed_positions
        if self._measure_progress() <= 0 and not is_confirmed:
            return need_bytes + self.measure_largest_rows() >= self.large_input_bytes
        row_bytes = self._ledger.arena.used_bytes
        excess_bytes = sum(map(self._measure_excess, work))
        # If an ordinary input would still fit, the worker has not become too small.
        is_cause = 0 < request.size_bytes - self._ledger.available_bytes <= excess_bytes
        own_bytes = need_bytes if is_cause else excess_bytes
        return (
            need_bytes + row_bytes >= self.large_input_bytes
            or own_bytes + row_bytes >= _MIN_INPUT_BYTES
        )

    def _postpone_input(self, request: MemoryRequest, suspect: Suspect) -> bool:
        """Let other inputs show whether the stages fit. Return False if that cannot help."""
        attempt = self._flow.attempts.get(suspect.segment.attempt_id) if suspect.segment else None
        positions = self._postponed_positions
        if (
            attempt is None
            or attempt.role in CANARY_ROLES
            or attempt.position in positions
            or len(positions) >= MAX_POSTPONED_COUNT
            or self._measure_progress() > 0
            or suspect.need_bytes + self.measure_largest_rows() < _MIN_INPUT_BYTES
        ):
            return False
        positions.add(attempt.position)
        self._supervision.get_pool(suspect.executor).monitor.meter.forget_peak()
        failure = Failure(
            kind="oversized",
            stage=self._supervision.get_stage_name(suspect.executor),
            error_type="MemoryBudgetExceeded",
            message=f"a request for {format_size(request.size_bytes)} does not fit in the budget",
            worker_id=self._context.spec.worker_id,
            is_provisional=True,
        )
        self._flow.settle_attempts([attempt.attempt_id], failure)
        return True

    def _measure_excess(self, work: Suspect) -> float:
        """Return how much more `work` needs than the finished tasks of its stage did."""
        executor = work.executor
        finished_bytes = self._supervision.get_pool(executor).monitor.meter.finished_heap.mean
        return max(0, work.need_bytes - max(0, finished_bytes - executor.idle_heap_bytes))

    def _fail_input(self, request: MemoryRequest, suspect: Suspect) -> bool:
        """Return False if no input is involved."""
        executor, pool = suspect.executor, self._supervision.get_pool(suspect.executor)
        if suspect.segment and (executor.is_idle or executor.large_segments):
            failure = pool.build_row_failure(suspect.segment.size_bytes)
            self._flow.settle_attempts([suspect.segment.attempt_id], failure)
            return True
        budget = f"the worker's budget of {format_size(self._ledger.budget_bytes)}"
        problem = (
            f"holds {format_size(suspect.need_bytes)}, which leaves too little of {budget} for "
            f"stage {request.pool.stages[0].name!r}"
        )
        if executor is request.executor:
            problem = (
                f"requested {format_size(request.size_bytes)} ({request.size_bytes} bytes) while "
                f"holding {format_size(executor.measure_held_bytes(self._ledger))}, which does not "
                f"fit in {budget}{self._build_advice(request)}"
            )
        return self._supervision.fail_input(executor, "oversized", "MemoryBudgetExceeded", problem)

    def _build_advice(self, request: MemoryRequest) -> str:
        advice, stage_index = "", request.executor.stage_index
        # A large object is read by the stage after fetch.
        indexes = (*self._context.tree.get_ancestors(stage_index), stage_index)[-2:]
        stages = [self._context.stages[index] for index in indexes]
        if request.kind == "file" or request.executor.sample.mapped_bytes >= MIB:
            advice = "; a memory-mapped file counts in full, so map or read only a range of it"
        elif any(stage.kind == "fetch" for stage in stages):
            advice = '; if that is the object, fetch(mode="file") reads it without loading it'
        return f"{advice}. {_SPARSE_ALLOCATION_ADVICE}" if request.kind == "heap" else advice

    def _measure_progress(self) -> float:
        # Whole attempts count before their commit, which can be many seconds away.
        whole_count = sum(attempt.is_whole for attempt in self._flow.attempts.values())
        return self._done_count + whole_count - self._lost_count

    def _count_done_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        self._done_count += len(attempts) * (result == "done")
        self._has_replayed |= isinstance(result, OutputFiles)

    def _report_fault(self, request: MemoryRequest) -> None:
        ledger, get_stage_name = self._ledger, self._supervision.get_stage_name
        sizes = Counter({get_stage_name(request.executor): request.size_bytes})
        for executor in self._executors:
            sizes[get_stage_name(executor)] += executor.measure_held_bytes(ledger)
        stage_name, size_bytes = sizes.most_common(1)[0]
        subject, stages = f"stage {stage_name!r}", self._context.stages
        if stages[0].is_implicit and stage_name == stages[0].name:
            subject = "the process that copies the inputs to the branches"
        remedy = ", or combine fewer pipelines" * (self._context.tree.table_count > 1)
        self._context.report_fault(
            f"{subject} needs at least {format_size(size_bytes)}, which does not fit "
            f"beside the other stages in the worker's budget of "
            f"{format_size(ledger.budget_bytes)}, of which libraries, mapped files and the engine "
            f"take {format_size(ledger.budget_bytes - ledger.capacity_bytes)}. Raise the worker's "
            f"memory{remedy}. {_SPARSE_ALLOCATION_ADVICE}.",
            request.pool.stage_index,
            "unfit",
        )
