"""Batching rows whose lists differ in length, for a stage that is shown to accept that.

Lists of numbers with one length stack into a matrix. With many lengths, few rows would share a
batch, so the column becomes an array of objects, each a vector. A stage that was written for a
matrix could silently misread it, so the first results are compared with calls of one row.
"""

from collections.abc import Callable, Hashable, Iterable
from typing import Any

import numpy as np

from headrace.batch.columns import Columns
from headrace.batch.foreign import build_object_column
from headrace.errors import StageOutputError
from headrace.executor.parts import Batch, Part, count_batch_rows

_VERIFIED_CALL_COUNT = 3
# Lengths are merged if separate batches would have less than this share of the rows that they may.
_MIN_FILL_SHARE = 1 / 2


class RaggedBatching:
    def __init__(self) -> None:
        self._is_enabled = True
        self._verified_count = 0

    def merge_groups(self, groups: Iterable[list[Part]], max_rows: int) -> list[list[Part]]:
        """Join the small ones of `groups`, each of one signature, that differ only in lists."""
        merged: dict[Hashable, list[Part]] = {}
        for parts in groups:
            key: Hashable = id(parts)
            list_names = parts[0].list_names
            if (
                self._is_enabled
                and list_names
                and count_batch_rows(parts) < _MIN_FILL_SHARE * max_rows
            ):
                columns = parts[0].chunks[0].items()
                key = tuple(
                    [n if n in list_names else (n, c.dtype, c.shape[1:]) for n, c in columns]
                )
            merged.setdefault(key, []).extend(parts)
        return list(merged.values())

    def verify_result(
        self, batch: Batch, result: Columns, call_with_row: Callable[[int], Columns]
    ) -> Columns:
        """Return `result`, or raise if a row of the ragged `batch` gives another result alone."""
        if self._verified_count < _VERIFIED_CALL_COUNT or not self._is_enabled:
            result = Columns({name: column.copy() for name, column in result.items()})
            other = max(i for i, part in enumerate(batch) if part.signature != batch[0].signature)
            for index in (0, count_batch_rows(batch[:other])):
                row = call_with_row(index)
                self._is_enabled &= row.keys() == result.keys() and all(
                    _is_close(result[name][index], row[name][0]) for name in row
                )
            if not self._is_enabled:
                raise StageOutputError("the stage needs lists of one length in each batch")
            self._verified_count += 1
        return result

    def record_rejection(self) -> bool:
        """Return whether a ragged batch whose pieces succeeded has failed for being ragged."""
        self._is_enabled &= self._verified_count > 0
        return not self._is_enabled


def is_ragged(batch: Batch) -> bool:
    return bool(batch[0].list_names) and any(p.signature != batch[0].signature for p in batch)


def wrap_lists(chunks: list[Columns]) -> list[Columns]:
    """Return the `chunks` of a ragged batch, with its differing columns as arrays of objects."""
    names = [
        name for name in chunks[0] if len({(c[name].dtype, c[name].shape[1:]) for c in chunks}) > 1
    ]
    return [Columns(c | {name: build_object_column(c[name]) for name in names}) for c in chunks]


def _is_close(first: Any, second: Any) -> bool:
    """Allow for the rounding that depends on the size of a batch."""
    try:
        first, second = np.asarray(first), np.asarray(second)
        if first.dtype.kind == second.dtype.kind == "f" and first.shape == second.shape:
            return bool(np.allclose(first, second, rtol=1e-3, atol=1e-5, equal_nan=True))
        return bool(np.array_equal(first, second))
    except ValueError:
        return repr(first) == repr(second)
