"""The circuit breaker of one stage: weighs the results of trials. It does not schedule them.

A trial runs suspects, which are inputs that have failed, among controls, which are inputs that have
succeeded. A suspect's failure is evidence only if its executor was healthy and succeeded during the
trial. How much it weighs depends on how often valid inputs fail in the same way.
See journal/failure-attribution.md.
"""

import math
from collections import OrderedDict
from dataclasses import dataclass, field

from pyroaring import BitMap

from headrace.protocol.control import ReportTrial
from headrace.protocol.failure import (
    INITIAL_OUTAGE_TIMEOUT_S,
    OUTAGE_TIMEOUT_S,
    FailedInput,
    Failure,
    is_service_error,
)

# Exceptions that a program raises about its arguments or itself, and rarely about a service.
_PROGRAM_ERROR_TYPES = frozenset(
    [
        "AssertionError",
        "AttributeError",
        "ConfigurationError",
        "FileNotFoundError",
        "ImportError",
        "IndexError",
        "KeyError",
        "ModuleNotFoundError",
        "NameError",
        "StageOutputError",
        "TypeError",
        "ValueError",
        "ZeroDivisionError",
    ]
)
# A crash or a timeout is expensive to repeat, and each had a new executor. `fetch` raises a
# `StorageError` only after retries beside a control of its own.
_CONCLUSIVE_ERROR_TYPES = frozenset(["ExecutorCrashed", "StorageError", "TimeoutError"])
# The expected number of valid inputs per job and stage that get an error entry by chance.
FALSE_ENTRY_COUNT = 1e-6
# After this many successes and no transient failure, one trial proves a program error, not two.
_SINGLE_TRIAL_SUCCESS_COUNT = 100
# The stage counts as unreliable for this long after a valid input has failed in it.
UNRELIABLE_S = 60.0
# An input that samples at random fails at a different row each time, and must get its entry too.
MAX_MOVED_FAILURE_COUNT = 200
# The failure rate of valid inputs is estimated from about this many of their latest trial runs.
_RATE_WINDOW_COUNT = 200
# While the stage is down, probes are spaced by this share of the outage so far, within the bounds.
_BACKOFF_SHARE = 0.25
_MIN_BACKOFF_S = 0.1
MAX_BACKOFF_S = 10.0
_SHORT_BACKOFF_S = 1.0
# Without controls, each probe replaces at most one broken executor.
_MIN_INITIAL_PROBE_COUNT = 16
# Concurrency falls by the share of controls that are refused, and doubles again in this time.
_RECOVERY_S = 5.0
_MIN_CONCURRENCY_FRACTION = 1e-3


@dataclass(slots=True)
class Suspect:
    report: FailedInput
    first_failure_s: float
    failure_count: int = 1
    # Failures in trials that were evidence, and their weight. At 1, the input is due an entry.
    counted_failure_count: int = 0
    evidence: float = 0.0
    # The error type and message of a failure in an executor that was known to be healthy.
    confirmed_error: tuple[str, str] | None = None
    worker_ids: tuple[str, ...] = ()
    was_deferred: bool = False
    # Its last failure was at another row than the one before.
    has_moved: bool = False


@dataclass(slots=True)
class Trial:
    worker_id: str
    # None until the suspect of an overlapping trial has failed.
    stage_index: int | None
    start_s: float
    failures: dict[int, Failure] = field(default_factory=dict)
    positions: BitMap = field(default_factory=BitMap)
    # How many of `positions` have never failed.
    sample_count: int = 0


