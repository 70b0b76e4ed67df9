"""The record of a run: JSON Lines files that remain readable after their writer is killed."""

import json
import time
from pathlib import Path


def append_event(path: Path, kind: str, **fields) -> None:
    """Append an event with this machine's wall-clock and monotonic times."""
    event = {"kind": kind, "time_s": time.time(), "monotonic_s": time.monotonic(), **fields}
    with path.open("ab", buffering=0) as file:
        # The leading newline terminates a line that a killed writer left incomplete.
        file.write(b"\n" + json.dumps(event).encode())


def read_events(path: Path, kind: str) -> list[dict]:
    """Return the complete events of one `kind`, in the order of writing."""
    events = []
    for line in path.read_text().splitlines() if path.exists() else []:
        try:
            event = json.loads(line)
        except json.JSONDecodeError:
            continue
        if event["kind"] == kind:
            events.append(event)
    return events
