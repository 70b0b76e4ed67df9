"""Runs the failed inputs of one stage again, in rounds that are separated by checks.

A check runs a few canaries. If they pass, it counts the failures that preceded it, and starts the
next round. While no canary can reach the stage, a round is only a probe: one held input, which its
worker runs in a healthy executor. See journal/failure-policy.md.
"""

import math
from collections import Counter, deque
from functools import partial
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.breaker import MAX_BACKOFF_S, CircuitBreaker, CircuitState
from headrace.coordinator.attribution.canaries import CanarySearch
from headrace.coordinator.attribution.coverage import Check, CheckCoverage
from headrace.coordinator.attribution.deadline import STUCK_ATTEMPT_COUNT
from headrace.coordinator.attribution.escalation import Escalation
from headrace.coordinator.attribution.evidence import StageEvidence
from headrace.coordinator.attribution.records import CountedFailure, FailureRecord, PolicyContext
from headrace.protocol.messages.control import AttemptOptions, CanaryResult
from headrace.protocol.messages.failure import (
    MIN_OUTAGE_TIMEOUT_S,
    OUTAGE_TIMEOUT_S,
    Failure,
)
from headrace.storage.failures import ObjectNotFoundError

_CANARY_COUNT = 3
_RECENT_SUCCESS_S = 5.0
# Failing is faster than working, so this many failures start a check at once. From as many held
# inputs on, an open circuit suspends workers.
URGENT_FAILURE_COUNT = 32
# Fewer failures wait for up to this share of the run's duration, so that they share a check.
_INTERVAL_SHARE, _MAX_INTERVAL_S = 0.05, 30.0
# Without canaries, a stage gets this many probes, and this many inputs from all of the manifest.
_PROBE_COUNT, _SAMPLE_COUNT = 3, 100
# Without canaries, a stage is down once all held inputs, or this many, fail with no success.
_REFUSED_COUNT = 8
# A share of `max_concurrency` moves on after the circuit has been open for this long.
_SHARE_MOVE_DELAY_S = 5.0
# Up to this many workers are exchanged with other jobs, once the circuit has been open this long.
_MAX_EXCHANGED_COUNT, _EXCHANGE_DELAY_S = 2, 60.0
RESUMPTION_ADVICE = (
    "The failed inputs have no error entry. Fix the cause and submit the job again to resume it."
)
_MISSING_ERROR_TYPES = {ObjectNotFoundError.__name__, FileNotFoundError.__name__}


class _CheckRoute(NamedTuple):
    """The worker on which a check runs the stage, and the one that holds its canaries."""

    worker_id: str
    holder_id: str
    options: AttemptOptions


