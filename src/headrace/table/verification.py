"""Audit a table's rows against its commit records and a manifest, in bounded memory.

Every occurrence of an id is spilled to disk, partitioned by hash and checked one partition at a
time. Consecutive rows of one input count as one occurrence.
"""

import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import compress, islice
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec import Struct
from numpy.typing import ArrayLike, NDArray

from headrace.errors import StorageError
from headrace.storage.failures import StoreAccessError
from headrace.table.inspection import MAX_EXAMPLE_COUNT, TableSnapshot
from headrace.table.records import Totals
from headrace.table.table_store import TableStore

PARTITION_ROW_COUNT = 1_000_000
_MAX_PARTITION_COUNT = 512
_MAX_OPEN_FILE_COUNT = 8
_SCHEMA = pa.schema(
    {"input_id": pa.string(), "source": pa.int8(), "start": pa.int64(), "length": pa.int64()}
)
_SOURCES = _ROWS, _RECORDS, _ERRORS, _MANIFEST = range(4)


class Violation(Struct):
    """How often a check failed, and the first ids or paths for which it did."""

    count: int = 0
    examples: list[str] = []


class VerificationReport(Struct, kw_only=True):
    """The table is correct and covers the manifest if `violations` is empty."""

    totals: Totals
    # The keys describe the failed checks, such as "inputs without an outcome".
    violations: dict[str, Violation] = {}
    # Inputs that have an outcome but are not in the manifest, such as those of earlier jobs.
    unlisted_count: int = 0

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
    report = VerificationReport(totals=snapshot.totals)
    occurrences = _iterate_occurrences(snapshot, manifest_ids or [], report)
    with tempfile.TemporaryDirectory(dir=scratch_directory) as directory:
        for path in _write_partitions(occurrences, Path(directory)):
            _check_partition(pa.ipc.open_stream(path).read_all(), report)
    if manifest_ids is None:
        report.unlisted_count = 0
    return report


def _iterate_occurrences(
    snapshot: TableSnapshot, manifest_ids: Iterable[pa.Array], report: VerificationReport
) -> Iterator[pa.RecordBatch]:
    """Yield the occurrences from all sources, then compare their counts with the totals."""
    batches_by_source = {
        _ROWS: _iterate_row_runs(snapshot, report),
        _RECORDS: (_build_batch(ids, _RECORDS) for ids in snapshot.iterate_output_ids()),
        _ERRORS: (_build_batch(ids, _ERRORS) for ids in snapshot.iterate_error_ids()),
        _MANIFEST: (_build_batch(ids, _MANIFEST) for ids in manifest_ids),
    }
    counts = dict.fromkeys(_SOURCES, 0)
    for source, batches in batches_by_source.items():
        for batch in batches:
            counts[source] += int(batch["length"].to_numpy().sum())
            yield batch
    for noun, count, expected_count in (
        ("rows", counts[_ROWS], report.totals.row_count),
        ("output ids", counts[_RECORDS], report.totals.committed_count),
        ("error entries", counts[_ERRORS], report.totals.error_count),
    ):
        # During a job, the error table can be ahead of the version that the totals describe.
        is_ahead = (
            noun == "error entries" and snapshot.error_table.record_id > snapshot.chain.head_id
        )
        if count != expected_count and not is_ahead:
            report.add_violation(
                f"{noun} added or deleted after their commit",
                abs(count - expected_count),
                [f"found {count}, committed {expected_count}"],
            )


def _iterate_row_runs(
    snapshot: TableSnapshot, report: VerificationReport
) -> Iterator[pa.RecordBatch]:
    """Yield the runs of all files, reading one batch from each of several files at a time."""
    paths = iter(snapshot.log.state.get_active_files())
    readers: list[Iterator[pa.RecordBatch]] = []
    unreadable_paths: list[str] = []
    with ThreadPoolExecutor(_MAX_OPEN_FILE_COUNT) as pool:
        while True:
            for path in islice(paths, _MAX_OPEN_FILE_COUNT - len(readers)):
                readers.append(_read_row_runs(snapshot.store, path, unreadable_paths))
            if not readers:
                break
            batches = list(pool.map(lambda reader: next(reader, None), readers))
            readers = list(compress(readers, (batch is not None for batch in batches)))
            yield from (batch for batch in batches if batch is not None)
    for path in sorted(unreadable_paths):
        report.add_violation("missing or unreadable files", 1, [path])


