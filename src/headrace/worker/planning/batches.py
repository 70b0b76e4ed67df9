"""Which sizes a batch can have, and what a call costs at each.

See journal/batch-sizing.md.
"""

import math
from collections import deque

# The engine's cost per task is negligible at this size, even for the cheapest rows.
MAX_BATCH_ROWS = 4096


def round_batch_size(row_count: float, max_rows: int) -> int:
    """Round down to `max_rows` or to one of 1, 2, 3, 4, 6, 8, 12, 16 and so on.

    A compiled model pays for each new shape, so a job should see few sizes.
    """
    if row_count >= max_rows:
        return max_rows
    rows = max(1, int(row_count))
    shift = max(0, rows.bit_length() - 2)
    return rows >> shift << shift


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
