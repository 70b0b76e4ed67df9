"""Read which inputs a data file holds, and their rows."""

import math
import os
import shutil
import tempfile
from collections import Counter, deque
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import islice
from pathlib import Path
from typing import IO, BinaryIO, NamedTuple, cast

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from headrace.errors import TableError
from headrace.partitions import group_batches
from headrace.protocol.messages.outcome import pack_input_ids
from headrace.storage.reader import is_remote_file, pin_range, pin_ranges
from headrace.storage.threads import start_call
from headrace.storage.uri import is_object_store
from headrace.table.commit.records import IndexEntry
from headrace.table.delta.layout import parse_data_epoch
from headrace.table.delta.table_store import TableStore, run_concurrently
from headrace.table.reading.batch_sizes import (
    DECODED_VALUE_BYTES,
    count_batch_rows,
    estimate_chunk_bytes,
)
from headrace.table.schema.column_types import VOID, get_stored_type
from headrace.table.schema.table_schema import ENGINE_COLUMNS, decode_schema
from headrace.table.writing.bundles import slice_rows
from headrace.table.writing.conversion import build_arrow_type
from headrace.table.writing.data_file import translate_disk_errors
from headrace.table.writing.retyping import convert_rows
from headrace.units import MIB

# Other programs write row groups of any size, so they are read in parts.
BATCH_BYTES = 4 * MIB
# Even as booleans, this many bytes are fewer than 2^31 elements of a list.
_MAX_CHUNK_BYTES = 128 * MIB
_ID_BATCH_SIZE = 1 << 16
_FILES_PER_SCAN = 64
_OPENED_AHEAD_COUNT = 16
_MAX_LOADED_BYTES = MIB // 2

Opener = Callable[[], BinaryIO]


class DataFileReader(pq.ParquetFile):  # type: ignore[misc]
    """Reads pages as they are needed, and not whole column chunks."""

    def __init__(self, source: IO[bytes], **options: object) -> None:
        super().__init__(
            source,
            pre_buffer=False,
            buffer_size=MIB,
            coerce_int96_timestamp_unit="us",
            page_checksum_verification=True,
            **options,
        )
        self.source = source


class RowRuns(NamedTuple):
    """Runs of adjacent rows that have one id, and consecutive row indexes from `starts` on."""

    input_ids: pa.Array
    starts: NDArray[np.int64]
    lengths: NDArray[np.int64]


def iterate_row_runs(
    file: DataFileReader, row_groups: list[int] | None = None, batch_size: int = _ID_BATCH_SIZE
) -> Iterator[RowRuns]:
    if row_groups is None:
        pin_engine_columns(file)
    for rows in file.iter_batches(batch_size, row_groups, list(ENGINE_COLUMNS), use_threads=False):
        input_ids = rows["input_id"].cast(pa.string()).fill_null("")
        row_indexes = rows["row_index"].fill_null(-1).to_numpy()
        is_start = np.asarray(pc.not_equal(input_ids[1:], input_ids[:-1]))
        offsets = np.flatnonzero(np.append(True, is_start | (np.diff(row_indexes) != 1)))
        lengths = np.diff(offsets, append=len(rows))
        yield RowRuns(input_ids.take(offsets), row_indexes[offsets], lengths)


def pin_engine_columns(file: DataFileReader) -> None:
    """Load the ids of a remote file at once. Otherwise each row group would cost a round trip."""
    source = cast(BinaryIO, file.source)
    if not is_remote_file(source) or file.num_row_groups < 2:
        return
    indexes = [index for index, column in enumerate(file.schema) if column.path in ENGINE_COLUMNS]
    ranges = []
    for group in map(file.metadata.row_group, range(file.num_row_groups) if indexes else ()):
        extents = [
            (column.dictionary_page_offset or column.data_page_offset, column.total_compressed_size)
            for column in map(group.column, indexes)
        ]
        ranges.append((start := min(extents)[0], max(map(sum, extents)) - start))
    if sum(size_bytes for _, size_bytes in ranges) <= BATCH_BYTES:
        pin_ranges(source, ranges)


