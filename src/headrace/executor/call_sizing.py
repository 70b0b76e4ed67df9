"""Limiting the rows of a call when many rows are invalid. See journal/stage-chain.md."""

import math

# The weight of the latest measurement in each average.
_SMOOTHING = 0.25


class CallSizer:
    """Balances the fixed cost of a call against the cost of bisecting a failed one.

    With calls of `call_s + row_s * n` and an invalid row every `gap` rows, a row costs `call_s / n`
    in overhead and `2 * failed_row_s * n / gap` in bisection. The sum is least at
    `n = sqrt(call_s * gap / (2 * failed_row_s))`.
    """

    def __init__(self) -> None:
        # The shortest successful call, as (seconds, rows).
        self._shortest_call = (math.inf, 1)
        # Per row, without the overhead: in a call that succeeds, and in one that fails.
        self._row_s = self._failed_row_s = 0.0
        # One invalid row says nothing about their rate, so there is no gap before the second.
        self._mean_gap_rows: float | None = None
        self._rows_since_failure: int | None = None

    def limit_rows(self, max_rows: int) -> int:
        if self._mean_gap_rows is None or not self._failed_row_s or self._call_s == math.inf:
            return max_rows
        # The square lets the size recover in few calls once invalid rows have stopped.
        gap_rows = max(
            self._mean_gap_rows, (self._rows_since_failure or 0) ** 2 / self._mean_gap_rows
        )
        return max(
            1, min(max_rows, round(math.sqrt(self._call_s * gap_rows / 2 / self._failed_row_s)))
        )

    def record_success(self, row_count: int, duration_s: float) -> None:
        self._shortest_call = short_s, short_rows = min(
            self._shortest_call, (duration_s, row_count)
        )
        if row_count >= 2 * short_rows:
            self._row_s = _update_mean(
                self._row_s, (duration_s - short_s) / (row_count - short_rows)
            )
        if self._rows_since_failure is not None:
            self._rows_since_failure += row_count

    def record_failure(self, row_count: int, duration_s: float) -> None:
        if row_count > 1:
            row_s = max(0.0, duration_s - self._call_s) / row_count
            self._failed_row_s = _update_mean(self._failed_row_s, row_s)
            return
        if self._rows_since_failure is not None:
            gap_rows = self._rows_since_failure + 1
            self._mean_gap_rows = _update_mean(self._mean_gap_rows, gap_rows)
        self._rows_since_failure = 0

    @property
    def _call_s(self) -> float:
        short_s, short_rows = self._shortest_call
        return max(short_s / 10, short_s - short_rows * self._row_s)


def _update_mean(mean: float | None, value: float) -> float:
    return mean + _SMOOTHING * (value - mean) if mean else value
