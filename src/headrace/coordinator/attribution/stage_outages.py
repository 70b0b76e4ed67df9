"""Distinguishes invalid inputs from a stage that has started to fail for every input.

A failure is unverified until an input that was started after it succeeds. When the stage stops
producing output, a sample of the remaining inputs is leased early, and the job stops if these
probes fail too. See journal/failure-attribution.md.
"""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import takewhile

from pyroaring import BitMap

from headrace.coordinator.attribution.failures import FailureTracker
from headrace.coordinator.scheduling.intervals import compute_heartbeat_interval
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership

# Fewer failures are never attributed to an outage.
MIN_FAILURE_COUNT = 10
# At the default `max_error_rate` of 0.9, all probes fail by chance with a probability of 1.4e-6.
PROBE_COUNT = 128
# A stage has no output if none is reported for this many heartbeat intervals.
OUTPUT_TIMEOUT_HEARTBEAT_COUNT = 4
# Consecutive failures are an outage if they are less probable than this at the earlier error rate.
_SIGNIFICANCE_LEVEL = 1e-4
_MAX_CHANCE_RATE = 0.9
# The mean distance in the manifest up to which failures count as consecutive.
_MAX_MEAN_STRIDE = 1.5


@dataclass(slots=True)
class _Verification:
    """One stage's unverified failures. A success outside `attempted` verifies `covered` only."""

    failed: BitMap
    covered: BitMap
    attempted: BitMap
    start_time_s: float
    heartbeat_counts: Counter[str] = field(default_factory=Counter)
    success_time_s: float = math.inf
    probes: BitMap = field(default_factory=BitMap)
    probe_start_time_s: float = math.inf
    # When the probes, or all inputs, were first seen to have an outcome.
    completion_time_s: float = math.inf


