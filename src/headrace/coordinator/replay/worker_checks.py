"""Checks that a candidate computes the first rows of a few inputs that one table has.

See journal/worker-check.md.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from pyroaring import BitMap

from headrace.coordinator.agreement import VOTE_TIMEOUT_S
from headrace.coordinator.attribution.hosts import RETURN_TIMEOUT_S
from headrace.coordinator.events import RunSnapshot
from headrace.coordinator.logs import redact_and_truncate
from headrace.coordinator.replay.job_replay import JobReplay
from headrace.coordinator.replay.probation import Probation
from headrace.coordinator.replay.routes import Route
from headrace.coordinator.replay.runner import TrialContext
from headrace.coordinator.replay.samples import (
    MAX_FIRST_GROUP_COUNT,
    MAX_LOSS_COUNT,
    RecentOutputs,
    Sample,
)
from headrace.coordinator.replay.trial import Trial, TrialGroup, Verdict
from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.electorate import count_missing_votes
from headrace.coordinator.scheduling.jobs import Job
from headrace.protocol.messages.control import CHECKED_ROW_COUNT
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S, Failure
from headrace.protocol.messages.job import WorkerSpec

# A check whose first inputs differ runs more of them, to tell a difference from noise.
_SECOND_GROUP_S = 3.0
# The storage reads the rows of a sample once for all workers, so a sample is kept this long.
_SAMPLE_AGE_S = 600.0
_EMPTY_SAMPLE_AGE_S = 1.0
# The delay before another trial doubles each time, from the first two of these.
_LOSS_DELAY_S, _DIFFERENCE_DELAY_S, _MAX_LOSS_DELAY_S = 0.25, 15.0, 8.0
# Once most candidates differ before the job's first commit, the others get this long to match.
_MINORITY_TIMEOUT_S = 15.0
# A borrowed worker stays this long at most, to match the table and to arbitrate a difference.
_BORROW_TIMEOUT_S = 120.0
# A tick visits this many candidates for their timeouts. One whose step has finished is due anyway.
_MAX_VISIT_COUNT = 256

_CHECKING = "comparing the rows of the workers that have joined with those of the table"
_ELECTING = "comparing the rows of the workers with each other before the first commit"
_UNCHECKED = "a worker has joined unchecked, because it could run no committed input again"
_REMEDY = (
    "Give the worker the same models, libraries and environment as the others, or list a column "
    "that may differ in write_delta(volatile_columns=...)"
)


@dataclass(eq=False)
class _Candidate:
    spec: WorkerSpec
    trials: TrialGroup
    # That of its latest trial, unless one of those inputs has changed since the trial started.
    sample: Sample | None = None
    next_trial_s: float = -math.inf
    loss_count: int = 0
    # The route of its latest trial, if that was lost.
    lost_route: Route | None = None
    # Those of its losses that no worker's departure explains.
    own_loss_count: int = 0
    difference_count: int = 0
    # Its latest difference, if no admitted worker could arbitrate.
    verdict: Verdict | None = None
    has_event: bool = False
    # The number of stages that had no admitted worker when its latest trial started.
    unserved_count: int = 0
    # The same for the trial of `verdict`.
    verdict_unserved_count: int = 0
    # When its sample first failed.
    failure_s: float = math.inf
    # Its next trial waits for rows of its own, and its latest has failed as in an outage.
    awaits_rows: bool = False
    may_be_outage: bool = False
    # Such rows have shown that its stages work.
    has_worked: bool = False


class CheckResult(NamedTuple):
    # The stages that were omitted, because the worker had no share of their calls.
    unchecked_indexes: frozenset[int] = frozenset()
    # The worker computes values for the table, but nothing could be compared.
    is_unchecked: bool = False
    # No rows can be compared yet, so it is admitted on probation.
    is_unmatched: bool = False


class WorkerChecks:
    """Call `advance` after each event.

    Args:
        finish_check: Called when the table no longer keeps a candidate from the run.
        exclude_worker: Called with a candidate that differs, its fault and the time.
        restart_worker: Called with a worker whose probation has failed, and the time.

    Attributes:
        fault: Set if all workers of a stage differ. The job must fail with this message.
        missing_voter_counts: By stage index, while the job borrows workers because its own differ:
            how many more must join it.
        differing_ids: The workers that have differed while the job waited for a replacement. They
            remain after a move to another job, until they pass or an input changes.
    """

    def __init__(
        self,
        job: Job,
        context: TrialContext,
        limits: CallLimits,
        replay: JobReplay,
        snapshot: RunSnapshot,
        outstanding: BitMap,
        *,
        finish_check: Callable[[str, CheckResult], None],
        exclude_worker: Callable[[WorkerSpec, str, float], None],
        restart_worker: Callable[[WorkerSpec, float], None],
    ) -> None:
        self.fault = ""
        # A skipped check has admitted a worker, or has put one on probation.
        self._has_unchecked_worker = self._has_skipped_check = False
        self.missing_voter_counts: dict[int, int] = {}
        self.differing_ids: set[str] = set()
        self.recent_outputs = RecentOutputs()
        self.probation = Probation(
            context,
            limits,
            job.electorate,
            job.history,
            self.recent_outputs,
            outstanding,
            max_row_count=CHECKED_ROW_COUNT,
            may_elect=self._may_elect,
        )
        self._restart_worker = restart_worker
        self._job = job
        self._context = context
        self._limits = limits
        self._replay = replay
        self._report_result = finish_check
        self._exclude_worker = exclude_worker
        self._membership = context.hosts.membership
        self._has_table_sample = snapshot.needs_replay or snapshot.needs_sample
        self._has_failed_table_sample = self._has_restarted_checks = False
        replay.restart_checks = self._restart_checks
        # The job has computed the table's sample itself, and no `JobReplay` will repeat it.
        self._is_resumed = snapshot.needs_sample and not snapshot.needs_replay
        self._recent_sample: Sample | None = None
        self._sample_expiry_s = -math.inf
        self._candidates: dict[str, _Candidate] = {}
        self._due_ids: set[str] = set()
        # The candidates that later ticks visit, before any has its next turn.
        self._unvisited_ids: list[str] = []
        # By the id of an excluded worker: its difference. It must match before it is admitted.
        self._excluding_verdicts: dict[str, Verdict] = {}
        # The workers that were excluded and have not passed since, also if their inputs changed.
        self._excluded_ids: set[str] = set()
        self._is_tick_due = False
        self._majority_start_s = math.inf
        self._borrow_deadline_s = -math.inf
        # By stage index: when the members that have had no share of the stage lose their votes.
        self._share_deadlines_s: dict[int, float] = {}

    @property
    def notice(self) -> str:
        """Set once a worker was admitted without a comparison, although the table has rows."""
        has_matched = self._replay.sample and self._replay.sample.has_matched
        is_unchecked = self._has_unchecked_worker or (self._has_skipped_check and not has_matched)
        return _UNCHECKED if is_unchecked else ""

    def add_worker(self, spec: WorkerSpec, *, is_candidate: bool) -> CheckResult | None:
        """Start a check, or return its result if nothing can be compared.

        `is_candidate` says that the worker reports an unfinished check of an earlier coordinator.
        """
        worker_id = spec.worker_id
        probation = self.probation
        has_outputs = self._has_table_sample or probation.is_electing or not probation.is_undecided
        indexes = self._list_user_indexes(spec)
        if not (is_candidate or (indexes and has_outputs)):
            return CheckResult(is_unmatched=bool(indexes))
        verdict = self._excluding_verdicts.pop(worker_id, None)
        self._candidates[worker_id] = _Candidate(spec, TrialGroup(self._context), verdict=verdict)
        self._due_ids.add(worker_id)
        return None

    def remove_worker(self, worker_id: str) -> None:
        if candidate := self._candidates.pop(worker_id, None):
            candidate.trials.cancel_comparisons()
        self._context.routes.unmatched_ids.discard(worker_id)
        self.probation.remove_worker(worker_id)

    def remove_inputs(self, positions: BitMap) -> None:
        """Compare no worker with the stored rows of inputs that have changed."""
        for candidate in self._candidates.values():
            if candidate.sample and any(key in positions for key in candidate.sample.positions):
                candidate.verdict, candidate.sample, candidate.next_trial_s = None, None, -math.inf
        for worker_id, verdict in list(self._excluding_verdicts.items()):
            if any(key in positions for key in verdict.positions):
                del self._excluding_verdicts[worker_id]
                self._job.exclusions.revoke_exclusion(worker_id)
        self.differing_ids.clear()
        self.recent_outputs.remove_inputs(positions)
        self.probation.remove_inputs(positions)
        self._sample_expiry_s = -math.inf
        if self._replay.sample:
            self._replay.sample.remove_inputs(positions)

    def waive_checks(self) -> None:
        """Pass all candidates, because the table accepts no further row."""
        self.missing_voter_counts = {}
        self._limits.voter_shares.pop(self._context.table_index, None)
        self._start_probation_checks()
        for candidate in list(self._candidates.values()):
            self._finish_check(candidate, CheckResult())

    def get_fault(self, worker_id: str) -> str | None:
        candidate = self._candidates.get(worker_id)
        return _describe_verdict(candidate.verdict) if candidate and candidate.verdict else None

    def describe_wait(self) -> tuple[str, bool] | None:
        """Return the status message if a stage has only candidates, and whether they differ."""
        candidates = self._list_awaited_candidates()
        if candidates and all(candidate.verdict for candidate in candidates):
            worker_id = candidates[0].spec.worker_id
            return f"waiting for another worker than {worker_id}: {self.get_fault(worker_id)}", True
        if self.probation.is_electing:
            return _ELECTING, False
        return (_CHECKING, False) if candidates else None

    def request_advance(self) -> None:
        """Let the next `advance` visit the candidates whose turn it is. Call it at each tick."""
        self._unvisited_ids = self._unvisited_ids or list(self._candidates)
        self._due_ids.update(self._unvisited_ids[-_MAX_VISIT_COUNT:])
        del self._unvisited_ids[-_MAX_VISIT_COUNT:]
        self._is_tick_due = True
        self.probation.request_advance()

    def advance(self) -> None:
        if is_tick := self._is_tick_due:
            self.probation.record_shares()
        self._advance_candidates()
        for worker_id in self.probation.list_overdue_workers() if is_tick else ():
            self._end_probation(worker_id)
        while self.probation.take_due():
            self._advance_probation()
            self._advance_candidates()
        self.fault = self.fault or self.probation.fault

    def count_missing_voters(self) -> dict[int, int]:
        """Return by stage index how many more workers must join, while the job borrows some."""
        return self.probation.missing_voter_counts | self.missing_voter_counts

    def _advance_candidates(self) -> None:
        if not (self._due_ids or self._is_tick_due):
            return
        unserved_count = len(self._context.routes.list_unserved_indexes())
        while self._due_ids:
            worker_ids, self._due_ids = sorted(self._due_ids), set()
            for worker_id in worker_ids:
                if candidate := self._candidates.get(worker_id):
                    self._advance_candidate(candidate, unserved_count)
        if self._is_tick_due:
            self._is_tick_due = False
            self._apply_majority()

    def _apply_majority(self) -> None:
        """Decide about the job if no admitted worker remains, and most of the cluster differs."""
        time_s, candidates = self._context.time_s, self._list_awaited_candidates()
        # A worker that was admitted since then may have shown that another one was the cause.
        unserved_count = len(self._context.routes.list_unserved_indexes()) if candidates else 0
        verdicts = [
            candidate.verdict
            for candidate in candidates
            if candidate.verdict and candidate.verdict_unserved_count <= unserved_count
        ]
        if self._update_missing_voters(candidates) or 2 * len(verdicts) <= len(candidates):
            self._majority_start_s = math.inf
            return
        self._majority_start_s = min(self._majority_start_s, time_s)
        elapsed_s = time_s - self._majority_start_s
        # Once a worker has matched, the pipeline is not the cause.
        if not (
            self._replay.has_verdict or (self._replay.sample and self._replay.sample.has_matched)
        ):
            if len(verdicts) == len(candidates) or elapsed_s >= _MINORITY_TIMEOUT_S:
                self._replay.reject_pipeline(verdicts[0])
        elif elapsed_s < RETURN_TIMEOUT_S:
            self.differing_ids.update(item.spec.worker_id for item in candidates if item.verdict)
        else:
            self.fault = (
                f"no worker has matched the table for {RETURN_TIMEOUT_S:g} s. On worker "
                f"{next(item.spec.worker_id for item in candidates if item.verdict)}, "
                f"{_describe_verdict(verdicts[0])}"
            )

    def _update_missing_voters(self, candidates: list[_Candidate]) -> bool:
        """Return whether too few of a stage's `candidates` differ to outvote unasked workers."""
        time_s, counts = self._context.time_s, self.missing_voter_counts
        if counts:
            has_verdict = any(candidate.verdict for candidate in self._candidates.values())
            is_held = has_verdict and time_s < self._borrow_deadline_s
            counts = self.missing_voter_counts = dict.fromkeys(counts if is_held else (), 0)
        if not any(candidate.verdict for candidate in candidates):
            return False
        lacks_majority = False
        for index in self._context.routes.list_unserved_indexes():
            stage = self._membership.stages[index]
            voters = [item for item in candidates if item.spec.can_run(stage)]
            vote_count = sum(candidate.verdict is not None for candidate in voters)
            if not vote_count:
                continue
            # Members without a share of `max_concurrency` get one in turn, from those that differ.
            deadline_s = self._share_deadlines_s.setdefault(index, time_s + VOTE_TIMEOUT_S)
            members = self._membership.workers_by_stage[index] if time_s < deadline_s else voters
            outside_voters = self._job.electorate.count_outside_voters(stage)
            voter_count = len(members) + outside_voters.total_count
            if voter_count > len(voters) and count_missing_votes(vote_count, voter_count):
                counts[index] = count_missing_votes(len(members), voter_count)
                lacks_majority, self._borrow_deadline_s = True, time_s + _BORROW_TIMEOUT_S
        return lacks_majority

    def _list_awaited_candidates(self) -> list[_Candidate]:
        """Return the candidates for the stages that have no admitted worker."""
        indexes = self._context.routes.list_unserved_indexes() if self._candidates else []
        workers = [self._membership.workers_by_stage[index] for index in indexes]
        candidates = self._candidates.items() if workers else ()
        return [item for key, item in candidates if any(key in ids for ids in workers)]

    def _list_user_indexes(self, spec: WorkerSpec) -> list[int]:
        """Return the worker's stages that compute values for the table."""
        stages = self._membership.stages
        return [i for i in self._context.routes.user_indexes if spec.can_run(stages[i])]

    def _may_elect(self) -> bool:
        sample = self._replay.sample
        has_matched = sample and sample.row_counts and sample.has_matched
        is_needed = not self._has_table_sample or self._has_failed_table_sample
        return is_needed and not (has_matched or self.recent_outputs.commit_count)

    def _advance_probation(self) -> None:
        probation = self.probation
        was_electing = probation.is_electing
        if result := probation.advance_election():
            self._start_probation_checks()
            is_unchecked = all(route == result.routes[0] for route in result.routes)
            if result.routes and is_unchecked:
                worker_ids = ", ".join(dict.fromkeys(result.routes[0].values()))
                text = f"the first rows of {worker_ids} are unchecked: no other worker matched them"
                self._job.history.record_event("replay", text)
            for route in result.routes:
                self._admit_route(route, is_unchecked=is_unchecked)
            for worker_id in [] if result.routes else list(probation.workers):
                self._has_unchecked_worker = True
                self._record_skipped_check(worker_id, "the workers could not repeat their inputs")
                self._finish_check(self._candidates[worker_id], CheckResult(is_unchecked=True))
        lone_ids = probation.resolve_reports()
        if was_electing and not probation.is_electing:
            self._due_ids.update(self._candidates)
        if not probation.is_undecided:
            self._start_probation_checks()
        for worker_id in lone_ids:
            candidate = self._candidates.get(worker_id) or self._add_candidate(worker_id)
            used_indexes = probation.workers[worker_id].stage_indexes
            indexes = frozenset(self._list_user_indexes(candidate.spec)) - used_indexes
            self._finish_check(candidate, CheckResult(indexes, is_unchecked=True))

    def _restart_checks(self) -> bool:
        """Check the workers that joined while the table's sample failed. Return whether any did."""
        if self._has_restarted_checks or not self._has_failed_table_sample:
            return False
        self._has_failed_table_sample, self._has_restarted_checks = False, True
        self._start_probation_checks()
        return True

    def _start_probation_checks(self) -> None:
        if len(self.probation.workers) > len(self._context.routes.unmatched_ids):
            for worker_id in sorted(self.probation.workers.keys() - self._candidates.keys()):
                self._add_candidate(worker_id)

    def _add_candidate(self, worker_id: str) -> _Candidate:
        """Check a worker on probation. It keeps its inputs meanwhile."""
        candidate = _Candidate(self.probation.workers[worker_id].spec, TrialGroup(self._context))
        self._candidates[worker_id] = candidate
        self._context.routes.unmatched_ids.add(worker_id)
        self._due_ids.add(worker_id)
        return candidate

    def _end_probation(self, worker_id: str) -> None:
        """Discard all that the worker has computed, and let it join again as a candidate."""
        self._restart_worker(self.probation.workers[worker_id].spec, self._context.time_s)

    def _advance_candidate(self, candidate: _Candidate, unserved_count: int) -> None:
        if candidate.trials.needs_trial and self._is_trial_due(candidate, unserved_count):
            candidate.unserved_count = unserved_count
            self._start_trial(candidate)
        if candidate.spec.worker_id in self._candidates and (verdict := candidate.trials.advance()):
            self._handle_verdict(candidate, verdict)

    def _is_trial_due(self, candidate: _Candidate, unserved_count: int) -> bool:
        if candidate.verdict and unserved_count < candidate.unserved_count:
            return True  # An admitted worker can now help or arbitrate.
        if candidate.awaits_rows and self._has_worked(candidate):
            candidate.awaits_rows, candidate.has_worked = False, True
            candidate.next_trial_s = -math.inf
        return self._context.time_s >= candidate.next_trial_s

    def _has_worked(self, candidate: _Candidate) -> bool:
        """If all inputs are held, no further report can come. Only an outage is then awaited."""
        probation, worker_id = self.probation, candidate.spec.worker_id
        return probation.has_reported_rows(worker_id, candidate.failure_s) or (
            not candidate.may_be_outage
            and probation.has_reported_rows(worker_id, -math.inf)
            and self._context.time_s >= candidate.failure_s + MIN_OUTAGE_TIMEOUT_S
            and self._membership.scan_workers((self, "held"), self.probation.holds_all_inputs)
        )

    def _start_trial(self, candidate: _Candidate) -> None:
        context, worker_id = self._context, candidate.spec.worker_id
        indexes = self._list_user_indexes(candidate.spec)
        if (sample := self._select_sample()) is None:
            return
        positions = [key for key in sample.positions if key in sample.row_counts]
        if indexes and not positions and self._must_match(candidate):
            return
        if not indexes:
            self._finish_check(candidate, CheckResult())
            return
        if not positions:
            self._finish_without_rows(candidate)
            return
        if any(self._limits.awaits_share(worker_id, index) for index in indexes):
            return
        if not any(self._limits.has_share(worker_id, index) for index in indexes):
            self._finish_check(candidate, CheckResult(frozenset(indexes)))
            return
        if route := candidate.lost_route:
            candidate.own_loss_count += context.routes.is_usable(route)
            candidate.lost_route = None
        # Workers also die during their checks by chance, so only its own losses exempt a candidate.
        max_loss_count = MAX_LOSS_COUNT * min(len(positions), MAX_FIRST_GROUP_COUNT)
        if candidate.own_loss_count >= max_loss_count:
            candidate.own_loss_count = 0
            self._sample_expiry_s = context.time_s
            self._skip_check(candidate, "the inputs were lost with their workers or files")
            return
        # A worker that returns from an exclusion meets other workers and inputs.
        exclusion_count = self._job.history.event_counts["worker_excluded"]
        variant = candidate.trials.start_count + exclusion_count
        route = context.routes.plan_route(worker_id, variant, may_use_candidates=True)
        if ballot := self.probation.ballots.pop(worker_id, None):
            route, ballot.request_advance = ballot.route, partial(self._mark_due, worker_id)
        if route:
            # An input that has changed must not be in the first group of each trial.
            turn_count = candidate.difference_count + exclusion_count
            offset = turn_count * MAX_FIRST_GROUP_COUNT % len(positions)
            positions = positions[offset:] + positions[:offset]
            positions = sample.order_positions(positions, prefers_new=True)
            has_failed = candidate.failure_s < math.inf
            first_count = sample.count_first_group(positions, CHECKED_ROW_COUNT)
            trial = Trial(
                context=context,
                route=route,
                sample=sample,
                positions=positions,
                first_count=len(positions) if has_failed else first_count,
                start_s=context.time_s,
                second_group_s=_SECOND_GROUP_S,
                max_row_count=CHECKED_ROW_COUNT,
                variant=variant,
                ballot=ballot,
                request_advance=partial(self._mark_due, worker_id),
            )
            candidate.sample = sample
            candidate.trials.add_trial(trial)

    def _must_match(self, candidate: _Candidate) -> bool:
        """After an exclusion, a worker awaits rows to compare while others can compute some."""
        was_excluded = candidate.spec.worker_id in self._excluded_ids
        return was_excluded and not self._context.routes.list_unserved_indexes()

    def _mark_due(self, worker_id: str) -> None:
        self._due_ids.add(worker_id)

    def _select_sample(self) -> Sample | None:
        """Return None while the table's sample is being read, or the workers elect one."""
        if not self.recent_outputs.commit_count:
            if self.probation.reference or self.probation.is_electing:
                return self.probation.reference
            return self._replay.sample if self._has_table_sample else Sample([], {})
        if self._context.time_s >= self._sample_expiry_s:
            self._recent_sample = self.recent_outputs.select_sample()
            age_s = _SAMPLE_AGE_S if self._recent_sample.positions else _EMPTY_SAMPLE_AGE_S
            self._sample_expiry_s = self._context.time_s + age_s
        return self._recent_sample

    def _handle_verdict(self, candidate: _Candidate, verdict: Verdict) -> None:
        time_s = self._context.time_s
        if verdict.kind == "equal":
            self._share_deadlines_s.clear()
            # It may have a new share.
            candidate.verdict, candidate.next_trial_s = None, -math.inf
            self._admit_route(verdict.route)
            return
        self._sample_expiry_s = time_s
        if verdict.kind == "lost" or candidate.sample is None:
            delay_s = min(_LOSS_DELAY_S * 2**candidate.loss_count, _MAX_LOSS_DELAY_S)
            candidate.next_trial_s = time_s + delay_s
            candidate.loss_count += delay_s < _MAX_LOSS_DELAY_S
            candidate.lost_route = verdict.route if verdict.kind == "lost" else None
        elif verdict.kind == "different":
            self._record_difference(candidate, verdict)
        else:
            self._handle_failure(candidate, candidate.sample, verdict.failure)

    def _handle_failure(
        self, candidate: _Candidate, sample: Sample, failure: Failure | None
    ) -> None:
        """Only a failure after the worker's own output exempts it. No outage explains that."""
        worker_id, time_s = candidate.spec.worker_id, self._context.time_s
        is_first = candidate.failure_s == math.inf
        candidate.failure_s = min(candidate.failure_s, time_s)
        is_refused = candidate.verdict or self._must_match(candidate)
        is_oversized = failure and failure.kind == "oversized"
        has_run = sample.files or sample.has_matched or self._is_resumed
        if has_run and not (is_refused or is_oversized or candidate.has_worked):
            candidate.awaits_rows = True
            candidate.may_be_outage = bool(failure and failure.may_be_outage)
            candidate.next_trial_s = time_s + MIN_OUTAGE_TIMEOUT_S
            if worker_id in self.probation.workers:
                outage_s = OUTAGE_TIMEOUT_S * candidate.may_be_outage
                self.probation.record_failed_check(worker_id, candidate.failure_s + outage_s)
            else:
                self._finish_check(candidate, CheckResult(is_unmatched=True))
        elif is_first:
            candidate.next_trial_s = time_s
            self._due_ids.add(worker_id)
        else:
            reason = failure and f"stage {failure.stage!r} raised {failure.format_error()}"
            self._skip_check(candidate, reason or "the inputs gave no rows")

    def _admit_route(self, route: Route, *, is_unchecked: bool = False) -> None:
        """Admit each candidate on `route` for which it has all stages with a share."""
        for member in filter(None, map(self._candidates.get, dict.fromkeys(route.values()))):
            worker_id = member.spec.worker_id
            indexes = [i for i in self._list_user_indexes(member.spec) if route[i] != worker_id]
            limits = self._limits
            if not any(
                limits.has_share(worker_id, i) or limits.awaits_share(worker_id, i) for i in indexes
            ):
                self._finish_check(member, CheckResult(frozenset(indexes), is_unchecked))

    def _record_difference(self, candidate: _Candidate, verdict: Verdict) -> None:
        worker_id, time_s = candidate.spec.worker_id, self._context.time_s
        members, is_candidate = self._membership.workers, self._context.routes.is_candidate
        other_ids = {
            key for key in verdict.route.values() if key not in members or is_candidate(key)
        }
        other_ids.discard(worker_id)
        if is_on_probation := worker_id in self.probation.workers:
            self.probation.record_difference(worker_id)
        if verdict.has_control and not other_ids:
            self._excluding_verdicts[worker_id] = verdict
            self._excluded_ids.add(worker_id)
            self._exclude_worker(candidate.spec, _describe_verdict(verdict), time_s)
            return
        if is_on_probation:
            self._end_probation(worker_id)
            return
        # Before the job's replay has ended, the cause is more likely the pipeline.
        if self._replay.has_verdict and not candidate.has_event:
            candidate.has_event = True
            helpers = f", together with {', '.join(sorted(other_ids))}" if other_ids else ""
            text = f"the worker gets no inputs{helpers}: {_describe_verdict(verdict)}"
            self._job.history.record_event("replay", text, worker_id=worker_id)
        candidate.verdict, candidate.verdict_unserved_count = verdict, candidate.unserved_count
        candidate.next_trial_s = time_s + _DIFFERENCE_DELAY_S * 2**candidate.difference_count
        candidate.difference_count += 1
        for index in self._list_user_indexes(candidate.spec):
            self._limits.avoid_worker(worker_id, index, time_s + RETURN_TIMEOUT_S)

    def _skip_check(self, candidate: _Candidate, reason: str) -> None:
        if candidate.verdict or self._must_match(candidate):
            candidate.next_trial_s = self._context.time_s + _DIFFERENCE_DELAY_S
            return
        self._record_skipped_check(candidate.spec.worker_id, reason)
        self._finish_without_rows(candidate)
        self._has_unchecked_worker |= not self.probation.is_undecided

    def _record_skipped_check(self, worker_id: str, reason: str) -> None:
        self._has_skipped_check = True
        text = f"the worker joined unchecked, because it could run no committed input: {reason}"
        self._job.history.record_event("replay", text, worker_id=worker_id)

    def _finish_check(self, candidate: _Candidate, result: CheckResult) -> None:
        worker_id = candidate.spec.worker_id
        producer = self.probation.workers.get(worker_id)
        if producer and not producer.stage_indexes.isdisjoint(result.unchecked_indexes):
            self._end_probation(worker_id)  # It has lost its share of a stage that it has run.
            return
        del self._candidates[worker_id]
        self._context.routes.unmatched_ids.discard(worker_id)
        self.differing_ids.discard(worker_id)
        self._excluded_ids.discard(worker_id)
        if producer and result.is_unmatched:
            return
        if producer:
            self.probation.record_match(producer.probation_id)
        self._report_result(worker_id, result)

    def _finish_without_rows(self, candidate: _Candidate) -> None:
        """Admit a candidate for which nothing could be compared: on probation, if that can help."""
        self._has_failed_table_sample = True
        has_stages = bool(self._list_user_indexes(candidate.spec))
        is_unmatched = has_stages and self.probation.is_undecided
        result = CheckResult(
            is_unchecked=has_stages and not is_unmatched, is_unmatched=is_unmatched
        )
        self._finish_check(candidate, result)


def _describe_verdict(verdict: Verdict) -> str:
    return redact_and_truncate(
        f"it computes other rows than the table holds: {verdict.differences[0]}. {_REMEDY}"
    )
