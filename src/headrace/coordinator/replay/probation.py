"""Holds what unmatched workers have computed for one table, until they have matched others.

A worker that joins while no rows exist to check it with is admitted on probation. It works at once,
and its `Admission.probation_id` follows its rows into each report of a writer.
"""

import math
from collections.abc import Callable, Iterable
from itertools import chain
from typing import Literal, NamedTuple, TypeGuard

from pyroaring import BitMap

from headrace.coordinator.history import EventHistory
from headrace.coordinator.logs import redact_and_truncate
from headrace.coordinator.replay.ballot import Ballot
from headrace.coordinator.replay.election import Election, ElectionResult
from headrace.coordinator.replay.empty_outputs import EmptyOutputCheck
from headrace.coordinator.replay.job_replay import ROW_TIMEOUT_S
from headrace.coordinator.replay.runner import TrialContext
from headrace.coordinator.replay.samples import MAX_FIRST_GROUP_COUNT, RecentOutputs, Sample
from headrace.coordinator.replay.voters import BORROW_TIMEOUT_S, Producer, Voters
from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.electorate import Electorate
from headrace.coordinator.scheduling.scheduler import MAX_LEASE_COUNT
from headrace.protocol.messages.control import ReportBundle, ReportFirstRows, ReportParts
from headrace.protocol.messages.job import WorkerSpec

# After a tie, the job waits this long for a further worker.
_TIE_TIMEOUT_S = 15.0
# A check may wait for a running input, and then takes as long itself.
_BUSY_TIME_FACTOR = 3

_NO_MAJORITY = (
    "the workers compute different rows for the same input, and no majority agrees: {}. No row was "
    "committed. Give all workers the same models, libraries and environment, or list a column that "
    "may differ in write_delta(volatile_columns=...)"
)

Report = ReportBundle | ReportParts | ReportFirstRows


class HeldReport(NamedTuple):
    worker_id: str
    report: Report
    start_s: float


