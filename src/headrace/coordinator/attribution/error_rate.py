"""Enforces an explicit `max_error_rate`."""

from collections import Counter

from pyroaring import BitMap

from headrace.protocol.messages.outcome import ErrorEntry

# The rate is judged once this many inputs have an outcome, or at the end.
MINIMUM_OUTCOME_COUNT = 1000


class ErrorRateGuard:
    """Holds error entries back while the error rate is above the limit.

    Errors at `exempt_positions`, which had an entry before the job, do not count.
    """

    def __init__(
        self,
        max_error_rate: float | None,
        exempt_positions: BitMap,
        success_count: int,
        error_count: int,
    ) -> None:
        self.success_count = success_count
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
        """Return the entries to commit now. Call it only if `find_violation` returned None."""
        if self._is_above_limit() and not is_complete:
            return []
        entries, self._held = self._held, []
        return entries

    def find_violation(self, *, is_complete: bool) -> str | None:
        """Return why the job must stop, if it must. `is_complete` means that no input remains."""
        outcome_count = self._error_count + self.success_count
        if not self._is_above_limit() or (
            outcome_count < MINIMUM_OUTCOME_COUNT and not is_complete
        ):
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
