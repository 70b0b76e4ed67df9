"""Leaving a row to another executor, because its failed call may have recorded it as seen here."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any

from headrace.batch.columns import Row
from headrace.executor.retries import copy_values

# Only a row between two executors has this column. It counts the row's deferrals.
_COUNT_COLUMN = "_headrace_deferral_count"
_MAX_DEFERRAL_COUNT = 4


class RowDeferrer:
    """For one filter or flat_map. Without `requeue_row`, it defers nothing."""

    def __init__(self, requeue_row: Callable[[int, Row], None] | None, stage_index: int) -> None:
        self._requeue_row = requeue_row
        self._stage_index = stage_index
        self._deferral_count = 0
        self._is_repeated = self._is_deferred = False
        # The current row as the stage has received it, once its call is repeated.
        self._row: Row | None = None

    def begin_row(self, row: Row) -> None:
        self._deferral_count = row.pop(_COUNT_COLUMN, 0)
        self._row, self._is_repeated, self._is_deferred = None, False, False

    def expect_repeated_call(self) -> None:
        self._is_repeated = True

    def wrap_function(self, function: Callable[[Row], Any]) -> Callable[[Row], Any]:
        """Return a `function` that copies the row of a repeated call, which may modify it."""

        def call_function(row: Row) -> Any:
            if self._is_repeated and self._row is None:
                self._row = copy_values(row)
            return function(row)

        return call_function if self._requeue_row else function

    def defer_row(self) -> bool:
        """Requeue the current row at most once, and return whether it is requeued."""
        may_defer = not self._is_deferred and self._deferral_count < _MAX_DEFERRAL_COUNT
        if may_defer and self._requeue_row and self._row is not None:
            row, self._row = self._row | {_COUNT_COLUMN: self._deferral_count + 1}, None
            with suppress(Exception):  # A value that cannot be pickled can reach a fused stage.
                self._requeue_row(self._stage_index, row)
                self._is_deferred = True
        return self._is_deferred
