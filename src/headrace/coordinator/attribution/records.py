"""The one record of each input that has failed, or that must run alone."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct
from pyroaring import BitMap

from headrace.coordinator.attribution.canaries import CanaryLeases
from headrace.coordinator.attribution.deadline import ProgressDeadline
from headrace.coordinator.attribution.hosts import StageHosts
from headrace.coordinator.history import EventHistory
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.pending_tables import PendingTables
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.messages.failure import FailedInput, Failure
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.stage_tree import iterate_tables

# Each split of the rows that were running at a crash costs a retry the latency of this many calls.
_SPLIT_FACTOR = 8
_MAX_BARRIER_COUNT = 256
_WORKER_LOST = Failure(
    kind="killed",
    stage="",
    error_type="WorkerLost",
    message="at least 2 workers were lost while running only this input",
)


class CountedFailure(NamedTuple):
    failure: Failure
    # They differ for a call that hung, which began to fail when it started.
    start_s: float
    end_s: float


class FailureRecord(Struct, gc=False):
    """Everything from which an input's next attempt and its error entry are decided."""

    # Its latest failure.
    report: FailedInput
    attempt_count: int = 0
    # The worker that ran the stage in each failed attempt.
    failed_ids: tuple[str, ...] = ()
    # The `row_key` of each.
    row_keys: tuple[int | None, ...] = ()
    # Whether an outage or a lost worker could explain its entry.
    is_retryable: bool = False
    # The failures that no executor, worker or outage of their stage can have caused.
    counted: tuple[CountedFailure, ...] = ()
    # The `exact_row_key` of those that stay counted after a stored part, if that row fails next.
    retained_row_key: int | None = None
    # The stage and time of its first counted failure, if an earlier record of the input had that.
    first_failure: tuple[str, float] | None = None
    # Its latest failures in a row whose executors may have been broken.
    unhealthy_count: int = 0
    # The start of its first timeout, if only a doubt about that executor kept it from counting.
    hang_start_s: float = math.inf
    # Whether its latest attempt must not decide, because its calls could not wait in place.
    lacks_timeout: bool = False
    # For how long that attempt could wait for the next window of a quota.
    quota_timeout_s: float = 0.0
    # The `AttemptOptions.row_barriers` of its retries.
    row_barriers: tuple[int, ...] = ()
    # By stage index: the largest budget that was too small.
    failed_bytes: dict[int, int] | None = None
    # The attempts that named a larger worker, and failed on a smaller one.
    misrouted_count: int = 0
    kill_count: int = 0
    # It has run alone on a worker that may crash whatever it runs, and so needs one more loss.
    has_used_new_worker: bool = False
    # How often it has run in isolation.
    isolation_count: int = 0
    has_failed_in_isolation: bool = False

    def list_counted(self, stage_name: str) -> list[CountedFailure]:
        return [item for item in self.counted if item.failure.stage == stage_name]

    def find_first_failure_time(self, stage_name: str) -> float:
        """Return the start of the input's first counted failure in the stage, or infinity."""
        times_s = [item.start_s for item in self.list_counted(stage_name)]
        if self.first_failure and self.first_failure[0] == stage_name:
            times_s.append(self.first_failure[1])
        return min(times_s, default=math.inf)

    def split_running_rows(self, failure: Failure) -> bool:
        """Separate the rows that were running at a crash. Return True if that replaces counting it.

        The thread of any running call can end the process. The call whose step was running is the
        likely cause, until crashes have had different keys.
        """
        start, stop = failure.running_rows
        if stop - start <= 1 or len(previous := self.row_barriers) >= _MAX_BARRIER_COUNT:
            return False
        row_keys = {item.failure.row_key for item in self.list_counted(failure.stage)}
        if failure.row_index is None or len(row_keys) > 1:
            step = math.ceil((stop - start) / _SPLIT_FACTOR)
            self.row_barriers = tuple(sorted({*previous, *range(start, stop, step), stop}))
        return self.row_barriers != previous

    def find_row_key(self, failure: Failure) -> int | None:
        """Return the `row_key` of the first counted failure at the same `row_index`, or its own.

        A row with a random value has another checksum in each attempt. The key 0 names no row,
        except in a crash or timeout, where it is that of any executor's first row of an attempt.
        """
        is_fatal = failure.kind in ("crash", "timeout")
        if (failure.row_key or is_fatal) and failure.row_index is not None:
            for earlier, *_ in self.list_counted(failure.stage):
                if (earlier.row_key or is_fatal) and earlier.row_index == failure.row_index:
                    return earlier.row_key
            # Attempts at a hang overlap, so the previous one may still await its check.
            previous = self.report.failure
            is_same_row = (previous.stage, previous.row_index) == (failure.stage, failure.row_index)
            if is_same_row and previous.kind == failure.kind == "timeout":
                return previous.row_key
        return failure.row_key


@dataclass(kw_only=True)
class PolicyContext:
    """What all parts of a run's failure policy share."""

    run_id: str
    stages: list[StageSpec]
    leases: LeaseTable
    pending: PendingTables
    scheduler: Scheduler
    canaries: CanaryLeases
    hosts: StageHosts
    history: EventHistory
    # By table: the inputs with an earlier job's entry. And whether the user has asked for retries.
    earlier_errors: list[BitMap]
    retries_errors: bool
    # The tables whose `max_error_rate=1` asks for entries even if a stage has never succeeded.
    tolerant_mask: int
    # The job has `watch_s`: it outlasts any outage, and may gain inputs at any time.
    is_watching: bool
    start_s: float
    # Whether a worker of another job could run a stage.
    has_spare_worker: Callable[[StageSpec], bool]
    # By position, until the input has an outcome.
    records: dict[int, FailureRecord] = field(default_factory=dict)
    recorded: BitMap = field(default_factory=BitMap)
    # Those of them whose failures await checks.
    held: BitMap = field(default_factory=BitMap)
    # The inputs without an outcome whose first unit is stored.
    advanced: BitMap = field(default_factory=BitMap)
    # The records that are due an error entry.
    rejected: list[FailureRecord] = field(default_factory=list)
    # Why each worker that is due to be excluded for a while is, by worker id.
    worker_faults: dict[str, str] = field(default_factory=dict)
    deadline: ProgressDeadline = field(init=False)

    def __post_init__(self) -> None:
        self.deadline = ProgressDeadline(self.leases, self.hosts.membership, self.start_s)

    def open_record(self, position: int, report: FailedInput | None = None) -> FailureRecord:
        """Return the input's record. A new one has `report`, or else that of a lost worker."""
        if (record := self.records.get(position)) is None:
            record = self.records[position] = FailureRecord(report or build_loss_report(position))
            self.recorded.add(position)
        return record

    def select_retries(self, positions: BitMap) -> BitMap:
        """Return those of `positions` that run only for tables in which they have an entry."""
        retries = BitMap()
        for table_mask, group in self.pending.group_by_mask(positions).items():
            for table_index in iterate_tables(table_mask):
                group = group & self.earlier_errors[table_index]
            retries |= group
        return retries


def build_loss_report(position: int) -> FailedInput:
    return FailedInput(position, "", "", _WORKER_LOST)
