"""Run jobs through `RunStorage` with a synthetic pipeline, and act as other Delta writers do.

`versions` maps each input id of a manifest to a positive integer. The integer `model` stands for
the pipeline. Their sum decides whether the input fails, and otherwise its rows.
"""

import itertools
import json
import pickle
import threading
import uuid
from collections import Counter, defaultdict
from contextlib import closing, contextmanager, suppress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

from headrace.coordinator.commands import Commit
from headrace.coordinator.commit.progress import TableProgress
from headrace.coordinator.runtime.run_storage import RunStorage
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.outcome import DataFile
from headrace.protocol.messages.source import ItemSource
from headrace.table.commit.job_order import take_ticket
from headrace.table.delta.actions import get_timestamp_ms
from headrace.table.delta.layout import build_data_path
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance.verification import verify_table
from headrace.table.reading.inspection import TableSnapshot
from headrace.table.writing.bundles import build_bundle
from headrace.table.writing.statistics import encode_statistics
from tests.support.coordinator_harness import build_job_spec
from tests.support.table_jobs import SCHEMA, build_error, read_columns, read_error_ids

# With model 0, these versions give the outcomes that their names say.
TWO_ROWS, THREE_ROWS, NO_ROWS, ERROR, OTHER_TWO_ROWS = 1, 2, 3, 4, 5


def compute_outcome(version, model=0):
    """Return the values of an input's rows, or the message of its error entry."""
    row_count = [None, 2, 3, 0][(version + model) % 4]
    value = 100 * model + version
    return f"error {value}" if row_count is None else [value] * row_count


def submit_job(table, job_id=None):
    """Take a ticket, and return the options with which `TableRun` opens the table for it."""
    job_id = job_id or uuid.uuid4().hex
    ticket, _ = take_ticket(TableStore(str(table)), job_id)
    return {"job_id": job_id, "admission": Admission(ticket=ticket)}


class TableRun:
    """An open job. `pending` holds the positions that it has yet to commit."""

    def __init__(self, table, versions, model=0, *, job_id=None, admission=None, **options):
        job_id = job_id or uuid.uuid4().hex
        self._table, self._model, self._job_id = table, model, job_id
        self._inputs = list(versions.items())
        rows = [pickle.dumps({})] * len(versions)
        source = ItemSource(list(versions), [""] * len(versions), rows, list(versions.values()))
        stages = [StageSpec(name="embed", kind="map", fingerprint={"code": str(model)})]
        spec = build_job_spec(str(table), source=source, stages=stages, **options)
        self._run_storage = RunStorage(job_id, spec, threading.Event(), admission=admission)
        try:
            self.storage = self._run_storage.open_table(0)
            self.snapshot = self.storage.load_snapshot()
            self.storage.commit_progress()
        except BaseException:
            self.close()
            raise
        self.pending = list(TableProgress(spec, self.snapshot).remaining)

    def commit_inputs(self, input_count, file_count=1):
        """Commit the next inputs as one bundle, whose rows are dealt to `file_count` files."""
        positions, self.pending = self.pending[:input_count], self.pending[input_count:]
        output_ids, rows, errors = {}, [], []
        for position in positions:
            input_id, version = self._inputs[position]
            if isinstance(outcome := compute_outcome(version, self._model), str):
                errors.append(build_error(position, input_id=input_id, message=outcome))
            else:
                output_ids[position] = input_id
                rows += [(input_id, *item) for item in enumerate(outcome)]
        parts = [rows[index::file_count] for index in range(min(file_count, len(rows)))]
        positions_by_id = {input_id: position for position, input_id in output_ids.items()}
        files = {
            self._write_file(part): Counter(positions_by_id[row[0]] for row in part)
            for part in parts
        }
        bundles = [build_bundle(output_ids, files, SCHEMA)] if output_ids else []
        self.storage.commit_outcomes(Commit(self._job_id, bundles, errors))

    def finish(self, inputs_per_commit=3):
        with closing(self):
            while self.pending:
                self.commit_inputs(inputs_per_commit)
            self.storage.finish_run()
        return self.snapshot

    def close(self):
        self._run_storage.close()

    def _write_file(self, rows):
        path = build_data_path(self.snapshot.epoch)
        (self._table / path).parent.mkdir(parents=True, exist_ok=True)
        columns = dict(
            zip(["input_id", "row_index", "value"], zip(*rows, strict=True), strict=True)
        )
        pq.write_table(pa.table(columns), self._table / path, store_schema=False)
        statistics = encode_statistics(
            pq.read_metadata(self._table / path), pa.table(columns).schema
        )
        return DataFile(path, (self._table / path).stat().st_size, len(rows), statistics)


