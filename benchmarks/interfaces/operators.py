"""The wall time per row of each operator and source, for tiny rows on a cluster with one core."""

import io
import tarfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable

import headrace
from benchmarks.harness.cluster import Cluster
from benchmarks.harness.topology import Worker
from benchmarks.harness.trial import Result, Trial

_INPUT_COUNT = 50_000
_ROW_COUNT = 1_000_000
_ROWS_PER_INPUT = 10_000


def time_operators(trial: Trial) -> Iterator[Result]:
    """Time whole jobs. "flat_map" is the base that the other row operators are added to."""

    def expand_row(row: dict) -> Iterator[dict]:
        for value in range(row["item"], row["item"] + _ROWS_PER_INPUT):
            yield {"value": value}

    def parse_id(row: dict) -> dict:
        return {"value": int(row["input_id"][-6:])}

    names = [f"{index:06d}" for index in range(_INPUT_COUNT)]
    _write_inputs(trial.directory, names)
    manifest = headrace.read_manifest(trial.directory / "manifest.parquet")
    rows = headrace.from_items(range(0, _ROW_COUNT, _ROWS_PER_INPUT)).flat_map(expand_row)
    row_cases = {
        "flat_map": rows,
        "flat_map+map": rows.map(lambda row: row),
        "flat_map+filter": rows.filter(lambda row: True),
        "flat_map+map_batches": rows.map_batches(lambda batch: batch),
    }
    sources = {
        "from_items": headrace.from_items({"input_id": name} for name in names),
        "read_manifest": manifest,
        "read_manifest+fetch": manifest.fetch(),
        "read_files": headrace.read_files(trial.directory / "files"),
        "read_webdataset": headrace.read_webdataset(trial.directory / "shard.tar"),
    }
    cases = [(name, pipeline, _ROW_COUNT) for name, pipeline in row_cases.items()]
    cases += [(name, source.map(parse_id), _INPUT_COUNT) for name, source in sources.items()]
    with Cluster([Worker(1, 1024)], trial.directory) as cluster:
        for index, (name, pipeline, row_count) in enumerate(cases):
            table_uri = trial.directory / f"table{index}"
            wall_s = cluster.time_job(pipeline.write_delta(table_uri), timeout_s=120)
            values = np.sort(DeltaTable(table_uri).to_pyarrow_table()["value"])
            violations = cluster.count_violations()
            violations["wrong_value"] = int(not np.array_equal(values, np.arange(row_count)))
            yield Result(name, {"us_per_row": wall_s / row_count * 1e6}, violations)


def _write_inputs(directory: Path, names: list[str]) -> None:
    """Write 1 kB per name as a file and as a tar member, and a manifest of the files."""
    data = bytes(1000)
    (directory / "files").mkdir()
    with tarfile.open(directory / "shard.tar", "w") as shard:
        for name in names:
            (directory / "files" / name).write_bytes(data)
            member = tarfile.TarInfo(f"{name}.bin")
            member.size = len(data)
            shard.addfile(member, io.BytesIO(data))
    manifest = pa.table({"uri": [f"files/{name}" for name in names]})
    pq.write_table(manifest, directory / "manifest.parquet")
