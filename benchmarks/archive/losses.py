"""When and how machines are lost. This imports no engine."""

import itertools
from dataclasses import dataclass

import numpy as np

MODES = {"silent": ["silent"], "notice": ["notice"], "mixed": ["silent", "notice"]}
NOTICE_S = 30
_MAX_LOSS_COUNT = 1000


@dataclass(frozen=True)
class Loss:
    mode: str
    # The time from the start of the previous replacement.
    delay_s: float
    machine_index: int


@dataclass(frozen=True)
class Preemption:
    mode: str
    # The mean of the losses' `delay_s`.
    interval_s: float

    def draw_losses(self, machine_count: int, rng: np.random.Generator) -> list[Loss]:
        modes = itertools.islice(itertools.cycle(MODES[self.mode]), _MAX_LOSS_COUNT)
        return [
            Loss(mode, self.interval_s * rng.uniform(0.5, 1.5), int(rng.integers(machine_count)))
            for mode in modes
        ]