def run_job(table, versions, model=0, **options):
    """Run a whole job, and return its initial `RunSnapshot`."""
    return TableRun(table, versions, model, **options).finish()


def read_outcomes(table):
    """Return the outcomes that have rows or an error entry, and assert that no input has both."""
    outcomes = defaultdict(list)
    for input_id, row_index, value in read_columns(table, ["input_id", "row_index", "value"]):
        assert row_index == len(outcomes[input_id])
        outcomes[input_id].append(value)
    for entry in TableSnapshot(table).iterate_error_entries():
        assert entry["input_id"] not in outcomes
        outcomes[entry["input_id"]] = entry["message"]
    return dict(outcomes)


def assert_current(table, versions, model=0):
    """Assert that the table holds exactly the outcomes of `versions`, and that it verifies."""
    expected = {name: compute_outcome(version, model) for name, version in versions.items()}
    assert read_outcomes(table) == {name: outcome for name, outcome in expected.items() if outcome}
    error_ids = sorted(name for name, outcome in expected.items() if isinstance(outcome, str))
    assert read_error_ids(table) == error_ids
    assert verify_table(table, [pa.array(list(versions), pa.string())]).violations == {}


class SimulatedCrash(BaseException):
    pass


@contextmanager
def crash_after_writes(write_count):
    """Fail every write of table metadata after the first `write_count`."""
    indices, put_if_absent = itertools.count(), TableStore.put_if_absent

    def put_or_crash(*arguments):
        if next(indices) >= write_count:
            raise SimulatedCrash
        return put_if_absent(*arguments)

    with pytest.MonkeyPatch.context() as monkeypatch, suppress(SimulatedCrash):
        monkeypatch.setattr(TableStore, "put_if_absent", put_or_crash)
        yield


def list_live_files(table, version=None):
    return {uri.removeprefix(f"{table}/") for uri in DeltaTable(table, version).file_uris()}


def write_log_entry(table, actions, version=None):
    """Write an entry without a condition, by default after the latest version."""
    version = DeltaTable(table).version() + 1 if version is None else version
    lines = [{"commitInfo": {"timestamp": get_timestamp_ms()}}, *actions]
    (table / f"_delta_log/{version:020d}.json").write_text("\n".join(map(json.dumps, lines)))


def overwrite_with_optimize(table, version):
    """Replace the entry at `version` with a compaction of the preceding version."""
    paths = list_live_files(table, version - 1)
    path = f"part-{get_timestamp_ms()}-{version}.parquet"
    pq.write_table(pa.concat_tables(pq.read_table(table / name) for name in paths), table / path)
    add = {"path": path, "partitionValues": {}, "size": (table / path).stat().st_size}
    removal = {"deletionTimestamp": get_timestamp_ms(), "dataChange": False}
    actions = [{"remove": {"path": name} | removal} for name in paths]
    write_log_entry(
        table, [{"add": add | {"modificationTime": 0, "dataChange": False}}, *actions], version
    )


def expire_transactions(table):
    """Write a checkpoint without `txn` actions, as Spark does once their retention has passed."""
    DeltaTable(table).create_checkpoint()
    path = max(table.glob("_delta_log/*.checkpoint.parquet"))
    rows = pq.read_table(path)
    pq.write_table(rows.filter(rows["txn"].is_null()), path)
    (table / "_delta_log/_last_checkpoint").unlink(missing_ok=True)
