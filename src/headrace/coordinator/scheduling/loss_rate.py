"""The recent rate at which a run loses workers, and the age of files that follows from it."""

import math

_TIME_CONSTANT_S = 600.0
# The share of all work that may be lost in open files. A loss discards half of a file's age.
_MAX_LOST_SHARE = 0.01


class LossRate:
    """Exponentially weighted sums of the lost workers and of the seconds for which workers ran."""

    def __init__(self) -> None:
        self._loss_count = self._worker_s = 0.0
        self._time_s: float | None = None

    @property
    def lifetime_s(self) -> float:
        """The mean lifetime of a worker, or infinity without a loss."""
        return self._worker_s / self._loss_count if self._loss_count else math.inf

    def record_loss(self) -> None:
        self._loss_count += 1

    def record_exposure(self, worker_count: int, time_s: float) -> None:
        """Record that `worker_count` workers have run since the previous call."""
        elapsed_s, self._time_s = 0.0 if self._time_s is None else time_s - self._time_s, time_s
        factor = math.exp(-elapsed_s / _TIME_CONSTANT_S)
        self._loss_count *= factor
        self._worker_s = self._worker_s * factor + worker_count * elapsed_s

    def compute_max_bundle_age(self) -> float:
        """Return a power of two or infinity, because every worker is told when the age changes."""
        age_s = 2 * _MAX_LOST_SHARE * self.lifetime_s
        return 2.0 ** round(math.log2(max(1.0, age_s))) if age_s < _TIME_CONSTANT_S else math.inf