def open_ahead(store: TableStore, paths: Iterable[str]) -> Iterator[tuple[str, Opener]]:
    """Yield each path with the `opener` for `open_file`.

    In a bucket, other threads meanwhile open the next files, and load the small ones.
    """
    if not is_object_store(store.uri):
        yield from ((path, partial(store.open_reader, path)) for path in paths)
        return

    def load_file(path: str) -> BinaryIO:
        file = store.open_reader(path)
        if (size_bytes := file.seek(0, os.SEEK_END)) <= _MAX_LOADED_BYTES:
            pin_range(file, 0, size_bytes)
        return file

    loads = ((path, start_call(load_file, path)) for path in paths)
    pending = deque(islice(loads, _OPENED_AHEAD_COUNT))
    while pending:
        pending.extend(islice(loads, 1))
        path, load = pending.popleft()
        yield path, load.result


def index_files(store: TableStore, paths: list[str]) -> Iterator[IndexEntry]:
    """Yield the entries that say which inputs each of the files at `paths` holds."""
    for start in range(0, len(paths), _FILES_PER_SCAN):
        batch = paths[start : start + _FILES_PER_SCAN]
        for entries in run_concurrently(partial(_index_file, store, path) for path in batch):
            yield from entries


def _index_file(store: TableStore, path: str) -> list[IndexEntry]:
    with open_file(store, path) as file:
        entries = [
            IndexEntry(
                packed_input_ids=pack_input_ids([*counts]), row_counts={path: [*counts.values()]}
            )
            for input_ids, _, lengths in iterate_row_runs(file)
            if (counts := _count_rows(input_ids, lengths))
        ]
    return entries or [IndexEntry(row_counts={path: []})]


def build_file_schema(schema: str, void_names: Container[str] | None = None) -> pa.Schema:
    """Return the columns of the Delta `schema`. `void_names` selects among those of type void."""
    columns = {
        name: get_stored_type(column)
        for name, column in decode_schema(schema).columns.items()
        if column != VOID or void_names is None or name in void_names
    }
    return pa.schema(build_arrow_type(ENGINE_COLUMNS | columns))


def read_input_rows(
    store: TableStore, path: str, input_ids: pa.Array, schema: str
) -> Iterator[pa.Table]:
    """Yield the rows of `input_ids` in the file at `path`, with `build_file_schema(schema)`."""
    with open_file(store, path) as file:
        yield from iterate_input_rows(file, input_ids, schema)


def iterate_input_rows(
    file: DataFileReader, input_ids: pa.Array, schema: str
) -> Iterator[pa.Table]:
    """Like `read_input_rows`, for a file that is open."""
    file_schema = build_file_schema(schema)
    for index in range(file.num_row_groups):
        if (is_member := match_rows(file, input_ids, [index])).any():
            for batch in select_rows(iterate_rows(file, [index]), is_member):
                yield conform_rows(pa.Table.from_batches([batch]), schema, file_schema)


def sort_rows(rows: pa.Table) -> pa.Table:
    """Return `rows` ordered by input and `row_index`, in chunks that fit 32-bit offsets."""
    sort_keys = [(name, "ascending") for name in ENGINE_COLUMNS]
    if rows.nbytes < _MAX_CHUNK_BYTES:
        return rows.sort_by(sort_keys)  # It concatenates the chunks of each column.
    batches = rows.to_batches()
    order = pc.sort_indices(rows, sort_keys).to_numpy().astype(np.int64)
    batch_starts = np.cumsum([0, *map(len, batches)])
    batch_indexes = batch_starts.searchsorted(order, "right") - 1
    starts = np.flatnonzero(np.append(True, (np.diff(order) != 1) | (np.diff(batch_indexes) != 0)))
    indexes, lengths = batch_indexes[starts], np.diff(starts, append=len(order))
    runs = zip(indexes, order[starts] - batch_starts[indexes], lengths, strict=True)
    slices = (batches[index].slice(offset, length) for index, offset, length in runs)
    return pa.concat_tables(map(pa.Table.combine_chunks, group_batches(slices, BATCH_BYTES)))


