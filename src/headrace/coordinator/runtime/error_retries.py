"""Which error entries of earlier jobs a job retries unasked. Importing this loads pyarrow."""

import time
from collections.abc import Callable, Iterable
from functools import cached_property

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.protocol.messages.outcome import ErrorEntry
from headrace.table.commit.error_table import ErrorRow
from headrace.table.commit.manifest_join import select_rows
from headrace.table.index.manifest_batches import ManifestReader

RETRY_DELAY_S = 3600
MAX_RETRY_COUNT = 3
_COLUMNS = ["input_id", "is_retryable", "retry_count", "failure_time_s"]


class ErrorRetries:
    """`read_entries` returns the rows of the error table, with at least the given columns."""

    def __init__(self, read_entries: Callable[[list[str]], Iterable[list[ErrorRow]]]) -> None:
        self._read_entries = read_entries
        self._earlier_errors = BitMap()

    def select_due_inputs(self, read_manifest: ManifestReader, errors: BitMap) -> BitMap:
        """Take the positions with a current entry, and return those that are due a retry."""
        self._earlier_errors |= errors
        due = BitMap()
        if errors and len(due_ids := self._entries[0]):
            for input_ids, _, positions in select_rows(read_manifest(), errors):
                is_due = pc.is_in(input_ids.cast(pa.string()), value_set=due_ids)
                due.update(positions[is_due.to_numpy(zero_copy_only=False)].tolist())
        return due

    def reload_entries(self) -> None:
        """Let later calls see the entries that have been committed, or have become due, since."""
        self.__dict__.pop("_entries", None)

    def stamp_entry(self, entry: ErrorEntry) -> ErrorEntry:
        """Return `entry` with the time, and with the retries of the entries that it replaces."""
        retry_count = 0
        if entry.position in self._earlier_errors:
            retry_count = self._entries[1].get(entry.input_id, 0) + 1
        return replace(
            entry,
            is_retryable=entry.is_retryable and retry_count < MAX_RETRY_COUNT,
            retry_count=retry_count,
            failure_time_s=int(time.time()),
        )

    @cached_property
    def _entries(self) -> tuple[pa.Array, dict[str, int]]:
        """The ids that are due a retry, and the `retry_count` of each id that has had one."""
        due_ids, retry_counts, due_s = [], {}, time.time() - RETRY_DELAY_S
        for rows in self._read_entries(_COLUMNS):
            for row in rows:
                if row["is_retryable"] and (row["failure_time_s"] or 0) <= due_s:
                    due_ids.append(row["input_id"])
                if row["retry_count"]:
                    retry_counts[row["input_id"]] = row["retry_count"]
        return pa.array(due_ids, pa.string()), retry_counts
