"""Keeps a fault of the job out of the error table."""

from collections import Counter

from pyroaring import BitMap

from headrace.coordinator.attribution.stage_outages import PROBE_COUNT, StageOutageDetector
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.errors import ConfigurationError, StageOutputError
from headrace.protocol.outcome import ErrorEntry

DEFAULT_MAX_ERROR_RATE = 0.9
# The default limit never stops a job for fewer errors, unless they show a mistake in a stage.
DEFAULT_MINIMUM_ERROR_COUNT = 10
MINIMUM_OUTCOME_COUNT = 1000
_MISTAKE_TYPES = (ConfigurationError.__name__, StageOutputError.__name__)


class ErrorRateGuard:
    """Holds error entries back while the error rate is above the limit or they are unverified.

    Errors at `exempt_positions`, which had an entry before the job, do not count.
    """

    def __init__(
        self,
        max_error_rate: float | None,
        exempt_positions: BitMap,
        success_count: int,
        error_count: int,
        outages: StageOutageDetector,
        leases: LeaseTable,
    ) -> None:
        self._leases = leases
        self._outages = outages
        self._is_default = max_error_rate is None
        self._max_error_rate = DEFAULT_MAX_ERROR_RATE if max_error_rate is None else max_error_rate
        self._exempt_positions = exempt_positions
        self._success_count = success_count
        self._released_count = error_count
        self._exempt_entries: list[ErrorEntry] = []
        self._held: dict[int, tuple[ErrorEntry, list[str]]] = {}
        self._sample = BitMap()
        self._failed_sample = BitMap()
        self._sampled_error_rate: float | None = None

    @property
    def is_empty(self) -> bool:
        return not self._held

    def record_successes(self, positions: BitMap, time_s: float) -> None:
        self._success_count += len(positions)
        self._outages.record_successes(positions, time_s)

    def add_entry(
        self, entry: ErrorEntry, failed_worker_ids: list[str], time_s: float, *, is_verified: bool
    ) -> None:
        """Hold `entry`. `is_verified` means that no stage outage can have caused it."""
        if entry.position in self._exempt_positions:
            self._exempt_entries.append(entry)
            return
        self._held[entry.position] = (entry, failed_worker_ids)
        if entry.position in self._sample:
            self._failed_sample.add(entry.position)
        if not is_verified and self._max_error_rate < 1:
            self._outages.record_error(entry.position, entry.stage, time_s)

    def withdraw_entries(self, worker_id: str) -> BitMap:
        """Drop the held entries that rest on a failure on the worker; return their positions."""
        positions = BitMap(entry.position for entry, ids in self._held.values() if worker_id in ids)
        self.discard_entries(positions)
        return positions

    def discard_entries(self, positions: BitMap) -> None:
        for position in positions & BitMap(self._held):
            del self._held[position]
        self._failed_sample -= positions
        self._outages.forget_positions(positions)

    def release_entries(self, *, is_complete: bool) -> list[ErrorEntry]:
        """Return the entries to commit now. Call it only if `find_violation` returned None."""
        entries, self._exempt_entries = self._exempt_entries, []
        has_verified_entries = len(self._held) > len(self._outages.unverified)
        if has_verified_entries and (is_complete or not self._is_above_limit()):
            verified = BitMap(self._held) - self._outages.unverified
            entries += [self._held.pop(position)[0] for position in verified]
            self._released_count += len(verified)
        return entries

    def find_violation(self, time_s: float, *, is_complete: bool) -> str | None:
        """Return why the job must stop, if it must. `is_complete` means that no input remains."""
        if not self._held:
            return None
        return self._describe_excess_rate(is_complete) or self._describe_outage(time_s)

    def _describe_excess_rate(self, is_complete: bool) -> str | None:
        error_count = self._released_count + len(self._held)
        outcome_count = error_count + self._success_count
        if not self._is_above_limit() or (
            outcome_count < MINIMUM_OUTCOME_COUNT and not is_complete
        ):
            return None
        if self._is_default and not is_complete and self._sampled_error_rate is None:
            self._sample_remaining_inputs()
            return None
        entries = [entry for entry, _ in self._held.values()]
        is_stage_mistake = not self._success_count and all(
            entry.error_type in _MISTAKE_TYPES for entry in entries
        )
        if self._is_default and error_count < DEFAULT_MINIMUM_ERROR_COUNT and not is_stage_mistake:
            return None
        advice = "\nPass max_error_rate=1 to write_delta() to record them as errors."
        return (
            f"{error_count} of {outcome_count} inputs failed, which exceeds "
            f"max_error_rate={self._max_error_rate:g}. {_describe_cause(entries)}"
            f"{advice if self._is_default else ''}"
        )

    def _describe_outage(self, time_s: float) -> str | None:
        if (positions := self._outages.detect_outage(time_s)) is None:
            return None
        entries = [self._held[position][0] for position in positions]
        return (
            f"stage {entries[0].stage!r} has started to fail for every input. The {len(entries)} "
            f"failed inputs have no error entry. {_describe_cause(entries)}\n"
            "Fix the cause and submit the job again to resume it. If the remaining inputs are "
            "invalid, pass max_error_rate=1 to write_delta() to record them as errors."
        )

    def _sample_remaining_inputs(self) -> None:
        """Estimate the remaining error rate, because the failures so far may be consecutive."""
        if not self._sample:
            if self._leases.available_count >= PROBE_COUNT:
                self._sample = self._leases.prioritize_sample(PROBE_COUNT)
        elif not self._sample.intersect(self._leases.outstanding):
            self._sampled_error_rate = len(self._failed_sample) / len(self._sample)

    def _is_above_limit(self) -> bool:
        """Compare the limit with the error rate, projected to the end once there is a sample."""
        error_count: float = self._released_count + len(self._held)
        outcome_count = error_count + self._success_count
        if self._sampled_error_rate is not None:
            remaining_count = self._leases.available_count + len(self._leases.leased)
            error_count += self._sampled_error_rate * remaining_count
            outcome_count += remaining_count
        return error_count / outcome_count > self._max_error_rate


def _describe_cause(entries: list[ErrorEntry]) -> str:
    cause_counts = Counter((entry.stage, entry.error_type) for entry in entries)
    example = max(entries, key=lambda entry: cause_counts[entry.stage, entry.error_type])
    return (
        f"The most common cause is {example.error_type} in stage {example.stage!r}: "
        f"{example.message}"
    )
