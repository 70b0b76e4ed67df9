"""The one deadline by which a job with failures must progress. See journal/progress-deadline.md."""

import math
from collections import Counter

from pyroaring import BitMap

from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.protocol.messages.control import DISCONNECTION_TIMEOUT_S
from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S, FailedInput

# An input is stuck after this many failures, or as many restarts, without any progress of the job.
STUCK_ATTEMPT_COUNT = 20
# After this many, the attempts that the job awaits may be starved by those of that input.
MAX_ATTEMPT_COUNT = 1000


class ProgressDeadline:
    """It expires `OUTAGE_TIMEOUT_S` after the first failure or restart since the latest progress.

    Progress is an outcome, a longer prefix of stored parts, or a counted failure. Each of these
    occurs finitely often.

    Attributes:
        served_s: The time in which every stage has had a worker. It is the clock of the deadline.
    """

    def __init__(self, leases: LeaseTable, membership: Membership, start_s: float) -> None:
        self.served_s = 0.0
        self._leases = leases
        self._membership = membership
        self._tick_s = start_s
        self._start_s = math.inf
        # By position, since the latest progress.
        self._failure_counts, self._restart_counts = Counter[int](), Counter[int]()
        # By the position of each stuck input: what has happened to it.
        self._failing: dict[int, str] = {}
        self._restarting: dict[int, str] = {}
        # The attempts that were leased when the job became due to stop, and the time of that.
        self._awaited: BitMap | None = None
        self._due_s = math.inf
        # By worker id: the rows that its stages have emitted. And when any count has last changed.
        self._row_counts: dict[str, int] = {}
        self._row_s = -math.inf
        # A call that takes longer fails, so an attempt without rows is no longer running.
        self._call_timeout_s = max(stage.timeout_s for stage in membership.stages)

    @property
    def has_expired(self) -> bool:
        return self.served_s >= self._start_s + OUTAGE_TIMEOUT_S

    def handle_tick(self, time_s: float) -> None:
        """A coordinator that was paused for longer has had no workers meanwhile."""
        elapsed_s, self._tick_s = time_s - self._tick_s, time_s
        if not self._membership.list_unserved_stages():
            self.served_s += min(elapsed_s, DISCONNECTION_TIMEOUT_S)

    def record_progress(self) -> None:
        self._start_s = math.inf
        self._failure_counts.clear()
        self._failing.clear()
        self.record_cluster_fault()
        self.cancel_stop()

    def record_cluster_fault(self) -> None:
        """Forget the restarts, which a lost worker, a partition or the store may have caused."""
        self._restart_counts.clear()
        self._restarting.clear()

    def start_timer(self) -> None:
        self._start_s = min(self._start_s, self.served_s)

    def record_failure(self, report: FailedInput) -> None:
        self._failure_counts[report.position] += 1
        if (count := self._failure_counts[report.position]) >= STUCK_ATTEMPT_COUNT:
            self._failing[report.position] = (
                f"input {report.input_id!r} has failed {count} times, last in stage "
                f"{report.failure.stage!r}: {report.failure.format_error()}"
            )

    def record_restart(self, position: int, input_id: str, worker_id: str) -> None:
        self._restart_counts[position] += 1
        if (count := self._restart_counts[position]) >= STUCK_ATTEMPT_COUNT:
            self._restarting[position] = (
                f"input {input_id!r} has been restarted {count} times, last on worker {worker_id}, "
                "whose --memory may be too small for its rows"
            )

    def end_attempt(self, position: int) -> None:
        """Take an attempt that has failed or is restarted."""
        self.start_timer()
        if self._awaited:
            self._awaited.discard(position)

    def record_row_count(self, worker_id: str, row_count: int) -> None:
        if row_count > self._row_counts.get(worker_id, 0):
            self._row_s = self.served_s
        self._row_counts[worker_id] = row_count

    def is_failing(self, position: int) -> bool:
        return self.has_expired and position in self._failing

    def describe_stuck_input(self, exempt: BitMap) -> str | None:
        """Return what has happened to a stuck input. The failures at `exempt` do not count."""
        texts = (text for position, text in self._failing.items() if position not in exempt)
        return next(texts, None) or next(iter(self._restarting.values()), None)

    def cancel_stop(self) -> None:
        self._awaited, self._due_s = None, math.inf

    def prepare_stop(self, held: BitMap, check_start_s: float, time_s: float) -> bool:
        """Return whether the attempts have ended that were running at the first of these calls.

        Args:
            held: The inputs that have failed. Their attempts are started before all others.
            check_start_s: When the earliest running check has started.
        """
        if self._awaited is None:
            self._awaited, self._due_s = self._leases.leased.copy(), time_s
        self._awaited &= self._leases.leased
        counts = (
            *map(self._failure_counts.__getitem__, self._failing),
            *map(self._restart_counts.__getitem__, self._restarting),
        )
        if max(counts, default=0) > MAX_ATTEMPT_COUNT:
            return True
        if self.served_s < max(self._start_s, self._row_s) + self._call_timeout_s:
            return not self._awaited and check_start_s >= self._due_s
        return not self._awaited.intersect(held)
