"""Decides whether a reported failure is the fault of the input or of the worker."""

from collections import Counter
from dataclasses import dataclass, field
from itertools import islice, takewhile

from pyroaring import BitMap

from headrace.coordinator.scheduling.membership import Membership
from headrace.protocol.failure import Failure
from headrace.protocol.reports import StageReport

# The coordinator chooses the lease holder, not the worker that runs a later stage. So it stops
# trying to reach a different or a larger worker after this many failures.
MAX_FAILURE_COUNT = 6
# A worker is faulty once this many inputs failed on it and succeeded elsewhere, with no output of
# that stage on the worker since.
FAULTY_FAILURE_COUNT = 8
# Failing is faster than working, so a faulty worker would otherwise lease the whole manifest.
MAX_UNRESOLVED_FAILURE_COUNT = 64
_LARGER_WORKER_COUNT = 8


@dataclass(slots=True)
class Retry:
    """Where the next attempt at an input should run."""

    stage_index: int = 0
    avoided_worker_ids: set[str] = field(default_factory=set)
    preferred_worker_ids: list[str] = field(default_factory=list)
    # Whether it starts even if another worker, which may be stalled, still holds the input.
    may_overlap: bool = False


@dataclass(slots=True)
class _FailedAttempt:
    failure: Failure
    stage_index: int
    memory_bytes: int
    time_s: float


@dataclass(slots=True)
class _StageHealth:
    output_rows: int = 0
    last_output_time_s: float = float("-inf")
    last_report_time_s: float = float("-inf")
    refuted_failures: list[Failure] = field(default_factory=list)


@dataclass(slots=True)
class OutputTime:
    """Bounds on the time of a stage's last reported output on any worker."""

    earliest_s: float = float("-inf")
    latest_s: float = float("-inf")