class StageOutageDetector:
    """`unverified` holds the positions whose error entries must not be committed yet."""

    def __init__(
        self, leases: LeaseTable, membership: Membership, failures: FailureTracker
    ) -> None:
        self.unverified = BitMap()
        self._leases = leases
        self._membership = membership
        self._failures = failures
        # The run's positions, except the probes that succeeded ahead of their order.
        self._sequential_positions = leases.outstanding.copy()
        self._input_count = len(leases.outstanding)
        self._error_count = 0
        self._first_failure_times_s: dict[int, float] = {}
        self._verifications: dict[int, _Verification] = {}

    def record_error(self, position: int, stage_name: str, time_s: float) -> None:
        """Call it before the `FailureTracker` forgets the input."""
        stage_index = self._membership.find_stage_index(stage_name)
        if stage_index not in self._verifications:
            self._start_verification(stage_index, BitMap([position]), time_s)
        self._verifications[stage_index].failed.add(position)
        self._first_failure_times_s[position] = min(
            self._failures.list_failure_times(position), default=time_s
        )
        self.unverified.add(position)
        self._error_count += 1

    def record_backlog(self, worker_id: str, unstarted_count: int) -> None:
        """Let the worker's unstarted inputs verify failures, which is faster than a new lease."""
        for verification in self._verifications.values():
            verification.heartbeat_counts[worker_id] += 1
            # The first heartbeat may have been sent before the failure.
            if verification.heartbeat_counts[worker_id] == 2:
                verification.attempted -= self._leases.select_unstarted(worker_id, unstarted_count)

    def record_successes(self, positions: BitMap, time_s: float) -> None:
        for verification in self._verifications.values():
            if probes := positions & verification.probes:
                self._sequential_positions -= probes
            if not positions <= verification.attempted:
                verification.success_time_s = min(verification.success_time_s, time_s)

    def forget_positions(self, positions: BitMap) -> None:
        for position in positions & self.unverified:
            del self._first_failure_times_s[position]
        self.unverified -= positions
        for stage_index, verification in list(self._verifications.items()):
            verification.failed = verification.failed - positions
            if not verification.failed:
                del self._verifications[stage_index]

    def detect_outage(self, time_s: float) -> BitMap | None:
        """Verify failures and schedule probes. Return the failures of a stage with an outage."""
        for stage_index, verification in list(self._verifications.items()):
            if self._is_verified(stage_index, verification):
                self.forget_positions(verification.covered & verification.failed)
                if verification.failed:
                    self._start_verification(stage_index, verification.failed, time_s)
        check = self._check_probes if self._leases.outstanding else self._check_last_inputs
        # Largest first, because checking a small set of failures at the end verifies them.
        by_size = sorted(self._verifications.items(), key=lambda item: -len(item[1].failed))
        for stage_index, verification in by_size:
            if check(stage_index, verification, time_s):
                return verification.failed
        return None

    def _start_verification(self, stage_index: int, failed: BitMap, time_s: float) -> None:
        attempted = self._leases.attempted.copy()
        self._verifications[stage_index] = _Verification(failed, failed.copy(), attempted, time_s)

    def _is_verified(self, stage_index: int, verification: _Verification) -> bool:
        if self._is_skippable(stage_index):
            return (
                self._failures.last_outputs[stage_index].earliest_s >= verification.success_time_s
            )
        return verification.success_time_s < math.inf

    def _check_probes(self, stage_index: int, verification: _Verification, time_s: float) -> bool:
        """Return whether the probes show an outage. Schedule them if they are due."""
        output_time_s = self._failures.last_outputs[stage_index].latest_s
        if not verification.probes:
            has_no_output = self._has_timed_out(
                max(output_time_s, verification.start_time_s), time_s
            )
            input_count = min(len(verification.failed), self._leases.available_count)
            if has_no_output and input_count >= MIN_FAILURE_COUNT:
                verification.probes = self._leases.prioritize_sample(PROBE_COUNT)
                verification.probe_start_time_s = time_s
            verification.completion_time_s = math.inf
            return False
        if verification.probes.intersect(self._leases.outstanding):
            return False
        failure_count = verification.probes.intersection_cardinality(verification.failed)
        if failure_count >= MIN_FAILURE_COUNT:
            if verification.probes <= self.unverified:
                return True
            if self._is_skippable(stage_index) and output_time_s < verification.probe_start_time_s:
                return self._confirm_no_output(verification, time_s)
        verification.probes, verification.start_time_s = BitMap(), time_s
        return False

    def _check_last_inputs(
        self, stage_index: int, verification: _Verification, time_s: float
    ) -> bool:
        """Return whether the run ended in an outage. Verify the failures if it did not."""
        if len(verification.failed) >= MIN_FAILURE_COUNT:
            if self._has_failed_suffix() or self._has_failed_transfers():
                return True
            output_time_s = self._failures.last_outputs[stage_index].latest_s
            failure_count = sum(
                self._first_failure_times_s[position] > output_time_s
                for position in verification.failed
            )
            if self._is_skippable(stage_index) and failure_count >= MIN_FAILURE_COUNT:
                return self._confirm_no_output(verification, time_s)
        self.forget_positions(verification.failed)
        return False

    def _has_failed_suffix(self) -> bool:
        """Return whether the last inputs of the manifest failed."""
        last_positions = self._sequential_positions[-len(self.unverified) :]
        suffix = self._take_failures(reversed(list(last_positions)))
        return self._is_significant(suffix)

    def _has_failed_transfers(self) -> bool:
        """Return whether the last revoked inputs failed. They start after the manifest's last."""
        transferred = [position for batch in self._leases.recent_transfers for position in batch]
        failed = self._take_failures(dict.fromkeys(reversed(transferred)))
        successors = self.unverified.shift(1) - self.unverified
        # If failures are followed by a success in the same lease, the stage worked after them.
        return self._is_significant(failed) and any(
            position in self._leases.lease_starts or position not in self._sequential_positions
            for position in map(successors.next_set_bit, failed)
        )

    def _take_failures(self, positions: Iterable[int]) -> list[int]:
        return list(takewhile(self.unverified.__contains__, positions))

    def _is_significant(self, failed: list[int]) -> bool:
        """Return whether failures are consecutive, and too many for the other inputs' error rate.

        Scattered invalid inputs often run last: as retries, or as what an earlier run has left.
        """
        failed, failure_count = sorted(failed), len(failed)
        is_consecutive = any(
            last - first < MIN_FAILURE_COUNT * _MAX_MEAN_STRIDE
            for first, last in zip(failed, failed[MIN_FAILURE_COUNT - 1 :], strict=False)
        )
        other_count = max(self._input_count - failure_count, 1)
        error_rate = min((self._error_count - failure_count) / other_count, _MAX_CHANCE_RATE)
        return is_consecutive and error_rate**failure_count < _SIGNIFICANCE_LEVEL

    def _confirm_no_output(self, verification: _Verification, time_s: float) -> bool:
        """Return False until the heartbeats that cover the last inputs have had time to arrive."""
        verification.completion_time_s = min(verification.completion_time_s, time_s)
        return self._has_timed_out(verification.completion_time_s, time_s)

    def _has_timed_out(self, start_time_s: float, time_s: float) -> bool:
        interval_s = compute_heartbeat_interval(len(self._membership.workers))
        return time_s >= start_time_s + OUTPUT_TIMEOUT_HEARTBEAT_COUNT * interval_s

    def _is_skippable(self, stage_index: int) -> bool:
        """Return whether a running upstream stage can complete an input by yielding no rows."""
        return any(
            stage.kind in ("filter", "flat_map") and output.latest_s > -math.inf
            for stage, output in zip(
                self._membership.stages[:stage_index], self._failures.last_outputs, strict=False
            )
        )
