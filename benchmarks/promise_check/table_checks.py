"""Checks what was observed of one table. Each `check_*` function yields a message per violation."""

import re
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from benchmarks.promise_check.record import StepRecord, TableRecord
from benchmarks.promise_check.scenarios import DUPLICATE_COUNT
from benchmarks.promise_check.workload import ERROR_STAGES

_OUTAGE_PATTERN = re.compile(
    r"error sending request|timed out|connection (reset|refused)|Service Unavailable|body error",
    re.IGNORECASE,
)
_COUNT_FIELDS = (
    "committed_count",
    "error_count",
    "skipped_count",
    "duplicate_count",
    "remaining_count",
)


def check_table(table: TableRecord) -> Iterator[str]:
    yield from check_error_entries(table)
    yield from check_reads(table)
    for event in table.exceptions:
        yield f"P4: the client of {table.name} raised {event['message']}"
    for record in table.steps:
        for check in (check_outputs, check_deletion, check_durability, check_replies):
            for message in check(record):
                yield f"{message} (step {record.index} of {table.name})"


def check_outputs(record: StepRecord) -> Iterator[str]:
    """An affected input changes once, from its old rows to all its new ones. No other changes."""
    expected_outputs = record.step.expected_outputs
    changed_ids = set()
    for snapshot in record.snapshots:
        for input_id, summary in snapshot["changes"].items():
            context = f"input {input_id} in version {snapshot['version']}"
            expected = expected_outputs.get(input_id)
            actual = summary and {name: summary[name] for name in ("row_count", "digest")}
            if input_id in changed_ids or input_id not in record.affected_ids:
                yield f"P1: the current output of {context} changed to {summary}"
            elif actual != expected:
                yield f"P2: {context} has {actual}, expected {expected}"
            elif summary and len(summary["attempt_nonces"]) != 1:
                yield f"P4: {context} mixes attempts: {summary}"
            changed_ids.add(input_id)
        if record.is_final(snapshot):
            break
    else:
        yield "P4: the step did not end"
        return
    ids_with_rows = expected_outputs.keys() | record.previous_step.expected_outputs.keys()
    for input_id in record.affected_ids & ids_with_rows - changed_ids:
        yield f"P1: input {input_id} lacks its new outcome"
    expected_count = sum(clip.is_valid for clip in record.step.inputs.values())
    if snapshot["output_count"] != expected_count:
        yield f"P1: headrace.outputCount is {snapshot['output_count']}, expected {expected_count}"
    for later in record.snapshots[record.snapshots.index(snapshot) + 1 :]:
        if later["changes"]:
            yield f"P1: version {later['version']} changed {len(later['changes'])} inputs"


def check_deletion(record: StepRecord) -> Iterator[str]:
    """A deletion removes all its inputs in one commit."""
    versions = [snapshot["version"] for snapshot in record.snapshots if snapshot["changes"]]
    if record.step.is_deletion and len(versions) > 1:
        yield f"deletion: rows disappeared in each of the versions {versions}"


def check_error_entries(table: TableRecord) -> Iterator[str]:
    """Exactly the invalid inputs get an entry, once, after two attempts, naming their stage."""
    previous = Counter()
    for record in table.steps:
        clips = record.step.inputs
        added = Counter()
        for snapshot in record.snapshots:
            entries = Counter(map(tuple, snapshot["errors"]))
            entry_counts = Counter(entry[0] for entry in snapshot["errors"])
            context = f"in step {record.index} of {table.name}"
            for entry in previous - entries:
                if entry[0] not in record.affected_ids or entry in added:
                    yield f"P1: error entry {entry} disappeared {context}"
            for entry in entries - previous:
                input_id = entry[0]
                if input_id not in record.affected_ids or input_id not in clips:
                    yield f"P1: an input that is not processed got {entry} {context}"
                elif clips[input_id].is_valid:
                    yield f"P4: a valid input ({clips[input_id].kind}) got {entry} {context}"
                elif entry_counts[input_id] > 1:
                    yield f"P1: input {input_id} has {entry_counts[input_id]} entries {context}"
            added += entries - previous
            previous = entries
        if record.snapshots and record.is_final(record.snapshots[-1]):
            yield from check_final_entries(record)


