"""Runs the failed inputs of one stage again, in rounds that are separated by checks.

A check runs a few controls. If they pass, it confirms the failures that preceded it, and starts the
next round. While no control can reach the stage, a check is followed by a probe instead: one held
input, which its worker runs in a healthy executor. See journal/failure-policy.md.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.breaker import MAX_BACKOFF_S, CircuitBreaker, CircuitState
from headrace.coordinator.attribution.controls import ControlLeases
from headrace.coordinator.attribution.held_inputs import HeldInputs
from headrace.coordinator.attribution.probes import Probes
from headrace.coordinator.history import EventHistory
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.control import AttemptRole, ControlResult
from headrace.protocol.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S, FailedInput, Failure
from headrace.protocol.job import StageSpec

_CONTROL_COUNT = 3
# Failing is faster than working, so this many failures start a check at once. From as many held
# inputs on, an open circuit suspends workers.
URGENT_FAILURE_COUNT = 32
# Fewer failures wait for up to this share of the run's duration, so that they share a check.
_INTERVAL_SHARE = 0.05
_MAX_INTERVAL_S = 30.0
# One worker starts this many inputs of a round at once. The others are leased like new inputs.
_MAX_EXPEDITED_COUNT = 256
# If no input has been committed, they may all be too long for one window of a quota. Once the first
# duration has passed, a probe that runs alone repeats its calls as after an outage of the second.
_SHORT_OUTAGE_S, _PRESUMED_OUTAGE_S = 3.0, 35.0
_OUTAGE_STEP_S = 1.0
# The job stops if an input has failed this often, because controls keep failing after it.
_MAX_ATTEMPT_COUNT = 1000


@dataclass(kw_only=True)
class RoundContext:
    """What the rounds of all stages share."""

    leases: LeaseTable
    scheduler: Scheduler
    controls: ControlLeases
    history: EventHistory
    stage_names: list[str]
    earlier_errors: BitMap
    # `max_error_rate=1` asks for entries even if a stage has never succeeded.
    accepts_all_errors: bool
    start_s: float
    # The inputs of rounds that have neither failed again nor got an outcome.
    retried: BitMap = field(default_factory=BitMap)


class _UnconfirmedFailure(NamedTuple):
    # The index of the first check that started after it.
    check_index: int
    position: int
    failure: Failure
    time_s: float


class StageRounds:
    """`is_proven` says that committed outputs, of this job or an earlier one, passed the stage."""

    def __init__(self, context: RoundContext, spec: StageSpec, *, is_proven: bool) -> None:
        self.spec = spec
        self.inputs = HeldInputs()
        self.breaker = CircuitBreaker()
        # By error type: the latest `CircuitBreaker.outage_s` with it.
        self.outages_s: dict[str, float] = {}
        self.last_failure = Failure(stage=spec.name, error_type="", message="")
        self._context = context
        self._is_proven = is_proven
        # Whether any call of the stage has succeeded in this run.
        self._has_succeeded = False
        # The error types of all its failures, and whether any of them may have been an outage.
        self._error_types: set[str] = set()
        self._may_be_outage = False
        self._unconfirmed: deque[_UnconfirmedFailure] = deque()
        self._last_holder_id = ""
        self._suspended_ids: dict[str, None] = {}
        # The start times of the running checks, by worker id.
        self._check_times_s: dict[str, float] = {}
        self._check_count = 0
        self._last_check_s = -math.inf
        # Inputs that run again without a check.
        self._unchecked = BitMap()
        self._probes = Probes(context.leases, context.retried)
        self._are_controls_unreadable = False
        # Whether a control of the latest check passed this stage and failed in a later one.
        self._has_downstream_failure = False
        self._undecidable_input: FailedInput | None = None
        # False from when the probes are exhausted and entries are due, until an input is committed.
        self._needs_controls = True

    @property
    def has_undecided_inputs(self) -> bool:
        return bool(self._unconfirmed or self.inputs.waiting) or self._probes.is_running

    def record_failure(self, holder_id: str, report: FailedInput, time_s: float) -> None:
        position, failure, context = report.position, report.failure, self._context
        if self.inputs.record_failure(report, time_s).attempt_count > _MAX_ATTEMPT_COUNT:
            self._undecidable_input = report
        if position == self._probes.position and failure.is_executor_healthy:
            self._probes.position = None
            self._probes.failed_positions.append(position)
            if not self._probes.has_enough_failures:
                self.breaker.expedite_check()
        if (
            failure.kind == "invalid"
            or (not self._needs_controls and failure.error_type in self._error_types)
            or (not context.controls.outputs and position in context.earlier_errors)
        ):
            self._confirm_without_controls(position)
            return
        self.breaker.record_failure(failure, time_s)
        self.last_failure, self._last_holder_id = failure, holder_id
        self._has_succeeded |= failure.success_age_s is not None
        self._may_be_outage |= failure.may_be_outage
        self._error_types.add(failure.error_type)
        self._unconfirmed.append(_UnconfirmedFailure(self._check_count, position, failure, time_s))
        if self.breaker.state == "open":
            self._suspend_worker(holder_id)

    def record_passed_inputs(self, positions: BitMap | tuple[int], time_s: float) -> None:
        """Start a round if the probe is among `positions`, which have passed this stage."""
        if self._probes.position is not None and self._probes.position in positions:
            self._probes.position, self._has_succeeded = None, True
            self._set_state("half_open", time_s)
            self._unchecked |= self.inputs.waiting

    def record_outputs(self, positions: BitMap, time_s: float) -> None:
        """Note that inputs that passed the stage have been committed."""
        self.record_passed_inputs(positions, time_s)
        self._is_proven = self._has_succeeded = self._needs_controls = True
        self._probes.failed_positions.clear()
        self.breaker.record_progress()

    def remove_worker(self, worker_id: str) -> None:
        self._suspended_ids.pop(worker_id, None)
        self.breaker.remove_worker(worker_id)

    def issue_due_leases(self, time_s: float) -> None:
        if self._unchecked:
            positions, self._unchecked = self._unchecked & self.inputs.waiting, BitMap()
            if positions and (worker_id := self._select_worker(positions.min())):
                self._start_round(worker_id, positions)
        if (self._unconfirmed or self.inputs.waiting) and self._is_check_due(time_s):
            self._start_check(time_s)

    def handle_tick(self, time_s: float) -> None:
        """Close the circuit if no input is left that a check could be about."""
        self.inputs.release_deferred(time_s)
        if self.breaker.state != "closed" and not self.has_undecided_inputs:
            self._set_state("closed", time_s)

    def has_exhausted_probes(self) -> bool:
        """Return whether inputs that no control could be compared with have had every chance."""
        probes = self._probes
        if not (probes.failed_positions and probes.is_exhausted(self._list_undecided_positions())):
            return False
        if not self._may_be_outage:
            return True
        # A service that has worked is expected back, unless only deleted sources say that it has.
        has_worked = self._has_succeeded or (self._is_proven and not self._are_controls_unreadable)
        if has_worked and (
            self._context.controls.outputs or not probes.has_successful_calls(self.inputs)
        ):
            return False
        return self._last_check_s >= self.breaker.open_since_s + MIN_OUTAGE_TIMEOUT_S

    def find_fault(self, time_s: float, *, are_probes_exhausted: bool) -> str | None:
        """Return why the job must stop, if the stage has been down for too long."""
        name, failure, breaker = self.spec.name, self.last_failure, self.breaker
        if report := self._undecidable_input:
            return (
                f"input {report.input_id!r} has failed {_MAX_ATTEMPT_COUNT} times in stage "
                f"{name!r}, but so have valid inputs: {report.failure.format_error()}"
            )
        if time_s >= breaker.stalled_since_s + OUTAGE_TIMEOUT_S and not self._probes.is_running:
            is_recorded = self._context.accepts_all_errors and bool(self._probes.failed_positions)
            fault = (
                f"stage {name!r} has failed for every input for {OUTAGE_TIMEOUT_S:.0f} s: "
                f"{failure.format_error()}\nThe failed inputs have no error entry. Fix the cause "
                "and submit the job again to resume it."
            )
        elif are_probes_exhausted and self.has_undecided_inputs:
            has_worked = self._is_proven or (self._has_succeeded and self._context.controls.outputs)
            is_recorded = self._context.accepts_all_errors or bool(has_worked)
            fault = (
                f"stage {name!r} has not succeeded for any input: {failure.format_error()}\n"
                "The failed inputs have no error entry. If they are invalid, pass "
                "max_error_rate=1 to write_delta() to record them."
            )
        else:
            return None
        if not is_recorded:
            return fault
        self._needs_controls = False
        self._set_state("closed", time_s)
        positions = self._list_undecided_positions()
        self._unconfirmed.clear()
        self.inputs.waiting.clear()
        for position in filter(self.inputs.histories.__contains__, positions):
            self._confirm_without_controls(position)
        return None

    def _list_undecided_positions(self) -> BitMap:
        return self.inputs.waiting | BitMap(item.position for item in self._unconfirmed)

    def _confirm_without_controls(self, position: int) -> None:
        history = self.inputs.histories[position]
        failure = replace(history.report.failure, is_executor_healthy=True, row_key=0)
        if not self._needs_controls:  # The probes have already waited for an outage to end.
            failure = replace(failure, may_be_outage=False)
        self.inputs.confirm_failure(position, failure, history.failure_time_s)
        self._unchecked.add(position)

    def _is_check_due(self, time_s: float) -> bool:
        context, leases = self._context, self._context.leases
        # A worker may be stalled, so a check that takes long is joined by another.
        running_until_s = max(self._check_times_s.values(), default=-math.inf) + MAX_BACKOFF_S
        if time_s < max(self.breaker.next_check_s, running_until_s):
            return False
        if self.breaker.state == "open" or len(self._unconfirmed) >= URGENT_FAILURE_COUNT:
            return True
        if not context.controls.outputs:  # The first commit brings controls.
            return all(position in self.inputs.histories for position in leases.leased)
        interval_s = min(_INTERVAL_SHARE * (time_s - context.start_s), _MAX_INTERVAL_S)
        return not leases.available or time_s >= self._last_check_s + interval_s

    def _start_check(self, time_s: float) -> None:
        context, unconfirmed = self._context, self._unconfirmed
        position = unconfirmed[-1].position if unconfirmed else self.inputs.waiting.min()
        # Many failures may come from one broken worker, which only its own controls can show.
        is_urgent = self.breaker.state == "closed" and len(unconfirmed) >= URGENT_FAILURE_COUNT
        worker_id = self._select_worker(position, self._last_holder_id if is_urgent else None)
        if worker_id is None or worker_id in self._check_times_s:
            return
        finish_check = partial(self._finish_check, worker_id, self._check_count)
        self._check_count += 1
        self._last_check_s = self._check_times_s[worker_id] = time_s
        # One control shows that an outage has ended, and more would use up a quota.
        control_count = 1 if self.breaker.state == "open" else _CONTROL_COUNT
        if self._needs_controls and (positions := context.controls.select_controls(control_count)):
            context.controls.lease_controls(worker_id, positions, finish_check)
        else:
            finish_check({}, time_s)

    def _finish_check(
        self, worker_id: str, check_index: int, results: dict[int, ControlResult], time_s: float
    ) -> None:
        start_s, was_open = self._check_times_s.pop(worker_id), self.breaker.state == "open"
        if not self._context.scheduler.accepts_inputs(worker_id):
            return
        control_state = self._evaluate_controls(list(results.values()), time_s)
        state = control_state = control_state if self._needs_controls else "closed"
        # A control without output rows has still passed the stage if an executor says so.
        has_empty_controls = control_state is None and "empty" in results.values()
        while self._unconfirmed and self._unconfirmed[0].check_index <= check_index:
            _, position, failure, failure_time_s = self._unconfirmed.popleft()
            if (history := self.inputs.histories.get(position)) is None:
                continue
            if has_empty_controls and history.has_moved:  # Such controls are never refused.
                self.inputs.record_refusals({failure.error_type})
            if control_state in ("closed", "half_open") or (
                has_empty_controls and history.follows_success
            ):
                self.inputs.confirm_failure(position, failure, failure_time_s)
                state = control_state or "closed"
            else:
                self.inputs.waiting.add(position)
                if state is None and history.has_moved:  # The stage works for some calls.
                    state = "half_open"
        self._set_state(state or "open", time_s)
        if control_state == "open" and not was_open:
            self.breaker.extend_outage(time_s - start_s)
        elif control_state == "half_open":
            # The windows of a quota may be too short for any check to fail as a whole.
            error_type = self.last_failure.error_type
            outage_s = min(self.outages_s.get(error_type, 0.0), _PRESUMED_OUTAGE_S)
            self.outages_s[error_type] = outage_s + _OUTAGE_STEP_S
            self.breaker.record_progress()
        if self.breaker.state != "open":
            self._start_round(worker_id, self.inputs.waiting.copy())
        elif state is None:
            self._lease_inputs(worker_id, self._probes.select_probe(self.inputs), "probe")
            self._lease_inputs(worker_id, self._probes.select_sample(), "urgent")

    def _evaluate_controls(
        self, results: list[ControlResult], time_s: float
    ) -> CircuitState | None:
        """Return the state that `results` show, or None if no control reached the stage."""
        failures = [result for result in results if isinstance(result, Failure)]
        self._are_controls_unreadable = bool(failures)
        stage_names = self._context.stage_names
        later_names = stage_names[stage_names.index(self.spec.name) + 1 :]
        self._has_downstream_failure = any(failure.stage in later_names for failure in failures)
        # Any other failure, such as that of a deleted source, says nothing about the held inputs.
        failures = [
            failure
            for failure in failures
            if failure.stage == self.spec.name and failure.error_type in self._error_types
        ]
        has_passed = "done" in results
        if not (failures or has_passed):
            return None
        # An outage counts once, however long it lasts. One that recurs may be random refusals.
        if self.breaker.state != "open" or (failures and self.breaker.is_intermittent):
            self.inputs.record_refusals({failure.error_type for failure in failures})
        self._probes.failed_positions.clear()
        for failure in failures:
            self.last_failure = failure
            self.breaker.record_failure(failure, time_s, is_control=True)
            self.inputs.record_transient_error(failure.error_type)
        return "closed" if not failures else "half_open" if has_passed else "open"

    def _set_state(self, state: CircuitState, time_s: float) -> None:
        context, name, breaker = self._context, self.spec.name, self.breaker
        was_open = breaker.state == "open"
        if was_open and self._has_succeeded and self.last_failure.may_be_outage:
            is_alone = not context.controls.outputs and len(context.leases.leased) <= 1
            outage_s = time_s - breaker.open_since_s
            is_down = state == "open" and not self._probes.has_successful_calls(self.inputs)
            if is_down and is_alone and outage_s > _SHORT_OUTAGE_S:
                outage_s = max(outage_s, _PRESUMED_OUTAGE_S)
            self.outages_s[self.last_failure.error_type] = outage_s
        breaker.set_state(state, time_s)
        if state != "open":
            self._probes.failed_positions.clear()
            context.history.end_incident("circuit_open", stage=name)
            while self._suspended_ids:
                context.scheduler.resume_worker(self._suspended_ids.popitem()[0], "failures")
            return
        self._suspend_worker(self._last_holder_id)
        # The first check may only have met a faulty worker.
        if was_open and not self._has_downstream_failure:
            text = f"stage {name!r} fails for every input, and is probed: "
            context.history.report_incident(
                "circuit_open", text + self.last_failure.format_error(), stage=name
            )

    def _suspend_worker(self, worker_id: str) -> None:
        is_urgent = len(self.inputs.waiting) + len(self._unconfirmed) >= URGENT_FAILURE_COUNT
        if is_urgent and not self._context.scheduler.is_suspended(worker_id, "failures"):
            self._suspended_ids[worker_id] = None
            self._context.scheduler.suspend_worker(worker_id, "failures")

    def _select_worker(self, position: int, preferred_id: str | None = None) -> str | None:
        """Return the best worker to run the input at `position` again."""
        scheduler, history = self._context.scheduler, self.inputs.histories.get(position)
        failed_id = history.report.failure.worker_id if history else None
        holder_ids = self._context.leases.find_holders(BitMap([position]))
        worker_ids = scheduler.list_retry_candidates()
        if preferred_id and scheduler.accepts_inputs(preferred_id):
            worker_ids.append(preferred_id)
        return min(
            worker_ids,
            key=lambda worker_id: (
                worker_id in self._check_times_s,
                worker_id != preferred_id,
                worker_id in holder_ids,
                self.breaker.has_failed_controls(worker_id),
                worker_id == failed_id,
            ),
            default=None,
        )

    def _start_round(self, worker_id: str, positions: BitMap) -> None:
        isolated = BitMap()
        if self.spec.kind == "map_batches" or self.spec.is_async:
            isolated.update(filter(self._needs_isolation, positions))
        positions = positions - isolated
        self._lease_inputs(worker_id, isolated[:_MAX_EXPEDITED_COUNT], "isolated")
        self._lease_inputs(worker_id, positions[:_MAX_EXPEDITED_COUNT], "urgent")
        if len(positions) > _MAX_EXPEDITED_COUNT:
            remaining = self._context.leases.select_unleased(positions & self.inputs.waiting)
            # An executor tracks its row only for expedited inputs.
            histories = self.inputs.histories
            remaining = BitMap(
                [key for key in remaining if histories[key].report.failure.row_key is not None]
            )
            self.inputs.waiting -= remaining
            self._context.retried |= remaining
            self._context.leases.requeue_positions(remaining)

    def _needs_isolation(self, position: int) -> bool:
        """Return whether the input may fail, or have been failed by, others that run beside it."""
        history = self.inputs.histories[position]
        failure = history.report.failure
        if failure.is_executor_healthy or failure.error_type in self.outages_s:
            is_transient = failure.error_type in self.inputs.transient_counts
            return not (self.spec.is_async or (is_transient and failure.kind == "error"))
        # A short outage also fails many inputs at once, and does not repeat.
        return history.attempt_count > 1 or not (failure.may_be_outage or self.spec.is_async)

    def _lease_inputs(self, worker_id: str, positions: BitMap, role: AttemptRole) -> None:
        context, leases = self._context, self._context.leases
        self.inputs.waiting -= positions
        # An exclusive input has since been lost with workers, and belongs to the quarantine.
        if positions := positions - leases.exclusive - leases.get_positions(worker_id):
            context.retried |= positions
            context.scheduler.retry_inputs(worker_id, positions, role)
