"""A model of an executor process: its channel, its heap under the gate, and its status cell."""

import math
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Generator
from typing import Protocol, TypeVar

from headrace.protocol.messages.control import StartRun
from headrace.protocol.messages.executor import (
    ExecutorMessage,
    Ready,
    RunTask,
    SupervisorMessage,
    TaskDone,
)
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import IDLE, STATUS_CELL_BYTES, StatusCell
from headrace.units import MIB
from headrace.worker import events
from headrace.worker.commands import StartExecutor
from simulation.arena import ArenaContents
from simulation.clock import Process
from simulation.efficiency.cores import Cores
from simulation.scenario import Row
from simulation.world import WorkerProcess

T = TypeVar("T")
# It yields a duration to sleep, or None to wait for the next message or grant.
Coroutine = Generator[float | None, None, T]

_FORK_HEAP_BYTES = 20 * MIB
_FORK_S = _EXIT_S = 0.005
_CHANNEL_LATENCY_S = 0.0002
# The share of a core that a hanging call gets at the lowest priority.
_LOW_PRIORITY_SHARE = 0.75


class ExecutorHost(Protocol):
    """What an executor uses of the run that started it."""

    worker: WorkerProcess
    start: StartRun
    arena: ArenaContents
    cores: Cores
    executors: dict[int, "Executor"]

    def post_event(self, *batch: events.Event) -> None: ...

    def poll_heaps(self) -> None: ...


class Executor(Process, ABC):
    def __init__(self, host: ExecutorHost, command: StartExecutor) -> None:
        super().__init__(host.worker.clock, f"executor{command.executor_id}")
        self.host = host
        self.scenario = host.worker.world.scenario
        self.stages = command.stages
        self.stage_index = self.scenario.stages.index(command.stages[0])
        self.heap_bytes = _FORK_HEAP_BYTES
        self.inbox: deque[SupervisorMessage] = deque()
        self.status = StatusCell(memoryview(bytearray(STATUS_CELL_BYTES)), 0)
        self.status.set_idle()
        self._executor_id = command.executor_id
        self._outbox: list[events.Event] = []
        self._requested_bytes = 0
        self._is_waiting = False
        self._cpu_s = 0.0
        self._low_priority_s = math.inf
        self._coroutine = self._run_process()
        self.call_later(self.clock.draw_latency(_FORK_S), self._resume_coroutine)

    @abstractmethod
    def get_construction_bytes(self) -> int:
        """Return the heap that constructing the stages allocates."""

    def construct_stages(self) -> Coroutine[None]:
        yield from self.allocate_heap(self.get_construction_bytes())

    @abstractmethod
    def handle_message(self, message: SupervisorMessage) -> Coroutine[None]: ...

    def deliver_message(self, message: SupervisorMessage) -> None:
        self.inbox.append(message)
        self.wake_coroutine()

    def read_rows(self, segment: Segment) -> list[Row]:
        return self.scenario.receive_rows(self.host.arena.read_rows(segment), self.stage_index)

    def send_message(self, message: ExecutorMessage) -> None:
        if not self._outbox:
            latency_s = self.clock.draw_latency(_CHANNEL_LATENCY_S)
            self.host.worker.call_later(latency_s, self._flush_messages)
        self._outbox.append(events.ExecutorMessageReceived(self._executor_id, message))

    def finish_task(self, task: RunTask, busy_s: float = 0.0) -> None:
        self.status.set_idle()
        self.send_message(TaskDone(task.task_id, busy_s, self.heap_bytes))

    def allocate_heap(self, size_bytes: int) -> Coroutine[None]:
        """Wait at the gate until the supervisor grants `size_bytes`."""
        self._requested_bytes = size_bytes
        if size_bytes:
            latency_s = self.clock.draw_latency(_CHANNEL_LATENCY_S)
            self.host.worker.call_later(latency_s, self._post_allocation)
        while self._requested_bytes:
            yield None

    def grant_allocation(self) -> None:
        self.heap_bytes += self._requested_bytes
        self._requested_bytes = 0
        self.wake_coroutine()

    def free_heap(self, size_bytes: int) -> None:
        if size_bytes:
            self.heap_bytes -= size_bytes
            self.host.worker.call_later(0.01, self.host.poll_heaps)

    def take_sample(self) -> events.ExecutorSample:
        status = self.status.read_status()
        if self.is_paused:
            return events.ExecutorSample(status, self.heap_bytes, "stopped")
        is_sleeping = self._is_waiting or status.activity == IDLE
        state = "sleeping" if is_sleeping else "running"
        cpu_s = self._cpu_s + _LOW_PRIORITY_SHARE * max(0, self.clock.now_s - self._low_priority_s)
        return events.ExecutorSample(status, self.heap_bytes, state, cpu_s=cpu_s)

    def lower_priority(self) -> None:
        self._low_priority_s = self.clock.now_s

    def exit_process(self, exit_code: int) -> None:
        def post_exit() -> None:
            del self.host.executors[self._executor_id]
            status = self.status.read_status()
            self.host.post_event(events.ExecutorExited(self._executor_id, exit_code, status))

        if self.is_alive:
            self.kill()
            self.host.worker.call_later(self.clock.draw_latency(_EXIT_S), post_exit)

    def wake_coroutine(self, delay_s: float = _CHANNEL_LATENCY_S) -> None:
        if self._is_waiting:
            self._is_waiting = False
            self.call_later(delay_s, self._resume_coroutine)

    def _run_process(self) -> Coroutine[None]:
        self.status.begin_step(0)
        yield from self.construct_stages()
        self.status.set_idle()
        self.send_message(Ready(self.heap_bytes))
        while True:
            while self.inbox:
                yield from self.handle_message(self.inbox.popleft())
            yield None

    def _resume_coroutine(self) -> None:
        if (duration_s := next(self._coroutine)) is None:
            self._is_waiting = True
        else:
            self._cpu_s += min(1.0, duration_s)
            self.call_later(duration_s, self._resume_coroutine)

    def _flush_messages(self) -> None:
        batch, self._outbox = self._outbox, []
        self.host.post_event(*batch)

    def _post_allocation(self) -> None:
        if self.is_alive:
            self.host.post_event(
                events.AllocationRequested(
                    self._executor_id, 0, self._requested_bytes, self.heap_bytes
                )
            )
