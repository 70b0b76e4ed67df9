"""The recent memory use of each connected worker."""

import math

from headrace.protocol.status import WorkerStatus

SAMPLE_INTERVAL_S = 1.0
SAMPLE_COUNT = 300


class MemoryHistory:
    """Percentages of the budget, oldest first. One thread records; any thread may read."""

    def __init__(self) -> None:
        # Replaced on every sample and never mutated, so readers need no lock.
        self.percentages: dict[str, list[int]] = {}

    def record_sample(self, workers: list[WorkerStatus]) -> None:
        """Append one value for each of `workers`, and forget all other workers."""
        percentages = {}
        for worker in workers:
            previous = self.percentages.get(worker.spec.worker_id, [])
            percentage = math.ceil(100 * worker.used_bytes / max(worker.spec.memory_bytes, 1))
            percentages[worker.spec.worker_id] = [*previous[1 - SAMPLE_COUNT :], percentage]
        self.percentages = percentages
