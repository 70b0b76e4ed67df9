"""Keeps a fault of the job out of the error table."""

from collections import Counter

from pyroaring import BitMap

from headrace.errors import StageOutputError
from headrace.protocol.outcome import ErrorEntry

DEFAULT_MAX_ERROR_RATE = 0.9
# The default limit never stops a job for fewer errors, unless they show a mistake in a stage.
DEFAULT_MINIMUM_ERROR_COUNT = 10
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
        self._is_default = max_error_rate is None
        self._max_error_rate = DEFAULT_MAX_ERROR_RATE if max_error_rate is None else max_error_rate
        self._exempt_positions = exempt_positions
        self._success_count = success_count
        self._released_count = error_count
        self._exempt_entries: list[ErrorEntry] = []
        self._held: list[tuple[ErrorEntry, list[str]]] = []

    def record_successes(self, count: int) -> None:
        self._success_count += count

    def add_entry(self, entry: ErrorEntry, failed_worker_ids: list[str]) -> None:
        if entry.position in self._exempt_positions:
            self._exempt_entries.append(entry)
        else:
            self._held.append((entry, failed_worker_ids))

    def withdraw_entries(self, worker_id: str) -> BitMap:
        """Drop the held entries that rest on a failure on the worker; return their positions."""
        positions = BitMap(entry.position for entry, ids in self._held if worker_id in ids)
        self.discard_entries(positions)
        return positions

    def discard_entries(self, positions: BitMap) -> None:
        self._held = [(entry, ids) for entry, ids in self._held if entry.position not in positions]

    def release_entries(self, *, is_complete: bool) -> list[ErrorEntry]:
        """Return the entries to commit now. Call it only if `find_violation` returned None."""
        entries, self._exempt_entries = self._exempt_entries, []
        if self._held and (is_complete or not self._is_above_limit()):
            entries += [entry for entry, _ in self._held]
            self._released_count += len(self._held)
            self._held.clear()
        return entries

    def find_violation(self, *, is_complete: bool) -> str | None:
        """Return why the job must stop, if it must. `is_complete` means that no input remains."""
        if not self._held or not self._is_above_limit():
            return None
        error_count = self._released_count + len(self._held)
        outcome_count = error_count + self._success_count
        if outcome_count < MINIMUM_OUTCOME_COUNT and not is_complete:
            return None
        entries = [entry for entry, _ in self._held]
        is_stage_mistake = not self._success_count and all(
            entry.error_type == StageOutputError.__name__ for entry in entries
        )
        if self._is_default and error_count < DEFAULT_MINIMUM_ERROR_COUNT and not is_stage_mistake:
            return None
        cause_counts = Counter((entry.stage, entry.error_type) for entry in entries)
        example = max(entries, key=lambda entry: cause_counts[entry.stage, entry.error_type])
        advice = "\nPass max_error_rate=1 to write_delta() to record them as errors."
        return (
            f"{error_count} of {outcome_count} inputs failed, which exceeds "
            f"max_error_rate={self._max_error_rate:g}. The most common cause is "
            f"{example.error_type} in stage {example.stage!r}: {example.message}"
            f"{advice if self._is_default else ''}"
        )

    def _is_above_limit(self) -> bool:
        error_count = self._released_count + len(self._held)
        return error_count / (error_count + self._success_count) > self._max_error_rate
