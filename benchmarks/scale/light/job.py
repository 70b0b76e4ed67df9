"""The archive's pipeline and manifest, and the rows that light workers write for it."""

import math

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deltalake import DeltaTable

import headrace
from headrace.protocol.messages.job import JobSpec
from headrace.storage.store import get_delta_location, open_store
from headrace.table.schema.table_schema import encode_schema
from headrace.table.writing.chunks import Chunk, ParsedChunk

MODEL_NAMES = ("first", "second")
SAMPLE_FPS = 2
_MEAN_DURATION_S = 450
_DAMAGED_SHARE = 0.01
SCHEMA = encode_schema(ParsedChunk(Chunk([{"value": 0}], 1, 0)).schema)


class Model:
    """Light workers never construct it."""

    def __call__(self, batch: dict) -> dict:
        return batch


def build_manifest(input_count: int, max_duration_s: float, seed: int) -> pa.Table:
    """Return inputs with log-normal durations. The id of an input is its position."""
    rng = np.random.default_rng(seed)
    durations_s = rng.lognormal(math.log(_MEAN_DURATION_S) - 0.5, 1.0, input_count)
    input_ids = pa.array(np.arange(input_count)).cast(pa.string())
    return pa.table(
        {
            "id": input_ids,
            "frame_count": np.ceil(SAMPLE_FPS * durations_s.clip(1, max_duration_s)).astype(int),
            "is_damaged": rng.random(input_count) < _DAMAGED_SHARE,
            "uri": pc.binary_join_element_wise("videos/", input_ids, ".mp4", ""),
        }
    )


def build_job_spec(root_uri: str, manifest: pa.Table) -> JobSpec:
    """Upload `manifest`, and return the job in which one decode feeds two models and tables."""
    open_store(root_uri).put("manifest.parquet", encode_table(manifest))
    source = headrace.read_manifest(f"{root_uri}/manifest.parquet", id_column="id")
    frames = source.fetch().decode_video(fps=SAMPLE_FPS, size=(224, 224))
    branches = (
        frames.map_batches(Model, name=name, resources={name: 1}).write_delta(f"{root_uri}/{name}")
        for name in MODEL_NAMES
    )
    return headrace.combine(*branches).build_job_spec()


def build_rows(row_counts: dict[int, int]) -> pa.Table:
    """Return the first `row_counts[position]` rows of each input."""
    counts = list(row_counts.values())
    positions = np.repeat(list(row_counts), counts)
    row_indexes = np.concatenate(list(map(np.arange, counts)))
    input_ids = pa.array(positions).cast(pa.string())
    return pa.table({"input_id": input_ids, "row_index": row_indexes, "value": positions})


def encode_table(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    pq.write_table(table, sink, use_dictionary=False, compression="zstd")
    return sink.getvalue().to_pybytes()


def open_table(uri: str) -> DeltaTable:
    location, options = get_delta_location(uri)
    return DeltaTable(location, storage_options=options)


def count_wrong_inputs(table_uri: str, manifest: pa.Table, *, is_complete: bool) -> int:
    """Return how many inputs have a wrong outcome. Unless `is_complete`, one may have none."""
    row_counts = np.zeros(len(manifest), int)
    for batch in open_table(table_uri).to_pyarrow_dataset().to_batches(columns=["value"]):
        np.add.at(row_counts, batch["value"].to_numpy(), 1)
    errors = open_table(f"{table_uri}/_errors").to_pyarrow_table(columns=["input_id"])
    positions = errors["input_id"].cast(pa.int64()).to_numpy()
    error_counts = np.bincount(positions, minlength=len(manifest))
    is_damaged = manifest["is_damaged"].to_numpy()
    expected_counts = np.where(is_damaged, 0, manifest["frame_count"].to_numpy())
    is_wrong = (row_counts != expected_counts) | (error_counts != is_damaged)
    return int((is_wrong & (is_complete | (row_counts + error_counts > 0))).sum())
