"""Finds a worker on which a stage fails although it works elsewhere."""

import math
from dataclasses import dataclass

from headrace.protocol.failure import Failure
from headrace.protocol.reports import StageReport

# Invalid inputs fail everywhere, so this many must have succeeded on other workers afterwards.
FAULTY_FAILURE_COUNT = 8
# An outage affects all workers, so others must have had output between this many failures.
FAULTY_ALTERNATION_COUNT = 4


@dataclass(slots=True)
class _StageHealth:
    """One stage on one worker. The counts restart whenever it has output."""

    output_rows: int = 0
    refuted_count: int = 0
    alternation_count: int = 0
    last_alternation_s: float = -math.inf
    last_failure: Failure | None = None


class WorkerFaultDetector:
    def __init__(self, stage_count: int) -> None:
        self._stage_count = stage_count
        self._health: dict[str, list[_StageHealth]] = {}
        self._report_times_s: dict[str, float] = {}
        # By stage index: a time after which some worker is known to have had output.
        self._output_times_s = [-math.inf] * stage_count

    def add_worker(self, worker_id: str) -> None:
        self._health[worker_id] = [_StageHealth() for _ in range(self._stage_count)]
        self._report_times_s[worker_id] = -math.inf

    def remove_worker(self, worker_id: str) -> None:
        self._health.pop(worker_id, None)
        self._report_times_s.pop(worker_id, None)

    def record_failure(self, stage_index: int, failure: Failure, time_s: float) -> None:
        if stages := self._health.get(failure.worker_id):
            health = stages[stage_index]
            health.last_failure = failure
            if self._output_times_s[stage_index] > health.last_alternation_s:
                health.alternation_count += 1
                health.last_alternation_s = time_s

    def record_refutation(self, stage_index: int, worker_id: str) -> None:
        """Note that a valid input has failed on the worker."""
        if stages := self._health.get(worker_id):
            stages[stage_index].refuted_count += 1

    def has_output_since(self, stage_index: int, time_s: float) -> bool:
        return self._output_times_s[stage_index] > time_s

    def diagnose_worker(
        self, worker_id: str, reports: list[StageReport], time_s: float
    ) -> Failure | None:
        """Take the stage reports of a heartbeat, and return a failure if it is the worker's own."""
        if worker_id not in self._health:
            return None
        previous_s, self._report_times_s[worker_id] = self._report_times_s[worker_id], time_s
        stages = self._health[worker_id]
        for index, (health, report) in enumerate(zip(stages, reports, strict=False)):
            if report.counters.output_rows != health.output_rows:
                stages[index] = _StageHealth(report.counters.output_rows)
                self._output_times_s[index] = max(self._output_times_s[index], previous_s)
            elif (
                health.refuted_count >= FAULTY_FAILURE_COUNT
                and health.alternation_count >= FAULTY_ALTERNATION_COUNT
            ):
                return health.last_failure
        return None
