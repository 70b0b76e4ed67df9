"""Requests for memory, granted as the ledger has room: later stages first, then older inputs."""

from dataclasses import dataclass, field
from typing import Literal

from headrace.memory.ledger import GROWTH_STEP_BYTES, Ledger
from headrace.memory.tree import AllocationKind
from headrace.protocol.status_cell import BLOCKED
from headrace.units import MIB
from headrace.worker.commands import GrantAllocation, SendToExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.pools.executor_state import ExecutorState
from headrace.worker.execution.pools.library_reserve import LibraryReserve
from headrace.worker.execution.pools.pool import Pool

# An allocation at the gate, the start of an executor, an output block, or memory that the executor
# has taken without passing the gate.
RequestKind = AllocationKind | Literal["start", "block", "untracked_growth"]
# Smaller rows and requests are too small to exhaust a worker one at a time.
LARGE_BYTES = 4 * MIB
# Rows from peers can keep a worker busy forever, so it accepts none once a request is this old.
_OVERDUE_S = 2.0
# A heap that grows in steps makes its next request within this time of a grant.
_GROWTH_TIMEOUT_S = 0.5


def measure_work(pool: Pool, executor: ExecutorState, ledger: Ledger) -> int:
    """Return the heap that the executor's current work has taken. Some work spans tasks."""
    spans_tasks = pool.is_reordered or pool.is_concurrent
    base_bytes = executor.ready_heap_bytes if spans_tasks else executor.idle_heap_bytes
    return max(0, ledger.get_heap(executor.executor_id) - base_bytes)


@dataclass(slots=True, eq=False)
class MemoryRequest:
    kind: RequestKind
    pool: Pool
    executor: ExecutorState
    size_bytes: int
    since_s: float
    request_id: int = 0
    # Pools whose last executor was stopped for this request.
    evicted_pools: list[Pool] = field(default_factory=list)
    has_trimmed_heaps: bool = False
    # Whether the worker has been drained for the large heap that this request extends.
    has_drained_worker: bool = False

    def measure_need(self, ledger: Ledger) -> int:
        """Return what the executor's current work has taken so far, plus this request."""
        return measure_work(self.pool, self.executor, ledger) + self.size_bytes


