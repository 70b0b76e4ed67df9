"""Leaving a run without wasting work: neither this worker's nor that of its peers."""

import math
from collections.abc import Iterable

from headrace.protocol.messages.control import AnnounceDrain
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.attempts.lease_buffer import find_queued_inputs
from headrace.worker.execution.pools.executor_state import ExecutorState

# The end of a drain is kept for the last upload and commit, or for the rewrites that held bundles
# need, up to a share of its timeout.
_COMMIT_RESERVE_S, _REWRITE_RESERVE_S, _MAX_RESERVE_SHARE = 5.0, 15.0, 0.6


def compute_grace_period(timeout_s: float, *, has_rewrites: bool) -> float:
    """Return how long started inputs may run on a worker that must exit within `timeout_s`."""
    reserve_s = _REWRITE_RESERVE_S if has_rewrites else _COMMIT_RESERVE_S
    return timeout_s - min(reserve_s, _MAX_RESERVE_SHARE * timeout_s)


class Drain:
    """An input that makes progress runs until the deadline, because its length is unknown."""

    def __init__(self, context: RunContext, flow: Dataflow) -> None:
        self._context = context
        self._flow = flow
        self._deadline_s = math.inf

    def start_draining(self, grace_s: float) -> None:
        context = self._context
        self._deadline_s = min(self._deadline_s, context.now_s + grace_s)
        if not context.is_draining:
            context.is_draining = True
            context.is_draining_unmatched = bool(context.admission.unmatched_mask)
            context.send_to_coordinator(AnnounceDrain(context.run_id))
            self.handle_tick(())

    def handle_tick(self, executors: Iterable[ExecutorState]) -> None:
        """End the attempts that will not finish in time, so that other workers start them."""
        context, flow = self._context, self._flow
        if not context.is_draining:
            return
        # The deadline could cut these short.
        flow.settle_attempts([a.attempt_id for a in find_queued_inputs(context, flow)], "retry")
        # An input that has waited this long for older ones would probably take as long itself.
        remaining_s = self._deadline_s - context.now_s
        for executor in executors:
            if executor.blocked_s > max(0.0, remaining_s):
                attempt_ids = [s.attempt_id for s in executor.list_segments() if not s.path]
                flow.settle_attempts(attempt_ids, "retry")
        if remaining_s < 0:
            attempt_ids = [
                key
                for key, attempt in flow.attempts.items()
                if not (attempt.is_whole or context.is_compared_during_drain(attempt.options))
            ]
            flow.settle_attempts(attempt_ids, "retry")
