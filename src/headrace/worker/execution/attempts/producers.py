"""The workers on probation that have had the rows of the local writer's bundles and parts."""

from collections.abc import Iterable

from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.dataflow import Dataflow


class ProducerLog:
    """Its results are `ReportBundle.producer_ids`."""

    def __init__(self, context: RunContext, flow: Dataflow) -> None:
        self._context = context
        self._flow = flow
        # By attempt id: the position and `producer_ids` of the attempts that ended while the writer
        # had their rows. It may have been uploading those.
        self._discarded: dict[int, tuple[int, frozenset[int]]] = {}

    def record_discarded(self, attempts: Iterable[Attempt]) -> None:
        for attempt in attempts:
            if attempt.producer_ids:
                self._discarded[attempt.attempt_id] = attempt.position, attempt.producer_ids

    def list_bundle_producers(self, attempt_ids: list[int]) -> frozenset[int]:
        attempts = filter(None, map(self._flow.attempts.get, attempt_ids))
        groups = [attempt.producer_ids for attempt in attempts if attempt.producer_ids]
        if self._discarded:
            groups += [self._discarded[key][1] for key in attempt_ids if key in self._discarded]
        return self._context.admission.producer_ids.union(*groups)

    def list_part_producers(self, position: int) -> frozenset[int]:
        """A part does not name its attempt, so all attempts at its input count."""
        attempt_ids = [
            key for key, item in self._flow.attempts.items() if item.position == position
        ]
        attempt_ids += [key for key, item in self._discarded.items() if item[0] == position]
        return self.list_bundle_producers(attempt_ids)
