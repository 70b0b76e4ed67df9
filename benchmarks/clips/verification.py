"""Compares an engine's output and error entries with a dataset's expected results."""

import threading
from collections import Counter
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from deltalake import DeltaTable

from benchmarks.clips.dataset import Dataset, compute_row_digest
from benchmarks.harness.cores import move_to_spare_cores

_SNAPSHOT_INTERVAL_S = 1


def count_violations(
    dataset: Dataset,
    batches: Iterable[pa.RecordBatch],
    error_ids: Iterable[str] = (),
    *,
    is_job_finished: bool = True,
) -> Counter[str]:
    """Return violation counts by kind. `batches` have input_id, frame_index and embedding."""
    row_counts: Counter[str] = Counter()
    digests: Counter[str] = Counter()
    for batch in batches:
        column = batch["embedding"]
        values = getattr(column, "storage", column).flatten().to_numpy()
        embeddings = np.asarray(values, np.float32).reshape(-1, dataset.workload.embedding_length)
        keys = zip(batch["input_id"].to_pylist(), batch["frame_index"].to_pylist(), strict=True)
        for (input_id, frame_index), embedding in zip(keys, embeddings, strict=True):
            row_counts[input_id] += 1
            digests[input_id] += compute_row_digest(embedding, frame_index)

    error_counts = Counter(error_ids)
    violations: Counter[str] = Counter()
    for input_id, clip in dataset.clips.items():
        row_count, error_count = row_counts.pop(input_id, 0), error_counts.pop(input_id, 0)
        if row_count and error_count:
            violations["output_and_error"] += 1
        elif error_count > 1 or row_count > clip.frame_count:
            violations["duplicated"] += 1
        elif error_count:
            violations["valid_input_in_error_table"] += clip.is_valid
        elif not row_count:
            violations["missing"] += is_job_finished
        elif row_count < clip.frame_count:
            violations["partial"] += 1
        elif not clip.is_valid or digests[input_id] != clip.digest:
            violations["wrong_value"] += 1
    violations["unknown_input"] = len(row_counts) + len(error_counts)
    return +violations


def check_table(dataset: Dataset, table_uri: str) -> Counter[str]:
    """Return the violations in the Delta table of a finished job."""
    error_ids = DeltaTable(f"{table_uri}/_errors").to_pyarrow_table()["input_id"].to_pylist()
    batches = DeltaTable(table_uri).to_pyarrow_dataset().to_batches()
    return count_violations(dataset, batches, error_ids)


def check_snapshots(dataset: Dataset, table_uri: str, stopped: threading.Event) -> dict[str, int]:
    """Read the table until `stopped` is set: no input may be partial, repeated or withdrawn."""
    move_to_spare_cores()
    violations: Counter[str] = Counter()
    previous_ids: set[str] = set()
    while not stopped.wait(_SNAPSHOT_INTERVAL_S):
        if not DeltaTable.is_deltatable(table_uri):
            continue
        input_ids = set()
        if table := DeltaTable(table_uri).to_pyarrow_table():
            violations.update(count_violations(dataset, table.to_batches(), is_job_finished=False))
            input_ids = set(table["input_id"].unique().to_pylist())
        violations["withdrawn"] += len(previous_ids - input_ids)
        previous_ids = input_ids
    return {f"snapshot_{kind}": count for kind, count in violations.items()}
