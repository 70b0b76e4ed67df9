"""Audit a table's rows against its commit records and a manifest, in bounded memory.

Every occurrence of an id goes through an `IdJoin`. Consecutive rows of one input count as one.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import compress, islice
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec import Struct
from numpy.typing import NDArray

from headrace.errors import StorageError, TableError
from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.storage.failures import StoreAccessError
from headrace.table.commit.job_order import check_tickets
from headrace.table.commit.records import Totals, compute_file_digest
from headrace.table.delta.constraints import check_constraints
from headrace.table.delta.layout import ERROR_TABLE_DIRECTORY
from headrace.table.delta.table_store import TableStore
from headrace.table.index.id_join import IdJoin, Partition
from headrace.table.index.outcomes import OUTCOME_COLUMNS, add_outcomes, resolve_outcomes
from headrace.table.reading.data_files import (
    DataFileReader,
    Opener,
    RowRuns,
    iterate_row_runs,
    iterate_rows,
    open_ahead,
    open_file,
)
from headrace.table.reading.inspection import MAX_EXAMPLE_COUNT, TableSnapshot
from headrace.table.repair.reconciliation import compare_files
from headrace.table.writing.parquet_metadata import has_page_checksum

_MAX_OPEN_FILE_COUNT = 8
_DAMAGE_DESCRIPTION = "inputs whose rows another program has added, removed or restored"
_COLUMNS = OUTCOME_COLUMNS | {"is_listed": np.int8, "start": np.int64, "length": np.int32}


class Violation(Struct):
    """How often a check failed, and the first ids or paths for which it did."""

    count: int = 0
    examples: list[str] = []


class VerificationReport(Struct, kw_only=True):
    """The table is correct and covers the manifest if `violations` is empty."""

    totals: Totals = Totals()
    # The keys describe the failed checks, such as "inputs without an outcome".
    violations: dict[str, Violation] = {}
    # Inputs that have an outcome but are not in the manifest, such as those of earlier jobs.
    unlisted_count: int = 0
    # Inputs whose outcome is that of an earlier pipeline, because no job has reprocessed them yet.
    outdated_count: int = 0
    # The number of outcomes of each revision. A changed pipeline and each "keep" start one.
    revision_counts: dict[int, int] = {}
    # Files of earlier releases and other programs, in which a corrupt value may still decode.
    file_without_checksums_count: int = 0

    def add_violation(self, description: str, count: int, examples: list[str]) -> None:
        violation = self.violations.setdefault(description, Violation())
        violation.count += count
        violation.examples = (violation.examples + examples)[:MAX_EXAMPLE_COUNT]


def verify_table(
    table_uri: str,
    manifest_ids: Iterable[pa.Array] | None = None,
    scratch_directory: Path | None = None,
) -> VerificationReport:
    """Check one version of the table. A job may write it meanwhile.

    Each input must have one outcome, its rows must have `row_index` 0 to n-1 once each, and the
    rows must agree with the committed ids and totals. Each of `manifest_ids` needs an outcome.
    """
    snapshot = TableSnapshot(table_uri, tracks_files=True)
    expected_totals, report = snapshot.totals, VerificationReport()
    row_count = 3 * (expected_totals.committed_count + expected_totals.error_count)
    with closing(IdJoin(_COLUMNS, row_count, scratch_directory)) as join:
        add_outcomes(join, snapshot.chain, snapshot.iterate_error_ids())
        for runs in _iterate_row_runs(snapshot, report):
            join.add_rows(runs.input_ids, start=runs.starts, length=runs.lengths)
        for input_ids in manifest_ids or []:
            join.add_rows(input_ids, is_listed=1)
        for partition in join.iterate_partitions():
            _check_partition(partition, snapshot.chain.summary.list_current_revisions(), report)
    for noun, count, expected_count in (
        ("rows", report.totals.row_count, expected_totals.row_count),
        ("error entries", report.totals.error_count, expected_totals.error_count),
    ):
        if count != expected_count:
            report.add_violation(
                f"{noun} added or deleted after their commit",
                abs(count - expected_count),
                [f"found {count}, committed {expected_count}"],
            )
    if not report.violations:
        _check_foreign_files(snapshot, report, scratch_directory)
    _check_next_job(snapshot, report)
    if manifest_ids is None:
        report.unlisted_count = 0
    return report


def _check_next_job(snapshot: TableSnapshot, report: VerificationReport) -> None:
    """Run the steps of opening the table that can refuse any job, and that read no rows."""
    try:
        for log in (snapshot.log, snapshot.error_table.log):
            if log.state.metadata:
                check_constraints(log)
        check_tickets(snapshot.store)
        if input_ids := snapshot.list_unapplied_deletions():
            report.add_violation("inputs whose deletion the log lacks", len(input_ids), input_ids)
    except TableError as error:
        report.add_violation("reasons for which a job refuses the table", 1, [str(error)])


def _check_foreign_files(
    snapshot: TableSnapshot, report: VerificationReport, scratch_directory: Path | None
) -> None:
    """Report the inputs that the next job will find damaged, although all totals agree."""
    state, chain = snapshot.log.state, snapshot.chain
    if chain.summary.file_digest in (None, compute_file_digest(state.iterate_active_paths())):
        return

    def discard_entries(entries: Iterable[object]) -> None:
        deque(entries, maxlen=0)

    entries, _ = compare_files(
        snapshot.store, chain, state, chain.summary.final_epoch, scratch_directory, discard_entries
    )
    for entry in entries:
        input_ids = unpack_input_ids(entry.packed_input_ids)
        report.add_violation(_DAMAGE_DESCRIPTION, len(input_ids), input_ids)


def _iterate_row_runs(snapshot: TableSnapshot, report: VerificationReport) -> Iterator[RowRuns]:
    """Yield the runs of all files, reading one batch from each of several files at a time."""
    logs = (snapshot.log, snapshot.error_table.log)
    paths = (log.prefix + path for log in logs for path in log.state.get_active_files())
    files = open_ahead(snapshot.store, paths)
    readers: list[Iterator[RowRuns]] = []
    unreadable_paths: list[str] = []
    unchecked_paths: list[str] = []
    with ThreadPoolExecutor(_MAX_OPEN_FILE_COUNT) as pool:
        while True:
            for path, opener in islice(files, _MAX_OPEN_FILE_COUNT - len(readers)):
                readers.append(
                    _read_row_runs(snapshot.store, path, opener, unreadable_paths, unchecked_paths)
                )
            if not readers:
                break
            batches = list(pool.map(lambda reader: next(reader, None), readers))
            readers = list(compress(readers, (batch is not None for batch in batches)))
            yield from (batch for batch in batches if batch is not None)
    report.file_without_checksums_count = len(unchecked_paths)
    for path in sorted(unreadable_paths):
        report.add_violation("missing or unreadable files", 1, [path])


def _read_row_runs(
    store: TableStore,
    path: str,
    opener: Opener,
    unreadable_paths: list[str],
    unchecked_paths: list[str],
) -> Iterator[RowRuns]:
    """Yield the runs of an output file. Also decode all columns, which checks their checksums."""
    try:
        with open_file(store, path, opener=opener) as file:
            if not path.startswith(f"{ERROR_TABLE_DIRECTORY}/"):
                yield from iterate_row_runs(file)
            if sum(map(len, iterate_rows(file))) != file.metadata.num_rows:
                unreadable_paths.append(path)
            elif not _has_checksums(file):
                unchecked_paths.append(path)
    except StoreAccessError:
        raise
    except (StorageError, TableError):
        unreadable_paths.append(path)


def _has_checksums(file: DataFileReader) -> bool:
    """One writer makes a whole file, so its first page shows whether it wrote checksums."""
    if not file.metadata.num_rows:
        return True
    column = file.metadata.row_group(0).column(0)
    return has_page_checksum(file.source, column.dictionary_page_offset or column.data_page_offset)


def _check_partition(
    partition: Partition, revisions: list[int], report: VerificationReport
) -> None:
    outcomes = resolve_outcomes(partition)
    outcome_counts = outcomes.has_output + outcomes.error_entry_counts
    has_outcome, is_listed = outcome_counts > 0, partition.sum_by_id("is_listed") > 0
    is_committed = outcomes.has_output | outcomes.is_damaged
    row_counts = partition.sum_by_id("length")
    starts, lengths = partition.columns["start"], partition.columns["length"]
    is_run = lengths > 0
    has_wrong_rows = np.zeros(len(partition.input_ids), dtype=bool)
    has_wrong_rows[
        _find_discontinuities(partition.codes[is_run], starts[is_run], lengths[is_run])
    ] = True
    report.totals = report.totals.add_counts(
        int(outcomes.has_output.sum()),
        int(outcomes.error_entry_counts.sum()),
        int(row_counts.sum()),
    )
    report.unlisted_count += int((has_outcome & ~is_listed).sum())
    report.outdated_count += int((has_outcome & ~np.isin(outcomes.revisions, revisions)).sum())
    for revision, count in enumerate(np.bincount(outcomes.revisions[has_outcome]).tolist()):
        if count:
            report.revision_counts[revision] = report.revision_counts.get(revision, 0) + count
    for description, is_violated in {
        "inputs with missing or repeated rows": has_wrong_rows,
        "inputs with rows but no commit": (row_counts > 0) & ~is_committed,
        _DAMAGE_DESCRIPTION: outcomes.is_damaged,
        "inputs whose error entry another program has removed": outcomes.has_failed & ~has_outcome,
        "inputs with more than one outcome": outcome_counts > 1,
        "inputs without an outcome": is_listed & ~has_outcome,
    }.items():
        if len(indices := np.flatnonzero(is_violated)):
            examples = partition.input_ids.take(indices[:MAX_EXAMPLE_COUNT]).to_pylist()
            report.add_violation(description, len(indices), examples)


def _find_discontinuities(
    codes: NDArray[np.int32], starts: NDArray[np.int64], lengths: NDArray[np.int64]
) -> NDArray[np.int32]:
    """Return the `codes` whose runs do not cover 0 to n-1 exactly once."""
    order = np.lexsort((starts, codes))
    codes, starts, ends = codes[order], starts[order], (starts + lengths)[order]
    expected_starts = np.zeros_like(starts)
    expected_starts[1:] = np.where(codes[1:] == codes[:-1], ends[:-1], 0)
    return codes[np.flatnonzero(starts != expected_starts)]