def _read_row_runs(
    store: TableStore, path: str, unreadable_paths: list[str]
) -> Iterator[pa.RecordBatch]:
    try:
        with store.open_reader(path) as file:
            for batch in pq.ParquetFile(file, pre_buffer=False).iter_batches(
                columns=["input_id", "row_index"], use_threads=False
            ):
                yield _encode_row_runs(batch)
    except StoreAccessError:
        raise
    except (StorageError, pa.ArrowException, OSError, KeyError):
        unreadable_paths.append(path)


def _encode_row_runs(rows: pa.RecordBatch) -> pa.RecordBatch:
    """Return one occurrence for each run of `rows` with one id and consecutive indices."""
    input_ids = rows["input_id"].cast(pa.string()).fill_null("")
    row_indices = rows["row_index"].fill_null(-1).to_numpy()
    starts_run = np.ones(len(rows), dtype=bool)
    starts_run[1:] = pc.not_equal(input_ids[1:], input_ids[:-1]).to_numpy(zero_copy_only=False)
    starts_run[1:] |= np.diff(row_indices) != 1
    offsets = np.flatnonzero(starts_run)
    lengths = np.diff(offsets, append=len(rows))
    return _build_batch(input_ids.take(offsets), _ROWS, row_indices[offsets], lengths)


def _build_batch(
    input_ids: pa.Array | list[str], source: int, starts: ArrayLike = 0, lengths: ArrayLike = 1
) -> pa.RecordBatch:
    columns = (np.full(len(input_ids), values) for values in (source, starts, lengths))
    return pa.record_batch([input_ids, *columns], schema=_SCHEMA)


def _create_spill_file(path: Path) -> pa.RecordBatchStreamWriter:
    return pa.ipc.new_stream(path, _SCHEMA, options=pa.ipc.IpcWriteOptions(compression="zstd"))


def _write_partitions(batches: Iterable[pa.RecordBatch], directory: Path) -> list[Path]:
    """Write `batches` to files such that all occurrences of an id are in one file."""
    spill_path, row_count = directory / "occurrences", 0
    with _create_spill_file(spill_path) as spill:
        for batch in _coalesce_batches(batches):
            spill.write(batch)
            row_count += len(batch)
    partition_count = min(-(-row_count // PARTITION_ROW_COUNT), _MAX_PARTITION_COUNT)
    paths = [directory / str(index) for index in range(partition_count)]
    with ExitStack() as stack:
        writers = [stack.enter_context(_create_spill_file(path)) for path in paths]
        # Given a path, pyarrow would map the whole file into memory.
        for batch in pa.ipc.open_stream(stack.enter_context(pa.OSFile(str(spill_path)))):
            input_ids = batch["input_id"].to_numpy(zero_copy_only=False)
            indices = np.fromiter(map(hash, input_ids), np.int64) % partition_count
            for index, writer in enumerate(writers):
                writer.write(batch.take(np.flatnonzero(indices == index)))
    return paths


def _coalesce_batches(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    pending, row_count = [], 0
    for batch in batches:
        pending.append(batch)
        row_count += len(batch)
        if row_count >= PARTITION_ROW_COUNT // 16:
            yield pa.concat_batches(pending)
            pending, row_count = [], 0
    if row_count:
        yield pa.concat_batches(pending)


def _check_partition(partition: pa.Table, report: VerificationReport) -> None:
    input_ids = partition["input_id"].combine_chunks().dictionary_encode()
    codes, id_count = input_ids.indices.to_numpy(), len(input_ids.dictionary)
    sources, starts, lengths = (partition[name].to_numpy() for name in _SCHEMA.names[1:])
    run_counts, output_counts, error_counts, manifest_counts = (
        np.bincount(codes[sources == source], minlength=id_count) for source in _SOURCES
    )
    is_run = sources == _ROWS
    has_wrong_rows = np.zeros(id_count, dtype=bool)
    has_wrong_rows[_find_discontinuities(codes[is_run], starts[is_run], lengths[is_run])] = True
    has_outcome = output_counts + error_counts > 0
    report.unlisted_count += int(np.count_nonzero(has_outcome & (manifest_counts == 0)))
    for description, is_violated in {
        "inputs with missing or repeated rows": has_wrong_rows,
        "inputs with rows but no commit": (run_counts > 0) & (output_counts == 0),
        "inputs with more than one outcome": output_counts + error_counts > 1,
        "inputs without an outcome": (manifest_counts > 0) & ~has_outcome,
    }.items():
        if len(indices := np.flatnonzero(is_violated)):
            examples = input_ids.dictionary.take(indices[:MAX_EXAMPLE_COUNT]).to_pylist()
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
