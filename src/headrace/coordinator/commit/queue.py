"""Group commit: one commit is in flight, and everything accepted meanwhile forms the next."""

import math
from collections.abc import Callable

from pyroaring import BitMap

from headrace.coordinator.commands import Commit, Outbox
from headrace.coordinator.commit.replacements import ReplacementBuffer
from headrace.coordinator.scheduling.pending_tables import unite_positions
from headrace.protocol.messages.control import ResolveBundle
from headrace.protocol.messages.observation import Observation
from headrace.protocol.messages.outcome import Bundle, ErrorEntry, TypeCheck
from headrace.units import MIB

# Commits are spaced by this share of the elapsed time, so that a long job's log stays short.
INTERVAL_SHARE = 0.02
MAX_INTERVAL_S = 1.0
# A commit copies its entries several times. Unlike bundles, they do not hold up their workers.
MAX_ERROR_BYTES = 32 * MIB


class CommitQueue:
    """Accepted outcomes that are not durable yet. The caller guarantees that they are disjoint."""

    def __init__(
        self,
        job_id: str,
        run_id: str,
        outbox: Outbox,
        replacements: ReplacementBuffer,
        list_observations: Callable[[], list[Observation]] = list,
        table_index: int = 0,
    ) -> None:
        self._list_observations = list_observations
        self._table_index = table_index
        self._replacements = replacements
        self._run_id = run_id
        self._outbox = outbox
        self._queued = Commit(job_id, [], [])
        self._queued_error_bytes = 0
        self._in_flight: Commit | None = None
        # By bundle id: the worker that reported it, and its positions that are not committed.
        self._pending: dict[str, tuple[str, BitMap]] = {}
        self._last_start_s = -math.inf
        self._withheld_positions = BitMap()
        # The outcomes that have one of those positions.
        self._withheld = Commit(job_id, [], [])

    @property
    def is_empty(self) -> bool:
        """Whether every accepted outcome is durable."""
        return self.is_flushed and not (self._withheld.bundles or self._withheld.errors)

    @property
    def is_flushed(self) -> bool:
        """Whether no outcome is left, apart from those that `withhold_positions` has withheld."""
        return not (
            self._in_flight
            or self._queued.bundles
            or self._queued.errors
            or self._replacements.held_positions
        )

    @property
    def is_full(self) -> bool:
        """Whether no further input should start until the next commit has."""
        return self._queued_error_bytes > MAX_ERROR_BYTES

    @property
    def held_count(self) -> int:
        withheld_count = sum(len(bundle.positions) for bundle in self._withheld.bundles)
        return len(self._replacements.held_positions) + withheld_count + len(self._withheld.errors)

    @property
    def is_checking_types(self) -> bool:
        return self._in_flight is not None and self._in_flight.type_check is not None

    def is_pending(self, bundle_id: str) -> bool:
        return bundle_id in self._pending

    def add_bundle(self, worker_id: str, bundle: Bundle) -> None:
        self._pending[bundle.bundle_id] = (worker_id, bundle.positions.copy())
        self.acknowledge_if_held(worker_id, bundle)
        self._queue_bundle(bundle)

    def acknowledge_if_held(self, worker_id: str, bundle: Bundle) -> None:
        """A worker that awaited a held bundle's commit could not drain, or finish its group."""
        held_positions = (self._replacements.grouped_positions, self._withheld_positions)
        if any(map(bundle.positions.intersect, held_positions)):
            self._acknowledge_bundle(worker_id, bundle, is_held=True)

    def withhold_positions(self, positions: BitMap) -> None:
        """Commit no error entry and no bundle with one of `positions`, until the next call."""
        self._withheld_positions = positions
        withheld, self._withheld = self._withheld, Commit(self._withheld.job_id, [], [])
        for bundle in withheld.bundles:
            self._queue_bundle(bundle)
        self.add_errors(withheld.errors)

    def add_errors(self, entries: list[ErrorEntry]) -> None:
        for entry in entries:
            if entry.position in self._withheld_positions:
                self._withheld.errors.append(entry)
            elif entry.position in self._replacements.grouped_positions:
                self._replacements.add_error(entry)
            else:
                self._queued.errors.append(entry)
                self._queued_error_bytes += len(entry.message) + len(entry.traceback)

    def start_commit(
        self,
        elapsed_s: float,
        *,
        is_urgent: bool,
        final_positions: BitMap | None = None,
        type_check: TypeCheck | None = None,
    ) -> None:
        """Start a commit if one is due. `is_urgent` waives the interval between commits.

        The commit is the table's final one only if it has all of `final_positions`.
        `type_check` is passed on with the commit that leaves no accepted outcome behind.
        """
        if self._withheld.bundles or self._withheld.errors:
            type_check = None
        if self._in_flight is not None or (self.is_flushed and not type_check):
            return
        is_urgent = is_urgent or type_check is not None or self.is_full
        interval_s = 0 if is_urgent else min(INTERVAL_SHARE * elapsed_s, MAX_INTERVAL_S)
        if elapsed_s < self._last_start_s + interval_s:
            return
        self._last_start_s, commit = elapsed_s, self._queued
        bundles, errors = self._replacements.take_outcomes(elapsed_s, is_urgent=is_urgent)
        commit.bundles += bundles
        commit.errors += errors
        commit.type_check = None if self._replacements.held_positions else type_check
        if not (commit.bundles or commit.errors or commit.type_check):
            commit.upcoming_positions = self._replacements.take_upcoming_positions()
        if commit.bundles or commit.errors or commit.type_check or commit.upcoming_positions:
            if final_positions is not None:
                commit.is_final = final_positions <= _list_positions(commit)
            commit.observations, commit.table_index = self._list_observations(), self._table_index
            self._outbox.add_command(commit)
            self._in_flight, self._queued = commit, Commit(commit.job_id, [], [])
            self._queued_error_bytes = 0

    def finish_commit(self) -> list[Bundle]:
        """Acknowledge and return the bundles of the commit in flight, which is now durable."""
        assert self._in_flight is not None
        bundles, self._in_flight = self._in_flight.bundles, None
        for bundle in bundles:
            worker_id, positions = self._pending[bundle.bundle_id]
            positions.difference_update(bundle.positions)
            if not positions:
                del self._pending[bundle.bundle_id]
                self._acknowledge_bundle(worker_id, bundle, is_held=False)
        return bundles

    def _queue_bundle(self, bundle: Bundle) -> None:
        grouped_positions = self._replacements.grouped_positions
        if bundle.positions.intersect(self._withheld_positions):
            self._withheld.bundles.append(bundle)
        elif not bundle.positions.intersect(grouped_positions):
            self._queued.bundles.append(bundle)
        else:
            self._replacements.add_bundle(bundle)
            if new_positions := bundle.positions - grouped_positions:
                self._queued.bundles.append(bundle.select_inputs(new_positions))

    def _acknowledge_bundle(self, worker_id: str, bundle: Bundle, *, is_held: bool) -> None:
        self._outbox.send_message(
            worker_id, ResolveBundle(self._run_id, bundle.bundle_id, BitMap(), is_held)
        )


def _list_positions(commit: Commit) -> BitMap:
    error_positions = BitMap(entry.position for entry in commit.errors)
    return unite_positions([error_positions, *(bundle.positions for bundle in commit.bundles)])
