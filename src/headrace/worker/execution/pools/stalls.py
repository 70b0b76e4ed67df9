"""Calls that seem to hang. They run on until `timeout_s`, but hold up no other input.

The executor of such a call is *detached*: it leaves `Pool.executors`, and so counts against neither
the stage's executors nor the cores. The ledger charges it as before. See journal/stalled-calls.md.
"""

from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S
from headrace.protocol.status_cell import NO_ATTEMPT
from headrace.worker.commands import LowerPriority
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import MIN_ARENA_LIMIT_BYTES, Dataflow
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.pool import Pool
from headrace.worker.execution.pools.supervision import Supervision

# A shorter shortage of memory preempts no call. The plan follows a preemption within this time.
_MIN_SHORTAGE_S = 1.0


class StallHandler:
    def __init__(
        self, context: RunContext, flow: Dataflow, pools: list[Pool], supervision: Supervision
    ) -> None:
        self._context = context
        self._flow = flow
        self._pools = pools
        self._supervision = supervision
        self._shortage_start_s = context.now_s

    def handle_tick(self) -> None:
        """Act on the samples of this tick."""
        for pool in self._pools:
            expects_hangs = bool(pool.spares) or any(map(_is_long, pool.detached))
            for executor in [*pool.executors, *pool.detached] if pool.runs_user_code else ():
                if pool.monitor.is_stalled(
                    executor, expects_hangs=expects_hangs or executor.is_stalled
                ):
                    self._handle_stall(pool, executor)
                elif executor.is_stalled:
                    self._cancel_confirmations(executor)
                    executor.end_stall()
                    pool.attach_executor(executor)
        if not self._is_memory_needed():
            self._shortage_start_s = self._context.now_s
        elif self._context.now_s >= self._shortage_start_s + _MIN_SHORTAGE_S:
            self._preempt_youngest()

    def list_stalled_inputs(self) -> dict[int, int]:
        """Return the stage index by position, for the calls that another attempt should confirm."""
        indexes = {}
        for pool in self._pools:
            for executor in [*pool.executors, *pool.detached]:
                attempt_ids = executor.list_stalled_calls()
                if _is_long(executor) and pool.monitor.is_overdue(executor):
                    attempt_ids.update(executor.stalled_ids)
                for attempt in filter(None, map(self._flow.attempts.get, attempt_ids)):
                    offset = executor.status.activity * (len(pool.stages) > 1)
                    indexes[attempt.position] = pool.stage_index + offset
        return indexes

    def _cancel_confirmations(self, executor: ExecutorState) -> None:
        """End the canaries that were to confirm its stall. The coordinator cancels other copies."""
        attempts = self._flow.attempts
        stalled = [attempts[key] for key in executor.stalled_ids if key in attempts]
        positions = {attempt.position for attempt in stalled if attempt.role != "canary"}
        canary_ids = [
            attempt.attempt_id
            for attempt in map(attempts.__getitem__, sorted(self._flow.expedited_ids))
            if attempt.position in positions and attempt.role == "canary"
        ]
        self._flow.settle_attempts(canary_ids, "done")

    def _handle_stall(self, pool: Pool, executor: ExecutorState) -> None:
        is_overdue = pool.monitor.is_overdue(executor)
        if not executor.is_stalled:
            attempt_id = _identify_attempt(pool, executor)
            if pool.is_concurrent and not (attempt_id or (is_overdue and _is_long(executor))):
                return  # All its inputs would start again.
            executor.begin_stall(attempt_id, pool.counters.batch_count)
        if executor in pool.executors and self._may_detach(pool, executor):
            pool.detach_executor(executor)
        self._reassign_attempts(pool, executor)
        if executor in pool.detached and self._is_obsolete(executor):
            self._supervision.stop_executor(executor)
        elif is_overdue and _is_long(executor) and executor.is_computing:
            self._yield_core(executor)

    def _may_detach(self, pool: Pool, executor: ExecutorState) -> bool:
        """A call under `max_concurrency` keeps its share. A slot passes only to a loaded spare.

        A stage that fits only once keeps its executor, which a replacement could only evict.
        """
        if pool.stages[0].max_concurrency:
            return False
        if not pool.layout.slot_count:
            # The heap after the first task includes weights that are loaded lazily.
            heap_bytes = max(executor.ready_heap_bytes, executor.warm_heap_bytes)
            return 2 * heap_bytes <= pool.compute_max_heap()
        if is_overdue := pool.monitor.is_overdue(executor):
            pool.record_crash(executor)
        spares = [spare for spare in pool.spares if spare.slot_index == executor.slot_index]
        return is_overdue and any(spare.is_ready for spare in spares)

    def _reassign_attempts(self, pool: Pool, executor: ExecutorState) -> None:
        """Let other executors run the attempts that wait behind the call, or share its batch."""
        positions = executor.get_in_flight_attempts()
        kept_ids = set(executor.stalled_ids)
        if not kept_ids and pool.is_batched and executor.tasks:
            batch_ids = {s.attempt_id for s in next(iter(executor.tasks.values())).segments}
            if executor in pool.executors:
                kept_ids = batch_ids
            else:
                self._supervision.mark_suspects(executor, batch_ids)
        if not (attempt_ids := (positions.keys() & self._flow.attempts.keys()) - kept_ids):
            return
        # An isolated input shares no task, so it starts again for this reason only once.
        lost_ids = attempt_ids.intersection(pool.find_dependent_attempts(executor))
        self._flow.isolated_positions.update(positions[key] for key in lost_ids)
        self._flow.settle_attempts(sorted(lost_ids), "retry")
        segments = executor.reassign_attempts(attempt_ids - lost_ids)
        if segments and any(stage.kind in ("filter", "flat_map") for stage in pool.stages):
            # It may remember the rows whose output is discarded, and would drop them a second time.
            executor.retire()
        self._flow.requeue_segments(pool.stage_index, self._flow.copy_segments(segments))

    def _is_obsolete(self, executor: ExecutorState) -> bool:
        """A batch runs on after its rows are reassigned: its end shows how long a call can take."""
        has_result = executor.stalled_ids or not executor.reassigned_ids
        return bool(has_result) and all(map(self._flow.is_obsolete, executor.list_segments()))

    def _yield_core(self, executor: ExecutorState) -> None:
        """One call keeps its priority, so that valid ones end and raise the threshold for all."""
        if not executor.has_low_priority and any(
            other.is_stalled
            and other.is_computing
            and other.step_s >= executor.step_s
            and not (other is executor or other.has_low_priority or other.is_stopping)
            for other in self._supervision.executors.values()
        ):
            executor.record_low_priority()
            self._context.emit(LowerPriority(executor.executor_id))

    def _preempt_youngest(self) -> None:
        """Stop the detached executor that loses the least. Its input becomes a suspect.

        The oldest call is never stopped, so every call reaches its end or its timeout in turn.
        While a stage finishes nothing, as in an outage, it gets room for only one other executor.
        """
        detached = [
            executor for pool in self._pools for executor in filter(_is_long, pool.detached)
        ]
        if identified := [executor for executor in detached if executor.stalled_ids]:
            detached.remove(max(identified, key=lambda executor: executor.step_s))
        if not detached:
            return
        executor = min(detached, key=lambda e: (bool(e.stalled_ids), e.step_s))
        pool = self._supervision.get_pool(executor)
        is_overtaken = executor.stall_batch_count != pool.counters.batch_count
        has_executor = any(e.is_launched and not e.waiting_count for e in pool.executors)
        if pool.monitor.is_overdue(executor) and (is_overtaken or not has_executor):
            self._supervision.mark_suspects(executor, executor.stalled_ids)
            self._supervision.stop_executor(executor)
            self._shortage_start_s = self._context.now_s

    def _is_memory_needed(self) -> bool:
        """Return whether a request, or rows that are no suspects, wait for memory."""
        is_full = self._flow.planned_free_bytes < MIN_ARENA_LIMIT_BYTES
        return self._flow.awaited_bytes > 0 or any(
            (is_full or pool.plan.is_memory_limited or _lacks_replacement(pool))
            and not all(segment.is_suspect for segment in pool.queue)
            for pool in self._pools
        )


def _lacks_replacement(pool: Pool) -> bool:
    """Return whether nothing could take the place of the pool's next stalled executor."""
    has_room = bool(pool.spares) or pool.plan.fitting_count > pool.plan.running_count
    return bool(pool.detached) and not has_room


def _identify_attempt(pool: Pool, executor: ExecutorState) -> int | None:
    """Return the attempt whose row the executor's call has, unless it has several rows."""
    status, positions = executor.status, executor.get_in_flight_attempts()
    if pool.is_batched and status.row_count > 1:
        return None
    if status.attempt_id != NO_ATTEMPT:
        return status.attempt_id
    return next(iter(positions)) if len(positions) == 1 else None


def _is_long(executor: ExecutorState) -> bool:
    """Return whether the call has outlasted a short outage. Others are only detached."""
    return executor.step_s > MIN_OUTAGE_TIMEOUT_S
