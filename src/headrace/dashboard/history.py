"""The recent memory use of each worker."""

import math

from headrace.protocol.messages.status import WorkerStatus

SAMPLE_INTERVAL_S = 1.0
SAMPLE_COUNT = 300


class MemoryHistory:
    """Percentages of the budget, oldest first. One thread records; any thread may read."""

    def __init__(self) -> None:
        # Replaced on every sample and never mutated, so readers need no lock.
        self.percentages: dict[str, list[int | None]] = {}

    def record_sample(self, workers: list[WorkerStatus]) -> None:
        """Append a value for each of `workers`, and None for each that was connected recently."""
        values = {
            item.spec.worker_id: math.ceil(100 * item.used_bytes / max(item.spec.memory_bytes, 1))
            for item in workers
        }
        percentages = {}
        for worker_id in self.percentages | values:
            series = [
                *self.percentages.get(worker_id, [])[1 - SAMPLE_COUNT :],
                values.get(worker_id),
            ]
            if series.count(None) < len(series):
                percentages[worker_id] = series
        self.percentages = percentages
