"""The workers that a job does not use, because it fails on them."""

import math
from collections import Counter
from typing import NamedTuple

from headrace.protocol.messages.job import StageSpec, WorkerSpec

# A temporary exclusion doubles each time for the same worker, within these bounds.
_MIN_DURATION_S, _MAX_DURATION_S = 30, 900


class _Exclusion(NamedTuple):
    spec: WorkerSpec
    fault: str
    expiry_s: float


class Exclusions:
    def __init__(self) -> None:
        self._exclusions: dict[str, _Exclusion] = {}
        self._counts: Counter[str] = Counter()

    def __contains__(self, worker_id: str) -> bool:
        return worker_id in self._exclusions

    def exclude_worker(
        self, spec: WorkerSpec, fault: str, time_s: float, *, is_temporary: bool
    ) -> None:
        duration_s = min(_MIN_DURATION_S << self._counts[spec.worker_id], _MAX_DURATION_S)
        self._counts[spec.worker_id] += 1
        expiry_s = time_s + duration_s if is_temporary else math.inf
        self._exclusions[spec.worker_id] = _Exclusion(spec, fault, expiry_s)

    def get_fault(self, worker_id: str) -> str | None:
        return self._exclusions[worker_id].fault if worker_id in self else None

    def take_expired(self, time_s: float) -> list[str]:
        """End the exclusions that are due at `time_s`, and return the ids of their workers."""
        worker_ids = [key for key, item in self._exclusions.items() if item.expiry_s <= time_s]
        for worker_id in worker_ids:
            del self._exclusions[worker_id]
        return worker_ids

    def describe_wait(self, stage: StageSpec, time_s: float) -> str:
        """Return the status message while `stage` has no worker, or "" if none was excluded."""
        exclusions = [item for item in self._exclusions.values() if item.spec.can_run(stage)]
        if not exclusions:
            return ""
        spec, fault, expiry_s = min(exclusions, key=lambda item: item.expiry_s)
        duration = (
            f"for another {expiry_s - time_s:.0f} s" if expiry_s < math.inf else "permanently"
        )
        return (
            f"waiting for a worker that can run stage {stage.name!r}; worker {spec.worker_id} is "
            f"excluded {duration}: {fault}"
        )
