"""Finding the rows of an input in a data file, from its columns "input_id" and "row_index"."""

from collections import deque
from collections.abc import Iterator
from itertools import chain
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from headrace.table.reading.data_files import DataFileReader, iterate_row_runs
from headrace.units import MIB

_MAX_INDEX_BYTES = 32 * MIB
_RECENT_GROUP_COUNT = 8


class RowRun(NamedTuple):
    """Rows `start` to `stop` of a row group, which are an input's rows from `row_index` on."""

    row_index: int
    start: int
    stop: int
    group_index: int


class RowLocator:
    """Indexes a row group when it is first searched."""

    def __init__(self, file: DataFileReader) -> None:
        self._file = file
        self._group_count: int = file.num_row_groups
        # The row groups in which inputs were found last, the latest first.
        self._recent_indexes: deque[int] = deque(maxlen=_RECENT_GROUP_COUNT)
        self._groups: dict[int, _GroupIndex] = {}
        self._size_bytes = 0

    def find_runs(self, input_id: str, row_count: int) -> Iterator[RowRun]:
        """Search the row groups, the likeliest first, until they have `row_count` rows."""
        recent_indexes, searched_indexes = list(self._recent_indexes), {self._group_count}
        next_indexes = (index + 1 for index in recent_indexes)
        for index in chain(recent_indexes, next_indexes, range(self._group_count)):
            if row_count <= 0:
                return
            if index not in searched_indexes and (
                runs := self._get_group(index).find_runs(input_id)
            ):
                row_count -= sum(run.stop - run.start for run in runs)
                if index in self._recent_indexes:
                    self._recent_indexes.remove(index)
                self._recent_indexes.appendleft(index)
                yield from runs
            searched_indexes.add(index)

    def _get_group(self, group_index: int) -> "_GroupIndex":
        if group_index not in self._groups:
            if self._size_bytes > _MAX_INDEX_BYTES:
                self._groups = {index: self._groups[index] for index in self._recent_indexes}
                self._size_bytes = sum(group.size_bytes for group in self._groups.values())
            self._groups[group_index] = _GroupIndex(self._file, group_index)
            self._size_bytes += self._groups[group_index].size_bytes
        return self._groups[group_index]


class _GroupIndex:
    """The runs of one row group, sorted by the hash of their id. A dict is four times as large."""

    def __init__(self, file: DataFileReader, group_index: int) -> None:
        id_arrays, run_arrays, offset = [pa.array([], pa.string())], [np.zeros((0, 3), np.int64)], 0
        for input_ids, row_indexes, lengths in iterate_row_runs(file, [group_index]):
            stops = offset + lengths.cumsum()
            id_arrays.append(input_ids)
            run_arrays.append(np.column_stack([row_indexes, stops - lengths, stops]))
            offset = stops[-1]
        input_ids = pa.concat_arrays(id_arrays)
        hashes = np.fromiter(map(hash, input_ids.to_numpy(zero_copy_only=False)), np.int64)
        order = hashes.argsort()
        self._group_index = group_index
        self._hashes, self._input_ids = hashes[order], input_ids.take(order)
        self._runs = np.concatenate(run_arrays)[order]
        self.size_bytes: int = self._hashes.nbytes + self._input_ids.nbytes + self._runs.nbytes

    def find_runs(self, input_id: str) -> list[RowRun]:
        runs, key = [], hash(input_id)
        index = int(self._hashes.searchsorted(key))
        while index < len(self._hashes) and self._hashes[index] == key:
            if self._input_ids[index].as_py() == input_id:
                row_index, start, stop = self._runs[index].tolist()
                runs.append(RowRun(row_index, start, stop, self._group_index))
            index += 1
        return runs
