"""Construction of bundles, and their rewrite without the inputs that lost a conflict."""

import threading
import uuid
from collections import Counter
from collections.abc import Callable
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyroaring import BitMap

from headrace.errors import StorageError
from headrace.protocol.outcome import Bundle, DataFile, pack_input_ids, unpack_input_ids
from headrace.storage.failures import StoreAccessError
from headrace.storage.store import Store
from headrace.table.schema import ENGINE_COLUMNS
from headrace.table.writing.data_file import DataFileWriter

# Files in order, each with the number of its rows by input id.
CountedFiles = dict[DataFile, Counter[str]]


def build_bundle(input_ids: dict[int, str], files: CountedFiles, schema: str | None) -> Bundle:
    """Return a bundle with a new id. `input_ids` is by position, in the order of the rows."""
    positions = BitMap(input_ids.keys())
    ordered_ids = [input_ids[position] for position in positions]
    return Bundle(
        bundle_id=uuid.uuid4().hex,
        positions=positions,
        packed_input_ids=pack_input_ids(ordered_ids),
        files=list(files),
        row_counts=[[counts[input_id] for input_id in ordered_ids] for counts in files.values()],
        packed_ranks=np.argsort(list(input_ids)).astype("<u4").tobytes(),
        schema=schema if files else None,
    )


class _RowSelector:
    """Finds the rows of the retained inputs in a bundle's row groups, visited in order.

    A repeated manifest row puts one input id at two positions, of which only one may conflict.
    So inputs are counted by id, and row_index 0 marks where each one starts.
    """

    def __init__(self, retained_ids: list[str]) -> None:
        self._remaining_counts = Counter(retained_ids)
        self._is_retained = False

    def select_ranges(self, keys: pa.Table, row_counts: Counter[str]) -> list[range]:
        """Return the ranges to retain from a row group's ENGINE_COLUMNS, and count their rows."""
        input_ids = keys["input_id"]
        is_first_row = keys["row_index"].to_numpy() == 0
        boundaries = sorted({0, *np.flatnonzero(is_first_row).tolist(), keys.num_rows})
        ranges: list[range] = []
        for start, stop in pairwise(boundaries):
            input_id = input_ids[start].as_py()
            if is_first_row[start]:
                self._is_retained = self._remaining_counts[input_id] > 0
                self._remaining_counts[input_id] -= 1
            if self._is_retained:
                row_counts[input_id] += stop - start
                is_adjacent = ranges and ranges[-1].stop == start
                ranges.append(range(ranges.pop().start if is_adjacent else start, stop))
        return ranges


class BundleRewriter:
    """Copies bundles one row group at a time. It never deletes a reported file."""

    def __init__(
        self, store: Store, open_file: Callable[[pa.Schema], DataFileWriter], stop: threading.Event
    ) -> None:
        self._store = store
        self._open_file = open_file
        self._stop = stop

    def remove_inputs(self, bundle: Bundle, conflicts: BitMap) -> Bundle | None:
        """Return a durable bundle without `conflicts`, or None if the files are unreadable."""
        inputs = zip(bundle.positions, unpack_input_ids(bundle.packed_input_ids), strict=True)
        retained = {position: name for position, name in inputs if position not in conflicts}
        selector = _RowSelector(list(retained.values()))
        files: CountedFiles = {}
        try:
            for file in bundle.files if retained else ():
                files |= self._filter_file(file, selector)
        except (StoreAccessError, MemoryError):
            raise
        except (StorageError, OSError, pa.ArrowException):
            return None
        return build_bundle(retained, files, bundle.schema)

    def _filter_file(self, file: DataFile, selector: _RowSelector) -> CountedFiles:
        row_counts: Counter[str] = Counter()
        with self._store.open_reader(file.path) as source:
            reader = pq.ParquetFile(source, pre_buffer=False)
            selections = [
                selector.select_ranges(
                    reader.read_row_group(index, list(ENGINE_COLUMNS), use_threads=False),
                    row_counts,
                )
                for index in range(reader.num_row_groups)
            ]
            if row_counts.total() == file.row_count:
                return {file: row_counts}
            return {self._copy_rows(reader, selections): row_counts} if row_counts else {}

    def _copy_rows(self, reader: pq.ParquetFile, selections: list[list[range]]) -> DataFile:
        writer = self._open_file(reader.schema_arrow)
        try:
            for index, ranges in enumerate(selections):
                if ranges:
                    row_group = reader.read_row_group(index, use_threads=False)
                    slices = [row_group.slice(rows.start, len(rows)) for rows in ranges]
                    writer.write_row_group(pa.concat_tables(slices))
            file = writer.close()
            writer.upload(self._stop)
        except BaseException:
            writer.abort()
            raise
        return file
