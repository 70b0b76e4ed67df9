"""Drive a `TableCommitter` as the coordinator does, and read its tables with `deltalake`."""

import uuid
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from pyroaring import BitMap

from headrace.protocol.messages.outcome import Bundle, DataFile, ErrorEntry, pack_input_ids
from headrace.storage.store import get_delta_location, open_store
from headrace.table.commit.committer import TableCommitter
from headrace.table.commit.pipelines import PipelineFingerprint
from headrace.table.commit.preparation import PreparedTable
from headrace.table.delta.actions import build_schema_string
from headrace.table.delta.layout import build_data_path

SCHEMA = build_schema_string({"input_id": "string", "row_index": "long", "value": "long"})


# The manifest of `start_job`.
ALL_IDS = [f"id-{position}" for position in range(200)]


def open_committer(table_uri, stop=None, *, stage_names=("f",), version="1", code="a", **options):
    pipeline = PipelineFingerprint(
        list(stage_names), version, [{"code": code} for _ in stage_names]
    )
    defaults = {"job_id": "job", "manifest_fingerprint": "a", "pipeline": pipeline}
    return TableCommitter.open(PreparedTable(str(table_uri), stop), **defaults | options)


def start_job(table_uri, **options):
    committer = open_committer(table_uri, **options)
    if committer.progress is None:
        committer.initialize_progress(compare_ids(committer, ALL_IDS))
    return committer


def compare_ids(committer, input_ids, versions=None):
    """Return the progress of a manifest with `input_ids`, whose `versions` are 1 by default."""
    versions = np.array(versions or [1] * len(input_ids), np.uint64)
    batch = (0, pa.array(input_ids, pa.string()), versions)
    return committer.compare_manifest(lambda: [batch], len(input_ids), BitMap())


def list_output_ids(committer):
    """Return those of ALL_IDS that have a current output."""
    progress = compare_ids(committer, ALL_IDS)
    return sorted(f"id-{position}" for position in progress.outputs - progress.stale)


def build_rows(positions, row_count=2):
    return [(f"id-{position}", index) for position in positions for index in range(row_count)]


def write_bundle(table_uri, epoch, positions, rows=None, value=None):
    """Write the `rows`, by default two for each input, and return their bundle."""
    rows = build_rows(positions) if rows is None else rows
    files = []
    if rows:
        input_ids, row_indices = zip(*rows, strict=True)
        values = row_indices if value is None else [value] * len(rows)
        sink = pa.BufferOutputStream()
        columns = {"input_id": input_ids, "row_index": row_indices, "value": values}
        pq.write_table(pa.table(columns), sink, store_schema=False)
        data = sink.getvalue().to_pybytes()
        files.append(DataFile(build_data_path(epoch), len(data), len(rows)))
        open_store(table_uri).put(files[0].path, data)
    input_ids = [f"id-{position}" for position in sorted(positions)]
    row_counts = Counter(input_id for input_id, _ in rows)
    return Bundle(
        bundle_id=uuid.uuid4().hex,
        positions=BitMap(positions),
        packed_input_ids=pack_input_ids(input_ids),
        files=files,
        schema=SCHEMA if files else None,
        row_counts=[[row_counts[input_id] for input_id in input_ids] for _ in files],
    )


def build_error(position, **fields):
    defaults = {
        "input_id": f"id-{position}",
        "uri": f"/clips/{position}.mp4",
        "stage": "decode",
        "error_type": "ValueError",
        "message": "corrupt",
        "traceback": "",
        "attempt_count": 2,
    }
    return ErrorEntry(position=position, **defaults | fields)


def commit_positions(committer, table_uri, outputs=(), errors=()):
    """Commit one bundle and some error entries, and return the paths of the bundle's files."""
    bundles = [write_bundle(table_uri, committer.epoch, outputs)] if outputs else []
    committer.commit(bundles, [build_error(position) for position in errors])
    return [file.path for bundle in bundles for file in bundle.files]


def open_delta_table(table_uri, version=None):
    url, options = get_delta_location(str(table_uri))
    return DeltaTable(url, version, storage_options=options)


def read_columns(table_uri, columns, version=None):
    table = open_delta_table(table_uri, version).to_pyarrow_dataset().to_table(columns)
    return sorted(zip(*table.to_pydict().values(), strict=True))


def read_rows(table_uri, version=None):
    return read_columns(table_uri, ["input_id", "row_index"], version)


def read_error_ids(table_uri):
    return [input_id for (input_id,) in read_columns(f"{table_uri}/_errors", ["input_id"])]


def assert_outcomes(table_uri, outputs, errors=()):
    assert read_rows(table_uri) == sorted(build_rows(outputs))
    assert read_error_ids(table_uri) == sorted(f"id-{position}" for position in errors)


def flatten_ids(batches):
    return sorted(input_id for batch in batches for input_id in batch)


def clean_log(table_uri):
    """Write a checkpoint and delete all earlier log files, as zero log retention does."""
    table = open_delta_table(table_uri)
    table.create_checkpoint()
    store = open_store(table_uri)
    paths = [info.path for info in store.list_objects("_delta_log")]
    store.delete([path for path in paths if path < f"_delta_log/{table.version():020d}"])


def run_full_vacuum(table_uri):
    table = open_delta_table(table_uri)
    table.vacuum(retention_hours=0, dry_run=False, enforce_retention_duration=False, full=True)


def run_all_maintenance(table_uri):
    """Apply OPTIMIZE, a full VACUUM and log cleanup to both tables, all with zero retention."""
    for uri in (str(table_uri), f"{table_uri}/_errors"):
        if DeltaTable.is_deltatable(*get_delta_location(uri)):
            open_delta_table(uri).optimize.compact()
            run_full_vacuum(uri)
            clean_log(uri)
