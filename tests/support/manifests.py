"""Writing and reading manifests in tests."""

import pickle
from contextlib import closing

import pyarrow as pa
import pyarrow.parquet as pq
from pyroaring import BitMap

from headrace.protocol.messages.source import ManifestSource
from headrace.sources.audit import find_duplicates
from headrace.sources.manifest import open_manifest


def write_parquet_manifest(path, input_ids, **writer_options):
    """Write one row per id, with a URI derived from the id, and return the source."""
    uris = [f"/clips/{input_id}" for input_id in input_ids]
    pq.write_table(pa.table({"id": input_ids, "uri": uris}), path, **writer_options)
    return ManifestSource([str(path)], "id")


def read_unique_rows(source, scratch_directory):
    """Return the rows that the first stage of a job on `source` receives."""
    with closing(open_manifest(source, scratch_directory)) as manifest:
        duplicates = find_duplicates(manifest, scratch_directory)
        records = manifest.read_inputs(BitMap(range(manifest.input_count)) - duplicates)
    rows = [pickle.loads(record.row) for record in records]
    for record, row in zip(records, rows, strict=True):
        assert (record.input_id, record.uri) == (row["input_id"], row.get("uri", ""))
    return rows


def read_fingerprint(source, scratch_directory):
    with closing(open_manifest(source, scratch_directory)) as manifest:
        return manifest.fingerprint
