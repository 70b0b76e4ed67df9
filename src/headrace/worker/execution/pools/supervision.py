"""Starting executors, handling their messages, and attributing their exits."""

import signal
from collections.abc import Collection

from msgspec.structs import replace

from headrace.protocol.messages.executor import (
    MIN_CONSTRUCTION_TIMEOUT_S,
    AttemptDropped,
    AttemptsFailed,
    BatchFailed,
    ConcurrencyReached,
    DiscardAttempts,
    EmitBlock,
    EmitLog,
    ExecutorFault,
    ExecutorMessage,
    OpenCalls,
    PartsRejected,
    PartStored,
    Ready,
    ReplaceExecutor,
    RequestBlock,
    RewriteDone,
    RunTask,
    ScanDone,
    TaskDone,
    TrimTask,
)
from headrace.protocol.messages.failure import Failure, FailureKind
from headrace.protocol.messages.peer import AttemptResult
from headrace.protocol.messages.segment import Segment
from headrace.protocol.messages.status import LogRecord
from headrace.protocol.status_cell import NO_ATTEMPT, UNKNOWN_ROW, ExecutorStatus
from headrace.units import MIB
from headrace.worker.commands import KillExecutor, SendToExecutor
from headrace.worker.context import RunContext
from headrace.worker.events import AllocationRequested, ExecutorExited, ExecutorSample
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.bundles import BundleTracker
from headrace.worker.execution.attempts.dataflow import MIN_ARENA_LIMIT_BYTES, Dataflow
from headrace.worker.execution.attempts.rewrites import RewriteRelay
from headrace.worker.execution.grants import LARGE_BYTES, GrantQueue
from headrace.worker.execution.pools.batch_pool import BatchPool
from headrace.worker.execution.pools.concurrent_pools import ConcurrentPool
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.pool import Pool
from headrace.worker.memory.overcommit import MIN_GAIN_BYTES
from headrace.worker.planning.profile import START_HEAP_BYTES

_MAX_FAULT_COUNT = 3
_RESTART_DELAY_S = 0.2
# The mapped size of pyarrow. It is reserved when the writer starts, before a model can take it.
_WRITER_LIBRARY_BYTES = 112 * MIB
# A paused executor is replaced after this long, because it may hold rows of other workers.
_MAX_PAUSED_S = 10.0
# The allocator keeps up to 64 MiB of freed memory, which is no leak.
_MIN_LEAK_BYTES = 96 * MIB
# Less counts as a leak after this many increases, which the growth of batches cannot explain.
_MIN_LEAK_INCREASE_COUNT = 8
_EXTERNAL_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGHUP)


