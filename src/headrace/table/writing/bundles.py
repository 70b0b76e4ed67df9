"""Construction of bundles, and their rewrite without the inputs that lost a conflict."""

import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray
from pyroaring import BitMap

from headrace.errors import StorageError
from headrace.protocol.messages.outcome import Bundle, DataFile, pack_input_ids, unpack_input_ids
from headrace.storage.failures import StoreAccessError
from headrace.storage.store import Store
from headrace.table.writing.data_file import RowGroup

# Files in order, each with the number of its rows by position.
CountedFiles = dict[DataFile, Counter[int]]


def build_bundle(input_ids: dict[int, str], files: CountedFiles, schema: str | None) -> Bundle:
    """Return a bundle with a new id. `input_ids` is by position, in the order of the rows."""
    positions = BitMap(input_ids.keys())
    return Bundle(
        bundle_id=uuid.uuid4().hex,
        positions=positions,
        packed_input_ids=pack_input_ids([input_ids[position] for position in positions]),
        files=list(files),
        row_counts=[[counts[position] for position in positions] for counts in files.values()],
        packed_ranks=np.argsort(list(input_ids)).astype("<u4").tobytes(),
        schema=schema if files else None,
    )


def remove_conflicts(
    store: Store,
    write_file: Callable[[Iterator[RowGroup]], DataFile | None],
    bundle: Bundle,
    conflicts: BitMap,
) -> Bundle | None:
    """Return a durable copy of `bundle` without `conflicts`, or None if its files are unreadable.

    Rows are selected by offset, because a repeated manifest row has one id at two positions.
    """
    order = np.argsort(bundle.list_ranks())
    positions = np.array(bundle.positions)[order]
    input_ids = np.array(unpack_input_ids(bundle.packed_input_ids), object)[order]
    is_kept = ~np.isin(positions, conflicts.to_array())
    files: CountedFiles = {}
    try:
        for file, row_counts in zip(bundle.files, bundle.row_counts, strict=True):
            counts = np.array(row_counts)[order]
            mask = is_kept.repeat(counts)
            if copy := file if mask.all() else write_file(_read_rows(store, file.path, mask)):
                files[copy] = Counter(dict(zip(positions.tolist(), counts.tolist(), strict=True)))
    except (StoreAccessError, MemoryError):
        raise
    except (StorageError, OSError, pa.ArrowException):
        return None
    kept_ids = dict(zip(positions[is_kept].tolist(), input_ids[is_kept], strict=True))
    return build_bundle(kept_ids, files, bundle.schema)


def _read_rows(store: Store, path: str, is_kept: NDArray[np.bool_]) -> Iterator[RowGroup]:
    """Unlike a rewrite task, this does not load `pyarrow.compute` into the writer."""
    with store.open_reader(path) as source:
        file = pq.ParquetFile(source, pre_buffer=False)
        for index in range(file.num_row_groups):
            mask, is_kept = np.split(is_kept, [file.metadata.row_group(index).num_rows])
            if mask.any():
                rows = file.read_row_group(index, use_threads=False)
                yield RowGroup(pa.concat_tables(slice_rows(rows, mask)))


def slice_rows(rows: pa.Table | pa.RecordBatch, mask: NDArray[np.bool_]) -> list[Any]:
    """Return the runs that `mask` selects. `filter` has no kernel for string views."""
    bounds = np.flatnonzero(np.diff(mask, prepend=False, append=False))
    return [rows[start:stop] for start, stop in bounds.reshape(-1, 2).tolist()]
