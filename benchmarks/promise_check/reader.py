"""Reads whole snapshots of both tables with `deltalake` and records how they change."""

import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from deltalake import DeltaTable

from benchmarks.promise_check.events import append_event, read_events
from benchmarks.promise_check.workload import Clip

_READ_INTERVAL_S = 0.2


def record_snapshots(root_uri: str, record_directory: Path, inputs: list[Clip]) -> None:
    """Record snapshots until one has started after the client has ended."""
    record_path = record_directory / "reader.jsonl"
    previous = {}
    for snapshot in read_events(record_path, "snapshot"):
        previous.update(snapshot["changes"])
    while True:
        has_ended = has_client_ended(record_directory / "client.jsonl")
        start_s = time.monotonic()
        try:
            table = DeltaTable(f"{root_uri}/table")
            summaries = summarize_inputs(table.to_pyarrow_table(), inputs)
            output_count = table.transaction_version("headrace.outputCount") or 0
            errors = DeltaTable(f"{root_uri}/table/_errors").to_pyarrow_table(
                columns=["input_id", "stage", "error_type", "attempt_count"]
            )
        except Exception as error:  # The checker distinguishes outages from corruption.
            append_event(record_path, "read_error", message=repr(error))
        else:
            changes = {
                input_id: summaries.get(input_id)
                for input_id in summaries.keys() | previous.keys()
                if summaries.get(input_id) != previous.get(input_id)
            }
            previous = summaries
            append_event(
                record_path,
                "snapshot",
                start_s=start_s,
                version=table.version(),
                output_count=output_count,
                row_count=sum(summary["row_count"] for summary in summaries.values()),
                changes=changes,
                errors=[list(entry.values()) for entry in errors.to_pylist()],
            )
            if has_ended:
                return
        time.sleep(_READ_INTERVAL_S)


def has_client_ended(record_path: Path) -> bool:
    statuses = read_events(record_path, "status")
    state = statuses[-1]["state"] if statuses else None
    if state == "succeeded":
        return any(read_events(record_path, kind) for kind in ("resubmitted", "exception"))
    return state == "failed"


def summarize_inputs(rows: pa.Table, inputs: list[Clip]) -> dict[str, dict]:
    """Return each input's row count and attempts, and whether its rows have the expected values."""
    if not rows.num_rows:
        return {}
    input_indexes = pc.cast(rows["input_id"], pa.int64()).to_numpy()
    row_indexes = rows["row_index"].to_numpy()
    attempt_nonces = rows["attempt_nonce"].to_numpy()
    embeddings = pc.list_flatten(rows["embedding"]).to_numpy().reshape(rows.num_rows, -1)
    order = np.lexsort((row_indexes, input_indexes))
    summaries = {}
    for group in np.split(order, np.flatnonzero(np.diff(input_indexes[order])) + 1):
        input_index = int(input_indexes[group[0]])
        expected_indexes = np.arange(len(group))
        expected_embeddings = inputs[input_index].compute_embeddings(input_index, expected_indexes)
        summaries[str(input_index)] = {
            "row_count": len(group),
            "attempt_nonces": sorted(set(attempt_nonces[group].tolist())),
            "is_correct": np.array_equal(row_indexes[group], expected_indexes)
            and np.array_equal(embeddings[group], expected_embeddings),
        }
    return summaries
