"""Group commit: one commit is in flight, and everything accepted meanwhile forms the next."""

import math

from pyroaring import BitMap

from headrace.coordinator.commands import Commit, Outbox
from headrace.protocol.control import ResolveBundle
from headrace.protocol.outcome import Bundle, ErrorEntry

# Commits are spaced by this share of the elapsed time, so that a long job's log stays short.
INTERVAL_SHARE = 0.02
MAX_INTERVAL_S = 1.0


class CommitQueue:
    """Accepted outcomes that are not durable yet. The caller guarantees that they are disjoint."""

    def __init__(self, job_id: str, run_id: str, outbox: Outbox) -> None:
        self._run_id = run_id
        self._outbox = outbox
        self._queued = Commit(job_id, [], [])
        self._in_flight: Commit | None = None
        self._reporter_ids: dict[str, str] = {}
        self._last_start_s = -math.inf

    @property
    def is_empty(self) -> bool:
        return self._in_flight is None and not (self._queued.bundles or self._queued.errors)

    def is_pending(self, bundle_id: str) -> bool:
        return bundle_id in self._reporter_ids

    def add_bundle(self, worker_id: str, bundle: Bundle) -> None:
        self._reporter_ids[bundle.bundle_id] = worker_id
        self._queued.bundles.append(bundle)

    def add_errors(self, entries: list[ErrorEntry]) -> None:
        self._queued.errors += entries

    def start_commit(self, elapsed_s: float, *, is_urgent: bool, is_final: bool = False) -> None:
        """Start a commit if one is due. `is_urgent` waives the interval between commits."""
        if self._in_flight is not None or self.is_empty:
            return
        interval_s = 0 if is_urgent else min(INTERVAL_SHARE * elapsed_s, MAX_INTERVAL_S)
        if elapsed_s >= self._last_start_s + interval_s:
            self._last_start_s = elapsed_s
            self._queued.is_final = is_final
            self._outbox.add_command(self._queued)
            self._in_flight, self._queued = self._queued, Commit(self._queued.job_id, [], [])

    def finish_commit(self) -> list[Bundle]:
        """Acknowledge and return the bundles of the commit in flight, which is now durable."""
        assert self._in_flight is not None
        bundles, self._in_flight = self._in_flight.bundles, None
        for bundle in bundles:
            answer = ResolveBundle(self._run_id, bundle.bundle_id, BitMap())
            self._outbox.send_message(self._reporter_ids.pop(bundle.bundle_id), answer)
        return bundles