class StageRounds:
    """The stage at `index`, for the tables of `table_mask`. The write stage has one per table."""

    def __init__(
        self, context: PolicyContext, escalation: Escalation, index: int, table_mask: int
    ) -> None:
        self.spec = context.stages[index]
        self.inputs = StageEvidence(context, index, table_mask)
        self.breaker = CircuitBreaker()
        # The error types that may have been an outage.
        self.outage_types: set[str] = set()
        self.last_failure = Failure(stage=self.spec.name, error_type="", message="")
        self._context = context
        self._index = index
        tree = context.hosts.membership.tree
        earlier = [context.stages[i] for i in tree.list_stages(table_mask) if i < index]
        later = [context.stages[i] for i in tree.list_descendants(index)]
        self._later_names = {stage.name for stage in later}
        self._escalation = escalation
        self._searches = {item.table_mask: CanarySearch(item) for item in context.canaries.tables}
        # Whether an input without output rows may have ended before the stage.
        self._may_be_skipped = any(s.kind in ("filter", "flat_map") for s in earlier)
        # Canaries end after the stage if they can, so that they wait for no model. An ordered stage
        # gets all rows of each attempt.
        needs_later = any(stage.is_ordered for stage in later)
        self._last_index = None if self._may_be_skipped or needs_later else index
        self._coverage = CheckCoverage(
            has_parts=any(stage.is_splittable for stage in (*earlier, self.spec))
        )
        # Whether the stage has worked in this run, and some input has been committed.
        self._is_proven = False
        # From when the probes are exhausted until a commit: the inputs that need no canary.
        self._exempt = BitMap()
        self._error_types: set[str] = set()
        # The index of the next check, and the position, failure and time, of each new failure.
        self._unchecked: deque[tuple[int, int, Failure, float]] = deque()
        # Whether an input has failed at another row than before since the latest check.
        self._has_moved = False
        self._last_holder_id = ""
        # The workers on which inputs have failed since their latest check.
        self._unchecked_ids: set[str] = set()
        self._suspended_ids: list[str] = []
        # The start times of the running checks by worker id, and of the latest finished one.
        self._check_times_s: dict[str, float] = {}
        self._last_check_s = -math.inf
        self._check_count = 0
        self._share_move_s = -math.inf
        # The workers on which the stage has failed since the latest exchange of workers.
        self._failed_ids: set[str] = set()
        self._exchanged_count = 0
        # The `ProgressDeadline.served_s` at which the circuit has opened.
        self._open_served_s = math.inf
        # How often a restart has renewed the open circuit's timeouts.
        self._renewal_count = 0
        # Inputs that run again without a check.
        self._immediate = BitMap()
        self._probe, self._sample = BitMap(), BitMap()
        # No sample of a watching job has been drawn from this position or a later one.
        self._unsampled_start = 0
        # The inputs that have failed in healthy executors since the latest successful call.
        self._refused, self._last_failure_s = BitMap(), -math.inf
        # The probes that have failed since the stage was last seen to work.
        self._failed_probes: list[int] = []
        # How long the probes go on, from the opening of the circuit.
        self._probe_timeout_s = math.inf

    @property
    def has_undecided_inputs(self) -> bool:
        return bool(self._unchecked or self.inputs.waiting) or self._is_probing

    @property
    def is_down(self) -> bool:
        """Whether the circuit has been open for `OUTAGE_TIMEOUT_S`, and would stay open."""
        if self._has_moved and not self.inputs.canaries.outputs:
            return False  # The next check makes it half-open.
        return self._context.deadline.served_s >= self._open_served_s + OUTAGE_TIMEOUT_S

    @property
    def check_start_s(self) -> float:
        """When the earliest running check has started."""
        return min(self._check_times_s.values(), default=math.inf)

    @property
    def has_exhausted_probes(self) -> bool:
        """Whether inputs that no canary could be compared with have had every chance."""
        leases = self._context.leases
        return (
            not self._needs_probe
            and self._last_check_s >= self.breaker.open_since_s + self._probe_timeout_s
            and not (self._has_moved or self._search.is_running)
            and not self._context.hosts.can_move_share(self._index)
            and not (leases.leased or leases.exclusive or self._select_sample())
        )

    @property
    def _needs_probe(self) -> bool:
        """Among several workers, one that is broken may have failed the valid inputs."""
        worker_count = len(self._context.hosts.membership.workers_by_stage[self._index])
        is_cheap = self.last_failure.kind == "error"
        input_count = _REFUSED_COUNT if worker_count > 1 and is_cheap else _PROBE_COUNT
        input_count = min(input_count, len(self.inputs.waiting) + len(self._unchecked))
        probes = self._failed_probes
        return len(probes) < _PROBE_COUNT or len(set(probes)) < input_count

    @property
    def _search(self) -> CanarySearch:
        return self._searches[self.inputs.canaries.table_mask]

    @property
    def _runs_canaries(self) -> bool:
        return not (self._exempt and self.inputs.held <= self._exempt)

    @property
    def _accepts_all_errors(self) -> bool:
        return not self.inputs.table_mask & ~self._context.tolerant_mask

    @property
    def _is_probing(self) -> bool:
        return self._probe.intersect(self._context.leases.leased)

    def compare_rows(self, record: FailureRecord, failure: Failure) -> None:
        """Take an input's next failure. Concurrent calls reach its invalid rows in any order."""
        previous = record.report.failure
        is_invalid = record.row_keys.count(failure.row_key) >= _PROBE_COUNT
        if previous.stage == failure.stage and (failure.may_be_temporary or not is_invalid):
            self._has_moved |= len({previous.row_key, failure.row_key} - {None}) > 1

    def record_failure(self, holder_id: str, record: FailureRecord, time_s: float) -> None:
        report, context = record.report, self._context
        position, failure = report.position, report.failure
        self.inputs.hold_input(report)
        is_retry = bool(context.select_retries(BitMap([position])))
        if is_retry and context.deadline.is_failing(position):
            self._exempt.add(position)
        if (
            failure.kind == "invalid"
            or (position in self._exempt and failure.error_type in self._error_types)
            or (is_retry and not self.inputs.canaries.outputs)
        ):
            self._count_without_check(record, time_s)
            return
        if self.inputs.is_due_to_quota(record, time_s):  # A canary would use up several windows.
            positions = context.leases.select_unleased(BitMap([position]))
            self.inputs.waiting |= positions
            self._immediate |= positions
            return
        if position in self._probe and failure.is_executor_healthy:
            self._probe.clear()
            self._failed_probes.append(position)
            if len(self._failed_probes) < _PROBE_COUNT:
                self.breaker.next_check_s = time_s
        self._record_evidence(failure, time_s)
        if self.breaker.success_time_s >= self._last_failure_s:
            self._refused.clear()
        elif failure.is_executor_healthy:
            self._refused.add(position)
        self._last_failure_s = time_s
        self._last_holder_id = holder_id
        self._unchecked_ids.add(failure.worker_id)
        self._error_types.add(failure.error_type)
        self._unchecked.append((self._check_count, position, failure, time_s))
        if self.breaker.state == "open":
            self._suspend_last_holder()

    def record_restart(self, time_s: float) -> None:
        """Take an attempt that a worker has given up, which may be due to a new outage.

        Without canaries, only the end of an attempt can close the circuit. So after a time without
        any failure, its timeouts start again.
        """
        breaker = self.breaker
        if (
            time_s >= max(breaker.open_since_s, self._last_failure_s) + MIN_OUTAGE_TIMEOUT_S
            and self._renewal_count < STUCK_ATTEMPT_COUNT
            and not self.inputs.canaries.outputs
        ):
            self._renewal_count += 1
            breaker.open_since_s, self._open_served_s = time_s, self._context.deadline.served_s
            self._failed_probes.clear()

    def record_outputs(self, positions: BitMap, time_s: float) -> None:
        """Note that the inputs at `positions`, which passed the stage, have been committed."""
        self._is_proven, self._exempt, self._failed_probes = True, BitMap(), []
        # Their calls may have been at any time of the run, and on any worker.
        self.breaker.record_success("", self._context.start_s)
        if self._context.is_watching and self._sample.intersect(positions):
            self.breaker.next_check_s = min(self.breaker.next_check_s, time_s)
        if self._probe.intersect(positions):
            self.breaker.record_success("", time_s)
            self.breaker.next_check_s = time_s
            if self.inputs.get_quota_timeout(time_s):  # A canary would use up several windows.
                self._set_state("closed", time_s)
                self._immediate |= self.inputs.waiting

    def discount_failures(self, record: FailureRecord, *, keeps_latest: bool) -> None:
        """Forget the failures of an input that has since got beyond its first missing unit."""
        position, is_unchecked = record.report.position, False
        self._failed_probes.clear()
        if keeps_latest:
            is_unchecked = any(item[1] == position for item in self._unchecked)
        self.inputs.discount_failures(record, kept_count=int(keeps_latest and not is_unchecked))

    def issue_due_leases(self, time_s: float) -> None:
        if self._immediate:
            positions, self._immediate = self._immediate & self.inputs.waiting, BitMap()
            self._start_round(positions, time_s)
        if (self._unchecked or self.inputs.waiting) and self._is_check_due(time_s):
            self._start_checks(time_s)

    def handle_tick(self, time_s: float) -> None:
        if self.breaker.state != "closed" and not self.has_undecided_inputs:
            self._set_state("closed", time_s)

    def list_scheduled_positions(self) -> BitMap:
        """Return the inputs for which a check, a round, a timer or an entry is due."""
        unchecked = BitMap([item[1] for item in self._unchecked])
        return unchecked | self.inputs.list_scheduled_positions()

    def find_fault(
        self, time_s: float, *, are_probes_exhausted: bool, may_stop: bool
    ) -> str | None:
        """Return why the job must stop. `may_stop` says that its deadline has passed for good."""
        context, name, error = self._context, self.spec.name, self.last_failure.format_error()
        is_long = time_s >= self.breaker.open_since_s + _EXCHANGE_DELAY_S
        if (is_long or (are_probes_exhausted and not self._is_proven)) and self._exchange_workers():
            return None
        is_overdue = may_stop and self.is_down
        # An input that has the entry of an earlier job loses nothing by getting it again.
        has_only_retries = self.inputs.held == context.select_retries(self.inputs.held)
        if has_only_retries and not context.retries_errors:
            is_overdue |= time_s >= self.breaker.open_since_s + MIN_OUTAGE_TIMEOUT_S
        if not (is_overdue or are_probes_exhausted):
            return None
        if not has_only_retries and not (self._accepts_all_errors and self._failed_probes):
            if context.is_watching:
                return None
            if is_overdue:
                return (
                    f"stage {name!r} has failed for every input for {OUTAGE_TIMEOUT_S:.0f} s: "
                    f"{error}\n{RESUMPTION_ADVICE}"
                )
            if not self._is_proven:
                return (
                    f"stage {name!r} has not succeeded for any input: {error}\nThe failed inputs "
                    "have no error entry. Fix the stage and submit the job again. Only if all "
                    "these inputs are invalid, pass max_error_rate=1 to write_delta() to record "
                    "them."
                )
            if len(self.inputs.held) >= URGENT_FAILURE_COUNT:
                return None  # So many failures in a row are more likely an outage.
        outstanding = context.leases.outstanding.copy()
        self._exempt = context.select_retries(outstanding) if has_only_retries else outstanding
        self._set_state("closed", time_s)
        self._resolve_failures(Check(self._check_count), is_stage_up=False)
        for position in self.inputs.waiting.copy():
            self._count_without_check(context.records[position], time_s)
        return None

    def _exchange_workers(self) -> bool:
        """Give up the stage's few workers, which may be broken, if another job has one for it."""
        context = self._context
        worker_ids = context.hosts.membership.workers_by_stage[self._index].keys()
        if not (
            0 < len(worker_ids) <= _MAX_EXCHANGED_COUNT - self._exchanged_count
            and worker_ids <= self._failed_ids
            and context.has_spare_worker(self.spec)
        ):
            return False
        fault = (
            f"stage {self.spec.name!r} has failed for every input, and is tried on another worker: "
            f"{self.last_failure.format_error()}"
        )
        context.worker_faults |= dict.fromkeys(worker_ids, fault)
        self._exchanged_count += len(worker_ids)
        self._failed_probes.clear()
        self._failed_ids.clear()
        return True

    def _record_evidence(self, failure: Failure, time_s: float) -> None:
        self.last_failure = failure
        self._failed_ids.add(failure.worker_id)
        self._record_success(failure, time_s)

    def _record_success(self, failure: Failure, time_s: float) -> None:
        if failure.success_age_s is not None:
            self.breaker.record_success(failure.worker_id, time_s - failure.success_age_s)

    def _count_without_check(self, record: FailureRecord, time_s: float) -> None:
        failure = record.report.failure
        record.is_retryable |= failure.may_be_temporary
        # Exhausted probes have already waited for an outage to end.
        may_be_outage = failure.may_be_outage and record.report.position not in self._exempt
        failure = replace(failure, row_key=0, exact_row_key=0, may_be_outage=may_be_outage)
        if failure.stage == self.spec.name:
            self.inputs.count_failure(record, CountedFailure(failure, time_s, time_s))
        self._immediate.add(record.report.position)

    def _is_check_due(self, time_s: float) -> bool:
        context, leases = self._context, self._context.leases
        # A worker may be stalled, so a check that takes long is joined by another.
        # Canaries may also be long, so the intervals double.
        running_until_s = -math.inf
        if start_times_s := self._check_times_s.values():
            latest_s = max(start_times_s)
            running_until_s = latest_s + max(MAX_BACKOFF_S, latest_s - min(start_times_s))
        running_until_s += self.inputs.get_quota_timeout(time_s)
        if time_s < max(self.breaker.next_check_s, running_until_s):
            return False
        if self.breaker.state == "open" or len(self._unchecked) >= URGENT_FAILURE_COUNT:
            return True
        if self.inputs.is_throttled and self.inputs.last_round.intersect(leases.leased):
            return time_s >= self._last_check_s + MAX_BACKOFF_S  # Canaries would take its quota.
        if not self.inputs.canaries.outputs:  # The first commit brings canaries.
            return leases.leased <= context.held
        interval_s = min(_INTERVAL_SHARE * (time_s - context.start_s), _MAX_INTERVAL_S)
        return not leases.available or time_s >= self._last_check_s + interval_s

    def _start_checks(self, time_s: float) -> None:
        """Check the worker of the latest failure, or another while the circuit is open."""
        context, breaker, failure = self._context, self.breaker, self.last_failure
        is_open, age_s = breaker.state == "open", failure.success_age_s
        is_loading = (
            failure.kind == "crash"
            and self.spec.resources
            and age_s is not None
            and age_s < _RECENT_SUCCESS_S
        )
        worker_ids, holder_ids = [failure.worker_id], context.scheduler.list_retry_candidates()
        if is_open or is_loading or not self._may_check_host(failure.worker_id):
            worker_ids = [*holder_ids, *context.hosts.membership.workers_by_stage[self._index]]
            worker_ids.sort(
                key=lambda k: (breaker.get_failed_check_time(k), k == failure.worker_id)
            )
        holder_ids = [key for key in holder_ids if key not in self._check_times_s]
        if not (main_id := next(chain(filter(self._may_check_host, worker_ids), holder_ids), "")):
            return
        # Several workers may be faulty, and one success elsewhere is evidence against them all.
        other_ids = breaker.failed_checks.keys() | (self._unchecked_ids if is_open else set())
        self._start_check(main_id, time_s)
        for worker_id in sorted(other_ids - {main_id}) if self.inputs.canaries.outputs else ():
            # Without a success since its last failed check, another would only use up a quota.
            is_due = breaker.get_failed_check_time(worker_id) < breaker.success_time_s
            if is_due and self._may_check_host(worker_id):
                self._start_check(worker_id, time_s)

    def _may_check_host(self, worker_id: str) -> bool:
        """Return whether canaries can be routed to the stage on this worker now."""
        hosts = self._context.hosts
        return (
            worker_id not in self._check_times_s
            and hosts.can_host(worker_id, self._index)
            and bool(hosts.plan_route({}, worker_id)[0])
        )

    def _start_check(self, worker_id: str, time_s: float) -> None:
        """Run canaries on a worker, by the route on which a failed input has reached it."""
        context, holder_id, options = self._context, worker_id, AttemptOptions()
        if self._may_check_host(worker_id):
            has_route = worker_id == self.last_failure.worker_id != self._last_holder_id
            if has_route and self._index and context.scheduler.accepts_inputs(self._last_holder_id):
                holder_id = self._last_holder_id
                options = context.hosts.build_options({self._index: worker_id})
            else:
                (holder_id, *_), options = context.hosts.plan_route({}, worker_id)
        timeout_s = self.inputs.get_quota_timeout(time_s)
        options = replace(options, retry_timeout_s=timeout_s, last_stage_index=self._last_index)
        self._unchecked_ids.discard(worker_id)
        self._check_times_s[worker_id] = time_s
        # One canary shows that an outage has ended, and more would use up a quota.
        count = 1 if self.breaker.state == "open" or timeout_s else _CANARY_COUNT
        route, table = _CheckRoute(worker_id, holder_id, options), self.inputs.canaries
        check = Check(self._check_count, table.table_mask)
        self._check_count += 1
        if self._runs_canaries and (positions := self._search.select_canaries(count)):
            check = self._coverage.plan_check(check.index, table, positions, self._may_sample)
            self._lease_canaries(route, check)
        else:
            self._finish_check(route, check, {}, time_s)

    def _may_sample(self) -> bool:
        """A refusal of any canary may have come from a call that only some units make."""
        if self.breaker.state != "closed" or self.inputs.is_throttled:
            return False
        return not any(self._needs_whole_check(*item[1:]) for item in self._unchecked)

    def _needs_whole_check(self, position: int, failure: Failure, time_s: float) -> bool:
        """Return whether the failure could give an entry, and an outage that samples miss cause it.

        That is so if the stage uses a service, or has raised only after the first part of the
        input. All units of a built-in decoder make the same calls.
        """
        context = self._context
        may_use_service = failure.may_be_outage and not failure.is_cpu_bound
        is_late_error = failure.kind == "error" and position in context.advanced
        return (
            (may_use_service or is_late_error)
            and not self.spec.is_deterministic
            and position in context.records
            and self._may_count(context.records[position], failure)
            and self.inputs.may_decide(context.records[position], failure, time_s)
        )

    def _lease_canaries(self, route: _CheckRoute, check: Check) -> None:
        self._context.canaries.lease_canaries(
            route.holder_id,
            check.positions,
            check.table_mask,
            partial(self._handle_results, route, check),
            options=replace(route.options, unit_shares=self._coverage.select_units(check)),
        )

    def _is_usable(self, route: _CheckRoute) -> bool:
        context = self._context
        has_host = route.worker_id in context.hosts.membership.workers
        return has_host and context.scheduler.accepts_inputs(route.holder_id)

    def _handle_results(
        self, route: _CheckRoute, check: Check, results: dict[int, CanaryResult], time_s: float
    ) -> None:
        """Run the next slice of the canaries, or finish the check unless its sample is useless."""
        is_usable, is_refused = self._is_usable(route), any(map(self._is_refusal, results.values()))
        if is_usable and not is_refused and check.advance_slice(results):
            self._lease_canaries(route, check)
            return
        results = check.merge_results(results)
        has_reached = is_refused or any(map(self._has_passed, results.values()))
        if not is_usable or (not has_reached and "lost" in results.values()):
            self._coverage.record_loss(check)
        else:
            self._coverage.record_result(check, has_reached=has_reached)
            if check.is_sampled and not has_reached:
                del self._check_times_s[route.worker_id]
                return
        self._finish_check(route, check, results, time_s)

    def _finish_check(
        self, route: _CheckRoute, check: Check, results: dict[int, CanaryResult], time_s: float
    ) -> None:
        search, (worker_id, holder_id, _) = self._searches[check.table_mask], route
        context, breaker, start_s = self._context, self.breaker, self._check_times_s.pop(worker_id)
        if not self._is_usable(route):
            return
        for position, result in results.items():
            if result != "lost":
                has_reached = self._has_passed(result) or self._is_refusal(result)
                search.record_result(position, has_reached=has_reached)
        evidence = list(results.values())
        if context.is_watching:
            evidence = self._revise_results(results, time_s)
        canary_state = self._evaluate_canaries(worker_id, evidence, time_s)
        if canary_state is None and self._has_moved and self.last_failure.may_be_outage:
            # A row that has both passed and failed shows random refusals, as a canary would.
            self.inputs.record_refusals({self.last_failure.error_type})
        has_succeeded = breaker.success_time_s > -math.inf
        has_new_success = has_succeeded and breaker.success_time_s >= self._last_check_s
        self._is_proven |= has_succeeded and bool(self.inputs.canaries.outputs)
        # If no canary shows the state of the stage, the calls of other rows do.
        state = canary_state or ("closed" if has_new_success and self._is_proven else None)
        self._resolve_failures(check, is_stage_up=state in ("closed", "half_open"))
        self.inputs.resize_rounds(is_stage_up=state != "open")
        is_refusing = len(self._refused) >= min(len(self.inputs.held), _REFUSED_COUNT)
        if state == "open" or (state is None and is_refusing):
            # A timeout, or a check that finishes after a later one, may be from the last outage.
            may_be_quota = self.last_failure.kind != "timeout" and start_s >= self._last_check_s
            self.inputs.record_outage(breaker.success_time_s, time_s, may_be_quota=may_be_quota)
        if state is None and (self._has_moved or not self._runs_canaries):
            state = "half_open"
        self._has_moved, self._last_check_s = False, start_s
        self._set_state(state or "open", time_s)
        self._move_share_if_due(time_s)
        if self.last_failure.may_be_temporary:
            self.outage_types.add(self.last_failure.error_type)
        if state is None:
            # A service that has worked is expected back.
            is_expected = self.inputs.outage_start_s > -math.inf or has_succeeded > has_new_success
            timeout_s = math.inf if is_expected else MIN_OUTAGE_TIMEOUT_S
            self._probe_timeout_s = timeout_s if self.outage_types else 0.0
            self._start_probe(holder_id, time_s)
        elif state != "open":
            self._start_round(self.inputs.select_round(), time_s, "" if canary_state else holder_id)
        elif context.is_watching:  # The objects of the canaries may have been deleted.
            self._lease_sample(holder_id)

    def _revise_results(
        self, results: dict[int, CanaryResult], time_s: float
    ) -> list[CanaryResult]:
        """Return the evidence of a watching job's check, whose canaries' objects may be deleted.

        A refusal does not show an outage if the worker has processed an input since the last check.
        """
        revised: list[CanaryResult] = []
        for position, result in results.items():
            self.inputs.canaries.prefers_newest |= isinstance(result, Failure)
            if not (isinstance(result, Failure) and self._is_refusal(result)):
                revised.append(result)
                continue
            self._record_success(result, time_s)
            age_s = math.inf if result.success_age_s is None else result.success_age_s
            has_succeeded = time_s - age_s > self._last_check_s
            is_missing = result.error_type in _MISSING_ERROR_TYPES
            if is_missing and result.kind == "invalid":  # The store has other objects.
                revised.append("done")
            elif not has_succeeded or not (is_missing or self.breaker.state != "closed"):
                revised.append(result)
                continue
            elif not is_missing:  # It may also be that only some calls succeed.
                revised += [result, "done"]
            if len(self.inputs.canaries.outputs) > 1:
                self.inputs.canaries.remove_inputs(BitMap([position]))
        return revised

    def _move_share_if_due(self, time_s: float) -> None:
        """Under `max_concurrency`, a stage that seems down may only be broken on its one worker."""
        hosts, worker_id = self._context.hosts, self.last_failure.worker_id
        start_s = max(self.breaker.open_since_s, self._share_move_s)
        is_due = time_s >= start_s + _SHARE_MOVE_DELAY_S and hosts.can_move_share(self._index)
        if is_due and hosts.has_share(worker_id, self._index):
            hosts.move_share(worker_id, self._index, time_s)
            self._share_move_s = time_s
            self._failed_probes.clear()

    def _evaluate_canaries(
        self, worker_id: str, results: list[CanaryResult], time_s: float
    ) -> CircuitState | None:
        """Return the state that `results` show, or None if no canary reached the stage."""
        has_passed = any(map(self._has_passed, results))
        refusals = {
            failure.worker_id: failure
            for failure in results
            if isinstance(failure, Failure) and self._is_refusal(failure)
        }
        if not (refusals or has_passed):
            if "lost" not in results:  # No canary may ever reach the stage again.
                self.breaker.failed_checks.pop(worker_id, None)
            return None
        error_types = {failure.error_type for failure in refusals.values()}
        # An outage counts once, however long it lasts.
        if self._context.is_watching:
            error_types -= _MISSING_ERROR_TYPES
        if self.breaker.state != "open" or error_types - self.inputs.transient_counts.keys():
            self.inputs.record_refusals(error_types)
        self._failed_probes.clear()
        for failure in refusals.values():
            self._record_evidence(failure, time_s)
            if not has_passed and self.breaker.record_failed_check(failure.worker_id, time_s):
                self._context.worker_faults[failure.worker_id] = (
                    f"inputs failed in stage {failure.stage!r} and succeeded on other workers: "
                    f"{failure.format_error()}"
                )
        if has_passed:
            self.breaker.record_passed_check(worker_id, time_s)
        return "closed" if not refusals else "half_open" if has_passed else "open"

    def _has_passed(self, result: CanaryResult) -> bool:
        if isinstance(result, Failure):
            return result.stage in self._later_names
        return result == "done" or (result == "empty" and not self._may_be_skipped)

    def _is_refusal(self, result: CanaryResult) -> bool:
        """Any other failure, such as that of a deleted source, says nothing about held inputs."""
        return (
            isinstance(result, Failure)
            and result.stage == self.spec.name
            and result.error_type in self._error_types
        )

    def _may_count(self, record: FailureRecord, failure: Failure) -> bool:
        """Return whether the row is known, and neither its executor nor its worker is suspect."""
        call_s = self.spec.timeout_s if failure.kind == "timeout" else 0.0
        counted = record.list_counted(failure.stage)
        previous_s = counted[-1].end_s - call_s if counted else -math.inf
        return (
            failure.is_executor_healthy
            and (failure.row_key is not None or failure.kind == "timeout")
            and self.breaker.success_times_s[failure.worker_id] >= previous_s
            and failure.worker_id not in self.breaker.failed_checks
        )

    def _resolve_failures(self, check: Check, *, is_stage_up: bool) -> None:
        """Count the failures before a check that no executor, worker or outage can have caused."""
        inputs, remaining = self.inputs, []
        while self._unchecked and self._unchecked[0][0] <= check.index:
            _, position, failure, time_s = item = self._unchecked.popleft()
            if (record := self._context.records.get(position)) is None:
                continue
            if check.is_sampled and is_stage_up and self._needs_whole_check(*item[1:]):
                remaining.append(item)
                continue
            call_s = self.spec.timeout_s if failure.kind == "timeout" else 0.0
            counted = record.list_counted(failure.stage)
            if (
                is_stage_up
                and self._may_count(record, failure)
                and not record.split_running_rows(failure)
            ):
                is_first_hang = call_s and not counted
                start_s = min(time_s - call_s, record.hang_start_s if is_first_hang else time_s)
                inputs.count_failure(record, CountedFailure(failure, start_s, time_s))
            else:
                if call_s and is_stage_up and not failure.is_executor_healthy:
                    record.hang_start_s = time_s - call_s
                inputs.waiting.add(position)
        self._unchecked.extendleft(reversed(remaining))

    def _set_state(self, state: CircuitState, time_s: float) -> None:
        context, name, previous_state = self._context, self.spec.name, self.breaker.state
        self.breaker.set_state(state, time_s)
        if state != "open":
            self._open_served_s = math.inf
            self._failed_probes.clear()
            context.history.end_incident("circuit_open", stage=name)
            while self._suspended_ids:
                context.scheduler.resume_worker(self._suspended_ids.pop(), "failures")
            return
        self._open_served_s = min(self._open_served_s, context.deadline.served_s)
        context.deadline.start_timer()
        self._suspend_last_holder()
        age_s = time_s - self.breaker.open_since_s
        # Before the first commit, a few invalid inputs open the circuit for lack of canaries.
        is_working = (
            not self.inputs.canaries.outputs
            and time_s < self.breaker.success_time_s + _RECENT_SUCCESS_S
        )
        # The first check may only have met a faulty worker.
        if previous_state == "open" and not is_working:
            text = f"stage {name!r} fails for every input, and is probed: "
            context.history.report_incident(
                "circuit_open", text + self.last_failure.format_error(), stage=name, age_s=age_s
            )

    def _suspend_last_holder(self) -> None:
        scheduler, worker_id = self._context.scheduler, self._last_holder_id
        is_urgent = len(self.inputs.waiting) + len(self._unchecked) >= URGENT_FAILURE_COUNT
        if is_urgent and not scheduler.is_suspended(worker_id, "failures"):
            self._suspended_ids.append(worker_id)
            scheduler.suspend_worker(worker_id, "failures")

    def _select_worker(self, position: int) -> str | None:
        """Return a worker on which the stage works, and on which the input has failed least."""
        holder_ids = self._context.leases.find_holders(BitMap([position]))
        return min(
            self._context.scheduler.list_retry_candidates(),
            key=lambda worker_id: (
                worker_id in self._check_times_s,
                worker_id in holder_ids,
                self.breaker.get_failed_check_time(worker_id),
                self._context.records[position].failed_ids.count(worker_id),
            ),
            default=None,
        )

    def _select_sample(self) -> BitMap:
        """Return the inputs of the sample that have yet to be leased."""
        leases = self._context.leases
        # Leasing the last inputs of a growing manifest starts another scan, so they never run out.
        # The fault of an unproven stage awaits a `SourceSample` of the other objects instead.
        is_bounded = leases.is_open and not (self._is_proven or self._context.is_watching)
        if leases.available_count <= (0 if is_bounded else _SAMPLE_COUNT):
            return leases.available.copy()
        self._sample = self._sample or leases.select_sample(_SAMPLE_COUNT)
        return self._sample & leases.available

    def _start_probe(self, worker_id: str, time_s: float) -> None:
        waiting, records = self.inputs.waiting, self._context.records
        if waiting and not self._is_probing:
            if self._probe:  # It was lost, or has passed this stage.
                self._failed_probes.clear()
            counts = Counter(self._failed_probes)
            position = min(waiting, key=lambda key: (counts[key], -records[key].unhealthy_count))
            self._probe, holder_id = BitMap([position]), worker_id
            if worker_id in records[position].failed_ids:
                holder_id = self._select_worker(position) or worker_id
            self._escalation.retry_inputs(self.inputs, self._probe, holder_id, "probe", time_s)
        self._lease_sample(worker_id)

    def _lease_sample(self, worker_id: str) -> None:
        """A watching job waits for a success, so it goes on to other inputs, the newest first."""
        context, available = self._context, self._context.leases.available
        is_renewed = context.is_watching and not self._accepts_all_errors
        is_running = (self._sample - context.held).intersect(context.leases.leased)
        if is_renewed and available and not is_running:
            appended = available[available.range_cardinality(0, self._unsampled_start) :]
            self._sample = context.leases.select_sample(_SAMPLE_COUNT) | appended[-_SAMPLE_COUNT:]
            self._unsampled_start = max(self._unsampled_start, available.max() + 1)
        if sample := self._select_sample():
            context.scheduler.retry_inputs(worker_id, sample, "urgent")

    def _start_round(self, positions: BitMap, time_s: float, worker_id: str | None = None) -> None:
        if positions and (worker_id := worker_id or self._select_worker(positions.min())):
            self._escalation.start_round(
                self.inputs, positions, worker_id, self._select_worker, time_s
            )
