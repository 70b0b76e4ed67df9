"""Reads a job's tables with `deltalake` while it runs, and checks every snapshot that it sees."""

import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable

from headrace.storage.store import get_delta_location, open_object
from tests.support.fault_stages import (
    FRAME_LENGTH,
    compute_frame_value,
    parse_input_index,
    read_clock,
)

_POLL_INTERVAL_S = 0.2


class SnapshotReader:
    """`row_counts` has the expected rows of each input, or None for an invalid input.

    Attributes:
        commit_times_s: When each input's rows were first visible, by input index.
        error_entries: The rows of the error table.
        lock: Held during each read, which maintenance with a retention of zero must not overlap.
    """

    def __init__(self, table_uri, row_counts):
        self.commit_times_s = {}
        self.error_entries = []
        self.lock = threading.Lock()
        self._table_uri = table_uri
        self._row_counts = row_counts
        self._stop = threading.Event()
        pool = ThreadPoolExecutor(1)
        self._polling = pool.submit(self._poll_tables)
        pool.shutdown(wait=False)

    def raise_violation(self):
        if self._polling.done():
            self._polling.result()

    def close(self):
        self._stop.set()
        self._polling.result()

    def check_complete(self):
        """Assert that each valid input has its output and each invalid one an error entry."""
        self.close()
        self._check_outputs(_TableView(self._table_uri).read_new_version())
        self._check_errors(_TableView(f"{self._table_uri}/_errors").read_new_version())
        assert set(self.commit_times_s) == {i for i, count in enumerate(self._row_counts) if count}
        assert len(self.error_entries) == self._row_counts.count(None)

    def _poll_tables(self):
        outputs, errors = _TableView(self._table_uri), _TableView(f"{self._table_uri}/_errors")
        while not self._stop.wait(_POLL_INTERVAL_S):
            with self.lock:
                rows, entries = outputs.read_new_version(), errors.read_new_version()
            if rows is not None:
                self._check_outputs(rows)
            if entries is not None:
                self._check_errors(entries)

    def _check_outputs(self, rows):
        rows_by_input = defaultdict(list)
        for row in rows:
            rows_by_input[parse_input_index(row["input_id"])].append(
                (row["row_index"], row["checksum"])
            )
        lost_indexes = self.commit_times_s.keys() - rows_by_input.keys()
        assert not lost_indexes, f"the committed inputs {lost_indexes} are no longer in the table"
        for index, actual_rows in rows_by_input.items():
            expected_rows = [
                (row_index, FRAME_LENGTH * compute_frame_value(index, row_index))
                for row_index in range(self._row_counts[index])
            ]
            assert sorted(actual_rows) == expected_rows, f"input {index} has rows {actual_rows}"
        self.commit_times_s = dict.fromkeys(rows_by_input, read_clock()) | self.commit_times_s

    def _check_errors(self, entries):
        for entry in entries:
            assert self._row_counts[parse_input_index(entry["input_id"])] is None, (
                f"valid input failed: {entry}"
            )
        assert len({entry["input_id"] for entry in entries}) == len(entries)
        self.error_entries = entries


class _TableView:
    def __init__(self, uri):
        self._uri = uri
        self._table = None
        self._rows_by_file = {}

    def read_new_version(self):
        """Return all rows, or None if the table has no version that has not been read."""
        if self._table is None:
            url, options = get_delta_location(self._uri)
            if not DeltaTable.is_deltatable(url, options):
                return None
            self._table = DeltaTable(url, storage_options=options)
        else:
            previous_version = self._table.version()
            self._table.update_incremental()
            if self._table.version() == previous_version:
                return None
        return [row for uri in self._table.file_uris() for row in self._read_file(uri)]

    def _read_file(self, uri):
        if uri not in self._rows_by_file:
            with open_object(uri) as file:
                table = pq.ParquetFile(pa.BufferReader(file.read())).read(use_threads=False)
            self._rows_by_file[uri] = table.to_pylist()
        return self._rows_by_file[uri]
