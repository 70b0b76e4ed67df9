"""Group rows from several sources by input id, exactly and in bounded memory."""

from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike, DTypeLike, NDArray

from headrace.digests import hash_strings
from headrace.partitions import Partitioner

# Small additions are concatenated first, because each one costs about 0.1 ms.
_BATCH_ROW_COUNT = 1 << 16


class Partition(NamedTuple):
    """All rows of some ids, in the order of addition. `codes` are indices into `input_ids`."""

    input_ids: pa.Array
    codes: NDArray[np.int32]
    columns: dict[str, NDArray[Any]]

    def sum_by_id(self, column_name: str) -> NDArray[np.int64]:
        sums = np.bincount(self.codes, self.columns[column_name], len(self.input_ids))
        return sums.astype(np.int64)

    def select_last(self, column_name: str, is_selected: NDArray[np.bool_]) -> NDArray[Any]:
        """Return for each id the value in the last of its selected rows, or 0 if it has none."""
        values = np.zeros(len(self.input_ids), self.columns[column_name].dtype)
        values[self.codes[is_selected]] = self.columns[column_name][is_selected]
        return values


class IdJoin:
    """Rows of an id and the numeric `columns`. `row_count` estimates their number."""

    def __init__(
        self, columns: Mapping[str, DTypeLike], row_count: int, scratch_directory: Path | None
    ) -> None:
        self._columns = columns
        fields = {name: pa.from_numpy_dtype(np.dtype(dtype)) for name, dtype in columns.items()}
        schema = pa.schema({"input_id": pa.string()} | fields)
        self._partitioner = Partitioner(schema, row_count, scratch_directory)
        self._pending_ids: list[str] = []
        # The end offset and the values of each addition to `_pending_ids`.
        self._pending_values: list[tuple[int, dict[str, ArrayLike]]] = []

    def add_rows(self, input_ids: pa.Array | list[str], **values: ArrayLike) -> None:
        """Add a row for each id. Each of `values` is a column or a scalar, and defaults to 0."""
        if isinstance(input_ids, list):
            self._pending_ids += input_ids
            self._pending_values.append((len(self._pending_ids), values))
            if len(self._pending_ids) >= _BATCH_ROW_COUNT:
                self._flush_pending_rows()
        else:
            self._flush_pending_rows()
            self._add_batch(input_ids.cast(pa.string()), [(len(input_ids), values)])

    def iterate_partitions(self) -> Iterator[Partition]:
        self._flush_pending_rows()
        for index in self._partitioner.finish_partitions():
            if tables := list(self._partitioner.read_partition(index)):
                rows = pa.concat_tables(tables)
                input_ids = rows["input_id"].combine_chunks().dictionary_encode()
                columns = {name: rows[name].to_numpy() for name in self._columns}
                yield Partition(input_ids.dictionary, input_ids.indices.to_numpy(), columns)

    def close(self) -> None:
        self._partitioner.close()

    def _flush_pending_rows(self) -> None:
        if self._pending_ids:
            self._add_batch(pa.array(self._pending_ids, pa.string()), self._pending_values)
        self._pending_ids, self._pending_values = [], []

    def _add_batch(
        self, input_ids: pa.Array, parts: list[tuple[int, dict[str, ArrayLike]]]
    ) -> None:
        if not len(input_ids):
            return
        columns = {name: np.zeros(len(input_ids), dtype) for name, dtype in self._columns.items()}
        start = 0
        for stop, values in parts:
            for name, value in values.items():
                columns[name][start:stop] = value
            start = stop
        self._partitioner.add_rows(hash_strings(input_ids), [input_ids, *columns.values()])
