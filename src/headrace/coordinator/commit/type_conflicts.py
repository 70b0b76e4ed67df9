"""Holds the inputs whose types conflict with the table's, until it is known which are the fewer."""

from pyroaring import BitMap

from headrace.protocol.messages.failure import FailedInput, Failure
from headrace.protocol.messages.outcome import TypeCheck

# If this many inputs conflict, and more than have an output, the job does not wait for its end.
MIN_EARLY_CHECK_COUNT = 1000
# A stage whose types are random must not change them for ever.
MAX_RETYPE_COUNT = 4


class TypeConflicts:
    """A check either passes, changes the table's type and reopens the run, or fails the job.

    `retype_count` is the number of such changes in this job. After one, the former minority may
    arrive first, so no check is early. With `is_watching`, the manifest may have few of the
    table's inputs, so only the check, which counts the stored ones, can find a majority.
    """

    def __init__(
        self, stage: str, *, accepts_all_errors: bool, retype_count: int, is_watching: bool = False
    ) -> None:
        self.input_count = 0
        self._stage = stage
        self._may_reject_majority = accepts_all_errors or is_watching
        self._retype_count = retype_count
        # By the Delta schema of their rows: the inputs, and the message of their error entries.
        self._groups: dict[str, tuple[BitMap, str]] = {}

    def add_inputs(self, positions: BitMap, schema: str, message: str) -> None:
        self._groups.setdefault(schema, (BitMap(), message))[0].update(positions)
        self.input_count += len(positions)

    def count_inputs(self, positions: BitMap) -> int:
        return sum(positions.intersection_cardinality(item) for item, _ in self._groups.values())

    def build_check(self, output_count: int, *, is_complete: bool) -> TypeCheck | None:
        """Return a check if one is due. `output_count` is that of the whole manifest."""
        is_majority = self.input_count > output_count
        is_early = self.input_count >= MIN_EARLY_CHECK_COUNT and not self._retype_count
        if not (self.input_count and (is_complete or (is_majority and is_early))):
            return None
        input_counts = {schema: len(positions) for schema, (positions, _) in self._groups.items()}
        may_reject = is_complete and (self._may_reject_majority or not is_majority)
        return TypeCheck(input_counts, may_reject, self._retype_count < MAX_RETYPE_COUNT)

    def take_failures(self) -> list[FailedInput]:
        """Remove and return all inputs, once a check has passed."""
        groups, self._groups, self.input_count = self._groups, {}, 0
        failures = []
        for positions, message in groups.values():
            failure = Failure(stage=self._stage, error_type="StageOutputError", message=message)
            failures += [FailedInput(position, "", "", failure) for position in positions]
        return failures
