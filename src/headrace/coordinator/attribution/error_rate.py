"""Enforces an explicit `max_error_rate`."""

from collections import Counter

from pyroaring import BitMap

from headrace.protocol.messages.outcome import ErrorEntry

# A job stops only once this many inputs have an outcome, or at the end.
MINIMUM_OUTCOME_COUNT = 1000
# An entry has kilobytes of text, so older ones are committed.
MAX_HELD_COUNT = 10_000


class ErrorRateGuard:
    """Holds error entries back while the error rate of the outcomes so far is above the limit.

    The job stops once the rate would exceed it even if all `outstanding` inputs succeeded.
    Errors at `exempt_positions`, which had an entry before the job, do not count.

    Attributes:
        unscanned_ratio: For a growing manifest, the estimated further inputs per known input.
    """

    def __init__(
        self,
        max_error_rate: float | None,
        outstanding: BitMap,
        exempt_positions: BitMap,
        success_count: int,
        error_count: int,
    ) -> None:
        self.success_count = success_count
        self.unscanned_ratio = 0.0
        self._outstanding = outstanding
        self._max_error_rate = 1.0 if max_error_rate is None else max_error_rate
        self._exempt_positions = exempt_positions
        self._error_count = error_count
        self._held: list[ErrorEntry] = []

    @property
    def is_empty(self) -> bool:
        return not self._held

    def add_entry(self, entry: ErrorEntry) -> None:
        self._held.append(entry)
        self._error_count += entry.position not in self._exempt_positions

    def discard_entries(self, positions: BitMap) -> None:
        discarded = (
            BitMap(entry.position for entry in self._held) & positions
        ) - self._exempt_positions
        self._error_count -= len(discarded)
        self._held = [entry for entry in self._held if entry.position not in positions]

    def release_entries(self, *, is_complete: bool) -> list[ErrorEntry]:
        """Return the entries to commit now. `is_complete` requires that there is no violation."""
        if is_complete or not self._is_above_limit():
            entries, self._held = self._held, []
            return entries
        if len(self._held) <= MAX_HELD_COUNT or self._exceeds_job_limit():
            return []
        entries, self._held = self._held[:-MAX_HELD_COUNT], self._held[-MAX_HELD_COUNT:]
        return entries

    def find_violation(self, *, is_complete: bool) -> str | None:
        """Return why the job must stop, if it must. `is_complete` means that no input remains."""
        outcome_count = self._error_count + self.success_count
        is_due = is_complete or outcome_count >= MINIMUM_OUTCOME_COUNT
        if not (is_due and self._is_above_limit() and self._exceeds_job_limit()):
            return None
        entries = [entry for entry in self._held if entry.position not in self._exempt_positions]
        if not entries:
            return None
        cause_counts = Counter((entry.stage, entry.error_type) for entry in entries)
        example = max(entries, key=lambda entry: cause_counts[entry.stage, entry.error_type])
        return (
            f"{self._error_count} of {outcome_count} inputs failed, which exceeds "
            f"max_error_rate={self._max_error_rate:g}. The most common cause is "
            f"{example.error_type} in stage {example.stage!r}: {example.message}"
        )

    def _is_above_limit(self) -> bool:
        return self._error_count > self._max_error_rate * (self._error_count + self.success_count)

    def _exceeds_job_limit(self) -> bool:
        known_count = self._error_count + self.success_count + len(self._outstanding)
        return self._error_count > self._max_error_rate * known_count * (1 + self.unscanned_ratio)
