"""Deciding when to free memory for a request that does not fit, and by which remedy.

Waiting is the first remedy, because running work frees memory by finishing. The others are
applied one at a time, from the cheapest to the most costly:

1. Stop an idle executor that its pool can spare.
2. Restart fetch with half the concurrency.
3. Preempt the youngest running input.
4. Run the waiter's own task again: with half the batch, or in a fresh process.
5. Replace an idle executor that retains memory, or stop one that its pool can spare, even a model.
6. Drop queued rows, then stop the remaining idle executors.
7. Let the writer commit what it holds, and replace it.
8. Preempt the last other input.

Step 1 is taken at once, and step 3 when the wait passes a deadline. The others are taken only
when nothing on the worker can make progress. If no step is left, the request is refused.
For the library reserve, idle executors are replaced and inputs preempted; then it is waived.
See journal/memory-pressure.md.
"""

from headrace.memory.arena import GRANULE_BYTES
from headrace.units import MIB
from headrace.worker.context import RunContext
from headrace.worker.execution.dataflow import Dataflow
from headrace.worker.execution.pool import Pool
from headrace.worker.execution.supervision import Supervision
from headrace.worker.memory.grants import GrantQueue, MemoryRequest
from headrace.worker.memory.remedies import Remedies

_PREEMPTION_DEADLINE_S = 5.0
# After this long, rows that no peer accepts no longer count as progress to come.
_PEER_DEADLINE_S = 30.0
_STALLED_TICK_COUNT = 2


class MemoryReclaimer:
    def __init__(
        self,
        context: RunContext,
        flow: Dataflow,
        pools: list[Pool],
        grants: GrantQueue,
        supervision: Supervision,
    ) -> None:
        self._context = context
        self._flow = flow
        self._pools = pools
        self._grants = grants
        self._supervision = supervision
        self._remedies = Remedies(context, flow, pools, supervision)
        self._stalled_tick_count = self._denied_tick_count = 0

    def handle_tick(self) -> None:
        """Take at most one step for the first waiting request. Executor statuses are current."""
        remedies, ledger = self._remedies, self._context.ledger
        self._grants.library_reserve.handle_tick()
        self._request_overdraft()
        for request in list(self._grants.waiting):
            exceeds_budget = request.measure_need(ledger) > ledger.budget_bytes
            if exceeds_budget and not (
                request.executor.is_stopping or request.executor.is_heap_stale
            ):
                remedies.refuse_request(request)
        self._evict_for_denied_block()
        executors = self._supervision.executors.values()
        if not self._grants.waiting or any(executor.is_stopping for executor in executors):
            self._stalled_tick_count = 0
            return
        request = self._grants.waiting[0]
        wait_s = self._context.now_s - request.since_s
        awaits_peers = self._has_rows_for_peers() and self._fits_alone(request)
        is_moving = any(e.is_working or e.is_heap_stale for e in executors) or (
            awaits_peers and wait_s < _PEER_DEADLINE_S
        )
        self._stalled_tick_count = 0 if is_moving else self._stalled_tick_count + 1
        is_stalled = self._stalled_tick_count >= _STALLED_TICK_COUNT

        if not awaits_peers:
            remedies.delay_restarts(request)
        if is_stalled and ledger.library_reserve_bytes:
            self._free_or_waive_library_reserve()
            return
        shortfall_bytes = request.size_bytes - ledger.available_bytes
        is_stale = request.executor.is_heap_stale and wait_s < _PREEMPTION_DEADLINE_S
        if is_stale or 0 < shortfall_bytes <= ledger.provisional_bytes:
            return
        remedies.learn_from_wait(request)
        if remedies.stop_spare_idle_executor(request):
            return
        if is_stalled and remedies.reduce_fetch_concurrency(request):
            return
        if not is_stalled and wait_s < _PREEMPTION_DEADLINE_S:
            return
        if remedies.preempt_younger_input(request, is_stalled=is_stalled) or not is_stalled:
            return
        if not (
            remedies.restart_waiter(request)
            or remedies.replace_idle_executor(request)
            or remedies.stop_spare_executor(request)
            or remedies.drop_queued_rows(request)
            or remedies.stop_idle_executor(request)
            or (awaits_peers and remedies.preempt_senders(request))
            or remedies.replace_writer(request)
            or remedies.preempt_last_input(request)
        ):
            remedies.refuse_request(request)

    def _free_or_waive_library_reserve(self) -> None:
        remedies, reserve = self._remedies, self._grants.library_reserve
        self._stalled_tick_count = 0
        if not any(
            remedies.replace_idle_executor(request) or remedies.preempt_input_for_library(request)
            for request in list(self._grants.waiting)
            if reserve.is_loading(request.executor)
        ):
            reserve.waive_reserve()

    def _request_overdraft(self) -> None:
        """Turn growth that passed no gate into a request of the executor that has grown most."""
        ledger = self._context.ledger
        if ledger.used_bytes <= ledger.budget_bytes or self._grants.waiting:
            return
        if busy := [e for pool in self._pools for e in pool.executors if e.is_working]:
            executor = max(busy, key=lambda e: ledger.get_heap(e.executor_id) - e.ready_heap_bytes)
            pool = self._supervision.get_pool(executor)
            self._grants.submit_request("overdraft", pool, executor, MIB)

    def _evict_for_denied_block(self) -> None:
        """Stop one executor if incoming rows found no room and nothing is going to free any."""
        denied_bytes, self._flow.denied_bytes = self._flow.denied_bytes, 0
        ledger = self._context.ledger
        is_stalled = (
            denied_bytes > max(0, ledger.available_bytes + ledger.provisional_bytes - GRANULE_BYTES)
            and not (self._grants.waiting or self._flow.outgoing_transfers)
            and not any(e.is_working for e in self._supervision.executors.values())
        )
        self._denied_tick_count = self._denied_tick_count + 1 if is_stalled else 0
        if self._denied_tick_count >= _STALLED_TICK_COUNT:
            self._remedies.evict_cheapest_executor()

    def _fits_alone(self, request: MemoryRequest) -> bool:
        heap_bytes = self._context.ledger.get_heap(request.executor.executor_id)
        return heap_bytes + request.size_bytes <= self._context.ledger.capacity_bytes

    def _has_rows_for_peers(self) -> bool:
        local_queues = [pool.queue for pool in self._pools]
        return bool(self._flow.outgoing_transfers) or any(
            queue and queue not in local_queues for queue in self._flow.get_all_queues()
        )
