"""Reads exports with each format's own reader, and interrupts them between store operations."""

import itertools
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

import lance
import pyarrow.dataset
import pytest
import webdataset
from pyiceberg.table import StaticTable

from headrace.storage.backends.local import LocalStore, _LocalWriter
from tests.support.table_jobs import open_delta_table
from tests.support.table_runs import SimulatedCrash

FORMATS = ["lance", "iceberg", "parquet", "webdataset"]
VERSIONED_FORMATS = ["lance", "iceberg"]

_OPERATIONS = {
    LocalStore: ["read", "put", "put_if_absent", "list_objects", "list_names", "delete", "move"],
    _LocalWriter: ["commit"],
    lance.LanceDataset: ["commit", "cleanup_old_versions", "add_columns", "create_scalar_index"],
}


def sort_rows(rows):
    return sorted(rows, key=lambda row: (row["input_id"], row["row_index"]))


def read_table(table, version=None):
    return sort_rows(open_delta_table(table, version).to_pyarrow_dataset().to_table().to_pylist())


def read_samples(target):
    """Return the decoded samples of all shards, without the reader's own keys."""
    samples = []
    for path in sorted(Path(target).glob("*.tar")):
        shard = webdataset.WebDataset(str(path), shardshuffle=False, empty_check=False).decode()
        samples += [{k: v for k, v in item.items() if not k.startswith("__")} for item in shard]
    return samples


def read_export(target, format_name):
    """Return the sorted rows of the export's current version."""
    match format_name:
        case "lance":
            rows = lance.dataset(target).to_table().to_pylist()
        case "iceberg":
            rows = StaticTable.from_metadata(str(target)).scan().to_arrow().to_pylist()
        case "parquet":
            rows = pyarrow.dataset.dataset(target).to_table().to_pylist()
        case "webdataset":
            samples = read_samples(target)
            rows = [{key.split(".")[0]: value for key, value in s.items()} for s in samples]
    return sort_rows(rows)


def read_versions(target, format_name):
    """Return the Delta version that each version of the export names, and its sorted rows."""
    if format_name == "lance":
        dataset = lance.dataset(target)
        versions = []
        for number in (version["version"] for version in dataset.versions()):
            # A commit that adds a column or an index names none.
            if properties := dataset.read_transaction(number).transaction_properties:
                rows = sort_rows(dataset.checkout_version(number).to_table().to_pylist())
                versions.append((int(properties["headrace.version"]), rows))
        return versions
    table = StaticTable.from_metadata(str(target))
    return [
        (
            int(snapshot.summary["headrace.version"]),
            sort_rows(table.scan(snapshot_id=snapshot.snapshot_id).to_arrow().to_pylist()),
        )
        for snapshot in table.snapshots()
    ]


def read_files(directory):
    return {path: path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}


@contextmanager
def intercept_operations(intercept):
    """Call `intercept(index)` before each operation on a local store, except those that it makes.

    Meanwhile an export makes one operation at a time, so their order is reproducible.
    """
    indexes, lock, state = itertools.count(), threading.Lock(), {"is_active": False}

    def wrap(function):
        def call(*args, **kwargs):
            with lock:
                index = None if state["is_active"] else next(indexes)
                state["is_active"] = True
            if index is not None:
                try:
                    intercept(index)
                finally:
                    state["is_active"] = False
            return function(*args, **kwargs)

        return call

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr("headrace.export.copying._MAX_THREAD_COUNT", 1)
        for module in ("exporter", "formats.directory"):
            monkeypatch.setattr(f"headrace.export.{module}.run_concurrently", _run_serially)
        monkeypatch.setattr("headrace.table.delta.table_store.run_concurrently", _run_serially)
        for owner, names in _OPERATIONS.items():
            for name in names:
                monkeypatch.setattr(owner, name, wrap(getattr(owner, name)))
        yield


def run_with_crash(export, operation_index):
    """Fail all operations from `operation_index` on. Return whether `export` got that far."""

    def crash(index):
        if index >= operation_index:
            raise SimulatedCrash

    with intercept_operations(crash), suppress(SimulatedCrash):
        export()
        return False
    return True


def run_with_pause(export, operation_index, action):
    """Run `action` before `operation_index`. Return whether `export` got that far."""
    results = []

    def pause(index):
        if index == operation_index:
            results.append(action())

    with intercept_operations(pause):
        export()
    return bool(results)


def _run_serially(operations):
    return [operation() for operation in operations]
