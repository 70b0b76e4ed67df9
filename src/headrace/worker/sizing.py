"""Choosing the number of rows in a task from the measured cost of earlier ones."""

import math

# A task of this length makes the engine's cost per task negligible, and still balances the tail.
TARGET_TASK_S = 0.04
_MAX_CALL_S = 4.0
_MAX_BATCH_ROWS = 4096
# Batches are doubled for as long as that lowers the time per row by this share.
_MIN_GAIN = 0.015
_SAMPLES_PER_SIZE = 2
_CEILING_RECOVERY_S = 30.0


class TaskSizer:
    """Sizes the tasks of row-wise stages so that each takes about `TARGET_TASK_S`."""

    def __init__(self, max_rows: int | None = None) -> None:
        self._rows = 1
        self._max_rows = max_rows or _MAX_BATCH_ROWS
        self._ceiling_rows = self._max_rows
        self._ceiling_expiry_s = math.inf
        self._busy_s = self._row_count = 0.0

    @property
    def batch_rows(self) -> int:
        return min(self._rows, self._ceiling_rows)

    def record_task(self, row_count: int, busy_s: float, *, may_grow: bool) -> None:
        self._busy_s = 0.8 * self._busy_s + busy_s
        self._row_count = 0.8 * self._row_count + row_count
        target_rows = int(TARGET_TASK_S * self._row_count / max(self._busy_s, 1e-9))
        self._rows = max(1, min(target_rows, self.batch_rows * (2 if may_grow else 1)))

    def halve_batch(self, row_count: int, now_s: float) -> None:
        """Record that a call with `row_count` rows ran short of memory."""
        self._ceiling_rows = max(1, min(self._ceiling_rows, row_count // 2))
        self._rows = self.batch_rows
        self._ceiling_expiry_s = now_s + _CEILING_RECOVERY_S

    def handle_tick(self, now_s: float) -> None:
        if now_s > self._ceiling_expiry_s:
            self._ceiling_rows = min(self._max_rows, 2 * self._ceiling_rows)
            self._ceiling_expiry_s = now_s + _CEILING_RECOVERY_S


class BatchSizer(TaskSizer):
    """Also grows the batches of a map_batches stage until its cost per call is amortized.

    A call costs `a + b * rows`, and neither is known. The sizer doubles the batch and keeps going
    while the time per row falls. It compares the fastest calls, since noise only adds time.
    """

    def __init__(self, max_rows: int | None, timeout_s: float) -> None:
        super().__init__(max_rows)
        self._max_call_s = min(_MAX_CALL_S, timeout_s / 4)
        self._row_times_s: list[float] = []
        self._half_size_row_s = math.inf
        # The time per row at which the search ended. A large change restarts the search.
        self._settled_row_s: float | None = None

    def record_task(self, row_count: int, busy_s: float, *, may_grow: bool) -> None:
        rows = self.batch_rows
        if row_count <= 0.75 * rows and busy_s < self._max_call_s:
            return  # A partial batch says nothing about the current size.
        self._row_times_s.append(busy_s / row_count)
        if len(self._row_times_s) < _SAMPLES_PER_SIZE:
            return
        row_s = min(self._row_times_s)
        self._row_times_s.clear()
        call_s, settled_row_s = row_s * rows, self._settled_row_s
        has_slowed = settled_row_s is not None and row_s > 3 * settled_row_s
        if call_s > self._max_call_s or (has_slowed and call_s > 4 * TARGET_TASK_S):
            self._resize(
                max(1, min(rows // 2, int(TARGET_TASK_S / row_s))), half_size_row_s=math.inf
            )
            return
        has_gained = settled_row_s is None and row_s < self._half_size_row_s * (1 - _MIN_GAIN)
        if 2 * call_s > self._max_call_s or not (has_gained or call_s < 0.7 * TARGET_TASK_S):
            self._settled_row_s = min(row_s, settled_row_s or row_s)
        elif may_grow and rows < self._ceiling_rows:
            self._resize(2 * rows, half_size_row_s=row_s)

    def halve_batch(self, row_count: int, now_s: float) -> None:
        super().halve_batch(row_count, now_s)
        self._resize(self._rows, half_size_row_s=math.inf)

    def _resize(self, rows: int, half_size_row_s: float) -> None:
        self._rows, self._half_size_row_s, self._settled_row_s = rows, half_size_row_s, None
