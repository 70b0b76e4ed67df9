"""Choosing the number of rows in a task from the measured cost of earlier ones.

See journal/batch-sizing.md.
"""

import math
from collections import deque

_MAX_BATCH_ROWS = 4096
_MAX_CALL_S = 30.0
_SAMPLE_COUNT = 3
# A smaller cost per call cannot be told from noise, and an ordinary task amortizes it.
_MIN_OVERHEAD_S = 0.002
_MIN_OVERHEAD_SHARE = 0.005
_CEILING_RECOVERY_S = 30.0


class TaskSizer:
    """Models a task as `row_s * rows`. Sizes start at one row, and at most triple per task."""

    def __init__(self, max_rows: int | None = None) -> None:
        self._row_s = math.inf
        self._max_rows = max_rows or _MAX_BATCH_ROWS
        # The largest size that may be tried next, and the largest that memory allows.
        self._trial_rows = 1
        self._ceiling_rows = self._max_rows
        self._ceiling_expiry_s = math.inf
        self._busy_s = self._row_count = 0.0
        self._may_grow = True

    @property
    def ceiling_rows(self) -> int:
        return self._ceiling_rows

    def compute_rows(self, target_s: float, max_target_rows: float, horizon_s: float) -> int:
        """Return the rows of a task of `target_s`, but no more than `max_target_rows`.

        `horizon_s` is how much longer the job is expected to run.
        """
        return self._limit_rows(min(target_s / self._row_s, max_target_rows))

    def record_task(self, row_count: int, busy_s: float, *, may_grow: bool) -> None:
        self._busy_s = 0.8 * self._busy_s + busy_s
        self._row_count = 0.8 * self._row_count + row_count
        self._row_s = max(1e-9, self._busy_s / self._row_count)
        self._allow_growth(row_count, may_grow)

    def is_growing(self, row_count: int) -> bool:
        """Return whether a task of `row_count` rows is a trial, after which a larger may follow."""
        return self._may_grow and row_count == self._trial_rows < self._ceiling_rows

    def halve_batch(self, row_count: int, now_s: float) -> None:
        """Record that a call with `row_count` rows ran short of memory."""
        self._ceiling_rows = max(1, min(self._ceiling_rows, row_count // 2))
        self._trial_rows = min(self._trial_rows, self._ceiling_rows)
        self._ceiling_expiry_s = now_s + _CEILING_RECOVERY_S

    def handle_tick(self, now_s: float) -> None:
        if now_s > self._ceiling_expiry_s:
            self._ceiling_rows = min(self._max_rows, 2 * self._ceiling_rows)
            self._ceiling_expiry_s = now_s + _CEILING_RECOVERY_S

    def _allow_growth(self, row_count: int, may_grow: bool) -> None:
        self._may_grow = may_grow or self._trial_rows == 1
        if may_grow:
            tried_rows = min(row_count, self._trial_rows)
            self._trial_rows = min(self._ceiling_rows, max(self._trial_rows, 3 * tried_rows))

    def _limit_rows(self, rows: float) -> int:
        return max(1, int(min(rows, self._trial_rows)))


class BatchSizer(TaskSizer):
    """Models a call as `overhead_s + row_s * rows`, and makes batches amortize the overhead.

    The line is fitted through the shortest call ever seen and the best recent one, because noise
    only adds time.
    """

    def __init__(self, max_rows: int | None, timeout_s: float) -> None:
        super().__init__(max_rows)
        self._max_call_s = min(_MAX_CALL_S, timeout_s / 4)
        self._overhead_s = 0.0
        # Calls as (seconds, rows).
        self._shortest_call = (math.inf, 1)
        self._recent_calls: deque[tuple[float, int]] = deque(maxlen=_SAMPLE_COUNT)

    def compute_rows(self, target_s: float, max_target_rows: float, horizon_s: float) -> int:
        overhead_s, row_s = self._overhead_s, self._row_s
        rows = min(target_s / row_s, max_target_rows)
        if overhead_s > _MIN_OVERHEAD_S:
            # Calls of length T lose `overhead_s * horizon_s / T` in all, and `T / 2` at the end.
            best_call_s = math.sqrt(2 * overhead_s * horizon_s)
            rows = max(rows, min(best_call_s, overhead_s / _MIN_OVERHEAD_SHARE) / row_s)
        return self._limit_rows(min(rows, (self._max_call_s - overhead_s) / row_s))

    def record_task(self, row_count: int, busy_s: float, *, may_grow: bool) -> None:
        self._shortest_call = short_s, short_rows = min(self._shortest_call, (busy_s, row_count))
        self._recent_calls.append((busy_s, row_count))
        call_s, rows = min(self._recent_calls, key=lambda call: call[0] / call[1])
        if rows >= 2 * short_rows:
            row_s = (call_s - short_s) / (rows - short_rows)
            self._row_s = max(1e-9, min(row_s, call_s / rows))
            self._overhead_s = max(0.0, short_s - short_rows * self._row_s)
        elif self._row_s == math.inf:
            # One size cannot separate the two costs. This guess makes the sizer try a second.
            self._overhead_s, self._row_s = call_s / 2, max(1e-9, call_s / 2 / rows)
        elif call_s > 2 * self._overhead_s:
            self._row_s = max(1e-9, (call_s - self._overhead_s) / rows)
        self._allow_growth(row_count, may_grow and len(self._recent_calls) > 1)
