"""The measurements of each stage that a worker reports to the coordinator."""

import operator

from msgspec import Struct
from msgspec.structs import astuple


class StageCounters(Struct, array_like=True):
    """One stage's totals since the run started on a worker. Times are executor-seconds.

    Fused stages share executors: each has its own `busy_s`, and all have the same `executor_s`,
    `starved_s`, `blocked_s` and row and byte counts.
    """

    executor_s: float = 0.0
    busy_s: float = 0.0
    starved_s: float = 0.0
    blocked_s: float = 0.0
    batch_count: int = 0
    input_rows: int = 0
    input_bytes: int = 0
    output_rows: int = 0
    output_bytes: int = 0
    # The part of `executor_s` in which the stage needed another executor that did not fit.
    memory_limited_s: float = 0.0
    # It grows, by no particular amount, while calls return or generators yield without an error.
    return_count: int = 0
    # The part of `starved_s` and `blocked_s` that this stage waited to repeat a failed call.
    backoff_s: float = 0.0

    def __add__(self, other: "StageCounters") -> "StageCounters":
        return StageCounters(*map(operator.add, astuple(self), astuple(other)))

    def __sub__(self, other: "StageCounters") -> "StageCounters":
        return StageCounters(*map(operator.sub, astuple(self), astuple(other)))


class StageReport(Struct, array_like=True):
    """One stage on one worker."""

    counters: StageCounters
    executor_count: int = 0
    queued_bytes: int = 0
    # Rows per second that the worker processes, could hand over, and could take in addition.
    row_rate: float = 0.0
    surplus_rate: float = 0.0
    deficit_rate: float = 0.0
    # The most calls that may be in flight: the worker's share of `max_concurrency`, or more while
    # calls that began under a larger share are running.
    call_bound: int = 0
    # The executors that make a call or wait to repeat one, and those whose call uses a core.
    calling_count: int = 0
    computing_count: int = 0


class PlanGains(Struct, array_like=True):
    """The predicted gain of a worker's throughput from one more unit. 0.25 means 25% more."""

    per_core: float
    per_gib: float
    # By resource name.
    per_slot: dict[str, float]
    # The index of the stage that limits the throughput, or -1 if it is unknown.
    limiting_stage: int
    # The cores that the plan cannot use.
    idle_cores: float
