"""Virtual time, and processes that can be paused and killed."""

import heapq
import itertools
import random
from collections.abc import Callable, Sequence

Callback = Callable[[], object]


class Clock:
    """Runs callbacks in order of time. `random` is the simulation's only source of randomness."""

    def __init__(self, seed: int, write_trace: Callable[[str], None] | None = None) -> None:
        self.now_s = 0.0
        self.step_count = 0
        self.random = random.Random(seed)
        self._write_trace = write_trace
        self._timers: list[tuple[float, int, Process, Callback]] = []
        self._ids = itertools.count(1)

    def generate_id(self) -> int:
        return next(self._ids)

    def draw_latency(self, typical_s: float) -> float:
        """Return about `typical_s`, and sometimes far more, which reorders unrelated events."""
        scale = 100 if self.random.random() < 0.03 else 2
        return self.random.random() * scale * typical_s

    def add_timer(self, delay_s: float, process: "Process", callback: Callback) -> None:
        heapq.heappush(self._timers, (self.now_s + delay_s, next(self._ids), process, callback))

    def run_next_timer(self) -> None:
        self.now_s, _, process, callback = heapq.heappop(self._timers)
        process.run_callback(callback)

    def record_step(self, name: str, events: Sequence[object], commands: Sequence[object]) -> None:
        self.step_count += 1
        if self._write_trace:
            for arrow, items in (("<-", events), ("->", commands)):
                for item in items:
                    self._write_trace(f"{self.now_s:9.4f} {name} {arrow} {item}")


class Process:
    """Its callbacks are deferred while it is paused, and dropped once it is killed."""

    def __init__(self, clock: Clock, name: str) -> None:
        self.clock = clock
        self.name = name
        self.is_alive = True
        self.is_paused = False
        self._deferred: list[Callback] = []

    def call_later(self, delay_s: float, callback: Callback) -> None:
        self.clock.add_timer(delay_s, self, callback)

    def call_periodically(self, interval_s: float, callback: Callback) -> None:
        def run_and_repeat() -> None:
            callback()
            self.call_later(interval_s, run_and_repeat)

        self.call_later(interval_s, run_and_repeat)

    def run_callback(self, callback: Callback) -> None:
        if self.is_paused:
            self._deferred.append(callback)
        elif self.is_alive:
            callback()

    def pause(self) -> None:
        self.is_paused = True

    def resume(self) -> None:
        callbacks, self._deferred, self.is_paused = self._deferred, [], False
        for callback in callbacks:
            self.run_callback(callback)

    def kill(self) -> None:
        self.is_alive = False
