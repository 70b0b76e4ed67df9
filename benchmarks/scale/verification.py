"""Check every row of one shard of a run's output, and upload a summary for `report.py`.

`deltalake` has listed the files, and pyarrow reads them.
"""

import argparse
import math
import pickle
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.scale.workloads import (
    ID_PREFIX,
    compute_checksums,
    compute_clip_indexes,
    hash_integers,
)
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.store import open_store

RUN_PATH = "run.pickle"
SUMMARY_DIRECTORY = "summaries"
# The rows of one input in one file.
PART_TYPE = np.dtype(
    [
        ("position", "i4"),
        ("row_count", "i4"),
        ("index_hash", "u8"),
        ("end_s", "f8"),
        ("visible_s", "f8"),
    ]
)
# The rows of one model call in one file. `busy_s` is their share of its duration.
CALL_TYPE = np.dtype([("model_id", "i8"), ("end_s", "f8"), ("busy_s", "f8")])


class VerificationError(Exception):
    """The table differs from the output of a serial loop."""


@dataclass
class Run:
    """A finished job. Times are `time.time()`."""

    workload: object
    input_count: int
    # By clip, those of its rows. None if an input's one value is its clip index.
    checksums: list[np.ndarray] | None
    start_s: float
    end_s: float
    # The path of each live file, and when a reader first saw it.
    files: list[tuple[str, float]]
    figures: dict = field(default_factory=dict)


@dataclass
class Summary:
    """`row_counts` and `busy_s` have one value for each second of the job."""

    parts: np.ndarray
    row_counts: np.ndarray
    busy_s: np.ndarray
    first_row_s: float
    size_bytes: int
    calls: np.ndarray


@dataclass
class VerifiedOutput:
    """Per input, the end of its last stage call and of its commit. The rest is as in `Summary`.

    The rows of an earlier job are verified, but count in no figure.
    """

    end_s: np.ndarray
    visible_s: np.ndarray
    row_counts: np.ndarray
    busy_s: np.ndarray
    first_row_s: float
    size_bytes: int
    calls: np.ndarray


def summarize_files(run: Run, table_uri: str, files: list[tuple[str, float]]) -> Summary:
    """Check the value of every row in `files`."""
    with ThreadPoolExecutor(2) as pool:
        summarize_file = partial(_summarize_file, run, open_store(table_uri))
        return _add_summaries(list(pool.map(summarize_file, files)))


def merge_summaries(run: Run, summaries: list[Summary]) -> VerifiedOutput:
    """Check that the summaries of all files hold each expected row once."""
    total = _add_summaries(summaries)
    expected_counts = np.ones(run.input_count, np.int64)
    if run.checksums is not None:
        indexes = _find_clips(run, np.arange(run.input_count))
        expected_counts = np.array(list(map(len, run.checksums)))[indexes]
    positions = total.parts["position"].copy()
    row_counts = np.bincount(positions, total.parts["row_count"], run.input_count)
    if not np.array_equal(row_counts, expected_counts):
        raise VerificationError("an input has missing or extra rows")
    index_hashes = np.zeros(run.input_count, np.uint64)
    np.add.at(index_hashes, positions, total.parts["index_hash"])
    expected_hashes = np.cumsum(hash_integers(np.arange(expected_counts.max())))
    if not np.array_equal(index_hashes, expected_hashes[expected_counts - 1]):
        raise VerificationError("a row_index is missing or repeated")
    end_s, visible_s = np.zeros((2, run.input_count))
    np.maximum.at(end_s, positions, total.parts["end_s"].copy())
    visible_s[positions] = total.parts["visible_s"]
    is_timed = end_s >= run.start_s
    return VerifiedOutput(
        end_s[is_timed],
        visible_s[is_timed],
        total.row_counts,
        total.busy_s,
        total.first_row_s,
        total.size_bytes,
        total.calls,
    )


def _find_clips(run: Run, positions: np.ndarray) -> np.ndarray:
    return compute_clip_indexes(positions, run.workload.clip_count, run.workload.seed)


def _add_summaries(summaries: list[Summary]) -> Summary:
    return Summary(
        np.concatenate([item.parts for item in summaries]),
        sum(item.row_counts for item in summaries),
        sum(item.busy_s for item in summaries),
        min(item.first_row_s for item in summaries),
        sum(item.size_bytes for item in summaries),
        np.concatenate([item.calls for item in summaries]),
    )


def _summarize_file(run: Run, store, file: tuple[str, float]) -> Summary:
    path, visible_s = file
    data = retry_while_unavailable(partial(store.read, path))
    table = pq.ParquetFile(pa.BufferReader(data)).read(use_threads=False)
    digits = pc.utf8_slice_codeunits(table["input_id"].cast(pa.string()), len(ID_PREFIX))
    positions, row_indexes = digits.cast(pa.int64()).to_numpy(), table["row_index"].to_numpy()
    clip_indexes, end_s = _find_clips(run, positions), table["end_s"].to_numpy()
    if run.checksums is None:
        actual, expected = table["value"].to_numpy(), clip_indexes
    else:
        values = pc.list_flatten(table["embedding"]).to_numpy()
        actual = compute_checksums(values.reshape(len(table), run.workload.embedding_length))
        offsets = np.cumsum([0, *map(len, run.checksums)])
        expected = np.concatenate(run.checksums)[offsets[clip_indexes] + row_indexes]
    if not np.array_equal(actual, expected):
        raise VerificationError(f"{path} contains a wrong value")

    distinct_positions, groups = np.unique(positions, return_inverse=True)
    parts = np.zeros(len(distinct_positions), PART_TYPE)
    parts["position"], parts["visible_s"] = distinct_positions, visible_s
    parts["row_count"] = np.bincount(groups)
    np.add.at(parts["index_hash"], groups, hash_integers(row_indexes))
    np.maximum.at(parts["end_s"], groups, end_s)
    second_count = math.ceil(run.end_s - run.start_s)
    table = table.filter(end_s >= run.start_s)
    end_s = table["end_s"].to_numpy()
    seconds = np.clip(end_s - run.start_s, 0, second_count - 1).astype(int)
    busy_s = table["busy_s"].to_numpy() if run.checksums else np.zeros(len(table))
    return Summary(
        parts,
        np.bincount(seconds, minlength=second_count),
        np.bincount(seconds, busy_s, second_count),
        end_s.min(initial=math.inf) - run.start_s,
        len(data) if len(table) else 0,
        _list_calls(table) if run.checksums else np.zeros(0, CALL_TYPE),
    )


def _list_calls(table: pa.Table) -> np.ndarray:
    groups = table.group_by(["model_id", "end_s"], use_threads=False).aggregate([("busy_s", "sum")])
    columns = [groups[name].to_numpy() for name in ("model_id", "end_s", "busy_s_sum")]
    return np.asarray(np.rec.fromarrays(columns, dtype=CALL_TYPE))


def verify_shard(root_uri: str, shard_index: int, shard_count: int) -> None:
    store = open_store(root_uri)
    run = pickle.loads(retry_while_unavailable(partial(store.read, RUN_PATH)))
    if files := run.files[shard_index::shard_count]:
        data = pickle.dumps(vars(summarize_files(run, f"{root_uri}/table", files)))
        retry_while_unavailable(partial(store.put, f"{SUMMARY_DIRECTORY}/{shard_index}", data))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root_uri")
    parser.add_argument("--shard-index", type=int, default=0)
    parser.add_argument("--shard-count", type=int, default=1)
    verify_shard(**vars(parser.parse_args()))