class GrantQueue:
    """Whatever fits is granted, because work in progress frees memory by finishing.

    A large request still cannot starve: while it waits, its stage and the stages before it start
    no new work, and all windows shrink by its size. Once it is overdue, later stages get no more
    rows from peers either. After a drain this outlasts the grant by `_GROWTH_TIMEOUT_S`, because
    the worker would otherwise take on new work, and be drained again, at each step of one heap.
    """

    def __init__(self, context: RunContext, flow: Dataflow, pools: list[Pool]) -> None:
        self._context = context
        self._flow = flow
        self._pools = pools
        self.library_reserve = LibraryReserve(context)
        # In order of priority.
        self.waiting: list[MemoryRequest] = []
        # A granted request with `has_drained_worker`, and when it stops throttling the pools.
        self._drain_request: MemoryRequest | None = None
        self._drain_expiry_s = 0.0

    def submit_request(
        self,
        kind: RequestKind,
        pool: Pool,
        executor: ExecutorState,
        size_bytes: int,
        request_id: int = 0,
    ) -> None:
        request = MemoryRequest(kind, pool, executor, size_bytes, self._context.now_s, request_id)
        if self.waiting or not self._try_grant(request):
            if (previous := self._drain_request) and previous.executor is executor:
                request.has_drained_worker = kind == "heap"
            executor.add_waiting_requests(1)
            self.waiting.append(request)
            self.waiting.sort(key=lambda r: (-r.pool.stage_index, r.executor.oldest_position))
            self.grant_requests()

    def request_block(self, pool: Pool, executor: ExecutorState, size_bytes: int) -> None:
        """Executors ask ahead of time, so this request waits only once its executor does."""
        if executor.status.activity == BLOCKED:
            executor.set_block_request(None)
            self.submit_request("block", pool, executor, size_bytes)
        elif self._try_grant(MemoryRequest("block", pool, executor, size_bytes, 0.0)):
            executor.set_block_request(None)

    def request_untracked_growth(self) -> None:
        """Turn growth that only a poll has seen into a request of the executor that grew most."""
        ledger = self._context.ledger
        if not ledger.is_overdrawn or self.waiting:
            return
        if busy := [(p, e) for p in self._pools for e in p.list_processes() if e.is_working]:
            pool, executor = max(
                busy,
                key=lambda pair: ledger.get_heap(pair[1].executor_id) - pair[1].ready_heap_bytes,
            )
            self.submit_request("untracked_growth", pool, executor, GROWTH_STEP_BYTES)

    def shrink_sparse_requests(self, executor: ExecutorState) -> int:
        """Reduce its waiting stacks and forks to one step each, and return their previous size."""
        total_bytes = 0
        for request in self.waiting:
            if request.executor is executor and request.kind == "sparse":
                total_bytes += request.size_bytes
                request.size_bytes = min(request.size_bytes, GROWTH_STEP_BYTES)
        return total_bytes

    def clear_request_size(self, executor_id: int, request_id: int) -> None:
        for request in self.waiting:
            if (request.executor.executor_id, request.request_id) == (executor_id, request_id):
                request.size_bytes = 0

    def cancel_requests(self, executor: ExecutorState) -> None:
        executor.add_waiting_requests(-executor.waiting_count)
        if self._drain_request and self._drain_request.executor is executor:
            self._drain_request = None
        self._set_waiting([request for request in self.waiting if request.executor is not executor])

    def grant_requests(self) -> None:
        if not (self.waiting or self._drain_request):
            return
        still_waiting = []
        for request in self.waiting:
            if self._try_grant(request):
                request.executor.add_waiting_requests(-1)
                if request.has_drained_worker:
                    self._drain_request = request
                    self._drain_expiry_s = self._context.now_s + _GROWTH_TIMEOUT_S
            else:
                still_waiting.append(request)
        self._set_waiting(still_waiting)

    def _set_waiting(self, requests: list[MemoryRequest]) -> None:
        self.waiting = requests
        self._flow.awaited_bytes = requests[0].size_bytes if requests else 0
        now_s, granted = self._context.now_s, self._drain_request
        if granted and now_s < self._drain_expiry_s and granted.executor.tasks:
            requests = [*requests, granted]
        else:
            self._drain_request = None
        self._flow.has_overdue_request = any(
            request.has_drained_worker or now_s - request.since_s > _OVERDUE_S
            for request in requests
        )
        self._flow.is_throttled = bool(requests)
        # A sibling branch goes on, because its queued rows may hold the awaited memory.
        pools = {request.pool for request in self.waiting or requests}
        throttled_pools = pools.union(*(pool.earlier_pools for pool in pools))
        for pool in self._pools:
            pool.is_throttled = pool in throttled_pools

    def _try_grant(self, request: MemoryRequest) -> bool:
        context, pool, executor = self._context, request.pool, request.executor
        size_bytes = request.size_bytes
        may_starve_others = request.kind == "block" or size_bytes > LARGE_BYTES
        if may_starve_others and size_bytes > self._compute_unreserved_bytes(pool):
            return False
        if request.kind == "block":
            return self._try_grant_block(request)
        if request.kind == "file":
            is_granted = context.ledger.grow_overhead(size_bytes)
        elif is_granted := context.ledger.grow_heap(executor.executor_id, size_bytes):
            pool.monitor.record_heap(executor, context.ledger.get_heap(executor.executor_id))
        if not is_granted:
            return False
        if request.kind == "start":
            executor.record_launch()
            context.emit(pool.build_start_command(executor))
        elif request.kind in ("heap", "sparse", "file"):
            context.emit(GrantAllocation(executor.executor_id, request.request_id))
        return True

    def _compute_unreserved_bytes(self, requester: Pool) -> float:
        """Return what is left once each later stage has room for its peak and a row.

        A stage has this reserve only while rows are on their way to it, so a wrong estimate can
        delay a request but never refuse it.
        """
        ledger = self._context.ledger
        unreserved_bytes: float = ledger.available_bytes
        working_pools: set[Pool] = set()
        for pool in requester.later_pools:
            if any(executor.is_working and executor.is_ready for executor in pool.executors):
                working_pools.add(pool)
            if pool.executors and not working_pools.isdisjoint([pool, *pool.earlier_pools]):
                unreserved_bytes -= pool.measure_peak_growth() + pool.monitor.meter.output_row_bytes
        return unreserved_bytes

    def _try_grant_block(self, request: MemoryRequest) -> bool:
        ledger, pool = self._context.ledger, request.pool
        preferred_bytes = min(pool.get_block_size(), ledger.available_bytes // 2)
        if self._context.has_free_cores:  # Smaller blocks fill gaps, but need more messages.
            preferred_bytes = ledger.arena.fit_to_warm(preferred_bytes)
        size_bytes = max(request.size_bytes, preferred_bytes)
        if (offset := ledger.allocate_block(size_bytes)) is None:
            return False
        request.executor.record_block(offset)
        grant = pool.build_grant(offset, size_bytes)
        self._context.emit(SendToExecutor(request.executor.executor_id, grant))
        return True