class CircuitBreaker:
    """`waiting` holds the positions of the suspects that need a trial, oldest first."""

    def __init__(self, *, has_succeeded: bool) -> None:
        self.suspects: dict[int, Suspect] = {}
        self.waiting: dict[int, None] = {}
        # Suspects with enough evidence whose last trial waits, by the time of their previous one.
        self.deferred: OrderedDict[int, float] = OrderedDict()
        self.has_succeeded = has_succeeded
        self.success_count = 0
        # The start of an unbroken series of trials that have decided nothing.
        self.down_since_s = math.inf
        self.next_probe_s = -math.inf
        self.last_failure: Failure | None = None
        self._has_only_program_errors = True
        self.concurrency_fraction = 1.0
        self._unreliable_until_s = -math.inf
        self._transient_count = self._probe_count = 0
        self._valid_failure_count = self._valid_run_count = 0.0

    @property
    def is_open(self) -> bool:
        return self.down_since_s < math.inf

    @property
    def has_valid_failures(self) -> bool:
        """Whether valid inputs have lately failed in trials, in executors that were healthy."""
        return self._valid_failure_count > 0.5

    def has_exhausted_probes(self, time_s: float) -> bool:
        """Return whether a stage that has never succeeded is not going to by being tried again."""
        is_overdue = time_s >= self.down_since_s + INITIAL_OUTAGE_TIMEOUT_S
        is_exhausted = is_overdue and self._probe_count >= _MIN_INITIAL_PROBE_COUNT
        return self.is_open and (self._has_only_program_errors or is_exhausted)

    def is_reliable(self, time_s: float) -> bool:
        return time_s >= self._unreliable_until_s

    def record_failure(self, report: FailedInput, time_s: float) -> Suspect:
        failure = self.last_failure = report.failure
        self._has_only_program_errors &= failure.error_type in _PROGRAM_ERROR_TYPES
        if suspect := self.suspects.get(report.position):
            suspect.has_moved = (
                failure.yield_count != suspect.report.failure.yield_count
                and suspect.failure_count < MAX_MOVED_FAILURE_COUNT
                and time_s < suspect.first_failure_s + OUTAGE_TIMEOUT_S
            )
            if suspect.has_moved:  # A long input meets random faults that short controls miss.
                suspect.evidence = 0.0
                # A count of 0 may only mean that the stages were not fused this time.
                if failure.yield_count and suspect.report.failure.yield_count:
                    self._unreliable_until_s = time_s + UNRELIABLE_S
            suspect.report = report
            suspect.failure_count += 1
        else:
            suspect = self.suspects[report.position] = Suspect(report, time_s)
        if failure.follows_success:
            self.has_succeeded = self.has_succeeded or _is_service_failure(failure)
            suspect.confirmed_error = (failure.error_type, failure.message)
        if failure.worker_id not in suspect.worker_ids:
            suspect.worker_ids += (failure.worker_id,)
        return suspect

    def record_refutation(self, suspect: Suspect, time_s: float) -> None:
        """Note that `suspect` has succeeded, so that its failures were transient."""
        self._unreliable_until_s = time_s + UNRELIABLE_S
        self._transient_count += suspect.confirmed_error is not None
        self._record_valid_runs(suspect.counted_failure_count, 1)

    def judge_trial(self, trial: Trial, report: ReportTrial, time_s: float) -> list[int]:
        """Open or close the circuit, and return the positions that are due an error entry."""
        if report.control_failures or report.suspect_count > trial.sample_count:
            self._unreliable_until_s = time_s + UNRELIABLE_S
        self._record_controls(report)
        has_successes = report.control_count + report.suspect_count > 0
        failures = {key: item for key, item in trial.failures.items() if key in self.suspects}
        is_conclusive, positions = report.suspect_count > 0 or not failures, []
        for position, failure in failures.items():
            suspect = self.suspects[position]
            if suspect.has_moved:
                is_conclusive = True  # The stage works, so the input is retried at full speed.
            elif self._is_evidence(suspect, failure, trial, time_s, has_successes=has_successes):
                is_conclusive = True
                suspect.counted_failure_count += 1
                suspect.evidence += self._weigh_failure(failure, time_s)
                if suspect.evidence >= 1 and suspect.failure_count > 1:
                    # Controls miss an outage of one shard of a service. Only time shows it.
                    is_overdue = time_s >= suspect.first_failure_s + OUTAGE_TIMEOUT_S
                    is_settled = suspect.was_deferred and (self.is_reliable(time_s) or is_overdue)
                    if is_settled or not _is_service_failure(failure):
                        positions.append(position)
                    else:
                        self.deferred[position] = time_s
                        suspect.was_deferred = True
                    continue
            self.waiting[position] = None
        if is_conclusive:
            self.close_circuit()
        else:
            self._open_circuit(time_s, is_partial=has_successes or self.concurrency_fraction < 1)
        return positions

    def release_deferred(self, failed_before_s: float) -> None:
        while self.deferred and next(iter(self.deferred.values())) <= failed_before_s:
            position, _ = self.deferred.popitem(last=False)
            self.waiting[position] = None

    def close_circuit(self) -> None:
        self.down_since_s, self.next_probe_s = math.inf, -math.inf

    def recover_concurrency(self, elapsed_s: float) -> None:
        growth = 2 ** (min(elapsed_s, _RECOVERY_S) / _RECOVERY_S)
        self.concurrency_fraction = min(1.0, self.concurrency_fraction * growth)

    def _open_circuit(self, time_s: float, *, is_partial: bool) -> None:
        self.down_since_s = min(self.down_since_s, time_s)
        backoff_s = max(_BACKOFF_SHARE * (time_s - self.down_since_s), _MIN_BACKOFF_S)
        max_backoff_s = MAX_BACKOFF_S if self.has_succeeded and not is_partial else _SHORT_BACKOFF_S
        self._probe_count += 1
        self.next_probe_s = time_s + min(backoff_s, max_backoff_s)

    def _record_controls(self, report: ReportTrial) -> None:
        self.has_succeeded |= report.control_count > 0
        # A failure directly after a success says that calls are refused at random. Without any,
        # the executor or the stage is down, and such failures never count against a suspect.
        refused_count = sum(failure.follows_success for failure in report.control_failures)
        is_throttled = report.control_count > 0 and refused_count + self._transient_count > 0
        self._record_valid_runs(len(report.control_failures) * is_throttled, report.control_count)
        accepted_share = (report.control_count + 1) / (report.control_count + 1 + refused_count)
        self.concurrency_fraction = max(
            self.concurrency_fraction * accepted_share, _MIN_CONCURRENCY_FRACTION
        )

    def _is_evidence(
        self,
        suspect: Suspect,
        failure: Failure,
        trial: Trial,
        time_s: float,
        *,
        has_successes: bool,
    ) -> bool:
        """Return whether `failure` was in a healthy executor that succeeded during `trial`."""
        is_reliable, age_s = self.is_reliable(time_s), failure.success_age_s
        is_healthy = failure.follows_success or (
            is_reliable and suspect.confirmed_error == (failure.error_type, failure.message)
        )
        # Without a whole input that succeeds, only the suspect's own rows were controls.
        has_control = has_successes or (is_reliable and _is_deterministic(failure))
        return is_healthy and has_control and age_s is not None and age_s <= time_s - trial.start_s

    def _weigh_failure(self, failure: Failure, time_s: float) -> float:
        is_reliable = self.is_reliable(time_s)
        if is_reliable and failure.error_type in _CONCLUSIVE_ERROR_TYPES:
            return 1.0
        # Laplace's rule of succession. While no valid input fails, every success is a control.
        run_count = self._valid_run_count + is_reliable * self.success_count
        failure_rate = (self._valid_failure_count + 1) / (run_count + 2)
        # Each valid suspect has had one chance of a false entry.
        weight = math.log(failure_rate) / math.log(FALSE_ENTRY_COUNT / (1 + self._transient_count))
        if not is_reliable:
            return weight
        if failure.error_type in _PROGRAM_ERROR_TYPES:
            return 1.0 if run_count >= _SINGLE_TRIAL_SUCCESS_COUNT else 0.5
        # Successes say nothing about a fault that begins now, so one trial is at most half.
        return min(weight, 0.5)

    def _record_valid_runs(self, failure_count: int, success_count: int) -> None:
        decay = (1 - 1 / _RATE_WINDOW_COUNT) ** (failure_count + success_count)
        self._valid_failure_count = decay * self._valid_failure_count + failure_count
        self._valid_run_count = decay * self._valid_run_count + failure_count + success_count


def _is_deterministic(failure: Failure) -> bool:
    return failure.error_type in _PROGRAM_ERROR_TYPES | _CONCLUSIVE_ERROR_TYPES


def _is_service_failure(failure: Failure) -> bool:
    return is_service_error(f"{failure.error_type}: {failure.message}")
