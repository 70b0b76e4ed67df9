"""Checks what was observed of the cluster. Each `check_*` yields one message per violation."""

import signal
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from benchmarks.promise_check.record import Record
from benchmarks.promise_check.service import MAX_CONCURRENCY

WARMUP_S = 5
MIN_BUSY_SHARE = 0.85
# The lease and the keepalive timeout of 6 s each, the start of a job, and slack.
MAX_TAKEOVER_S = 25
# Workers that restart can serve another job until they have drained it.
MIN_PRIORITY_SHARE = 0.9
_DRAIN_S = 10


def check_concurrency(record: Record) -> Iterator[str]:
    for event in record.collect_events("service", "concurrency"):
        if event["call_count"] > MAX_CONCURRENCY:
            yield f"concurrency: {event} exceeds max_concurrency={MAX_CONCURRENCY}"


def check_priority(record: Record) -> Iterator[str]:
    """The job with the highest priority has the models until a quarter of its inputs is left."""
    if len(record.tables) > 1 and (share := compute_priority_share(record)) < MIN_PRIORITY_SHARE:
        yield f"priority: the job's share of rows is {share:.3f}, expected {MIN_PRIORITY_SHARE}"


def compute_priority_share(record: Record) -> float:
    table = max(record.tables, key=lambda table: table.steps[0].step.priority)
    times_s = [
        status["time_s"]
        for status in table.steps[0].statuses
        if status["remaining_count"] >= status["input_count"] / 4
    ]
    row_counts = Counter()
    for call in record.model_calls:
        if times_s[0] + _DRAIN_S < call["time_s"] < times_s[-1]:
            row_counts[call["table_name"]] += call["row_count"]
    return row_counts[table.name] / max(row_counts.total(), 1)


def check_takeover(record: Record) -> Iterator[str]:
    """A standby runs the job within `MAX_TAKEOVER_S` of each failure of the active coordinator."""
    if (gap_s := compute_longest_gap(record)) > MAX_TAKEOVER_S:
        yield f"standby: no coordinator ran the job for {gap_s:.1f} s, expected {MAX_TAKEOVER_S}"


def compute_longest_gap(record: Record) -> float:
    """Return the longest time between two replies that show a job running."""
    return max(
        (
            after["monotonic_s"] - before["monotonic_s"]
            for table in record.tables
            for step in table.steps
            for before, after in pairwise(
                status for status in step.statuses if status["state"] in ("running", "succeeded")
            )
        ),
        default=0,
    )


def check_retained_batches(record: Record) -> Iterator[str]:
    for event in record.collect_events("model", "overwritten"):
        yield f"batches: a view of an earlier batch changed: {event}"


def check_processes(record: Record, budget_bytes: int) -> Iterator[str]:
    """Workers stay within `budget_bytes`, and only injected signals end a process."""
    for sample in record.memory_samples:
        if sample["peak_bytes"] > budget_bytes:
            yield f"P3: {sample} exceeds budget_bytes={budget_bytes}"
    for role in ("worker", "coordinator"):
        for event in record.collect_events(role, "exited"):
            if event["exit_code"] not in (0, -signal.SIGKILL, -signal.SIGTERM):
                yield f"exit: {event}"


def check_utilization(record: Record) -> Iterator[str]:
    if (busy_share := compute_busy_share(record)) < MIN_BUSY_SHARE:
        yield f"P5: the model's busy share is {busy_share:.3f}, expected {MIN_BUSY_SHARE} or more"


def compute_busy_share(record: Record) -> float:
    """Return the busy share of all offered model slots, from the warmup's end to the last call."""
    calls = [(call["time_s"] - call["duration_s"], call["time_s"]) for call in record.model_calls]
    window_start_s = min(start_s for start_s, _ in calls) + WARMUP_S
    window_s = max(end_s for _, end_s in calls) - window_start_s
    busy_s = sum(max(0, end_s - max(start_s, window_start_s)) for start_s, end_s in calls)
    slot_counts = {
        event["source"]: int(argument.removeprefix("model="))
        for event in record.collect_events("worker", "started")
        for argument in event["arguments"]
        if argument.startswith("model=")
    }
    return busy_s / (window_s * sum(slot_counts.values()))


def summarize_record(record: Record) -> dict:
    """Return the size of the record and its main measurements."""
    times_s = [status["time_s"] for table in record.tables for status in table.statuses]
    concurrency_events = record.collect_events("service", "concurrency")
    return {
        "wall_s": round(max(times_s) - min(times_s), 1),
        "end_time_s": round(max(times_s)),
        "snapshot_count": sum(len(table.snapshots) for table in record.tables),
        "read_error_count": sum(len(table.read_errors) for table in record.tables),
        "committed_row_count": sum(
            step.statuses[-1]["row_count"]
            for table in record.tables
            for step in table.steps
            if step.statuses
        ),
        "embedded_row_count": sum(call["row_count"] for call in record.model_calls),
        "rejected_call_count": len(record.collect_events("*", "rejected")),
        "killed_deletion_count": len(record.collect_events("client", "deletion_killed")),
        "peak_memory_mib": max(sample["peak_bytes"] for sample in record.memory_samples) >> 20,
        "peak_concurrency": max((each["call_count"] for each in concurrency_events), default=None),
        "busy_share": round(compute_busy_share(record), 3),
        "priority_share": round(compute_priority_share(record), 3),
        "longest_gap_s": round(compute_longest_gap(record), 1),
    }
