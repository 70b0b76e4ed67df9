"""Drives a BundleWriter as the write executor does, and records its events."""

import select
from contextlib import ExitStack, closing

import pyarrow.parquet as pq

from headrace.protocol.messages.executor import AttemptDropped, BundleWritten
from headrace.storage.store import open_store
from headrace.table.commit.job_marker import build_marker_path
from headrace.table.writing.events import AttemptRejected
from headrace.table.writing.writer import BundleWriter
from headrace.units import GIB, MIB
from tests.support.table_jobs import start_job

EVENT_TIMEOUT_S = 60


class WriterDriver:
    def __init__(self, table_uri, scratch_directory, **options):
        defaults = {
            "epoch": 1,
            "schema": None,
            "scratch_limit_bytes": GIB,
            "buffer_limit_bytes": 8 * MIB,
        }
        self.writer = BundleWriter(
            table_uri, scratch_directory=scratch_directory, **defaults | options
        )
        self.store = open_store(table_uri)
        if "job_id" in options:
            self.store.put(build_marker_path(options["job_id"]), b"")
        self.scratch_directory = scratch_directory
        self.bundles = []
        self.errors = {}
        self.dropped_ids = []
        self.reported_ids = []

    def add_segment(self, attempt_id, records, path=(), position=None):
        position = attempt_id if position is None else position
        self.writer.add_segment(attempt_id, position, f"input-{position}", path, records)

    def write_inputs(self, inputs, first_position=0):
        """Write each list of records as one input, and wait for the outcomes."""
        for position, records in enumerate(inputs, first_position):
            self.add_segment(position, records)
        self.close_bundle(len(self.reported_ids) + len(inputs))

    def close_bundle(self, total_attempt_count):
        self.writer.close_bundle()
        self.wait_for_attempts(total_attempt_count)

    def wait_for_attempts(self, total_attempt_count):
        while len(self.reported_ids) < total_attempt_count:
            for event in self.wait_for_events():
                match event:
                    case BundleWritten(bundle, attempt_ids):
                        self.bundles.append(bundle)
                        self.reported_ids += attempt_ids
                    case AttemptRejected(attempt_id, error):
                        self.errors[attempt_id] = error
                        self.reported_ids.append(attempt_id)
                    case AttemptDropped(attempt_id):
                        self.dropped_ids.append(attempt_id)
                        self.reported_ids.append(attempt_id)
        assert len(self.reported_ids) == len(set(self.reported_ids)) == total_attempt_count

    def wait_for_events(self):
        while not (events := self.writer.collect()):
            assert select.select([self.writer], [], [], EVENT_TIMEOUT_S)[0], "no event arrived"
        return events

    def read_file(self, file):
        assert self.store.stat(file.path).size_bytes == file.size_bytes
        with self.store.open_reader(file.path) as source:
            rows = pq.ParquetFile(source, pre_buffer=False).read(use_threads=False).to_pylist()
        assert len(rows) == file.row_count
        return rows

    def read_rows(self, bundles=None):
        files = [file for bundle in bundles or self.bundles for file in bundle.files]
        return [row for file in files for row in self.read_file(file)]


class WriterFactory(ExitStack):
    """Opens drivers on one table under `directory`, and closes them on exit."""

    def __init__(self, directory):
        super().__init__()
        self.table_uri = str(directory / "table")
        self._scratch_directory = directory / "scratch"

    def open_driver(self, table_uri=None, **options):
        driver = WriterDriver(table_uri or self.table_uri, self._scratch_directory, **options)
        self.callback(driver.writer.close)
        return driver


def write_files(factory, files):
    """Run a job that writes each list of rows to one file, with one row per input."""
    with closing(start_job(factory.table_uri)) as committer:
        driver = factory.open_driver(epoch=committer.epoch, schema=committer.schema)
        for rows in files:
            driver.write_inputs([[row] for row in rows], len(committer.progress.outputs))
            committer.commit(driver.bundles[-1:], [])
        committer.finish()
