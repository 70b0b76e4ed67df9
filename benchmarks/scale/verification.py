"""Check every row of the output table, which `deltalake` lists and pyarrow reads."""

from concurrent.futures import Executor
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deltalake import DeltaTable

from benchmarks.scale.workloads import ID_PREFIX, compute_clip_indexes
from headrace.storage.store import get_delta_options, open_store

TASK_COUNT = 32
ROW_TYPE = np.dtype(
    [
        ("position", "i4"),
        ("row_index", "i4"),
        ("end_s", "f8"),
        ("busy_s", "f4"),
        ("visible_s", "f8"),
    ]
)


class VerificationError(Exception):
    """The table differs from the output of a serial loop."""


def read_verified_rows(
    table_uri: str,
    workload,
    embeddings: list[np.ndarray] | None,
    input_count: int,
    visible_s_by_name: dict[str, float],
    pool: Executor,
) -> np.ndarray:
    """Return all rows as `ROW_TYPE` if each expected row is present once with the right value."""
    uris = DeltaTable(table_uri, storage_options=get_delta_options(table_uri)).file_uris()
    files = [
        (uri.partition(f"{table_uri}/")[2], visible_s_by_name[uri.rpartition("/")[2]])
        for uri in uris
    ]
    tasks = [files[index::TASK_COUNT] for index in range(min(TASK_COUNT, len(files)))]
    verify_files = partial(_verify_files, table_uri, workload, embeddings)
    rows = np.concatenate(list(pool.map(verify_files, tasks)))

    row_counts = np.ones(input_count, np.int64)
    if embeddings is not None:
        indexes = compute_clip_indexes(np.arange(input_count), workload.clip_count, workload.seed)
        row_counts = np.array([len(clip) for clip in embeddings])[indexes]
    if not np.array_equal(np.bincount(rows["position"], minlength=input_count), row_counts):
        raise VerificationError("an input has missing or extra rows")
    offsets = np.cumsum(row_counts) - row_counts
    if (np.bincount(offsets[rows["position"]] + rows["row_index"]) != 1).any():
        raise VerificationError("a row_index is missing or repeated")
    return rows


def _verify_files(table_uri, workload, embeddings, files) -> np.ndarray:
    store = open_store(table_uri)
    if embeddings is not None:
        offsets = np.cumsum([0, *map(len, embeddings)])
        all_embeddings = np.concatenate(embeddings)
    results = []
    for path, visible_s in files:
        table = pq.ParquetFile(pa.BufferReader(store.read(path))).read(use_threads=False)
        rows = np.zeros(len(table), ROW_TYPE)
        digits = pc.utf8_slice_codeunits(table["input_id"].cast(pa.string()), len(ID_PREFIX))
        rows["position"], rows["visible_s"] = digits.cast(pa.int32()).to_numpy(), visible_s
        for name in {"row_index", "end_s", "busy_s"} & set(table.column_names):
            rows[name] = table[name].to_numpy()
        indexes = compute_clip_indexes(rows["position"], workload.clip_count, workload.seed)
        if embeddings is None:
            actual, expected = table["value"].to_numpy(), indexes
        else:
            actual = pc.list_flatten(table["embedding"]).to_numpy()
            expected = all_embeddings[offsets[indexes] + rows["row_index"]].ravel()
        if not np.array_equal(actual, expected):
            raise VerificationError(f"{path} contains a wrong value")
        results.append(rows)
    return np.concatenate(results)
