"""Flow control per attempt, from a stage that reorders its rows back to their source.

The worker that reorders an attempt's rows pauses it after a path, and later resumes it. Segments
after that path then stay where they are, and their source gets no credit. Each change is flooded
along the attempt's links, and the highest version wins. See journal/ordered-delivery.md.
"""

from collections import defaultdict

from headrace.batch.sequence import SegmentPath
from headrace.protocol.messages.peer import AttemptResult, Pause, PauseAttempts
from headrace.worker.commands import SendToPeer
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.dataflow import Dataflow


class PauseTable:
    """Maintains `Dataflow.paused_paths`."""

    def __init__(self, context: RunContext, flow: Dataflow) -> None:
        self._context = context
        self._flow = flow
        # By attempt id and stage index.
        self._versions: defaultdict[int, dict[int, int]] = defaultdict(dict)
        # By stage index: the attempts that this worker has paused.
        self._own_paths: defaultdict[int, dict[int, SegmentPath]] = defaultdict(dict)
        flow.settle_listeners.append(self._forget_attempts)

    def update_pauses(self) -> None:
        """Pause the attempts that take too much of a local queue, and resume the others."""
        flow = self._flow
        for stage_index, queue in flow.reorder_queues.items():
            # Above the queue's own limit, because a pause also takes queued rows from the models.
            paths = queue.find_excess_attempts(flow.get_arena_limit() / 2)
            previous, self._own_paths[stage_index] = self._own_paths[stage_index], paths
            pauses = {
                key: Pause(self._versions[key].get(stage_index, 0) + 1, paths.get(key))
                for key in paths | previous
                if paths.get(key) != previous.get(key) and key in flow.attempts
            }
            self.apply_pauses(PauseAttempts(stage_index, pauses))
        for stage_index, queue in flow.reorder_queues.items():
            queue.paused_ids = flow.find_paused_attempts(stage_index)

    def apply_pauses(self, message: PauseAttempts) -> None:
        flow, stage_index = self._flow, message.stage_index
        paths: dict[int, SegmentPath | None] = {}
        pauses_by_link: defaultdict[int, dict[int, Pause]] = defaultdict(dict)
        for attempt_id, pause in message.pauses.items():
            attempt = flow.attempts.get(attempt_id)
            if attempt and pause.version > self._versions[attempt_id].get(stage_index, 0):
                self._versions[attempt_id][stage_index], paths[attempt_id] = (
                    pause.version,
                    pause.path,
                )
                for link_id in attempt.link_ids:
                    pauses_by_link[link_id][attempt_id] = pause
        if paths:
            flow.set_paused_paths(stage_index, paths)
        for link_id, pauses in pauses_by_link.items():
            self._context.emit(SendToPeer(link_id, PauseAttempts(stage_index, pauses)))

    def _forget_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        for attempt in attempts if self._versions else ():
            self._versions.pop(attempt.attempt_id, None)
            for paths in self._flow.paused_paths.values():
                paths.pop(attempt.attempt_id, None)
