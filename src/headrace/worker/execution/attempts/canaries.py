"""The canaries that a worker runs for the coordinator, and their results."""

from collections import deque
from collections.abc import Hashable
from typing import NamedTuple

from pyroaring import BitMap

from headrace.protocol.messages.control import (
    REPLAY_ROLES,
    AttemptOptions,
    CanaryResult,
    ReportCanaries,
    StartCanaries,
)
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import InputRecord
from headrace.protocol.messages.outcome import OutputFiles
from headrace.protocol.messages.parts import RejectedParts
from headrace.protocol.messages.peer import AttemptResult
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.large_rows import is_row_too_large

# More than the runs of one sample.
_MAX_RETAINED_RESULT_COUNT = 256


class _Group(NamedTuple):
    request: StartCanaries
    results: dict[int, CanaryResult]
    # The positions whose records have not arrived.
    missing_positions: BitMap


class Canary(NamedTuple):
    group: _Group
    record: InputRecord

    @property
    def is_replay(self) -> bool:
        return self.group.request.role in REPLAY_ROLES

    @property
    def key(self) -> Hashable:
        """Equal for canaries that run one input in the same way on the same workers."""
        request = self.group.request
        options = request.options or AttemptOptions()
        input_key = self.record.position, self.record.table_mask
        return *input_key, request.role, options.max_row_count, *options.hosts.items()


class CanaryQueue:
    """Reports each group of canaries once all of them have ended.

    A new coordinator asks for its predecessor's replays again, and gets their attempts or results.
    So a replay also ends if it takes longer than each coordinator lasts.
    """

    def __init__(self, context: RunContext) -> None:
        self.unstarted: deque[Canary] = deque()
        self._context = context
        self._incomplete_groups: list[_Group] = []
        # By attempt id.
        self._running: dict[int, Canary] = {}
        # By `Canary.key`: the latest attempt id of each replay, and then its files.
        self._replays: dict[Hashable, int | OutputFiles] = {}
        # Those of the keys that the current connection has not requested.
        self._inherited_keys: set[Hashable] = set()
        # The running attempts that only an earlier connection has requested.
        self._unrequested_ids: set[int] = set()

    def forget_requests(self) -> None:
        """Report no group of an earlier connection."""
        self.unstarted.clear()
        self._incomplete_groups.clear()
        self._inherited_keys, self._unrequested_ids = set(self._replays), set(self._running)

    def expect_canaries(self, request: StartCanaries) -> None:
        self._incomplete_groups.append(_Group(request, {}, request.positions.copy()))

    def claim_records(self, records: list[InputRecord]) -> list[InputRecord]:
        """Keep those of `records` that are canaries, and return the others."""
        if not self._incomplete_groups:
            return records
        others = [record for record in records if not self._claim_record(record)]
        self._incomplete_groups = [g for g in self._incomplete_groups if g.missing_positions]
        return others

    def start_canary(self, attempt_id: int) -> StartCanaries:
        """Record the attempt of the first unstarted canary, and return its request."""
        canary = self._running[attempt_id] = self.unstarted.popleft()
        if canary.is_replay:
            self._replays[canary.key] = attempt_id
            if len(self._replays) > _MAX_RETAINED_RESULT_COUNT:
                del self._replays[next(iter(self._replays))]
        return canary.group.request

    def drop_unstarted(self) -> None:
        """For a drain. The comparisons of a worker on probation stay."""
        for _ in range(len(self.unstarted)):
            canary = self.unstarted.popleft()
            if self._context.is_compared_during_drain(canary.group.request.options):
                self.unstarted.append(canary)
            else:
                self._finish_canary(canary, "lost")

    def record_result(self, attempt_id: int, result: AttemptResult) -> None:
        if (canary := self._running.pop(attempt_id, None)) is None:
            return
        if self._replays.get(canary.key) == attempt_id:
            del self._replays[canary.key]
            if isinstance(result, OutputFiles):
                self._replays[canary.key] = result
        if attempt_id in self._unrequested_ids:
            self._unrequested_ids.remove(attempt_id)
        elif isinstance(result, Failure):
            self._finish_canary(canary, "lost" if result.kind == "killed" else result)
        elif isinstance(result, RejectedParts) or result == "retry" or result == "released":
            self._queue_canary(canary)
        else:
            self._finish_canary(canary, result)

    def _claim_record(self, record: InputRecord) -> bool:
        for group in self._incomplete_groups:
            if record.position in group.missing_positions:
                group.missing_positions.remove(record.position)
                if is_row_too_large(record, self._context.spec.memory_bytes):
                    self._finish_canary(Canary(group, record), "lost")
                else:
                    self._add_canary(Canary(group, record))
                return True
        return False

    def _add_canary(self, canary: Canary) -> None:
        inherited = self._replays.get(canary.key) if canary.key in self._inherited_keys else None
        self._inherited_keys.discard(canary.key)
        if inherited is None:
            self._queue_canary(canary)
        elif isinstance(inherited, OutputFiles):
            self._finish_canary(canary, inherited)
        else:
            self._running[inherited] = canary
            self._unrequested_ids.discard(inherited)

    def _queue_canary(self, canary: Canary) -> None:
        """Replays precede the other canaries, which wait while the run is paused."""
        if canary.is_replay:
            self.unstarted.insert(sum(item.is_replay for item in self.unstarted), canary)
        else:
            self.unstarted.append(canary)

    def _finish_canary(self, canary: Canary, result: CanaryResult) -> None:
        request, results, _ = canary.group
        results[canary.record.position] = result
        if len(results) == len(request.positions):
            report = ReportCanaries(request.run_id, request.group_id, results)
            self._context.send_to_coordinator(report)
