"""What a call costs at each batch size, and the largest batch that may be tried.

See journal/batch-sizing.md.
"""

import math
from collections import deque

# The engine's cost per task is negligible at this size, even for the cheapest rows.
MAX_BATCH_ROWS = 4096
# A batch that failed for its size is tried again so rarely that a failure costs little.
_CEILING_RECOVERY_S = 30.0


class CallCost:
    """Models a call as `call_s + row_s * rows`. `row_s` is 0 until a call has been recorded."""

    def __init__(self) -> None:
        self.call_s = self.row_s = 0.0
        self._busy_s = self._row_count = 0.0
        # Calls as (seconds, rows).
        self._shortest_call = (math.inf, 1)
        self._recent_calls: deque[tuple[float, int]] = deque(maxlen=3)

    def record_rows(self, row_count: int, busy_s: float) -> None:
        """Record a task of a row-wise stage, which has no cost per call."""
        self._busy_s = 0.8 * self._busy_s + busy_s
        self._row_count = 0.8 * self._row_count + row_count
        self.row_s = self._busy_s / self._row_count

    def record_call(self, row_count: int, busy_s: float) -> None:
        """Fit the line through the shortest call and the best recent one: noise only adds time."""
        self._shortest_call = short_s, short_rows = min(self._shortest_call, (busy_s, row_count))
        self._recent_calls.append((busy_s, row_count))
        call_s, rows = min(self._recent_calls, key=lambda call: call[0] / call[1])
        if rows >= 2 * short_rows:
            self.row_s = max(1e-9, min((call_s - short_s) / (rows - short_rows), call_s / rows))
            self.call_s = max(0.0, short_s - short_rows * self.row_s)
        elif not self.row_s:
            # One size cannot separate the two costs. This guess makes the plan try a second.
            self.call_s, self.row_s = call_s / 2, call_s / 2 / rows
        elif call_s > 2 * self.call_s:
            self.row_s = (call_s - self.call_s) / rows


class BatchCeiling:
    """Sizes start at one row and at most triple per task, since nothing is known in advance."""

    def __init__(self, max_rows: int | None) -> None:
        self._max_rows = max_rows or MAX_BATCH_ROWS
        # The largest size that has not been found too large, and the largest to try next.
        self.max_rows = self._max_rows
        self.trial_rows = 1
        self._expiry_s = math.inf

    def record_success(self, row_count: int) -> None:
        tried_rows = min(row_count, self.trial_rows)
        self.trial_rows = min(self.max_rows, max(self.trial_rows, 3 * tried_rows))

    def lower_ceiling(self, row_count: int, now_s: float) -> None:
        self.max_rows = max(1, min(self.max_rows, row_count))
        self.trial_rows = min(self.trial_rows, self.max_rows)
        self._expiry_s = now_s + _CEILING_RECOVERY_S

    def handle_tick(self, now_s: float) -> None:
        if now_s > self._expiry_s:
            self.max_rows = min(self._max_rows, 2 * self.max_rows)
            self._expiry_s = now_s + _CEILING_RECOVERY_S