class Probation:
    """While `take_due`, call `advance_election` and `resolve_reports`.

    Args:
        may_elect: Returns whether the table has no rows with which a worker could be checked.

    Attributes:
        reference: Rows of workers that have matched. They stand in for the table's first rows.
        ballots: By worker id, from the election of `reference`. A check takes its worker's.
        fault: Set if no majority of the workers agrees. The job must fail with this message.
        missing_voter_counts: As in `WorkerChecks`.
    """

    def __init__(
        self,
        context: TrialContext,
        limits: CallLimits,
        electorate: Electorate,
        history: EventHistory,
        recent_outputs: RecentOutputs,
        outstanding: BitMap,
        *,
        max_row_count: int,
        may_elect: Callable[[], bool],
    ) -> None:
        self.reference: Sample | None = None
        self.ballots: dict[str, Ballot] = {}
        self.fault = ""
        self.missing_voter_counts: dict[int, int] = {}
        self._released: list[HeldReport] = []
        self._rejected: list[HeldReport] = []
        # By worker id: those on probation.
        self.workers: dict[str, Producer] = {}
        self._context = context
        self._limits = limits
        self._electorate = electorate
        self._history = history
        self._recent_outputs = recent_outputs
        self._outstanding = outstanding
        self._max_row_count = max_row_count
        self._may_elect = may_elect
        self._membership = context.hosts.membership
        self._indexes = context.routes.user_indexes
        self._matched_ids: set[int] = set()
        # By probation id. It keeps those that have left, as long as an election may be held.
        self._producers: dict[int, Producer] = {}
        self._voters = Voters(context, limits, electorate, history, self._producers)
        self._held: dict[str | int, HeldReport] = {}
        # By probation id: its keys in `_held`, and perhaps some that were removed.
        self._keys_by_producer: dict[int, list[str | int]] = {}
        # The producers that have reported, matched or left since their reports were judged.
        self._changed_ids: set[int] = set()
        # The parts that were released before their workers had matched.
        self._unmatched_parts: list[ReportParts] = []
        self._election: Election | None = None
        # By the id of a held bundle without rows.
        self._empty_checks: dict[str, EmptyOutputCheck] = {}
        self._timeout_s = ROW_TIMEOUT_S
        self._has_parts = any(self._membership.stages[i].is_splittable for i in self._indexes)
        self._has_held_bundle = self._has_had_differences = False
        self._tie_start_s = math.inf
        # The empty outputs that were held by then are confirmed, even if that takes a move.
        self._confirmation_s = -math.inf
        self._collection_start_s = context.time_s
        # When the job last lacked a voter that it has asked another job for.
        self._loan_s = -math.inf
        self._last_rows_s = self._result_s = -math.inf
        self._is_due = False

    @property
    def is_undecided(self) -> bool:
        return self.reference is None and self._may_elect()

    @property
    def is_electing(self) -> bool:
        """Whether an election runs that something waits for. Any other may take a whole input."""
        return self._election is not None and self._election.timeout_s < math.inf

    @property
    def has_tie(self) -> bool:
        return self._tie_start_s < math.inf

    def list_held_positions(self) -> BitMap:
        """Return the inputs that are finished, but whose bundles are held."""
        reports = (item.report for item in self._held.values())
        bundles = (report.bundle for report in reports if isinstance(report, ReportBundle))
        return BitMap().union(*(bundle.positions for bundle in bundles))

    def holds_all_inputs(self) -> bool:
        """Return whether no commit can come before a worker on probation has matched."""
        return self._outstanding <= self.list_held_positions()

    @property
    def has_held_reports(self) -> bool:
        """Whether finished work is held."""
        return not all(isinstance(item.report, ReportFirstRows) for item in self._held.values())

    def add_worker(self, spec: WorkerSpec, probation_id: int, *, is_resumed: bool) -> None:
        """With `is_resumed`, the worker may have had any share under an earlier connection."""
        self._voters.add_worker(spec, has_matched=False)
        if probation_id in self._matched_ids:
            return
        stages = self._membership.stages
        indexes = {
            index
            for index in self._indexes
            if spec.can_run(stages[index]) and (is_resumed or not stages[index].max_concurrency)
        }
        producer = Producer(spec, probation_id, indexes)
        self.workers[spec.worker_id] = self._producers[probation_id] = producer
        self._is_due = True

    def add_matched_worker(self, spec: WorkerSpec, probation_id: int) -> None:
        if self.is_undecided:
            self._voters.add_worker(spec, has_matched=True)
        self.record_match(probation_id)

    def record_failed_check(self, worker_id: str, outage_end_s: float) -> None:
        """Until it has rows, the worker cannot be compared, so others confirm its empty outputs."""
        producer = self.workers[worker_id]
        producer.has_failed_check = self._is_due = True
        producer.outage_end_s = outage_end_s
        self._changed_ids.add(producer.probation_id)

    def has_reported_rows(self, worker_id: str, start_s: float) -> bool:
        """Return whether a report with rows of the worker has been held after `start_s`."""
        producer = self.workers.get(worker_id)
        keys = self._keys_by_producer.get(producer.probation_id, ()) if producer else ()
        items = filter(None, map(self._held.get, keys))
        return any(item.start_s > start_s and _shows_rows(item.report) for item in items)

    def awaits_comparison(self, worker_id: str) -> bool:
        """Return whether the worker is on probation, and can be compared with another."""
        producer = self.workers.get(worker_id)
        if producer is None:
            return False
        return not self.is_undecided or not (
            self._voters.blocks_voters(producer) or self._voters.is_alone(producer, is_present=True)
        )

    def remove_worker(self, worker_id: str) -> None:
        self.ballots.pop(worker_id, None)
        if self._election:
            self._election.remove_worker(worker_id)
        if producer := self.workers.pop(worker_id, None):
            self._changed_ids.add(producer.probation_id)
            self._is_due = True

    def record_match(self, probation_id: int) -> None:
        self._matched_ids.add(probation_id)
        self._changed_ids.add(probation_id)
        self._is_due = True
        if producer := self._producers.pop(probation_id, None):
            self.remove_worker(producer.spec.worker_id)

    def record_difference(self, worker_id: str) -> None:
        """Reject also the parts of the worker that were released."""
        probation_id, parts = self.workers[worker_id].probation_id, self._unmatched_parts
        self._unmatched_parts = [item for item in parts if probation_id not in item.producer_ids]
        self._rejected += [
            HeldReport(worker_id, item, 0.0) for item in parts if probation_id in item.producer_ids
        ]

    def remove_inputs(self, positions: BitMap) -> None:
        """Forget the rows of inputs that have changed."""
        if self.reference and any(key in positions for key in self.reference.positions):
            self.reference = None
        if self._election and any(key in positions for key in self._election.sample.positions):
            self._election = None
        self._empty_checks.clear()
        self._is_due = True

    def hold_report(self, worker_id: str, report: Report) -> bool:
        """Return False if all workers that have computed its rows have matched."""
        time_s = self._context.time_s
        if _has_rows(report):
            self._last_rows_s = time_s
        if self._election and not self._election.has_failed:
            self._election.record_backlog(worker_id)
        if self._has_matched(report):
            self._record_reference(report)
            return False
        key = report.bundle.bundle_id if isinstance(report, ReportBundle) else id(report)
        self._held[key] = HeldReport(worker_id, report, time_s)
        if isinstance(report, ReportBundle) and not self._has_held_bundle:
            self._has_held_bundle, self._timeout_s = True, self._compute_timeout()
            if self._election:
                self._election.set_timeout(self._timeout_s)
        for probation_id in report.producer_ids - self._matched_ids:
            self._keys_by_producer.setdefault(probation_id, []).append(key)
            self._changed_ids.add(probation_id)
        self._is_due = True
        return True

    def request_advance(self) -> None:
        self._is_due = True

    def record_shares(self) -> None:
        """Call it before any worker learns of a new share of `max_concurrency`."""
        for index in self._indexes:
            if self._membership.stages[index].max_concurrency:
                for worker_id, producer in self.workers.items():
                    if self._limits.has_share(worker_id, index):
                        producer.stage_indexes.add(index)

    def remove_outcomes(self, positions: BitMap) -> None:
        """Forget the parts and first rows of inputs that are committed, also as errors."""
        if self.is_undecided:
            self._held = {
                key: item
                for key, item in self._held.items()
                if isinstance(item.report, ReportBundle) or item.report.position not in positions
            }
            if self._election and self._election.sample.positions[0] in positions:
                self._election, self._is_due = None, True
        self._unmatched_parts = [i for i in self._unmatched_parts if i.position not in positions]

    def take_released_reports(self, *, is_complete: bool) -> list[HeldReport]:
        """With `is_complete`, every input has an outcome, so no report can add a row."""
        reports, self._released = self._released, []
        if is_complete and self._held:
            reports += self._held.values()
            self._held.clear()
        return reports

    def take_rejected_reports(self) -> list[HeldReport]:
        reports, self._rejected = self._rejected, []
        return reports

    def take_due(self) -> bool:
        is_due, self._is_due = self._is_due, False
        return is_due

    def advance_election(self) -> ElectionResult | None:
        """Return a result that decides about the workers. One without rows is only recorded."""
        if not self.is_undecided:
            self._election, self.missing_voter_counts = None, {}
        self._limits.voter_shares.pop(self._context.table_index, None)
        election = self._election
        if election is None or self._voters.list_borrowing_indexes(self._indexes):
            # The job keeps a borrowed worker only for the reports that have awaited it.
            is_needed = any(item.start_s <= self._loan_s for item in self._held.values())
            indexes = self.missing_voter_counts if is_needed else ()
            self.missing_voter_counts = dict.fromkeys(indexes, 0)
            return None
        if self._voters.awaits_voters(self._indexes):
            return None
        if any(item.kind == "store_outage" for item in self._history.list_incidents()):
            election.record_backlog()
        result = election.advance(self._get_working_time)
        if result is None:
            self._limits.voter_shares[self._context.table_index] = election.needed_shares
        if election.has_differences and not self._has_had_differences:
            self._has_had_differences = True  # Workers that have failed in an outage vote too.
            self._limits.clear_avoided_workers(self._indexes)
        self._handle_tie(election.tie)
        if result is None or not self._voters.has_quorum(result.routes):
            if election.sample.files:  # The input of a part may yet prove fatal.
                election.prepare_checks(self.workers)
            return None
        self._election, self._result_s = None, self._context.time_s
        if not (election.sample.files or any(files.paths for files in result.outputs.values())):
            for check in self._empty_checks.values():
                if any(key in check.disputed_positions for key in election.sample.positions):
                    check.reject_dispute()
            return None
        if result.routes:
            (random_paths := self._recent_outputs.random_paths).update(result.random_paths)
            row_counts = {key: election.sample.row_counts.get(key, 1) for key in result.outputs}
            self.reference = Sample(list(row_counts), row_counts, result.outputs, random_paths)
            self.ballots = election.list_ballots()
        return result

    def resolve_reports(self) -> list[str]:
        """Release or reject what can be. Return the workers that have passed for being alone."""
        lone_ids = []
        for key, item in self._take_due_reports():
            report = item.report
            decision = self._judge_report(report)
            if decision != "release" and self.is_undecided:
                if _is_empty_bundle(report) and self._voters.needs_move():
                    is_due = decision == "hold" and self._is_confirmation_due(item)
                    if is_due and not self._borrow_voters():
                        decision = self._judge_empty_outputs(report)
                    else:  # Its votes would time out meanwhile.
                        self._empty_checks.pop(str(key), None)
                elif _is_empty_bundle(report):
                    decision = self._judge_empty_outputs(report)
                elif self._voters.list_borrowing_indexes(self._indexes):
                    if self._is_awaited(report):
                        self._borrow_voters()
                elif decision == "hold" or not isinstance(report, ReportFirstRows):
                    # The workers that remain after a rejection could lose their next rows too.
                    self._elect_for_report(report)
            elif decision == "hold" and _is_empty_bundle(report) and self._lacks_check(report):
                decision = self._judge_empty_outputs(report)
            if decision == "hold":
                continue
            del self._held[key]
            self._empty_checks.pop(str(key), None)
            if decision == "reject":
                self._collection_start_s = self._context.time_s
            (self._released if decision == "release" else self._rejected).append(item)
            if decision == "release" and _has_rows(report) and self.is_undecided:
                for probation_id in sorted(report.producer_ids - self._matched_ids):
                    producer = self._producers[probation_id]
                    if self.workers.get(producer.spec.worker_id) is producer:
                        lone_ids.append(producer.spec.worker_id)
                    self._matched_ids.add(probation_id)
                self._record_reference(report)
            elif decision == "release" and isinstance(report, ReportParts):
                self._unmatched_parts += [] if self._has_matched(report) else [report]
        if self._empty_checks and self.is_undecided and self._election is None:
            shares = (check.list_needed_shares() for check in self._empty_checks.values())
            self._limits.voter_shares[self._context.table_index] = set().union(*shares)
        return lone_ids

    def list_overdue_workers(self) -> list[str]:
        """Return those whose unfinished checks have long held a report."""
        start_s = self._context.time_s - self._timeout_s
        if self.is_undecided or self._result_s > start_s:
            return []
        if self._context.comparison_handlers:
            return []  # The coordinator may be the cause, and a restart would add to its backlog.
        reports = (item.report for item in self._held.values() if item.start_s <= start_s)
        reports = (item for item in reports if _shows_rows(item) or not self._lacks_check(item))
        ids = {key for report in filter(self._is_awaited, reports) for key in report.producer_ids}
        return [key for key, item in self.workers.items() if item.probation_id in ids]

    def _take_due_reports(self) -> list[tuple[str | int, HeldReport]]:
        """Once rows exist to compare with, a decision changes only with a report's producers."""
        changed_ids, self._changed_ids = sorted(self._changed_ids), set()
        if not self._held:
            self._keys_by_producer.clear()
        if self.is_undecided:
            self._changed_ids.update(self._keys_by_producer)
            return list(self._held.items())
        keys: Iterable[str | int]
        keys = (key for item in changed_ids for key in self._keys_by_producer.get(item, ()))
        keys = chain(keys, self._empty_checks)
        return list({key: self._held[key] for key in keys if key in self._held}.items())

    def _borrow_voters(self) -> bool:
        """Return whether a stage awaits a worker of another job."""
        if indexes := self._voters.list_borrowing_indexes(self._indexes):
            self._voters.start_borrowing()
            self.missing_voter_counts = dict.fromkeys(indexes, 1)
            self._loan_s = self._context.time_s
        return bool(indexes)

    def _is_confirmation_due(self, item: HeldReport) -> bool:
        """Empty outputs are collected while their workers continue, since a move stops those.

        The interval grows with the time without a loss, so workers outlive it also under churn.
        """
        if item.start_s > self._confirmation_s:
            context = self._context
            interval_s = min((item.start_s - self._collection_start_s) / 4, ROW_TIMEOUT_S)
            producers = filter(None, map(self._producers.get, item.report.producer_ids))
            ids = [producer.spec.worker_id for producer in producers]
            if (
                context.time_s >= item.start_s + interval_s
                or any(key in self._membership.draining for key in ids)
                or all(key in context.heartbeats and context.heartbeats[key].is_idle for key in ids)
                or self._membership.scan_workers((self, "full"), self._is_full)
            ):
                self._confirmation_s = context.time_s
        return item.start_s <= self._confirmation_s

    def _is_full(self) -> bool:
        """A worker starts no input beyond a number of uncommitted ones."""
        positions = self.list_held_positions()
        return len(positions) >= MAX_LEASE_COUNT or self._outstanding <= positions

    def _lacks_check(self, report: Report) -> bool:
        """Return whether the check of each of its unmatched workers has failed."""
        producers = map(self._producers.get, report.producer_ids - self._matched_ids)
        return all(producer and producer.has_failed_check for producer in producers)

    def _is_awaited(self, report: Report) -> bool:
        """Return whether holding `report` delays a commit or a stored part."""
        return self._has_parts or not isinstance(report, ReportFirstRows)

    def _has_matched(self, report: Report) -> bool:
        return report.producer_ids <= self._matched_ids

    def _get_working_time(self) -> float:
        """Without an input left to run, no later bundle can show that the stages work."""
        return self._context.time_s if self.holds_all_inputs() else self._last_rows_s

    def _judge_report(self, report: Report) -> Literal["release", "hold", "reject"]:
        is_undecided = self.is_undecided
        decision: Literal["release", "hold"] = "release"
        for probation_id in report.producer_ids - self._matched_ids:
            if (producer := self._producers.get(probation_id)) is None:
                return "reject"
            is_present = self.workers.get(producer.spec.worker_id) is producer
            is_staying = is_present and producer.spec.worker_id not in self._membership.draining
            is_alone = is_undecided and self._voters.is_alone(producer, is_present=is_staying)
            if is_alone and not self._voters.list_borrowing_indexes(producer.stage_indexes):
                continue
            if not is_present or (is_undecided and self._voters.blocks_voters(producer)):
                return "reject"
            decision = "hold"
        return decision

    def _record_reference(self, report: Report) -> None:
        if isinstance(report, ReportBundle) and self.is_undecided and _has_rows(report):
            sample = self._recent_outputs.select_sample([report.bundle])
            if sample.positions:
                self.reference, self._result_s = sample, self._context.time_s
                self._election, self.missing_voter_counts, self._is_due = None, {}, True

    def _judge_empty_outputs(self, report: ReportBundle) -> Literal["release", "hold", "reject"]:
        """Release the bundle once most workers have found no rows either."""
        bundle, voters = report.bundle, self._voters
        producers = list(filter(None, map(self._producers.get, report.producer_ids)))
        is_in_outage = any(self._context.time_s < item.outage_end_s for item in producers)
        if is_in_outage and self._context.routes.list_unserved_indexes():
            return "hold"
        check = self._empty_checks.get(bundle.bundle_id)
        if not (self._election or self._voters.awaits_voters(self._indexes)):
            if check is None:
                check = self._empty_checks[bundle.bundle_id] = EmptyOutputCheck(
                    self._context,
                    bundle,
                    {producer.spec.worker_id for producer in producers},
                    self._build_election,
                    voters.list_empty_output_voters
                    if self.is_undecided
                    else voters.list_confirming_ids,
                )
            check.advance(self._get_working_time)
            if check.disputed_positions and not self.is_undecided:
                return "reject"
            if check.disputed_positions:
                self._start_election(Sample(list(check.disputed_positions), {}))
        return "release" if check and check.is_confirmed and self._voters.has_quorum() else "hold"

    def _elect_for_report(self, report: Report) -> None:
        """An input that has finished replaces one that has not, unless that one works as well."""
        if self._voters.awaits_voters(self._indexes):
            return  # If none returns, the workers are alone and need no election.
        if (election := self._election) and (
            election.sample.files
            or not _has_rows(report)
            or (election.sample.row_counts and not election.has_failed)
        ):
            return
        if isinstance(report, ReportParts):  # It may have no rows.
            self._start_election(Sample([report.position], {}))
        elif isinstance(report, ReportFirstRows):
            sample = Sample([report.position], {report.position: self._max_row_count})
            election = self._start_election(sample)
            if not (self._has_parts or self._has_held_bundle):
                election.set_timeout(math.inf)
        elif (sample := self._recent_outputs.select_sample([report.bundle])).positions:
            self._start_election(sample)
        elif election is None:  # Those with rows have changed since.
            self._start_election(Sample(list(report.bundle.positions[:MAX_FIRST_GROUP_COUNT]), {}))

    def _start_election(self, sample: Sample) -> Election:
        self._timeout_s, self._is_due = self._compute_timeout(), True
        self._election = self._build_election(sample, self._indexes, self._voters.list_eligible_ids)
        return self._election

    def _build_election(
        self,
        sample: Sample,
        stage_indexes: list[int],
        list_eligible_ids: Callable[[int], Iterable[str]],
        ballot_type: type[Ballot] = Ballot,
    ) -> Election:
        return Election(
            self._context,
            sample,
            stage_indexes,
            first_count=sample.count_first_group(sample.positions, self._max_row_count),
            max_row_count=self._max_row_count,
            timeout_s=self._compute_timeout(),
            list_eligible_ids=list_eligible_ids,
            request_advance=self.request_advance,
            ballot_type=ballot_type,
        )

    def _compute_timeout(self) -> float:
        def find_busy_time() -> float:
            heartbeats = self._context.heartbeats.values()
            times_s = (sum(item.counters.busy_s for item in h.stages) for h in heartbeats)
            return max(times_s, default=0.0)

        busy_s = self._membership.scan_workers((self, "busy_s"), find_busy_time)
        return ROW_TIMEOUT_S + _BUSY_TIME_FACTOR * busy_s

    def _handle_tie(self, tie: tuple[list[int], str] | None) -> None:
        if tie is None:
            self._tie_start_s = math.inf
            self.missing_voter_counts = dict.fromkeys(self.missing_voter_counts, 0)
            return
        time_s, stages = self._context.time_s, self._membership.stages
        self._tie_start_s = min(self._tie_start_s, time_s)
        self.missing_voter_counts = {
            index: 1
            for index in tie[0]
            if self._electorate.count_outside_voters(stages[index]).total_count
        }
        self._loan_s = time_s
        timeout_s = BORROW_TIMEOUT_S if self.missing_voter_counts else _TIE_TIMEOUT_S
        if time_s >= self._tie_start_s + timeout_s:
            self.fault = redact_and_truncate(_NO_MAJORITY.format(tie[1]))


def _has_rows(report: Report) -> bool:
    """A part may have none."""
    return isinstance(report, ReportBundle) and bool(
        report.bundle.files and report.bundle.row_count
    )


def _is_empty_bundle(report: Report) -> TypeGuard[ReportBundle]:
    return isinstance(report, ReportBundle) and not _has_rows(report)


def _shows_rows(report: Report) -> bool:
    return isinstance(report, ReportFirstRows) or _has_rows(report)
