"""The limit on rows per batch, calls or executors after a failure or a shortage of memory."""

import math

# The limit is removed once it has grown to this multiple of its lowered value without a failure.
_MAX_STEP_COUNT = 4
# Each decrease that follows an increase doubles the period, up to this multiple of the first.
_MAX_PERIOD_FACTOR = 32
_MAX_PERIOD_S = 60.0


class AimdLimit:
    """Additive increase, multiplicative decrease. `value` is infinite until the first decrease."""

    def __init__(self) -> None:
        self.value = math.inf
        # What `value` was lowered to, which is also its increase per period.
        self._step = 0
        self._period_s = 0.0
        self._decrease_time_s = -math.inf

    def decrease_limit(self, value: int, now_s: float, period_s: float) -> None:
        """Lower the limit to `value`. `period_s` should exceed what another failure would cost."""
        elapsed_s = now_s - self._decrease_time_s
        if elapsed_s < self._period_s:  # The same shortage continues.
            period_s = max(period_s, self._period_s)
        elif elapsed_s < (_MAX_STEP_COUNT + 1) * self._period_s:
            period_s = max(period_s, min(2 * self._period_s, _MAX_PERIOD_FACTOR * period_s))
        self.value = self._step = int(max(1, min(self.value, value)))
        self._decrease_time_s, self._period_s = now_s, min(period_s, _MAX_PERIOD_S)

    def handle_tick(self, now_s: float) -> None:
        if self.value < math.inf:
            step_count = 1 + int((now_s - self._decrease_time_s) / self._period_s)
            self.value = self._step * step_count if step_count < _MAX_STEP_COUNT else math.inf
