"""Polls the source of a job with `watch_s`, and gives the run what has changed.

An input is appended only while its id has no live position: one that a table has yet to commit.
"""

import math
from collections.abc import Callable, Iterable

from pyroaring import BitMap

from headrace.coordinator.commands import Outbox, PollSource
from headrace.coordinator.events import PollResult
from headrace.coordinator.logs import redact_and_truncate
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.pending_tables import unite_positions
from headrace.coordinator.table_run import TableRun
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S
from headrace.protocol.messages.status import OpenCircuit

# An input must be the same in two listings that are this far apart, since it may be half-written.
SETTLE_DELAY_S = 2.0

# While workers differ from the stored rows, whose inputs may have changed, polls are this frequent.
DIFFERENCE_INTERVAL_S = 30.0

_IDLE = "watching for new inputs"

# Committed positions, and the function that learns whether one of their inputs has changed.
_ChangeQuery = tuple[BitMap, Callable[[bool], None]]


class SourceWatch:
    """Call `advance` after each event. Without `interval_s` it does nothing.

    Attributes:
        must_reopen: A new run must replace this one, as when it has no room for more positions.
    """

    def __init__(
        self,
        job_id: str,
        interval_s: float | None,
        outbox: Outbox,
        *,
        leases: LeaseTable,
        tables: Iterable[TableRun],
        time_s: float,
    ) -> None:
        self.is_enabled = interval_s is not None
        self.must_reopen = False
        self._job_id = job_id
        self._interval_s = interval_s or math.inf
        self._outbox = outbox
        self._leases = leases
        self._tables = list(tables)
        self._notice = ""
        # When the next regular poll is due, and the next one of any kind. One is in flight at most.
        self._regular_poll_s = self._next_poll_s = time_s if self.is_enabled else math.inf
        self._is_regular = True
        self._result_s = time_s
        # The committed positions whose inputs have changed.
        self._outdated = BitMap()
        # The queries that the next poll answers, and those that the poll in flight answers.
        self._queued_queries: list[_ChangeQuery] = []
        self._queries_in_flight: list[_ChangeQuery] = []
        for table in self._tables if self.is_enabled else ():
            table.trials.query_changes = self.query_changes

    @property
    def is_idle(self) -> bool:
        """Whether the job watches, and has committed all inputs that it has found."""
        return self.is_enabled and not any(table.progress.remaining for table in self._tables)

    def may_yield_workers(self, held: BitMap, circuits: list[OpenCircuit]) -> bool:
        """Return whether the job only probes `held` inputs, for which a finite job would stop."""
        if not (self.is_enabled and circuits):
            return False
        has_output = any(table.progress.committed_count for table in self._tables)
        timeout_s = OUTAGE_TIMEOUT_S if has_output else MIN_OUTAGE_TIMEOUT_S
        is_overdue = all(circuit.duration_s >= timeout_s for circuit in circuits)
        return is_overdue and self._leases.available | self._leases.leased <= held

    def query_changes(self, positions: BitMap, handle_answer: Callable[[bool], None]) -> None:
        """Answer whether an input at `positions` has changed, after a poll that starts later."""
        self._queued_queries.append((positions, handle_answer))

    def advance(self, time_s: float) -> None:
        if self._queued_queries:
            self._schedule_poll(SETTLE_DELAY_S)
        if time_s < self._next_poll_s or not all(table.is_audited for table in self._tables):
            return
        self._next_poll_s, self._is_regular = math.inf, time_s >= self._regular_poll_s
        if self._is_regular:
            self._regular_poll_s = time_s + self._interval_s
        self._queries_in_flight, self._queued_queries = self._queued_queries, []
        error_count = sum(table.progress.error_count for table in self._tables)
        self._outbox.add_command(PollSource(self._job_id, self._list_live_positions(), error_count))

    def record_difference(self) -> None:
        """Poll before a difference of all workers from the table's rows can fail the job."""
        self._schedule_poll(DIFFERENCE_INTERVAL_S)

    def handle_result(self, result: PollResult, time_s: float) -> None:
        self._notice, self.must_reopen = redact_and_truncate(result.notice), result.must_reopen
        for table in self._tables:
            table.withdraw_inputs(result.superseded, result.outdated | result.superseded)
        if result.extensions:
            groups = map(TableRun.add_extension, self._tables, result.extensions)
            self._leases.add_positions(unite_positions(groups))
        self._next_poll_s, self._result_s = self._regular_poll_s, time_s
        if result.has_unstable_inputs or result.superseded:
            # A steady supply of inputs must not make each poll cause another.
            is_prompt = self._is_regular or bool(result.superseded)
            settled_s = time_s + SETTLE_DELAY_S
            self._next_poll_s = settled_s if is_prompt else max(settled_s, self._regular_poll_s)
        self._outdated |= result.outdated
        queries, self._queries_in_flight = self._queries_in_flight, []
        for positions, handle_answer in queries:
            handle_answer(positions.intersect(self._outdated))

    def describe_state(self) -> str:
        if self._notice:
            return f"{_IDLE}: {self._notice}"
        return _IDLE if self.is_idle else ""

    def _schedule_poll(self, delay_s: float) -> None:
        """Poll at most `delay_s` after the latest result, unless a poll is in flight."""
        if self._next_poll_s < math.inf:
            self._next_poll_s = min(self._next_poll_s, self._result_s + delay_s)

    def _list_live_positions(self) -> BitMap:
        return unite_positions(table.progress.remaining for table in self._tables)
