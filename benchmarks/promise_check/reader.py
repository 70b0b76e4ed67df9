"""Reads whole snapshots of both tables with `deltalake` and records how they change."""

import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from deltalake import DeltaTable

from benchmarks.promise_check.events import append_event, read_events
from benchmarks.promise_check.workload import compute_digest

_READ_INTERVAL_S = 0.2


def record_snapshots(table_uri: str, directory: Path, step_count: int) -> None:
    """Record snapshots until one has started after the client's last step or its failure."""
    directory.mkdir(exist_ok=True)
    record_path, client_path = directory / "reader.jsonl", directory / "client.jsonl"
    previous = {}
    for snapshot in read_events(record_path, "snapshot"):
        previous.update(snapshot["changes"])
    while True:
        ended_count = len(read_events(client_path, "step_ended"))
        has_failed = bool(read_events(client_path, "exception"))
        start_s = time.monotonic()
        try:
            table = DeltaTable(table_uri)
            summaries = summarize_inputs(table.to_pyarrow_table())
            output_count = table.transaction_version("headrace.outputCount") or 0
            errors = DeltaTable(f"{table_uri}/_errors").to_pyarrow_table(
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
                ended_count=ended_count,
                step_index=len(read_events(client_path, "step_started")) - 1,
                version=table.version(),
                format_version=table.metadata().configuration.get("headrace.formatVersion"),
                output_count=output_count,
                changes=changes,
                errors=[list(entry.values()) for entry in errors.to_pylist()],
            )
            (directory / f"observed-{ended_count}").touch()
            if ended_count == step_count:
                return
        if has_failed:
            return
        time.sleep(_READ_INTERVAL_S)


def summarize_inputs(rows: pa.Table) -> dict[str, dict]:
    """Return each input's row count, a digest of its rows and the attempts that produced them."""
    if not rows.num_rows:
        return {}
    input_indexes = pc.cast(rows["input_id"], pa.int64()).to_numpy()
    row_indexes = rows["row_index"].to_numpy()
    attempt_nonces = rows["attempt_nonce"].to_numpy()
    embeddings = pc.list_flatten(rows["embedding"]).to_numpy().reshape(rows.num_rows, -1)
    order = np.lexsort((row_indexes, input_indexes))
    return {
        str(input_indexes[group[0]]): {
            "row_count": len(group),
            "digest": compute_digest(row_indexes[group], embeddings[group]),
            "attempt_nonces": sorted(set(attempt_nonces[group].tolist())),
        }
        for group in np.split(order, np.flatnonzero(np.diff(input_indexes[order])) + 1)
    }