@contextmanager
def open_file(
    store: TableStore,
    path: str,
    download_directory: Path | None = None,
    max_download_bytes: float = math.inf,
    opener: Opener | None = None,
) -> Iterator[DataFileReader]:
    """Pass `download_directory` to read all of a remote file, which then takes fewer requests."""
    if store.stop.is_set():
        raise TableError(f"the job was stopped before it read {store.display_uri}/{path}")
    try:
        with ExitStack() as cleanup:
            source: IO[bytes] = cleanup.enter_context(
                opener() if opener else store.open_reader(path)
            )
            size_bytes = source.seek(0, os.SEEK_END)
            source.seek(0)
            if (
                download_directory
                and is_object_store(store.uri)
                and size_bytes <= max_download_bytes
            ):
                with translate_disk_errors(download_directory):
                    copy = cleanup.enter_context(tempfile.TemporaryFile(dir=download_directory))
                    shutil.copyfileobj(source, copy, BATCH_BYTES)
                    copy.flush()
                source = copy
            file = DataFileReader(source)
            if parse_data_epoch(path) is not None:
                _check_column_names(file)
            yield file
    except MemoryError:
        raise
    except (pa.ArrowException, OSError, KeyError, UnicodeDecodeError) as error:
        raise TableError(f"cannot read {store.display_uri}/{path}: {error}") from error


def _check_column_names(file: DataFileReader) -> None:
    """A footer has no checksum, but it has each name both in its schema and in each row group."""
    if not file.num_row_groups:
        return
    group = file.metadata.row_group(0)
    for index, column in zip(range(group.num_columns), file.schema, strict=False):
        if column.path != (path := group.column(index).path_in_schema):
            raise pa.ArrowInvalid(f"its footer names one column {column.path!r} and {path!r}")


def _count_rows(input_ids: pa.Array, run_lengths: NDArray[np.int64]) -> dict[str, int]:
    encoded_ids = input_ids.dictionary_encode()
    row_counts = np.bincount(encoded_ids.indices, run_lengths).astype(int)
    return dict(zip(encoded_ids.dictionary.to_pylist(), row_counts.tolist(), strict=True))


def iterate_rows(
    file: DataFileReader, row_groups: list[int] | None = None, columns: list[str] | None = None
) -> Iterator[pa.RecordBatch]:
    leaf_indexes = range(file.metadata.num_columns)
    for index in row_groups or range(file.num_row_groups):
        row_count = count_batch_rows(file.source, file.metadata, index, leaf_indexes, BATCH_BYTES)
        yield from file.iter_batches(row_count, [index], columns, use_threads=False)


def estimate_chunk_count(size_bytes: int, row_count: int, leaf_count: int) -> float:
    """Return about how many column chunks a copy of a file with `leaf_count` columns has."""
    return leaf_count * max(size_bytes, row_count * leaf_count * DECODED_VALUE_BYTES) / BATCH_BYTES


def estimate_decoded_bytes(group: pq.RowGroupMetaData) -> int:
    """Return about the size of a decoded row group, with each dictionary's strings once."""
    return sum(map(estimate_chunk_bytes, map(group.column, range(group.num_columns))))


def match_rows(
    file: DataFileReader,
    input_ids: pa.Array,
    row_groups: list[int] | None = None,
    row_counts: Counter[str] | None = None,
) -> NDArray[np.bool_]:
    """Return whether each row belongs to one of `input_ids`, and count those in `row_counts`."""
    masks = [np.zeros(0, bool)]
    # Each call of `is_in` builds a hash table of `input_ids`.
    for runs in iterate_row_runs(file, row_groups, max(_ID_BATCH_SIZE, len(input_ids))):
        is_member = np.asarray(pc.is_in(runs.input_ids, input_ids))
        masks.append(is_member.repeat(runs.lengths))
        if row_counts is not None:
            row_counts.update(
                _count_rows(runs.input_ids.filter(is_member), runs.lengths[is_member])
            )
    return np.concatenate(masks)


def select_rows(
    batches: Iterator[pa.RecordBatch], is_selected: NDArray[np.bool_]
) -> Iterator[pa.RecordBatch]:
    """Yield the selected rows. `is_selected` has one element for each row of `batches`."""
    for batch in batches:
        mask, is_selected = np.split(is_selected, [len(batch)])
        if parts := slice_rows(batch, mask):
            # A slice would keep all of `batch` in memory.
            yield batch if mask.all() else pa.concat_batches(parts)


def conform_rows(rows: pa.Table, schema: str, file_schema: pa.Schema) -> pa.Table:
    """Return `rows` with `file_schema`, which is that of the Delta `schema`."""
    if rows.schema == file_schema:
        return rows
    names = [field.name for field in rows.schema if not pa.types.is_null(field.type)]
    columns = {
        field.name: rows[field.name] if field.name in names else pa.nulls(len(rows), field.type)
        for field in file_schema
    }
    return convert_rows(pa.table(columns), schema).cast(file_schema)
