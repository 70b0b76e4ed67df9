"""The cores of one worker, shared by weight as the kernel does."""

from dataclasses import dataclass

from simulation.clock import Callback, Process

# The kernel's weights for the niceness of the supervisor, an executor and a background executor.
SUPERVISOR_WEIGHT, EXECUTOR_WEIGHT, BACKGROUND_WEIGHT = 1024, 335, 110


@dataclass(slots=True, eq=False)
class Thread:
    weight: int
    cpu_s: float = 0.0
    remaining_s: float = 0.0
    speed: float = 0.0
    on_done: Callback | None = None


class Cores:
    def __init__(self, worker: Process, core_count: int) -> None:
        self._worker = worker
        self._core_count = core_count
        self._threads: list[Thread] = []
        self._time_s = worker.clock.now_s
        self._version = 0

    def add_work(self, thread: Thread, cpu_s: float, on_done: Callback | None = None) -> None:
        self.advance_threads()
        thread.remaining_s += cpu_s
        thread.on_done = on_done
        if thread not in self._threads:
            self._threads.append(thread)
            self._threads.sort(key=lambda thread: -thread.weight)
        self._assign_speeds()

    def remove_thread(self, thread: Thread) -> None:
        if thread in self._threads:
            self.advance_threads()
            self._threads.remove(thread)
            self._assign_speeds()

    def advance_threads(self) -> None:
        elapsed_s, self._time_s = self._worker.clock.now_s - self._time_s, self._worker.clock.now_s
        for thread in self._threads:
            thread.cpu_s += thread.speed * elapsed_s
            thread.remaining_s -= thread.speed * elapsed_s

    def _assign_speeds(self) -> None:
        free_cores, weight = self._core_count, sum([thread.weight for thread in self._threads])
        for thread in self._threads:
            thread.speed = min(1.0, free_cores * thread.weight / weight)
            free_cores, weight = free_cores - thread.speed, weight - thread.weight
        self._version = version = self._version + 1
        if self._threads:
            delay_s = min([thread.remaining_s / thread.speed for thread in self._threads])
            self._worker.call_later(max(0.0, delay_s), lambda: self._finish_threads(version))

    def _finish_threads(self, version: int) -> None:
        if version != self._version:
            return
        self.advance_threads()
        finished = [thread for thread in self._threads if thread.remaining_s < 1e-9]
        self._threads = [thread for thread in self._threads if thread not in finished]
        self._assign_speeds()
        for thread in finished:
            if thread.on_done:
                thread.on_done()