def check_final_entries(record: StepRecord) -> Iterator[str]:
    entries = {entry[0]: entry for entry in record.snapshots[-1]["errors"]}
    kinds = {key: clip.kind for key, clip in record.step.inputs.items() if not clip.is_valid}
    for input_id in entries.keys() - kinds.keys():
        yield f"P1: error entry {entries[input_id]} exists after step {record.index}"
    for input_id, kind in kinds.items():
        if input_id not in entries:
            yield f"P1: input {input_id} ({kind}) has no error entry after step {record.index}"
            continue
        _, stage, _, attempt_count = entries[input_id]
        if stage != ERROR_STAGES[kind] or (attempt_count < 2 and kind != "oversized"):
            yield f"errors: wrong stage or attempt_count for a {kind} input: {entries[input_id]}"


def check_durability(record: StepRecord) -> Iterator[str]:
    """Reported progress is in every later snapshot."""
    row_count = 0
    for snapshot in record.snapshots:
        row_count += sum(
            summary["row_count"] for summary in snapshot["changes"].values() if summary
        )
        earlier = [each for each in record.statuses if each["monotonic_s"] < snapshot["start_s"]]
        stored_counts = {"row_count": row_count, "committed_count": snapshot["output_count"]}
        for name, stored_count in stored_counts.items():
            count = max((status[name] for status in earlier), default=0)
            if count > stored_count:
                yield (
                    f"P1: the client saw {name}={count}, then version "
                    f"{snapshot['version']} had {stored_count}"
                )


def check_reads(table: TableRecord) -> Iterator[str]:
    """Versions never decrease, and only an outage fails a read."""
    for before, after in pairwise(table.snapshots):
        if after["version"] < before["version"]:
            yield f"P1: version {after['version']} followed version {before['version']}"
    for error in table.read_errors:
        has_table = table.snapshots and error["monotonic_s"] > table.snapshots[0]["monotonic_s"]
        if has_table and not _OUTAGE_PATTERN.search(error["message"]):
            yield f"P4: unreadable table at time {error['time_s']:.0f}: {error['message']}"


def check_replies(record: StepRecord) -> Iterator[str]:
    """The job succeeds, processes exactly the affected inputs, and its counts add up."""
    if record.step.is_deletion:
        return
    for status in record.statuses:
        counts = {name: status[name] for name in _COUNT_FIELDS}
        if sum(counts.values()) != status["input_count"]:
            yield f"status: {counts} do not add up to input_count={status['input_count']}"
    active = [status for status in record.statuses if status["state"] in ("running", "succeeded")]
    for before, after in pairwise(active):
        for name in ("committed_count", "error_count", "row_count"):
            if before["job_id"] == after["job_id"] and after[name] < before[name]:
                yield f"P4: {name} decreased from {before[name]} to {after[name]}"
    step, affected_ids = record.step, record.affected_ids
    valid_count = sum(step.inputs[input_id].is_valid for input_id in affected_ids)
    outputs = [output for key, output in step.expected_outputs.items() if key in affected_ids]
    expected = {
        "state": "succeeded",
        "committed_count": valid_count,
        "error_count": len(affected_ids) - valid_count,
        "skipped_count": len(step.inputs) - len(affected_ids),
        "changed_count": len(affected_ids & record.previous_step.inputs.keys()),
        "row_count": sum(output["row_count"] for output in outputs),
        "duplicate_count": DUPLICATE_COUNT,
        "remaining_count": 0,
    }
    # The earlier release has no changed_count.
    final = {"changed_count": 0} | (record.statuses[-1] if record.statuses else {})
    for name, value in expected.items():
        if final.get(name) != value:
            yield f"status: the final {name} is {final.get(name)!r}, expected {value!r}"