class FailureTracker:
    """The "error" and "oversized" failures of inputs that have no outcome yet."""

    def __init__(self, membership: Membership) -> None:
        self.last_outputs = [OutputTime() for _ in membership.stages]
        self._membership = membership
        self._positions = BitMap()
        self._attempts: dict[int, list[_FailedAttempt]] = {}
        # The last failed lease holder of each input whose retry is running.
        self._unresolved = BitMap()
        self._unresolved_holder_ids: dict[int, str] = {}
        self._unresolved_counts: Counter[str] = Counter()
        self._health: dict[str, list[_StageHealth]] = {}
        self._changed_holders: dict[str, None] = {}

    def add_worker(self, worker_id: str) -> None:
        self._health[worker_id] = [_StageHealth() for _ in self._membership.stages]

    def remove_worker(self, worker_id: str) -> None:
        self._health.pop(worker_id, None)

    def list_failed_workers(self, position: int) -> list[str]:
        """Return the worker of each failed attempt at the input."""
        return [attempt.failure.worker_id for attempt in self._attempts.get(position, [])]

    def list_failure_times(self, position: int) -> list[float]:
        return [attempt.time_s for attempt in self._attempts.get(position, [])]

    def record_failure(
        self, position: int, failure: Failure, holder_id: str, time_s: float, *, has_copy: bool
    ) -> Retry | None:
        """Return where to retry the input, or None if it is due an error entry.

        `has_copy` is whether another worker is still running the input.
        """
        stage_index = self._membership.find_stage_index(failure.stage)
        spec = self._membership.workers.get(failure.worker_id)
        memory_bytes = spec.memory_bytes if spec else 0
        attempts = self._attempts.setdefault(position, [])
        attempts.append(_FailedAttempt(failure, stage_index, memory_bytes, time_s))
        self._positions.add(position)
        self._resolve_positions(BitMap([position]))
        self._unresolved.add(position)
        self._unresolved_holder_ids[position] = holder_id
        self._count_unresolved(holder_id, 1)

        # A worker on which the stage has never succeeded cannot overrule a running attempt.
        health = self._health.get(failure.worker_id)
        is_credible = not has_copy or bool(health and health[stage_index].output_rows)
        is_exhausted = len(attempts) >= MAX_FAILURE_COUNT and is_credible
        same_kind = [attempt for attempt in attempts if attempt.failure.kind == failure.kind]
        failed_worker_ids = {attempt.failure.worker_id for attempt in same_kind}
        retry = Retry(stage_index, failed_worker_ids)
        if failure.kind == "oversized":
            failed_bytes = max(attempt.memory_bytes for attempt in same_kind)
            holder = self._membership.workers_by_stage[stage_index].get(holder_id)
            if is_exhausted and holder and holder.memory_bytes > failed_bytes:
                return None  # Even as the holder, a larger worker does not get to run the stage.
            return self._plan_larger_retry(position, retry, failed_bytes, is_exhausted)
        capable_workers = self._membership.workers_by_stage[stage_index]
        has_alternative = any(worker_id not in failed_worker_ids for worker_id in capable_workers)
        is_confirmed = len(failed_worker_ids) >= 2 or (len(same_kind) >= 2 and not has_alternative)
        # Two attempts that each wait for the other's verdict would otherwise alternate for ever.
        retry.may_overlap = len(attempts) < MAX_FAILURE_COUNT
        return None if is_confirmed or is_exhausted else retry

    def record_successes(self, positions: BitMap, holder_ids: list[str]) -> list[str]:
        """Forget `positions`; return the workers whose failures on them now seem their own."""
        suspect_ids: dict[str, None] = {}
        for attempt in self._pop_attempts(positions):
            worker_id = attempt.failure.worker_id
            if (
                attempt.failure.kind == "error"
                and worker_id in self._health
                and worker_id not in holder_ids
                and len(self._membership.workers_by_stage[attempt.stage_index]) > 1
            ):
                health = self._health[worker_id][attempt.stage_index]
                if attempt.time_s > health.last_output_time_s:
                    health.refuted_failures.append(attempt.failure)
                    suspect_ids[worker_id] = None
        return list(suspect_ids)

    def forget_positions(self, positions: BitMap) -> None:
        self._pop_attempts(positions)

    def diagnose_worker(
        self, worker_id: str, reports: list[StageReport], time_s: float
    ) -> str | None:
        """Take the stage reports of a heartbeat, and return the worker's fault if it has one."""
        stages = zip(self._health.get(worker_id, ()), reports, self.last_outputs, strict=False)
        for health, report, last_output in stages:
            previous_time_s, health.last_report_time_s = health.last_report_time_s, time_s
            if report.counters.output_rows != health.output_rows:
                last_output.earliest_s = max(last_output.earliest_s, previous_time_s)
                last_output.latest_s = time_s
                health.output_rows = report.counters.output_rows
                health.last_output_time_s = time_s
                health.refuted_failures.clear()
            elif len(health.refuted_failures) >= FAULTY_FAILURE_COUNT:
                failure = health.refuted_failures[-1]
                return (
                    f"{len(health.refuted_failures)} inputs failed in stage {failure.stage!r} and "
                    f"then succeeded on other workers: {failure.error_type}: {failure.message}"
                )
        return None

    def ignore_waiting_retries(self, leased_positions: BitMap) -> None:
        """Throttle nobody for a retry without a holder: only a throttled worker may be left."""
        self._resolve_positions(self._unresolved - leased_positions)

    def take_throttle_updates(self) -> list[tuple[str, bool]]:
        """Return `(worker_id, is_throttled)` for the holders whose state may have changed."""
        holder_ids, self._changed_holders = self._changed_holders, {}
        return [
            (holder_id, self._unresolved_counts[holder_id] >= MAX_UNRESOLVED_FAILURE_COUNT)
            for holder_id in holder_ids
        ]

    def _plan_larger_retry(
        self, position: int, retry: Retry, failed_bytes: int, is_exhausted: bool
    ) -> Retry | None:
        workers = self._membership.list_by_budget(retry.stage_index)
        if not workers or workers[0].memory_bytes <= failed_bytes:
            return None
        larger = takewhile(lambda spec: spec.memory_bytes > failed_bytes, workers)
        holders = filter(self._membership.can_hold_leases, (spec.worker_id for spec in larger))
        if holder_ids := list(islice(holders, _LARGER_WORKER_COUNT)):
            offset = position % len(holder_ids)
            retry.preferred_worker_ids = holder_ids[offset:] + holder_ids[:offset]
            return retry
        return None if is_exhausted else retry

    def _pop_attempts(self, positions: BitMap) -> list[_FailedAttempt]:
        failed = positions & self._positions
        self._positions -= failed
        self._resolve_positions(failed)
        return [attempt for position in failed for attempt in self._attempts.pop(position)]

    def _resolve_positions(self, positions: BitMap) -> None:
        for position in positions & self._unresolved:
            self._unresolved.remove(position)
            self._count_unresolved(self._unresolved_holder_ids.pop(position), -1)

    def _count_unresolved(self, holder_id: str, change: int) -> None:
        self._unresolved_counts[holder_id] += change
        if not self._unresolved_counts[holder_id]:
            del self._unresolved_counts[holder_id]
        self._changed_holders[holder_id] = None
