"""The measurements of each stage that a worker reports to the coordinator."""

from msgspec import Struct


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


class StageReport(Struct, array_like=True):
    """One stage on one worker."""

    counters: StageCounters
    executor_count: int = 0
    queued_bytes: int = 0
    # More rows wait for this stage than the worker's own executors need.
    has_surplus: bool = False
    # The worker's executors for this stage are short of rows.
    has_deficit: bool = False