class Supervision:
    def __init__(
        self,
        context: RunContext,
        flow: Dataflow,
        pools: list[Pool],
        grants: GrantQueue,
        bundles: BundleTracker,
    ) -> None:
        self._context = context
        self._flow = flow
        self._pools = {pool.stage_index: pool for pool in pools}
        self._grants = grants
        self._bundles = bundles
        self.rewrites = RewriteRelay(context)
        self._failed_ids: list[int] = []
        self._start_heap_bytes = START_HEAP_BYTES
        # By stage name: the latest successful call that a finished task has reported.
        self._success_times_s: dict[str, float] = {}
        # Unlike the pools' lists, this includes executors that are stopping.
        self.executors: dict[int, ExecutorState] = {}
        self._has_parts = any(stage.is_splittable for stage in context.stages)
        # The other listeners read the `is_started` that this one sets.
        flow.settle_listeners.insert(0, self._discard_attempts)

    def get_pool(self, executor: ExecutorState) -> Pool:
        return self._pools[executor.stage_index]

    def set_inherited_bytes(self, size_bytes: int) -> None:
        """Grant each start what its process inherits, or its first charge would pass no grant."""
        self._start_heap_bytes = max(size_bytes, START_HEAP_BYTES)

    def settle_failures(self) -> None:
        """Settle the attempts that have failed, together, because each call scans all queues."""
        if self._failed_ids:
            attempt_ids, self._failed_ids = self._failed_ids, []
            self._flush_finished_parts()
            self._flow.settle_attempts(attempt_ids, "retry")

    def schedule_pools(self) -> None:
        """Give out tasks, output credit and new executors, to later stages first."""
        for pool in reversed(self._pools.values()):
            self.schedule_pool(pool)

    def dispatch_partial_batches(self) -> None:
        """Give the cores that all other work leaves to batches that are not full."""
        for pool in reversed(self._pools.values()):
            if isinstance(pool, BatchPool) and pool.queue:
                with pool.accept_partial_batches():
                    self.schedule_pool(pool)

    def schedule_pool(self, pool: Pool) -> None:
        if self._flow.must_renew_executors:
            self._renew_executors()
        if pool.spares and self._may_start_executor(pool):
            pool.promote_spares()
        if not pool.is_concurrent:
            self._grant_blocks(pool)
        command_count = len(self._context.commands)
        pool.dispatch_tasks()
        if pool.is_concurrent or len(self._context.commands) > command_count:
            self._grant_blocks(pool)
        while pool.needs_executor() and self._may_start_executor(pool):
            self._start_executor(pool)

    def start_first_executor(self, stage_index: int) -> None:
        """Start an executor with the stage although it has no rows, unless there is one."""
        pools = [p for p in self._pools.values() if p.stage_index <= stage_index < p.output_index]
        is_blocked = any(pool.executors or pool.is_throttled for pool in pools)
        if pools and not is_blocked and self._may_start_executor(pools[0]):
            self._start_executor(pools[0])

    def start_spare(self, pool: Pool, slot_index: int) -> None:
        spare = pool.add_spare(slot_index)
        self.executors[spare.executor_id] = spare
        self._grants.submit_request("start", pool, spare, self._start_heap_bytes)

    def mark_suspects(self, executor: ExecutorState, attempt_ids: Collection[int]) -> None:
        """Make suspects of the executor's rows of `attempt_ids`, before it gives them up.

        An input that starts again, or whose batches have failed before, has only suspect rows.
        """
        flow, pool = self._flow, self.get_pool(executor)
        segments = [item for item in executor.list_segments() if item.attempt_id in attempt_ids]
        dependent_ids = pool.find_dependent_attempts(executor)
        for segment in segments:
            segment.is_suspect, segment.suspect_batch_id = True, executor.executor_id
            if segment.attempt_id in dependent_ids or segment.position in flow.isolated_positions:
                flow.suspect_indexes[segment.position] = pool.stage_index
        flow.isolated_positions.update(segment.position for segment in segments)

    def stop_surplus_executors(self) -> None:
        # Those that have invested the least go first.
        for executor in sorted(self.executors.values(), key=lambda e: (e.is_ready, -e.slot_index)):
            self._stop_if_surplus(executor)

    def handle_allocation(self, event: AllocationRequested) -> None:
        self._context.allocations.add(1)
        executor = self.executors[event.executor_id]
        if not executor.is_stopping:
            self._context.ledger.set_heap(event.executor_id, event.heap_bytes)
            pool = self.get_pool(executor)
            if event.library_bytes:
                self._grants.library_reserve.add_library(executor, event.library_bytes)
                reserve_bytes = self._context.ledger.library_reserve_bytes
                pool.library_reserve_bytes = max(pool.library_reserve_bytes, reserve_bytes)
            self._grants.submit_request(
                event.kind, pool, executor, event.size_bytes, event.request_id
            )

    def record_heaps(self, heap_bytes: dict[int, int]) -> None:
        for executor_id, size_bytes in heap_bytes.items():
            if not self.executors[executor_id].is_stopping:
                self._context.ledger.set_heap(executor_id, size_bytes)

    def handle_message(self, executor_id: int, message: ExecutorMessage) -> None:
        executor = self.executors.get(executor_id)
        if executor is None or executor.is_stopping:
            return
        context, pool = self._context, self.get_pool(executor)
        match message:
            case RequestBlock():
                executor.set_block_request(message.min_bytes)
            case EmitBlock():
                self._accept_output(pool, executor, message)
            case TrimTask():
                unstarted = executor.trim_task(message.task_id, message.segment_count)
                self._requeue_segments(executor, unstarted)
                pool.record_delivery(executor, executor.tasks[message.task_id].segments[-1])
            case TaskDone():
                self._finish_task(pool, executor, message)
            case Ready():
                executor.record_ready(message.heap_bytes)
                self._grants.library_reserve.finish_loading(executor)
                pool.replacement.record_construction()
                if pool.is_writer:
                    self._bundles.send_schemas()
                    self.rewrites.set_writer(executor)
            case AttemptsFailed():
                for attempt_id, failure in message.failures.items():
                    self._handle_failure(pool, executor, attempt_id, failure)
            case AttemptDropped():
                self._failed_ids.append(message.attempt_id)
            case PartStored():
                self._bundles.parts.record_part(message.part)
            case PartsRejected():
                self._flow.settle_attempts([message.attempt_id], message.result)
            case BatchFailed():
                assert isinstance(pool, BatchPool)
                pool.record_failed_batch(message)
            case OpenCalls():
                assert isinstance(pool, ConcurrentPool)
                pool.record_open_calls(executor, message)
            case ConcurrencyReached():
                executor.confirm_call_limit()
            case RewriteDone() | ScanDone():
                self.rewrites.finish_task(executor, message)
            case EmitLog():
                context.add_log(message.record)
            case ReplaceExecutor():
                self.stop_executor(executor)
            case ExecutorFault():
                executor.record_fault(message)
                self.stop_executor(executor)
            case _:
                self._bundles.handle_writer_message(message)

    def handle_sample(self, executor_id: int, sample: ExecutorSample, elapsed_s: float) -> None:
        executor = self.executors[executor_id]
        if executor.is_stopping:
            return
        pool = self.get_pool(executor)
        self._context.ledger.set_heap(executor_id, sample.heap_bytes)
        if not executor.is_stalled:
            pool.monitor.record_heap(executor, sample.heap_bytes)
        if sample.status.step != executor.status.step:
            pool.monitor.finish_step(executor)
        executor.record_sample(sample, elapsed_s)
        if executor.paused_s > _MAX_PAUSED_S:
            self.stop_executor(executor)
            return
        has_rows = bool(pool.queue) and not pool.is_writer
        pool.monitor.record_sample(executor, sample, elapsed_s, has_rows=has_rows)
        if pool.runs_user_code and sample.status.activity < len(pool.stages):
            self._check_timeout(pool, executor)

    def stop_executor(self, executor: ExecutorState) -> None:
        """Kill an executor. Its unfinished work is done again, and no input fails."""
        self._remove_from_pool(executor)
        if executor.is_launched:
            self._context.emit(KillExecutor(executor.executor_id))
        else:
            del self.executors[executor.executor_id]

    def handle_exit(self, event: ExecutorExited) -> None:
        executor = self.executors.pop(event.executor_id)
        pool = self.get_pool(executor)
        pool.replacement.remove_executor(event.executor_id)
        if not executor.is_stopping:
            self._remove_from_pool(executor, event.status)
            self._attribute_crash(executor, event.exit_code)
        # A device may have no room for a spare, which is no fault of the stage.
        if executor.fault is not None and not executor.is_spare:
            self._count_fault(pool, executor, executor.fault)
        self._context.ledger.set_heap(executor.executor_id, 0)
        if executor.block_offset is not None:
            self._context.ledger.arena.release(executor.block_offset)
        if pool.is_writer:
            self._bundles.handle_writer_exit()
            self.rewrites.handle_writer_exit(executor)
        needed_ids = {
            s.attempt_id for s in executor.list_segments() if not self._flow.is_obsolete(s)
        }
        lost_ids = needed_ids.intersection(pool.find_dependent_attempts(executor))
        self._flow.settle_attempts(lost_ids, "retry")
        for task in reversed(executor.tasks.values()):
            self._requeue_segments(executor, task.segments)

    def fail_input(
        self, executor: ExecutorState, kind: FailureKind, error_type: str, problem: str
    ) -> bool:
        """Fail the attempt that `executor` is running, or isolate the attempts that it may be.

        Return False if it is running none.
        """
        attempt_ids = [executor.status.attempt_id]
        if executor.status.attempt_id == NO_ATTEMPT:
            suspects = executor.get_in_flight_attempts()
            attempt_ids = list(suspects)
            if len(suspects) != 1:
                self._flow.isolated_positions.update(suspects.values())
                return bool(suspects)
        if kind == "oversized":
            self.get_pool(executor).monitor.meter.forget_peak()
        is_healthy = kind not in ("crash", "timeout") or (
            executor.status.failed_attempt_id in (NO_ATTEMPT, *attempt_ids)
        )
        attempt = self._flow.attempts.get(attempt_ids[0])
        if not is_healthy and attempt and attempt.role in ("canary", "probe"):
            self._flow.settle_attempts(attempt_ids, "retry")
            return True
        stage_name = self.get_stage_name(executor)
        failure = Failure(
            kind=kind,
            stage=stage_name,
            error_type=error_type,
            message=f"stage {stage_name!r} {problem}",
            worker_id=self._context.spec.worker_id,
            may_be_outage=kind == "timeout" and executor.status.uses_network,
            is_executor_healthy=is_healthy,
            row_key=None if executor.status.row_key == UNKNOWN_ROW else executor.status.row_key,
            exact_row_key=executor.status.exact_row_key,
        )
        status = executor.status
        if kind == "crash":
            failure = replace(failure, row_index=status.row_index, running_rows=status.running_rows)
        elif kind == "timeout":
            row_index = status.row_index if self.get_pool(executor).is_batched else None
            failure = replace(failure, row_index=row_index, is_cpu_bound=executor.is_computing)
        output_time_s = self.get_pool(executor).replacement.output_time_s
        times_s = (output_time_s, self._success_times_s.get(stage_name))
        if ages_s := [self._context.now_s - time_s for time_s in times_s if time_s is not None]:
            failure = replace(failure, success_age_s=min(ages_s))
        if kind != "oversized" and not self.get_pool(executor).is_writer:
            self._flush_finished_parts()
        self._flow.settle_attempts(attempt_ids, failure)
        return True

    def _flush_finished_parts(self) -> None:
        """Give the writer its queued rows before an attempt fails, so that it can store them."""
        if self._has_parts and (pool := self._pools.get(self._context.write_index)):
            pool.queue.mark_result_due()
            pool.dispatch_tasks()

    def _store_finished_parts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        """It must precede any other `DiscardAttempts` for the writer."""
        attempt_ids = [
            attempt.attempt_id
            for attempt in attempts
            if isinstance(failure := attempt.failure or result, Failure)
            and failure.kind != "oversized"
            and attempt.attempt_id in self._bundles.volatile_ids
        ]
        for executor in self._pools[self._context.write_index].executors if attempt_ids else ():
            message = DiscardAttempts(attempt_ids, stores_parts=True)
            self._context.emit(SendToExecutor(executor.executor_id, message))

    def get_stage_name(self, executor: ExecutorState) -> str:
        return executor.status.select_stage(self.get_pool(executor).stages).name

    def _requeue_segments(self, executor: ExecutorState, segments: list[Segment]) -> None:
        reassigned_ids = executor.reassigned_ids
        self._flow.release_segments([s for s in segments if s.attempt_id in reassigned_ids])
        segments = [segment for segment in segments if segment.attempt_id not in reassigned_ids]
        self._flow.requeue_segments(executor.stage_index, segments)

    def _renew_executors(self) -> None:
        """Replace the user's executors, so that a value that is fixed per process changes."""
        self._flow.must_renew_executors = False
        for executor in self.executors.values():
            if self.get_pool(executor).runs_user_code and executor.is_ready:
                executor.retire()

    def _grant_blocks(self, pool: Pool) -> None:
        waiting = [
            e for e in pool.executors if e.requested_block_bytes is not None and not e.is_idle
        ]
        if len(waiting) > 1:
            waiting.sort(key=lambda executor: min(executor.tasks, default=0))  # Task ids count up.
        for executor in waiting:
            if pool.may_grant_block(executor):
                self._grants.request_block(pool, executor, executor.requested_block_bytes or 0)

    def _start_executor(self, pool: Pool) -> None:
        executor = pool.add_executor()
        self.executors[executor.executor_id] = executor
        if pool.is_writer:
            self._grants.library_reserve.add_library(executor, _WRITER_LIBRARY_BYTES)
        self._grants.submit_request("start", pool, executor, self._start_heap_bytes)

    def _may_start_executor(self, pool: Pool) -> bool:
        # A slot is free only when the process that had it is gone.
        return self._context.now_s >= pool.next_start_s and not any(
            executor.is_stopping and executor.stage_index == pool.stage_index
            for executor in self.executors.values()
        )

    def _handle_failure(
        self, pool: Pool, executor: ExecutorState, attempt_id: int, failure: Failure
    ) -> None:
        if (attempt := self._flow.attempts.get(attempt_id)) is None:
            return
        if attempt.is_truncated and not pool.is_writer:
            return  # The replay has all its rows, so the failed call was for a later one.
        self._failed_ids.append(attempt_id)
        # A canary that confirms a stall is no committed input, so it says nothing about the stage.
        is_confirming = attempt.options and attempt.options.timeout_stage_index is not None
        role = "probe" if is_confirming else attempt.role
        is_healthy = not pool.runs_user_code or pool.replacement.verify_health(
            executor.executor_id, failure, role, self._context.now_s
        )
        if not is_healthy and attempt.role in ("canary", "probe"):
            executor.retire()  # The attempt starts again, in another executor.
        elif attempt.failure is None:
            worker_id = self._context.spec.worker_id
            attempt.failure = replace(failure, worker_id=worker_id, is_executor_healthy=is_healthy)

    def _accept_output(self, pool: Pool, executor: ExecutorState, message: EmitBlock) -> None:
        segments = message.segments
        if reassigned_ids := executor.reassigned_ids:
            segments = [item for item in segments if item.attempt_id not in reassigned_ids]
        stages = pool.stages[: message.stage_count or None]
        if message.requeue_offset is not None:
            stages = stages[: message.requeue_offset]
        output_index = pool.stage_index + len(stages)
        if output_index == pool.output_index:
            pool.monitor.record_output(segments)
            if any(segment.row_count for segment in segments):
                pool.replacement.output_time_s = self._context.now_s
        if pool.runs_user_code:
            executor.record_output(segments)
        if message.returns_block and (offset := executor.take_block()) is not None:
            self._flow.share_block(offset, segments)
        if message.requeue_offset is None:
            self._flow.emit_segments(output_index - 1, segments)
        else:
            self._flow.enqueue_segments(output_index, segments)

    def _finish_task(self, pool: Pool, executor: ExecutorState, done: TaskDone) -> None:
        task = executor.remove_task(done.task_id)
        self._flow.release_segments(task.segments)
        pool.record_task(executor, task, done)
        for stage, age_s in zip(pool.stages, done.success_ages_s, strict=False):
            if age_s is not None:
                time_s = self._context.now_s - age_s
                previous_s = self._success_times_s.get(stage.name, time_s)
                self._success_times_s[stage.name] = max(time_s, previous_s)
        large_segments = [
            segment
            for segment in ((*executor.large_segments, *task.segments) if pool.is_writer else ())
            if segment.size_bytes > LARGE_BYTES * segment.row_count
            and segment.attempt_id in self._flow.attempts
        ]
        pool.monitor.finish_step(executor)
        executor.record_task_end(done.heap_bytes, large_segments)
        if pool.runs_user_code and self._is_leaking(pool, executor, task):
            executor.retire()
            pool.monitor.meter.forget_peak()
        self._stop_if_surplus(executor)

    def _stop_if_surplus(self, executor: ExecutorState) -> None:
        """Stop an executor without work that is retiring, or that the plan has no memory for."""
        pool = self.get_pool(executor)
        is_surplus = executor.is_retiring or pool.has_excess_executor
        if is_surplus and executor.is_idle and not executor.is_stopping:
            self.stop_executor(executor)
            if not executor.is_retiring:
                pool.record_eviction()

    def _is_leaking(self, pool: Pool, executor: ExecutorState, task: RunTask) -> bool:
        """Return whether it must be replaced before its growth evicts the other stages."""
        leaked_bytes = pool.measure_leak(executor)
        if leaked_bytes > self._get_leak_limit(pool, task):
            return True
        if executor.heap_increase_count < _MIN_LEAK_INCREASE_COUNT:
            return False
        # Another stage's peak passes, and is no reason to load a model again.
        others = [e for p in self._pools.values() if p is not pool for e in p.executors[:1]]
        warm_bytes = sum(
            max(e.ready_heap_bytes, e.warm_heap_bytes) for e in others + pool.executors
        )
        free_bytes = self._context.ledger.capacity_bytes - warm_bytes - MIN_ARENA_LIMIT_BYTES
        return leaked_bytes > max(MIN_GAIN_BYTES, free_bytes / 2 / len(pool.list_processes()))

    def _get_leak_limit(self, pool: Pool, task: RunTask) -> float:
        # A model is slow to load, so it may grow further before it is recycled.
        share = 1 / 3 if pool.is_model else 1 / 8
        share_bytes = share * self._context.spec.memory_bytes / max(1, len(pool.executors))
        positions = {segment.position for segment in task.segments} if pool.leak_limits else ()
        input_limits = [limit for key, limit in pool.leak_limits.items() if key in positions]
        return min([max(_MIN_LEAK_BYTES, share_bytes), *input_limits])

    def _check_timeout(self, pool: Pool, executor: ExecutorState) -> None:
        stage = executor.status.select_stage(pool.stages)
        step_s = executor.step_s - executor.step_outage_s
        if executor.is_ready and step_s > stage.timeout_s:
            problem = f"did not return within timeout_s={stage.timeout_s:g}"
            if not self._unbatch_inputs(executor):
                self.fail_input(executor, "timeout", "TimeoutError", problem)
            self.stop_executor(executor)
        elif step_s > max(stage.timeout_s, MIN_CONSTRUCTION_TIMEOUT_S):
            message = f"stage {stage.name!r} was not constructed within {executor.step_s:.0f} s"
            executor.record_fault(ExecutorFault(message))
            self.stop_executor(executor)

    def _attribute_crash(self, executor: ExecutorState, exit_code: int) -> None:
        problem = f"ended its process with exit code {exit_code}"
        if exit_code < 0:
            problem = f"was ended by signal {-exit_code} ({signal.strsignal(-exit_code)})"
        if -exit_code in _EXTERNAL_SIGNALS:
            if self.get_pool(executor).runs_user_code:
                self.fail_input(executor, "killed", "ExecutorKilled", problem)
            return
        pool = self.get_pool(executor)
        pool.record_crash(executor)
        if self._unbatch_inputs(executor):
            return
        for segment in executor.list_segments():
            if segment.suspect_batch_id and segment.attempt_id == executor.status.attempt_id:
                pool.clear_suspects(segment.suspect_batch_id)
        if not self.fail_input(executor, "crash", "ExecutorCrashed", problem):
            message = f"stage {self.get_stage_name(executor)!r} {problem}"
            executor.record_fault(ExecutorFault(message, is_crash=True))

    def _unbatch_inputs(self, executor: ExecutorState) -> bool:
        """If `executor` is running a batch of several rows, run them again one at a time."""
        if is_batch := self.get_pool(executor).is_batched and executor.status.row_count > 1:
            self.mark_suspects(executor, executor.get_in_flight_attempts())
        return is_batch

    def _count_fault(self, pool: Pool, executor: ExecutorState, fault: ExecutorFault) -> None:
        message = fault.message
        if fault.is_permanent:
            self._context.report_fault(message, pool.stage_index, "job")
            return
        if pool.executors and not (executor.is_ready or pool.layout.slot_count):
            # The copies may have exhausted something that the plan does not see, such as a device.
            pool.record_eviction()
            return
        delay_s = None
        if pool.runs_user_code and not executor.is_ready:
            delay_s = pool.replacement.plan_restart(
                self._context.now_s, may_be_outage=fault.may_be_outage
            )
        if delay_s is not None:
            pool.next_start_s = self._context.now_s + delay_s
            self._context.add_log(LogRecord(stage=pool.stages[0].name, text=f"{message}; retrying"))
            return
        pool.fault_count += 1
        pool.next_start_s = self._context.now_s + _RESTART_DELAY_S * pool.fault_count
        # Fetch and write have already retried whatever a retry can cure.
        if pool.fault_count >= _MAX_FAULT_COUNT or not (pool.runs_user_code or fault.is_crash):
            has_worked = fault.is_disk_full and pool.counters.batch_count > 0
            self._context.report_fault(
                message, pool.stage_index, "full_disk" if has_worked else "unknown"
            )

    def _remove_from_pool(
        self, executor: ExecutorState, exit_status: ExecutorStatus | None = None
    ) -> None:
        executor.record_stop(exit_status)
        self._mark_started_attempts(executor, self._flow.attempts)
        self.get_pool(executor).remove_executor(executor)
        self._grants.cancel_requests(executor)

    def _mark_started_attempts(self, executor: ExecutorState, attempts: dict[int, Attempt]) -> None:
        if self.get_pool(executor).runs_user_code:
            for attempt_id in attempts.keys() & executor.list_started_attempts():
                attempts[attempt_id].is_started = True

    def _discard_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        if result == "done" and self._flow.isolated_positions:
            positions = {attempt.position for attempt in attempts if attempt.role != "canary"}
            self._flow.isolated_positions -= positions
            for position in positions & self._flow.suspect_indexes.keys():
                del self._flow.suspect_indexes[position]
        unfinished = {item.attempt_id: item for item in attempts if item.may_have_unwritten_rows}
        if not unfinished:
            return
        if self._has_parts:
            self._store_finished_parts(attempts, result)
        for pool in self._pools.values():
            for executor in (*pool.executors, *pool.detached):
                if discarded_ids := unfinished.keys() & executor.get_in_flight_attempts():
                    self._mark_started_attempts(executor, unfinished)
                    message = DiscardAttempts(sorted(discarded_ids))
                    self._context.emit(SendToExecutor(executor.executor_id, message))
                    if executor.open_segment:
                        pool.record_delivery(executor, executor.open_segment)
