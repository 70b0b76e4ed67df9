"""Checks the record of a run. Each `check_*` function yields one message per violation."""

import re
import signal
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

from benchmarks.promise_check.events import read_events
from benchmarks.promise_check.workload import DUPLICATE_COUNT, ERROR_STAGES, Clip

WARMUP_S = 5
MIN_BUSY_SHARE = 0.85
_OUTAGE_PATTERN = re.compile(
    r"error sending request|timed out|connection (reset|refused)|Service Unavailable|body error",
    re.IGNORECASE,
)
_OUTCOME_FIELDS = ("committed_count", "error_count", "skipped_count")


class Record:
    """The events that all machines wrote under `directory`, and the inputs of the run."""

    def __init__(self, directory: Path, inputs: list[Clip]) -> None:
        self._directory = directory
        self.clips = {str(index): clip for index, clip in enumerate(inputs)}
        self.statuses = self.collect_events("client", "status")
        self.snapshots = self.collect_events("reader", "snapshot")
        self.memory_samples = self.collect_events("worker", "memory")
        self.model_calls = self.collect_events("model", "call")
        for name in ("statuses", "snapshots", "memory_samples", "model_calls"):
            if not getattr(self, name):
                raise ValueError(f"the record under {directory} has no {name}")

    def collect_events(self, role: str, kind: str) -> list[dict]:
        return [
            {**event, "source": str(path.relative_to(self._directory))}
            for path in sorted(self._directory.rglob(f"{role}.jsonl"))
            for event in read_events(path, kind)
        ]


def check_outputs(record: Record) -> Iterator[str]:
    """An output is whole and correct when it appears, and never changes. None is missing."""
    visible = {}
    for snapshot in record.snapshots:
        for input_id, summary in snapshot["changes"].items():
            clip = record.clips[input_id]
            context = f"input {input_id} ({clip.kind}) in version {snapshot['version']}"
            if input_id in visible:
                yield f"P1: {context} changed from {visible[input_id]} to {summary}"
            elif summary["row_count"] != clip.expected_row_count:
                yield f"P2: {context} has {summary}, expected {clip.expected_row_count} rows"
            elif not summary["is_correct"] or len(summary["attempt_nonces"]) != 1:
                yield f"P4: {context} has wrong values or mixes attempts: {summary}"
            visible[input_id] = summary
    for input_id, clip in record.clips.items():
        if clip.expected_row_count and not visible.get(input_id):
            yield f"P1: input {input_id} ({clip.kind}) has no output"
    expected_count = sum(clip.kind not in ERROR_STAGES for clip in record.clips.values())
    if (output_count := record.snapshots[-1]["output_count"]) != expected_count:
        yield f"P1: headrace.outputCount is {output_count}, expected {expected_count}"


def check_error_entries(record: Record) -> Iterator[str]:
    """Exactly the invalid inputs get an entry, once, after two attempts, naming their stage."""
    previous = Counter()
    for snapshot in record.snapshots:
        entries = Counter(map(tuple, snapshot["errors"]))
        entry_counts = Counter(entry[0] for entry in snapshot["errors"])
        for entry in previous - entries:
            yield f"P1: error entry {entry} disappeared"
        for entry in entries - previous:
            input_id, stage, _, attempt_count = entry
            kind = record.clips[input_id].kind
            if kind not in ERROR_STAGES:
                yield f"P4: a valid input ({kind}) has the error entry {entry}"
            elif entry_counts[input_id] > 1:
                yield f"P1: input {input_id} has {entry_counts[input_id]} error entries"
            elif stage != ERROR_STAGES[kind] or (attempt_count < 2 and kind != "oversized"):
                yield f"errors: unexpected stage or attempt_count for a {kind} input: {entry}"
        previous = entries
    failed_ids = {entry[0] for entry in previous}
    for input_id, clip in record.clips.items():
        if clip.kind in ERROR_STAGES and input_id not in failed_ids:
            yield f"P1: input {input_id} ({clip.kind}) has no error entry"


def check_durability(record: Record) -> Iterator[str]:
    """Reported progress is in every later snapshot, and only an outage fails a read."""
    for snapshot in record.snapshots:
        earlier = [each for each in record.statuses if each["monotonic_s"] < snapshot["start_s"]]
        for reported, stored in (("row_count", "row_count"), ("committed_count", "output_count")):
            count = max((status[reported] for status in earlier), default=0)
            if count > snapshot[stored]:
                yield (
                    f"P1: the client saw {reported}={count}, then version "
                    f"{snapshot['version']} had {snapshot[stored]}"
                )
    for before, after in pairwise(record.snapshots):
        if after["version"] < before["version"]:
            yield f"P1: version {after['version']} followed version {before['version']}"
    for error in record.collect_events("reader", "read_error"):
        has_table = error["monotonic_s"] > record.snapshots[0]["monotonic_s"]
        if has_table and not _OUTAGE_PATTERN.search(error["message"]):
            yield f"P4: unreadable table at time {error['time_s']:.0f}: {error['message']}"


def check_replies(record: Record) -> Iterator[str]:
    """The job succeeds without intervention, and its counts add up."""
    for event in record.collect_events("client", "exception"):
        yield f"P4: the client raised {event['message']}"
    for status in record.statuses:
        names = (*_OUTCOME_FIELDS, "duplicate_count", "remaining_count")
        counts = {name: status[name] for name in names}
        if sum(counts.values()) != status["input_count"]:
            yield f"status: {counts} do not add up to input_count={status['input_count']}"
    active = [status for status in record.statuses if status["state"] in ("running", "succeeded")]
    for before, after in pairwise(active):
        for name in ("committed_count", "error_count", "row_count"):
            if before["job_id"] == after["job_id"] and after[name] < before[name]:
                yield f"P4: {name} decreased from {before[name]} to {after[name]}"
    final = record.statuses[-1]
    clips = record.clips.values()
    expected = {
        "state": "succeeded",
        "committed_count": sum(clip.kind not in ERROR_STAGES for clip in clips),
        "error_count": sum(clip.kind in ERROR_STAGES for clip in clips),
        "row_count": sum(clip.expected_row_count for clip in clips),
        "duplicate_count": DUPLICATE_COUNT,
        "remaining_count": 0,
    }
    for name, value in expected.items():
        if final[name] != value:
            yield f"status: the final {name} is {final[name]!r}, expected {value!r}"


def check_resubmission(record: Record) -> Iterator[str]:
    """Submitting a finished job again skips every input."""
    replies = record.collect_events("client", "resubmitted")
    outcomes = [{name: reply[name] for name in _OUTCOME_FIELDS} for reply in replies]
    expected = {"committed_count": 0, "error_count": 0, "skipped_count": len(record.clips)}
    if not outcomes or any(outcome != expected for outcome in outcomes):
        yield f"P1: resubmissions ended with {outcomes}, expected {expected}"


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
    final = record.snapshots[-1]
    return {
        "wall_s": round(record.statuses[-1]["monotonic_s"] - record.statuses[0]["monotonic_s"], 1),
        "status_count": len(record.statuses),
        "snapshot_count": len(record.snapshots),
        "read_error_count": len(record.collect_events("reader", "read_error")),
        "output_count": final["output_count"],
        "error_count": len(final["errors"]),
        "row_count": final["row_count"],
        "embedded_row_count": sum(call["row_count"] for call in record.model_calls),
        "peak_memory_mib": max(sample["peak_bytes"] for sample in record.memory_samples) >> 20,
        "busy_share": round(compute_busy_share(record), 3),
    }
