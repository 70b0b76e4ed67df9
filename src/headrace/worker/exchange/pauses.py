"""Flow control per attempt, from a stage that reorders its rows back to their source.

The worker that reorders an attempt's rows pauses and resumes it. Each change increments a version,
which is flooded along the attempt's links. The highest version wins, and an odd one means paused.
See journal/ordered-delivery.md.
"""

from collections import defaultdict

from headrace.protocol.peer import AttemptResult, PauseAttempts
from headrace.worker.commands import SendToPeer
from headrace.worker.context import RunContext
from headrace.worker.execution.dataflow import Attempt, Dataflow


class PauseTable:
    """Maintains `Dataflow.paused_indexes`."""

    def __init__(self, context: RunContext, flow: Dataflow) -> None:
        self._context = context
        self._flow = flow
        # By attempt id and stage index.
        self._versions: defaultdict[int, dict[int, int]] = defaultdict(dict)
        # By stage index: the attempts that this worker has paused.
        self._excess_ids: defaultdict[int, set[int]] = defaultdict(set)
        flow.settle_listeners.append(self._forget_attempts)

    def update_pauses(self) -> None:
        """Pause the attempts that take too much of a local queue, and resume the others."""
        flow = self._flow
        for stage_index, queue in flow.reorder_queues.items():
            excess_ids = queue.find_excess_attempts(flow.get_queue_limit(stage_index))
            changed_ids = (excess_ids ^ self._excess_ids[stage_index]) & flow.attempts.keys()
            self._excess_ids[stage_index] = excess_ids
            versions = {k: self._versions[k].get(stage_index, 0) + 1 for k in sorted(changed_ids)}
            self.apply_versions(PauseAttempts(stage_index, versions))
        for stage_index, queue in flow.reorder_queues.items():
            queue.paused_ids = {
                k for k, index in flow.paused_indexes.items() if index > stage_index
            }

    def apply_versions(self, message: PauseAttempts) -> None:
        flow, stage_index = self._flow, message.stage_index
        versions_by_link: defaultdict[int, dict[int, int]] = defaultdict(dict)
        for attempt_id, version in message.versions.items():
            attempt = flow.attempts.get(attempt_id)
            if attempt is None or version <= self._versions[attempt_id].get(stage_index, 0):
                continue
            self._versions[attempt_id][stage_index] = version
            if indexes := [index for index, v in self._versions[attempt_id].items() if v % 2]:
                flow.paused_indexes[attempt_id] = max(indexes)
            else:
                flow.paused_indexes.pop(attempt_id, None)
            for link_id in attempt.link_ids:
                versions_by_link[link_id][attempt_id] = version
        for link_id, versions in versions_by_link.items():
            self._context.emit(SendToPeer(link_id, PauseAttempts(stage_index, versions)))

    def _forget_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        for attempt in attempts if self._versions else ():
            self._versions.pop(attempt.attempt_id, None)
            self._flow.paused_indexes.pop(attempt.attempt_id, None)
