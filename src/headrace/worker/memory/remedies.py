"""The ways to free memory for a waiting request. `pressure` decides when each is applied."""

from collections import Counter

from headrace.protocol.status import LogRecord
from headrace.units import MIB
from headrace.worker.context import RunContext
from headrace.worker.execution.dataflow import Dataflow
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.fetch import FetchPool
from headrace.worker.execution.pool import START_HEAP_BYTES, Pool
from headrace.worker.execution.slot import SlotPool
from headrace.worker.execution.supervision import Supervision
from headrace.worker.execution.write import WritePool
from headrace.worker.memory.grants import MemoryRequest
from headrace.worker.memory.oversize import OversizeReporter

_RESTART_DELAY_S = 0.5
# No process is replaced, and no batch halved, in order to gain less than this.
_MIN_GAIN_BYTES = 8 * MIB
_MAX_REPLACEMENT_COUNT = 2
_MAX_REGROW_DELAY_S = 60.0


class Remedies:
    """A remedy that returns False does not apply, and the next one should be tried."""

    def __init__(
        self, context: RunContext, flow: Dataflow, pools: list[Pool], supervision: Supervision
    ) -> None:
        self._context = context
        self._flow = flow
        self._pools = pools
        self._supervision = supervision
        self._oversize = OversizeReporter(context, flow, supervision)
        # By stage index, position and path: how often an executor was replaced for a segment.
        self._replacements: Counter[tuple[int, ...]] = Counter()
        # By the stage index of the loading executor and the position of the preempted input.
        self._library_preemptions: Counter[tuple[int, int]] = Counter()

    def learn_from_wait(self, request: MemoryRequest) -> None:
        """Make admission and batch sizes avoid this wait in future."""
        heap_bytes = self._context.ledger.get_heap(request.executor.executor_id)
        request.pool.record_heap(request.executor, heap_bytes + request.size_bytes)
        # Calls that began before the last halving say nothing about the current size.
        ceiling_rows = request.pool.sizer.ceiling_rows
        has_older_calls = any(e.status.row_count > ceiling_rows for e in request.pool.executors)
        if self._has_large_batch(request) and not has_older_calls:
            request.pool.sizer.halve_batch(request.batch_rows, self._context.now_s)

    def delay_restarts(self, request: MemoryRequest) -> None:
        """Keep evicted pools empty. One with queued rows would otherwise be evicted endlessly."""
        for pool in request.evicted_pools:
            pool.next_start_s = self._context.now_s + _RESTART_DELAY_S

    def stop_spare_idle_executor(self, request: MemoryRequest) -> bool:
        """Stop an executor that has nothing to lose, which may be the waiter itself."""
        for pool, executor in [*self._get_others(request), (request.pool, request.executor)]:
            is_model = isinstance(pool, SlotPool)
            is_unused = executor.waiting_count > 0 and not executor.is_ready if is_model else True
            if is_unused and not executor.tasks and len(pool.executors) > 1:
                self._evict_executor(pool, executor)
                return True
        return False

    def reduce_fetch_concurrency(self, request: MemoryRequest) -> bool:
        """Restart a fetch executor with half the concurrency, if its buffers cause the wait."""
        ledger = self._context.ledger
        required_bytes = max(_MIN_GAIN_BYTES, request.size_bytes - ledger.available_bytes)
        for pool, executor in [*self._get_others(request), (request.pool, request.executor)]:
            if isinstance(pool, FetchPool) and executor.is_ready:
                buffer_bytes = ledger.get_heap(executor.executor_id) - executor.ready_heap_bytes
                if buffer_bytes >= required_bytes and pool.halve_concurrency():
                    self._supervision.stop_executor(executor)
                    return True
        return False

    def preempt_younger_input(self, request: MemoryRequest, *, is_stalled: bool) -> bool:
        running = [
            executor
            for pool, executor in self._get_others(request)
            if executor.tasks and not isinstance(pool, SlotPool)
        ]
        victims = [
            executor
            for executor in running
            if executor.stage_index == request.executor.stage_index
            and executor.oldest_position > request.executor.oldest_position
        ]
        if is_stalled and len(running) > 1:
            # Restarting the oldest input would repeat the stall, unless only one task is lost.
            oldest_position = running[-1].oldest_position
            victims = [
                e for e in running if e.oldest_position > oldest_position or not e.emitted_ids
            ]
        elif not is_stalled:
            # Work in progress is discarded only if that ends the wait.
            ledger = self._context.ledger
            held_bytes = sum(ledger.get_heap(victim.executor_id) for victim in victims)
            if not 0 < request.size_bytes - ledger.available_bytes <= held_bytes:
                return False
        if victims:
            self._supervision.stop_executor(victims[0])
            victim_pool = self._supervision.get_pool(victims[0])
            victim_pool.regrow_s = self._context.now_s + _MAX_REGROW_DELAY_S
        return bool(victims)

    def preempt_input_for_library(self, request: MemoryRequest) -> bool:
        """Restart the youngest input that holds memory. The count rules out endless retries."""
        for pool, executor in self._get_others(request):
            held_bytes = executor.measure_held_bytes(self._context.ledger)
            has_grown = held_bytes - executor.ready_heap_bytes >= _MIN_GAIN_BYTES
            if has_grown and executor.tasks and not isinstance(pool, SlotPool):
                key = (request.pool.stage_index, executor.oldest_position)
                self._library_preemptions[key] += 1
                if self._library_preemptions[key] <= _MAX_REPLACEMENT_COUNT:
                    self._supervision.stop_executor(executor)
                    return True
        return False

    def restart_waiter(self, request: MemoryRequest) -> bool:
        need_bytes = self._measure_need(request)
        if self._has_large_batch(request):
            self._stop_waiter(request, expected_need_bytes=need_bytes // 2)
        elif self._isolate_running_input(request) or (
            not isinstance(request.pool, WritePool) and self._may_replace(request.executor, request)
        ):
            self._stop_waiter(request, expected_need_bytes=need_bytes)
        return request.executor.is_stopping

    def replace_idle_executor(self, request: MemoryRequest) -> bool:
        """Free what an idle executor retains. It restarts much faster than a model."""
        for pool, executor in self._get_others(request):
            is_cheap = not (executor.tasks or pool.is_batched or isinstance(pool, SlotPool))
            if is_cheap and executor.retained_bytes >= _MIN_GAIN_BYTES:
                self._supervision.stop_executor(executor)
                return True
        return False

    def stop_spare_executor(self, request: MemoryRequest) -> bool:
        for pool, executor in self._get_others(request):
            if len(pool.executors) > 1:
                self._evict_executor(pool, executor)
                return True
        return False

    def drop_queued_rows(self, request: MemoryRequest) -> bool:
        attempt_ids = self._find_queued_attempts(request)
        if request.pool.queue and not request.executor.tasks:
            # The waiter must fit beside the row that it is starting for.
            next_id = next(iter(request.pool.queue)).attempt_id
            attempt_ids = [attempt_id for attempt_id in attempt_ids if attempt_id != next_id]
        self._flow.settle_attempts(attempt_ids, "retry")
        return bool(attempt_ids)

    def stop_idle_executor(self, request: MemoryRequest) -> bool:
        # Stages that had to evict each other in order to start could never run together.
        idle = [
            (pool, executor)
            for pool, executor in self._get_others(request)
            if not executor.tasks and (request.executor.is_ready or executor.has_run_task)
        ]
        if idle:
            pool, executor = min(idle, key=lambda other: isinstance(other[0], SlotPool))
            self._oversize.record_eviction(pool, request)
            self._evict_executor(pool, executor)
            request.evicted_pools.append(pool)
            self.delay_restarts(request)
        return bool(idle)

    def preempt_senders(self, request: MemoryRequest) -> bool:
        """Stop other inputs without blame: the peers may be waiting for this worker's credit."""
        for _, executor in self._get_others(request):
            if executor.tasks:
                self._supervision.stop_executor(executor)
        return True

    def replace_writer(self, request: MemoryRequest) -> bool:
        """Return True, and do nothing, while the writer has whole inputs left to commit."""
        writers = [e for pool in self._pools if isinstance(pool, WritePool) for e in pool.executors]
        if not writers:
            return False
        writer, ledger = writers[0], self._context.ledger
        growth_bytes = ledger.get_heap(writer.executor_id) - writer.ready_heap_bytes
        if growth_bytes < request.size_bytes - ledger.available_bytes:
            return False
        if not writer.waiting_count and any(a.is_whole for a in self._flow.attempts.values()):
            return True
        if self._may_replace(writer, request):
            self._supervision.stop_executor(writer)
        return writer.is_stopping

    def preempt_last_input(self, request: MemoryRequest) -> bool:
        for pool, executor in self._get_others(request):
            if executor.tasks:
                self._oversize.record_eviction(pool, request)
                self._oversize.record_running_conflict(executor, request)
                self._supervision.stop_executor(executor)
                return True
        if attempt_ids := self._find_queued_attempts(request):
            self._oversize.record_queued_conflict(request)
            self._flow.settle_attempts(attempt_ids, "retry")
        return bool(attempt_ids)

    def refuse_request(self, request: MemoryRequest) -> None:
        if request.batch_rows > 1:
            request.pool.sizer.halve_batch(request.batch_rows, self._context.now_s)
        elif not self._isolate_running_input(request):
            self._oversize.report_refusal(request)
        self._stop_waiter(request, expected_need_bytes=0)

    def evict_cheapest_executor(self) -> None:
        """Stop one executor, preferring idle ones, then spare ones, then those without a model."""
        pools = [pool for pool in self._pools if not isinstance(pool, WritePool)]
        pools.sort(key=lambda pool: (len(pool.executors) == 1, isinstance(pool, SlotPool)))
        if candidates := [(pool, executor) for pool in pools for executor in pool.executors]:
            pool, executor = min(candidates, key=lambda candidate: bool(candidate[1].tasks))
            self._evict_executor(pool, executor)
            pool.next_start_s = self._context.now_s + _RESTART_DELAY_S

    def _get_others(self, request: MemoryRequest) -> list[tuple[Pool, ExecutorState]]:
        """Return the executors that may be stopped for `request`, youngest work first."""
        others = [
            (pool, executor)
            for pool in self._pools
            for executor in pool.executors
            if executor.is_launched
            and executor is not request.executor
            and not isinstance(pool, WritePool)
        ]
        return sorted(others, key=lambda other: -other[1].oldest_position)

    def _measure_need(self, request: MemoryRequest) -> int:
        return request.measure_need(self._context.ledger)

    def _has_large_batch(self, request: MemoryRequest) -> bool:
        return request.batch_rows > 1 and self._measure_need(request) > 2 * _MIN_GAIN_BYTES

    def _isolate_running_input(self, request: MemoryRequest) -> bool:
        """Give an input a task of its own if earlier inputs in its task may have leaked."""
        executor, flow = request.executor, self._flow
        attempt = flow.attempts.get(executor.status.attempt_id)
        task = next(iter(executor.tasks.values()), None)
        if attempt is None or task is None or not request.pool.runs_user_code:
            return False
        growth_bytes = self._measure_need(request) - request.size_bytes + executor.mapped_bytes
        if task.segments[0].position == attempt.position or growth_bytes < _MIN_GAIN_BYTES:
            return False
        flow.isolated_positions.add(attempt.position)
        return True

    def _may_replace(self, executor: ExecutorState, request: MemoryRequest) -> bool:
        """Return whether a fresh process would free memory. The count rules out endless retries."""
        mapped_bytes = executor.mapped_bytes if executor.has_run_task else 0
        if executor.retained_bytes + mapped_bytes < _MIN_GAIN_BYTES:
            return False
        if task := next(iter(request.executor.tasks.values()), None):
            # A leaking stage may need many fresh processes in the course of one long input.
            path = (
                () if executor.stage_index == self._context.write_index else task.segments[0].path
            )
            key = (executor.stage_index, task.segments[0].position, *path)
        else:
            positions = (attempt.position for attempt in self._flow.attempts.values())
            key = (executor.stage_index, min(positions, default=0))
        self._replacements[key] += 1
        return self._replacements[key] <= _MAX_REPLACEMENT_COUNT

    def _find_queued_attempts(self, request: MemoryRequest) -> list[int]:
        """Return the attempts that have queued rows and that no executor runs, oldest first."""
        queues = self._flow.get_all_queues()
        positions = {segment.attempt_id: segment.position for queue in queues for segment in queue}
        attempt_ids = positions.keys() - request.executor.get_suspects().keys()
        for _, executor in self._get_others(request):
            attempt_ids -= executor.get_suspects().keys()
        return sorted(attempt_ids, key=positions.__getitem__)

    def _stop_waiter(self, request: MemoryRequest, expected_need_bytes: int) -> None:
        self._supervision.stop_executor(request.executor)
        peak_bytes = request.executor.ready_heap_bytes + expected_need_bytes
        request.pool.peak_heap_bytes = max(START_HEAP_BYTES, peak_bytes)

    def _evict_executor(self, pool: Pool, executor: ExecutorState) -> None:
        self._supervision.stop_executor(executor)
        if isinstance(pool, SlotPool):
            delay_s = min(_MAX_REGROW_DELAY_S, 0.25 * 1.5 ** min(pool.eviction_count, 20))
            pool.regrow_s = self._context.now_s + delay_s
            pool.eviction_count += 1
            text = f"memory is short: {len(pool.executors)} of {pool.slot_count} slots are in use"
            self._context.add_log(LogRecord(stage=pool.stages[0].name, text=text))
