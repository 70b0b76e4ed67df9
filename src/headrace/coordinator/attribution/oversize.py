"""Retries an input that exceeded a worker's memory budget on larger workers."""

from collections import Counter
from itertools import islice, takewhile

from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.failure import Failure

# The coordinator chooses the lease holder, not the worker that runs a later stage. So it stops
# trying to reach a larger worker after this many failures.
MAX_FAILURE_COUNT = 6
_LARGER_WORKER_COUNT = 8


class OversizeRetries:
    def __init__(self, membership: Membership, limits: CallLimits, scheduler: Scheduler) -> None:
        self._failure_counts: Counter[int] = Counter()
        self._membership = membership
        self._limits = limits
        self._scheduler = scheduler
        # By position: the largest budget that was too small.
        self._failed_bytes: dict[int, int] = {}

    def forget_input(self, position: int) -> int:
        """Return how often the input has failed."""
        del self._failed_bytes[position]
        return self._failure_counts.pop(position)

    def retry_input(self, position: int, failure: Failure, holder_id: str) -> bool:
        """Lease the released input again. Return False if no worker is larger."""
        membership = self._membership
        spec = membership.workers.get(failure.worker_id)
        failed_bytes = max(self._failed_bytes.get(position, 0), spec.memory_bytes if spec else 0)
        self._failed_bytes[position] = failed_bytes
        self._failure_counts[position] += 1
        index = membership.find_stage_index(failure.stage)
        workers = membership.list_by_budget(index)
        larger = takewhile(lambda spec: spec.memory_bytes > failed_bytes, workers)
        larger_ids = [s.worker_id for s in larger if self._limits.has_share(s.worker_id, index)]
        holder_ids = list(
            islice(filter(self._scheduler.can_lease, larger_ids), _LARGER_WORKER_COUNT)
        )
        is_exhausted = self._failure_counts[position] >= MAX_FAILURE_COUNT
        if (workers and not larger_ids) or (
            is_exhausted and holder_id in (holder_ids or [holder_id])
        ):
            return False
        offset = position % max(len(holder_ids), 1)
        self._scheduler.lease_oversized_input(position, holder_ids[offset:] + holder_ids[:offset])
        return True
