"""Exponentially weighted measurements."""

from headrace.worker.events import TICK_INTERVAL_S


class RateMeter:
    """The recent rate of a counted quantity, per second."""

    def __init__(self, time_constant_s: float) -> None:
        self._time_constant_s = time_constant_s
        self.rate = 0.0

    def add(self, amount: float) -> None:
        self.rate += amount / self._time_constant_s

    def decay(self, elapsed_s: float) -> None:
        self.rate *= (1 - TICK_INTERVAL_S / self._time_constant_s) ** (elapsed_s / TICK_INTERVAL_S)

    def record_interval(self, amount: float, elapsed_s: float) -> None:
        """Decay, and add an `amount` that has accrued evenly during `elapsed_s`."""
        interval_rate = amount / elapsed_s if elapsed_s else 0.0
        self.rate -= interval_rate
        self.decay(elapsed_s)
        self.rate += interval_rate


class WeightedMean:
    """A mean that follows new values more quickly as its owner lowers `weight`."""

    def __init__(self) -> None:
        self.mean = self.weight = 0.0

    def add(self, value: float, weight: float) -> None:
        self.weight += weight
        self.mean += (value - self.mean) * weight / self.weight if weight else 0.0
