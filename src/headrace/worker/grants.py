"""Requests for memory, granted as the ledger has room: later stages first, then older inputs."""

from dataclasses import dataclass
from typing import Literal

from headrace.protocol.executor import GrantBlock
from headrace.worker.commands import GrantAllocation, SendToExecutor
from headrace.worker.context import RunContext
from headrace.worker.dataflow import Dataflow
from headrace.worker.executor_state import ExecutorState
from headrace.worker.pool import Pool

# To start the executor, to continue a system call at the gate, or for an output block.
RequestKind = Literal["start", "heap", "block"]


@dataclass(slots=True, eq=False)
class MemoryRequest:
    kind: RequestKind
    pool: Pool
    executor: ExecutorState
    size_bytes: int
    since_s: float
    request_id: int = 0


class GrantQueue:
    """Whatever fits is granted, because work in progress frees memory by finishing.

    A large request still cannot starve: while it waits, its stage and the stages before it start
    no new work, and all windows shrink by its size.
    """

    def __init__(self, context: RunContext, flow: Dataflow, pools: list[Pool]) -> None:
        self._context = context
        self._flow = flow
        self._pools = pools
        # In order of priority.
        self.waiting: list[MemoryRequest] = []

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
            executor.waiting_count += 1
            self.waiting.append(request)
            self.waiting.sort(key=lambda r: (-r.pool.stage_index, r.executor.oldest_position))
            self.grant_requests()

    def cancel_requests(self, executor: ExecutorState) -> None:
        executor.waiting_count = 0
        self._set_waiting([request for request in self.waiting if request.executor is not executor])

    def grant_requests(self) -> None:
        if not self.waiting:
            return
        still_waiting = []
        for request in self.waiting:
            if self._try_grant(request):
                request.executor.waiting_count -= 1
            else:
                still_waiting.append(request)
        self._set_waiting(still_waiting)

    def _set_waiting(self, requests: list[MemoryRequest]) -> None:
        self.waiting = requests
        self._flow.awaited_bytes = requests[0].size_bytes if requests else 0
        for pool in self._pools:
            pool.is_throttled = bool(requests) and pool.stage_index <= requests[0].pool.stage_index

    def _try_grant(self, request: MemoryRequest) -> bool:
        context, pool, executor = self._context, request.pool, request.executor
        if request.kind == "block":
            return self._try_grant_block(request)
        if not context.ledger.grow_heap(executor.executor_id, request.size_bytes):
            return False
        pool.record_heap(context.ledger.get_heap(executor.executor_id))
        if request.kind == "start":
            executor.is_launched = True
            context.emit(pool.build_start_command(executor))
        else:
            context.emit(GrantAllocation(executor.executor_id, request.request_id))
        return True

    def _try_grant_block(self, request: MemoryRequest) -> bool:
        ledger, pool = self._context.ledger, request.pool
        preferred_bytes = min(pool.get_block_size(), ledger.available_bytes // 2)
        size_bytes = max(request.size_bytes, preferred_bytes)
        if (offset := ledger.allocate_block(size_bytes)) is None:
            return False
        request.executor.block_offset = offset
        grant = GrantBlock(offset, size_bytes, self._flow.queues[pool.output_index].batch_rows)
        self._context.emit(SendToExecutor(request.executor.executor_id, grant))
        return True
