"""The workers that a job does not use for a while, because it fails on them."""

import math
from typing import NamedTuple

from headrace.protocol.messages.job import StageSpec, WorkerSpec

# An exclusion doubles each time for the same worker, within these bounds.
_MIN_DURATION_S, _MAX_DURATION_S = 30, 900


class _Exclusion(NamedTuple):
    spec: WorkerSpec
    fault: str
    duration_s: float
    expiry_s: float
    # The exclusion lasts at least until this stage has worked on some worker.
    stage_index: int | None


class Exclusions:
    def __init__(self) -> None:
        # The indexes of the stages that have worked on any worker of the job.
        self.working_indexes: set[int] = set()
        self._exclusions: dict[str, _Exclusion] = {}
        # By worker id: its latest exclusion that has expired.
        self._previous: dict[str, _Exclusion] = {}

    def __contains__(self, worker_id: str) -> bool:
        return worker_id in self._exclusions

    def exclude_worker(
        self, spec: WorkerSpec, fault: str, time_s: float, stage_index: int | None = None
    ) -> None:
        duration_s: float = _MIN_DURATION_S
        previous = self._previous.pop(spec.worker_id, None)
        if previous and time_s < previous.expiry_s + _MAX_DURATION_S:
            duration_s = min(2 * previous.duration_s, _MAX_DURATION_S)
        exclusion = _Exclusion(spec, fault, duration_s, time_s + duration_s, stage_index)
        self._exclusions[spec.worker_id] = exclusion

    def shorten_exclusion(self, worker_id: str, time_s: float) -> None:
        """Try the worker again after the shortest duration, because a stage has no other."""
        if exclusion := self._exclusions.get(worker_id):
            expiry_s = min(exclusion.expiry_s, time_s + _MIN_DURATION_S)
            self._exclusions[worker_id] = exclusion._replace(expiry_s=expiry_s)

    def revoke_exclusion(self, worker_id: str) -> None:
        """Let an exclusion whose fault was disproved expire at once, and prolong no later one."""
        if exclusion := self._exclusions.get(worker_id):
            self._exclusions[worker_id] = exclusion._replace(expiry_s=-math.inf)

    def cancel_expiry(self, worker_id: str) -> None:
        """A fault of the job fails it once all workers have had it, so none may return."""
        self._exclusions[worker_id] = self._exclusions[worker_id]._replace(expiry_s=math.inf)

    def get_fault(self, worker_id: str) -> str | None:
        return self._exclusions[worker_id].fault if worker_id in self else None

    def take_expired(self, time_s: float) -> list[str]:
        """End the exclusions that are due at `time_s`, and return the ids of their workers."""
        items = self._exclusions.items()
        worker_ids = [key for key, item in items if self._get_expiry(item) <= time_s]
        for worker_id in worker_ids:
            self._previous[worker_id] = self._exclusions.pop(worker_id)
        return worker_ids

    def describe_wait(self, stage: StageSpec, time_s: float) -> str:
        """Return the status message while `stage` has no worker, or "" if none was excluded."""
        exclusions = [item for item in self._exclusions.values() if item.spec.can_run(stage)]
        if not exclusions:
            return ""
        exclusion = min(exclusions, key=self._get_expiry)
        wait_s = self._get_expiry(exclusion) - time_s
        duration = f" for another {wait_s:.0f} s" if wait_s < math.inf else ""
        return (
            f"waiting for a worker that can run stage {stage.name!r}; worker "
            f"{exclusion.spec.worker_id} is excluded{duration}: {exclusion.fault}"
        )

    def _get_expiry(self, exclusion: _Exclusion) -> float:
        may_expire = exclusion.stage_index is None or exclusion.stage_index in self.working_indexes
        return exclusion.expiry_s if may_expire else math.inf
