"""Exponentially weighted measurements."""


class RateMeter:
    """The recent rate of a counted quantity, per second."""

    def __init__(self, time_constant_s: float) -> None:
        self._time_constant_s = time_constant_s
        self.rate = 0.0

    def add(self, amount: float) -> None:
        self.rate += amount / self._time_constant_s

    def decay(self, elapsed_s: float) -> None:
        self.rate *= max(0.0, 1 - elapsed_s / self._time_constant_s)


class WeightedMean:
    """A mean that follows new values more quickly as its owner lowers `weight`."""

    def __init__(self) -> None:
        self.mean = self.weight = 0.0

    def add(self, value: float, weight: float) -> None:
        self.weight += weight
        self.mean += (value - self.mean) * weight / self.weight if weight else 0.0
