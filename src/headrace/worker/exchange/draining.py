"""Leaving a run without wasting work: neither this worker's nor that of its peers."""

import math
from collections.abc import Mapping

from headrace.protocol.messages.control import AnnounceDrain
from headrace.worker.context import RunContext
from headrace.worker.exchange.links import LinkTable
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.attempts.lease_buffer import find_queued_inputs
from headrace.worker.execution.pools.executor_state import ExecutorState

# A worker that is told to stop finishes its running inputs for this long.
DRAIN_GRACE_S = 10.0


class Drain:
    def __init__(
        self,
        context: RunContext,
        flow: Dataflow,
        links: LinkTable,
        executors: Mapping[int, ExecutorState],
    ) -> None:
        self._context = context
        self._flow = flow
        self._links = links
        self._executors = executors
        self._deadline_s = math.inf

    def start_draining(self, grace_s: float = DRAIN_GRACE_S) -> None:
        context = self._context
        if not context.is_draining:
            context.is_draining, self._deadline_s = True, context.now_s + grace_s
            context.send_to_coordinator(AnnounceDrain(context.run_id))
            self.handle_tick()

    def handle_tick(self) -> None:
        """End the attempts that cost nothing to end, and after the deadline all unfinished ones."""
        context, flow = self._context, self._flow
        if not context.is_draining:
            return
        # The deadline could cut these short.
        flow.settle_attempts([a.attempt_id for a in find_queued_inputs(context, flow)], "retry")

        held_ids = {
            segment.attempt_id for segment in flow.iterate_segments(self._executors.values())
        }
        self._links.release_attempts(
            [
                attempt
                for attempt in flow.attempts.values()
                if attempt.record is None
                and attempt.attempt_id not in held_ids
                and context.peer not in (attempt.writer, *(attempt.hosts or {}).values())
            ]
        )
        if context.now_s > self._deadline_s:
            attempts = flow.attempts.values()
            flow.settle_attempts([a.attempt_id for a in attempts if not a.is_whole], "retry")
